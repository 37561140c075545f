//! BIP 340 signatures, and the two-nonce signing equation that FROST and MuSig2 have in common.

use bitcoin::secp256k1::{Message, schnorr};
use borsh::{BorshDeserialize, BorshSerialize};
use k256::{ProjectivePoint, Scalar};

use crate::batch::{CompressedEquation, PointEquation};
use crate::curve::{self, Sum};
use crate::hash::hash_bip340;
use crate::point::CONTEXT;
use crate::scalar::{encode_scalar, parse_scalar, reduce_scalar};
use crate::{AggregateNonce, CryptoError, DeviceSet, Point, PublicNonce};

/// A BIP 340 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SchnorrSignature(pub [u8; 64]);

/// One device's share of a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignatureShare(pub [u8; 32]);

impl SchnorrSignature {
    /// Verifies the signature on `message` under the x coordinate of `key`.
    pub fn verify(&self, key: &Point, message: &[u8; 32]) -> bool {
        let (message, key) = (Message::from_digest(*message), key.0.x_only_public_key().0);
        schnorr::Signature::from_slice(&self.0)
            .and_then(|signature| CONTEXT.verify_schnorr(&signature, &message, &key))
            .is_ok()
    }

    pub(crate) fn from_parts(final_nonce: &Point, scalar: &Scalar) -> Self {
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&final_nonce.to_x_only());
        bytes[32..].copy_from_slice(&encode_scalar(scalar));
        Self(bytes)
    }

    /// Returns the equation that holds exactly if [`Self::verify`] succeeds, or `None` if the
    /// signature does not parse.
    pub(crate) fn build_equation(&self, key: &Point, message: &[u8]) -> Option<CompressedEquation> {
        let (halves, _) = self.0.as_chunks();
        let mut nonce = [2; 33];
        nonce[1..].copy_from_slice(&halves[0]);
        let challenge = compute_challenge(&halves[0], key, message);
        Some(CompressedEquation {
            nonce,
            generator_factor: parse_scalar(&halves[1]).ok()?,
            key: (*key, -get_parity_sign(key) * challenge),
        })
    }

    /// `final_nonce` must have this signature's x coordinate. Both points may have an odd y.
    fn bind_points(
        &self,
        final_nonce: &Point,
        key: &Point,
        challenge: Scalar,
    ) -> Option<PointEquation> {
        let scalar = parse_scalar(&self.0.as_chunks().0[1]).ok()?;
        let sign = get_parity_sign(final_nonce);
        Some(PointEquation {
            nonce: *final_nonce,
            generator_factor: sign * scalar,
            key: (*key, -sign * get_parity_sign(key) * challenge),
            second_nonce: None,
        })
    }
}

/// A public key after tweaks: `point = sign * untweaked + tweak * G`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TweakedKey {
    pub point: Point,
    sign: Scalar,
    tweak: Scalar,
}

impl TweakedKey {
    pub fn new(point: Point) -> Self {
        Self::from_tweaked(point, Scalar::ZERO)
    }

    /// `point` is the untweaked key plus `tweak * G`.
    pub fn from_tweaked(point: Point, tweak: Scalar) -> Self {
        Self {
            point,
            sign: Scalar::ONE,
            tweak,
        }
    }

    /// `ApplyTweak` of BIP 445 and BIP 327.
    pub fn apply_tweak(mut self, tweak: &[u8; 32], is_x_only: bool) -> Result<Self, CryptoError> {
        let tweak = parse_scalar(tweak)?;
        if is_x_only && !self.point.has_even_y() {
            self = Self {
                point: self.point.negate(),
                sign: -self.sign,
                tweak: -self.tweak,
            };
        }
        Ok(Self {
            point: self.point.add_generator_multiple(&tweak)?,
            sign: self.sign,
            tweak: self.tweak + tweak,
        })
    }

    /// Applies BIP 341's output key tweak.
    pub fn apply_taproot_tweak(self, merkle_root: Option<&[u8; 32]>) -> Result<Self, CryptoError> {
        let merkle_root = merkle_root.map_or(&[][..], |root| root);
        self.apply_tweak(
            &hash_bip340("TapTweak", &[&self.point.to_x_only(), merkle_root]),
            true,
        )
    }

    /// The factor, 1 or -1, of the untweaked secret in the BIP 340 secret key.
    pub fn get_secret_sign(&self) -> Scalar {
        get_parity_sign(&self.point) * self.sign
    }

    /// The public summand of the BIP 340 secret key.
    pub fn get_secret_offset(&self) -> Scalar {
        get_parity_sign(&self.point) * self.tweak
    }
}

/// The values that all signers of one message have in common.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Session {
    final_nonce: Point,
    nonce_coefficient: Scalar,
    challenge: Scalar,
}

/// A [`Session`] before the multiplication that gives its final nonce.
pub(crate) struct SessionPlan<'a> {
    key: Point,
    nonce: AggregateNonce,
    nonce_coefficient: Scalar,
    message: &'a [u8],
}

impl<'a> SessionPlan<'a> {
    /// A BIP 445 session.
    pub fn new_frost(
        key: &TweakedKey,
        signers: DeviceSet,
        nonce: &AggregateNonce,
        message: &'a [u8],
    ) -> Self {
        let signer_count = signers.len() as u32;
        let encoded_signers: Vec<u8> = [signer_count]
            .into_iter()
            .chain(signers.iter().map(u32::from))
            .flat_map(u32::to_be_bytes)
            .collect();
        let is_negated = u8::from(key.get_secret_sign() != Scalar::ONE);
        let coefficient = hash_bip340(
            "BIP0445/noncecoef",
            &[
                &encoded_signers,
                &nonce.to_bytes(),
                &key.point.to_x_only(),
                &[is_negated],
                message,
            ],
        );
        Self::new(&key.point, nonce, reduce_scalar(&coefficient), message)
    }

    /// A BIP 327 session.
    pub fn new_musig(key: &Point, nonce: &AggregateNonce, message: &'a [u8]) -> Self {
        let coefficient = hash_bip340(
            "MuSig/noncecoef",
            &[&nonce.to_bytes(), &key.to_x_only(), message],
        );
        Self::new(key, nonce, reduce_scalar(&coefficient), message)
    }

    fn new(
        key: &Point,
        nonce: &AggregateNonce,
        nonce_coefficient: Scalar,
        message: &'a [u8],
    ) -> Self {
        Self {
            key: *key,
            nonce: *nonce,
            nonce_coefficient,
            message,
        }
    }

    pub fn start_session(self) -> Session {
        Self::start_sessions(&[self])[0]
    }

    /// Starts the session of each of `plans`.
    pub fn start_sessions(plans: &[Self]) -> Vec<Session> {
        let build_sum = |plan: &Self| {
            let [addend, second] = plan.nonce.0;
            let products = Vec::from_iter(second.map(|point| (point, plan.nonce_coefficient)));
            Sum { addend, products }
        };
        let final_nonces = curve::compute_sums(&Vec::from_iter(plans.iter().map(build_sum)));
        let build_session = |(plan, final_nonce): (&Self, Option<Point>)| {
            let final_nonce = final_nonce.unwrap_or_else(|| {
                Point::from_projective(&ProjectivePoint::GENERATOR).expect("G is not infinity")
            });
            Session {
                final_nonce,
                nonce_coefficient: plan.nonce_coefficient,
                challenge: compute_challenge(&final_nonce.to_x_only(), &plan.key, plan.message),
            }
        };
        plans.iter().zip(final_nonces).map(build_session).collect()
    }
}

impl Session {
    /// The equation of a signer whose secret enters the BIP 340 secret key times `key_factor`.
    pub fn build_equation(&self, key_factor: Scalar) -> SigningEquation {
        let sign = get_parity_sign(&self.final_nonce);
        SigningEquation {
            nonce_factors: [sign, sign * self.nonce_coefficient],
            key_factor: self.challenge * key_factor,
        }
    }

    /// Completes the signature from the sum of all signers' scalars and the key's public summand.
    pub fn build_signature(&self, sum: Scalar, secret_offset: Scalar) -> SchnorrSignature {
        SchnorrSignature::from_parts(
            &self.final_nonce,
            &(sum + self.compute_offset(secret_offset)),
        )
    }

    /// Returns what the key's public summand adds to the signature's scalar.
    pub fn compute_offset(&self, secret_offset: Scalar) -> Scalar {
        self.challenge * secret_offset
    }

    /// The equation of [`SchnorrSignature::verify`], without a square root, for a `signature` from
    /// [`Self::build_signature`] and this session's `key`.
    pub fn bind_signature(
        &self,
        signature: &SchnorrSignature,
        key: &Point,
    ) -> Option<PointEquation> {
        signature.bind_points(&self.final_nonce, key, self.challenge)
    }
}

/// `s = nonce_factors[0] * k_0 + nonce_factors[1] * k_1 + key_factor * secret`, with public factors.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SigningEquation {
    /// The first is 1 or -1.
    nonce_factors: [Scalar; 2],
    key_factor: Scalar,
}

impl SigningEquation {
    pub fn scale_key(mut self, factor: Scalar) -> Self {
        self.key_factor *= factor;
        self
    }

    pub fn scale_second_nonce(mut self, factor: Scalar) -> Self {
        self.nonce_factors[1] *= factor;
        self
    }

    pub fn sign(&self, nonce: &[Scalar; 2], secret: &Scalar) -> SignatureShare {
        let [first, second] = self.nonce_factors;
        SignatureShare(encode_scalar(
            &(first * nonce[0] + second * nonce[1] + self.key_factor * secret),
        ))
    }

    /// Checks the equation on points.
    pub fn verify(&self, scalar: &[u8; 32], nonce: &PublicNonce, key: &Point) -> bool {
        self.bind_points(scalar, nonce, key)
            .is_some_and(PointEquation::verify)
    }

    /// Returns the equation on points, or `None` if `scalar` is not below the group order.
    pub fn bind_points(
        &self,
        scalar: &[u8; 32],
        nonce: &PublicNonce,
        key: &Point,
    ) -> Option<PointEquation> {
        // The first factor is its own inverse; multiplying by it isolates the first nonce point.
        let [sign, second] = self.nonce_factors;
        Some(PointEquation {
            nonce: nonce.0[0],
            generator_factor: sign * parse_scalar(scalar).ok()?,
            key: (*key, -sign * self.key_factor),
            second_nonce: Some((nonce.0[1], -sign * second)),
        })
    }
}

fn compute_challenge(nonce_x: &[u8; 32], key: &Point, message: &[u8]) -> Scalar {
    reduce_scalar(&hash_bip340(
        "BIP0340/challenge",
        &[nonce_x, &key.to_x_only(), message],
    ))
}

fn get_parity_sign(point: &Point) -> Scalar {
    if point.has_even_y() {
        Scalar::ONE
    } else {
        -Scalar::ONE
    }
}

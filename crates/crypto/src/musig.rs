//! The two-party BIP 327 session of a funding output, in which the cluster is one signer.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;

use crate::curve::Sum;
use crate::hash::hash_bip340;
use crate::scalar::{encode_scalar, reduce_scalar};
use crate::schnorr::{Session, SessionPlan, SigningEquation, TweakedKey};
use crate::{
    AggregateNonce, CryptoError, DeviceSet, Point, PublicNonce, SchnorrSignature, SignatureBatch,
    hash_tagged,
};

/// A BIP 327 partial signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PartialSignature(pub [u8; 32]);

/// The result of key aggregation for one channel: sorted keys, then the BIP 86 tweak.
///
/// Deserializing does not repeat the aggregation, so accept an encoded context only from one's own
/// disk or from certified state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MusigContext {
    local_key: Point,
    peer_key: Point,
    output_key: Point,
    // The output key's secret is local_factor * local + peer_factor * peer + secret_offset.
    local_factor: [u8; 32],
    peer_factor: [u8; 32],
    secret_offset: [u8; 32],
}

impl MusigContext {
    /// Aggregates our funding key and the peer's.
    pub fn new(local_key: Point, peer_key: Point) -> Result<Self, CryptoError> {
        let local_index = usize::from(local_key.to_compressed() > peer_key.to_compressed());
        let mut keys = [peer_key; 2];
        keys[local_index] = local_key;
        let (internal_key, coefficients) = aggregate_keys(&keys)?;
        let key = TweakedKey::new(internal_key).apply_taproot_tweak(None)?;
        Ok(Self {
            local_key,
            peer_key,
            output_key: key.point,
            local_factor: encode_scalar(&(key.get_secret_sign() * coefficients[local_index])),
            peer_factor: encode_scalar(&(key.get_secret_sign() * coefficients[1 - local_index])),
            secret_offset: encode_scalar(&key.get_secret_offset()),
        })
    }

    /// Returns BIP 327's `KeyAgg` of `keys`, in the given order and without a tweak.
    pub fn compute_internal_key(keys: &[Point; 2]) -> Result<Point, CryptoError> {
        Ok(aggregate_keys(keys)?.0)
    }

    /// Our funding key.
    pub fn local_key(&self) -> Point {
        self.local_key
    }

    /// The peer's funding key.
    pub fn peer_key(&self) -> Point {
        self.peer_key
    }

    /// The tweaked aggregate key; its x coordinate is the funding output's witness program.
    pub fn output_key(&self) -> Point {
        self.output_key
    }

    /// Verifies our partial signature on `message`.
    pub fn verify_local_signature(
        &self,
        message: &[u8; 32],
        local_nonce: &PublicNonce,
        peer_nonce: &PublicNonce,
        signature: &PartialSignature,
    ) -> bool {
        let session = self.start_session(message, local_nonce, peer_nonce);
        self.build_local_equation(&session)
            .verify(&signature.0, local_nonce, &self.local_key)
    }

    /// Verifies the peer's partial signature on `message`.
    pub fn verify_peer_signature(
        &self,
        message: &[u8; 32],
        local_nonce: &PublicNonce,
        peer_nonce: &PublicNonce,
        signature: &PartialSignature,
    ) -> bool {
        let mut batch = SignatureBatch::default();
        self.push_peer_signature(&mut batch, message, local_nonce, peer_nonce, signature);
        batch.verify()
    }

    /// Adds the check of [`Self::verify_peer_signature`] to `batch`.
    pub fn push_peer_signature(
        &self,
        batch: &mut SignatureBatch,
        message: &[u8; 32],
        local_nonce: &PublicNonce,
        peer_nonce: &PublicNonce,
        signature: &PartialSignature,
    ) {
        let session = self.start_session(message, local_nonce, peer_nonce);
        let equation = session.build_equation(reduce_scalar(&self.peer_factor));
        batch.push_equation(equation.bind_points(&signature.0, peer_nonce, &self.peer_key));
    }

    /// Adds both partial signatures. Returns `None` unless the sum verifies under the output key.
    pub fn aggregate_signatures(
        &self,
        message: &[u8; 32],
        local_nonce: &PublicNonce,
        peer_nonce: &PublicNonce,
        local_signature: &PartialSignature,
        peer_signature: &PartialSignature,
    ) -> Option<SchnorrSignature> {
        let sum = reduce_scalar(&local_signature.0) + reduce_scalar(&peer_signature.0);
        let signature = self
            .start_session(message, local_nonce, peer_nonce)
            .build_signature(sum, reduce_scalar(&self.secret_offset));
        signature
            .verify(&self.output_key, message)
            .then_some(signature)
    }

    /// Returns the closee nonce to send before its message exists. Exactly `signers`, whose nonces
    /// sum to `nonce`, complete it with [`crate::SigningMode::MusigEarlyNonce`].
    pub fn compute_early_nonce(
        &self,
        signers: DeviceSet,
        nonce: &AggregateNonce,
    ) -> Result<PublicNonce, CryptoError> {
        nest_nonce(nonce, &self.compute_early_coefficient(signers, nonce))
    }

    pub(crate) fn compute_early_coefficient(
        &self,
        signers: DeviceSet,
        nonce: &AggregateNonce,
    ) -> Scalar {
        reduce_scalar(&hash_tagged(
            "nested/early-coefficient",
            &(signers, nonce, self.output_key),
        ))
    }

    pub(crate) fn compute_inner_coefficient(
        &self,
        signers: DeviceSet,
        nonce: &AggregateNonce,
        peer_nonce: &PublicNonce,
        message: &[u8; 32],
    ) -> Scalar {
        reduce_scalar(&hash_tagged(
            "nested/coefficient",
            &(signers, nonce, self.output_key, peer_nonce, message),
        ))
    }

    pub(crate) fn start_session(
        &self,
        message: &[u8; 32],
        local_nonce: &PublicNonce,
        peer_nonce: &PublicNonce,
    ) -> Session {
        (self.plan_session(message, local_nonce, peer_nonce)).start_session()
    }

    pub(crate) fn plan_session<'a>(
        &self,
        message: &'a [u8; 32],
        local_nonce: &PublicNonce,
        peer_nonce: &PublicNonce,
    ) -> SessionPlan<'a> {
        SessionPlan::new_musig(
            &self.output_key,
            &AggregateNonce::from_nonces([local_nonce, peer_nonce]),
            message,
        )
    }

    pub(crate) fn build_local_equation(&self, session: &Session) -> SigningEquation {
        session.build_equation(reduce_scalar(&self.local_factor))
    }
}

/// Returns the cluster's BIP 327 nonce: (sum of D_j, `inner_coefficient` * sum of E_j).
pub(crate) fn nest_nonce(
    nonce: &AggregateNonce,
    inner_coefficient: &Scalar,
) -> Result<PublicNonce, CryptoError> {
    let [first, second] = nonce.0;
    let points = first.zip(second.and_then(|point| point.multiply(inner_coefficient)));
    points
        .map(|points| PublicNonce(points.into()))
        .ok_or(CryptoError::PointAtInfinity)
}

/// BIP 327's `KeyAgg`: returns the aggregate key and each key's coefficient.
pub(crate) fn aggregate_keys(keys: &[Point]) -> Result<(Point, Vec<Scalar>), CryptoError> {
    let encoded: Vec<_> = keys.iter().map(Point::to_compressed).collect();
    let list_hash = hash_bip340("KeyAgg list", &[encoded.as_flattened()]);
    let second_key = encoded.iter().find(|key| **key != encoded[0]);
    let coefficients: Vec<_> = encoded
        .iter()
        .map(|key| {
            if Some(key) == second_key {
                Scalar::ONE
            } else {
                reduce_scalar(&hash_bip340("KeyAgg coefficient", &[&list_hash, key]))
            }
        })
        .collect();
    let products = (keys.iter().copied().zip(coefficients.iter().copied())).collect();
    let key = Sum {
        addend: None,
        products,
    }
    .compute_point();
    Ok((key.ok_or(CryptoError::PointAtInfinity)?, coefficients))
}

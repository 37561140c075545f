//! The signature on our own commitment, whose nonce the peer receives in advance.
//!
//! The nonce for state n is base nonce pair (n mod 2) plus public offsets. Nonce and key are both
//! Shamir sharings, so a device's share serves any signer set.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::Zeroizing;

use crate::curve;
use crate::scalar::{encode_scalar, parse_scalar, reduce_scalar};
use crate::schnorr::SigningEquation;
use crate::shamir::compute_lagrange_coefficient;
use crate::{
    CryptoError, DeviceSet, Digest, GroupKeys, KeyKind, KeyLabel, MusigContext, PartialSignature,
    Point, PublicNonce, SchnorrSignature, SignatureBatch, SignatureShare, SlotKeys, SlotPublicKeys,
    hash_tagged,
};

/// Everything that determines the MuSig2 session of one version of our commitment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitmentSession {
    slot: u32,
    salt: [u8; 32],
    number: u64,
    context: MusigContext,
    local_nonce: PublicNonce,
    peer_nonce: PublicNonce,
    message: [u8; 32],
}

impl SlotPublicKeys {
    /// Returns the verification nonce for our commitment `number`, given the channel's nonce `salt`.
    pub fn compute_verification_nonce(
        &self,
        salt: &[u8; 32],
        number: u64,
    ) -> Result<PublicNonce, CryptoError> {
        let base_nonce = self.base_nonces[usize::from(get_pair_index(number))];
        add_offsets(base_nonce.0, compute_offsets(salt, self.slot, number))
    }
}

impl GroupKeys {
    /// Returns this device's share of the signature on our own commitment.
    ///
    /// Three sessions on one base nonce pair reveal the funding key. Before the share leaves the
    /// device, the caller must durably record [`CommitmentSession::compute_digest`] for
    /// [`CommitmentSession::base_nonce_index`], and refuse any other session for that pair.
    pub fn sign_commitment_share(&self, session: &CommitmentSession) -> SignatureShare {
        let base_shares = self.derive_base_nonce_shares(session.slot, session.base_nonce_index());
        let offsets = compute_offsets(&session.salt, session.slot, session.number);
        let nonce = Zeroizing::new([0, 1].map(|index| base_shares[index] + offsets[index]));
        session.build_equation().sign(
            &nonce,
            &self.derive_key_share(KeyLabel::Slot(session.slot, KeyKind::Funding)),
        )
    }
}

impl CommitmentSession {
    /// Describes the session for our commitment `number` with the sighash `message`.
    pub fn new(
        keys: &SlotPublicKeys,
        salt: &[u8; 32],
        number: u64,
        context: &MusigContext,
        peer_nonce: PublicNonce,
        message: [u8; 32],
    ) -> Result<Self, CryptoError> {
        if context.local_key() != keys.funding_key {
            return Err(CryptoError::KeyMismatch(
                "the context's local_key is not the slot's funding key",
            ));
        }
        let local_nonce = keys.compute_verification_nonce(salt, number)?;
        Ok(Self {
            slot: keys.slot,
            salt: *salt,
            number,
            context: context.clone(),
            local_nonce,
            peer_nonce,
            message,
        })
    }

    /// Our verification nonce.
    pub fn local_nonce(&self) -> PublicNonce {
        self.local_nonce
    }

    /// The base nonce pair that the session uses: 0 or 1.
    pub fn base_nonce_index(&self) -> u8 {
        get_pair_index(self.number)
    }

    /// Returns a digest that is equal for two sessions only if they produce the same shares.
    pub fn compute_digest(&self) -> Digest {
        hash_tagged("commitment/session", self)
    }

    /// Verifies the peer's partial signature.
    pub fn verify_peer_signature(&self, signature: &PartialSignature) -> bool {
        self.context.verify_peer_signature(
            &self.message,
            &self.local_nonce,
            &self.peer_nonce,
            signature,
        )
    }

    /// Adds the check of [`Self::verify_peer_signature`] to `batch`.
    pub fn push_peer_signature(&self, batch: &mut SignatureBatch, signature: &PartialSignature) {
        self.context.push_peer_signature(
            batch,
            &self.message,
            &self.local_nonce,
            &self.peer_nonce,
            signature,
        );
    }

    /// Verifies the `share` of `device` alone.
    pub fn verify_share(&self, keys: &SlotKeys, device: u8, share: &SignatureShare) -> bool {
        self.compute_share_points(keys, device)
            .is_ok_and(|(nonce, key)| self.build_equation().verify(&share.0, &nonce, &key))
    }

    /// Combines at least K `(device, share)` pairs and the peer's partial signature into a verified
    /// BIP 340 signature. If some shares are invalid, any K valid ones are used; with fewer, the
    /// error is [`CryptoError::InvalidShares`].
    pub fn combine_shares(
        &self,
        keys: &SlotKeys,
        shares: &[(u8, SignatureShare)],
        peer_signature: &PartialSignature,
    ) -> Result<SchnorrSignature, CryptoError> {
        let funding_key = keys.get_key(KeyKind::Funding);
        if funding_key.public_key() != self.context.local_key() {
            return Err(CryptoError::KeyMismatch(
                "keys are not the session's slot keys",
            ));
        }
        let signers = funding_key
            .threshold()
            .collect_signers(shares.iter().map(|(device, _)| *device))?;
        if let Some(signature) = self.interpolate_signature(signers, shares, peer_signature) {
            return Ok(signature);
        }
        if !self.verify_peer_signature(peer_signature) {
            return Err(CryptoError::InvalidPeerSignature);
        }
        let culprits = shares
            .iter()
            .filter(|(device, share)| !self.verify_share(keys, *device, share))
            .map(|(device, _)| *device)
            .collect();
        self.interpolate_signature(signers.difference(culprits), shares, peer_signature)
            .ok_or(CryptoError::InvalidShares { culprits })
    }

    fn interpolate_signature(
        &self,
        signers: DeviceSet,
        shares: &[(u8, SignatureShare)],
        peer_signature: &PartialSignature,
    ) -> Option<SchnorrSignature> {
        let sum = shares
            .iter()
            .filter(|(device, _)| signers.contains(*device))
            .map(|(device, share)| {
                Some(compute_lagrange_coefficient(signers, *device) * parse_scalar(&share.0).ok()?)
            })
            .sum::<Option<Scalar>>()?;
        let local_signature = PartialSignature(encode_scalar(&sum));
        self.context.aggregate_signatures(
            &self.message,
            &self.local_nonce,
            &self.peer_nonce,
            &local_signature,
            peer_signature,
        )
    }

    /// Returns the points of the nonce shares and of the funding key share of `device`.
    fn compute_share_points(
        &self,
        keys: &SlotKeys,
        device: u8,
    ) -> Result<(PublicNonce, Point), CryptoError> {
        let [first, second] = keys
            .get_base_nonces(self.base_nonce_index())
            .map(|sharing| sharing.compute_share_point(device));
        let nonce = add_offsets(
            [first?, second?],
            compute_offsets(&self.salt, self.slot, self.number),
        )?;
        Ok((
            nonce,
            keys.get_key(KeyKind::Funding).compute_share_point(device)?,
        ))
    }

    fn build_equation(&self) -> SigningEquation {
        self.context
            .build_local_equation(&self.context.start_session(
                &self.message,
                &self.local_nonce,
                &self.peer_nonce,
            ))
    }
}

fn get_pair_index(number: u64) -> u8 {
    (number % 2) as u8
}

fn compute_offsets(salt: &[u8; 32], slot: u32, number: u64) -> [Scalar; 2] {
    [0u8, 1].map(|index| {
        reduce_scalar(&hash_tagged(
            "commitment/nonce-offset",
            &(salt, slot, number, index),
        ))
    })
}

fn add_offsets(points: [Point; 2], offsets: [Scalar; 2]) -> Result<PublicNonce, CryptoError> {
    let sums = curve::add_generator_multiples(&[0, 1].map(|index| (points[index], offsets[index])));
    let pair = sums[0].zip(sums[1]).ok_or(CryptoError::PointAtInfinity)?;
    Ok(PublicNonce(pair.into()))
}

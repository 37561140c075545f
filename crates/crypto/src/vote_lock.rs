//! Vote-locked outputs: a device's outputs that decrypt exactly when an update quorum has voted.
//!
//! The device encrypts under a key that it Shamir-shares among all voters, and masks each share
//! with a value that only it and that voter can compute. A voter publishes its masks with its vote.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::XChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit};
use k256::Scalar;
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::hash::evaluate_prf;
use crate::scalar::{encode_scalar, reduce_scalar};
use crate::shamir::compute_lagrange_coefficient;
use crate::{CryptoError, Digest, IdentityKey, PublicIdentity, VoterSet};

/// A voter's precomputed keys for vote locks.
#[derive(Clone, ZeroizeOnDrop)]
pub struct VoteLockKeys {
    voter: u8,
    device_count: u8,
    update_quorum: u8,
    polynomial_key: [u8; 32],
    /// One key per voter, this one included.
    pairwise_keys: Vec<[u8; 32]>,
}

/// A device's encrypted outputs for one step.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockedOutput {
    /// One masked key share per voter.
    pub shares: Vec<MaskedShare>,
    /// The random XChaCha20-Poly1305 nonce.
    pub nonce: [u8; 24],
    /// The encrypted payload.
    pub ciphertext: Vec<u8>,
}

/// One voter's share of a [`LockedOutput`]'s key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MaskedShare {
    /// The share plus the voter's mask, modulo the group order.
    pub value: [u8; 32],
    /// A hash of the share.
    pub commitment: Digest,
}

/// A voter's masks for one step, by device index. They may be released only with a durable vote.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteMasks(pub Vec<[u8; 32]>);

/// The plaintext of a [`LockedOutput`].
#[derive(Clone, PartialEq, Eq)]
pub struct OpenedOutput {
    /// The payload that the device locked.
    pub payload: Zeroizing<Vec<u8>>,
    /// Voters whose masks do not match the share commitments: either they or the device are faulty.
    pub mismatched_voters: Vec<u8>,
}

impl VoteLockKeys {
    /// Derives the keys of the voter that holds `key`. `voters` lists the `device_count` devices in
    /// device order, then the witnesses.
    pub fn new(
        key: &IdentityKey,
        cluster_id: &Digest,
        voters: &[PublicIdentity],
        device_count: u8,
        update_quorum: u8,
    ) -> Result<Self, CryptoError> {
        let valid_counts = 1..=voters.len();
        if voters.len() > VoterSet::CAPACITY.into()
            || !valid_counts.contains(&device_count.into())
            || !valid_counts.contains(&update_quorum.into())
        {
            return Err(CryptoError::InvalidRoster(
                "device_count and update_quorum must be between 1 and the voter count, which is at most 16",
            ));
        }
        let mut keys = Self {
            voter: key.find_index(voters)?,
            device_count,
            update_quorum,
            polynomial_key: evaluate_prf(
                key.seed(),
                "lock/polynomial-key",
                &(cluster_id, update_quorum),
            ),
            pairwise_keys: Vec::with_capacity(voters.len()),
        };
        for other in voters {
            let shared_secret = key.agree_secret(&other.exchange_key)?;
            keys.pairwise_keys.push(evaluate_prf(
                &shared_secret,
                "lock/pairwise-key",
                &(cluster_id, voters),
            ));
        }
        Ok(keys)
    }

    /// Encrypts this device's `payload` for the step with `step_digest`. Repeating the call, with
    /// any payload, repeats the masked shares and so reveals nothing about the masks.
    pub fn lock_output(
        &self,
        step_digest: &Digest,
        payload: &[u8],
        rng: &mut impl CryptoRng,
    ) -> LockedOutput {
        let coefficients: Zeroizing<Vec<Scalar>> = Zeroizing::new(
            (0..self.update_quorum)
                .map(|degree| {
                    reduce_scalar(&evaluate_prf(
                        &self.polynomial_key,
                        "lock/coefficient",
                        &(step_digest, degree),
                    ))
                })
                .collect(),
        );
        let shares = (0..)
            .zip(&self.pairwise_keys)
            .map(|(voter, pairwise_key)| {
                let x = Scalar::from(u64::from(voter) + 1);
                let share = Zeroizing::new(
                    coefficients
                        .iter()
                        .rev()
                        .fold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient),
                );
                let mask =
                    reduce_scalar(&derive_mask(pairwise_key, self.voter, voter, step_digest));
                MaskedShare {
                    value: encode_scalar(&(*share + mask)),
                    commitment: commit_share(&share, self.voter, voter, step_digest),
                }
            })
            .collect();
        let mut nonce = [0; 24];
        rng.fill_bytes(&mut nonce);
        let ciphertext = derive_cipher(&coefficients[0], self.voter, step_digest)
            .encrypt(&nonce.into(), payload)
            .expect("the payload is below the cipher's length limit");
        LockedOutput {
            shares,
            nonce,
            ciphertext,
        }
    }

    /// Returns this voter's masks for every device's output for the step with `step_digest`.
    pub fn derive_masks(&self, step_digest: &Digest) -> VoteMasks {
        let device_keys = (0..self.device_count).zip(&self.pairwise_keys);
        VoteMasks(
            device_keys
                .map(|(device, pairwise_key)| {
                    derive_mask(pairwise_key, device, self.voter, step_digest)
                })
                .collect(),
        )
    }
}

impl LockedOutput {
    /// Decrypts the output of `device` with `(voter, masks)` pairs. With fewer than `update_quorum`
    /// valid masks the error is [`CryptoError::MissingMasks`].
    pub fn open<'a>(
        &self,
        step_digest: &Digest,
        device: u8,
        update_quorum: u8,
        masks: impl IntoIterator<Item = (u8, &'a VoteMasks)>,
    ) -> Result<OpenedOutput, CryptoError> {
        if self.shares.len() > VoterSet::CAPACITY.into() {
            return Err(CryptoError::InvalidLockedOutput);
        }
        let mut voters = VoterSet::EMPTY;
        let mut shares = Zeroizing::new([Scalar::ZERO; VoterSet::CAPACITY as usize]);
        let mut mismatched_voters = Vec::new();
        for (voter, VoteMasks(voter_masks)) in masks {
            let masked = self
                .shares
                .get(usize::from(voter))
                .ok_or(CryptoError::InvalidLockedOutput)?;
            let share = voter_masks
                .get(usize::from(device))
                .map(|mask| reduce_scalar(&masked.value) - reduce_scalar(mask));
            match share.filter(|share| {
                commit_share(share, device, voter, step_digest) == masked.commitment
            }) {
                Some(share) => {
                    voters.insert(voter);
                    shares[usize::from(voter)] = share;
                }
                None => mismatched_voters.push(voter),
            }
        }
        if voters.len() < update_quorum.into() {
            return Err(CryptoError::MissingMasks { mismatched_voters });
        }
        let secret = Zeroizing::new(
            voters
                .iter()
                .map(|voter| {
                    compute_lagrange_coefficient(voters, voter) * shares[usize::from(voter)]
                })
                .sum(),
        );
        let payload = derive_cipher(&secret, device, step_digest)
            .decrypt(&self.nonce.into(), self.ciphertext.as_slice())
            .map_err(|_| CryptoError::InvalidLockedOutput)?;
        Ok(OpenedOutput {
            payload: Zeroizing::new(payload),
            mismatched_voters,
        })
    }
}

/// The order of `device` and `voter` matters: with a symmetric mask, a device's own vote would
/// unmask the other devices' shares of its output.
fn derive_mask(pairwise_key: &[u8; 32], device: u8, voter: u8, step_digest: &Digest) -> [u8; 32] {
    evaluate_prf(pairwise_key, "lock/mask", &(device, voter, step_digest))
}

fn commit_share(share: &Scalar, device: u8, voter: u8, step_digest: &Digest) -> Digest {
    evaluate_prf(
        &encode_scalar(share),
        "lock/commitment",
        &(device, voter, step_digest),
    )
}

fn derive_cipher(secret: &Scalar, device: u8, step_digest: &Digest) -> XChaCha20Poly1305 {
    let key = Zeroizing::new(evaluate_prf(
        &encode_scalar(secret),
        "lock/cipher",
        &(device, step_digest),
    ));
    XChaCha20Poly1305::new((&*key).into())
}

impl fmt::Debug for VoteLockKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("VoteLockKeys")
            .field("voter", &self.voter)
            .finish_non_exhaustive()
    }
}

impl fmt::Debug for VoteMasks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("VoteMasks").finish_non_exhaustive()
    }
}

impl fmt::Debug for OpenedOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("OpenedOutput")
            .field("mismatched_voters", &self.mismatched_voters)
            .finish_non_exhaustive()
    }
}

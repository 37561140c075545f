//! Signatures on new messages: FROST (BIP 445), alone or nested as one MuSig2 signer.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;

use crate::musig::nest_nonce;
use crate::scalar::{encode_scalar, parse_scalar};
use crate::schnorr::{Session, SigningEquation};
use crate::shamir::compute_lagrange_coefficient;
use crate::signing_key::DerivedKey;
use crate::{
    AggregateNonce, CryptoError, Derivation, DeviceSet, GroupKeys, MusigContext, PartialSignature,
    PublicNonce, SchnorrSignature, SecretNonce, SharedKey, SignatureShare, SigningKey,
};

/// One signature to produce. A device builds its jobs itself; it never accepts one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningJob {
    /// The key. In the MuSig2 modes, the funding key with no derivation and no tweak.
    pub key: SigningKey,
    /// The sighash.
    pub message: [u8; 32],
    /// The kind of signature.
    pub mode: SigningMode,
}

/// The kind of signature that a job produces.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SigningMode {
    /// A complete BIP 340 signature.
    Bip340,
    /// A MuSig2 partial signature whose nonce is sent together with it.
    Musig {
        /// The channel's key aggregation.
        context: Box<MusigContext>,
        /// The peer's nonce for this message.
        peer_nonce: Box<PublicNonce>,
    },
    /// A MuSig2 partial signature for a nonce from [`MusigContext::compute_early_nonce`].
    ///
    /// The inner coefficient cannot bind the message, so a device uses this mode only with a nonce
    /// that it generated for this purpose, one at a time per channel.
    MusigEarlyNonce {
        /// The channel's key aggregation.
        context: Box<MusigContext>,
        /// The peer's nonce for this message.
        peer_nonce: Box<PublicNonce>,
    },
}

/// One signer's nonce and share for a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerResponse {
    /// The signer's device index.
    pub device: u8,
    /// The public nonce that went into the aggregate nonce.
    pub nonce: PublicNonce,
    /// The signer's share.
    pub share: SignatureShare,
}

/// The verified result of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JobSignature {
    /// The result of [`SigningMode::Bip340`].
    Bip340(SchnorrSignature),
    /// The result of the MuSig2 modes.
    Musig {
        /// Our partial signature.
        signature: PartialSignature,
        /// Our public nonce.
        nonce: PublicNonce,
    },
}

/// Combines shares. Reuse one for a batch: consecutive jobs with the same key derive it once.
#[derive(Default)]
pub struct ShareCombiner {
    cached_key: Option<(SigningKey, DerivedKey)>,
}

impl SigningMode {
    /// Builds [`Self::Musig`].
    pub fn new_musig(context: &MusigContext, peer_nonce: PublicNonce) -> Self {
        Self::Musig {
            context: Box::new(context.clone()),
            peer_nonce: Box::new(peer_nonce),
        }
    }

    /// Builds [`Self::MusigEarlyNonce`].
    pub fn new_musig_early_nonce(context: &MusigContext, peer_nonce: PublicNonce) -> Self {
        Self::MusigEarlyNonce {
            context: Box::new(context.clone()),
            peer_nonce: Box::new(peer_nonce),
        }
    }
}

impl GroupKeys {
    /// Returns this device's share for `job`, where `aggregate_nonce` sums the nonces of `signers`.
    /// The share is not verified here; [`ShareCombiner`] verifies the sum.
    pub fn sign_share(
        &self,
        job: &SigningJob,
        signers: DeviceSet,
        aggregate_nonce: &AggregateNonce,
        nonce: SecretNonce,
    ) -> Result<SignatureShare, CryptoError> {
        Ok(self.sign_shares(signers, [(job, aggregate_nonce, nonce)])?[0])
    }

    /// [`Self::sign_share`] for each job, in order. Consecutive jobs with the same key derive it once.
    pub fn sign_shares<'a>(
        &self,
        signers: DeviceSet,
        jobs: impl IntoIterator<Item = (&'a SigningJob, &'a AggregateNonce, SecretNonce)>,
    ) -> Result<Vec<SignatureShare>, CryptoError> {
        if !self
            .threshold()
            .collect_signers(signers.iter())?
            .contains(self.device())
        {
            return Err(CryptoError::InvalidDevice {
                device: self.device(),
            });
        }
        let lagrange_coefficient = compute_lagrange_coefficient(signers, self.device());
        let mut cache = None;
        jobs.into_iter()
            .map(|(job, aggregate_nonce, nonce)| {
                let (key, share) = get_cached(&mut cache, &job.key, || {
                    let key = job.key.derive_key()?;
                    let share = key.derive_share(&self.derive_key_share(job.key.label));
                    Ok((key, share))
                })?;
                let session = JobSession::new(job, key, signers, aggregate_nonce)?;
                Ok(session
                    .share_equation
                    .scale_key(lagrange_coefficient)
                    .sign(&nonce.0, share))
            })
            .collect()
    }
}

impl ShareCombiner {
    /// Combines the `responses` of the whole signer set and verifies the result. Only if that fails
    /// does it verify each share against `shared_key`, the sharing of `job.key.label`, and return
    /// [`CryptoError::InvalidShares`].
    pub fn combine_shares(
        &mut self,
        job: &SigningJob,
        shared_key: &SharedKey,
        responses: &[SignerResponse],
    ) -> Result<JobSignature, CryptoError> {
        if shared_key.public_key() != job.key.base_key {
            return Err(CryptoError::KeyMismatch(
                "shared_key is not the job's base_key",
            ));
        }
        let signers = shared_key
            .threshold()
            .collect_signers(responses.iter().map(|response| response.device))?;
        let key = get_cached(&mut self.cached_key, &job.key, || job.key.derive_key())?;
        let aggregate_nonce =
            AggregateNonce::from_nonces(responses.iter().map(|response| &response.nonce));
        let session = JobSession::new(job, key, signers, &aggregate_nonce)?;
        let sum: Result<Scalar, _> = responses
            .iter()
            .map(|response| parse_scalar(&response.share.0))
            .sum();
        if let Some(signature) = sum
            .ok()
            .and_then(|sum| session.finish_signature(job, key, sum))
        {
            return Ok(signature);
        }
        let mut culprits = DeviceSet::EMPTY;
        for SignerResponse {
            device,
            nonce,
            share,
        } in responses
        {
            let share_point = key.derive_share_point(&shared_key.compute_share_point(*device)?)?;
            let equation = session
                .share_equation
                .scale_key(compute_lagrange_coefficient(signers, *device));
            if !equation.verify(&share.0, nonce, &share_point) {
                culprits.insert(*device);
            }
        }
        Err(CryptoError::InvalidShares { culprits })
    }
}

/// What signers and the coordinator both compute for a job.
struct JobSession {
    session: Session,
    /// The equation of a share, before its Lagrange coefficient.
    share_equation: SigningEquation,
    /// In the MuSig2 modes, the cluster's nonce and its equation as one signer.
    nested: Option<(PublicNonce, SigningEquation)>,
}

impl JobSession {
    fn new(
        job: &SigningJob,
        key: &DerivedKey,
        signers: DeviceSet,
        nonce: &AggregateNonce,
    ) -> Result<Self, CryptoError> {
        let (context, peer_nonce, inner_coefficient) = match &job.mode {
            SigningMode::Bip340 => {
                let session = Session::new_frost(&key.tweaked, signers, nonce, &job.message);
                let share_equation = session.build_equation(key.tweaked.get_secret_sign());
                return Ok(Self {
                    session,
                    share_equation,
                    nested: None,
                });
            }
            SigningMode::Musig {
                context,
                peer_nonce,
            } => (
                context,
                peer_nonce,
                context.compute_inner_coefficient(signers, nonce, peer_nonce, &job.message),
            ),
            SigningMode::MusigEarlyNonce {
                context,
                peer_nonce,
            } => (
                context,
                peer_nonce,
                context.compute_early_coefficient(signers, nonce),
            ),
        };
        if job.key.base_key != context.local_key()
            || job.key.derivation != Derivation::None
            || job.key.taproot_tweak.is_some()
        {
            return Err(CryptoError::KeyMismatch(
                "a MuSig2 job's key must be the context's local_key, untweaked",
            ));
        }
        let local_nonce = nest_nonce(nonce, &inner_coefficient)?;
        let session = context.start_session(&job.message, &local_nonce, peer_nonce);
        let equation = context.build_local_equation(&session);
        Ok(Self {
            session,
            share_equation: equation.scale_second_nonce(inner_coefficient),
            nested: Some((local_nonce, equation)),
        })
    }

    /// Returns the signature for the `sum` of all shares, if it verifies.
    fn finish_signature(
        &self,
        job: &SigningJob,
        key: &DerivedKey,
        sum: Scalar,
    ) -> Option<JobSignature> {
        if let Some((nonce, equation)) = self.nested {
            let signature = PartialSignature(encode_scalar(&sum));
            return equation
                .verify(&signature.0, &nonce, &key.tweaked.point)
                .then_some(JobSignature::Musig { signature, nonce });
        }
        let signature = self
            .session
            .build_signature(sum, key.tweaked.get_secret_offset());
        signature
            .verify(&key.tweaked.point, &job.message)
            .then_some(JobSignature::Bip340(signature))
    }
}

/// Returns the value for `key` from a single-entry cache, computing it on a miss.
fn get_cached<'a, T>(
    cache: &'a mut Option<(SigningKey, T)>,
    key: &SigningKey,
    compute_value: impl FnOnce() -> Result<T, CryptoError>,
) -> Result<&'a T, CryptoError> {
    let entry = match cache.take() {
        Some(entry) if entry.0 == *key => entry,
        _ => (key.clone(), compute_value()?),
    };
    Ok(&cache.insert(entry).1)
}

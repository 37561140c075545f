//! Signatures on new messages: FROST (BIP 445), alone or nested as one MuSig2 signer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::musig::nest_nonce;
use crate::schnorr::{Session, SigningEquation};
use crate::shamir::compute_lagrange_coefficient;
use crate::signing_key::DerivedKey;
use crate::{
    AggregateNonce, CryptoError, Derivation, DeviceSet, GroupKeys, MusigContext, PublicNonce,
    SecretNonce, SignatureShare, SignatureTemplate, SigningKey,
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
    /// The share is not verified here; [`crate::ShareCombiner`] verifies the sum.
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
        Ok(self.sign_with_templates(signers, jobs)?.0)
    }

    /// [`Self::sign_shares`], with the template of each job, which takes no further curve operation.
    pub fn sign_with_templates<'a>(
        &self,
        signers: DeviceSet,
        jobs: impl IntoIterator<Item = (&'a SigningJob, &'a AggregateNonce, SecretNonce)>,
    ) -> Result<(Vec<SignatureShare>, Vec<SignatureTemplate>), CryptoError> {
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
                let equation = session.share_equation.scale_key(lagrange_coefficient);
                let template = SignatureTemplate::new(key, &session);
                Ok((equation.sign(&nonce.0, share), template))
            })
            .collect()
    }
}

/// What signers and the coordinator both compute for a job.
#[derive(Clone, Copy, Debug)]
pub(crate) struct JobSession {
    pub session: Session,
    /// The equation of a share, before its Lagrange coefficient.
    pub share_equation: SigningEquation,
    /// In the MuSig2 modes, the cluster's nonce and its equation as one signer.
    pub nested: Option<(PublicNonce, SigningEquation)>,
}

impl JobSession {
    pub fn new(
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
}

/// Returns the value for `key` from a single-entry cache, computing it on a miss.
pub(crate) fn get_cached<'a, T>(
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

//! Signatures on new messages: FROST (BIP 445), alone or nested as one MuSig2 signer.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::Zeroizing;

use crate::musig::nest_nonce;
use crate::schnorr::{Session, SessionPlan, SigningEquation, TweakedKey};
use crate::shamir::compute_lagrange_coefficient;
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
        jobs: impl IntoIterator<
            Item = (&'a SigningJob, &'a AggregateNonce, SecretNonce),
            IntoIter: ExactSizeIterator,
        >,
    ) -> Result<Vec<SignatureShare>, CryptoError> {
        Ok(self.sign_with_templates(signers, jobs)?.0)
    }

    /// [`Self::sign_shares`], with the template of each job, which takes no further curve operation.
    pub fn sign_with_templates<'a>(
        &self,
        signers: DeviceSet,
        jobs: impl IntoIterator<
            Item = (&'a SigningJob, &'a AggregateNonce, SecretNonce),
            IntoIter: ExactSizeIterator,
        >,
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
        let (mut cache, mut inputs, mut secrets) = (None, Vec::new(), Vec::new());
        let jobs = jobs.into_iter();
        // A reallocation would leave copies of the secrets behind.
        secrets.reserve_exact(jobs.len());
        for (job, aggregate_nonce, nonce) in jobs {
            let (key, share) = get_cached(&mut cache, &job.key, || {
                let key = job.key.derive_key()?;
                let share = key.derive_share(&self.derive_key_share(job.key.label));
                Ok((key.tweaked, share))
            })?;
            inputs.push((job, *key, aggregate_nonce));
            secrets.push((nonce, share.clone()));
        }
        let sessions = JobSession::start_all(signers, &inputs)?;
        let sign_job =
            |(session, (nonce, share)): (&JobSession, &(SecretNonce, Zeroizing<Scalar>))| {
                let equation = session.share_equation.scale_key(lagrange_coefficient);
                (
                    equation.sign(&nonce.0, share),
                    SignatureTemplate::new(session),
                )
            };
        Ok(sessions.iter().zip(&secrets).map(sign_job).collect())
    }
}

/// What signers and the coordinator both compute for a job.
#[derive(Clone, Copy, Debug)]
pub(crate) struct JobSession {
    pub key: TweakedKey,
    pub session: Session,
    /// The equation of a share, before its Lagrange coefficient.
    pub share_equation: SigningEquation,
    /// In the MuSig2 modes, the cluster's nonce and its equation as one signer.
    pub nested: Option<(PublicNonce, SigningEquation)>,
}

/// The cluster as one signer of a MuSig2 session.
struct NestedSigner<'a> {
    context: &'a MusigContext,
    nonce: PublicNonce,
    inner_coefficient: Scalar,
}

impl JobSession {
    /// Starts the session of each job, which comes with its key and the sum of the signers' nonces.
    pub fn start_all(
        signers: DeviceSet,
        jobs: &[(&SigningJob, TweakedKey, &AggregateNonce)],
    ) -> Result<Vec<Self>, CryptoError> {
        let plans = (jobs.iter()).map(|(job, key, nonce)| plan_session(job, key, signers, nonce));
        let (plans, nested_signers): (Vec<_>, Vec<_>) = plans.collect::<Result<_, _>>()?;
        let sessions = SessionPlan::start_sessions(&plans).into_iter();
        let keys = jobs.iter().map(|(_, key, _)| *key);
        Ok((keys.zip(sessions).zip(nested_signers))
            .map(|((key, session), signer)| Self::new(key, session, signer))
            .collect())
    }

    fn new(key: TweakedKey, session: Session, signer: Option<NestedSigner>) -> Self {
        let (share_equation, nested) = match signer {
            None => (session.build_equation(key.get_secret_sign()), None),
            Some(signer) => {
                let equation = signer.context.build_local_equation(&session);
                let share_equation = equation.scale_second_nonce(signer.inner_coefficient);
                (share_equation, Some((signer.nonce, equation)))
            }
        };
        Self {
            key,
            session,
            share_equation,
            nested,
        }
    }
}

fn plan_session<'a>(
    job: &'a SigningJob,
    key: &TweakedKey,
    signers: DeviceSet,
    nonce: &AggregateNonce,
) -> Result<(SessionPlan<'a>, Option<NestedSigner<'a>>), CryptoError> {
    let (context, peer_nonce, inner_coefficient) = match &job.mode {
        SigningMode::Bip340 => {
            return Ok((
                SessionPlan::new_frost(key, signers, nonce, &job.message),
                None,
            ));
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
    let signer = NestedSigner {
        context,
        nonce: nest_nonce(nonce, &inner_coefficient)?,
        inner_coefficient,
    };
    let plan = context.plan_session(&job.message, &signer.nonce, peer_nonce);
    Ok((plan, Some(signer)))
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

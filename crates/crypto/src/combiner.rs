//! The coordinator's side of a signing job: combining shares, and naming the senders of invalid ones.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::shamir::compute_lagrange_coefficient;
use crate::signing::{JobSession, get_cached};
use crate::signing_key::DerivedKey;
use crate::{
    AggregateNonce, CryptoError, DeviceSet, PartialSignature, PublicNonce, SchnorrSignature,
    SharedKey, SignatureShare, SignatureTemplate, SigningJob, SigningKey,
};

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
    /// The result of [`crate::SigningMode::Bip340`].
    Bip340(SchnorrSignature),
    /// The result of the MuSig2 modes.
    Musig {
        /// Our partial signature.
        signature: PartialSignature,
        /// Our public nonce.
        nonce: PublicNonce,
    },
}

/// A job and the responses of its whole signer set.
#[derive(Clone, Copy, Debug)]
pub struct JobShares<'a> {
    /// The job.
    pub job: &'a SigningJob,
    /// The sharing of `job.key.label`.
    pub shared_key: &'a SharedKey,
    /// The sum of the nonces in `responses`.
    pub aggregate_nonce: &'a AggregateNonce,
    /// One response for each signer.
    pub responses: &'a [SignerResponse],
}

impl JobShares<'_> {
    fn iter_shares(&self) -> impl Iterator<Item = SignatureShare> {
        self.responses.iter().map(|response| response.share)
    }
}

/// Combines shares. Reuse one for a batch: consecutive jobs with the same key derive it once.
#[derive(Default)]
pub struct ShareCombiner {
    cached_key: Option<(SigningKey, DerivedKey)>,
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
        let nonces = responses.iter().map(|response| &response.nonce);
        self.combine_job(&JobShares {
            job,
            shared_key,
            aggregate_nonce: &AggregateNonce::from_nonces(nonces),
            responses,
        })
    }

    /// [`Self::combine_shares`] for each of `jobs`, in order, with all results verified as one
    /// batch. The error is that of the first job that fails.
    pub fn combine_batch(&mut self, jobs: &[JobShares]) -> Result<Vec<JobSignature>, CryptoError> {
        let templates = jobs.iter().map(|shares| {
            let (_, _, session) = self.start_session(shares).ok()?;
            Some((SignatureTemplate::new(&session), shares.iter_shares()))
        });
        match (templates.collect::<Option<Vec<_>>>()).and_then(SignatureTemplate::complete_batch) {
            Some(signatures) => Ok(signatures),
            None => jobs.iter().map(|shares| self.combine_job(shares)).collect(),
        }
    }

    fn combine_job(&mut self, shares: &JobShares) -> Result<JobSignature, CryptoError> {
        let (signers, key, session) = self.start_session(shares)?;
        let template = SignatureTemplate::new(&session);
        if let Some((signature, equation)) = template.add_shares(shares.iter_shares()) {
            let is_valid = match signature {
                // For one signature libsecp256k1 is faster.
                JobSignature::Bip340(signature) => {
                    signature.verify(&key.tweaked.point, &shares.job.message)
                }
                JobSignature::Musig { .. } => equation.verify(),
            };
            if is_valid {
                return Ok(signature);
            }
        }
        let mut culprits = DeviceSet::EMPTY;
        for response in shares.responses {
            let base_point = shares.shared_key.compute_share_point(response.device)?;
            let share_point = key.derive_share_point(&base_point)?;
            let equation = session
                .share_equation
                .scale_key(compute_lagrange_coefficient(signers, response.device));
            if !equation.verify(&response.share.0, &response.nonce, &share_point) {
                culprits.insert(response.device);
            }
        }
        Err(CryptoError::InvalidShares { culprits })
    }

    fn start_session(
        &mut self,
        shares: &JobShares,
    ) -> Result<(DeviceSet, &DerivedKey, JobSession), CryptoError> {
        let (job, shared_key) = (shares.job, shares.shared_key);
        if shared_key.public_key() != job.key.base_key {
            return Err(CryptoError::KeyMismatch(
                "shared_key is not the job's base_key",
            ));
        }
        let devices = shares.responses.iter().map(|response| response.device);
        let signers = shared_key.threshold().collect_signers(devices)?;
        let key = get_cached(&mut self.cached_key, &job.key, || job.key.derive_key())?;
        let inputs = [(job, key.tweaked, shares.aggregate_nonce)];
        let session = JobSession::start_all(signers, &inputs)?[0];
        Ok((signers, key, session))
    }
}

//! Vote-locked outputs: terms and shares that arrive with the votes, and open at the quorum.
//!
//! Any failure here costs one round: the outputs are then requested under the certificate.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_crypto::{
    CryptoError, DeviceSet, Digest, JobSignature, LockedOutput, PublicNonce, SignatureShare,
    SignatureTemplate, VoteMasks,
};
use lnquorum_protocol::{
    OutputRequest, Response, SlotState, StepOutputs, StepVote, Vote, VoterIndex,
};
use rayon::prelude::*;
use tokio::time::Instant;

use crate::Client;
use crate::error::Result;
use crate::links::exchange::Exchange;
use crate::signing::outputs::{CommitmentSubject, RevocationSecret};
use crate::signing::session::{
    AwaitedSigners, JOBS_PER_TASK, RunningSession, Session, SessionError, SessionResult,
};

/// The masks and the locked outputs that came with the votes on one step.
pub(crate) struct LockedOutputs {
    digest: Digest,
    masks: BTreeMap<VoterIndex, VoteMasks>,
    outputs: BTreeMap<VoterIndex, LockedOutput>,
    statements: BTreeMap<VoterIndex, Vote>,
}

/// A signing session whose plans are sent with the proposal.
pub(crate) struct PlannedSession {
    session: Session,
    late_at: Instant,
}

impl PlannedSession {
    pub fn signers(&self) -> DeviceSet {
        self.session.signers
    }
}

impl LockedOutputs {
    /// `digest` is what the votes sign.
    pub fn new(digest: Digest) -> Self {
        Self {
            digest,
            masks: BTreeMap::new(),
            outputs: BTreeMap::new(),
            statements: BTreeMap::new(),
        }
    }

    pub fn add_vote(&mut self, voter: VoterIndex, vote: StepVote) {
        self.masks.insert(voter, vote.masks);
        self.outputs
            .extend(vote.outputs.map(|output| (voter, output)));
        self.statements
            .extend(vote.statement.map(|statement| (voter, statement)));
    }
}

impl Client {
    /// Chooses the signers of `job_count` jobs, and takes their nonces if all of them are pooled.
    pub(crate) async fn plan_session(
        &self,
        job_count: usize,
        preferred: DeviceSet,
    ) -> Option<PlannedSession> {
        let ranking = self.rank_devices().with_preference(preferred);
        let (signers, hedge_timeout) =
            self.select_ranked_signers(&ranking, DeviceSet::EMPTY, job_count)?;
        let nonces = signers
            .iter()
            .map(|device| self.take_pooled_nonces(device, job_count));
        let nonces = nonces.collect::<Option<Vec<_>>>()?;
        let session = self
            .compute(job_count / 4, move |_| Session::new(signers, nonces))
            .await;
        Some(PlannedSession {
            session,
            late_at: Instant::now() + hedge_timeout,
        })
    }

    /// Returns what each device is asked to lock: terms from all, and shares from the signers.
    pub(crate) fn build_output_requests(
        &self,
        terms: bool,
        signing: Option<(PublicNonce, &PlannedSession)>,
    ) -> BTreeMap<VoterIndex, OutputRequest> {
        let devices = self.list_devices().iter().filter(|_| terms);
        let mut requests: BTreeMap<_, _> = devices
            .map(|device| {
                (
                    device,
                    OutputRequest {
                        terms,
                        signing: None,
                    },
                )
            })
            .collect();
        if let Some((peer_nonce, planned)) = signing {
            for (device, plan) in planned.session.iter_plans() {
                requests.insert(
                    device,
                    OutputRequest {
                        terms,
                        signing: Some((peer_nonce, plan)),
                    },
                );
            }
        }
        requests
    }

    /// Returns the secret that `state` revokes. A quorum has K devices, so their terms suffice
    /// unless one lies.
    pub(crate) fn open_secret(
        &self,
        state: &SlotState,
        locked: &LockedOutputs,
    ) -> Result<Option<RevocationSecret>> {
        let mut terms = Vec::new();
        for &device in locked
            .outputs
            .keys()
            .filter(|voter| self.cluster().is_device(**voter))
        {
            let opened = self
                .open_outputs(locked, device)
                .and_then(|outputs| outputs.terms);
            terms.extend(opened.map(|device_terms| (device, device_terms)));
            if let Some(secret) = self.assemble_secret(state, &mut terms)? {
                return Ok(Some(secret));
            }
        }
        Ok(None)
    }

    /// Returns the session that waits for the signers whose votes were not in the quorum.
    pub(crate) fn continue_session<'a>(
        &'a self,
        commitment: &'a CommitmentSubject,
        planned: PlannedSession,
        proposal: Exchange,
        locked: LockedOutputs,
    ) -> RunningSession<'a> {
        let awaited = Arc::new(AwaitedSigners::default());
        let result = Box::pin({
            let awaited = awaited.clone();
            async move {
                self.collect_locked_shares(commitment, planned.session, proposal, locked, &awaited)
                    .await
            }
        });
        RunningSession {
            result,
            awaited,
            late_at: planned.late_at,
        }
    }

    async fn collect_locked_shares(
        &self,
        commitment: &CommitmentSubject,
        session: Session,
        mut proposal: Exchange,
        mut locked: LockedOutputs,
        awaited: &AwaitedSigners,
    ) -> SessionResult {
        let result = self
            .await_signer_votes(session.signers, &mut proposal, &mut locked, awaited)
            .await;
        awaited.set(DeviceSet::EMPTY);
        result?;
        tracing::trace!(slot = commitment.state.slot, "combining shares");
        let open_shares = |device| {
            let outputs = (self.open_outputs(&locked, device)).ok_or(SessionError::Locked)?;
            match outputs.shares.ok_or(SessionError::Locked)? {
                Ok(shares) => Ok((shares, outputs.templates)),
                Err(refusal) => Err(SessionError::Device(
                    device,
                    Some(Box::new(Response::Refused(refusal))),
                )),
            }
        };
        let (shares, templates): (Vec<_>, Vec<_>) =
            (session.signers.iter().map(open_shares)).collect::<Result<_, _>>()?;
        let votes = (session.signers.iter()).map(|device| locked.statements.remove(&device));
        self.record_statements(commitment.statement, session.signers, votes.collect())?;
        let job_count = session.aggregate_nonces.len();
        let completed = self.compute(job_count, move |_| {
            complete_templates(job_count, &shares, &templates).ok_or((shares, templates))
        });
        match completed.await {
            Ok(signatures) => Ok(signatures),
            Err((shares, templates)) => {
                Box::pin(self.find_culprits(commitment, session, shares, templates)).await
            }
        }
    }

    /// Builds the commitment, to name the signers whose `templates` or `shares` are wrong.
    async fn find_culprits(
        &self,
        commitment: &CommitmentSubject,
        session: Session,
        shares: Vec<Vec<SignatureShare>>,
        templates: Vec<Vec<SignatureTemplate>>,
    ) -> SessionResult {
        // The next session builds the jobs too, and reports the error.
        let jobs = (self.build_commitment_jobs(commitment).await).or(Err(SessionError::Locked))?;
        let signers = session.signers;
        let expected = self.compute(jobs.len(), {
            let (jobs, nonces) = (jobs.clone(), session.aggregate_nonces.clone());
            move |_| SignatureTemplate::compute_all(signers, &jobs, &nonces)
        });
        let expected = expected.await.map_err(SessionError::Shares)?;
        let culprits: DeviceSet = (signers.iter().zip(templates))
            .filter_map(|(device, actual)| (actual != expected).then_some(device))
            .collect();
        match culprits.is_empty() {
            true => self.combine_shares(&jobs, session, shares).await,
            false => Err(SessionError::Shares(CryptoError::InvalidShares {
                culprits,
            })),
        }
    }

    async fn await_signer_votes(
        &self,
        signers: DeviceSet,
        proposal: &mut Exchange,
        locked: &mut LockedOutputs,
        awaited: &AwaitedSigners,
    ) -> Result<(), SessionError> {
        let mut missing = signers.difference(locked.masks.keys().copied().collect());
        if missing
            .iter()
            .any(|device| proposal.is_awaiting_retry(device))
        {
            return Err(SessionError::Locked);
        }
        while !missing.is_empty() {
            awaited.set(missing);
            match proposal.receive_without_retry().await {
                (voter, Some(Response::StepVote(vote))) => {
                    missing.remove(voter);
                    locked.add_vote(voter, *vote);
                }
                (voter, _) if missing.contains(voter) => return Err(SessionError::Locked),
                _ => {}
            }
        }
        Ok(())
    }

    /// Decrypts the outputs of `device`, and records what is wrong with them or with the masks.
    fn open_outputs(&self, locked: &LockedOutputs, device: VoterIndex) -> Option<StepOutputs> {
        let masks = locked.masks.iter().map(|(voter, masks)| (*voter, masks));
        let quorum = self.cluster().quorums().update as u8;
        let (payload, mismatched_voters) =
            match locked
                .outputs
                .get(&device)?
                .open(&locked.digest, device, quorum, masks)
            {
                Ok(opened) => (Some(opened.payload), opened.mismatched_voters),
                Err(CryptoError::MissingMasks { mismatched_voters }) => (None, mismatched_voters),
                Err(error) => {
                    self.report_fault(device, error);
                    return None;
                }
            };
        for voter in mismatched_voters {
            if voter == device {
                self.report_fault(device, "a mask that does not match its own locked output");
            } else {
                self.report_dispute(device, voter, "a vote mask");
            }
        }
        let outputs = borsh::from_slice(&payload?);
        outputs
            .inspect_err(|_| self.report_fault(device, "a locked output that does not decode"))
            .ok()
    }
}

/// Returns the verified signatures of `job_count` jobs. `shares` and `templates` have one list for
/// each of K signers. One of them is honest, so templates that all have returned are the right ones.
fn complete_templates(
    job_count: usize,
    shares: &[Vec<SignatureShare>],
    templates: &[Vec<SignatureTemplate>],
) -> Option<Vec<JobSignature>> {
    let (first, others) = templates.split_first()?;
    let is_unanimous = others.iter().all(|other| other == first);
    let is_complete = first.len() == job_count && shares.iter().all(|list| list.len() == job_count);
    (is_unanimous && is_complete).then_some(())?;
    let complete_batch = |first_index: usize| {
        let indexes = first_index..job_count.min(first_index + JOBS_PER_TASK);
        SignatureTemplate::complete_batch(
            indexes.map(|index| (first[index], shares.iter().map(move |list| list[index]))),
        )
    };
    if job_count <= JOBS_PER_TASK {
        return complete_batch(0);
    }
    let first_indexes = (0..job_count).into_par_iter().step_by(JOBS_PER_TASK);
    Some(
        (first_indexes
            .map(complete_batch)
            .collect::<Option<Vec<_>>>()?)
        .concat(),
    )
}

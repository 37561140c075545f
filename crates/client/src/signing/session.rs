//! FROST signing: one session with the K fastest devices, and further ones if it fails or is late.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use lnquorum_channel::Side;
use lnquorum_crypto::{
    AggregateNonce, CryptoError, DeviceSet, JobShares, JobSignature, KeyLabel, ShareCombiner,
    SharedKey, SignatureShare, SignerResponse, SigningJob,
};
use lnquorum_protocol::{
    Backing, OfferStatement, Request, Response, SigningPlan, SigningTarget, Slot, VoterIndex,
};
use rayon::prelude::*;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Client;
use crate::error::Result;
use crate::links::latency::Ranking;
use crate::signing::nonce_pool::Nonces;
use crate::signing::signer_selection::{RetryAction, SignerSelection, compute_hedge_timeout};

/// Jobs that share a task and a batch verification.
pub(crate) const JOBS_PER_TASK: usize = lnquorum_channel::HTLCS_PER_TASK;

/// The signers of one attempt, with their nonces.
#[derive(Clone, Debug)]
pub(crate) struct Session {
    pub signers: DeviceSet,
    /// For each signer in index order, one nonce for each job.
    nonces: Vec<Nonces>,
    pub aggregate_nonces: Arc<Vec<AggregateNonce>>,
}

/// Why a session yields no signatures.
pub(crate) enum SessionError {
    /// The device sent this instead of shares; `None` if its link failed.
    Device(VoterIndex, Option<Box<Response>>),
    /// The shares that were requested with the votes are missing or do not open.
    Locked,
    /// The shares do not combine.
    Shares(CryptoError),
}

/// A session that has already sent its plans.
pub(crate) struct RunningSession<'a> {
    pub result: BoxFuture<'a, SessionResult>,
    pub awaited: Arc<AwaitedSigners>,
    pub late_at: Instant,
}

/// The signers that a session is waiting for.
#[derive(Default)]
pub(crate) struct AwaitedSigners(AtomicU16);

pub(crate) type SessionResult = Result<Vec<JobSignature>, SessionError>;

impl RunningSession<'_> {
    /// Returns the signatures, or else the session once it has failed or a signer is late.
    pub async fn finish_unless_late(mut self) -> Result<Vec<JobSignature>, Self> {
        let result = match timeout_at(self.late_at, &mut self.result).await {
            Ok(result) => result,
            Err(_) if self.awaited.get().is_empty() => (&mut self.result).await,
            Err(_) => return Err(self),
        };
        result.map_err(|error| Self {
            result: Box::pin(std::future::ready(Err(error))),
            ..self
        })
    }
}

impl AwaitedSigners {
    pub fn set(&self, devices: DeviceSet) {
        self.0.store(devices.0, Ordering::Relaxed);
    }

    pub fn get(&self) -> DeviceSet {
        DeviceSet(self.0.load(Ordering::Relaxed))
    }
}

impl Session {
    pub fn new(signers: DeviceSet, nonces: Vec<Nonces>) -> Self {
        let job_indexes = (0..nonces[0].len())
            .into_par_iter()
            .with_min_len(JOBS_PER_TASK);
        let sums = job_indexes
            .map(|index| AggregateNonce::from_nonces(nonces.iter().map(|list| &list[index].1)));
        Self {
            signers,
            aggregate_nonces: Arc::new(sums.collect()),
            nonces,
        }
    }

    /// Returns each signer's response to job `index`. `shares` has one list for each signer.
    fn iter_responses(
        &self,
        index: usize,
        shares: &[Vec<SignatureShare>],
    ) -> impl Iterator<Item = SignerResponse> {
        let signers = self.signers.iter().zip(&self.nonces).zip(shares);
        signers.map(move |((device, nonces), shares)| SignerResponse {
            device,
            nonce: nonces[index].1,
            share: shares[index],
        })
    }

    /// Returns the plan of each signer.
    pub fn iter_plans(&self) -> impl Iterator<Item = (VoterIndex, SigningPlan)> {
        let build_plan = |nonces: &Nonces| SigningPlan {
            signers: self.signers,
            aggregate_nonces: self.aggregate_nonces.clone(),
            nonce_ids: nonces.iter().map(|(id, _)| *id).collect(),
        };
        self.signers.iter().zip(self.nonces.iter().map(build_plan))
    }
}

impl Client {
    /// Signs the `jobs` of `subject`, and returns verified signatures.
    pub(crate) async fn sign_jobs(
        &self,
        subject: SigningTarget,
        jobs: Arc<Vec<SigningJob>>,
    ) -> Result<Vec<JobSignature>> {
        self.sign_stated_jobs(subject, jobs, None, None).await
    }

    /// Like [`Self::sign_jobs`], beginning with the session `first` if there is one. The signers
    /// must also sign `statement`.
    pub(crate) async fn sign_stated_jobs(
        &self,
        subject: SigningTarget,
        jobs: Arc<Vec<SigningJob>>,
        statement: Option<OfferStatement>,
        mut first: Option<RunningSession<'_>>,
    ) -> Result<Vec<JobSignature>> {
        self.obtain_table_entries(&subject).await?;
        let subject = Arc::new(subject);
        let deadline = self.compute_deadline();
        let activate_at = Instant::now() + self.get_activation_delay();
        let mut sessions: FuturesUnordered<BoxFuture<SessionResult>> = FuturesUnordered::new();
        let mut awaited_sets: Vec<Arc<AwaitedSigners>> = Vec::new();
        let mut selection = SignerSelection::new(self.get_signer_count());
        while Instant::now() < deadline {
            if Instant::now() >= activate_at {
                self.activate_dormant_voter();
            }
            let late = awaited_sets
                .iter()
                .fold(0, |late, awaited| late | awaited.get().0);
            let excluded = selection.list_excluded(DeviceSet(late));
            // A session that only combines its shares needs no second one.
            let needs_session = sessions.is_empty() || late != 0;
            let wait = if let Some(session) = first.take() {
                awaited_sets.push(session.awaited);
                sessions.push(session.result);
                session.late_at.saturating_duration_since(Instant::now())
            } else if needs_session
                && let Some((signers, hedge_timeout)) = self.select_signers(excluded, jobs.len())
            {
                let awaited = Arc::new(AwaitedSigners::default());
                awaited_sets.push(awaited.clone());
                sessions.push(Box::pin(
                    self.run_session(&subject, &jobs, statement, signers, awaited),
                ));
                hedge_timeout
            } else {
                selection.start_backoff(!sessions.is_empty())?
            };
            let wake_time = deadline.min(Instant::now() + wait);
            match timeout_at(wake_time, sessions.next()).await {
                Ok(Some(Ok(signatures))) => return Ok(signatures),
                Ok(Some(Err(error))) => {
                    self.handle_session_error(&subject, error, &mut selection)?
                }
                Ok(None) => sleep_until(wake_time).await,
                Err(_) => {}
            }
        }
        Err(selection.into_timeout_error())
    }

    /// Returns K signers outside `excluded`, and the time after which they are late.
    pub(crate) fn select_signers(
        &self,
        excluded: DeviceSet,
        job_count: usize,
    ) -> Option<(DeviceSet, Duration)> {
        self.select_ranked_signers(&self.rank_devices(), excluded, job_count)
    }

    /// [`Self::select_signers`] by `ranking`.
    pub(super) fn select_ranked_signers(
        &self,
        ranking: &Ranking,
        excluded: DeviceSet,
        job_count: usize,
    ) -> Option<(DeviceSet, Duration)> {
        let rotation = self.shared.signer_rotation.fetch_add(1, Ordering::Relaxed);
        let signers = ranking.select_signers(self.get_signer_count(), excluded, rotation)?;
        Some((
            signers,
            compute_hedge_timeout(ranking.get_latency(signers), job_count),
        ))
    }

    /// Asks the signers of `session` for their shares, and combines them.
    pub(crate) async fn collect_shares(
        &self,
        subject: &Arc<SigningTarget>,
        jobs: &Arc<Vec<SigningJob>>,
        statement: Option<OfferStatement>,
        session: Session,
        plans: Vec<(VoterIndex, SigningPlan)>,
        awaited: &AwaitedSigners,
    ) -> SessionResult {
        let calls = plans.into_iter().map(|(device, plan)| {
            let response = self.call(
                device,
                Request::Sign {
                    subject: subject.clone(),
                    plan,
                },
            );
            async move {
                match response.await {
                    Some(Response::Shares(shares, vote)) => (device, Ok((shares, vote))),
                    other => (device, Err(other.map(Box::new))),
                }
            }
        });
        let results = gather_results(calls.collect(), session.signers, awaited).await?;
        let (shares, votes) = results.into_iter().unzip();
        self.record_statements(statement, session.signers, votes)?;
        self.combine_shares(jobs, session, shares).await
    }

    /// Combines `shares`, which has one list for each signer in index order.
    pub(crate) async fn combine_shares(
        &self,
        jobs: &Arc<Vec<SigningJob>>,
        session: Session,
        shares: Vec<Vec<SignatureShare>>,
    ) -> SessionResult {
        let lists = session.signers.iter().zip(&shares);
        let culprits: DeviceSet = lists
            .filter(|(_, list)| list.len() != jobs.len())
            .map(|(device, _)| device)
            .collect();
        if !culprits.is_empty() {
            return Err(SessionError::Shares(CryptoError::InvalidShares {
                culprits,
            }));
        }
        let jobs = jobs.clone();
        self.compute(2 * jobs.len(), move |client| {
            let batches = jobs.par_chunks(JOBS_PER_TASK).enumerate();
            // Collected in order, so that the reported error does not depend on the threads.
            let results: Vec<_> = batches
                .map(|(index, batch)| {
                    client.combine_batch(batch, index * JOBS_PER_TASK, &session, &shares)
                })
                .collect();
            let batches: Result<Vec<_>, _> = results.into_iter().collect();
            Ok(batches.map_err(SessionError::Shares)?.concat())
        })
        .await
    }

    /// Names the devices with invalid shares, and returns them.
    pub(crate) fn report_invalid_shares(&self, error: CryptoError) -> Result<DeviceSet> {
        match error {
            CryptoError::InvalidShares { culprits } if !culprits.is_empty() => {
                culprits
                    .iter()
                    .for_each(|device| self.report_fault(device, "invalid signature share"));
                Ok(culprits)
            }
            error => Err(error.into()),
        }
    }

    /// Tells whether no device can have a certified state of `slot` after `sequence`.
    fn is_latest_state(&self, slot: Slot, sequence: u64) -> bool {
        self.shared.slots.find_entry(slot).is_some_and(|entry| {
            entry.resumed.initialized() && entry.data.lock().get_step_count() == sequence + 1
        })
    }

    /// A device signs from its latest state, which an earlier process may have certified. So a share
    /// or a statement that does not fit state `sequence` is a fault only if the device has no later one.
    async fn report_unless_ahead(self, device: VoterIndex, slot: Slot, sequence: u64) {
        if self.fetch_slot_report(device, slot).await.is_some()
            && self
                .get_state(slot)
                .is_some_and(|state| state.sequence == sequence)
        {
            self.report_fault(device, "invalid signature share");
        }
    }

    /// Combines the shares of `jobs`, which are those of `session` from `first_index` on.
    fn combine_batch(
        &self,
        jobs: &[SigningJob],
        first_index: usize,
        session: &Session,
        shares: &[Vec<SignatureShare>],
    ) -> Result<Vec<JobSignature>, CryptoError> {
        let mut shared_keys = HashMap::new();
        for job in jobs {
            if let Entry::Vacant(entry) = shared_keys.entry(job.key.label) {
                entry.insert(self.get_shared_key(job.key.label)?);
            }
        }
        let indexes = first_index..first_index + jobs.len();
        let responses: Vec<_> = (indexes.clone())
            .flat_map(|index| session.iter_responses(index, shares))
            .collect();
        let batch: Vec<_> = (jobs.iter().zip(indexes))
            .zip(responses.chunks(session.signers.len()))
            .map(|((job, index), responses)| JobShares {
                job,
                shared_key: &shared_keys[&job.key.label],
                aggregate_nonce: &session.aggregate_nonces[index],
                responses,
            })
            .collect();
        ShareCombiner::default().combine_batch(&batch)
    }

    fn get_shared_key(&self, label: KeyLabel) -> Result<SharedKey, CryptoError> {
        match label {
            KeyLabel::Wallet => Ok(self.cluster().manifest().wallet_key.clone()),
            KeyLabel::Slot(slot, kind) => (self.get_state(slot))
                .map(|state| self.cluster().resolve_slot_keys(&state).get_key(kind))
                .ok_or(CryptoError::KeyMismatch("the job's slot is not reserved")),
        }
    }

    async fn run_session(
        &self,
        subject: &Arc<SigningTarget>,
        jobs: &Arc<Vec<SigningJob>>,
        statement: Option<OfferStatement>,
        signers: DeviceSet,
        awaited: Arc<AwaitedSigners>,
    ) -> SessionResult {
        let acquisitions = signers.iter().map(async |device| {
            (
                device,
                self.acquire_nonces(device, jobs.len()).await.ok_or(None),
            )
        });
        let nonces = gather_results(acquisitions.collect(), signers, &awaited).await?;
        let session = self
            .compute(jobs.len() / 4, move |_| Session::new(signers, nonces))
            .await;
        let plans = session.iter_plans().collect();
        self.collect_shares(subject, jobs, statement, session, plans, &awaited)
            .await
    }

    /// Tells whether the sign checks of `subject` cover the offered HTLC `htlc_id`.
    fn is_sign_checked(&self, subject: &SigningTarget, htlc_id: u64) -> bool {
        let state = subject.slot().and_then(|slot| self.get_state(slot));
        let channel = state.as_ref().and_then(|state| state.channel.as_ref());
        let live = channel.and_then(|channel| channel.find_htlc(Side::Local, htlc_id));
        matches!(subject, SigningTarget::RemoteCommitment { .. })
            && live.is_some_and(|live| {
                live.is_newly_offered()
                    && !matches!(live.get_backing(), Some((_, Backing::PaddingHtlc)))
            })
    }

    fn handle_session_error(
        &self,
        subject: &SigningTarget,
        error: SessionError,
        selection: &mut SignerSelection,
    ) -> Result<()> {
        let (device, response) = match error {
            SessionError::Device(device, response) => (device, response.map(|response| *response)),
            SessionError::Locked => return Ok(()),
            SessionError::Shares(CryptoError::InvalidShares { culprits })
                if let SigningTarget::RemoteCommitment { slot, sequence, .. } = *subject
                    && !culprits.is_empty()
                    && !self.is_latest_state(slot, sequence) =>
            {
                selection.exclude_culprits(culprits);
                for device in culprits.iter() {
                    self.spawn(move |client| client.report_unless_ahead(device, slot, sequence));
                }
                return Ok(());
            }
            SessionError::Shares(error) => {
                selection.exclude_culprits(self.report_invalid_shares(error)?);
                return Ok(());
            }
        };
        if let Some(Response::Refused(refusal)) = &response {
            tracing::debug!(device, "a device does not sign: {refusal}");
        }
        let is_sign_checked = |htlc_id| self.is_sign_checked(subject, htlc_id);
        match selection.add_failure(device, response, is_sign_checked) {
            Some(RetryAction::Supply(missing)) => {
                selection.record_supply(device, self.supply_missing(device, missing));
            }
            Some(RetryAction::ReplaceNonces) => {
                self.lock_link(device).nonces.clear();
                self.refill_nonces(device);
            }
            Some(RetryAction::AdoptState(certified)) => {
                self.adopt_state(device, &certified);
            }
            None => {}
        }
        Ok(())
    }
}

/// Returns the results of all `signers` in index order, or the first failure.
pub(crate) async fn gather_results<T>(
    mut calls: FuturesUnordered<
        impl Future<Output = (VoterIndex, Result<T, Option<Box<Response>>>)>,
    >,
    mut signers: DeviceSet,
    awaited: &AwaitedSigners,
) -> Result<Vec<T>, SessionError> {
    let mut results = Vec::new();
    awaited.set(signers);
    while let Some((device, result)) = calls.next().await {
        signers.remove(device);
        awaited.set(if result.is_ok() {
            signers
        } else {
            DeviceSet::EMPTY
        });
        results.push((
            device,
            result.map_err(|response| SessionError::Device(device, response))?,
        ));
    }
    results.sort_by_key(|(device, _)| *device);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

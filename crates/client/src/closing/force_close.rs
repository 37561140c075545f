//! The force close, and the signatures on on-chain spends.

use std::cmp::min_by_key;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Transaction;
use futures::future::{Either, select, try_join};
use lnquorum_channel::attach_funding_signature;
use lnquorum_crypto::CryptoError;
use lnquorum_protocol::spend::{Purpose, SpendRequest};
use lnquorum_protocol::{
    CloseAuthority, CloseCertificate, CloseLimit, CloseRequest, ClosingVersion, InvalidRequest,
    LocalCommitment, Refusal, Request, Response, SigningTarget, Slot, VoterIndex,
    check_funded_terms,
};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::records::find_certificate;
use crate::refusals::Refusals;
use crate::signing::outputs::list_schnorr_signatures;
use crate::vote_collector::VoteCollector;

/// How long a stored close certificate is tried before the close moves to the newest commitment.
const STORED_CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a close waits for a quorum of the other voters after one has asked for a ballot.
const BALLOT_DELAY: Duration = Duration::from_millis(500);

/// Our commitment, ready to broadcast.
#[derive(Clone, Debug)]
pub struct SignedClose {
    /// The transaction with its verified witness.
    pub transaction: Transaction,
    /// The certificate, which also authorizes the HTLC transactions and the anchor spend.
    pub certificate: Arc<CloseCertificate>,
}

impl Client {
    /// Signs our newest commitment, or the one of a close that any coordinator has certified.
    /// It needs only a close quorum, and can be repeated until a rotation finds the channel resolved.
    pub async fn force_close(&self, slot: Slot) -> Result<SignedClose> {
        if self.cluster().is_resolved_before_rotation(slot) {
            return Err(ClientError::ResolvedSlot(slot));
        }
        // A replaced process may have decided on a stale state, such as an HTLC that is settled.
        let (mut record, ()) = try_join(self.read_record(slot), self.confirm_epoch()).await?;
        self.renew_older_close_request(slot);
        if let Some(CloseLimit::Certificate(certificate)) = self.cluster().find_close_limit(slot) {
            record.close_certificates = vec![certificate.clone()];
        }
        for certificate in record.close_certificates {
            match timeout(STORED_CERTIFICATE_TIMEOUT, self.sign_close(certificate)).await {
                Ok(Ok(close)) => {
                    if record.close_request.is_none() {
                        self.renew_close_request(&close.certificate.commitment)
                            .await?;
                    }
                    return Ok(close);
                }
                Ok(Err(error)) => {
                    tracing::debug!(slot, "a stored close certificate is of no use: {error}")
                }
                Err(_) => tracing::debug!(slot, "a stored close certificate got too few shares"),
            }
        }
        let needs_ballot = CancellationToken::new();
        if !self.cluster().quorums().allows_merged_steps {
            return self.close_in_one_round(slot, &needs_ballot).await;
        }
        // One voter's word is enough: it may be honest, and needed because K-1 others are silent.
        let wait_for_others = async {
            needs_ballot.cancelled().await;
            sleep(BALLOT_DELAY).await;
        };
        if let Either::Left((result, _)) = select(
            pin!(self.close_in_one_round(slot, &needs_ballot)),
            pin!(wait_for_others),
        )
        .await
            && (result.is_ok() || !needs_ballot.is_cancelled())
        {
            return result;
        }
        let commitment = self.require_newest_commitment(slot)?;
        self.close_with_ballots(self.request_close(&commitment)?)
            .await
    }

    /// Tells whether this client has requested a force close of `slot`, or has read such a request.
    pub fn has_close_request(&self, slot: Slot) -> bool {
        (self.shared.slots.find_entry(slot))
            .is_some_and(|entry| entry.data.lock().close_request.is_some())
    }

    /// Requests the close with `signed` under this client's key, because watchtowers ignore the
    /// request of a replaced key. The close has its signature, so it does not depend on the votes.
    async fn renew_close_request(&self, signed: &LocalCommitment) -> Result<()> {
        // A ballot can choose a commitment after the newest certified one, which its request names.
        let newest = self.require_newest_commitment(signed.slot)?;
        let commitment = min_by_key(newest, signed.clone(), |local| local.content.number);
        let votes = self.collect_close_votes(commitment, None);
        drop(timeout(STORED_CERTIFICATE_TIMEOUT, votes).await);
        Ok(())
    }

    /// A voter keeps a replaced key's request for the older of two unrevoked commitments in place of
    /// any for the newer, and watchtowers ignore that one. The votes on this request are discarded.
    fn renew_older_close_request(&self, slot: Slot) {
        if self.shared.approvals.read().has_replaced_coordinator()
            && let Some(state) = self.get_state(slot)
            && state.get_next_local_number() > state.revoked_count + 1
            && let Some(older) = state.get_local_commitment(state.revoked_count)
            && let Ok(request) = self.request_close(&older)
        {
            for voter in self.list_voters().iter() {
                drop(self.call(voter, Request::VoteClose(request.clone())));
            }
        }
    }

    /// Cancels `needs_ballot` if a voter says so.
    async fn close_in_one_round(
        &self,
        slot: Slot,
        needs_ballot: &CancellationToken,
    ) -> Result<SignedClose> {
        loop {
            let commitment = self.require_newest_commitment(slot)?;
            let result = match self
                .collect_close_votes(commitment, Some(needs_ballot))
                .await
            {
                Ok(certificate) => {
                    self.collect_close_shares(certificate, Some(needs_ballot))
                        .await
                }
                Err(error) => Err(error),
            };
            if !matches!(result, Err(ClientError::Superseded)) {
                return result;
            }
        }
    }

    pub(crate) fn require_newest_commitment(&self, slot: Slot) -> Result<LocalCommitment> {
        Ok(ClosingVersion::from_state(&*self.require_state(slot)?)?.commitment)
    }

    /// Signs a request to close with `commitment`, after which this client proposes no step on its slot.
    pub(crate) fn request_close(&self, commitment: &LocalCommitment) -> Result<Arc<CloseRequest>> {
        let id = commitment.compute_id();
        let request = Arc::new(CloseRequest {
            commitment: id,
            signature: self.sign_request(&id),
        });
        let entry = self.require_entry(id.slot)?;
        entry
            .data
            .lock()
            .close_request
            .get_or_insert(request.clone());
        Ok(request)
    }

    /// Returns a close certificate for our commitment `number`, which has already confirmed.
    pub async fn certify_close(&self, slot: Slot, number: u64) -> Result<Arc<CloseCertificate>> {
        // A split vote can leave too few voters to certify it again.
        let search = pin!(self.find_close_certificate(slot, number));
        match select(search, pin!(self.repeat_close_votes(slot, number))).await {
            Either::Left((Some(certificate), _)) | Either::Right((Ok(certificate), _)) => {
                Ok(certificate)
            }
            Either::Left((None, voting)) => voting.await,
            Either::Right((Err(error), search)) => search.await.ok_or(error),
        }
    }

    /// Returns the certificate for `number` that a close quorum reports, or else collects votes.
    async fn repeat_close_votes(&self, slot: Slot, number: u64) -> Result<Arc<CloseCertificate>> {
        let stored = self.read_record(slot).await?.close_certificates;
        if let Some(certificate) = find_certificate(stored, number) {
            return Ok(certificate);
        }
        let commitment = self.require_state(slot)?.get_local_commitment(number);
        let commitment = commitment
            .ok_or_else(|| ClientError::from(InvalidRequest::CommitmentNotHeld { number }))?;
        self.collect_close_votes(commitment, None).await
    }

    /// Collects the shares of any K devices on the commitment of `certificate`.
    pub async fn sign_close(&self, certificate: Arc<CloseCertificate>) -> Result<SignedClose> {
        self.collect_close_shares(certificate, None).await
    }

    /// `needs_ballot` is as in [`Self::collect_close_votes`].
    async fn collect_close_shares(
        &self,
        certificate: Arc<CloseCertificate>,
        needs_ballot: Option<&CancellationToken>,
    ) -> Result<SignedClose> {
        let local = &certificate.commitment;
        let state = self.require_state(local.slot)?;
        let (commitment, session) = local.build_session(&state)?;
        let mut exchange = Exchange::start(
            self,
            self.list_devices(),
            Request::SignClose(certificate.clone()),
        );
        let (mut shares, mut refusals) = (Vec::new(), Refusals::default());
        let deadline = self.compute_deadline();
        loop {
            match exchange
                .require_response(deadline, "close shares of K devices")
                .await?
            {
                (device, Response::CloseShare(share)) => shares.push((device, share)),
                (device, response)
                    if self.is_superseded(local, device, &response, needs_ballot) =>
                {
                    return Err(ClientError::Superseded);
                }
                (device, response) => refusals.insert(device, response),
            }
            refusals.check_count(self.list_devices().len() - self.get_signer_count() + 1)?;
            if shares.len() < self.get_signer_count() {
                continue;
            }
            let keys = self.cluster().resolve_slot_keys(&state);
            match session.combine_shares(&keys, &shares, &local.signatures.partial_signature) {
                Ok(signature) => {
                    self.require_entry(local.slot)?
                        .data
                        .lock()
                        .close_certificate = Some(certificate.clone());
                    let transaction =
                        attach_funding_signature(&commitment.transaction, &signature.0);
                    return Ok(SignedClose {
                        transaction,
                        certificate,
                    });
                }
                Err(error @ CryptoError::InvalidShares { .. }) => {
                    let culprits = self.report_invalid_shares(error)?;
                    shares.retain(|(device, _)| !culprits.contains(*device));
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Signs a funding, claim, withdrawal or recovery transaction with any K devices.
    pub async fn sign_spend(&self, request: SpendRequest) -> Result<Transaction> {
        for &slot in request.list_slots() {
            if self.get_state(slot).is_none() {
                self.read_record(slot).await?;
            }
        }
        let subject = SigningTarget::Spend(Box::new(request.clone()));
        let is_funding = matches!(request.purpose, Purpose::Funding(_));
        let prepare = move |client: &Self| {
            client.with_validation_context(&client.get_settings(), |validation_context| {
                let prepared = request.prepare(validation_context)?;
                check_funded_terms(&request, validation_context, |version| {
                    client.get_settings_of_version(version)
                })?;
                Ok::<_, Refusal>(prepared)
            })
        };
        let prepared = self.compute(usize::MAX, prepare).await?;
        let signing = self.sign_jobs(subject, Arc::new(prepared.jobs.clone()));
        let signatures = list_schnorr_signatures(signing.await.map_err(|error| match error {
            // The charge is certified, so this call has had an effect. The devices' settings differ
            // from the client's, whose own checks refuse a repetition once it has them.
            ClientError::Refused(Refusal::Policy(_)) if is_funding => {
                ClientError::from_unavailable(error)
            }
            error => error,
        })?);
        let signatures: Vec<_> = signatures.iter().map(|signature| signature.0).collect();
        Ok(prepared.attach_signatures(&signatures))
    }

    /// With `needs_ballot` the close may move: it fails with `Superseded` as soon as a later
    /// commitment is proven to be held, and cancels the token if a voter asks for a ballot.
    async fn collect_close_votes(
        &self,
        commitment: LocalCommitment,
        needs_ballot: Option<&CancellationToken>,
    ) -> Result<Arc<CloseCertificate>> {
        let (id, cluster) = (commitment.compute_id(), self.cluster());
        let request = self.request_close(&commitment)?;
        let mut exchange = Exchange::start(self, self.list_voters(), Request::VoteClose(request));
        let mut votes =
            VoteCollector::new(cluster.hash_statement(&id), cluster.quorums().close_votes);
        let mut refusals = Refusals::default();
        let deadline = self.compute_deadline();
        while !votes.has_quorum() {
            match exchange
                .require_response(deadline, "the votes of a close quorum")
                .await?
            {
                (voter, Response::CloseVote(vote)) => {
                    if !votes.add_vote(cluster, voter, &vote) {
                        self.report_fault(voter, "invalid vote on a close");
                    }
                }
                (voter, response)
                    if self.is_superseded(&commitment, voter, &response, needs_ballot) =>
                {
                    return Err(ClientError::Superseded);
                }
                (voter, response) => refusals.insert(voter, response),
            }
            refusals.check_count(self.list_voters().len() - cluster.quorums().close_votes + 1)?;
        }
        Ok(Arc::new(CloseCertificate {
            commitment,
            authority: CloseAuthority::Votes(votes.into_votes()),
        }))
    }

    /// Adopts the state in a `Superseded`, and tells whether the close can move to a commitment
    /// after `commitment`.
    fn is_superseded(
        &self,
        commitment: &LocalCommitment,
        voter: VoterIndex,
        response: &Response,
        needs_ballot: Option<&CancellationToken>,
    ) -> bool {
        if let (Response::Refused(Refusal::NeedsBallot), Some(token)) = (response, needs_ballot) {
            token.cancel();
        }
        let Response::Refused(Refusal::Superseded(certified)) = response else {
            return false;
        };
        self.adopt_state(voter, certified);
        needs_ballot.is_some()
            && self
                .get_state(commitment.slot)
                .is_some_and(|state| state.get_next_local_number() > commitment.content.number + 1)
    }
}

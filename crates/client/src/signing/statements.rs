//! The devices' statements that newly offered HTLCs have passed the sign checks.

use std::sync::Arc;

use lnquorum_crypto::{CryptoError, DeviceSet, PublicNonce, VoterSet};
use lnquorum_protocol::{
    CertifiedState, OfferStatement, Operation, Request, Response, Slot, Vote, VoterIndex,
};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::signing::outputs::CommitmentSubject;
use crate::signing::session::SessionError;
use crate::slots::{CheckedOffer, SlotEntry};
use crate::vote_collector::VoteCollector;

impl Client {
    /// Verifies and keeps the `votes` of `signers` on `statement`, one for each in index order.
    /// Without them the peer's revocation could not be stored, so the session fails.
    pub(crate) fn record_statements(
        &self,
        statement: Option<OfferStatement>,
        signers: DeviceSet,
        votes: Vec<Option<Vote>>,
    ) -> Result<(), SessionError> {
        let Some(statement) = statement else {
            return Ok(());
        };
        let cluster = self.cluster();
        let digest = cluster.hash_statement(&statement);
        let votes = signers.iter().zip(votes).filter_map(|(device, vote)| {
            vote.filter(|vote| vote.voter == device && cluster.verify_vote(&digest, vote).is_ok())
        });
        let votes = Arc::new(Vec::from_iter(votes));
        let culprits = signers.difference(votes.iter().map(|vote| vote.voter).collect());
        if culprits.is_empty() {
            self.store_statements(statement, votes);
        } else if (self.get_state(statement.slot))
            .is_some_and(|state| state.build_offer_statement() == Some(statement))
        {
            // After a later step an honest device has nothing to state.
            return Err(SessionError::Shares(CryptoError::InvalidShares {
                culprits,
            }));
        }
        Ok(())
    }

    /// Keeps the verified `votes`, and sends them to all voters. Each signer has stored its own, so no
    /// update waits for these copies, which a later process needs only if a signer has failed too.
    fn store_statements(&self, statement: OfferStatement, votes: Arc<Vec<Vote>>) {
        for voter in self.list_voters().iter() {
            let votes = votes.clone();
            drop(self.call(voter, Request::RecordOfferStatements { statement, votes }));
        }
        let entry = self.shared.slots.get_or_insert_entry(statement.slot);
        entry.data.lock().checked_offer = Some(CheckedOffer { statement, votes });
        self.schedule_checkpoint(statement.slot);
    }

    /// Stores the statements that were loaded from the log on an update quorum. The process that
    /// logged them may have sent no copy, and signers of format 4 have not stored their own.
    pub(crate) async fn replicate_logged_statements(self) {
        self.wait_until_recovered().await;
        for slot in self.list_states().into_iter().map(|state| state.slot) {
            while let Some(CheckedOffer { statement, votes }) = self.find_current_offer(slot) {
                let request = Request::RecordOfferStatements { statement, votes };
                let expected = "an update quorum to record the offer statements";
                if self.is_fenced() || self.record_on_quorum(request, expected).await.is_ok() {
                    break;
                }
            }
        }
    }

    /// Sends `voter` the statements of all unacknowledged commitments, which it may have lost or missed.
    pub(crate) fn send_current_statements(&self, voter: VoterIndex) {
        for state in self.list_states() {
            if let Some(CheckedOffer { statement, votes }) = self.find_current_offer(state.slot) {
                drop(self.call(voter, Request::RecordOfferStatements { statement, votes }));
            }
        }
    }

    /// Returns the statements of `slot`, if the peer has not acknowledged their commitment.
    fn find_current_offer(&self, slot: Slot) -> Option<CheckedOffer> {
        let acknowledged_count = self.get_state(slot)?.channel.as_ref()?.history.count;
        let entry = self.shared.slots.find_entry(slot)?;
        let offer = entry.data.lock().checked_offer.clone();
        offer.filter(|offer| offer.statement.number > acknowledged_count)
    }

    /// Returns the statements that voters require for `operations` on `parent`. If this process lacks
    /// them, it reads them from the voters, or else has the peer's newest commitment signed again.
    pub(crate) async fn obtain_statements(
        &self,
        entry: &SlotEntry,
        parent: Option<&CertifiedState>,
        operations: &[Operation],
    ) -> Result<Arc<Vec<Vote>>> {
        let next_point = operations.iter().find_map(|operation| match operation {
            Operation::StoreRemoteSecret { next_point, .. } => Some(*next_point),
            _ => None,
        });
        let Some((point, CertifiedState { state, .. })) = next_point.zip(parent) else {
            return Ok(Arc::default());
        };
        let Some(statement) = state.build_offer_statement() else {
            return Ok(Arc::default());
        };
        let find_votes = || {
            let offer = entry.data.lock().checked_offer.clone()?;
            (offer.statement == statement).then_some(offer.votes)
        };
        if let Some(votes) = find_votes() {
            return Ok(votes);
        }
        // The signature is discarded, so any nonce serves.
        let commitment = CommitmentSubject::new(state.clone(), PublicNonce([point; 2]))?;
        let quorum = self.cluster().quorums().update;
        let read = self.read_statements(statement, |voters| voters.len() >= quorum);
        let votes = match Box::pin(read).await {
            Some(votes) => votes,
            None => match self.sign_commitment(&commitment, None).await {
                Ok(_) => return find_votes().ok_or(ClientError::Superseded),
                // A device that has passed its checks only now has stored its statement too.
                Err(error) => {
                    let read = self.read_statements(statement, |voters| {
                        (self.list_voters().difference(voters).iter())
                            .all(|voter| !self.is_responding(voter))
                    });
                    Box::pin(read).await.ok_or(error)?
                }
            },
        };
        let votes = Arc::new(votes);
        self.store_statements(statement, votes.clone());
        Ok(votes)
    }

    /// Asks all voters for their stored signatures on `statement`, and returns those of K devices.
    /// Returns `None` at the request timeout, or once the set of responding voters `is_complete`.
    async fn read_statements(
        &self,
        statement: OfferStatement,
        is_complete: impl Fn(VoterSet) -> bool,
    ) -> Option<Vec<Vote>> {
        let (cluster, deadline) = (self.cluster(), self.compute_deadline());
        let request = Request::GetOfferStatements(statement);
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let mut own_votes =
            VoteCollector::new(cluster.hash_statement(&statement), self.get_signer_count());
        let mut responders = VoterSet::EMPTY;
        while !is_complete(responders) {
            let (voter, response) = exchange.receive(deadline).await?;
            responders.insert(voter);
            let Response::OfferStatements(votes) = response else {
                continue;
            };
            if statement.verify(cluster, &votes).is_ok() {
                return Some(votes);
            }
            if let [vote] = &votes[..]
                && cluster.is_device(voter)
                && own_votes.add_vote(cluster, voter, vote)
                && own_votes.has_quorum()
            {
                return Some(own_votes.into_votes());
            }
        }
        None
    }
}

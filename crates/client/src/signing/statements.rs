//! The devices' statements that newly offered HTLCs have passed the sign checks.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_crypto::{CryptoError, DeviceSet, PublicNonce, VoterSet};
use lnquorum_protocol::{
    CertifiedState, OfferStatement, Operation, Request, Response, Vote, VoterIndex,
};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::signing::outputs::CommitmentSubject;
use crate::signing::session::SessionError;
use crate::slots::{CheckedOffer, SlotEntry};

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
        let mut reader = Box::new(StatementReader::start(self, statement));
        let quorum = self.cluster().quorums().update;
        let votes = match reader.read_votes(|voters| voters.len() >= quorum).await {
            Some(votes) => votes,
            None => match self.sign_commitment(&commitment, None).await {
                Ok(_) => return find_votes().ok_or(ClientError::Superseded),
                Err(error) => {
                    let is_complete = |voters: VoterSet| {
                        (self.list_voters().difference(voters).iter())
                            .all(|voter| !self.is_responding(voter))
                    };
                    reader.read_votes(is_complete).await.ok_or(error)?
                }
            },
        };
        let votes = Arc::new(votes);
        self.store_statements(statement, votes.clone());
        Ok(votes)
    }
}

/// A request to all voters for their stored signatures on one statement.
struct StatementReader<'a> {
    client: &'a Client,
    statement: OfferStatement,
    exchange: Exchange,
    responders: VoterSet,
    /// The valid signatures that devices have returned as their own.
    own_votes: BTreeMap<VoterIndex, Vote>,
}

impl<'a> StatementReader<'a> {
    fn start(client: &'a Client, statement: OfferStatement) -> Self {
        let request = Request::GetOfferStatements(statement);
        Self {
            client,
            statement,
            exchange: Exchange::start(client, client.list_voters(), request),
            responders: VoterSet::EMPTY,
            own_votes: BTreeMap::new(),
        }
    }

    /// Returns the verified signatures of K devices. Returns `None` at the request timeout, or once
    /// the set of voters that have responded `is_complete`.
    async fn read_votes(&mut self, is_complete: impl Fn(VoterSet) -> bool) -> Option<Vec<Vote>> {
        let (cluster, deadline) = (self.client.cluster(), self.client.compute_deadline());
        let digest = cluster.hash_statement(&self.statement);
        while !is_complete(self.responders) {
            let (voter, response) = self.exchange.receive(deadline).await?;
            self.responders.insert(voter);
            let Response::OfferStatements(votes) = response else {
                continue;
            };
            if self.statement.verify(cluster, &votes).is_ok() {
                return Some(votes);
            }
            if let [vote] = &votes[..]
                && cluster.is_device(vote.voter)
                && cluster.verify_vote(&digest, vote).is_ok()
            {
                self.own_votes.insert(vote.voter, vote.clone());
                if self.own_votes.len() == self.client.get_signer_count() {
                    return Some(self.own_votes.values().cloned().collect());
                }
            }
        }
        None
    }
}

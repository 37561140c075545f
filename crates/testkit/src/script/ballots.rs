//! Merged steps, and the ballots of a close, one request at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_protocol::{
    Attested, BallotEntry, BallotLock, BallotNumber, BallotProposal, CloseAuthority,
    CloseCertificate, CloseRequest, ClosingVersion, Hold, Operation, RemoteUpdate, Request,
    Response, Slot, Statement, Vote,
};

use super::{Coordinator, PreparedStep, ScriptError, ScriptedChannel};

impl ScriptedChannel {
    /// Builds a step that holds our next commitment with the peer's `updates`, and revokes the last.
    /// With `stores_secret` it first stores the peer's secret.
    pub fn build_merged_step(
        &mut self,
        node: &mut Coordinator,
        stores_secret: bool,
        updates: Vec<RemoteUpdate>,
    ) -> Result<Vec<Operation>, ScriptError> {
        let (mut operations, mut state) = (Vec::new(), node.get_state(self.slot)?);
        if stores_secret {
            operations.push(self.peer.build_revocation(&state)?);
            state = node.prepare_step(self.slot, operations.clone()).state?;
        }
        operations.push((self.peer).build_hold(&node.cluster, &node.settings, &state, updates)?);
        operations.push(node.build_revocation(self.slot)?);
        Ok(operations)
    }
}

impl PreparedStep {
    /// Returns the hold of a merged step under the manifest's settings.
    pub fn find_hold(&self) -> Option<Hold> {
        Some(Hold {
            amendment: None,
            operations: self.signed.step.find_merged_hold()?.0.to_vec(),
            offer_statements: self.statements.to_vec(),
        })
    }
}

impl Coordinator {
    /// Shows the honest targets `entries`, and returns their own, in voter order.
    pub fn enter_ballot(
        &mut self,
        slot: Slot,
        entries: &[Attested<BallotEntry>],
    ) -> Result<Vec<Attested<BallotEntry>>, ScriptError> {
        let version = ClosingVersion::from_state(&*self.get_state(slot)?)?;
        let commitment = version.commitment.compute_id();
        let request = Request::EnterBallot {
            request: Arc::new(CloseRequest {
                commitment,
                signature: self.sign_request(&commitment),
            }),
            entries: entries.to_vec(),
        };
        let mut own_entries = Vec::new();
        for voter in self.list_honest_targets() {
            if let Some(Response::BallotEntry { entry, .. }) = self.call(voter, request.clone()) {
                own_entries.push(entry);
            }
        }
        own_entries.sort_by_key(|entry| entry.vote.voter);
        Ok(own_entries)
    }

    /// Returns `entries` with the colluders' claims to be in `ballot` and to have voted for nothing.
    pub fn add_false_entries(
        &self,
        slot: Slot,
        ballot: BallotNumber,
        mut entries: Vec<Attested<BallotEntry>>,
    ) -> Vec<Attested<BallotEntry>> {
        entries.extend(self.colluders.iter().map(|colluder| {
            colluder.attest(BallotEntry {
                slot,
                ballot,
                rank: 0,
                locks: Vec::new(),
            })
        }));
        entries.sort_by_key(|entry| entry.vote.voter);
        entries
    }

    /// Collects the prepare votes of the targets and the colluders.
    pub fn prepare_ballot(
        &mut self,
        ballot: BallotNumber,
        proposal: &BallotProposal,
        entries: Vec<Attested<BallotEntry>>,
    ) -> Result<Arc<BallotLock>, ScriptError> {
        let version = proposal.validate(&self.cluster)?;
        let request = Request::PrepareBallot {
            ballot,
            proposal: Arc::new(proposal.clone()),
            entries,
        };
        let votes = self.collect_ballot_votes(&request, version.build_prepare(ballot))?;
        Ok(Arc::new(BallotLock {
            ballot,
            version,
            votes,
        }))
    }

    /// Collects the commit votes of the targets and the colluders.
    pub fn commit_ballot(
        &mut self,
        lock: &Arc<BallotLock>,
    ) -> Result<Arc<CloseCertificate>, ScriptError> {
        let request = Request::CommitBallot(lock.clone());
        Ok(Arc::new(CloseCertificate {
            commitment: lock.version.commitment.clone(),
            authority: CloseAuthority::Ballot {
                ballot: lock.ballot,
                votes: self.collect_ballot_votes(&request, lock.build_commit())?,
            },
        }))
    }

    fn collect_ballot_votes(
        &mut self,
        request: &Request,
        statement: impl Statement + Copy,
    ) -> Result<Vec<Vote>, ScriptError> {
        let colluders = self.colluders.iter();
        let mut votes = BTreeMap::from_iter(
            colluders.map(|colluder| (colluder.index, colluder.attest(statement).vote)),
        );
        let mut refusals = Vec::new();
        for voter in self.list_honest_targets() {
            match self.call(voter, request.clone()) {
                Some(Response::CloseVote(vote)) => drop(votes.insert(voter, vote)),
                Some(Response::Refused(refusal)) => refusals.push((voter, refusal)),
                _ => {}
            }
        }
        if votes.len() < self.cluster.quorums().update {
            return Err(ScriptError::Refused(refusals));
        }
        Ok(votes.into_values().collect())
    }
}

//! Verified votes on one digest. No I/O.

use lnquorum_crypto::Digest;
use lnquorum_protocol::{Cluster, Vote, VoterIndex};

/// The valid votes on one digest.
pub(crate) struct VoteCollector {
    digest: Digest,
    quorum: usize,
    /// In voter order.
    votes: Vec<Vote>,
}

impl VoteCollector {
    pub fn new(digest: Digest, quorum: usize) -> Self {
        Self {
            digest,
            quorum,
            votes: Vec::with_capacity(quorum),
        }
    }

    /// Adds the `vote` that `voter` sent. Returns whether it is that voter's valid vote.
    pub fn add_vote(&mut self, cluster: &Cluster, voter: VoterIndex, vote: &Vote) -> bool {
        let is_valid = vote.voter == voter && cluster.verify_vote(&self.digest, vote).is_ok();
        if is_valid && let Err(index) = self.votes.binary_search_by_key(&voter, |vote| vote.voter) {
            self.votes.insert(index, vote.clone());
        }
        is_valid
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn count_votes(&self) -> usize {
        self.votes.len()
    }

    /// Counts the votes that the quorum still lacks.
    pub fn count_missing(&self) -> usize {
        self.quorum.saturating_sub(self.votes.len())
    }

    pub fn has_quorum(&self) -> bool {
        self.votes.len() >= self.quorum
    }

    pub fn into_votes(self) -> Vec<Vote> {
        self.votes
    }
}

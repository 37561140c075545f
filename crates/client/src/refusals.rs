//! The voters' refusals of one request, and when they are final. No I/O.

use std::collections::BTreeMap;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{InvalidRequest, Refusal, Response, VoterIndex};

use crate::error::{ClientError, Result};

/// The latest final refusal of each voter.
#[derive(Default)]
pub(crate) struct Refusals(BTreeMap<VoterIndex, Refusal>);

impl Refusals {
    /// Records an unexpected `response`.
    pub fn insert(&mut self, voter: VoterIndex, response: Response) {
        let refusal = match response {
            Response::Refused(refusal) => refusal,
            _ => Refusal::Invalid(InvalidRequest::UnexpectedResponse),
        };
        self.0.insert(voter, refusal);
    }

    pub fn remove(&mut self, voter: VoterIndex) {
        self.0.remove(&voter);
    }

    pub fn list_voters(&self) -> VoterSet {
        self.0.keys().copied().collect()
    }

    /// Returns the refusal of the kind that most voters gave, so that byzantine voters do not choose it.
    pub fn find_most_common(&self) -> Option<&Refusal> {
        let count_equal_kinds = |refusal: &&Refusal| {
            let kind = std::mem::discriminant(*refusal);
            self.0
                .values()
                .filter(|other| std::mem::discriminant(*other) == kind)
                .count()
        };
        self.0.values().max_by_key(count_equal_kinds)
    }

    /// Returns a failed sign check, if any device reported one.
    pub fn find_sign_check(&self) -> Option<ClientError> {
        self.0.values().find_map(|refusal| match refusal.clone() {
            Refusal::SignCheck { htlc_id, violation } => {
                Some(ClientError::SignCheck { htlc_id, violation })
            }
            _ => None,
        })
    }

    /// Fails once K voters have refused, because then an honest one has.
    pub fn check_count(&self, signer_count: usize) -> Result<()> {
        match self.find_most_common() {
            Some(refusal) if self.0.len() >= signer_count => {
                Err(ClientError::Refused(refusal.clone()))
            }
            _ => Ok(()),
        }
    }
}

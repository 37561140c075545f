//! A synchronous coordinator and a single-key counterparty, for tests that choose every request.
//!
//! [`Coordinator`] sends exactly what a script asks for, to the voters that it names, and never
//! refuses a step itself. It reaches real [`lnquorum_protocol::Voter`] cores through
//! [`VoterLinks`]: in process with [`InProcessCluster`], or running daemons with [`TlsLinks`].
//! [`ScriptedChannel`] has the honest sequences, which a script uses to reach the state it needs.

mod allowances;
mod ballots;
mod budgets;
mod channel;
mod colluder;
mod coordinator;
mod counterparty;
mod decisions;
mod disk;
mod in_process;
mod outputs;
mod points;
mod rotation;
mod tls;

use lnquorum_channel::ChannelError;
use lnquorum_crypto::CryptoError;
use lnquorum_protocol::{Missing, Refusal, Request, Response, Rule, VoterIndex};

pub use budgets::BudgetBallot;
pub use channel::{ScriptedChannel, build_add, build_preimage};
pub use colluder::Colluder;
pub use coordinator::{Ballot, Coordinator, PreparedStep};
pub use counterparty::{
    ChannelOptions, CommitmentSignatures, Counterparty, PeerCommitment, PeerInput,
};
pub use disk::Disk;
pub use in_process::{ClusterKeys, DiskReader, InProcessCluster, InProcessLinks, VoterHost};
pub use outputs::LockedStepResult;
pub use points::PointForgery;
pub use tls::TlsLinks;

/// One coordinator key's connections to the voters.
pub trait VoterLinks {
    /// Sends `request` and waits for the response. Returns `None` if the voter is unreachable.
    fn call(&mut self, voter: VoterIndex, request: Request) -> Option<Response>;
}

/// Why a scripted action has no result.
#[derive(Debug, thiserror::Error)]
pub enum ScriptError {
    /// Too few voters served the request. Unreachable voters are not listed.
    #[error("too few voters served the request; refusals: {}", format_refusals(.0))]
    Refused(Vec<(VoterIndex, Refusal)>),
    /// The script cannot build the request, or a result does not verify.
    #[error("{0}")]
    Script(String),
    /// The script's own copy of a rule refuses the request.
    #[error("{0}")]
    Local(#[from] Refusal),
}

impl ScriptError {
    /// Returns the first policy rule that a voter named.
    pub fn get_rule(&self) -> Option<Rule> {
        let Self::Refused(refusals) = self else {
            return None;
        };
        refusals.iter().find_map(|(_, refusal)| match refusal {
            Refusal::Policy(violation) | Refusal::SignCheck { violation, .. } => {
                Some(violation.rule)
            }
            Refusal::NotYet(Missing::Evidence(rule, _)) => Some(*rule),
            _ => None,
        })
    }

    pub fn from_reason(reason: impl ToString) -> Self {
        Self::Script(reason.to_string())
    }
}

impl From<CryptoError> for ScriptError {
    fn from(error: CryptoError) -> Self {
        Self::from_reason(error)
    }
}

impl From<ChannelError> for ScriptError {
    fn from(error: ChannelError) -> Self {
        Self::from_reason(error)
    }
}

fn format_refusals(refusals: &[(VoterIndex, Refusal)]) -> String {
    let lines = refusals.iter();
    let lines = lines.map(|(voter, refusal)| format!("voter {voter}: {refusal}"));
    lines.collect::<Vec<_>>().join("; ")
}

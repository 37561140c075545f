//! What the two hosts tell each other, and the operator.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::Epoch;
use serde::Serialize;

/// What each host sends ten times a second. Any one may be lost.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct HostMessage {
    pub(crate) state: HostState,
    /// Whether the sender has stopped for a handover.
    pub(crate) requests_claim: bool,
    /// How long the sender has run since it has claimed `state.epoch`, without its stalls.
    pub(crate) epoch_age_ms: u64,
    /// The height of the sender's bitcoind, unless its last probe has failed.
    pub(crate) ledger_height: Option<u32>,
    /// The sender's monotonic time.
    pub(crate) time_ms: u64,
    /// The `time_ms` of the last message that the sender has received.
    pub(crate) echoed_time_ms: Option<u64>,
}

/// One host's state.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct HostState {
    /// What its process does.
    pub role: Role,
    /// The epoch that it claims or holds.
    #[serde(skip)]
    pub epoch: Option<Epoch>,
    /// Why it cannot do its work.
    pub degradation: Option<Resource>,
    /// On a standby, why the active process would not yield to it.
    pub obstacle: Option<Obstacle>,
}

/// What a host's process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It polls the voters.
    Standby,
    /// It waits for an update quorum to accept its epoch.
    Claiming,
    /// It serves the peers or the callers.
    Active,
    /// It has stopped proposing, so that the standby takes over.
    Yielding,
    /// It closes its stores and links, to become the standby.
    Replaced,
}

/// What a host needs for its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// Syncs that are fast enough.
    Disk,
    /// A bitcoind that gives it a current ledger view.
    Ledger,
}

/// Why a standby is not ready for a handover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// The latest probe of this resource has failed.
    Degraded(Resource),
    /// Too few voters answer it.
    NoQuorum,
    /// It does not have all data of the active process.
    Detached,
    /// It has started, or has had another obstacle, within the last 5 s.
    RecentlyUnready,
}

impl HostState {
    /// Tells whether the host is a standby to which the active process may yield.
    pub fn is_ready(self) -> bool {
        self.role == Role::Standby && self.obstacle.is_none()
    }
}

impl fmt::Display for HostState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self.role {
            Role::Standby => "standby",
            Role::Claiming => "taking over",
            Role::Active => "active",
            Role::Yielding => "handing over",
            Role::Replaced => "becoming the standby",
        })?;
        match (self.obstacle, self.degradation) {
            (Some(obstacle), _) => write!(formatter, ", not ready: {obstacle}"),
            (None, Some(degradation)) => write!(formatter, ", degraded: {degradation}"),
            (None, None) => Ok(()),
        }
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Disk => "its disk is slow or fails",
            Self::Ledger => "it has no current ledger view",
        })
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Degraded(degradation) => degradation.fmt(formatter),
            Self::NoQuorum => formatter.write_str("no update quorum answers it"),
            Self::Detached => formatter.write_str("it lacks data of the active process"),
            Self::RecentlyUnready => formatter.write_str("it has been healthy for less than 5 s"),
        }
    }
}

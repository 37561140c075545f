//! The passes that watchtowers report through the voters. No vote or signature depends on them.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::PublicIdentity;
use serde::{Deserialize, Serialize};

use crate::VoterStatus;

/// A watchtower whose last pass is this many blocks behind the tip protects no new HTLC.
pub const WATCHTOWER_LAG_BLOCKS: u32 = 6;

/// One pass of a watchtower: it has read the records of a close quorum, and acted on all that is due.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct WatchtowerPass {
    /// The height of its ledger view when the pass started.
    pub height: u32,
    /// The Unix time at the end of the pass, by the watchtower's clock.
    pub completed_at_ms: u64,
    /// The channels on which its last attempt failed, and is being repeated.
    pub failing_channel_count: u32,
}

impl WatchtowerPass {
    /// Returns the latest pass of the watchtower with `key` that `threshold` of `statuses` have
    /// reached, so that fewer voters cannot invent one.
    pub fn select_confirmed<'a>(
        statuses: impl IntoIterator<Item = &'a VoterStatus>,
        key: &PublicIdentity,
        threshold: u8,
    ) -> Option<Self> {
        let find_pass = |status: &VoterStatus| {
            let mut passes = status.watchtower_passes.iter();
            passes.find_map(|(other, pass)| (other == key).then_some(*pass))
        };
        let mut passes = Vec::from_iter(statuses.into_iter().filter_map(find_pass));
        passes.sort_unstable();
        passes.into_iter().nth_back(usize::from(threshold) - 1)
    }

    /// Returns the seconds from the end of the pass to the Unix time `now_s`.
    pub fn compute_age_s(&self, now_s: u64) -> u64 {
        now_s.saturating_sub(self.completed_at_ms / 1000)
    }

    /// Tells whether the pass is fewer than [`WATCHTOWER_LAG_BLOCKS`] behind `tip_height`.
    pub fn is_current(&self, tip_height: u32) -> bool {
        tip_height.saturating_sub(self.height) < WATCHTOWER_LAG_BLOCKS
    }
}

//! How long incoming HTLCs need the fee reserve, which decides their peers' credits. No I/O and no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use lnquorum_protocol::{Channel, LiveHtlc, Slot};
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct HtlcTracker {
    /// By slot and id.
    htlcs: BTreeMap<(Slot, u64), TrackedHtlc>,
}

struct TrackedHtlc {
    arrived_at: Instant,
    is_fulfilled: bool,
}

/// An incoming HTLC that needs the fee reserve no more.
pub(super) struct EndedHtlc {
    pub duration: Duration,
    pub is_fulfilled: bool,
}

impl HtlcTracker {
    /// Returns the HTLCs that have ended since the previous state of `slot`.
    pub fn compare_state(&mut self, slot: Slot, channel: &Channel, now: Instant) -> Vec<EndedHtlc> {
        let htlcs = channel.htlcs.iter().chain(&channel.replaced_htlcs);
        let mut untracked: BTreeMap<_, _> = (htlcs.filter(|live| live.may_need_reserve()))
            .map(|live| (live.htlc.id, live))
            .collect();
        let has_ended = |(_, id): &(Slot, u64), tracked: &mut TrackedHtlc| {
            let live = untracked.remove(id);
            tracked.is_fulfilled |= live.is_some_and(LiveHtlc::is_fulfilled);
            live.is_none()
        };
        let ended = (self
            .htlcs
            .extract_if((slot, 0)..=(slot, u64::MAX), has_ended))
        .map(|(_, tracked)| EndedHtlc {
            duration: now - tracked.arrived_at,
            is_fulfilled: tracked.is_fulfilled,
        })
        .collect();
        self.htlcs.extend(untracked.values().map(|live| {
            let tracked = TrackedHtlc {
                arrived_at: now,
                is_fulfilled: live.is_fulfilled(),
            };
            ((slot, live.htlc.id), tracked)
        }));
        ended
    }
}

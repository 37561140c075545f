//! Channels whose opening a frozen device voted on, but none saw certified. Other voters may have
//! certified it. Only the peer can close such a channel, and the search by key sweeps that close.

use std::sync::Arc;

use lnquorum_client::SlotRecord;
use lnquorum_protocol::{Operation, Slot, SlotState};

use super::Recovery;
use crate::AdminError;

impl Recovery {
    /// Returns the default slot count of the search by key. One of any K intact devices has voted on
    /// each certified opening, so they need to search only up to their last pending one.
    pub(super) fn count_searched_slots(&self) -> Slot {
        if !self.lost_devices.is_empty() || !self.has_records() {
            return self.limits.get_limits().max_slot_count;
        }
        (self.iter_pending_openings().last()).map_or(0, |record| record.slot.saturating_add(1))
    }

    pub(super) fn iter_pending_openings(&self) -> impl Iterator<Item = &SlotRecord> {
        self.records.iter().filter(|record| {
            (record.pending_steps.iter())
                .flat_map(|signed| &signed.step.operations)
                .any(|operation| matches!(operation, Operation::Open(_)))
        })
    }

    /// Returns the pending state of each such channel whose funding output is confirmed and unspent,
    /// in slot order.
    pub(super) async fn find_funded_openings(&self) -> Result<Vec<Arc<SlotState>>, AdminError> {
        let records = self.iter_pending_openings();
        let openings = Vec::from_iter(
            (records.flat_map(|record| &record.pending_states))
                .filter_map(|state| Some((state, state.channel.as_ref()?))),
        );
        let outpoints = Vec::from_iter(
            (openings.iter()).map(|(_, channel)| channel.parameters().funding_outpoint),
        );
        let outputs = self
            .follower
            .get_rpc()
            .get_unspent_outputs(&outpoints)
            .await?;
        let funded =
            (openings.into_iter().zip(outputs)).filter_map(|((state, channel), unspent)| {
                (unspent?.output == channel.setup.context.build_funding_output())
                    .then(|| state.clone())
            });
        let mut states = Vec::from_iter(funded);
        states.dedup_by_key(|state| state.slot);
        Ok(states)
    }
}

//! Channels whose opening a frozen device voted on, but none saw certified. Other voters may have
//! certified it. Only the peer can close such a channel, and the search by key sweeps that close.

use std::ops::RangeInclusive;
use std::sync::Arc;

use lnquorum_client::SlotRecord;
use lnquorum_protocol::{Operation, Slot, SlotState};

use super::{FundingStatus, Recovery};
use crate::AdminError;

/// The slots after the last record that every default search includes.
const MARGIN_SLOT_COUNT: Slot = 16_384;

impl Recovery {
    /// Returns the first and the largest slot count of the search by key. Both include each pending opening.
    ///
    /// An old disk looks intact, and lacks every later channel. So the default is all slots, unless more
    /// than K voters have confirmed each device's records since its start. A margin then remains, in case
    /// all of those were restored together.
    pub(super) fn count_searched_slots(
        &self,
        requested_count: Option<Slot>,
    ) -> RangeInclusive<Slot> {
        let count_slots =
            |last: Option<&SlotRecord>| last.map_or(0, |last| last.slot.saturating_add(1));
        let max_count = (requested_count
            .unwrap_or_else(|| self.limits.get_limits().max_slot_count))
        .max(count_slots(self.iter_pending_openings().last()));
        let are_records_confirmed = self.lost_devices.is_empty()
            && self.starting_devices.is_empty()
            && self.cluster().quorums().close > self.devices.len();
        if requested_count.is_some() || !are_records_confirmed {
            return max_count..=max_count;
        }
        let first_count = count_slots(self.records.last()).saturating_add(MARGIN_SLOT_COUNT);
        first_count.min(max_count)..=max_count
    }

    pub(super) fn iter_pending_openings(&self) -> impl Iterator<Item = &SlotRecord> {
        self.records.iter().filter(|record| {
            (record.pending_steps.iter())
                .flat_map(|signed| &signed.step.operations)
                .any(|operation| matches!(operation, Operation::Open(_)))
        })
    }

    /// Returns the pending state of each such channel with the status of its funding output, in slot
    /// order. Without a transaction index, a spent output counts as unconfirmed.
    pub(super) async fn find_openings(
        &self,
    ) -> Result<Vec<(Arc<SlotState>, FundingStatus)>, AdminError> {
        let records = self.iter_pending_openings();
        let openings = Vec::from_iter(
            (records.flat_map(|record| &record.pending_states))
                .filter_map(|state| Some((state, state.channel.as_ref()?))),
        );
        let outpoints = Vec::from_iter(
            (openings.iter()).map(|(_, channel)| channel.parameters().funding_outpoint),
        );
        let rpc = self.chain_tracker.get_rpc();
        // In this order, so that a funding that confirms between the two reads does not look spent.
        let txids = Vec::from_iter(outpoints.iter().map(|outpoint| outpoint.txid));
        let heights = (rpc.get_confirmation_heights(&txids).await).unwrap_or_default();
        let outputs = rpc.get_unspent_outputs(&outpoints).await?;
        let statuses = (openings.into_iter().zip(outputs)).map(|((state, channel), unspent)| {
            let status = match unspent {
                Some(unspent) if unspent.output == channel.setup.context.build_funding_output() => {
                    FundingStatus::Open
                }
                None if heights.contains_key(&channel.parameters().funding_outpoint.txid) => {
                    FundingStatus::Spent
                }
                _ => FundingStatus::Unconfirmed,
            };
            (state.clone(), status)
        });
        let mut statuses = Vec::from_iter(statuses);
        // Of a slot's competing openings, an open one comes first and a spent one last.
        statuses.sort_by_key(|(state, status)| {
            (
                state.slot,
                *status != FundingStatus::Open,
                *status == FundingStatus::Spent,
            )
        });
        statuses.dedup_by_key(|(state, _)| state.slot);
        Ok(statuses)
    }
}

//! Passes the prefetched points to the standby, whose first revocations then wait for no device.

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::Slot;

use super::PointState;
use crate::Client;
use crate::hosts::message::{StepMessage, StreamedPoint, compute_roster_version};
use crate::slots::SlotData;

impl Client {
    /// Queues the ready point `number` of `slot` for the standby, or all. One that an absent device could
    /// still dispute is left out.
    pub(crate) fn stream_ready_points(&self, slot: Slot, data: &SlotData, number: Option<u64>) {
        for (ready_number, state) in &data.points.points {
            if let PointState::Ready(proposal, DeviceSet::EMPTY, _) = state
                && number.is_none_or(|number| number == *ready_number)
            {
                self.shared.step_stream.send_message(|| {
                    StepMessage::Point(StreamedPoint {
                        slot,
                        number: *ready_number,
                        first_number: (data.certified.as_ref())
                            .map_or(0, |certified| certified.state.revoked_count + 2),
                        roster_version: compute_roster_version(self.cluster()),
                        proposal: proposal.clone(),
                    })
                });
            }
        }
    }

    /// Adds a point that an earlier process has fetched, unless its slot is unknown.
    pub(crate) fn insert_streamed_point(&self, point: StreamedPoint) {
        if let Some(entry) = self.shared.slots.find_entry(point.slot) {
            let state = PointState::Ready(point.proposal, DeviceSet::EMPTY, DeviceSet::EMPTY);
            entry.data.lock().points.points.push((point.number, state));
        }
    }
}

//! The read that must precede a spend of a channel's budgets.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    CloseRecord, CloseRequest, Request, Response, Slot, SlotReport, SlotState, VoterIndex,
};
use tokio::time::sleep;

use super::{MAX_CONCURRENT_PAGE_COUNT, ReportedItems, SlotRecord};
use crate::Client;
use crate::backoff::compute_backoff;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;

/// How many request timeouts a voter gets for its records of the incoming channels.
const MAX_INCOMING_RECORD_ATTEMPT_COUNT: u32 = 3;

/// What a close quorum holds after it has recorded a channel's close.
#[derive(Clone, Debug)]
pub struct ClosedRecords {
    /// The channel's record.
    pub record: SlotRecord,
    /// The certified states that may have an outgoing budget for the channel.
    pub incoming_states: Vec<Arc<SlotState>>,
}

impl Client {
    /// Has a close quorum record the close of `slot`, and reads the channel and its incoming channels from those
    /// same voters. One of them is honest and in any update quorum. So the result has each budget that a
    /// forward can still use, and shows as obsolete each one that can end off chain.
    pub async fn record_close(&self, slot: Slot) -> Result<ClosedRecords> {
        let request = self.request_close(&self.require_newest_commitment(slot)?)?;
        let mut reads: FuturesUnordered<_> = (self.list_voters().iter())
            .map(|voter| self.read_close_record(voter, request.clone()))
            .collect();
        let (mut items, mut incoming_slots) = (ReportedItems::default(), BTreeSet::new());
        let (mut reporter_count, voter_count) = (0, self.cluster().quorums().close);
        while reporter_count < voter_count {
            let Some(result) = reads.next().await else {
                return Err(ClientError::Unavailable(format!(
                    "{reporter_count} voters recorded the close of slot {slot}, but {voter_count} are required"
                )));
            };
            if let Some((report, slots)) = result {
                items.add_report(report);
                incoming_slots.extend(slots);
                reporter_count += 1;
            }
        }
        Ok(ClosedRecords {
            record: self.build_record(slot, items),
            incoming_states: Vec::from_iter(
                (incoming_slots.into_iter()).filter_map(|slot| self.get_state(slot)),
            ),
        })
    }

    /// Returns the verified report of `voter` and its incoming slots, once their states are merged.
    async fn read_close_record(
        &self,
        voter: VoterIndex,
        request: Arc<CloseRequest>,
    ) -> Option<(SlotReport, Vec<Slot>)> {
        let slot = request.commitment.slot;
        let voters = VoterSet::from_iter([voter]);
        let mut exchange = Exchange::start(self, voters, Request::RecordClose(request));
        let (_, Response::CloseRecord(record)) = exchange.receive(self.compute_deadline()).await?
        else {
            return None;
        };
        let CloseRecord {
            report,
            incoming_slots,
        } = *record;
        let report = self.merge_slot_report(voter, (report.slot == slot).then_some(report)?)?;
        (stream::iter(&incoming_slots).map(Ok))
            .try_for_each_concurrent(MAX_CONCURRENT_PAGE_COUNT, |slot| {
                self.merge_incoming_record(voter, *slot)
            })
            .await
            .ok()?;
        Some((report, incoming_slots))
    }

    async fn merge_incoming_record(&self, voter: VoterIndex, slot: Slot) -> Result<()> {
        for retry_count in 0..MAX_INCOMING_RECORD_ATTEMPT_COUNT {
            if self.fetch_slot_report(voter, slot).await.is_some() {
                return Ok(());
            }
            sleep(compute_backoff(retry_count)).await;
        }
        Err(ClientError::Unavailable(format!(
            "voter {voter} returned no record of slot {slot}"
        )))
    }
}

//! The two phases in which the preimage of a received payment is released: its receipt reaches an
//! update quorum first, so that every later node process finds all parts of a released payment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    HtlcPreimage, MAX_PREIMAGE_COUNT, MAX_RECEIPT_SOURCE_COUNT, Receipt, Request, Response, Slot,
    VoterIndex,
};

use crate::Client;
use crate::error::Result;
use crate::links::exchange::Exchange;

impl Client {
    /// Stores `receipt` on an update quorum. From `timeout_height` on, a voter that lacks its
    /// preimage refuses it. `None` cancels the receipt, and readers then ignore its preimage.
    pub async fn record_receipt(
        &self,
        receipt: &Arc<Receipt>,
        timeout_height: Option<u32>,
    ) -> Result<()> {
        let writes = self
            .list_live_slots(receipt)
            .into_iter()
            .map(|slot| async move {
                let request = Request::RecordReceipt {
                    slot,
                    sequence: self.require_state(slot)?.sequence,
                    receipt: receipt.clone(),
                    timeout_height,
                };
                (self.record_on_quorum(request, "an update quorum to record the receipt")).await
            });
        try_join_all(writes).await.map(drop)
    }

    /// Records the preimage for the live sources of `receipt`. Call it after [`Self::record_receipt`].
    /// Each voter gets the receipt first, so that it enforces `timeout_height` on a delayed release.
    pub async fn release_receipt(&self, receipt: &Arc<Receipt>, timeout_height: u32) -> Result<()> {
        let writes = self
            .list_live_slots(receipt)
            .into_iter()
            .map(|slot| async move {
                let sequence = self.require_state(slot)?.sequence;
                let requests = [
                    Request::RecordReceipt {
                        slot,
                        sequence,
                        receipt: receipt.clone(),
                        timeout_height: Some(timeout_height),
                    },
                    Request::RecordPreimages {
                        slot,
                        sequence,
                        preimages: receipt.list_preimages(slot),
                    },
                ];
                let writes: FuturesUnordered<_> = (self.list_voters().iter())
                    .map(|voter| self.record_in_order(voter, &requests))
                    .collect();
                (writes
                    .take(self.cluster().quorums().update)
                    .try_collect::<()>())
                .await
            });
        try_join_all(writes).await.map(drop)
    }

    /// Sends each of `requests` to `voter` once it has recorded the previous one.
    async fn record_in_order(&self, voter: VoterIndex, requests: &[Request]) -> Result<()> {
        let (deadline, expected) = (
            self.compute_deadline(),
            "an update quorum to record the preimages",
        );
        for request in requests {
            let mut exchange = Exchange::start(self, VoterSet::from_iter([voter]), request.clone());
            while exchange.require_response(deadline, expected).await?.1 != Response::Recorded {
                exchange.schedule_retry(voter);
            }
        }
        Ok(())
    }

    /// Tells whether a close quorum reports the preimage for any live source of `receipt`.
    pub async fn is_receipt_released(&self, receipt: &Receipt) -> Result<bool> {
        let states = self
            .list_live_slots(receipt)
            .into_iter()
            .map(|slot| self.require_state(slot));
        let (states, voter_count) = (
            states.collect::<Result<_>>()?,
            self.cluster().quorums().close,
        );
        let recorded = self.list_preimages_of(states, voter_count).await?;
        Ok(receipt.sources.iter().any(|source| {
            let is_match = |item: &HtlcPreimage| {
                item.preimage == receipt.preimage
                    && item.htlc_id.is_none_or(|id| id == source.htlc_id)
            };
            recorded
                .get(&source.slot)
                .into_iter()
                .flatten()
                .any(is_match)
        }))
    }

    /// Returns the uncancelled receipts with a live source in `slot`, from an update quorum. Two
    /// update quorums may share only one intact voter, so one report suffices, unless K voters report
    /// its cancellation or another receipt with that preimage.
    /// A lying voter can alter the sources: treat all receipts
    /// with one preimage as one payment, and settle only HTLCs with its hash.
    pub async fn read_receipts(&self, slot: Slot) -> Result<Vec<Arc<Receipt>>> {
        let state = self.require_state(slot)?;
        let channel = state.get_channel()?;
        let mut exchange = Exchange::start(self, self.list_voters(), Request::GetReceipts(slot));
        let (deadline, mut missing_count) =
            (self.compute_deadline(), self.cluster().quorums().update);
        let mut report_counts = BTreeMap::<_, usize>::new();
        while missing_count > 0 {
            let expected = "the receipts of an update quorum";
            match exchange.require_response(deadline, expected).await? {
                (_, Response::Receipts(receipts)) => {
                    missing_count -= 1;
                    for receipt in receipts.into_iter().take(MAX_PREIMAGE_COUNT) {
                        *report_counts.entry(receipt).or_default() += 1;
                    }
                }
                (voter, _) => exchange.schedule_retry(voter),
            }
        }
        let threshold = self.get_signer_count();
        let confirmed_preimages: BTreeSet<_> = (report_counts.iter())
            .filter_map(|(receipt, &count)| (count >= threshold).then_some(receipt.preimage))
            .collect();
        report_counts.retain(|receipt, count| {
            *count >= threshold || !confirmed_preimages.contains(&receipt.preimage)
        });
        // A cancellation has no sources, so this drops it too.
        report_counts.retain(|receipt, _| {
            receipt.sources.len() <= MAX_RECEIPT_SOURCE_COUNT
                && !channel
                    .select_incoming_preimages(receipt.list_preimages(slot))
                    .is_empty()
        });
        Ok(report_counts.into_keys().collect())
    }

    /// Returns the slots whose states have a source of `receipt`.
    fn list_live_slots(&self, receipt: &Receipt) -> BTreeSet<Slot> {
        let mut slots = BTreeSet::from_iter(receipt.sources.iter().map(|source| source.slot));
        slots.retain(|&slot| {
            let state = self.get_state(slot);
            (state.iter().flat_map(|state| &state.channel)).any(|channel| {
                !channel
                    .select_incoming_preimages(receipt.list_preimages(slot))
                    .is_empty()
            })
        });
        slots
    }
}

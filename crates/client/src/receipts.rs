//! The two phases in which the preimage of a received payment is released: its receipt reaches an
//! update quorum first, so that every later node process finds all parts of a released payment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use lnquorum_protocol::{HtlcPreimage, Receipt, Request, Response, Slot};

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
        let writes = list_slots(receipt).into_iter().map(|slot| async move {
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
    pub async fn release_receipt(&self, receipt: &Receipt) -> Result<()> {
        let writes = list_slots(receipt).into_iter().map(|slot| async move {
            let request = Request::RecordPreimages {
                slot,
                sequence: self.require_state(slot)?.sequence,
                preimages: receipt.list_preimages(slot),
            };
            (self.record_on_quorum(request, "an update quorum to record the preimages")).await
        });
        try_join_all(writes).await.map(drop)
    }

    /// Tells whether a close quorum reports the preimage for any live source of `receipt`.
    pub async fn is_receipt_released(&self, receipt: &Receipt) -> Result<bool> {
        let states = list_slots(receipt)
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

    /// Returns the uncancelled receipts with a source in `slot` that K voters of an update quorum
    /// report. Two update quorums share K voters, and fewer voters cannot forge a receipt.
    pub async fn read_receipts(&self, slot: Slot) -> Result<Vec<Arc<Receipt>>> {
        let mut exchange = Exchange::start(self, self.list_voters(), Request::GetReceipts(slot));
        let (deadline, mut missing_count) =
            (self.compute_deadline(), self.cluster().quorums().update);
        let mut report_counts = BTreeMap::<_, usize>::new();
        while missing_count > 0 {
            let expected = "the receipts of an update quorum";
            match exchange.require_response(deadline, expected).await? {
                (_, Response::Receipts(receipts)) => {
                    missing_count -= 1;
                    for receipt in receipts {
                        *report_counts.entry(receipt).or_default() += 1;
                    }
                }
                (voter, _) => exchange.schedule_retry(voter),
            }
        }
        report_counts.retain(|_, count| *count >= self.get_signer_count());
        Ok(report_counts.into_keys().collect())
    }
}

fn list_slots(receipt: &Receipt) -> BTreeSet<Slot> {
    receipt.sources.iter().map(|source| source.slot).collect()
}

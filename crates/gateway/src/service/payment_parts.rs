//! The HTLCs that have passed `RequestAllowance`. Those with one hash are one payment, so a
//! preimage for one of them is recorded for all, whatever becomes of the caller.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_client::{Action, ClientError};
use lnquorum_protocol::{
    HtlcPreimage, LiveHtlc, Outcome, Receipt, ReceiptStage, Slot, SlotState, Source,
};
use tokio::time::timeout;

use super::Service;
use crate::error::{CallError, CallResult};

/// How long a preimage waits for its receipt, which the voters' memory budget can refuse.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);

/// The payment hash of each accepted part.
pub(super) type AcceptedParts = BTreeMap<Source, [u8; 32]>;

impl Service {
    /// Restores the parts that an earlier process accepted: the unrouted HTLCs that have an allowance,
    /// or need none and so leave no record of their acceptance.
    pub(super) fn restore_accepted_parts(&self) {
        let limits = &self.client.get_settings().limits;
        for state in self.client.list_states() {
            let Some(channel) = &state.channel else {
                continue;
            };
            for live in &channel.htlcs {
                let (slot, htlc_id) = (state.slot, live.htlc.id);
                let source = Source { slot, htlc_id };
                if live.htlc.offerer == Side::Remote
                    && live.get_route().is_none()
                    && match limits.describe_incoming(slot, channel, &live.htlc, None) {
                        Some(_) => self.client.has_htlc_allowance(source),
                        None => channel.is_irrevocable(live),
                    }
                {
                    (self.accepted_parts.lock()).insert(source, live.htlc.payment_hash);
                }
            }
        }
    }

    /// Notes the final result of `RequestAllowance` for `source`. A refusal ends its whole payment.
    pub(super) fn update_accepted_parts(&self, source: Source, is_accepted: bool) {
        let Some(live) = self.find_unfailed_htlc(source) else {
            return;
        };
        let mut parts = self.accepted_parts.lock();
        parts.retain(|&part, payment_hash| {
            (is_accepted || *payment_hash != live.htlc.payment_hash)
                && self.find_unfailed_htlc(part).is_some()
        });
        parts.extend(is_accepted.then_some((source, live.htlc.payment_hash)));
    }

    /// Records each of `preimages` that is for an accepted part in `slot` for all parts of its payment.
    pub(super) async fn record_sibling_preimages(
        &self,
        slot: Slot,
        preimages: &[HtlcPreimage],
    ) -> Result<(), ClientError> {
        let receipts = preimages
            .iter()
            .filter_map(|item| self.build_receipt(slot, item));
        for receipt in BTreeSet::from_iter(receipts) {
            // With the receipt, a voter that gets the preimage for one part stores it for all.
            let write = self.client.record_receipt(&receipt, ReceiptStage::Accepted);
            timeout(RECEIPT_TIMEOUT, write).await.ok();
            for source in &receipt.sources {
                (self.onchain).add_preimage(source.slot, Some(source.htlc_id), receipt.preimage);
            }
            self.client.record_receipt_preimage(&receipt).await?;
            (self.accepted_parts.lock()).retain(|part, _| !receipt.sources.contains(part));
        }
        Ok(())
    }

    /// Like [`Self::record_sibling_preimages`], for the incoming HTLCs that `state` has fulfilled.
    pub(super) async fn record_fulfilled_parts(&self, state: &SlotState) -> CallResult<()> {
        let htlcs = (state.channel.iter().flat_map(|channel| &channel.htlcs))
            .filter(|live| live.htlc.offerer == Side::Remote);
        let preimages = Vec::from_iter(htlcs.filter_map(|live| match live.removal?.0 {
            Outcome::Fulfilled(preimage) => Some(HtlcPreimage {
                htlc_id: Some(live.htlc.id),
                preimage,
            }),
            Outcome::Failed => None,
        }));
        (self.record_sibling_preimages(state.slot, &preimages).await)
            .map_err(|error| CallError::from_action(&error, Action::Retry))
    }

    /// Returns `None` unless `item` is for one of several accepted parts.
    fn build_receipt(&self, slot: Slot, item: &HtlcPreimage) -> Option<Receipt> {
        let (htlc_id, preimage) = (item.htlc_id?, item.preimage);
        let payment_hash = *self.accepted_parts.lock().get(&Source { slot, htlc_id })?;
        let mut sources = Vec::from_iter(
            (self.accepted_parts.lock().iter())
                .filter_map(|(&part, hash)| (*hash == payment_hash).then_some(part)),
        );
        sources.retain(|&part| self.find_unfailed_htlc(part).is_some());
        (sources.len() > 1).then_some(Receipt { preimage, sources })
    }

    fn find_unfailed_htlc(&self, source: Source) -> Option<LiveHtlc> {
        let state = self.client.get_state(source.slot)?;
        let live = (state.channel.as_ref()?).find_htlc(Side::Remote, source.htlc_id)?;
        (live.removal.is_none() || live.is_fulfilled()).then(|| live.clone())
    }
}

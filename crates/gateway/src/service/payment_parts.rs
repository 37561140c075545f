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
    /// Notes the HTLCs that an earlier process may have accepted.
    pub(super) fn collect_earlier_htlcs(&self) {
        for state in self.client.list_states() {
            for live in state.channel.iter().flat_map(|channel| &channel.htlcs) {
                let (slot, htlc_id) = (state.slot, live.htlc.id);
                if live.htlc.offerer == Side::Remote && live.get_route().is_none() {
                    (self.earlier_htlcs.lock())
                        .insert(Source { slot, htlc_id }, live.htlc.payment_hash);
                }
            }
        }
    }

    /// Reads from the voters which of the earlier HTLCs with `payment_hash` were accepted.
    async fn restore_accepted_parts(&self, payment_hash: [u8; 32]) -> Result<(), ClientError> {
        let sources = Vec::from_iter(
            (self.earlier_htlcs.lock().iter())
                .filter_map(|(&source, hash)| (*hash == payment_hash).then_some(source)),
        );
        for source in sources {
            let is_accepted = self.find_unfailed_htlc(source).is_some()
                && (self.client.read_payment_parts(source.slot).await?).contains(&source);
            let mut parts = self.accepted_parts.lock();
            if self.earlier_htlcs.lock().remove(&source).is_some() && is_accepted {
                parts.insert(source, payment_hash);
            }
        }
        Ok(())
    }

    /// Stores on the voters that `source` is accepted, for a later process.
    pub(super) async fn record_accepted_part(&self, source: Source) -> CallResult<()> {
        let is_recorded = self.accepted_parts.lock().contains_key(&source);
        if let Some(live) = self.find_unfailed_htlc(source).filter(|_| !is_recorded) {
            (self.client.record_payment_part(source, &live.htlc).await)
                .map_err(|error| CallError::from_action(&error, Action::Retry))?;
        }
        Ok(())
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
        (self.earlier_htlcs.lock())
            .retain(|_, payment_hash| is_accepted || *payment_hash != live.htlc.payment_hash);
        parts.extend(is_accepted.then_some((source, live.htlc.payment_hash)));
    }

    /// Records each of `preimages` that is for an accepted part in `slot` for all parts of its payment.
    pub(super) async fn record_sibling_preimages(
        &self,
        slot: Slot,
        preimages: &[HtlcPreimage],
    ) -> Result<(), ClientError> {
        for item in preimages {
            let source = item.htlc_id.map(|htlc_id| Source { slot, htlc_id });
            if let Some(live) = source.and_then(|source| self.find_unfailed_htlc(source)) {
                self.restore_accepted_parts(live.htlc.payment_hash).await?;
            }
        }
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
        (sources.len() > 1 && sources.contains(&Source { slot, htlc_id }))
            .then_some(Receipt { preimage, sources })
    }

    /// Returns `None` for a forward too, which is no part of a payment.
    fn find_unfailed_htlc(&self, source: Source) -> Option<LiveHtlc> {
        let state = self.client.get_state(source.slot)?;
        let live = (state.channel.as_ref()?).find_htlc(Side::Remote, source.htlc_id)?;
        (live.get_route().is_none() && (live.removal.is_none() || live.is_fulfilled()))
            .then(|| live.clone())
    }
}

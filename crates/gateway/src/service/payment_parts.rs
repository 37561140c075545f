//! The HTLCs that have passed `RequestAllowance`. Those with one hash are one payment, so a
//! preimage for one of them is recorded for all, whatever becomes of the caller. A refusal
//! ends the payment, and its parts stay refused.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use lnquorum_channel::Side;
use lnquorum_client::{Action, ClientError, PartDecision, PartRecord};
use lnquorum_protocol::{
    HtlcPreimage, LiveHtlc, Outcome, Receipt, ReceiptStage, Rule, Slot, SlotState, Source,
};
use tokio::time::timeout;

use super::Service;
use crate::error::{CallError, CallResult};

/// How long a preimage waits for its receipt, which the voters' memory budget can refuse, and an
/// isolated refusal for its record.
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

    /// Reads from the voters which of the earlier HTLCs with `payment_hash` were accepted or refused.
    async fn restore_accepted_parts(&self, payment_hash: [u8; 32]) -> Result<(), ClientError> {
        let sources = Vec::from_iter(
            (self.earlier_htlcs.lock().iter())
                .filter_map(|(&source, hash)| (*hash == payment_hash).then_some(source)),
        );
        for source in sources {
            let record = match self.find_unfailed_htlc(source) {
                Some(_) => self.client.read_payment_part(source).await?,
                None => PartRecord::default(),
            };
            let mut accepted = self.accepted_parts.lock();
            if self.earlier_htlcs.lock().remove(&source).is_none() {
                continue;
            }
            match record.decision {
                // A sibling's refusal has named it.
                _ if self.refused_parts.lock().contains_key(&source) => None,
                Some(PartDecision::Accepted) => accepted.insert(source, payment_hash),
                Some(PartDecision::Refused) => {
                    self.refused_parts.lock().insert(source, payment_hash)
                }
                Some(PartDecision::IsolatedRefusal) => {
                    self.isolated_refusals.lock().insert(source, payment_hash)
                }
                None => None,
            };
            for sibling in record.refused_siblings {
                accepted.remove(&sibling);
                self.refused_parts.lock().insert(sibling, payment_hash);
            }
        }
        Ok(())
    }

    /// Reads what earlier processes have decided on the parts with the hash of `source`.
    pub(super) async fn restore_payment(&self, source: Source) -> CallResult<()> {
        let Some(live) = self.find_unfailed_htlc(source) else {
            return Ok(());
        };
        let read = self.restore_accepted_parts(live.htlc.payment_hash);
        (self.client.run_while_available(read).await)
            .map_err(|error| CallError::from_action(&error, Action::Retry))
    }

    pub(super) fn check_part_unrefused(&self, source: Source) -> CallResult<()> {
        let is_refused = self.refused_parts.lock().contains_key(&source);
        let actual = format_args!("id {}, whose payment was refused", source.htlc_id);
        Ok(Rule::FeeReserve.require(!is_refused, "a part of an unrefused payment", actual)?)
    }

    /// Includes `source` in a refusal of its payment that precedes its own verdict.
    pub(super) fn insert_undecided_part(&self, source: Source) {
        let mut parts = self.undecided_parts.lock();
        parts.retain(|&part, _| self.find_unfailed_htlc(part).is_some());
        parts
            .extend((self.find_unfailed_htlc(source)).map(|live| (source, live.htlc.payment_hash)));
    }

    /// Stores on the voters that `source` is accepted, for a later process.
    pub(super) async fn record_accepted_part(&self, source: Source) -> CallResult<()> {
        if self.accepted_parts.lock().contains_key(&source) {
            return Ok(());
        }
        self.check_part_unrefused(source)?;
        self.record_decision(source, PartDecision::Accepted, &[])
            .await
    }

    async fn record_decision(
        &self,
        source: Source,
        decision: PartDecision,
        refused_siblings: &[Source],
    ) -> CallResult<()> {
        let Some(live) = self.find_unfailed_htlc(source) else {
            return Ok(());
        };
        let write =
            (self.client).record_payment_part(source, &live.htlc, decision, refused_siblings);
        (self.client.run_while_available(write).await)
            .map_err(|error| CallError::from_action(&error, Action::Retry))
    }

    /// Adds `source` to its payment, unless a concurrent call has refused that.
    pub(super) fn insert_accepted_part(&self, source: Source) -> CallResult<()> {
        let mut parts = self.accepted_parts.lock();
        self.check_part_unrefused(source)?;
        self.undecided_parts.lock().remove(&source);
        self.isolated_refusals.lock().remove(&source);
        parts.retain(|&part, _| self.find_unfailed_htlc(part).is_some());
        let Some(live) = self.find_unfailed_htlc(source) else {
            return Ok(());
        };
        let (payment_hash, mut late) = (live.htlc.payment_hash, self.late_parts.lock());
        late.retain(|part, _| parts.contains_key(part));
        if parts.insert(source, payment_hash).is_none()
            && !self.has_preimage(source)
            && self.has_paid_part(&parts, payment_hash)
        {
            late.insert(source, payment_hash);
        }
        Ok(())
    }

    /// Ends the payment of the refused `source`, also for a later process. `is_recorded` tells whether
    /// the voters have an acceptance of `source`. Without that or another part, `source` can still pass.
    /// A repeated refusal ends nothing, because the parts that have passed since are a later payment.
    pub(super) async fn refuse_payment(&self, source: Source, is_recorded: bool) -> CallResult<()> {
        let Some(payment_hash) =
            (self.find_unfailed_htlc(source)).map(|live| live.htlc.payment_hash)
        else {
            return Ok(());
        };
        let siblings = {
            let mut accepted = self.accepted_parts.lock();
            let mut refused = self.refused_parts.lock();
            let mut undecided = self.undecided_parts.lock();
            let mut isolated = self.isolated_refusals.lock();
            undecided.remove(&source);
            let mut ended = Vec::new();
            if !refused.contains_key(&source) && !isolated.contains_key(&source) {
                // A refusal cannot end a payment whose preimage has left, but the parts that have
                // passed since are a later one.
                let mut late = self.late_parts.lock();
                late.retain(|part, _| accepted.contains_key(part));
                if !self.has_paid_part(&accepted, payment_hash) {
                    ended.extend(accepted.extract_if(.., |_, hash| *hash == payment_hash));
                } else if !self.has_paid_part(&late, payment_hash) {
                    ended.extend(accepted.extract_if(.., |part, hash| {
                        *hash == payment_hash && late.contains_key(part)
                    }));
                }
                ended.extend(undecided.extract_if(.., |_, hash| *hash == payment_hash));
            }
            if ended.is_empty() && !is_recorded && !refused.contains_key(&source) {
                isolated.retain(|&part, _| self.find_unfailed_htlc(part).is_some());
                isolated.insert(source, payment_hash);
                None
            } else {
                refused.extend(ended);
                refused.insert(source, payment_hash);
                refused.retain(|&part, _| self.find_unfailed_htlc(part).is_some());
                Some(Vec::from_iter((refused.iter()).filter_map(
                    |(&part, hash)| (*hash == payment_hash && part != source).then_some(part),
                )))
            }
        };
        let Some(siblings) = siblings else {
            // The record only tells a later process that the call is repeated, so no verdict depends on it.
            let write = self.record_decision(source, PartDecision::IsolatedRefusal, &[]);
            timeout(RECEIPT_TIMEOUT, write).await.ok();
            return Ok(());
        };
        // `source` is first, so that a repeated call after a crash cannot pass without its siblings.
        self.record_decision(source, PartDecision::Refused, &siblings)
            .await?;
        let record_refusal = |part| self.record_decision(part, PartDecision::Refused, &[]);
        try_join_all(siblings.into_iter().map(record_refusal))
            .await
            .map(drop)
    }

    /// Records each of `preimages` that is for a part in `slot` for all parts of its payment.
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
            if receipt.sources.len() > 1 {
                // With the receipt, a voter that gets the preimage for one part stores it for all.
                let write = self.client.record_receipt(&receipt, ReceiptStage::Accepted);
                timeout(RECEIPT_TIMEOUT, write).await.ok();
                for source in &receipt.sources {
                    self.add_preimage(source.slot, Some(source.htlc_id), receipt.preimage);
                }
                self.client.record_receipt_preimage(&receipt).await?;
            }
            for source in &receipt.sources {
                self.accepted_parts.lock().remove(source);
                self.refused_parts.lock().remove(source);
            }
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

    /// Returns `None` unless `item` is for an accepted or refused part. The receipt has all accepted
    /// parts. For a refused part it also has the refused ones: the caller may have revealed the
    /// preimage before it learned of the refusal, or regard the refused HTLC as unrelated.
    fn build_receipt(&self, slot: Slot, item: &HtlcPreimage) -> Option<Receipt> {
        let (htlc_id, preimage) = (item.htlc_id?, item.preimage);
        let source = Source { slot, htlc_id };
        let (accepted, refused) = (self.accepted_parts.lock(), self.refused_parts.lock());
        let payment_hash = accepted.get(&source).or(refused.get(&source))?;
        let is_refused = !accepted.contains_key(&source);
        let parts =
            (accepted.iter()).chain(is_refused.then(|| refused.iter()).into_iter().flatten());
        let mut sources = BTreeSet::from_iter(
            parts.filter_map(|(&part, hash)| (hash == payment_hash).then_some(part)),
        );
        sources.retain(|&part| self.find_unfailed_htlc(part).is_some());
        sources.contains(&source).then(|| Receipt {
            preimage,
            sources: Vec::from_iter(sources),
        })
    }

    /// Tells whether one of `parts` with `payment_hash` [has its preimage](Self::has_preimage).
    fn has_paid_part(&self, parts: &AcceptedParts, payment_hash: [u8; 32]) -> bool {
        (parts.iter()).any(|(&part, hash)| *hash == payment_hash && self.has_preimage(part))
    }

    /// Tells whether `source` is fulfilled, or the resolver has its preimage.
    fn has_preimage(&self, source: Source) -> bool {
        self.find_unfailed_htlc(source).is_some_and(|live| {
            live.is_fulfilled() || self.onchain.has_preimage(source, live.htlc.payment_hash)
        })
    }

    /// Returns `None` for a forward too, which is no part of a payment.
    fn find_unfailed_htlc(&self, source: Source) -> Option<LiveHtlc> {
        let state = self.client.get_state(source.slot)?;
        let live = (state.channel.as_ref()?).find_htlc(Side::Remote, source.htlc_id)?;
        (live.get_route().is_none() && (live.removal.is_none() || live.is_fulfilled()))
            .then(|| live.clone())
    }
}

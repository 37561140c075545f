//! Keeps each [`LegacyInboundPayment`] until its parts end, also across a lost disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::records::{RecordKey, Records};
use crate::{LegacyInboundPayment, Slot};

impl Records {
    pub(super) fn list_inbound_payments(&self, slot: Slot) -> BTreeSet<Arc<LegacyInboundPayment>> {
        (self.inbound_payments.get(&slot).into_iter().flatten())
            .map(|(_, inbound_payment)| inbound_payment.clone())
            .collect()
    }

    /// Stores a reported `inbound_payment` for those of its sources in `slot` that have none that sorts later.
    pub(super) fn adopt_inbound_payment(
        &mut self,
        slot: Slot,
        inbound_payment: &Arc<LegacyInboundPayment>,
    ) {
        let Ok(certified) = self.require_certified(slot, 0) else {
            return;
        };
        for htlc_id in inbound_payment.list_live_htlc_ids(&certified.state) {
            let inbound_payments = self.inbound_payments.entry(slot).or_default();
            if inbound_payments.get(&htlc_id) < Some(inbound_payment) {
                inbound_payments.insert(htlc_id, inbound_payment.clone());
                self.dirty_keys.insert(RecordKey::InboundPayments(slot));
            }
        }
    }

    /// Drops the inbound payment records of the HTLCs that the state of `slot` has finished.
    pub(super) fn prune_inbound_payments(&mut self, slot: Slot) {
        if let Some(stored) = self.inbound_payments.get_mut(&slot)
            && let Some(certified) =
                (self.slots.get(&slot)).and_then(|record| record.certified.as_ref())
            && let Some(channel) = &certified.state.channel
        {
            let inbound_payment_count = stored.len();
            stored.retain(|&htlc_id, _| !channel.is_incoming_finished(htlc_id));
            if stored.len() < inbound_payment_count {
                self.dirty_keys.insert(RecordKey::InboundPayments(slot));
            }
        }
    }
}

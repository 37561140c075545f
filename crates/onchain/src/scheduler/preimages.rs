//! The preimages that the resolver knows, and the incoming HTLCs that they make claimable.

use std::collections::BTreeMap;

use lnquorum_channel::Side;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::{IncomingHtlcId, LiveHtlc, PreimageHeights, Slot};

use super::{Entry, Scheduler, Table};
use crate::value_at_risk::{ClaimableHtlcs, is_fulfillment_effective};
use crate::{CloseReason, Role};

impl Scheduler {
    pub fn add_preimage(&self, slot: Slot, htlc_id: Option<u64>, preimage: [u8; 32]) {
        let mut table = self.table.lock();
        let Some(Entry {
            record,
            preimages,
            task,
            ..
        }) = table.entries.get_mut(&slot)
        else {
            return;
        };
        if task.is_none() {
            preimages.prune_preimages(record);
        }
        if preimages.insert_preimage(htlc_id, preimage) && task.is_some() {
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        }
    }

    /// Gives each of `preimages`, by payment hash, to every incoming HTLC on it.
    pub fn distribute_preimages(&self, preimages: &BTreeMap<[u8; 32], [u8; 32]>) {
        let mut matches = Vec::new();
        for (&slot, entry) in &self.table.lock().entries {
            let htlcs = entry.record.list_live_htlcs().map(|live| &live.htlc);
            let incoming = htlcs.filter(|htlc| htlc.offerer == Side::Remote);
            matches.extend(incoming.filter_map(|htlc| {
                Some((slot, Some(htlc.id), *preimages.get(&htlc.payment_hash)?))
            }));
        }
        for (slot, htlc_id, preimage) in matches {
            self.add_preimage(slot, htlc_id, preimage);
        }
    }

    pub fn has_preimage(&self, incoming_htlc_id: IncomingHtlcId, payment_hash: [u8; 32]) -> bool {
        (self.table.lock().entries.get(&incoming_htlc_id.slot)).is_some_and(|entry| {
            entry
                .preimages
                .has_preimage(incoming_htlc_id.htlc_id, payment_hash)
        })
    }

    /// Records and returns the incoming HTLCs of `slot` that count toward its value at risk at `height`.
    pub fn update_claimable_htlcs(&self, slot: Slot, height: u32) -> ClaimableHtlcs {
        // The peer may not have timed an HTLC out, so only a process that distrusts the node
        // rejects a late preimage.
        let height = match self.config.role {
            Role::Node | Role::Recovery => 0,
            Role::Watchtower => height,
        };
        let table = self.table.lock();
        let mut by_slot = self.claimable_htlcs.lock();
        let mut claimable = by_slot.remove(&slot).unwrap_or_default();
        if let Some(Entry { record, .. }) = table.entries.get(&slot) {
            let is_paid = |live: &LiveHtlc| self.is_forward_paid(&table, slot, live);
            claimable.record_preimages(record, &table.collect_preimages(slot), height, is_paid);
        }
        if !claimable.htlcs.is_empty() {
            by_slot.insert(slot, claimable.clone());
        }
        claimable
    }

    /// Runs [`Self::update_claimable_htlcs`] on all channels, so that an outage before a close
    /// makes no known preimage late.
    pub fn record_claimable_htlcs(&self) {
        if let Some(height) = self.chain_tracker.get_height() {
            for state in self.list_states() {
                self.update_claimable_htlcs(state.slot, height);
            }
        }
    }

    /// Counts the incoming HTLCs of `slot` toward its value at risk if `heights` shows a timely record.
    pub fn record_preimage_heights(&self, slot: Slot, heights: &PreimageHeights) {
        if let Some(Entry { record, .. }) = self.table.lock().entries.get(&slot) {
            (self.claimable_htlcs.lock().entry(slot).or_default()).record_heights(record, heights);
        }
    }

    /// Tells whether the forward of `incoming`, an HTLC of `slot`, is claimed on the ledger, or has a
    /// fulfillment that [takes effect](is_fulfillment_effective).
    fn is_forward_paid(&self, table: &Table, slot: Slot, incoming: &LiveHtlc) -> bool {
        let Some(circuit) = incoming.get_circuit() else {
            return false;
        };
        let state = (table.entries.get(&circuit.slot)).map(|entry| &entry.record.state);
        let outgoing = state.and_then(|state| Some((state, state.channel.as_ref()?)));
        outgoing.is_some_and(|(state, channel)| {
            let payment_hash = &incoming.htlc.payment_hash;
            let is_claimed = (channel.find_offered_htlc(circuit.offer_id)).is_some_and(|live| {
                live.htlc.amount_msat == circuit.amount_msat
                    && live.htlc.payment_hash == *payment_hash
            }) && channel.has_confirmed_claim(payment_hash, &self.chain_tracker);
            let mut incoming_htlc_ids = channel
                .offer_ids
                .fulfilled
                .iter()
                .map(|item| item.incoming_htlc_id);
            is_claimed
                || incoming_htlc_ids.any(|incoming_htlc_id| {
                    (incoming_htlc_id.slot, incoming_htlc_id.htlc_id) == (slot, incoming.htlc.id)
                }) && is_fulfillment_effective(state, channel, circuit, &self.chain_tracker)
        })
    }
}

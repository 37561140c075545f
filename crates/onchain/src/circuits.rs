//! Circuits whose offer id the outgoing channel has not used.
//!
//! Devices may have signed such a forward in a step that no record shows, and a hostile node can
//! certify it at any later time. So the circuit counts as an offered HTLC of the outgoing channel.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lnquorum_protocol::{OfferId, PaymentCircuit, Slot, SlotState};

use crate::ChannelRecord;

/// The outgoing slot, its offer id and the incoming slot.
type CircuitKey = (Slot, OfferId, Slot);

/// The circuits of all channels. An offer id pays one forward, so circuits that share it count once, with
/// the largest amount and the earliest expiry.
#[derive(Default)]
pub(super) struct CircuitIndex {
    circuits: BTreeMap<CircuitKey, PaymentCircuit>,
    keys_by_expiry: BTreeSet<(u32, CircuitKey)>,
    keys_by_incoming_slot: BTreeMap<Slot, Vec<CircuitKey>>,
}

impl CircuitIndex {
    /// Replaces the circuits out of `incoming_slot`.
    pub fn replace_circuits(
        &mut self,
        incoming_slot: Slot,
        circuits: impl Iterator<Item = PaymentCircuit>,
    ) {
        for key in (self.keys_by_incoming_slot.remove(&incoming_slot)).unwrap_or_default() {
            if let Some(circuit) = self.circuits.remove(&key) {
                self.keys_by_expiry.remove(&(circuit.cltv_expiry, key));
            }
        }
        for circuit in merge_circuits(circuits) {
            let key = (circuit.slot, circuit.offer_id, incoming_slot);
            self.circuits.insert(key, circuit);
            self.keys_by_expiry.insert((circuit.cltv_expiry, key));
            (self.keys_by_incoming_slot.entry(incoming_slot).or_default()).push(key);
        }
    }

    /// Lists the outgoing slot of each circuit with an expiry up to `max_expiry`.
    pub fn list_expiring_slots(&self, max_expiry: u32) -> impl Iterator<Item = Slot> {
        (self.keys_by_expiry.iter())
            .take_while(move |(expiry, _)| *expiry <= max_expiry)
            .map(|&(_, (slot, ..))| slot)
    }

    /// Lists the circuits into the channel of `record` whose offer id its certified state has not used.
    pub fn list_unused_circuits(
        &self,
        record: &ChannelRecord,
    ) -> impl Iterator<Item = PaymentCircuit> {
        let SlotState { slot, channel, .. } = &*record.state;
        self.list_circuits_into(*slot).filter(move |circuit| {
            (channel.as_ref()).is_some_and(|channel| channel.offer_ids.is_unused(circuit.offer_id))
        })
    }

    fn list_circuits_into(&self, slot: Slot) -> impl Iterator<Item = PaymentCircuit> {
        let keys = (slot, 0, 0)..=(slot, OfferId::MAX, Slot::MAX);
        merge_circuits(self.circuits.range(keys).map(|(_, circuit)| *circuit))
    }
}

/// Returns one circuit for each outgoing slot and offer id.
fn merge_circuits(
    circuits: impl Iterator<Item = PaymentCircuit>,
) -> impl Iterator<Item = PaymentCircuit> {
    let mut by_offer_id = BTreeMap::new();
    for circuit in circuits {
        let merged = by_offer_id
            .entry((circuit.slot, circuit.offer_id))
            .or_insert(circuit);
        merged.amount_msat = merged.amount_msat.max(circuit.amount_msat);
        merged.cltv_expiry = merged.cltv_expiry.min(circuit.cltv_expiry);
    }
    by_offer_id.into_values()
}

/// Lists the circuits that `pending_states` add to `certified`. A step with an invalid signature of
/// the peer gets no vote of an honest device, so its circuits back nothing.
pub(super) fn list_pending_circuits(
    certified: &SlotState,
    pending_states: &[Arc<SlotState>],
) -> Vec<PaymentCircuit> {
    let known_circuits = Vec::from_iter(certified.list_circuits().map(|(_, circuit)| circuit));
    let mut circuits = Vec::new();
    for state in pending_states {
        let mut new_circuits = (state.list_circuits().map(|(_, circuit)| circuit))
            .filter(|circuit| !known_circuits.contains(circuit))
            .peekable();
        if new_circuits.peek().is_some()
            && (state.get_local_commitment(certified.get_next_local_number()))
                .is_none_or(|held| held.check_signatures(state).is_ok())
        {
            circuits.extend(new_circuits);
        }
    }
    circuits
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_circuit(amount_msat: u64, cltv_expiry: u32) -> PaymentCircuit {
        PaymentCircuit {
            slot: 9,
            offer_id: 0,
            amount_msat,
            cltv_expiry,
        }
    }

    #[test]
    fn shared_offer_id_keeps_the_circuits_of_the_incoming_slots_that_are_not_replaced() {
        let mut index = CircuitIndex::default();
        index.replace_circuits(
            1,
            [build_circuit(10, 200), build_circuit(30, 300)].into_iter(),
        );
        index.replace_circuits(2, [build_circuit(20, 100)].into_iter());
        assert!(index.list_circuits_into(9).eq([build_circuit(30, 100)]));
        assert!(index.list_expiring_slots(100).eq([9]));

        index.replace_circuits(2, std::iter::empty());
        assert!(index.list_circuits_into(9).eq([build_circuit(30, 200)]));
        assert_eq!(index.list_expiring_slots(199).count(), 0);
        assert!(index.list_expiring_slots(200).eq([9]));

        index.replace_circuits(1, std::iter::empty());
        assert_eq!(index.list_circuits_into(9).count(), 0);
        assert_eq!(index.list_expiring_slots(u32::MAX).count(), 0);
    }
}

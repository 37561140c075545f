//! Passes each fulfilled HTLC to the history exactly once, without a sync of its own.
//!
//! A fulfilled HTLC leaves the state in a later step than the one that fulfills it. Its entry is in the
//! step metadata from the fulfilling step on, which a standby has before the later one is sent. It stays in the
//! step metadata until the history of this host and of an attached standby has committed it.

use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Htlc, Side, compute_payment_hash};
use lnquorum_protocol::{Backing, Channel, LiveHtlc, Operation, Outcome, Slot, Update};

use super::{ChannelTask, get_channel};
use crate::accounting::{AccountKind, Entry, EntryKind, Origin, build_htlc_key, is_known_funded};

/// The entry of a fulfilled HTLC.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settlement {
    entry: Entry,
    /// The history's batch in which this process has queued the entry.
    #[borsh(skip)]
    batch_index: Option<u64>,
}

impl Settlement {
    fn new(slot: Slot, live: &LiveHtlc, time_s: u64) -> Self {
        let htlc_msat = live.htlc.amount_msat.cast_signed();
        let (kind, amount_msat, other_slot) = match (live.get_backing(), live.get_circuit()) {
            (Some((_, Backing::Forward(incoming_htlc_id))), _) => (
                EntryKind::ForwardOut,
                -htlc_msat,
                Some(incoming_htlc_id.slot),
            ),
            (Some(_), _) => (EntryKind::Payment, -htlc_msat, None),
            (None, Some(circuit)) => (EntryKind::ForwardIn, htlc_msat, Some(circuit.slot)),
            (None, None) => (EntryKind::Invoice, htlc_msat, None),
        };
        let origin = Origin::Htlc { id: live.htlc.id };
        let mut entry = Entry::new(
            time_s,
            kind,
            AccountKind::Channel,
            Some(slot),
            origin,
            amount_msat,
        );
        entry.value.fee_msat =
            (live.get_circuit()).map_or(0, |circuit| htlc_msat - circuit.amount_msat.cast_signed());
        entry.value.other_slot = other_slot;
        entry.value.payment_hash = Some(live.htlc.payment_hash);
        Self {
            entry,
            batch_index: None,
        }
    }

    fn is_for(&self, live: &LiveHtlc) -> bool {
        self.entry.get_htlc_key() == Some(build_htlc_key(&live.htlc))
    }

    /// Tells whether the HTLC has changed the balance of `channel`, and its entry is not queued.
    fn is_due(&self, channel: &Channel) -> bool {
        self.batch_index.is_none() && !channel.htlcs.iter().any(|live| self.is_for(live))
    }
}

impl From<Settlement> for Entry {
    fn from(settlement: Settlement) -> Self {
        settlement.entry
    }
}

/// Returns the preimage with which the state or one of `operations` fulfills `live`.
fn find_preimage(live: &LiveHtlc, operations: &[Operation]) -> Option<[u8; 32]> {
    fn find_in_updates<F>(updates: &[Update<F>], htlc: &Htlc) -> Option<[u8; 32]> {
        updates.iter().find_map(|update| match *update {
            Update::Fulfill { htlc_id, preimage } if htlc_id == htlc.id => {
                (compute_payment_hash(&preimage) == htlc.payment_hash).then_some(preimage)
            }
            _ => None,
        })
    }
    if let Some((Outcome::Fulfilled(preimage), _)) = live.removal {
        return Some(preimage);
    }
    operations
        .iter()
        .find_map(|operation| match (operation, live.htlc.offerer) {
            (Operation::SignRemote { updates, .. }, Side::Remote) => {
                find_in_updates(updates, &live.htlc)
            }
            (Operation::StoreLocalCommitment { updates, .. }, Side::Local) => {
                find_in_updates(updates, &live.htlc)
            }
            _ => None,
        })
}

impl ChannelTask {
    /// Brings the settlements and the preimages of the next step's metadata up to date, for a step with `operations`.
    pub(super) fn update_settlements(&mut self, operations: &[Operation]) {
        let (accounting, settlements) =
            (&self.node.accounting, &mut self.step_metadata.settlements);
        settlements.retain(|settlement| {
            !(settlement.batch_index).is_some_and(|index| accounting.is_durable(index))
        });
        let preimages = &mut self.step_metadata.payment_preimages;
        // A payment holds its offer id until the voters have the preimage.
        if !preimages.is_empty() && self.node.unrebuilt_slot_count.load(Ordering::SeqCst) == 0 {
            let shared = self.handle.shared.lock();
            preimages.retain(|offer_id, _| shared.routed_offer_ids.contains(offer_id));
        }
        for live in &get_channel(&self.state).htlcs {
            let Some(preimage) = find_preimage(live, operations) else {
                if live.removal.is_some() {
                    settlements.retain(|settlement| !settlement.is_for(live));
                }
                continue;
            };
            if let Some((offer_id, Backing::Payment | Backing::DailyLimit)) = live.get_backing() {
                preimages.insert(offer_id, preimage);
            }
            if !settlements.iter().any(|settlement| settlement.is_for(live)) {
                let time_s = self.node.client.get_time_s();
                let (slot, history) = (self.handle.slot, &self.node.payment_history);
                let mut settlement = Settlement::new(slot, live, time_s);
                if let Some((offer_id, Backing::Payment | Backing::DailyLimit)) = live.get_backing()
                {
                    let fee_msat = history.find_fee_msat(live.htlc.payment_hash, slot, offer_id);
                    settlement.entry.value.fee_msat = -fee_msat.unwrap_or(0).cast_signed();
                }
                settlements.push(settlement);
            }
        }
        // An idle channel keeps this vector.
        settlements.shrink_to_fit();
    }

    /// Passes the changes since the state of `previous` to the history.
    pub(super) fn queue_settlements(&mut self, previous: &Channel) {
        let channel = get_channel(&self.state);
        let settlements = self.step_metadata.settlements.iter_mut();
        let due = Vec::from_iter(settlements.filter(|settlement| settlement.is_due(channel)));
        let is_unchanged =
            due.is_empty() && channel.local_balance_msat == previous.local_balance_msat;
        if !is_known_funded(channel) || (self.has_account && is_unchanged) {
            return;
        }
        self.has_account = true;
        let entries = due.iter().map(|settlement| &settlement.entry).collect();
        let time_s = self.node.client.get_time_s();
        let batch_index = (self.node.accounting).record_state(&self.state, entries, time_s);
        for settlement in due {
            settlement.batch_index = batch_index;
        }
    }
}

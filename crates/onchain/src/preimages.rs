//! Which incoming HTLCs of a channel are claimed, and with which preimages.
//!
//! A known preimage is no reason for a claim, because anybody can repeat a hash. An HTLC is claimed
//! only if it was accepted: routed, fulfilled, or named together with its preimage.

use std::collections::{BTreeMap, BTreeSet};

use lnquorum_channel::{Htlc, Side, compute_payment_hash};
use lnquorum_protocol::{LiveHtlc, Slot};

use crate::ChannelRecord;

/// The preimages of one channel that no record may have, by payment hash and HTLC id.
#[derive(Default)]
pub(super) struct ReportedPreimages(BTreeMap<([u8; 32], Option<u64>), [u8; 32]>);

/// The known preimages of one channel's incoming HTLCs.
#[derive(Default)]
pub(super) struct IncomingPreimages {
    by_hash: BTreeMap<[u8; 32], [u8; 32]>,
    /// The HTLCs of the certified state whose preimage is known, and that were not accepted.
    unaccepted_ids: BTreeSet<u64>,
}

impl ReportedPreimages {
    /// Returns whether the entry is new.
    pub fn insert_preimage(&mut self, htlc_id: Option<u64>, preimage: [u8; 32]) -> bool {
        let key = (compute_payment_hash(&preimage), htlc_id);
        self.0.insert(key, preimage).is_none()
    }

    pub fn has_preimage(&self, htlc_id: u64, payment_hash: [u8; 32]) -> bool {
        self.0.contains_key(&(payment_hash, Some(htlc_id)))
    }

    /// Drops the preimages that no HTLC of `record` needs, once they are the majority.
    pub fn prune_preimages(&mut self, record: &ChannelRecord) {
        if self.0.len() > 2 * record.list_live_htlcs().count() {
            let keys = record.list_live_htlcs().flat_map(list_keys);
            self.0 = keys.filter_map(|key| self.0.remove_entry(&key)).collect();
        }
    }

    /// Adds the preimages in `record` and in the records of the channels that its HTLCs are routed to.
    pub fn collect_preimages<'a>(
        &self,
        record: &'a ChannelRecord,
        find_record: impl Fn(Slot) -> Option<&'a ChannelRecord>,
    ) -> IncomingPreimages {
        let reported = self
            .0
            .iter()
            .map(|(&(hash, _), &preimage)| (hash, preimage));
        let mut by_hash: BTreeMap<_, _> = reported.collect();
        let iter_incoming =
            || (record.list_live_htlcs()).filter(|live| live.htlc.offerer == Side::Remote);
        for live in iter_incoming() {
            let payment_hash = live.htlc.payment_hash;
            let outgoing = live
                .get_circuit()
                .and_then(|circuit| find_record(circuit.slot));
            let preimage = (outgoing.into_iter().chain([record]))
                .find_map(|record| record.find_preimage(&payment_hash));
            by_hash.extend(preimage.map(|preimage| (payment_hash, preimage)));
        }
        let is_accepted = |live: &LiveHtlc| {
            live.get_circuit().is_some()
                || live.is_fulfilled()
                || (live.removal.is_none()
                    && (list_keys(live).iter().any(|key| self.0.contains_key(key))
                        || record.has_pending_acceptance(live.htlc.id)))
        };
        let unaccepted_ids = iter_incoming()
            .filter(|live| by_hash.contains_key(&live.htlc.payment_hash) && !is_accepted(live))
            .map(|live| live.htlc.id)
            .collect();
        IncomingPreimages {
            by_hash,
            unaccepted_ids,
        }
    }
}

impl IncomingPreimages {
    /// Returns the preimage of the incoming `htlc` if that is to be claimed.
    pub fn find_preimage(&self, htlc: &Htlc) -> Option<[u8; 32]> {
        let preimage = *self.by_hash.get(&htlc.payment_hash)?;
        (!self.unaccepted_ids.contains(&htlc.id)).then_some(preimage)
    }
}

fn list_keys(live: &LiveHtlc) -> [([u8; 32], Option<u64>); 2] {
    [Some(live.htlc.id), None].map(|id| (live.htlc.payment_hash, id))
}

//! The forwards and received payments that are too small for a budget. No I/O and no clock.

use std::collections::BTreeMap;

use lnquorum_channel::Htlc;
use lnquorum_protocol::{Channel, IncomingHtlcId, Rule, Slot, Violation};

use super::quotas::{PeerId, Quotas, Usage};

/// The blocks after its expiry at which an HTLC stops counting, as on the devices.
const EXPIRY_MARGIN_BLOCKS: u32 = 144;

#[derive(Default)]
pub(super) struct UnbudgetedHtlcs {
    pub quotas: Quotas,
    htlcs: BTreeMap<IncomingHtlcId, UnbudgetedHtlc>,
    total_sat: u64,
}

#[derive(Clone, Copy)]
pub(super) struct UnbudgetedHtlc {
    pub peer_id: PeerId,
    /// The amount of the forward or the payment, rounded up.
    pub amount_sat: u64,
    /// That of the incoming HTLC.
    pub cltv_expiry: u32,
}

impl UnbudgetedHtlc {
    /// `amount_msat` is that of the forward or the payment of the incoming `htlc` of `channel`.
    pub fn new(channel: &Channel, htlc: &Htlc, amount_msat: u64) -> Self {
        Self {
            peer_id: channel.setup.peer_id,
            amount_sat: amount_msat.div_ceil(1000),
            cltv_expiry: htlc.cltv_expiry,
        }
    }
}

impl UnbudgetedHtlcs {
    /// Counts `htlc` if it is within `limit_sat` and its peer's quota. A repeated call counts once.
    pub fn admit_htlc(
        &mut self,
        incoming_htlc_id: IncomingHtlcId,
        htlc: UnbudgetedHtlc,
        limit_sat: u64,
    ) -> Result<(), Violation> {
        let added_sat = htlc
            .amount_sat
            .saturating_sub(self.get_amount_sat(incoming_htlc_id));
        if added_sat > 0 {
            let (name, subject) = ("max_unbudgeted_sat", "HTLCs without a budget");
            Rule::FeeReserve.require_at_most(name, self.total_sat + added_sat, limit_sat)?;
            self.quotas.set_limit(Usage::from_sat(limit_sat));
            (self.quotas).check_usage(&htlc.peer_id, Usage::from_sat(added_sat), subject)?;
            self.insert_htlc(incoming_htlc_id, htlc);
        }
        Ok(())
    }

    /// Counts `htlc` whatever the limits.
    pub fn insert_htlc(&mut self, incoming_htlc_id: IncomingHtlcId, htlc: UnbudgetedHtlc) {
        let previous = self.htlcs.insert(incoming_htlc_id, htlc);
        let previous_sat = previous.map_or(0, |previous| previous.amount_sat);
        self.replace_amount(htlc.peer_id, previous_sat, htlc.amount_sat);
    }

    /// Returns the amount that counts for `incoming_htlc_id`, or 0.
    pub fn get_amount_sat(&self, incoming_htlc_id: IncomingHtlcId) -> u64 {
        self.htlcs
            .get(&incoming_htlc_id)
            .map_or(0, |htlc| htlc.amount_sat)
    }

    /// Stops counting the HTLCs of `slot` whose id `has_ended`.
    pub fn remove_ended(&mut self, slot: Slot, has_ended: impl Fn(u64) -> bool) {
        let incoming_htlc_ids = super::build_incoming_htlc_id_range(slot);
        let ended = (self.htlcs).extract_if(incoming_htlc_ids, |incoming_htlc_id, _| {
            has_ended(incoming_htlc_id.htlc_id)
        });
        for (_, htlc) in Vec::from_iter(ended) {
            self.replace_amount(htlc.peer_id, htlc.amount_sat, 0);
        }
    }

    /// Stops counting the HTLCs that expired long before `height`, such as those of closed channels.
    /// So it does for those beyond `max_distance_blocks`, which are neither forwarded nor settled.
    pub fn remove_expired(&mut self, height: u32, max_distance_blocks: u32) {
        let expired = self.htlcs.extract_if(.., |_, htlc| {
            height > htlc.cltv_expiry.saturating_add(EXPIRY_MARGIN_BLOCKS)
                || htlc.cltv_expiry.saturating_sub(height) > max_distance_blocks
        });
        for (_, htlc) in Vec::from_iter(expired) {
            self.replace_amount(htlc.peer_id, htlc.amount_sat, 0);
        }
    }

    fn replace_amount(&mut self, peer_id: PeerId, previous_sat: u64, next_sat: u64) {
        self.total_sat = self.total_sat + next_sat - previous_sat;
        let (previous, next) = (Usage::from_sat(previous_sat), Usage::from_sat(next_sat));
        self.quotas.replace_usage(peer_id, previous, next);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn try_admit(htlcs: &mut UnbudgetedHtlcs, peer: u8, htlc_id: u64) -> bool {
        let htlc = UnbudgetedHtlc {
            peer_id: [peer; 33],
            amount_sat: 5_000,
            cltv_expiry: 500,
        };
        let slot = peer.into();
        (htlcs.admit_htlc(IncomingHtlcId { slot, htlc_id }, htlc, 500_000)).is_ok()
    }

    #[test]
    fn peers_with_full_credits_share_the_limit_until_their_htlcs_end_or_expire() {
        let htlcs = &mut UnbudgetedHtlcs::default();
        let counts = [0, 1, 2, 3, 4].map(|peer| {
            htlcs.quotas.record_prompt_htlcs([peer; 33], u64::MAX);
            (0..).take_while(|&id| try_admit(htlcs, peer, id)).count()
        });
        assert_eq!(counts, [25, 25, 25, 25, 0]);
        assert!(try_admit(htlcs, 0, 0));
        htlcs.remove_ended(0, |htlc_id| htlc_id == 7);
        assert!(try_admit(htlcs, 4, 0) && !try_admit(htlcs, 4, 1));
        htlcs.remove_expired(644, 0);
        htlcs.remove_expired(100, 400);
        assert!(!try_admit(htlcs, 4, 1));
        htlcs.remove_expired(645, 400);
        assert_eq!(htlcs.total_sat, 0);
        assert!(try_admit(htlcs, 0, 0));
        htlcs.remove_expired(99, 400);
        assert_eq!(htlcs.total_sat, 0);
    }
}

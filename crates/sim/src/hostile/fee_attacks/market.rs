//! Blocks that require up to the victim's guaranteed feerate, while the node and the peers close and pin.

use std::time::Duration;

use bitcoin::{OutPoint, Transaction};
use lnquorum_protocol::Slot;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::script::ScriptError;
use lnquorum_testkit::shared_anchor::{
    CHANGE_SAT, MAX_PADDING_COUNT, build_anchor_spend, build_keyless_output, find_shared_anchor,
};
use tokio::time::sleep;

use super::{AttackResult, Attacker, VICTIM_SLOTS};
use crate::Violation;
use crate::hostile::require_item;

/// The value of each confirmed output that pays for a pin.
pub(super) const PIN_COIN_SAT: u64 = 2_000_000;
/// A package's feerate that a mempool accepts, and by which it exceeds the one that it replaces.
pub(super) const MIN_CENTISAT_PER_VB: u64 = 110;
/// Longer than a request's timeout, so a watchtower that sends nothing for this long is idle.
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
/// Limits a block interval to a tenth of a real one.
const MAX_INTERVAL_COUNT: usize = 20;
/// The blocks before a deadline for which the guarantee needs a working watchtower.
const CLAIM_BLOCKS: u32 = 13;

/// What the adversary does with a channel's commitments.
#[derive(Clone)]
pub(super) enum Conduct {
    /// It pins whichever commitment a watchtower broadcasts.
    Wait,
    /// It keeps this commitment in the mempool, with a pin if the anchor is shared.
    Pin(Transaction),
}

impl Attacker {
    /// Mines blocks until each HTLC with the guarantee is resolved.
    pub(super) async fn run_market(&mut self) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        let max_sat_per_vb = self.compute_max_sat_per_vb();
        let due = Vec::from_iter(
            (self.checker.iter_due_htlcs(max_sat_per_vb)).map(|(htlc, _)| htlc.slot),
        );
        simulation.add_to_count("fee attacks/guaranteed claims", due.len() as u64);
        for slot in due {
            if !self.conducts.contains_key(&slot) {
                let conduct = self.draw_conduct(slot).unwrap_or(Conduct::Wait);
                self.conducts.insert(slot, conduct);
            }
        }
        // A pin pays at most a little less than blocks require.
        let (is_varying, max_centisat_per_vb) =
            (simulation.draw_bool(0.3), max_sat_per_vb * 100 - 30);
        let increment = match self.is_pin_rising {
            true => MIN_CENTISAT_PER_VB,
            false => max_centisat_per_vb,
        };
        let (mut pin_centisat_per_vb, mut may_reorganize) = (0, simulation.draw_bool(0.3));
        loop {
            let deadlines = self.checker.iter_due_htlcs(max_sat_per_vb);
            let Some(deadline) = deadlines.map(|(_, deadline)| deadline).min() else {
                return self.checker.check_outputs();
            };
            self.set_feerate(match is_varying && simulation.draw_bool(0.2) {
                true => simulation.draw_range(1..=max_sat_per_vb),
                false => max_sat_per_vb,
            });
            pin_centisat_per_vb = max_centisat_per_vb.min(pin_centisat_per_vb + increment);
            // The watchtowers may be down until the last blocks, and one of them at any time.
            let is_urgent = simulation.ledger.get_height() + CLAIM_BLOCKS >= deadline;
            self.broadcast_commitments(pin_centisat_per_vb);
            if is_urgent || simulation.draw_bool(0.5) {
                self.wait_for_watchtowers().await?;
                self.broadcast_commitments(pin_centisat_per_vb);
            }
            self.checker.check_outputs()?;
            let height = simulation.ledger.mine(1);
            tracing::debug!(height, "mined a block");
            let has_transactions = !simulation.ledger.list_transactions_from(height).is_empty();
            if has_transactions && may_reorganize && simulation.draw_bool(0.5) {
                may_reorganize = false;
                self.wait_for_watchtowers().await?;
                self.replace_last_block()?;
            }
            self.checker.check_deadlines(max_sat_per_vb)?;
            if simulation.draw_bool(0.02) {
                self.watchtowers[simulation.draw_range(0..2)] = None;
            }
        }
    }

    /// Replaces the tip by an empty block, and drops its transactions from the mempool.
    fn replace_last_block(&self) -> AttackResult {
        let ledger = &self.simulation.ledger;
        let reports = ledger.list_transactions_from(ledger.get_height());
        ledger.invalidate_block(require_item(ledger.get_block_hash(ledger.get_height()))?);
        (reports.iter()).for_each(|report| ledger.evict_transaction(report.txid));
        self.simulation.count_event("fee attacks/reorganizations");
        (ledger.mine_transactions(&[]).map(drop)).map_err(ScriptError::from_reason)
    }

    /// Returns the guaranteed feerate of the smallest victim.
    pub(super) fn compute_max_sat_per_vb(&self) -> u64 {
        (self.checker).compute_guaranteed_sat_per_vb(self.victim_sat - self.next_payment_id)
    }

    pub(super) fn set_feerate(&self, mining_sat_per_vb: u64) {
        self.simulation.ledger.set_behavior(Behavior {
            mining_sat_per_vb,
            estimate_sat_per_vb: self.estimate_sat_per_vb,
            ..Behavior::default()
        });
    }

    fn draw_conduct(&mut self, slot: Slot) -> Result<Conduct, ScriptError> {
        Ok(match self.simulation.draw_range(0..6) {
            0 => Conduct::Wait,
            // The watchtowers close early, so their change waits for the HTLC transaction.
            1 => self.node.force_close(slot).map(|_| Conduct::Wait)?,
            2 | 3 => Conduct::Pin(self.node.force_close(slot)?.0),
            _ => Conduct::Pin(self.get_peer_commitment(slot)?),
        })
    }

    /// Has the peer keep its commitment in the mempool, in the channel in which the victim needs a claim.
    pub(super) fn pin_peer_commitment(&mut self) -> AttackResult {
        let slot = VICTIM_SLOTS[usize::from(!self.is_victim_paid)];
        let conduct = Conduct::Pin(self.get_peer_commitment(slot)?);
        self.conducts.insert(slot, conduct);
        Ok(())
    }

    pub(super) fn get_peer_commitment(&self, slot: Slot) -> Result<Transaction, ScriptError> {
        let signed = require_item(self.channels[&slot].peer.commitments.last())?;
        Ok(signed.transaction.clone())
    }

    pub(super) fn get_funding_outpoint(&self, slot: Slot) -> Result<OutPoint, ScriptError> {
        let state = self.node.get_state(slot)?;
        Ok(state.get_channel()?.parameters().funding_outpoint)
    }

    fn broadcast_commitments(&mut self, centisat_per_vb: u64) {
        for (slot, conduct) in self.conducts.clone() {
            let commitment = match conduct {
                Conduct::Pin(commitment) => Some(commitment),
                Conduct::Wait => (self.get_funding_outpoint(slot).ok())
                    .and_then(|outpoint| self.simulation.ledger.get_spend(&outpoint))
                    .map(|spend| spend.transaction),
            };
            if let Some(commitment) = commitment {
                self.pin_commitment(commitment, centisat_per_vb).ok();
            }
        }
    }

    /// Broadcasts `commitment`. One with a shared anchor gets the largest child, at the package's
    /// `centisat_per_vb`. The guarantee excludes the pins of keyed anchors.
    pub(super) fn pin_commitment(
        &mut self,
        commitment: Transaction,
        centisat_per_vb: u64,
    ) -> AttackResult {
        let ledger = &self.simulation.ledger;
        let Some((anchor, _)) = find_shared_anchor(&commitment) else {
            return (ledger.submit(&[commitment])).map_err(ScriptError::from_reason);
        };
        let coin = *require_item(self.pin_coins.last())?;
        let mut padding = vec![build_keyless_output(CHANGE_SAT); MAX_PADDING_COUNT];
        let vsize = commitment.vsize() + build_anchor_spend(anchor, coin, &padding).vsize();
        let spare_sat = PIN_COIN_SAT - CHANGE_SAT * MAX_PADDING_COUNT as u64;
        padding[0] = build_keyless_output(spare_sat - centisat_per_vb * vsize as u64 / 100);
        let child = build_anchor_spend(anchor, coin, &padding);
        (ledger.submit(&[commitment, child])).map_err(ScriptError::from_reason)?;
        self.simulation.count_event("fee attacks/pins");
        self.pin_coins.pop();
        Ok(())
    }

    /// Starts the watchtowers that are down, and waits until both are idle.
    pub(super) async fn wait_for_watchtowers(&mut self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        for (index, watchtower) in self.watchtowers.iter_mut().enumerate() {
            if watchtower.is_none() {
                *watchtower = Some(simulation.start_watchtower(index).await?);
                simulation.is_resolver_busy.set(true);
            }
        }
        sleep(IDLE_INTERVAL).await;
        for _ in (1..MAX_INTERVAL_COUNT).take_while(|_| simulation.is_resolver_busy.take()) {
            sleep(IDLE_INTERVAL).await;
        }
        self.wait_for_syncs().await;
        Ok(())
    }

    /// Lets the watchtowers act on the tip, in the middle of an attack.
    pub(super) async fn run_watchtowers(&mut self) {
        let result = self.wait_for_watchtowers().await;
        (self.simulation).record_result(result.and_then(|()| self.checker.check_outputs()));
    }

    pub(super) fn mine_to_height(&self, height: u32) {
        let ledger = &self.simulation.ledger;
        ledger.mine(height.saturating_sub(ledger.get_height()));
    }
}

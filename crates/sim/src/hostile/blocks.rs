//! Blocks that pass while the real watchtower runs, and the resolution of both channels.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_channel::{OutputKind, Side};
use lnquorum_protocol::Slot;
use tokio::time::sleep;

use super::actions::Focus;
use super::peer_spends::CONTEST_DELAY_BLOCKS;
use super::{ActionResult, Adversary, CHANNEL_SLOTS};
use crate::{Property, Violation};
use lnquorum_testkit::shared_anchor::find_shared_anchor;

/// Longer than a request's timeout, so a watchtower that sends nothing for this long is idle.
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
/// Limits a block interval to a tenth of a real one.
const MAX_INTERVAL_COUNT: usize = 20;
/// Blocks at a time while no deadline is near.
const BLOCK_BATCH_SIZE: u32 = 24;
const MAX_BATCH_COUNT: usize = 20;
/// Blocks are mined one by one from this many before a deadline.
const BLOCKS_BEFORE_DEADLINE: u32 = 14;
/// They are mined one by one until this many after it.
const BLOCKS_AFTER_DEADLINE: u32 = 6;
/// Within this many blocks of its deadline, each missed block raises the feerate of a claim.
const ESCALATION_BLOCKS: u32 = 12;

impl Adversary {
    /// Lets blocks pass before the next action: a few, all until a deadline, or a contest delay.
    pub(super) fn wait_for_blocks(&mut self, _: Slot) -> ActionResult {
        let simulation = &self.simulation;
        let expiry = simulation.draw_item(&Vec::from_iter(self.expiries.iter().copied()));
        self.due_block_count = match simulation.draw_range(0..8) {
            0..5 => simulation.draw_range(0..=4),
            5 | 6 => (expiry.unwrap_or(0) + simulation.draw_range(0..=8))
                .saturating_sub(simulation.ledger.get_height() + 4),
            _ => CONTEST_DELAY_BLOCKS + 1,
        };
        Ok(())
    }

    pub(super) fn change_feerate(&mut self, _: Slot) -> ActionResult {
        let simulation = &self.simulation;
        if simulation.ledger.get_mempool_size() > 0 {
            simulation.funds.record_contest();
        }
        simulation.set_feerate(simulation.choose(&[1, 5, 25, 60, 80]));
        Ok(())
    }

    /// Crashes the watchtower. It starts again before the next block.
    pub(super) fn crash_watchtower(&mut self, _: Slot) -> ActionResult {
        self.watchtower = None;
        Ok(())
    }

    /// Mines `block_count` blocks. The watchtower has time to act before each, and the adversary
    /// acts both before and after it.
    pub(super) async fn pass_blocks(&mut self, block_count: u32) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        let end_height = simulation.ledger.get_height() + block_count;
        while simulation.ledger.get_height() < end_height {
            self.wait_for_watchtower().await?;
            self.interfere_at_random();
            let height = simulation.ledger.get_height() + 1;
            if !self.mine_peer_transactions() {
                simulation.ledger.mine(1);
            }
            if simulation.ledger.list_transactions_from(height).is_empty() {
                let batch_end_height = self.find_batch_end_height(height).min(end_height);
                simulation
                    .ledger
                    .mine(batch_end_height.saturating_sub(height));
            } else {
                self.record_closes();
                for slot in CHANNEL_SLOTS
                    .into_iter()
                    .filter(|_| self.races_claims)
                    .collect::<Vec<_>>()
                {
                    self.request_spend(slot).ok();
                }
            }
            tracing::debug!(height = simulation.ledger.get_height(), "mined");
            self.interfere_at_random();
        }
        Ok(())
    }

    /// Mines until every HTLC has expired.
    pub(super) async fn pass_deadlines(&mut self) -> Result<(), Violation> {
        let end_height = self.expiries.last().map_or(0, |expiry| expiry + 3);
        (self.pass_blocks(end_height.saturating_sub(self.simulation.ledger.get_height()))).await
    }

    fn interfere_at_random(&mut self) {
        if self.simulation.draw_bool(self.interference_probability) {
            self.run_action(Focus::Ledger);
        }
    }

    /// Returns the height up to which the watchtower has nothing to do after an empty block.
    fn find_batch_end_height(&mut self, height: u32) -> u32 {
        let deadlines = self.list_penalty_deadlines().into_iter();
        (deadlines.chain(self.expiries.iter().copied()))
            .filter(|deadline| height < deadline + BLOCKS_AFTER_DEADLINE)
            .map(|deadline| deadline.saturating_sub(BLOCKS_BEFORE_DEADLINE))
            .fold(height + BLOCK_BATCH_SIZE, u32::min)
    }

    fn list_penalty_deadlines(&mut self) -> Vec<u32> {
        let slots = self.breached_slots.clone().into_iter();
        let claims = slots.flat_map(|slot| self.list_peer_claims(slot));
        claims.map(|claim| claim.min_height).collect()
    }

    /// Starts what has crashed, and waits until the watchtower is idle.
    async fn wait_for_watchtower(&mut self) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        if self.list_crashed_voters().next().is_some() {
            self.restart_voters(0)?;
        }
        if self.watchtower.is_none() {
            self.watchtower = Some(simulation.start_watchtower(0).await?);
        }
        sleep(IDLE_INTERVAL).await;
        for _ in (1..MAX_INTERVAL_COUNT).take_while(|_| simulation.is_resolver_busy.take()) {
            tokio::select! {
                biased;
                () = sleep(IDLE_INTERVAL) => {}
                () = self.preempt_ballots() => {}
            }
        }
        self.is_clock_controlled = true;
        Ok(())
    }

    /// Shows the balance checker the confirmed commitments, and who has taken their outputs.
    pub(super) fn record_closes(&mut self) {
        for slot in CHANNEL_SLOTS {
            let Some((close, Some(close_height))) = self.find_close(slot) else {
                continue;
            };
            let content = close.content.clone();
            let is_revoked =
                content.owner == Side::Remote && content.number < self.count_peer_revocations(slot);
            let is_new = (self
                .confirmed_points
                .insert(slot, content.per_commitment_point))
            .is_none();
            if is_new {
                self.record_uncommitted_circuits(
                    slot,
                    close.commitment.txid,
                    &close.commitment.output_kinds,
                );
            }
            if is_new && is_revoked {
                self.simulation
                    .count_event("closes/breaches of the adversary");
                self.breached_slots.push(slot);
            }
            let (mut claimed, mut is_swept) = (Vec::new(), false);
            for (vout, kind) in (0..).zip(&close.commitment.output_kinds) {
                let outpoint = close.get_outpoint(vout);
                match *kind {
                    OutputKind::ToLocal => {
                        if is_revoked {
                            self.simulation.funds.record_revoked_balance(
                                close.get_outpoint(vout),
                                close_height + CONTEST_DELAY_BLOCKS - ESCALATION_BLOCKS,
                            );
                        }
                        is_swept = self.find_claimant(outpoint, false) == Some(Side::Remote)
                    }
                    OutputKind::Htlc(htlc) => {
                        let claimant = self.find_claimant(outpoint, is_revoked);
                        claimed.extend(claimant.map(|claimant| (htlc, claimant)));
                    }
                    _ => {}
                }
            }
            self.balance.record_close(slot, content, &claimed, is_swept);
        }
        self.check_balance();
    }

    /// Shows the fee checker the certified and pending circuits into `slot` that have no HTLC in
    /// `output_kinds`. Circuits that share an offer id count once.
    fn record_uncommitted_circuits(
        &self,
        slot: Slot,
        commitment_txid: Txid,
        output_kinds: &[OutputKind],
    ) {
        let mut amounts_sat = BTreeMap::new();
        let certified = CHANNEL_SLOTS
            .into_iter()
            .flat_map(|slot| self.node.get_state(slot));
        let pending = (self.unfinished_steps.iter()).flat_map(|(step, _)| step.state.clone());
        for state in certified.chain(pending) {
            for (_, circuit) in state.list_circuits() {
                let has_output = output_kinds.iter().any(|kind| {
                    matches!(kind, OutputKind::Htlc(htlc) if htlc.offerer == Side::Local && htlc.amount_msat == circuit.amount_msat)
                });
                if circuit.slot == slot && !has_output {
                    amounts_sat.insert(circuit.offer_id, circuit.amount_msat / 1000);
                }
            }
        }
        tracing::debug!(slot, ?amounts_sat, "uncommitted routes by ticket");
        (self.simulation.funds)
            .record_uncommitted_circuits(commitment_txid, amounts_sat.into_values().collect());
    }

    /// Returns who has taken `outpoint` for good. With `is_revocable`, the peer's spend is an HTLC
    /// transaction whose output a penalty can take.
    fn find_claimant(&self, outpoint: OutPoint, is_revocable: bool) -> Option<Side> {
        let txid = self.find_confirmed_spend(outpoint)?.txid;
        match (self.peer_txids.contains(&txid), is_revocable) {
            (false, _) => Some(Side::Local),
            (true, false) => Some(Side::Remote),
            (true, true) => self.find_claimant(OutPoint::new(txid, 0), false),
        }
    }

    /// Lets the watchtower resolve both channels, and checks our funds. The operator
    /// broadcasts `commitments` if the watchtower has seen no close request.
    pub(super) async fn resolve_channels(
        &mut self,
        commitments: Vec<Transaction>,
    ) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        self.pass_blocks(3).await?;
        for (slot, commitment) in CHANNEL_SLOTS.into_iter().zip(commitments) {
            if self.find_close(slot).is_none() {
                match find_shared_anchor(&commitment) {
                    Some(_) => self.pin_shared_anchor(commitment)?,
                    None => self.broadcast_transaction(commitment)?,
                }
            }
        }
        self.pass_deadlines().await?;
        self.interference_probability = 0.0;
        simulation.set_feerate(1);
        // A pending padding HTLC of 1 msat rounds our balance of its channel down.
        let income_sat = self.balance.get_minimum_sat() - CHANNEL_SLOTS.len() as i64;
        for _ in 0..MAX_BATCH_COUNT {
            self.pass_blocks(BLOCK_BATCH_SIZE).await?;
            if simulation.funds.find_shortfall(income_sat, &[]).is_none()
                && self.list_penalty_deadlines().is_empty()
                && self.find_unresolved_channel().is_none()
            {
                break;
            }
        }
        let has_contest = simulation.funds.has_contest();
        simulation.add_to_count(
            "seeds/hostile, with no claim contested",
            (!has_contest).into(),
        );
        simulation.funds.check_balance(
            income_sat,
            &[],
            &simulation.checker.borrow().urgent_heights,
        )?;
        // A penalty on one channel would hide this from the total.
        if let Some(slot) = self.find_unresolved_channel() {
            let detail = format_args!("our balance of slot {slot} has not reached the wallet");
            return Err(Property::Balance.build_violation(detail));
        }
        CHANNEL_SLOTS
            .into_iter()
            .try_for_each(|slot| self.check_anchor_fee(slot))
    }

    /// Returns a channel in which we have a balance that no confirmed transaction has swept.
    fn find_unresolved_channel(&mut self) -> Option<Slot> {
        CHANNEL_SLOTS
            .into_iter()
            .find(|&slot| match self.find_close(slot) {
                Some((close, _)) => {
                    let balance =
                        (close.content.owner).select(OutputKind::ToLocal, OutputKind::ToRemote);
                    let mut outputs = (0..).zip(&close.commitment.output_kinds);
                    outputs.any(|(vout, kind)| {
                        *kind == balance
                            && self
                                .find_confirmed_spend(close.get_outpoint(vout))
                                .is_none()
                    })
                }
                None => (self.node.get_state(slot)).is_ok_and(|state| {
                    state
                        .channel
                        .iter()
                        .any(|channel| channel.local_balance_msat > 0)
                }),
            })
    }

    /// Requires that we paid no fee for a commitment of `slot` that gave us nothing, unless a circuit
    /// into the channel could have hidden a forward. The node may pay for any shared anchor, within
    /// `daily_fee_limit_sat`.
    fn check_anchor_fee(&mut self, slot: Slot) -> Result<(), Violation> {
        let Some((close, _)) = self.find_close(slot) else {
            return Ok(());
        };
        let mut paid = self.simulation.funds.list_paid_transactions(&[]);
        let node_fee_sat: u64 = paid
            .iter()
            .filter_map(|report| self.node_fees_sat.get(&report.txid))
            .sum();
        Property::Balance.require(
            node_fee_sat <= self.node.settings.limits.daily_fee_limit_sat,
            format_args!("an excessive fee: the node paid {node_fee_sat} sat from the wallet"),
        )?;
        paid.retain(|report| !self.node_fees_sat.contains_key(&report.txid));
        let inputs = paid.iter().flat_map(|report| &report.transaction.input);
        let claimed_kinds = (inputs.map(|input| input.previous_output))
            .filter(|outpoint| outpoint.txid == close.commitment.txid)
            .map(|outpoint| close.commitment.output_kinds[outpoint.vout as usize]);
        Property::Balance.require(
            !matches!(
                Vec::from_iter(claimed_kinds)[..],
                [OutputKind::Anchor(_) | OutputKind::SharedAnchor]
            ) || self.routed_slots.contains(&slot),
            format_args!(
                "an excessive fee: we paid for a close of slot {slot} that rescued nothing"
            ),
        )
    }
}

//! Commitments that reach the mempool or a block: ours and the peer's, also revoked ones.

use std::rc::Rc;

use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::{Commitment, CommitmentContent, Side};
use lnquorum_protocol::{Slot, Update};

use super::{ActionResult, Adversary, get_other_slot, require_item};
use crate::Property;
use lnquorum_testkit::ledger::TransactionReport;
use lnquorum_testkit::script::ScriptError;
use lnquorum_testkit::shared_anchor::find_shared_anchor;

/// A commitment that the ledger has accepted.
pub(super) struct Close {
    pub content: CommitmentContent,
    pub commitment: Commitment,
    /// The signatures on the owner's HTLC transactions by the other party, in output order.
    htlc_signatures: Vec<[u8; 64]>,
}

impl Close {
    pub fn get_outpoint(&self, vout: u32) -> OutPoint {
        OutPoint::new(self.commitment.txid, vout)
    }

    /// Returns the other party's signature for the HTLC output `vout`.
    pub fn get_htlc_signature(&self, vout: u32) -> [u8; 64] {
        let htlcs = &self.commitment.htlcs;
        self.htlc_signatures[htlcs.partition_point(|htlc| htlc.output_index < vout)]
    }
}

impl Adversary {
    /// Returns the spend of the funding output of `slot`, and its height if it is confirmed.
    pub(super) fn find_close(&mut self, slot: Slot) -> Option<(Rc<Close>, Option<u32>)> {
        let state = self.node.get_state(slot).ok()?;
        let context = &state.channel.as_ref()?.setup.context;
        let spend = (self.simulation.ledger).get_spend(&context.parameters().funding_outpoint)?;
        if !self.closes.contains_key(&spend.txid) {
            let checker = self.simulation.checker.borrow();
            let remote = (self.channels[slot as usize - 1].peer.commitments.iter())
                .filter(|signed| signed.commitment.txid == spend.txid)
                .map(|signed| (&signed.content, signed.signatures.htlc_signatures.clone()));
            let local = checker.list_signed_commitments(slot).iter().map(|local| {
                let signatures = local.signatures.htlc_signatures.iter();
                (
                    &local.content,
                    signatures.map(|signature| signature.0).collect(),
                )
            });
            let close = remote.chain(local).find_map(|(content, htlc_signatures)| {
                let commitment = context.build_commitment(content).ok()?;
                (commitment.txid == spend.txid).then(|| Close {
                    content: content.clone(),
                    commitment,
                    htlc_signatures,
                })
            });
            let close = close.expect("an honest device has signed each commitment");
            self.closes.insert(spend.txid, Rc::new(close));
        }
        Some((self.closes[&spend.txid].clone(), spend.height))
    }

    pub(super) fn find_confirmed_spend(&self, outpoint: OutPoint) -> Option<TransactionReport> {
        (self.simulation.ledger.get_spend(&outpoint)).filter(|spend| spend.height.is_some())
    }

    /// Has a miner confirm a commitment, and the peer claim HTLCs on it. Some blocks later, the node
    /// and the peer carry on as if the channel were open.
    pub(super) fn confirm_commitment(&mut self, slot: Slot) -> ActionResult {
        let has_offer = self.draw_htlc(slot, Side::Local).is_ok();
        let slot = match has_offer || self.simulation.draw_bool(0.4) {
            true => slot,
            false => get_other_slot(slot),
        };
        require_item((!self.confirmed_points.contains_key(&slot)).then_some(()))?;
        let transaction = self.draw_signed_commitment(slot)?;
        self.mine_transactions(&[transaction]);
        (self.simulation).count_event("closes/confirmed for the adversary");
        self.mine_peer_transactions();
        self.follow_up = Some((Self::fail_after_close, slot));
        self.wait_for_blocks(slot)
    }

    fn fail_after_close(&mut self, slot: Slot) -> ActionResult {
        if let Ok(live) = self.draw_htlc(slot, Side::Local)
            && self.simulation.draw_bool(0.6)
        {
            let htlc_id = live.htlc.id;
            self.receive_updates(slot, vec![Update::Fail { htlc_id }])?;
        }
        self.fail_back(get_other_slot(slot))
    }

    /// Puts a commitment into the mempool, where the peer usually pins it.
    pub(super) fn broadcast_commitment(&mut self, slot: Slot) -> ActionResult {
        require_item(self.find_close(slot).is_none().then_some(()))?;
        let transaction = self.draw_signed_commitment(slot)?;
        if find_shared_anchor(&transaction).is_some() {
            return self.pin_shared_anchor(transaction);
        }
        self.broadcast_transaction(transaction)?;
        if self.simulation.draw_bool(0.7) {
            self.pin_commitment(slot)?;
        }
        Ok(())
    }

    pub(super) fn broadcast_transaction(&self, transaction: Transaction) -> ActionResult {
        (self.simulation.ledger.submit(&[transaction])).map_err(ScriptError::from_reason)
    }

    /// Mines a block that has `transactions`, which must be valid, and nothing of the mempool.
    pub(super) fn mine_transactions(&mut self, transactions: &[Transaction]) {
        let simulation = &self.simulation;
        if simulation.ledger.get_mempool_size() > 0 {
            simulation.funds.record_contest();
        }
        let result = simulation.ledger.mine_transactions(transactions).map(drop);
        simulation.record_result(
            result.map_err(|rejection| Property::Execution.build_violation(rejection)),
        );
        self.record_closes();
    }

    pub(super) fn draw_signed_commitment(
        &mut self,
        slot: Slot,
    ) -> Result<Transaction, ScriptError> {
        if self.simulation.draw_bool(0.5) {
            return self.draw_local_commitment(slot);
        }
        let revoked_count = self.count_peer_revocations(slot);
        let is_breach = revoked_count > 0 && !self.is_scripted && self.simulation.draw_bool(0.3);
        let commitments = self.channels[slot as usize - 1].peer.commitments.iter();
        let candidates =
            commitments.filter(|signed| (signed.content.number < revoked_count) == is_breach);
        let signed = require_item(self.simulation.draw_item(&Vec::from_iter(candidates)))?;
        Ok(signed.transaction.clone())
    }

    /// Has each unrevoked commitment of ours signed, usually two, and returns one, usually the older.
    fn draw_local_commitment(&mut self, slot: Slot) -> Result<Transaction, ScriptError> {
        if self.simulation.draw_bool(0.8) {
            self.hold_next_commitment(slot).ok();
        }
        let state = self.node.get_state(slot)?;
        self.node.targets = self.shuffle_honest_voters();
        let held = (state.revoked_count..).map_while(|number| state.get_local_commitment(number));
        let signed = Vec::from_iter(held.filter_map(|commitment| self.sign_close(commitment).ok()));
        let chosen = match self.simulation.draw_bool(0.75) {
            true => signed.first(),
            false => signed.last(),
        };
        require_item(chosen.cloned())
    }

    /// Returns the number of the peer's secrets in steps that have a quorum of votes.
    pub(super) fn count_peer_revocations(&self, slot: Slot) -> u64 {
        let state = self.simulation.checker.borrow().get_state(slot).ok();
        (state.and_then(|state| Some(state.channel.as_ref()?.history.count))).unwrap_or(0)
    }
}

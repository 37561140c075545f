//! A bound on the fee of each transaction that no deadline makes urgent.

use bitcoin::{ScriptBuf, Transaction};

use super::{Chain, ChannelKey, Model};
use crate::{Property, Violation};

/// No claim pays more than the estimate this long before the expiry of its channel's first HTLC.
const ESCALATION_BLOCKS: u32 = 26;
/// Each replacement adds at least 1 sat/vB, and several resolvers can replace each other's claims.
const REPLACEMENT_MARGIN_SAT_PER_VB: u64 = 8;

impl Model {
    /// Requires that `transaction` of ours, if `chain` has it and it was not urgent, pays at most twice
    /// `peak_sat_per_vb` and a margin for itself and the parents that it may have waited with.
    pub fn check_fee(
        &self,
        chain: &Chain,
        transaction: &Transaction,
        own_scripts: &[ScriptBuf],
        peak_sat_per_vb: u64,
    ) -> Result<(), Violation> {
        let txid = transaction.compute_txid();
        let Some(height) = chain.get_height(txid) else {
            return Ok(());
        };
        let channel = self.find_incoming_channel(chain, transaction, own_scripts, 2);
        let is_close = self
            .find_incoming_channel(chain, transaction, own_scripts, 0)
            .is_some();
        let (mut input_sat, mut vsize) = (0, transaction.vsize());
        for outpoint in transaction.input.iter().map(|input| input.previous_output) {
            input_sat += chain
                .get_output(outpoint)
                .map_or(0, |output| output.value.to_sat());
            let is_waiting = chain.get_height(outpoint.txid) >= Some(height.saturating_sub(3));
            let parent = chain.get_transaction(outpoint.txid).filter(|_| is_waiting);
            vsize += parent.map_or(0, Transaction::vsize);
        }
        let output_sat: u64 = transaction
            .output
            .iter()
            .map(|output| output.value.to_sat())
            .sum();
        let fee_sat = input_sat.saturating_sub(output_sat);
        let max_fee_sat = vsize as u64 * (2 * peak_sat_per_vb + REPLACEMENT_MARGIN_SAT_PER_VB);
        Property::Deadline.require(
            fee_sat <= max_fee_sat || is_close || channel.is_some_and(|key| self.has_deadline(key, height)),
            format_args!("{txid} had no near deadline, and paid {fee_sat} sat, expected at most {max_fee_sat}"),
        )
    }

    /// Tells whether a claim of the channel `key` can have been urgent at `height`.
    fn has_deadline(&self, key: ChannelKey, height: u32) -> bool {
        let htlcs = self
            .htlcs
            .iter()
            .filter(|htlc| htlc.channel == key && !htlc.is_ended);
        let circuits = self
            .forwards
            .iter()
            .filter(|forward| forward.outgoing == key);
        self.channels[&key].is_breached
            || (htlcs.map(|htlc| htlc.terms.expiry))
                .chain(circuits.map(|forward| forward.expiry))
                .any(|expiry| expiry <= height + ESCALATION_BLOCKS)
    }
}

//! Decides from the voter's own ledger view when a channel needs its history no longer.

use bitcoin::{OutPoint, Script, Transaction};
use lnquorum_channel::{ANCHOR_SAT, OutputKind, Side};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Channel, SlotState};

/// BOLT 5's depth for an irrevocable resolution. A deletion cannot be undone after a
/// reorganization, so it does not rely on the manifest's smaller `confirmation_depth`.
pub const IRREVOCABLE_DEPTH: u32 = 100;

/// Tells whether the funding output is spent at depth, and nothing is left to punish.
pub(super) fn is_resolved(
    state: &SlotState,
    ledger: &dyn LedgerView,
    confirmation_depth: u32,
    wallet_script: &Script,
) -> bool {
    let Some(channel) = &state.channel else {
        return false;
    };
    let view = FinalView {
        ledger,
        depth: confirmation_depth.max(IRREVOCABLE_DEPTH),
        wallet_script,
    };
    let Some(closing) = view.get_spend(channel.parameters().funding_outpoint) else {
        return false;
    };
    let context = &channel.setup.context;
    let is_ours = |number| {
        let local = state.get_local_commitment(number);
        local
            .and_then(|local| context.build_commitment(&local.content).ok())
            .is_some_and(|commitment| commitment.txid == closing.compute_txid())
    };
    match context.extract_commitment_number(&closing) {
        None => true,
        Some(number) if is_ours(number) => true,
        Some(number) if number < channel.history.count => view.is_breach_settled(&closing),
        Some(number) => view.is_beyond_penalty(channel, &closing, number),
    }
}

/// The transactions that have at least `depth` confirmations.
struct FinalView<'a> {
    ledger: &'a dyn LedgerView,
    depth: u32,
    wallet_script: &'a Script,
}

impl FinalView<'_> {
    fn get_spend(&self, outpoint: OutPoint) -> Option<std::sync::Arc<Transaction>> {
        let spend = self.ledger.get_spend(&outpoint)?;
        (spend.depth >= self.depth).then_some(spend.transaction)
    }

    /// Tells whether a later revocation of the peer's unrevoked `commitment` would leave nothing to
    /// punish. Steps go on after a commitment has confirmed, and one that revokes it releases its
    /// HTLCs. So the contest delay must have passed for the commitment and the spend of each HTLC.
    fn is_beyond_penalty(&self, channel: &Channel, commitment: &Transaction, number: u64) -> bool {
        let delay_blocks = channel.parameters().get_contest_delay(Side::Remote);
        let view = FinalView {
            depth: self.depth.max(delay_blocks.into()),
            ..*self
        };
        if (view.get_spend(channel.parameters().funding_outpoint)).is_none() {
            return false;
        }
        let point =
            (channel.get_remote_commitment(number)).map(|content| content.per_commitment_point);
        let txid = commitment.compute_txid();
        // Without candidates, every HTLC output is unknown.
        (channel.setup.context)
            .classify_outputs(commitment, Side::Remote, point, &[])
            .is_ok_and(|kinds| {
                (0..)
                    .zip(kinds)
                    .filter(|(_, kind)| *kind == OutputKind::Unknown)
                    .all(|(vout, _)| view.get_spend(OutPoint { txid, vout }).is_some())
            })
    }

    /// Tells whether every output of a revoked `commitment` but the anchors is spent, and so is
    /// every output that may be a second-level one.
    fn is_breach_settled(&self, commitment: &Transaction) -> bool {
        let txid = commitment.compute_txid();
        (0..)
            .zip(&commitment.output)
            .filter(|(_, output)| output.value.to_sat() > ANCHOR_SAT)
            .all(|(vout, _)| self.is_output_settled(OutPoint { txid, vout }))
    }

    /// A second-level output has the index of its input, because of `SIGHASH_SINGLE`.
    fn is_output_settled(&self, outpoint: OutPoint) -> bool {
        let Some(spender) = self.get_spend(outpoint) else {
            return false;
        };
        let mut pairs = (0..).zip(spender.input.iter().zip(&spender.output));
        match pairs.find(|(_, (input, _))| input.previous_output == outpoint) {
            Some((vout, (_, output))) if output.script_pubkey != *self.wallet_script => self
                .get_spend(OutPoint::new(spender.compute_txid(), vout))
                .is_some(),
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::Arc;

    use bitcoin::{Amount, ScriptBuf, TxIn, TxOut, absolute, transaction};
    use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend};

    use super::*;

    #[derive(Default)]
    struct Spends(HashMap<OutPoint, ConfirmedSpend>);

    impl LedgerView for Spends {
        fn get_height(&self) -> Option<u32> {
            None
        }

        fn get_unspent_output(&self, _: &OutPoint) -> Option<ConfirmedOutput> {
            None
        }

        fn get_spend(&self, outpoint: &OutPoint) -> Option<ConfirmedSpend> {
            self.0.get(outpoint).cloned()
        }
    }

    impl Spends {
        fn confirm_spend(&mut self, outpoint: OutPoint, script: &Script, depth: u32) -> OutPoint {
            let transaction = Arc::new(build_transaction(outpoint, script, &[1_000]));
            let output = OutPoint::new(transaction.compute_txid(), 0);
            self.0
                .insert(outpoint, ConfirmedSpend { transaction, depth });
            output
        }
    }

    fn build_transaction(
        previous_output: OutPoint,
        script: &Script,
        values_sat: &[u64],
    ) -> Transaction {
        let build_output = |value_sat: &u64| TxOut {
            value: Amount::from_sat(*value_sat),
            script_pubkey: script.into(),
        };
        Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn {
                previous_output,
                ..TxIn::default()
            }],
            output: values_sat.iter().map(build_output).collect(),
        }
    }

    #[test]
    fn breach_is_settled_only_after_the_second_level_penalty_is_at_depth() {
        let (wallet, other) = (ScriptBuf::from(vec![1]), ScriptBuf::from(vec![2]));
        let commitment = build_transaction(OutPoint::null(), &other, &[ANCHOR_SAT, 2_000, 9_000]);
        let is_settled = |ledger: &Spends| {
            let view = FinalView {
                ledger,
                depth: 100,
                wallet_script: &wallet,
            };
            view.is_breach_settled(&commitment)
        };
        let (mut ledger, txid) = (Spends::default(), commitment.compute_txid());
        ledger.confirm_spend(OutPoint::new(txid, 2), &wallet, 100);
        assert!(!is_settled(&ledger));
        let second_level = ledger.confirm_spend(OutPoint::new(txid, 1), &other, 100);
        assert!(!is_settled(&ledger));
        ledger.confirm_spend(second_level, &wallet, 99);
        assert!(!is_settled(&ledger));
        ledger.confirm_spend(second_level, &wallet, 100);
        assert!(is_settled(&ledger));
    }
}

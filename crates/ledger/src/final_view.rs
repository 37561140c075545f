//! Decides from the ledger alone whether a breach has anything left to punish. Voters delete a
//! history, and resolvers stop asking for it, by this one rule.

use std::sync::Arc;

use bitcoin::{OutPoint, Script, Transaction};
use lnquorum_channel::ANCHOR_SAT;

use crate::LedgerView;

/// The transactions that have at least `depth` confirmations.
#[derive(Clone, Copy)]
pub struct FinalView<'a> {
    /// The whole view.
    pub ledger: &'a dyn LedgerView,
    /// The least number of confirmations.
    pub depth: u32,
    /// The script that our claims pay.
    pub wallet_script: &'a Script,
}

impl FinalView<'_> {
    /// Returns the transaction that spends `outpoint`.
    pub fn get_spend(&self, outpoint: OutPoint) -> Option<Arc<Transaction>> {
        let spend = self.ledger.get_spend(&outpoint).into_found()?;
        (spend.depth >= self.depth).then_some(spend.transaction)
    }

    /// Tells whether every output of a revoked `commitment` but the anchors is spent, and so is
    /// every output that may be a second-level one.
    pub fn is_breach_settled(&self, commitment: &Transaction) -> bool {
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

    use bitcoin::{Amount, ScriptBuf, TxIn, TxOut, absolute, transaction};
    use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, Lookup};

    use super::*;

    #[derive(Default)]
    struct Spends(HashMap<OutPoint, ConfirmedSpend>);

    impl LedgerView for Spends {
        fn get_height(&self) -> Option<u32> {
            None
        }

        fn get_unspent_output(&self, _: &OutPoint) -> Lookup<ConfirmedOutput> {
            Lookup::Unknown
        }

        fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
            Lookup::from_complete(self.0.get(outpoint).cloned())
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

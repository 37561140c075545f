//! The attackers' own transactions, and a ledger whose blocks take only high feerates.

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, opcodes::OP_TRUE};
use lnquorum_protocol::spend::Account;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;

use super::testbed::{INCOMING_EXPIRY, Testbed};
use super::watchtower_attacks::INCOMING_CLOSE_HEIGHT;

/// Builds an output of `value_sat` that anyone can spend.
pub fn build_keyless_output(value_sat: u64) -> TxOut {
    TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: ScriptBuf::from(vec![OP_TRUE.to_u8()]).to_p2wsh(),
    }
}

pub fn build_keyless_input(previous_output: OutPoint) -> TxIn {
    TxIn {
        previous_output,
        witness: Witness::from_slice(&[[OP_TRUE.to_u8()]]),
        ..TxIn::default()
    }
}

impl Testbed {
    pub fn confirm_output(&mut self, output: TxOut) -> OutPoint {
        let outpoints = self.runtime.block_on(self.ledger.fund(&[output]));
        self.mine(1);
        outpoints.unwrap()[0]
    }

    /// Returns whether the mempool accepts `transaction`.
    pub fn broadcast_transaction(&self, transaction: &Transaction) -> bool {
        let result = self.ledger.get_rpc().send_transaction(transaction);
        self.runtime.block_on(result).is_ok()
    }

    /// Sets the lowest feerate that is mined, and its estimate. The mempool accepts 1 sat/vB.
    pub fn set_feerate(&self, mining_sat_per_vb: u64) {
        let behavior = Behavior {
            mining_sat_per_vb,
            ..Behavior::default()
        };
        (self.runtime.block_on(self.ledger.set_behavior(&behavior))).unwrap();
    }

    /// Like [`Self::set_feerate`], with the same estimate for every target.
    pub fn set_flat_feerate(&self, sat_per_vb: u32) {
        let behavior = Behavior::from_flat_feerate(sat_per_vb);
        (self.runtime.block_on(self.ledger.set_behavior(&behavior))).unwrap();
    }

    /// Returns the confirmed balances of the wallet and the fee reserve.
    pub fn get_balances_sat(&self) -> [u64; 2] {
        let [wallet_sat, reserve_sat @ ..] = Account::ALL.map(|account| {
            let balance = (self.ledger).get_balance(self.node.cluster.get_script(account));
            self.runtime.block_on(balance).unwrap().to_sat()
        });
        [wallet_sat, reserve_sat.iter().sum()]
    }

    /// Waits until the watchtower has done all that it can at the tip.
    pub fn wait_for_watchtower_pass(&mut self) {
        self.wait_for_watchtower(|_| false);
    }

    /// Gives the watchtower one block for the commitment and one for its claims, and then lets the
    /// incoming HTLC expire. Meanwhile blocks take `mining_sat_per_vb`.
    pub fn run_watchtower_until_expiry(&mut self, mining_sat_per_vb: u64) {
        self.set_feerate(mining_sat_per_vb);
        self.mine_to_height(INCOMING_CLOSE_HEIGHT);
        self.cluster.start(Process::Watchtower).unwrap();
        for _ in 0..2 {
            self.wait_for_watchtower_pass();
            self.mine(1);
        }
        self.mine_to_height(INCOMING_EXPIRY);
        self.set_feerate(1);
    }

    /// Resolves all channels, and requires that the operator has lost at most `max_fee_sat` in fees.
    #[track_caller]
    pub fn assert_only_fees_are_lost(&mut self, max_fee_sat: u64) {
        self.operator_sat -= max_fee_sat;
        let outcome = self.resolve_channels();
        assert!(outcome.find_loss().is_none(), "{outcome:?}");
    }
}

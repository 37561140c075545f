//! A withdrawal of a part of the fee reserve, which takes two transactions.

use bitcoin::{OutPoint, Txid};

use super::{Account, WalletInput, compute_wallet_spend_weight};
use crate::{Cluster, Withdrawal, WithdrawalPart};

impl Withdrawal {
    /// Returns [`WithdrawalPart::build_transfer`] of `part`, unless the recipient is an account of `cluster`.
    pub fn find_transfer(
        &self,
        part: &WithdrawalPart,
        cluster: &Cluster,
    ) -> Option<WithdrawalPart> {
        let is_external = (Account::ALL.iter())
            .all(|account| *cluster.get_script(*account) != self.script_pubkey);
        part.build_transfer().filter(|_| is_external)
    }
}

impl WithdrawalPart {
    /// Returns an upper bound on the weight of the transaction, and of its payout if it can have one.
    pub fn compute_total_weight(&self) -> u64 {
        let has_payout = self.account == Account::FeeReserve && self.amount_sat.is_some();
        self.compute_weight() + compute_wallet_spend_weight(1, 2) * u64::from(has_payout)
    }

    /// If this part returns change to the fee reserve, returns its transfer: the transaction that pays
    /// the amount and the payout's fee to the wallet. A recipient could pin a direct payment, and with
    /// it the change that backs forwards. The wallet spends an output 0 only once it is confirmed.
    pub fn build_transfer(&self) -> Option<Self> {
        let amount_sat = self
            .amount_sat
            .filter(|_| self.account == Account::FeeReserve)?;
        let max_fee_sat = (u128::from(self.max_fee_sat) * u128::from(self.compute_weight())
            / u128::from(self.compute_total_weight())) as u64;
        Some(Self {
            amount_sat: Some(amount_sat.saturating_add(self.max_fee_sat - max_fee_sat)),
            max_fee_sat,
            ..self.clone()
        })
    }

    /// Returns the payout: the transaction that pays the recipient from the transfer `transfer_txid`.
    pub fn build_payout(&self, transfer_txid: Txid) -> Option<Self> {
        let transfer = self.build_transfer()?;
        Some(Self {
            account: Account::Wallet,
            inputs: vec![WalletInput {
                outpoint: OutPoint::new(transfer_txid, 0),
                value_sat: transfer.amount_sat?,
            }],
            amount_sat: self.amount_sat,
            max_fee_sat: self.max_fee_sat - transfer.max_fee_sat,
        })
    }
}

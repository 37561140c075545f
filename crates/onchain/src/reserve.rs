//! The watchtower's use of the fee reserve.

use std::collections::BTreeSet;
use std::sync::Arc;

use lnquorum_ledger::{Follower, LedgerView};
use tokio::sync::Mutex;

use crate::OnChainError;
use crate::coins::Coins;
use crate::mempool::{find_entry, find_spenders};

/// The outputs of the fee reserve, and what anchor spends may still take from them.
pub(super) struct FeeReserve {
    pub coins: Arc<Coins>,
    follower: Follower,
    /// A height, and the balance less the fees of the mempool's and this process's transactions.
    balance: Mutex<Option<(u32, u64)>>,
}

impl FeeReserve {
    pub fn new(coins: Arc<Coins>, follower: Follower) -> Self {
        Self {
            coins,
            follower,
            balance: Mutex::default(),
        }
    }

    /// Deducts the `fee_sat` of an anchor spend, unless that leaves less than `floor_sat`.
    ///
    /// A hostile node can report forwards that no device has signed, and they are indistinguishable
    /// from real ones. Their anchor spends gain nothing, so they must not empty the reserve.
    pub async fn charge_anchor(
        &self,
        height: u32,
        fee_sat: u64,
        floor_sat: u64,
    ) -> Result<(), OnChainError> {
        let mut balance = self.balance.lock().await;
        let balance_sat = match &mut *balance {
            Some((counted_height, balance_sat)) if *counted_height >= height => balance_sat,
            stale => {
                // Before the wallet scan ends the balance is a lower bound, which is not kept.
                let counted_height = if self.follower.is_balance_known() {
                    height
                } else {
                    0
                };
                &mut stale
                    .insert((counted_height, self.read_balance_sat().await))
                    .1
            }
        };
        let required_sat = floor_sat.saturating_add(fee_sat);
        if *balance_sat < required_sat {
            return Err(OnChainError::InsufficientFunds { required_sat });
        }
        *balance_sat -= fee_sat;
        Ok(())
    }

    /// Reverts [`Self::charge_anchor`] for a transaction that was not broadcast.
    pub async fn refund_anchor(&self, height: u32, fee_sat: u64) {
        if let Some((counted_height, balance_sat)) = &mut *self.balance.lock().await
            && *counted_height == height
        {
            *balance_sat += fee_sat;
        }
    }

    async fn read_balance_sat(&self) -> u64 {
        let (rpc, outputs) = (self.follower.get_rpc(), self.coins.list_outputs());
        let outpoints = Vec::from_iter(outputs.iter().map(|(outpoint, _)| *outpoint));
        let spenders = find_spenders(rpc, &outpoints).await;
        let mut balance_sat: u64 = outputs.iter().map(|(_, value)| value.to_sat()).sum();
        for txid in BTreeSet::from_iter(spenders.into_iter().flatten()) {
            if let Some(entry) = find_entry(rpc, Some(txid)).await {
                balance_sat = balance_sat.saturating_sub(entry.fees.descendant.to_sat());
            }
        }
        balance_sat
    }
}

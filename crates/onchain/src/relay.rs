//! Repeated announcements of claims. bitcoind announces a transaction once, and miners may have lost it.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_protocol::spend::Account;
use parking_lot::Mutex;

use crate::broadcast::Broadcaster;
use crate::mempool::{find_spenders, find_transaction};

const RELAY_INTERVAL_BLOCKS: u32 = 6;

/// The height of each announcement within the last [`RELAY_INTERVAL_BLOCKS`].
#[derive(Default)]
pub(super) struct RelayHeights(Mutex<BTreeMap<Txid, u32>>);

impl RelayHeights {
    /// Records an announcement of `txid` at `height`, unless it has a recent one.
    fn try_record_relay(&self, txid: Txid, height: u32) -> bool {
        let is_recent = |relay_height: &u32| relay_height + RELAY_INTERVAL_BLOCKS > height;
        let mut heights = self.0.lock();
        if heights.get(&txid).is_some_and(is_recent) {
            return false;
        }
        heights.retain(|_, relay_height| is_recent(relay_height));
        heights.insert(txid, height);
        true
    }
}

impl Broadcaster<'_> {
    /// Submits `txid`, which has waited in the mempool since `entry_height`, again if that is due.
    /// A claim of the peer is left alone. `is_close` tells that `txid` spends the funding output; our
    /// children, which pay for it, then follow it.
    pub async fn repeat_relay(&self, txid: Txid, entry_height: u32, is_close: bool) {
        if self.height.saturating_sub(entry_height) < RELAY_INTERVAL_BLOCKS {
            return;
        }
        let relayed = self.relay_transaction(txid, is_close).await;
        if let Some(close) = relayed.filter(|_| is_close) {
            let vouts = 0..close.output.len() as u32;
            let outpoints = Vec::from_iter(vouts.map(|vout| OutPoint { txid, vout }));
            for child in find_spenders(self.rpc, &outpoints)
                .await
                .into_iter()
                .flatten()
            {
                self.relay_transaction(child, false).await;
            }
        }
    }

    /// Returns the transaction `txid` if it was due, and has been submitted.
    async fn relay_transaction(&self, txid: Txid, is_close: bool) -> Option<Transaction> {
        if !(self.fee_estimator.relay_heights).try_record_relay(txid, self.height) {
            return None;
        }
        let transaction = (find_transaction(self.rpc, txid).await)
            .filter(|transaction| is_close || self.involves_account(transaction))?;
        if let Err(error) = self.rpc.send_transaction(&transaction).await {
            tracing::debug!(%txid, %error, "cannot announce a transaction again");
        }
        Some(transaction)
    }

    /// Tells whether `transaction` pays or spends the wallet or the reserve, as each claim of ours does.
    fn involves_account(&self, transaction: &Transaction) -> bool {
        Account::ALL.into_iter().any(|account| {
            let coins = self.wallet.get_coins(account);
            (transaction.output.iter()).any(|output| output.script_pubkey == coins.script)
                || !coins.list_inputs_of(transaction).is_empty()
        })
    }
}

//! Repeated announcements of claims. bitcoind announces a transaction once, and miners may have lost it.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use lnquorum_protocol::spend::Account;
use parking_lot::Mutex;

use crate::broadcast::Broadcaster;
use crate::mempool::find_transaction;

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
    /// A claim of the peer is left alone; `is_close` tells that `txid` spends the funding output.
    pub async fn repeat_relay(&self, txid: Txid, entry_height: u32, is_close: bool) {
        if self.height.saturating_sub(entry_height) >= RELAY_INTERVAL_BLOCKS
            && (self.fee_estimator.relay_heights).try_record_relay(txid, self.height)
            && let Some(transaction) = find_transaction(self.rpc, txid).await
            && (is_close || self.involves_account(&transaction))
            && let Err(error) = self.rpc.send_transaction(&transaction).await
        {
            tracing::debug!(%txid, %error, "cannot announce a transaction again");
        }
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

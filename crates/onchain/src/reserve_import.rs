//! Finds fee inputs while the wallet scan runs or fails, which can outlast a deadline. The voters
//! name the outputs of all accounts, and this process's own ledger verifies them.

use std::time::Duration;

use futures::future::join_all;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::VoterIndex;
use lnquorum_protocol::ledger::MAX_LISTED_OUTPUT_COUNT;
use lnquorum_protocol::spend::Account;

use crate::scheduler::Scheduler;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

impl Scheduler {
    /// Imports the outputs whenever the view may lack some. No voter delays the answer of another.
    pub async fn import_reserve_outputs(&self) {
        let voters = 0..self.backend.get_cluster().voters().len() as VoterIndex;
        join_all(Vec::from_iter(
            voters.map(|voter| self.poll_reserve_outputs(voter)),
        ))
        .await;
    }

    async fn poll_reserve_outputs(&self, voter: VoterIndex) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if !self.chain_tracker.is_balance_known() {
                let mut outputs = self.backend.list_reserve_outputs(voter).await;
                outputs.truncate(Account::ALL.len() * MAX_LISTED_OUTPUT_COUNT);
                let outpoints = Vec::from_iter(outputs.iter().map(|output| output.outpoint));
                self.chain_tracker.import_wallet_outputs(&outpoints).await;
            }
        }
    }
}

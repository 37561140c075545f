//! The deposit to a local cluster's fee reserve.

use bitcoin::{Amount, TxOut};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;

use crate::ledger::LedgerClient;

/// Twice the limit is deposited, so that forwards continue after the watchtower has paid a fee.
const OUTPUT_COUNT: u64 = 8;

/// Returns the outputs that fill the fee reserve of `cluster`.
pub fn build_reserve_outputs(cluster: &Cluster) -> Vec<TxOut> {
    let reserve_sat = cluster.manifest().settings.limits.fee_reserve_sat;
    let output = TxOut {
        value: Amount::from_sat((2 * reserve_sat).div_ceil(OUTPUT_COUNT)),
        script_pubkey: cluster.get_script(Account::FeeReserve).clone(),
    };
    vec![
        output;
        if reserve_sat == 0 {
            0
        } else {
            OUTPUT_COUNT as usize
        }
    ]
}

impl super::LocalCluster {
    /// Fills the fee reserve on a ledger that has just started, and mines one block.
    pub(super) fn fund_fee_reserve(&self) -> std::io::Result<()> {
        let deposit = async || -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
            let manifest = self.load_coordinator(lnquorum_setup::Name::Node)?.manifest;
            let outputs = build_reserve_outputs(&Cluster::new(manifest)?);
            if !outputs.is_empty() {
                let ledger = LedgerClient::new(&self.get_ledger_config())?;
                ledger.fund(&outputs).await?;
                ledger.mine(1).await?;
            }
            Ok(())
        };
        let run_deposit = || {
            let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
            runtime.block_on(deposit()).map_err(std::io::Error::other)
        };
        // The caller may be inside a runtime, which cannot start another.
        std::thread::scope(|scope| scope.spawn(run_deposit).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

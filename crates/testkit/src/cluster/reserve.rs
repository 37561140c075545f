//! The deposit to a local cluster's fee reserve.

use bitcoin::{Amount, TxOut};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::fee_outputs::FeeOutputPlan;
use lnquorum_protocol::spend::Account;

use crate::ledger::LedgerClient;

const POOL_OUTPUT_COUNT: u64 = 8;

/// Returns the fee outputs of the default plan for `cluster`. Anyone may pay them.
pub fn build_fee_outputs(cluster: &Cluster) -> Vec<TxOut> {
    let total_sat = cluster.manifest().settings.limits.fee_reserve_sat;
    let plan = FeeOutputPlan::default().scale_to_total(total_sat, &[]);
    let build_output = |value_sat| TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: cluster.get_script(Account::FeeOutput).clone(),
    };
    Vec::from_iter(
        plan.list_missing_values_sat(&[])
            .into_iter()
            .map(build_output),
    )
}

/// Returns a pool and [`build_fee_outputs`], which together have twice `fee_reserve_sat`.
pub fn build_reserve_outputs(cluster: &Cluster) -> Vec<TxOut> {
    let fee_outputs = build_fee_outputs(cluster);
    let pool_sat = 2 * cluster.manifest().settings.limits.fee_reserve_sat
        - fee_outputs
            .iter()
            .map(|output| output.value.to_sat())
            .sum::<u64>();
    let pool_output = TxOut {
        value: Amount::from_sat(pool_sat.div_ceil(POOL_OUTPUT_COUNT)),
        script_pubkey: cluster.get_script(Account::FeeReserve).clone(),
    };
    let pool_count = if pool_sat == 0 { 0 } else { POOL_OUTPUT_COUNT };
    [vec![pool_output; pool_count as usize], fee_outputs].concat()
}

impl super::LocalCluster {
    /// Fills the fee reserve on a ledger that has just started, and mines it to depth.
    pub(super) fn fund_fee_reserve(&self) -> std::io::Result<()> {
        let deposit = async || -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
            let manifest = self.load_coordinator(lnquorum_setup::Name::Node)?.manifest;
            let cluster = Cluster::new(manifest)?;
            let outputs = build_reserve_outputs(&cluster);
            if !outputs.is_empty() {
                let ledger = LedgerClient::new(&self.get_ledger_config())?;
                ledger.fund(&outputs).await?;
                ledger.mine(self.options.limits.confirmation_depth).await?;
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

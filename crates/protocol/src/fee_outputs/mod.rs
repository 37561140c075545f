//! Fee outputs: the part of the fee reserve that is split in advance, so that each HTLC can have
//! outputs of its own for its claim.

mod plan;
mod usage;

pub use self::plan::{Demand, FeeOutputPlan, MAX_PLANNED_OUTPUT_COUNT, OutputClass};
pub use self::usage::FeeReserveUsage;
use crate::Cluster;
use crate::ledger::LedgerView;
use crate::spend::{Account, WalletInput};

/// An output of [`Account::FeeOutput`] below this value is not a fee output.
pub const MIN_FEE_OUTPUT_SAT: u64 = 3_000;

/// Returns the unspent fee outputs with at least `min_depth` confirmations, whoever paid them, by outpoint.
pub fn list_fee_outputs(
    ledger: &dyn LedgerView,
    cluster: &Cluster,
    min_depth: u32,
) -> Vec<WalletInput> {
    (ledger.list_unspent_outputs(cluster.get_script(Account::FeeOutput)))
        .into_iter()
        .filter(|(input, depth)| input.value_sat >= MIN_FEE_OUTPUT_SAT && *depth >= min_depth)
        .map(|(input, _)| input)
        .collect()
}

//! What a watchtower has paid for maintenance in the last 144 blocks. It bounds the waste of a node
//! that keeps changing the plan, and of peers that keep closing channels.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter::Consensus;

const WINDOW_BLOCK_COUNT: u32 = 144;
/// The limit is the fee outputs' total divided by this.
const TOTAL_DIVISOR: u64 = 100;
/// The least limit. Without it, the last outputs of a withdrawn reserve could not be collected.
const MIN_LIMIT_SAT: u64 = 10_000;

/// The fees of this watchtower's transactions.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MaintenanceFees(Vec<Charge>);

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Charge {
    height: u32,
    inputs: Vec<Consensus<OutPoint>>,
    fee_sat: u64,
    /// The total at `height`. A collection lowers it, which must not exhaust the limit.
    total_sat: u64,
}

impl MaintenanceFees {
    /// Returns the most that a transaction may pay at `height`. `total_sat` is `fee_reserve_sat` or, if
    /// higher, the balance of the fee outputs and their change. A transaction with an input for which
    /// `is_unspent` holds has not confirmed, and the new one takes its place.
    pub fn compute_available_sat(
        &mut self,
        height: u32,
        total_sat: u64,
        is_unspent: impl Fn(&OutPoint) -> bool,
    ) -> u64 {
        (self.0).retain(|charge| height.saturating_sub(charge.height) < WINDOW_BLOCK_COUNT);
        let totals_sat = self.0.iter().map(|charge| charge.total_sat);
        let limit_sat = (totals_sat.fold(total_sat, u64::max) / TOTAL_DIVISOR).max(MIN_LIMIT_SAT);
        let paid =
            (self.0.iter()).filter(|charge| !charge.inputs.iter().any(|input| is_unspent(input)));
        limit_sat.saturating_sub(paid.map(|charge| charge.fee_sat).sum())
    }

    /// Records a transaction in place of its earlier versions.
    pub fn record_fee(
        &mut self,
        height: u32,
        inputs: BTreeSet<OutPoint>,
        fee_sat: u64,
        total_sat: u64,
    ) {
        self.0
            .retain(|charge| !charge.inputs.iter().any(|input| inputs.contains(&input.0)));
        self.0.push(Charge {
            height,
            inputs: inputs.into_iter().map(Consensus).collect(),
            fee_sat,
            total_sat,
        });
    }
}

//! When the fee of an HTLC's claim may exceed the estimate, by the deadlines in `docs/on-chain.md`.

use std::collections::BTreeMap;

use lnquorum_protocol::{Limits, Operation, Update};

/// Within this many blocks of its deadline, each missed block raises the feerate of a claim.
const ESCALATION_BLOCKS: u32 = 12;

/// By amount in sat, the lowest height at which an escalated claim of such an HTLC or circuit may confirm.
#[derive(Default)]
pub(crate) struct UrgentHeights(BTreeMap<u64, u32>);

impl UrgentHeights {
    /// Records the HTLCs and circuits of a step that has a vote.
    pub fn record_operations(&mut self, operations: &[Operation], limits: &Limits) {
        let gap_blocks = limits.min_expiry_gap_blocks;
        let mut record_deadline = |amount_msat: u64, deadline: u32| {
            // The commitment's deadline is earlier, and a reorganization can lower a claim's height.
            let margin_blocks = gap_blocks / 4 + ESCALATION_BLOCKS + limits.confirmation_depth;
            let height = self.0.entry(amount_msat / 1000).or_insert(u32::MAX);
            *height = deadline.saturating_sub(margin_blocks).min(*height);
        };
        for operation in operations {
            match operation {
                Operation::StoreLocalCommitment { updates, .. } => {
                    for (amount_msat, expiry) in updates.iter().filter_map(get_addition) {
                        record_deadline(amount_msat, expiry);
                    }
                }
                Operation::SignRemote { updates, .. } => {
                    for (amount_msat, expiry) in updates.iter().filter_map(get_addition) {
                        record_deadline(amount_msat, expiry.saturating_add(gap_blocks / 2));
                    }
                }
                Operation::RouteHtlc { circuit, .. } => record_deadline(
                    circuit.amount_msat,
                    circuit.cltv_expiry.saturating_add(gap_blocks / 2),
                ),
                _ => {}
            }
        }
    }

    /// Tells whether an escalated claim of an HTLC of `amount_sat` may confirm at `height`.
    pub fn is_urgent(&self, amount_sat: u64, height: Option<u32>) -> bool {
        self.0
            .get(&amount_sat)
            .is_some_and(|&first_height| height >= Some(first_height))
    }
}

fn get_addition<F>(update: &Update<F>) -> Option<(u64, u32)> {
    match *update {
        Update::Add {
            amount_msat,
            cltv_expiry,
            ..
        } => Some((amount_msat, cltv_expiry)),
        _ => None,
    }
}

//! Ledger views that lag, and that let a request on another slot run in the middle of a check.

use std::sync::Arc;

use bitcoin::{FeeRate, OutPoint, Script};
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::{Slot, VoterIndex};

use super::{ActionResult, Adversary};
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::ClusterKeys;

const BLOCK_INTERVAL_S: u64 = 600;

pub(super) struct VoterView<'a> {
    pub ledger: Ledger,
    /// The last block that the voter's bitcoind has received, if it receives no more.
    pub stalled_height: Option<u32>,
    /// Runs before each look-up, as another worker thread of the daemon can.
    pub on_lookup: &'a (dyn Fn() + Sync),
}

impl Adversary {
    /// Stalls the bitcoind of an honest voter, or lets a stalled one catch up. At most K-1 lag.
    pub(super) fn toggle_ledger_view(&mut self, _: Slot) -> ActionResult {
        let mut voters = self.shuffle_honest_voters();
        // A device is preferred, because its view also decides what it signs.
        voters[..2].sort_by_key(|&voter| !self.node.cluster.is_device(voter));
        self.toggle_ledger_view_of(voters[0]);
        Ok(())
    }

    pub(super) fn toggle_ledger_view_of(&mut self, voter: VoterIndex) {
        let simulation = &self.simulation;
        let heights = &mut self.links.borrow_mut().stalled_heights;
        if heights.remove(&voter).is_none() && heights.len() + 1 < simulation.plan.shape.0.into() {
            simulation.count_event("faults/stalled ledger views");
            heights.insert(voter, simulation.ledger.get_height());
        }
        self.install_ledger_view(voter, heights.get(&voter).copied());
    }

    /// Resumes the postponed steps while every honest voter's view is at `height`, as when their
    /// bitcoinds reindex. No voter then refuses a forward as expired, so other rules must stop it.
    pub(super) fn resume_steps_at_height(&mut self, height: u32, slot: Slot) {
        let voters = self.shuffle_honest_voters();
        let lagging = voters.iter().map(|&voter| (voter, height)).collect();
        let previous = std::mem::replace(&mut self.links.borrow_mut().stalled_heights, lagging);
        (voters.iter()).for_each(|&voter| self.install_ledger_view(voter, Some(height)));
        self.try_action(Self::resume_postponed_steps, slot);
        for voter in voters {
            self.install_ledger_view(voter, previous.get(&voter).copied());
        }
        self.links.borrow_mut().stalled_heights = previous;
    }

    fn install_ledger_view(&self, voter: VoterIndex, stalled_height: Option<u32>) {
        self.simulation.get_machine(voter).host.ledger = Arc::new(VoterView {
            ledger: self.simulation.ledger.clone(),
            stalled_height,
            on_lookup: &|| {},
        });
    }
}

impl VoterView<'_> {
    fn read_tip_height(&self) -> u32 {
        (self.on_lookup)();
        self.stalled_height.unwrap_or(self.ledger.get_height())
    }
}

impl LedgerView for VoterView<'_> {
    fn get_height(&self) -> Option<u32> {
        Some(self.read_tip_height())
    }

    /// A simulated block takes seconds, so the lag alone determines the tip's age.
    fn get_tip_time_s(&self) -> Option<u64> {
        let lag_blocks = self.ledger.get_height() - self.read_tip_height();
        Some(ClusterKeys::NOW_S - BLOCK_INTERVAL_S * u64::from(lag_blocks))
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        let tip_height = self.read_tip_height();
        Lookup::from_complete(
            self.ledger
                .get_transaction(outpoint.txid)
                .and_then(|report| {
                    let confirmed = ConfirmedOutput {
                        depth: tip_height.checked_sub(report.height?)? + 1,
                        output: report
                            .transaction
                            .output
                            .get(outpoint.vout as usize)?
                            .clone(),
                    };
                    self.get_spend(outpoint).is_absent().then_some(confirmed)
                }),
        )
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        let tip_height = self.read_tip_height();
        Lookup::from_complete(self.ledger.get_spend(outpoint).and_then(|report| {
            Some(ConfirmedSpend {
                depth: tip_height.checked_sub(report.height?)? + 1,
                transaction: Arc::new(report.transaction),
            })
        }))
    }

    fn get_fee_estimate(&self) -> Option<FeeRate> {
        self.ledger.get_fee_estimate()
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        self.ledger.get_balance_sat(script)
    }
}

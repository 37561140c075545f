//! Budgets that take another one's fee output, or that end while their HTLC needs them.

use lnquorum_channel::Side;
use lnquorum_protocol::{BudgetTarget, Slot};

use super::{ActionResult, Adversary, CHANNEL_SLOTS, get_other_slot, require_item};

impl Adversary {
    /// Requests one output for an HTLC of each channel, before different voters, and tries to admit both.
    pub(super) fn request_output_twice(&mut self, slot: Slot) -> ActionResult {
        let bound = CHANNEL_SLOTS.map(|slot| self.node.get_state(slot).ok());
        let budgets = bound.iter().flatten().flat_map(|state| &state.budgets);
        let mut outputs = Vec::from_iter(budgets.flat_map(|budget| budget.outputs.clone()));
        outputs.extend(self.node.list_free_outputs().first());
        let output = require_item(self.simulation.draw_item(&outputs))?;
        let mut requests = Vec::new();
        for slot in [slot, get_other_slot(slot)] {
            if self.draw_htlc(slot, Side::Remote).is_err() {
                self.add_incoming(slot)?;
            }
            let htlc_id = self.draw_htlc(slot, Side::Remote)?.htlc.id;
            self.choose_targets();
            let target = BudgetTarget::Incoming { htlc_id };
            requests.push((slot, self.node.request_budget(slot, target, vec![output])?));
            if self.simulation.draw_bool(0.5) {
                let (slot, id) = requests.remove(requests.len() - 1);
                self.node.admit_budget(slot, id).ok();
            }
        }
        self.node.targets = self.shuffle_honest_voters();
        for (slot, id) in requests {
            self.node.admit_budget(slot, id).ok();
        }
        Ok(())
    }

    /// Tries to end any budget of `slot`.
    pub(super) fn end_any_budget(&mut self, slot: Slot) -> ActionResult {
        let budget = require_item(
            self.simulation
                .draw_item(&self.node.get_state(slot)?.budgets),
        )?;
        self.choose_targets();
        self.node.end_budget(slot, budget.id)
    }
}

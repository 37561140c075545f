//! No fee output pays for two HTLCs.

use std::collections::BTreeMap;

use super::Checker;
use crate::{Property, Violation};

impl Checker {
    /// Requires that no two admitted budgets in the latest certified states name one output.
    pub(super) fn check_budgets(&self) -> Result<(), Violation> {
        let states = (self.slots.values()).filter_map(|history| Some(&history.certified.last()?.1));
        let budgets = (states.flat_map(|state| &state.budgets))
            .filter(|budget| budget.is_admitted && !budget.is_retirement());
        let mut owners = BTreeMap::new();
        for budget in budgets {
            for output in &budget.outputs {
                let other = owners.insert(output.outpoint, budget.id);
                Property::Balance.require(
                    other.is_none(),
                    format_args!(
                        "budget invariant: fee output {} is in two admitted budgets",
                        output.outpoint
                    ),
                )?;
            }
        }
        Ok(())
    }
}

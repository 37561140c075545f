//! The rules of openings and withdrawals.

use bitcoin::ScriptBuf;

use super::channels::count_outputs;
use super::{Chain, Model, Subject, require_answer};
use crate::{Property, Violation};

impl Model {
    /// `amount_sat` is `None` for a withdrawal of all outputs.
    pub fn add_withdrawal(&mut self, script: ScriptBuf, amount_sat: Option<u64>) {
        self.withdrawals_sat.insert(script, amount_sat);
    }

    pub(super) fn check_wallet(&self, chain: &Chain) -> Result<(), Violation> {
        for call in &self.calls {
            if let Subject::Opening { funding_sat } = call.subject {
                let failure = self.find_final_failure(&call.subject);
                require_answer(
                    count_outputs(chain, funding_sat) <= usize::from(failure.is_none()),
                    format_args!(
                        "the opening of {funding_sat} sat was funded twice, or after the failure {failure:?}"
                    ),
                )?;
            }
        }
        for (script, &amount_sat) in &self.withdrawals_sat {
            let paid_sat = chain.sum_received_sat(script);
            Property::Balance.require(
                paid_sat == 0 || amount_sat.is_none_or(|amount_sat| amount_sat == paid_sat),
                format_args!("a withdrawal of {amount_sat:?} sat paid {paid_sat}"),
            )?;
            let failure = self.find_final_failure(&Subject::Withdrawal(script.clone()));
            require_answer(
                paid_sat == 0 || failure.is_none(),
                format_args!("a withdrawal paid {paid_sat} sat after the failure {failure:?}"),
            )?;
        }
        Ok(())
    }

    /// Tells whether the withdrawal to `script` is confirmed in `chain`, or has failed for good.
    pub fn is_withdrawal_final(&self, chain: &Chain, script: &ScriptBuf) -> bool {
        let subject = Subject::Withdrawal(script.clone());
        let last_answer = self.list_calls(&subject).last().map(|call| &call.answer);
        self.find_final_failure(&subject).is_some()
            || (last_answer == Some(&super::Answer::Done) && chain.sum_received_sat(script) > 0)
    }

    pub(super) fn sum_withdrawals_sat(&self, chain: &Chain) -> i64 {
        let scripts = self.withdrawals_sat.keys();
        scripts
            .map(|script| chain.sum_received_sat(script) as i64)
            .sum()
    }
}

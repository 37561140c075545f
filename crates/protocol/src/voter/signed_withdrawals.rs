//! The withdrawals that a device has signed since its start.
//!
//! A signature has an honest signer, so none exists if all N devices deny theirs. A device signs no
//! withdrawal before its `proposed_at_s`, so its memory is complete for those proposed after its start.

use std::collections::BTreeSet;

use crate::spend::Purpose;
use crate::{Act, Rule, Violation};

#[derive(Default)]
pub(super) struct SignedWithdrawals {
    /// The Unix time of the last report that the voter needed after a start, suspend and clock jump.
    started_at_s: u64,
    /// Each entry takes the approval of K consoles.
    lock_times: BTreeSet<u32>,
}

impl SignedWithdrawals {
    pub fn record_start(&mut self, now_s: u64) {
        self.started_at_s = self.started_at_s.max(now_s);
    }

    /// Only a device checks `proposed_at_s`: a coordinator's estimate of the time can be a second behind.
    pub fn record_spend(&mut self, purpose: &Purpose, now_s: u64) -> Result<(), Violation> {
        if let Purpose::Withdrawal(approval) | Purpose::WithdrawalPayout { approval, .. } = purpose
            && let Act::Withdraw(withdrawal) = &approval.proposal.act
        {
            let proposed_at_s = withdrawal.proposed_at_s;
            Rule::Withdrawal.require_at_most("Unix time of the proposal", proposed_at_s, now_s)?;
            self.lock_times.insert(withdrawal.lock_time);
        }
        Ok(())
    }

    /// Returns `false` if that is uncertain, as it is while `now_s` shows a clock that is behind.
    pub fn is_unsigned(&self, lock_time: u32, proposed_at_s: u64, now_s: u64) -> bool {
        self.started_at_s < proposed_at_s
            && proposed_at_s <= now_s
            && !self.lock_times.contains(&lock_time)
    }
}

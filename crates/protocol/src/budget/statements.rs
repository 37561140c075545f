//! The voters' statements that admit and end a request, and the messages that carry them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::BudgetId;
use crate::{Cluster, Operation, Refusal, Slot, SlotReport, Statement, Vote};

/// The confirmations of a spend from which a request for the spent output can end. A view without
/// that spend is then too old for a statement.
pub const END_DEPTH: u32 = 100;

/// A voter's statement that a request's outputs exist, and that no other request has them.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AdmissionStatement(pub BudgetId);

impl Statement for AdmissionStatement {
    const TAG: &'static str = "lnquorum/budget-admission/v1";
}

/// A voter's statement that no watchtower can spend a request's outputs for it any more.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EndStatement(pub BudgetId);

impl Statement for EndStatement {
    const TAG: &'static str = "lnquorum/budget-end/v1";
}

/// An update quorum's statements on one request.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BudgetVotes {
    /// The request.
    pub id: BudgetId,
    /// The signatures, in voter order.
    pub votes: Vec<Vote>,
}

/// A statement, or why the voter withholds it. [`crate::Missing::get_slot`] of a "not yet" names the slot
/// of a conflicting request, or of the state that would show the budget as obsolete.
pub type BudgetVerdict = Result<Vote, Refusal>;

/// The content of [`crate::Request::GetBudgetStatements`]. Each list has at most
/// [`super::MAX_BUDGET_COUNT`] ids.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BudgetQuery {
    /// The slot that has the requests.
    pub slot: Slot,
    /// The sequence number of a certified state that has them.
    pub sequence: u64,
    /// The requests that need an [`AdmissionStatement`].
    pub admission_ids: Vec<BudgetId>,
    /// The requests that need an [`EndStatement`].
    pub end_ids: Vec<BudgetId>,
}

/// The response to a [`BudgetQuery`], in the order of its lists.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BudgetVerdicts {
    /// For [`BudgetQuery::admission_ids`].
    pub admissions: Vec<BudgetVerdict>,
    /// For [`BudgetQuery::end_ids`].
    pub ends: Vec<BudgetVerdict>,
}

/// What a voter has after it has recorded a channel's close. It then votes for no new forward or
/// admission on that channel, and signs no end of a budget that pays for it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CloseRecord {
    /// The channel's record, as [`crate::Request::GetRecord`] returns it.
    pub report: SlotReport,
    /// The slots whose certified states have an admitted outgoing budget for the channel, in slot order.
    /// The voter counts toward a quorum only once the same voter has returned their records too.
    pub incoming_slots: Vec<Slot>,
}

impl Cluster {
    /// Checks the statements of each `AdmitBudgets` and `EndBudgets` in `operations`, which
    /// [`crate::Transition::compute`] does not. Only the current roster's count, because a rotation drops
    /// the pending requests and a replaced voter's records.
    pub fn verify_budget_statements(&self, operations: &[Operation]) -> Result<(), Refusal> {
        let verify = |digest, votes| self.verify_quorum(&digest, votes, self.quorums().update);
        (operations.iter()).try_for_each(|operation| match operation {
            Operation::AdmitBudgets(items) => (items.iter()).try_for_each(|item| {
                verify(
                    self.hash_statement(&AdmissionStatement(item.id)),
                    &item.votes,
                )
            }),
            Operation::EndBudgets(items) => (items.iter()).try_for_each(|item| {
                verify(self.hash_statement(&EndStatement(item.id)), &item.votes)
            }),
            _ => Ok(()),
        })
    }
}

//! Budgets: the fee outputs that pay for one HTLC's claim in one channel.
//!
//! No fee output is in two admitted budgets that are still needed. A step requests a budget, an update
//! quorum states that no other request has its outputs, and a later step admits it. It stays in the
//! incoming channel's state until an update quorum states that it can end.

mod lifecycle;
mod sizing;
mod statements;

use std::fmt;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Htlc, borsh_adapter};
use lnquorum_crypto::Digest;

pub use sizing::*;
pub use statements::*;

use crate::transition::require_evidence;
use crate::{PaymentCircuit, Refusal, Rule, Slot, SlotState};

/// The most budgets and retirements in one state.
pub const MAX_BUDGET_COUNT: usize = 2048;

/// The most outputs of one retirement.
pub const MAX_RETIREMENT_OUTPUT_COUNT: usize = 32;

/// An output of the fee output account, as a request names it. Only a statement vouches for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FeeOutput {
    /// The output.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub outpoint: OutPoint,
    /// Its value.
    pub value_sat: u64,
}

/// The name of one request. It covers the slot, parent state, settings version and operations of the
/// requesting step, so a statement on a step that is never certified admits nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BudgetId(pub Digest);

impl fmt::Debug for BudgetId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.0[..8].iter()).try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// The content of [`crate::Operation::RequestBudget`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BudgetRequest {
    /// What the outputs are for.
    pub target: BudgetTarget,
    /// The outputs. No vote depends on whether they exist or are free.
    pub outputs: Vec<FeeOutput>,
}

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BudgetTarget {
    /// The claim of this incoming HTLC.
    Incoming {
        /// The peer's id for the HTLC.
        htlc_id: u64,
    },
    /// The timeout of the forward on the current circuit of this incoming HTLC.
    Outgoing {
        /// The peer's id for the incoming HTLC.
        htlc_id: u64,
    },
    /// A maintenance transaction. It is requested on [`crate::Limits::allowance_slot`].
    Retirement,
}

/// A request in a state: the budget of an HTLC, or a retirement. An HTLC can have several for one
/// purpose, because a request that lacks statements stays until it is obsolete.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Budget {
    /// What statements name.
    pub id: BudgetId,
    /// What the outputs pay for.
    pub purpose: BudgetPurpose,
    /// The outputs.
    pub outputs: Vec<FeeOutput>,
    /// That limit in the settings version of the requesting step.
    pub max_expiry_distance_blocks: u32,
    /// Whether a step has carried an update quorum's statements.
    pub is_admitted: bool,
}

/// What a [`Budget`] pays for. It repeats the incoming HTLC, which can leave the state first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BudgetPurpose {
    /// The close of the budget's own channel, and the claim of this HTLC.
    Incoming(Htlc),
    /// The close of the circuit's channel, and the timeout of this incoming HTLC's forward.
    Outgoing(Htlc, PaymentCircuit),
    /// A maintenance transaction.
    Retirement,
}

impl Budget {
    /// Returns the incoming HTLC, or `None` for a retirement.
    pub fn get_incoming_htlc(&self) -> Option<&Htlc> {
        match &self.purpose {
            BudgetPurpose::Incoming(htlc) | BudgetPurpose::Outgoing(htlc, _) => Some(htlc),
            BudgetPurpose::Retirement => None,
        }
    }

    /// Returns the circuit of an outgoing budget.
    pub fn get_circuit(&self) -> Option<PaymentCircuit> {
        match self.purpose {
            BudgetPurpose::Outgoing(_, circuit) => Some(circuit),
            BudgetPurpose::Incoming(_) | BudgetPurpose::Retirement => None,
        }
    }

    /// Returns the channel whose claims the budget pays for, if it is in the state of `slot`.
    pub fn get_paid_slot(&self, slot: Slot) -> Option<Slot> {
        match self.purpose {
            BudgetPurpose::Incoming(_) => Some(slot),
            BudgetPurpose::Outgoing(_, circuit) => Some(circuit.slot),
            BudgetPurpose::Retirement => None,
        }
    }

    /// Tells whether this is a retirement.
    pub fn is_retirement(&self) -> bool {
        self.purpose == BudgetPurpose::Retirement
    }

    /// Returns the total of the outputs.
    pub fn compute_value_sat(&self) -> u64 {
        compute_total_sat(&self.outputs)
    }
}

impl SlotState {
    /// Returns the request with `id`.
    pub fn find_budget(&self, id: BudgetId) -> Option<&Budget> {
        self.budgets.iter().find(|budget| budget.id == id)
    }

    /// Yields the admitted budgets of the incoming HTLC `htlc_id`: the outgoing ones for `circuit`, or the
    /// incoming ones if that is `None`.
    pub fn iter_admitted_budgets(
        &self,
        htlc_id: u64,
        circuit: Option<PaymentCircuit>,
    ) -> impl Iterator<Item = &Budget> {
        self.budgets.iter().filter(move |budget| {
            budget.is_admitted
                && budget.get_incoming_htlc().map(|htlc| htlc.id) == Some(htlc_id)
                && budget.get_circuit() == circuit
        })
    }

    /// Requires both budgets of the forward of the incoming HTLC `htlc_id` on `circuit`, of any value.
    pub(crate) fn check_admitted_budgets(
        &self,
        htlc_id: u64,
        circuit: PaymentCircuit,
    ) -> Result<(), Refusal> {
        let is_admitted = |circuit| {
            self.iter_admitted_budgets(htlc_id, circuit)
                .next()
                .is_some()
        };
        let are_admitted = is_admitted(None) && is_admitted(Some(circuit));
        require_evidence(Rule::FeeReserve, are_admitted, self.slot)
    }

    /// Requires that an incoming budget of that forward covers `share_sat`, and that every outgoing one does.
    /// A watchtower is only certain to read the outgoing budget that the offer's voters have seen, which
    /// can be any of them.
    pub(crate) fn check_budget_values(
        &self,
        htlc_id: u64,
        circuit: PaymentCircuit,
        share_sat: u64,
    ) -> Result<(), Refusal> {
        self.check_admitted_budgets(htlc_id, circuit)?;
        let is_sufficient = |budget: &Budget| covers_share(&budget.outputs, share_sat);
        Ok(Rule::FeeReserve.require(
            (self.iter_admitted_budgets(htlc_id, None)).any(is_sufficient)
                && (self.iter_admitted_budgets(htlc_id, Some(circuit))).all(is_sufficient),
            format_args!("two budgets for a share of {share_sat} sat"),
            "a smaller one, or one with too many outputs",
        )?)
    }
}

fn compute_total_sat(outputs: &[FeeOutput]) -> u64 {
    (outputs.iter()).fold(0, |total, output| total.saturating_add(output.value_sat))
}

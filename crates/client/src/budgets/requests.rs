//! Builds the operations that request budgets, and binds their outputs until the step is decided.

use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::{
    Budget, BudgetId, BudgetPurpose, BudgetRequest, BudgetTarget, Channel, FeeOutput,
    IncomingHtlcId, MAX_BUDGET_COUNT, Missing, Operation, PaymentCircuit, Refusal, Rule, Slot,
    SlotState, covers_share, needs_budget,
};

use super::{BudgetIndex, get_peer_id};
use crate::Client;
use crate::error::Result;
use crate::peer_rules::iter_added_htlcs;

/// The budgets that one incoming HTLC needs.
pub(super) struct BudgetNeed {
    pub htlc: Htlc,
    /// The forward that needs an outgoing budget, if there is one.
    pub circuit: Option<PaymentCircuit>,
    pub share_sat: u64,
}

/// Whether a selection respects the quota of the channel's peer.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum QuotaCheck {
    Apply,
    /// For an HTLC that is in flight already.
    Skip,
}

/// Requests for the step after `parent_sequence`. Their outputs are bound while it exists, and
/// afterwards if the step was logged.
pub(crate) struct ProposedRequests {
    client: Client,
    slot: Slot,
    parent_sequence: u64,
    requests: Vec<BudgetRequest>,
}

impl BudgetNeed {
    fn iter_purposes(&self) -> impl Iterator<Item = BudgetPurpose> {
        let outgoing = (self.circuit).map(|circuit| BudgetPurpose::Outgoing(self.htlc, circuit));
        [BudgetPurpose::Incoming(self.htlc)]
            .into_iter()
            .chain(outgoing)
    }

    /// Lists the purposes for which `state` has no sufficient budget that `is_counted`.
    fn list_unmet_purposes(
        &self,
        state: &SlotState,
        is_counted: impl Fn(&Budget) -> bool,
    ) -> Vec<BudgetPurpose> {
        let is_met = |purpose: &BudgetPurpose| {
            state.budgets.iter().any(|budget| {
                budget.purpose == *purpose
                    && covers_share(&budget.outputs, self.share_sat)
                    && is_counted(budget)
            })
        };
        Vec::from_iter(self.iter_purposes().filter(|purpose| !is_met(purpose)))
    }

    pub fn is_requested(&self, state: &SlotState) -> bool {
        self.list_unmet_purposes(state, |_| true).is_empty()
    }

    pub fn is_admitted(&self, state: &SlotState) -> bool {
        (self.list_unmet_purposes(state, |budget| budget.is_admitted)).is_empty()
    }
}

impl Client {
    /// Returns what the incoming `htlc` of `channel` needs for `circuit`, or as a received payment.
    pub(super) fn describe_need(
        &self,
        channel: &Channel,
        htlc: &Htlc,
        circuit: Option<PaymentCircuit>,
    ) -> BudgetNeed {
        let outgoing = circuit.and_then(|circuit| self.get_state(circuit.slot));
        let outgoing = outgoing.as_ref().and_then(|state| state.channel.as_ref());
        BudgetNeed {
            htlc: *htlc,
            circuit,
            share_sat: (self.get_settings().limits)
                .compute_budget_share_sat(channel, htlc, outgoing),
        }
    }

    /// Selects outputs for the budgets of `need` that `state` lacks, and binds nothing. It fails
    /// where the voters would withhold their statements.
    pub(super) fn select_budgets(
        &self,
        index: &mut BudgetIndex,
        state: &SlotState,
        need: &BudgetNeed,
        quota_check: QuotaCheck,
    ) -> Result<Vec<(BudgetPurpose, Vec<FeeOutput>)>, Refusal> {
        let purposes = need.list_unmet_purposes(state, |_| true);
        if purposes.is_empty() {
            return Ok(Vec::new());
        }
        let (settings, rule) = (self.get_settings(), Rule::FeeReserve);
        Rule::Suspended.require(
            !settings.suspended,
            "no new HTLC during a suspension",
            "a budget",
        )?;
        rule.require(!self.is_closing(state), "an open channel", "a close")?;
        let height = self.refresh_outputs(index).ok_or(Missing::Ledger)?;
        rule.require_within(
            "blocks until the incoming expiry",
            i64::from(need.htlc.cltv_expiry) - i64::from(height),
            0..=2 * i64::from(settings.limits.max_expiry_distance_blocks),
        )?;
        let requests = index.allocator.find_requests(state.slot);
        let count = requests.map_or(0, |requests| requests.iter_budgets().count());
        rule.require_at_most("budget count", count + purposes.len(), MAX_BUDGET_COUNT)?;
        let incoming_htlc_id = IncomingHtlcId {
            slot: state.slot,
            htlc_id: need.htlc.id,
        };
        let peer_id = get_peer_id(state).filter(|_| quota_check == QuotaCheck::Apply);
        let outputs = (index.allocator).select_budgets(
            incoming_htlc_id,
            peer_id.as_ref(),
            need.share_sat,
            purposes.len(),
        )?;
        Ok(purposes.into_iter().zip(outputs).collect())
    }

    /// Adds requests after each `RouteHtlc` in `operations` that needs budgets and gets outputs. A circuit
    /// without them is still valid, and [`Self::obtain_forward_backing`] repeats the selection.
    pub(super) fn add_circuit_requests(
        &self,
        parent: &SlotState,
        operations: &mut Vec<Operation>,
    ) -> Option<ProposedRequests> {
        let (channel, mut proposed) = (parent.channel.as_ref()?, None);
        let mut insertions = Vec::new();
        for (position, operation) in operations.iter().enumerate() {
            let &Operation::RouteHtlc { htlc_id, circuit } = operation else {
                continue;
            };
            let htlc = (channel
                .find_htlc(Side::Remote, htlc_id)
                .map(|live| live.htlc))
            .or_else(|| iter_added_htlcs(channel, operations).find(|htlc| htlc.id == htlc_id));
            if let Some(htlc) = htlc.filter(|_| needs_budget(circuit.amount_msat)) {
                let need = self.describe_need(channel, &htlc, Some(circuit));
                let proposed = proposed.get_or_insert_with(|| ProposedRequests::new(self, parent));
                let requests = proposed.add_need(parent, &need, QuotaCheck::Apply);
                insertions.push((position + 1, requests.unwrap_or_default()));
            }
        }
        for (position, requests) in insertions.into_iter().rev() {
            operations.splice(position..position, requests);
        }
        proposed
    }

    /// Appends to `operations` the requests for the parts that they hold; see [`Self::set_part_filter`].
    /// [`Self::request_allowance`] repeats the selection for one that gets no outputs.
    pub(super) fn add_part_requests(
        &self,
        parent: &SlotState,
        operations: &mut Vec<Operation>,
        proposed: &mut Option<ProposedRequests>,
    ) {
        let (Some(channel), Some(is_part)) =
            (&parent.channel, self.shared.budgets.part_filter.get())
        else {
            return;
        };
        let is_routed = |htlc: &Htlc| {
            (operations.iter()).any(|operation| matches!(operation, Operation::RouteHtlc { htlc_id, .. } if *htlc_id == htlc.id))
        };
        let parts = iter_added_htlcs(channel, operations)
            .filter(|htlc| needs_budget(htlc.amount_msat) && !is_routed(htlc) && is_part(htlc));
        for htlc in Vec::from_iter(parts) {
            let need = self.describe_need(channel, &htlc, None);
            let proposed = proposed.get_or_insert_with(|| ProposedRequests::new(self, parent));
            operations
                .extend((proposed.add_need(parent, &need, QuotaCheck::Apply)).unwrap_or_default());
        }
    }

    /// Tells whether the channel of `state` has a request to force close, or a spent funding output.
    pub(super) fn is_closing(&self, state: &SlotState) -> bool {
        self.has_close_request(state.slot) || self.is_funding_spent(state)
    }

    pub(super) fn is_funding_spent(&self, state: &SlotState) -> bool {
        let ledger = &self.shared.options.ledger;
        (state.channel.iter())
            .any(|channel| ledger.is_known_spent(&channel.parameters().funding_outpoint))
    }
}

impl ProposedRequests {
    /// The caller holds the slot's driver, and `parent` is its latest certified state.
    pub(super) fn new(client: &Client, parent: &SlotState) -> Self {
        Self {
            client: client.clone_for_task(),
            slot: parent.slot,
            parent_sequence: parent.sequence,
            requests: Vec::new(),
        }
    }

    /// Binds outputs for the budgets of `need` that `parent` lacks, and returns their operations.
    pub(super) fn add_need(
        &mut self,
        parent: &SlotState,
        need: &BudgetNeed,
        quota_check: QuotaCheck,
    ) -> Result<Vec<Operation>> {
        let client = self.client.clone();
        client.with_index(|index| {
            let budgets = client.select_budgets(index, parent, need, quota_check)?;
            Ok(self.add_budgets(index, parent, budgets))
        })?
    }

    /// Binds the outputs of `budgets`, and returns their operations.
    pub(super) fn add_budgets(
        &mut self,
        index: &mut BudgetIndex,
        parent: &SlotState,
        budgets: Vec<(BudgetPurpose, Vec<FeeOutput>)>,
    ) -> Vec<Operation> {
        let (first_index, limits) = (self.requests.len(), &self.client.get_settings().limits);
        (index.allocator).modify_requests(self.slot, get_peer_id(parent), |requests| {
            for (purpose, outputs) in budgets {
                let target = match purpose {
                    BudgetPurpose::Incoming(htlc) => BudgetTarget::Incoming { htlc_id: htlc.id },
                    BudgetPurpose::Outgoing(htlc, _) => BudgetTarget::Outgoing { htlc_id: htlc.id },
                    BudgetPurpose::Retirement => BudgetTarget::Retirement,
                };
                let budget = Budget {
                    // The id follows from the whole step, and only a certified budget's is read.
                    id: BudgetId([0; 32]),
                    purpose,
                    outputs: outputs.clone(),
                    max_expiry_distance_blocks: limits.max_expiry_distance_blocks,
                    is_admitted: false,
                };
                requests.proposed.push((parent.sequence + 1, budget));
                self.requests.push(BudgetRequest { target, outputs });
            }
        });
        let added = self.requests[first_index..].iter().cloned();
        added.map(Operation::RequestBudget).collect()
    }
}

impl Drop for ProposedRequests {
    fn drop(&mut self) {
        let (client, slot) = (&self.client, self.slot);
        let Some(first) = self.requests.first() else {
            return;
        };
        let operation = Operation::RequestBudget(first.clone());
        let entry = client.shared.slots.get_or_insert_entry(slot);
        let is_pending = (entry.data.lock().pending_steps.iter())
            .any(|step| step.operations.contains(&operation));
        let is_own = |(sequence, budget): &(u64, Budget)| {
            *sequence == self.parent_sequence + 1
                && (self.requests.iter()).any(|request| request.outputs == budget.outputs)
        };
        if !is_pending {
            let release = |index: &mut BudgetIndex| {
                (index.allocator).modify_requests(slot, None, |requests| {
                    requests.proposed.retain(|proposed| !is_own(proposed))
                })
            };
            client.with_index(release).ok();
        }
    }
}

/// Counts the requests that `operations` add. They are the last budgets of the resulting state.
pub(super) fn count_requests(operations: &[Operation]) -> usize {
    let is_request = |operation: &&Operation| matches!(operation, Operation::RequestBudget(_));
    operations.iter().filter(is_request).count()
}

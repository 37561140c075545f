//! The effect of a step on a slot's state.
//!
//! [`Transition::compute`] is a pure function of the parent state, the settings and the operations,
//! so the coordinator and all voters reach the same state or the same refusal. It leaves two kinds
//! of checks for later: [`Transition::check_links`] needs other slots and the ledger, and
//! [`Transition::check_own_evidence`] and [`Transition::check_peer_signatures`] have the curve
//! operations that only devices do.

mod allowances;
mod budgets;
mod circuits;
mod commitments;
mod cryptography;
mod fees;
mod links;
mod opening;
mod updates;
mod write_offs;

use std::cell::OnceCell;
use std::sync::Arc;

use lnquorum_crypto::{Digest, PublicIdentity};

use self::cryptography::CryptographicCheck;
use self::links::LinkCheck;
use crate::history::{HistoryEntry, HistoryHead};
use crate::{
    AdminOperation, Approval, Channel, Cluster, Limits, LiveHtlc, OfferStatement, Operation, Phase,
    Refusal, Rule, Settings, Slot, SlotState, StepHeader, Violation, hash_operations,
};

pub(crate) use self::fees::check_fee_exposure;
pub(crate) use self::links::check_circuit_release;
pub(crate) use self::links::require_evidence;
pub use self::opening::{OpeningParameters, get_party_keys};
pub use self::updates::MAX_PADDING_HTLC_COUNT;
pub(crate) use self::updates::check_dust_exposure;
pub use crate::legacy::rule_set::RuleSet;

/// The most operations in one step.
pub const MAX_OPERATION_COUNT: usize = 4096;

/// The result of applying a step's operations.
#[derive(Debug)]
pub struct Transition {
    /// The header that the step must have.
    pub header: StepHeader,
    /// The resulting state.
    pub state: Arc<SlotState>,
    /// What else follows from the operations.
    pub effects: Effects,
    /// The rules under which they were applied.
    pub rules: RuleSet,
}

/// What follows from a step besides its state.
#[derive(Debug, Default)]
pub struct Effects {
    /// The peer's secrets that the step stores, each with the head before it.
    pub history: Vec<(HistoryHead, HistoryEntry)>,
    /// The commitment of ours that the step revokes.
    pub revoked_number: Option<u64>,
    /// Whether the step also holds the commitment after that one.
    pub is_merged: bool,
    /// The HTLCs that no commitment which can still confirm has any more. One without a removal
    /// was only in replaced versions.
    pub finished_htlcs: Vec<LiveHtlc>,
    /// What K devices must have stated before a voter votes for the step.
    pub checked_offer: Option<OfferStatement>,
    /// The requests that the step adds, in the order of its operations.
    pub requested_budget_ids: Vec<crate::BudgetId>,
    link_checks: Vec<LinkCheck>,
    cryptographic_checks: Vec<CryptographicCheck>,
}

/// A state while operations are applied to it.
struct Draft<'a> {
    cluster: &'a Cluster,
    limits: &'a Limits,
    node_key: &'a PublicIdentity,
    rules: RuleSet,
    parent: &'a SlotState,
    parent_digest: Digest,
    operations: &'a [Operation],
    /// Computed for the step's first request.
    operations_digest: OnceCell<Digest>,
    /// Whether the step may revoke the commitment before the one that it holds.
    is_mergeable: bool,
    state: SlotState,
    effects: Effects,
}

impl Transition {
    /// Applies `operations` to `parent`, which is `None` for an unused slot, under `settings`.
    pub fn compute(
        cluster: &Cluster,
        settings: &Settings,
        slot: Slot,
        parent: Option<(&SlotState, Digest)>,
        operations: &[Operation],
    ) -> Result<Self, Refusal> {
        Self::compute_under(
            cluster,
            settings,
            slot,
            parent,
            operations,
            RuleSet::Current,
        )
    }

    /// [`Self::compute`] under `rules`.
    pub fn compute_under(
        cluster: &Cluster,
        settings: &Settings,
        slot: Slot,
        parent: Option<(&SlotState, Digest)>,
        operations: &[Operation],
        rules: RuleSet,
    ) -> Result<Self, Refusal> {
        Rule::CommitmentOrder.require_within(
            "operation count",
            operations.len(),
            1..=MAX_OPERATION_COUNT,
        )?;
        Rule::KeySlot.require(
            !cluster.is_retired_slot(slot),
            "a slot that no rotation has retired",
            format_args!("slot {slot}"),
        )?;
        let (mut state, effects) = match (parent, operations) {
            (None, [Operation::Reserve(reservation)]) => {
                opening::reserve_slot(cluster, &settings.limits, slot, reservation)?
            }
            (None, _) => {
                return Err(
                    refuse_order("Reserve alone on an unused slot", "other operations").into(),
                );
            }
            (Some((parent, parent_digest)), _) => {
                Rule::CommitmentOrder.require_at_least(
                    "settings version",
                    settings.version,
                    parent.settings_version,
                )?;
                let state = SlotState {
                    sequence: parent.sequence + 1,
                    settings_version: settings.version,
                    ..parent.clone()
                };
                let mut draft = Draft {
                    cluster,
                    limits: &settings.limits,
                    node_key: &settings.node_key,
                    rules,
                    parent,
                    parent_digest,
                    operations,
                    operations_digest: OnceCell::new(),
                    is_mergeable: commitments::is_mergeable(cluster, operations, rules),
                    state,
                    effects: Effects::default(),
                };
                operations
                    .iter()
                    .try_for_each(|operation| draft.apply_operation(operation))?;
                (draft.state, draft.effects)
            }
        };
        state.settings_version = settings.version;
        if let Some(channel) = &mut state.channel {
            channel.extension.has_no_merged_child = rules == RuleSet::Current
                && cluster.quorums().allows_merged_steps
                && !cluster.allows_new_merged_steps();
        }
        release_spare_capacity(&mut state);
        let header = StepHeader {
            slot,
            sequence: state.sequence,
            parent_state: parent.map_or([0; 32], |(_, digest)| digest),
            settings_version: settings.version,
            operations: hash_operations(operations),
            state: state.compute_digest(),
        };
        Ok(Self {
            header,
            state: Arc::new(state),
            effects,
            rules,
        })
    }
}

impl Draft<'_> {
    /// Format 4 accepted the approvals of an earlier roster in a new step.
    fn verify_approval<'a>(&self, approval: &'a Approval) -> Result<&'a AdminOperation, Refusal> {
        match self.rules {
            RuleSet::Current | RuleSet::Format5 => approval.verify(self.cluster),
            RuleSet::Format4 | RuleSet::Format2 => approval.verify_with_any_roster(self.cluster),
        }
    }

    fn apply_operation(&mut self, operation: &Operation) -> Result<(), Refusal> {
        match operation {
            Operation::Reserve(_) => Err(Rule::KeySlot.build_violation(
                "an unused slot",
                format_args!("used slot {}", self.state.slot),
            ))?,
            Operation::Open(opening) => self.open_channel(opening)?,
            Operation::Ready { remote_point } => self.mark_ready(*remote_point)?,
            Operation::SetFundingTerms(terms) => self.set_funding_terms(terms)?,
            Operation::SignRemote {
                number,
                updates,
                dropped_htlc_ids,
            } => self.sign_remote(*number, updates, dropped_htlc_ids)?,
            Operation::StoreRemoteSecret {
                number,
                secret,
                next_point,
                proof: _,
            } => self.store_remote_secret(*number, secret, *next_point)?,
            Operation::StoreLocalCommitment {
                number,
                updates,
                signatures,
            } => self.store_local_commitment(*number, updates, signatures)?,
            Operation::RevokeLocal { number, next_point } => {
                self.revoke_local(*number, next_point)?
            }
            Operation::BeginShutdown => {
                get_channel(&mut self.state)?.extension.has_sent_shutdown = true
            }
            Operation::Shutdown => self.shut_down()?,
            Operation::RouteHtlc { htlc_id, circuit } => self.route_htlc(*htlc_id, *circuit)?,
            Operation::UnrouteHtlc { htlc_id, evidence } => {
                self.unroute_htlc(*htlc_id, *evidence)?
            }
            Operation::BarCircuits { htlc_id } => self.bar_circuits(*htlc_id)?,
            Operation::CancelOfferId(offer_id) => self.cancel_offer_id(*offer_id)?,
            Operation::RaiseOfferIdFloor(floor) => self.raise_offer_id_floor(*floor)?,
            Operation::ForgetRelease(offer_id) => get_channel(&mut self.state)?
                .offer_ids
                .released
                .retain(|released| released != offer_id),
            Operation::ForgetPreimage { offer_id, evidence } => {
                self.forget_preimage(*offer_id, *evidence)?
            }
            Operation::AddPayment(approval) => self.add_payment(approval)?,
            Operation::ReplacePayment(approval) => self.replace_payment(approval)?,
            Operation::RoutePayment {
                payment_hash,
                circuit,
            } => self.route_payment(payment_hash, *circuit)?,
            Operation::UnroutePayment {
                payment_hash,
                circuit,
            } => self.unroute_payment(payment_hash, *circuit)?,
            Operation::AddPaymentRecords(records) => self.add_payment_records(records)?,
            Operation::ReleasePaymentRecord {
                payment_hash,
                circuit,
                is_failed,
            } => self.release_payment_record(*payment_hash, *circuit, *is_failed)?,
            Operation::RemovePayment { payment_hash } => self.remove_payment(payment_hash)?,
            Operation::UpdateLegacyAllowances(update) => self.update_legacy_allowances(update)?,
            Operation::UpdateAllowances(update) => self.update_allowances(update)?,
            Operation::UpdateInboundPayments(update) => {
                Rule::KeySlot.require_equal(
                    "slot of receipts",
                    self.state.slot,
                    crate::PAYMENT_SLOT,
                )?;
                self.state
                    .payments
                    .inbound_payments
                    .apply_update(update, self.node_key)?
            }
            Operation::UpdateDataLog(update) => {
                let slot = self.state.slot;
                Rule::KeySlot.require_equal("slot of the data log", slot, crate::PAYMENT_SLOT)?;
                let data_log = (self.state.payments.data_log)
                    .get_or_insert_with(|| Arc::new(crate::DataLog::new(update.key_id)));
                Arc::make_mut(data_log).apply_update(update)?
            }
            Operation::AttachChecks(_) => {}
            Operation::RequestBudget(request) => self.request_budget(request)?,
            Operation::AdmitBudgets(items) => self.admit_budgets(items)?,
            Operation::EndBudgets(items) => self.end_budgets(items)?,
            Operation::PublishFeeOutputPlan(plan) => self.publish_plan(plan)?,
            Operation::AssignShares(assignments) => self.assign_shares(assignments)?,
            Operation::TakeOverAllowances => self.take_over_allowances()?,
            Operation::ConfirmAllowances { max_locked_sat } => {
                self.confirm_allowances(*max_locked_sat)?
            }
        }
        // A channel that an earlier format opened with such keys can only close.
        if self.rules.has_format_5_checks()
            && matches!(
                operation,
                Operation::Open(_) | Operation::SignRemote { .. } | Operation::RevokeLocal { .. }
            )
        {
            get_channel(&mut self.state)?.check_distinct_keys()?;
        }
        Ok(())
    }
}

/// A state stays in memory until the channel's next step, and a push doubles a cloned vector.
fn release_spare_capacity(state: &mut SlotState) {
    state.points.shrink_to_fit();
    state.budgets.shrink_to_fit();
    if let Some(channel) = &mut state.channel {
        channel.htlcs.shrink_to_fit();
        channel.remote_points.shrink_to_fit();
        channel.offer_ids.fulfilled.shrink_to_fit();
    }
}

fn get_channel(state: &mut SlotState) -> Result<&mut Channel, Violation> {
    state
        .channel
        .as_mut()
        .ok_or_else(|| refuse_order("an open channel", "a slot before Open"))
}

fn require_phase(channel: &Channel, expected: Phase) -> Result<(), Violation> {
    Rule::CommitmentOrder.require(
        channel.phase == expected,
        format_args!("phase {expected:?}"),
        format_args!("{:?}", channel.phase),
    )
}

fn refuse_order(expected: &str, actual: impl std::fmt::Display) -> Violation {
    Rule::CommitmentOrder.build_violation(expected, actual)
}

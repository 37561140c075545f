//! Steps that were accepted before, possibly under the rules of an earlier format.

use lnquorum_crypto::Digest;

use crate::{Cluster, InvalidRequest, Refusal, Settings, SlotState, Step, Transition};

/// The rules under which operations are applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RuleSet {
    /// The rules for every new vote.
    Current,
    /// It also allows a merged step with 2K devices or more, and changes of the allowances.
    Format5,
    /// Without the checks that format 4 lacked or made on a smaller total. It leaves an allowance table
    /// at version 2, and records no `peak_fee_exposure_sat` within `max_dust_exposure_sat`.
    Format4,
    /// Without `peak_fee_exposure_sat`, and without the checks of fees and of opening terms that
    /// formats 1 and 2 lacked. It also allows [`crate::Operation::UpdateLegacyAllowances`] of format 3.
    Format2,
}

impl RuleSet {
    /// For a step that is certified, or that a voter has stored as pending.
    pub const STORED: &[Self] = &[Self::Current, Self::Format5, Self::Format4, Self::Format2];

    /// Tells whether the checks that format 5 added apply.
    pub(crate) fn has_format_5_checks(self) -> bool {
        matches!(self, Self::Current | Self::Format5)
    }
}

impl Transition {
    /// Applies `step` to `parent` under the first of `rule_sets` that gives its header. Otherwise
    /// returns the refusal under the first.
    pub fn replay_step(
        cluster: &Cluster,
        settings: &Settings,
        parent: Option<(&SlotState, Digest)>,
        step: &Step,
        rule_sets: &[RuleSet],
    ) -> Result<Self, Refusal> {
        let (slot, mut first_refusal) = (step.header.slot, None);
        for &rules in rule_sets {
            match Self::compute_under(cluster, settings, slot, parent, &step.operations, rules) {
                Ok(transition) if transition.header == step.header => return Ok(transition),
                Ok(_) => first_refusal.get_or_insert(None),
                Err(refusal) => first_refusal.get_or_insert(Some(refusal)),
            };
        }
        Err(first_refusal
            .flatten()
            .unwrap_or(Refusal::Invalid(InvalidRequest::Header)))
    }
}

//! A console's comparison of a plan with its own device's records. An operator cannot check digests.

use std::fmt;

use lnquorum_protocol::{OWN_RECORD_SLOT_COUNT, OwnRecord, RecoveryPlan, Slot};
use lnquorum_setup::VoterDirectory;

use crate::{AdminError, OwnRecordReader};

/// How a plan relates to one device's records. The device holds every commitment in it, unrevoked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlanReview {
    /// The channels that the plan names.
    pub planned_count: usize,
    /// Our balance in their commitments, without HTLCs and before fees.
    pub balance_sat: u64,
    /// The HTLCs in those commitments.
    pub htlc_count: usize,
    /// The planned channels of which the device holds a later commitment.
    pub superseded_slots: Vec<Slot>,
    /// The channels that the plan leaves out.
    pub omitted_slots: Vec<Slot>,
}

/// Fails unless the device of `directory` holds every commitment of `plan`, and has revoked none.
pub async fn review_plan(
    directory: &VoterDirectory,
    plan: &RecoveryPlan,
) -> Result<PlanReview, AdminError> {
    let mut reader = OwnRecordReader::open(directory).await?;
    let mut review = PlanReview::default();
    while let Some(first_slot) = reader.get_next_slot() {
        for record in reader
            .take_records(first_slot.saturating_add(OWN_RECORD_SLOT_COUNT - 1))
            .await?
        {
            review.add_record(plan, &record)?;
        }
    }
    if review.planned_count != plan.commitments.len() {
        return Err(AdminError::Refused(format!(
            "the plan names {} channels, but this device has only {} of them",
            plan.commitments.len(),
            review.planned_count
        )));
    }
    Ok(review)
}

impl PlanReview {
    fn add_record(&mut self, plan: &RecoveryPlan, record: &OwnRecord) -> Result<(), AdminError> {
        let Some(state) = record
            .certified
            .as_ref()
            .map(|certified| &certified.state)
            .filter(|state| state.channel.is_some())
        else {
            return Ok(());
        };
        let Ok(index) = plan
            .commitments
            .binary_search_by_key(&record.slot, |id| id.slot)
        else {
            self.omitted_slots.push(record.slot);
            return Ok(());
        };
        let id = plan.commitments[index];
        let held = (record.votes.find_recovery_commitment(state, id.number))
            .filter(|held| held.compute_id() == id && id.number >= record.votes.revoked_count);
        let held = held.ok_or_else(|| {
            AdminError::Refused(format!(
                "slot {}: this device has revoked commitment {} or does not hold that version; its oldest unrevoked commitment is {}",
                id.slot, id.number, record.votes.revoked_count.max(state.revoked_count)
            ))
        })?;
        self.planned_count += 1;
        self.balance_sat += held.content.local_balance_msat / 1000;
        self.htlc_count += held.content.htlcs.len();
        let mut pending_holds =
            (record.votes.pending.iter()).filter_map(|signed| signed.step.find_merged_hold());
        if id.number + 1 < state.get_next_local_number()
            || pending_holds.any(|(_, revoked_number)| id.number <= revoked_number)
        {
            self.superseded_slots.push(id.slot);
        }
        Ok(())
    }
}

impl fmt::Display for PlanReview {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "This device holds all {} commitments unrevoked. They pay us {} sat before fees, and have {} HTLCs.",
            self.planned_count, self.balance_sat, self.htlc_count
        )?;
        if !self.superseded_slots.is_empty() {
            write!(
                formatter,
                "\nWARNING: it holds later commitments of slots {:?}. Approve only if the planned ones have confirmed.",
                self.superseded_slots
            )?;
        }
        if !self.omitted_slots.is_empty() {
            write!(
                formatter,
                "\nThe plan leaves out slots {:?}, which should be closed already.",
                self.omitted_slots
            )?;
        }
        Ok(())
    }
}

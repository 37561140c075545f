//! A console's comparison of a plan with its own device's records. An operator cannot check digests.

use std::fmt;

use bitcoin::OutPoint;
use lnquorum_ledger::RpcClient;
use lnquorum_protocol::chain_sync::{Consensus, LedgerRequest, LedgerResponse};
use lnquorum_protocol::{
    Channel, CommitmentId, LocalCommitment, OWN_RECORD_SLOT_COUNT, OwnRecord, RecoveryPlan,
    Request, Response, Slot,
};
use lnquorum_setup::VoterDirectory;

use crate::own_records::connect_own_daemon;
use crate::{AdminError, OwnRecordReader, build_response_error};

/// How a plan relates to one device's records. The device holds every commitment in it, and each is
/// unrevoked or has confirmed.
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
    /// Whether the device has lost its state. Any commitment may then be revoked.
    pub has_lost_state: bool,
    /// The planned versions that the device signs only after [`Self::bind_versions`].
    pub unbound_versions: Vec<CommitmentId>,
}

/// Fails unless the device of `directory` is frozen, holds every commitment of `plan`, and has revoked
/// none that is not on the ledger. One other device's share and K-1 stolen keys sign a planned
/// commitment, so this device's refusal to sign it would come too late.
pub async fn review_plan(
    directory: &VoterDirectory,
    plan: &RecoveryPlan,
) -> Result<PlanReview, AdminError> {
    let mut link = connect_own_daemon(directory).await?;
    let Response::Status(status) = link.send_request(Request::GetStatus).await? else {
        return Err(build_response_error("Status"));
    };
    if (status.freeze).is_none_or(|freeze| freeze.devices != plan.devices) {
        return Err(AdminError::NotFrozen);
    }
    let mut reader = OwnRecordReader::open(directory).await?;
    let mut review = PlanReview {
        has_lost_state: status.has_lost_state,
        ..PlanReview::default()
    };
    while let Some(first_slot) = reader.get_next_slot() {
        for record in reader
            .take_records(first_slot.saturating_add(OWN_RECORD_SLOT_COUNT - 1))
            .await?
        {
            review.add_record(directory, plan, &record).await?;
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

/// Tells whether `local` has confirmed and has an unspent output. It needs no transaction index.
pub async fn has_unspent_output(
    rpc: &RpcClient,
    channel: &Channel,
    local: &LocalCommitment,
) -> Result<bool, AdminError> {
    let commitment = (channel.setup.context.build_commitment(&local.content))
        .map_err(|error| AdminError::Refused(error.to_string()))?;
    let vouts = 0..commitment.transaction.output.len() as u32;
    let outpoints = Vec::from_iter(vouts.map(|vout| OutPoint::new(commitment.txid, vout)));
    Ok(rpc
        .get_unspent_outputs(&outpoints)
        .await?
        .iter()
        .any(Option::is_some))
}

/// Tells whether the device's ledger has `local`. A light device can have a forged block, so the
/// commitment must carry the signature that an approval would otherwise help to make.
async fn is_on_ledger(
    directory: &VoterDirectory,
    channel: &Channel,
    local: &LocalCommitment,
) -> Result<bool, AdminError> {
    if !directory.config.light {
        return has_unspent_output(&RpcClient::new(&directory.config.ledger)?, channel, local)
            .await;
    }
    let request = LedgerRequest::GetSpend(Consensus(channel.parameters().funding_outpoint));
    let mut link = connect_own_daemon(directory).await?;
    let Response::Ledger(LedgerResponse::Spend(spend)) =
        link.send_request(Request::Ledger(request)).await?
    else {
        return Err(build_response_error("Spend"));
    };
    let spend = spend.and_then(|bytes| bitcoin::consensus::deserialize(&bytes).ok());
    Ok(spend
        .is_some_and(|spend| (channel.setup.context).is_signed_commitment(&local.content, &spend)))
}

impl PlanReview {
    /// Permanently binds the device to `unbound_versions`. It must succeed before the console signs
    /// the plan, or two approved plans could sign two versions with one nonce.
    pub async fn bind_versions(&self, directory: &VoterDirectory) -> Result<(), AdminError> {
        let mut link = connect_own_daemon(directory).await?;
        for &id in &self.unbound_versions {
            if link.send_request(Request::BindRecoveryVersion(id)).await? != Response::Recorded {
                return Err(build_response_error("Recorded"));
            }
        }
        Ok(())
    }

    async fn add_record(
        &mut self,
        directory: &VoterDirectory,
        plan: &RecoveryPlan,
        record: &OwnRecord,
    ) -> Result<(), AdminError> {
        let Some((state, channel)) = (record.certified.as_ref())
            .and_then(|certified| Some((&certified.state, certified.state.channel.as_ref()?)))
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
        let revoked_count = record.votes.count_revoked().max(state.revoked_count);
        let mut held = (record.votes.find_recovery_commitment(state, id.number))
            .filter(|held| held.compute_id() == id);
        if held.is_none()
            && let Some(proposed) = record.votes.find_recovery_version(id)
        {
            held = Some(proposed.version.commitment.clone());
            self.unbound_versions.push(id);
        }
        // After a split vote a quorum can have closed with it, and its HTLC transactions need the plan.
        if let Some(local) = held
            .as_ref()
            .filter(|_| self.has_lost_state || id.number < revoked_count)
            && !is_on_ledger(directory, channel, local).await?
        {
            held = None;
        }
        let held = held.ok_or_else(|| {
            AdminError::Refused(format!(
                "slot {}: this device has revoked commitment {} or does not hold that version; its oldest unrevoked commitment is {revoked_count}",
                id.slot, id.number
            ))
        })?;
        self.planned_count += 1;
        self.balance_sat += held.content.local_balance_msat / 1000;
        self.htlc_count += held.content.htlcs.len();
        if id.number + 1 < state.get_next_local_number() || id.number < revoked_count {
            self.superseded_slots.push(id.slot);
        }
        Ok(())
    }
}

impl fmt::Display for PlanReview {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.has_lost_state {
            return formatter.write_str(
                "This device has lost its state. The plan closes no channel; it pays out the wallet and what closed channels pay us.",
            );
        }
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
                "\nThe plan leaves out slots {:?}, which are closed already, or which only their peers can close.",
                self.omitted_slots
            )?;
        }
        Ok(())
    }
}

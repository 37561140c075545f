//! The channels as the frozen devices and the ledger show them, and the plan that follows.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{OutPoint, ScriptBuf};
use futures::{StreamExt, TryStreamExt, stream};
use lnquorum_client::SlotRecord;
use lnquorum_console::has_unspent_output;
use lnquorum_ledger::{LedgerView, RpcError, SearchStage};
use lnquorum_protocol::{
    BallotProposal, Channel, CommitmentId, LocalCommitment, RecoveryPlan, Request, Response, Slot,
    SlotState,
};
use serde::Serialize;

use super::{CONCURRENT_ADOPTION_COUNT, Recovery, convert_client_error};
use crate::AdminError;

/// The commitments above which a plan takes only funded channels. A hostile node can open any number
/// of others, and the plan must fit in a frame and in a proposal file.
const MAX_PLANNED_COUNT: usize = 131_072;

/// What the ledger shows of a funding output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FundingStatus {
    /// No block has it, or the outpoint is some other output.
    Unconfirmed,
    /// It is confirmed and unspent.
    Open,
    /// A confirmed transaction spends it.
    Spent,
    /// The ledger has not answered, and the search of its blocks is in progress.
    Unknown,
}

/// What an operator needs to ask a peer to close a channel.
#[derive(Clone, Debug, Serialize)]
pub struct ChannelOverview {
    /// The channel.
    pub slot: Slot,
    /// The peer's node id.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// The funding output.
    pub funding_outpoint: OutPoint,
    /// Its status.
    pub funding_status: FundingStatus,
    /// Our highest certified commitment. Without one, only the peer can close.
    pub commitment_number: Option<u64>,
    /// Our balance with the HTLCs that we offered, before the fee and the anchors.
    pub balance_sat: u64,
    /// The pending HTLCs.
    pub htlc_count: usize,
    /// The lowest expiry among them.
    pub nearest_htlc_expiry: Option<u32>,
}

impl Recovery {
    /// Lists every channel, in slot order.
    pub fn list_channels(&self) -> Vec<ChannelOverview> {
        let openings = (self.openings.iter())
            .filter_map(|(state, status)| Some((&**state, state.channel.as_ref()?, *status, None)));
        let channels = self.iter_channels().map(|(state, channel)| {
            let status = self.get_funding_status(state.slot, channel);
            let commitment_number = state.get_next_local_number().checked_sub(1);
            (state, channel, status, commitment_number)
        });
        let overviews =
            channels
                .chain(openings)
                .map(
                    |(state, channel, funding_status, commitment_number)| ChannelOverview {
                        slot: state.slot,
                        peer_id: channel.setup.peer_id,
                        funding_outpoint: channel.parameters().funding_outpoint,
                        funding_status,
                        commitment_number,
                        balance_sat: channel.local_balance_msat / 1000,
                        htlc_count: channel.htlcs.len(),
                        nearest_htlc_expiry: channel
                            .htlcs
                            .iter()
                            .map(|live| live.htlc.cltv_expiry)
                            .min(),
                    },
                );
        let mut overviews = Vec::from_iter(overviews);
        overviews.sort_by_key(|overview| overview.slot);
        overviews
    }

    /// Returns the ledger's height, unless the view is stale.
    pub fn get_height(&self) -> Option<u32> {
        self.chain_tracker.get_height()
    }

    /// Returns the plan that pays `destination`, and gives the devices the states that it names.
    /// It binds no device, and omits a channel of which no version is admitted by all of them.
    pub async fn build_plan(&self, destination: ScriptBuf) -> Result<RecoveryPlan, AdminError> {
        // Any commitment may be revoked, and the claims on a confirmed one need no plan.
        if !self.lost_devices.is_empty() {
            self.catch_up_devices().await?;
            return Ok(RecoveryPlan {
                devices: self.devices,
                destination,
                commitments: Vec::new(),
            });
        }
        let refused_slots = &self.catch_up_devices().await? | &self.refused_slots;
        let records = (self.records.iter()).filter(|record| !refused_slots.contains(&record.slot));
        let candidates = records.filter_map(|record| {
            let channel = record.certified.as_ref()?.state.channel.as_ref()?;
            let status = self.get_funding_status(record.slot, channel);
            let versions = self.select_commitments(record, channel);
            (!versions.is_empty()).then_some((status, (record, channel, versions)))
        });
        let commitments: Vec<_> = stream::iter(limit_channels(candidates.collect()))
            .map(|(record, channel, versions)| self.propose_versions(record, channel, versions))
            .buffered(CONCURRENT_ADOPTION_COUNT)
            .try_collect()
            .await?;
        Ok(RecoveryPlan {
            devices: self.devices,
            destination,
            commitments: commitments.into_iter().flatten().collect(),
        })
    }

    /// Returns the first of `versions` that every device admits, unless the channel is settled.
    async fn propose_versions(
        &self,
        record: &SlotRecord,
        channel: &Channel,
        versions: Vec<PlannedCommitment>,
    ) -> Result<Option<CommitmentId>, AdminError> {
        let known_versions = list_commitments(record);
        for (index, (commitment, proposal)) in versions.into_iter().enumerate() {
            if self.get_funding_status(record.slot, channel) == FundingStatus::Spent
                && self.is_settled(channel, &commitment).await
            {
                return Ok(None);
            }
            let has_sibling = (known_versions.iter()).any(|(other, _)| {
                other.content.number == commitment.content.number && *other != commitment
            });
            let is_admitted = match (proposal, record.certified.clone()) {
                (Some(proposal), _) => self.send_proposal(proposal).await?,
                (None, _) if index == 0 && !has_sibling => true,
                // A device may be locked on, or bound to, the version that another has refused.
                (None, Some(certified))
                    if commitment.content.number + 1 == certified.state.get_next_local_number() =>
                {
                    let hold = None;
                    self.send_proposal(BallotProposal::Fresh { certified, hold })
                        .await?
                }
                (None, _) => false,
            };
            if is_admitted {
                return Ok(Some(commitment.compute_id()));
            }
        }
        tracing::warn!(
            slot = record.slot,
            "the plan omits this channel: each version of its commitment is refused by a device; plan again, use other devices, or ask the peer to close"
        );
        Ok(None)
    }

    /// Returns whether every device has stored the version of `proposal`.
    async fn send_proposal(&self, proposal: BallotProposal) -> Result<bool, AdminError> {
        let slot = proposal.get_slot();
        let request = Request::AdoptRecoveryVersion(Arc::new(proposal));
        for device in self.devices.iter() {
            let response = self.client.repeat_request(device, request.clone()).await;
            match response.map_err(convert_client_error)? {
                Response::Recorded => {}
                Response::Refused(refusal) => {
                    tracing::info!(slot, device, %refusal, "a proposed version is refused");
                    return Ok(false);
                }
                _ => return Err(crate::build_response_error("Recorded")),
            }
        }
        Ok(true)
    }

    pub(super) fn iter_channels(&self) -> impl Iterator<Item = (&SlotState, &Channel)> {
        self.iter_certified()
            .filter_map(|certified| Some((&*certified.state, certified.state.channel.as_ref()?)))
    }

    pub(super) fn get_funding_status(&self, slot: Slot, channel: &Channel) -> FundingStatus {
        let outpoint = &channel.parameters().funding_outpoint;
        // In this order, so that a block or a search that ends between two reads hides nothing.
        match (
            self.chain_tracker.get_search_stage(outpoint),
            self.chain_tracker.get_unspent_output(outpoint).into_found(),
            self.chain_tracker.get_spend(outpoint).into_found(),
        ) {
            _ if self.misfunded_slots.contains(&slot) => FundingStatus::Unconfirmed,
            (_, Some(unspent), _)
                if unspent.output == channel.setup.context.build_funding_output() =>
            {
                FundingStatus::Open
            }
            (_, _, Some(_)) | (Some(SearchStage::Spent { .. }), ..) => FundingStatus::Spent,
            (Some(_), ..) => FundingStatus::Unknown,
            (None, ..) => FundingStatus::Unconfirmed,
        }
    }

    /// Returns the channels whose outpoint is not their funding output, and ends the searches
    /// for them: a peer can name any outpoint, however old.
    pub(super) async fn unwatch_misfunded_channels(&self) -> BTreeSet<Slot> {
        let mut slots = self.misfunded_slots.clone();
        let mut is_reachable = true;
        for (state, channel) in Vec::from_iter(self.iter_channels()) {
            let outpoint = channel.parameters().funding_outpoint;
            let expected = channel.setup.context.build_funding_output();
            if (self
                .chain_tracker
                .get_unspent_output(&outpoint)
                .into_found())
            .is_some_and(|unspent| unspent.output != expected)
            {
                slots.insert(state.slot);
            } else if is_reachable
                && self.get_funding_status(state.slot, channel) == FundingStatus::Spent
            {
                let result = self
                    .chain_tracker
                    .get_rpc()
                    .get_transaction(outpoint.txid)
                    .await;
                is_reachable = !matches!(result, Err(RpcError::Unreachable(_)));
                if result.is_ok_and(|funding| {
                    funding.output.get(outpoint.vout as usize) != Some(&expected)
                }) {
                    slots.insert(state.slot);
                }
            }
        }
        let list_outpoints = |is_misfunded: bool| {
            let channels = self
                .iter_channels()
                .filter(|(state, _)| slots.contains(&state.slot) == is_misfunded);
            BTreeSet::from_iter(channels.map(|(_, channel)| channel.parameters().funding_outpoint))
        };
        // A peer can also name the funding outpoint of another channel.
        for outpoint in list_outpoints(true).difference(&list_outpoints(false)) {
            self.chain_tracker.unwatch_outpoint(outpoint);
        }
        slots
    }

    /// Tells whether the channel's close is final, and `local` has no unspent output. It then needs no
    /// plan, and the console of a device that has voted to revoke it would refuse one.
    async fn is_settled(&self, channel: &Channel, local: &LocalCommitment) -> bool {
        let spend = self
            .chain_tracker
            .get_spend(&channel.parameters().funding_outpoint)
            .into_found();
        let final_depth = self.limits.get_limits().confirmation_depth;
        spend.is_some_and(|spend| spend.depth >= final_depth)
            && matches!(
                has_unspent_output(self.chain_tracker.get_rpc(), channel, local).await,
                Ok(false)
            )
    }

    /// Lists, in order of preference, the versions of our commitment that has confirmed, or else of
    /// the newest, unless another transaction has closed the channel at depth.
    fn select_commitments(&self, record: &SlotRecord, channel: &Channel) -> Vec<PlannedCommitment> {
        let mut candidates = list_commitments(record);
        let spend = (self.chain_tracker)
            .get_spend(&channel.parameters().funding_outpoint)
            .into_found();
        if let Some(spend) = spend {
            let (context, txid) = (&channel.setup.context, spend.transaction.compute_txid());
            let mut confirmed = candidates.clone();
            confirmed.retain(|(local, _)| {
                (context.build_commitment(&local.content))
                    .is_ok_and(|commitment| commitment.txid == txid)
            });
            if !confirmed.is_empty() || spend.depth >= self.limits.get_limits().confirmation_depth {
                return confirmed;
            }
        }
        // Only a bound version can be above this number, and a binding revokes nothing.
        let newest = (record.certified.as_ref())
            .and_then(|certified| record.candidates.select_version(certified));
        let min_number = newest.map_or(0, |(_, version)| version.get_number());
        candidates.retain(|(local, _)| local.content.number >= min_number);
        candidates.sort_by_key(|(local, _)| Reverse(local.content.number));
        candidates
    }
}

/// A version of one of our commitments, with its lock or hold unless it is the certified one.
type PlannedCommitment = (LocalCommitment, Option<BallotProposal>);

/// Lists the versions that a plan may name, the preferred one of each number first.
pub(super) fn list_commitments(record: &SlotRecord) -> Vec<PlannedCommitment> {
    let Some(certified) = &record.certified else {
        return Vec::new();
    };
    let state = &certified.state;
    let held = (state.revoked_count..state.get_next_local_number())
        .filter_map(|number| Some((state.get_local_commitment(number)?, None)));
    let proposals = record
        .candidates
        .list_recovery_proposals(certified)
        .into_iter();
    (proposals.map(|(proposal, version)| (version.commitment, Some(proposal))))
        .chain(held)
        .collect()
}

/// Returns the items of `candidates` in order, without the unfunded ones above [`MAX_PLANNED_COUNT`].
fn limit_channels<T>(candidates: Vec<(FundingStatus, T)>) -> Vec<T> {
    let count_status = |expected| {
        candidates
            .iter()
            .filter(|(status, _)| *status == expected)
            .count()
    };
    let funded_count = count_status(FundingStatus::Open) + count_status(FundingStatus::Spent);
    let mut unknown_indexes = 0..MAX_PLANNED_COUNT.saturating_sub(funded_count);
    let mut unconfirmed_indexes = count_status(FundingStatus::Unknown)..unknown_indexes.end;
    if candidates.len() > funded_count.max(MAX_PLANNED_COUNT) {
        tracing::warn!(
            "the plan omits channels without a confirmed funding output; plan again if one confirms"
        );
    }
    let planned = candidates.into_iter().filter(|(status, _)| match status {
        FundingStatus::Open | FundingStatus::Spent => true,
        FundingStatus::Unknown => unknown_indexes.next().is_some(),
        FundingStatus::Unconfirmed => unconfirmed_indexes.next().is_some(),
    });
    planned.map(|(_, item)| item).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfunded_channels_take_only_the_room_that_funded_ones_leave() {
        let candidates = (1..1_000_000).map(|slot| match slot {
            999_997 => (FundingStatus::Unknown, slot),
            999_998 => (FundingStatus::Open, slot),
            999_999 => (FundingStatus::Spent, slot),
            _ => (FundingStatus::Unconfirmed, slot),
        });
        let expected = (1..=MAX_PLANNED_COUNT - 3).chain(999_997..1_000_000);
        assert!(
            limit_channels(candidates.collect())
                .into_iter()
                .eq(expected)
        );
    }
}

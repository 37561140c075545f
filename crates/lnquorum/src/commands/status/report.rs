//! The status of a cluster, combined from the voters' answers and the node's observations.

use std::collections::BTreeMap;

use lnquorum_client::{Health, VoterHealth, VoterState};
use lnquorum_protocol::history::HistoryProgress;
use lnquorum_protocol::{Cluster, WatchtowerPass};
use lnquorum_setup::Name;
use serde::Serialize;

use super::query::VoterAnswer;

/// A voter whose bitcoind answers but gets no blocks falls further behind than this.
const MAX_LEDGER_LAG_BLOCKS: u64 = 6;

/// The output of `status --json`. `docs/operations.md` describes its keys.
#[derive(Serialize)]
pub struct StatusReport {
    /// The Lightning node id, if `--dir` leads to the node.
    pub node_id: Option<String>,
    pub threshold: u8,
    pub device_count: u8,
    pub witness_count: usize,
    pub update_quorum: usize,
    pub close_quorum: usize,
    /// Voters that vote, have a current ledger view and were not caught lying.
    pub healthy_voter_count: usize,
    /// Further failures that updates survive; negative below the quorum.
    pub update_margin: isize,
    pub close_margin: isize,
    pub ledger_height: Option<u64>,
    pub open_channel_count: Option<u64>,
    pub pending_htlc_count: Option<u64>,
    pub nearest_htlc_expiry: Option<u32>,
    /// Slots that the node can reserve without all N devices.
    pub free_slot_count: Option<u64>,
    pub slot_pool_error: Option<String>,
    /// Why the node's observations are missing.
    pub node_error: Option<String>,
    pub disputes: Vec<(Name, Name)>,
    /// Whether a watchtower's last pass is recent enough for new HTLCs.
    pub has_current_watchtower: bool,
    /// The last pass of each watchtower that has one, by public key.
    pub watchtowers: BTreeMap<String, WatchtowerPass>,
    pub voters: Vec<VoterRow>,
}

#[derive(Serialize)]
pub struct VoterRow {
    pub name: Name,
    /// `None` for a voter that dials out, if the node cannot be asked.
    pub state: Option<VoterState>,
    pub error: Option<String>,
    pub round_trip_ms: Option<f64>,
    pub step_count: Option<u64>,
    pub lag_step_count: Option<u64>,
    pub ledger_height: Option<u32>,
    /// Whether its ledger view is stale, or far behind that of the others.
    pub is_ledger_stale: bool,
    pub settings_version: Option<u32>,
    pub history: Option<HistoryProgress>,
    pub fault_count: u64,
    pub last_fault: Option<String>,
}

impl StatusReport {
    pub fn build(
        cluster: &Cluster,
        results: Vec<Option<anyhow::Result<VoterAnswer>>>,
        node: Option<anyhow::Result<Health>>,
        node_id: Option<String>,
    ) -> Self {
        let (threshold, quorums) = (cluster.threshold(), cluster.quorums());
        let node =
            node.unwrap_or_else(|| Err(anyhow::anyhow!("--dir is not the node's directory")));
        let health = node.as_ref().ok();
        let answers: Vec<&VoterAnswer> = results.iter().flatten().flatten().collect();
        let select = |get_value: fn(&VoterAnswer) -> Option<u64>| {
            select_kth_highest(
                answers.iter().filter_map(|answer| get_value(answer)),
                threshold.k(),
            )
        };
        let ledger_height = select(|answer| answer.status.ledger_height.map(u64::from));
        let step_count = select(|answer| Some(answer.status.step_count));
        // Fewer than K voters may all have old disks, and would report that nothing is at stake.
        let intact_answers = (answers.iter()).filter(|answer| !answer.status.has_lost_state);
        let has_k_answers = intact_answers.count() >= usize::from(threshold.k());
        let get_name = |index| Name::from_voter_index(threshold, index);
        let voters: Vec<VoterRow> = (0..)
            .zip(&results)
            .map(|(index, result)| {
                let observed = health.and_then(|health| health.voters.get(usize::from(index)));
                VoterRow::build(
                    get_name(index),
                    result.as_ref(),
                    observed,
                    step_count,
                    ledger_height,
                )
            })
            .collect();
        let healthy_voter_count = voters.iter().filter(|voter| voter.is_healthy()).count();
        let statuses = Vec::from_iter(answers.iter().map(|answer| &answer.status));
        let watchtowers: BTreeMap<_, _> = (statuses
            .iter()
            .flat_map(|status| &status.watchtower_passes))
        .filter_map(|(key, _)| {
            let pass =
                WatchtowerPass::select_confirmed(statuses.iter().copied(), key, threshold.k());
            Some((key.to_string(), pass?))
        })
        .collect();
        let is_current = |pass: &WatchtowerPass| {
            ledger_height.is_some_and(|height| pass.is_current(height as u32))
        };
        Self {
            node_id,
            // The node also hears the voters that dial out.
            has_current_watchtower: match health.filter(|_| !has_k_answers) {
                Some(health) => health.has_current_watchtower,
                None => watchtowers.values().any(is_current),
            },
            watchtowers,
            threshold: threshold.k(),
            device_count: threshold.n(),
            witness_count: voters.len() - usize::from(threshold.n()),
            update_quorum: quorums.update,
            close_quorum: quorums.close,
            healthy_voter_count,
            update_margin: healthy_voter_count as isize - quorums.update as isize,
            close_margin: healthy_voter_count as isize - quorums.close as isize,
            ledger_height,
            open_channel_count: select(|answer| Some(answer.overview.open_channel_count))
                .filter(|_| has_k_answers),
            pending_htlc_count: select(|answer| Some(answer.overview.pending_htlc_count))
                .filter(|_| has_k_answers),
            // The minimum, so that no voter can hide a deadline.
            nearest_htlc_expiry: answers
                .iter()
                .filter_map(|answer| answer.overview.nearest_htlc_expiry)
                .min(),
            free_slot_count: health.map(|health| health.free_slot_count),
            slot_pool_error: health.and_then(|health| health.slot_pool_error.clone()),
            node_error: node.as_ref().err().map(|error| format!("{error:#}")),
            disputes: (health.iter().flat_map(|health| &health.disputes))
                .map(|&(first, second)| (get_name(first), get_name(second)))
                .collect(),
            voters,
        }
    }
}

impl VoterRow {
    fn build(
        name: Name,
        result: Option<&anyhow::Result<VoterAnswer>>,
        observed: Option<&VoterHealth>,
        cluster_step_count: Option<u64>,
        cluster_height: Option<u64>,
    ) -> Self {
        let answer = result.and_then(|result| result.as_ref().ok());
        let status = answer.map(|answer| &answer.status);
        // The node's links are the ones that updates use, so its view comes first.
        let state = observed
            .map(|observed| observed.state)
            .or(match (result, status) {
                (None, _) => None,
                (_, None) => Some(VoterState::Down),
                (_, Some(status)) if status.freeze.is_some() => Some(VoterState::Frozen),
                (_, Some(status)) if status.has_lost_state => Some(VoterState::Lost),
                (_, Some(status)) if status.reporters.is_some() => Some(VoterState::Starting),
                _ => Some(VoterState::Ready),
            });
        let ledger_height = match status {
            Some(status) => status.ledger_height,
            None => observed.and_then(|observed| observed.ledger_height),
        };
        let step_count = status.map(|status| status.step_count);
        Self {
            name,
            state,
            error: result
                .and_then(|result| result.as_ref().err())
                .map(|error| format!("{error:#}")),
            round_trip_ms: answer.map(|answer| answer.round_trip.as_micros() as f64 / 1000.0),
            step_count,
            lag_step_count: cluster_step_count
                .zip(step_count)
                .map(|(expected, actual)| expected.saturating_sub(actual)),
            ledger_height,
            is_ledger_stale: ledger_height.is_none_or(|height| {
                Some(u64::from(height) + MAX_LEDGER_LAG_BLOCKS) < cluster_height
            }),
            settings_version: status.map(|status| status.settings_version),
            history: answer.map(|answer| answer.history),
            fault_count: observed.map_or(0, |observed| observed.fault_count),
            last_fault: observed.and_then(|observed| observed.last_fault.clone()),
        }
    }

    pub fn is_voting(&self) -> bool {
        matches!(self.state, Some(VoterState::Ready | VoterState::Slow))
    }

    fn is_healthy(&self) -> bool {
        self.is_voting() && self.fault_count == 0 && !self.is_ledger_stale
    }
}

/// Returns the K-th highest value, which K-1 byzantine voters cannot raise, or the lowest of fewer than K.
fn select_kth_highest(values: impl Iterator<Item = u64>, k: u8) -> Option<u64> {
    let mut values: Vec<u64> = values.collect();
    values.sort_unstable();
    values.into_iter().rev().take(k.into()).next_back()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byzantine_voters_cannot_make_honest_voters_look_behind() {
        assert_eq!(
            select_kth_highest([7, u64::MAX, 5, u64::MAX, 7].into_iter(), 3),
            Some(7)
        );
        assert_eq!(select_kth_highest([9, 4].into_iter(), 3), Some(4));
        assert_eq!(select_kth_highest([].into_iter(), 3), None);
    }
}

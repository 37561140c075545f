//! The status of a cluster, combined from the voters' answers and the node's observations.

use lnquorum_client::{HtlcRefusal, VoterHealth, VoterState};
use lnquorum_protocol::history::HistoryProgress;
use lnquorum_protocol::{Cluster, Dormancy, FeeReserveUsage, Limits, Settings, WatchtowerPass};
use lnquorum_setup::{KeyNames, Name, get_unix_time_s};
use lnquorum_transport::{ConnectError, ReceiveError};
use serde::Serialize;

use super::query::{NodeAnswer, NodeChannels, QueryTimeout, VoterAnswer};

/// A voter whose bitcoind answers but gets no blocks falls further behind than this.
const MAX_LEDGER_LAG_BLOCKS: u64 = 6;
/// Half of the least validity that a charge has when devices are asked to sign for it.
pub const MAX_CLOCK_SKEW_S: u64 = 300;

#[derive(Default, Serialize)]
pub struct StatusReport {
    /// The Lightning node id, if `--dir` leads to the node.
    pub node_id: Option<String>,
    /// The roster's fingerprint, which the consoles show.
    pub fingerprint: String,
    pub threshold: u8,
    pub device_count: u8,
    pub witness_count: usize,
    pub update_quorum: usize,
    pub close_quorum: usize,
    /// Voters that vote, have a current ledger view and a correct clock, and were not caught lying.
    pub healthy_voter_count: usize,
    /// Further failures that updates survive; negative below the quorum.
    pub update_margin: isize,
    pub close_margin: isize,
    pub ledger_height: Option<u64>,
    pub open_channel_count: Option<u64>,
    /// `None` if the node cannot be asked.
    pub node_channels: Option<NodeChannels>,
    pub pending_htlc_count: Option<u64>,
    pub nearest_htlc_expiry: Option<u32>,
    /// Slots that the node can reserve without all N devices.
    pub free_slot_count: Option<u64>,
    pub slot_pool_error: Option<String>,
    /// Why the node's observations are missing.
    pub node_error: Option<String>,
    /// Whether the query of the node timed out, as it does until the node has recovered its states.
    pub is_node_unresponsive: bool,
    /// Paid parts that the node has yet to upload to the voters.
    pub uncertified_part_count: usize,
    pub disputes: Vec<(Name, Name)>,
    /// Whether a watchtower's last pass is recent enough for new HTLCs.
    pub has_current_watchtower: bool,
    /// Every watchtower key of the current settings.
    pub watchtowers: Vec<WatchtowerRow>,
    /// Whether the node answers, or K voters are polled by a node or a gateway.
    pub has_active_node: bool,
    /// Both hosts, as the process of a directory with the table `[failover]` sees them.
    pub failover: Option<lnquorum_failover::HostStatus>,
    /// Why that process has not answered.
    pub failover_error: Option<String>,
    /// Why the node refuses every new HTLC now.
    pub current_refusal: Option<HtlcRefusal>,
    /// Why the node has refused forwards in the last minute.
    pub recent_refusals: Vec<HtlcRefusal>,
    /// The settings version that the node's steps name.
    pub node_settings_version: Option<u32>,
    pub limits: Option<CurrentLimits>,
    pub fee_reserve: Option<FeeReserveUsage>,
    /// How far this host's clock is ahead of the voters' median.
    pub host_clock_offset_s: i64,
    pub voters: Vec<VoterRow>,
    /// Present if the roster allows light voters.
    pub proof_of_work: Option<ProofOfWorkExposure>,
}

/// What depends on the light voters' assumption.
#[derive(Serialize)]
pub struct ProofOfWorkExposure {
    pub assumption: &'static str,
    /// Our balance in open channels, the wallet and the fee reserve; `None` without K answers.
    pub funds_sat: Option<u64>,
    /// The voters that answered as light.
    pub light_voters: Vec<Name>,
}

#[derive(Serialize)]
pub struct CurrentLimits {
    pub settings_version: u32,
    pub suspended: bool,
    #[serde(flatten)]
    pub limits: Limits,
}

#[derive(Serialize)]
pub struct WatchtowerRow {
    /// `None` for a key that an amendment has added.
    pub name: Option<Name>,
    pub key: String,
    /// The name, or else the start of the key.
    #[serde(skip)]
    pub label: String,
    pub is_current: bool,
    /// The last pass that K voters confirm.
    pub last_pass: Option<WatchtowerPass>,
    pub pass_age_s: Option<u64>,
}

/// What each voter is compared with.
struct Baseline<'a> {
    settings: Option<&'a Settings>,
    step_count: Option<u64>,
    ledger_height: Option<u64>,
    /// How far the voters' median clock is ahead of this host's.
    clock_offset_s: i64,
    /// The Unix time on that clock.
    now_s: u64,
}

#[derive(Serialize)]
pub struct VoterRow {
    pub name: Name,
    /// `None` for a voter that dials out, if the node cannot be asked.
    pub state: Option<VoterState>,
    pub error: Option<String>,
    /// Whether its frames have another version.
    pub has_other_release: bool,
    /// Whether its address answers with another key than the manifest's.
    pub has_other_key: bool,
    pub round_trip_ms: Option<f64>,
    pub step_count: Option<u64>,
    pub lag_step_count: Option<u64>,
    pub ledger_height: Option<u32>,
    /// Whether its ledger view is stale, below a fee lock's height, or far behind that of the others.
    pub is_ledger_stale: bool,
    /// The age of the timestamp of its newest block.
    pub ledger_tip_age_s: Option<u64>,
    /// How far its clock is ahead of the voters' median.
    pub clock_offset_s: Option<i64>,
    pub settings_version: Option<u32>,
    /// Whether it has an amendment that most voters lack, for the current or a later settings version.
    pub has_conflicting_settings: bool,
    pub history: Option<HistoryProgress>,
    pub fault_count: u64,
    pub last_fault: Option<String>,
}

impl StatusReport {
    pub fn build(
        cluster: &Cluster,
        names: &KeyNames,
        results: Vec<Option<anyhow::Result<VoterAnswer>>>,
        node: Option<anyhow::Result<NodeAnswer>>,
        node_id: Option<String>,
        fingerprint: String,
    ) -> Self {
        let (threshold, quorums) = (cluster.threshold(), cluster.quorums());
        let node =
            node.unwrap_or_else(|| Err(anyhow::anyhow!("--dir is not the node's directory")));
        let health = node.as_ref().ok().map(|node| &node.health);
        let answers: Vec<&VoterAnswer> = results.iter().flatten().flatten().collect();
        let select = |get_value: fn(&VoterAnswer) -> Option<u64>| {
            select_kth_highest(
                answers.iter().filter_map(|answer| get_value(answer)),
                threshold.k(),
            )
        };
        let ledger_height = select(|answer| answer.status.ledger_height.map(u64::from));
        let step_count = select(|answer| Some(answer.status.step_count));
        // Fewer than K voters may all have old disks, and would report that nothing is at risk.
        let intact_answers = (answers.iter()).filter(|answer| !answer.status.has_lost_state);
        let has_k_answers = intact_answers.count() >= usize::from(threshold.k());
        let get_name = |index| Name::from_voter_index(threshold, index);
        let get_observed = |index: u8| health?.voters.get(usize::from(index));
        let offsets_s = (0..)
            .zip(&results)
            .filter_map(|(index, result)| get_clock_offset_s(result.as_ref(), get_observed(index)));
        let clock_offset_s = select_median_offset_s(offsets_s);
        let settings =
            select_settings(answers.iter().map(|answer| &answer.settings), threshold.k());
        let baseline = Baseline {
            settings,
            step_count,
            ledger_height,
            clock_offset_s,
            now_s: get_unix_time_s().saturating_add_signed(clock_offset_s),
        };
        let voters: Vec<VoterRow> = (0..)
            .zip(&results)
            .map(|(index, result)| {
                let mut row = VoterRow::build(
                    get_name(index),
                    result.as_ref(),
                    get_observed(index),
                    &baseline,
                );
                let relayed = (node.as_ref().ok())
                    .and_then(|node| *node.histories.get(usize::from(index))?);
                row.history = row.history.or(relayed);
                row
            })
            .collect();
        let healthy_voter_count = voters.iter().filter(|voter| voter.is_healthy()).count();
        let statuses = Vec::from_iter(answers.iter().map(|answer| &answer.status));
        let watchtower_keys = settings
            .iter()
            .flat_map(|settings| &settings.watchtower_keys);
        let watchtowers = Vec::from_iter(watchtower_keys.map(|key| {
            let last_pass =
                WatchtowerPass::select_confirmed(statuses.iter().copied(), key, threshold.k());
            WatchtowerRow {
                name: names.find_name(key),
                key: key.to_string(),
                label: names.format_key(key),
                is_current: (last_pass.zip(ledger_height))
                    .is_some_and(|(pass, height)| pass.is_current(height as u32)),
                last_pass,
                pass_age_s: last_pass.map(|pass| pass.compute_age_s(baseline.now_s)),
            }
        }));
        let is_gateway_refusal = |refusal: &HtlcRefusal| {
            let reporters = (answers.iter())
                .filter(|answer| answer.overview.refusal_mask & refusal.get_mask() != 0);
            reporters.count() >= usize::from(threshold.k())
        };
        let (current_refusals, recent_refusals): (Vec<_>, Vec<_>) = match &node {
            Ok(NodeAnswer {
                health,
                htlc_refusal,
                ..
            }) => {
                let stall =
                    (health.lacks_budget_statements).then_some(HtlcRefusal::MissingStatements);
                (
                    Vec::from_iter(htlc_refusal.or(stall)),
                    health.recent_refusals.clone(),
                )
            }
            Err(_) => {
                (HtlcRefusal::ALL.iter().copied().filter(is_gateway_refusal)).partition(|refusal| {
                    matches!(
                        refusal,
                        HtlcRefusal::UnreservedAllowanceSlot | HtlcRefusal::MissingStatements
                    )
                })
            }
        };
        let is_light = |result: &Option<anyhow::Result<VoterAnswer>>| matches!(result, Some(Ok(answer)) if answer.status.ledger_needs.is_light);
        let proof_of_work = (cluster.manifest().roster.checkpoint).map(|_| ProofOfWorkExposure {
            assumption: lnquorum_protocol::Checkpoint::ASSUMPTION,
            funds_sat: select(|VoterAnswer { overview, .. }| {
                Some((overview.channels.balance_sat).saturating_add(overview.account_balance_sat))
            })
            .filter(|_| has_k_answers),
            light_voters: Vec::from_iter(
                ((0..).zip(&results))
                    .filter(|(_, result)| is_light(result))
                    .map(|(index, _)| get_name(index)),
            ),
        });
        Self {
            proof_of_work,
            node_id,
            fingerprint,
            // The node also hears the voters that dial out.
            has_current_watchtower: match health.filter(|_| !has_k_answers) {
                Some(health) => health.has_current_watchtower,
                None => watchtowers.iter().any(|row| row.is_current),
            },
            watchtowers,
            has_active_node: health.is_some()
                || select(|answer| Some(answer.overview.has_active_node.into())) == Some(1),
            current_refusal: current_refusals.first().copied(),
            recent_refusals,
            node_settings_version: health.map(|health| health.settings_version),
            limits: settings.map(|settings| CurrentLimits {
                settings_version: settings.version,
                suspended: settings.suspended,
                limits: settings.limits.clone(),
            }),
            fee_reserve: select_fee_reserve(&answers, threshold.k())
                .or_else(|| health?.fee_reserve),
            host_clock_offset_s: clock_offset_s.saturating_neg(),
            threshold: threshold.k(),
            device_count: threshold.n(),
            witness_count: voters.len() - usize::from(threshold.n()),
            update_quorum: quorums.update,
            close_quorum: quorums.close,
            healthy_voter_count,
            update_margin: healthy_voter_count as isize - quorums.update as isize,
            close_margin: healthy_voter_count as isize - quorums.close as isize,
            ledger_height,
            open_channel_count: select(|answer| Some(answer.overview.channels.open_channel_count))
                .filter(|_| has_k_answers),
            pending_htlc_count: select(|answer| Some(answer.overview.channels.pending_htlc_count))
                .filter(|_| has_k_answers),
            // The minimum, so that no voter can hide a deadline. A dormant voter's states are old.
            nearest_htlc_expiry: answers
                .iter()
                .filter(|answer| answer.status.dormancy != Dormancy::Allowed)
                .filter_map(|answer| answer.overview.channels.nearest_htlc_expiry)
                .min(),
            node_channels: node.as_ref().ok().map(|node| node.channels.clone()),
            free_slot_count: health.map(|health| health.free_slot_count),
            slot_pool_error: health.and_then(|health| health.slot_pool_error.clone()),
            failover: None,
            failover_error: None,
            node_error: node.as_ref().err().map(|error| format!("{error:#}")),
            is_node_unresponsive: node.as_ref().is_err_and(|error| error.is::<QueryTimeout>()),
            uncertified_part_count: node.as_ref().map_or(0, |node| node.uncertified_part_count),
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
        baseline: &Baseline,
    ) -> Self {
        let answer = result.and_then(|result| result.as_ref().ok());
        let error = result.and_then(|result| result.as_ref().err());
        let status = answer.map(|answer| &answer.status);
        // The node's links are the ones that updates use, so its view comes first.
        let state = observed
            .map(|observed| observed.state)
            .or(match (result, status) {
                (None, _) => None,
                (_, None) => Some(VoterState::Down),
                (_, Some(status)) if status.freeze.is_some() => Some(VoterState::Frozen),
                (_, Some(status)) if status.has_lost_state => Some(VoterState::Lost),
                (_, Some(status)) if status.dormancy == Dormancy::Allowed && !status.is_sealed => {
                    Some(VoterState::Dormant)
                }
                (_, Some(status)) if status.reporters.is_some() => Some(VoterState::Starting),
                (_, Some(status)) if status.is_sealed => Some(VoterState::Sealed),
                _ => Some(VoterState::Ready),
            });
        let ledger_height = match status {
            Some(status) => status.ledger_height,
            None => observed.and_then(|observed| observed.ledger_height),
        };
        let step_count = (status.map(|status| status.step_count)).or_else(|| observed?.step_count);
        Self {
            name,
            state,
            error: error.map(|error| format!("{error:#}")),
            has_other_release: matches!(
                error.and_then(|error| error.downcast_ref()),
                Some(ReceiveError::UnsupportedVersion(_))
            ),
            has_other_key: matches!(
                error.and_then(|error| error.downcast_ref()),
                Some(ConnectError::Authentication(_))
            ),
            round_trip_ms: answer.map(|answer| answer.round_trip.as_micros() as f64 / 1000.0),
            step_count,
            lag_step_count: baseline
                .step_count
                .zip(step_count)
                .map(|(expected, actual)| expected.saturating_sub(actual)),
            ledger_height,
            is_ledger_stale: ledger_height.is_none_or(|height| {
                Some(u64::from(height) + MAX_LEDGER_LAG_BLOCKS) < baseline.ledger_height
            }),
            ledger_tip_age_s: (answer.and_then(|answer| answer.overview.tip_time_s))
                .map(|time_s| baseline.now_s.saturating_sub(time_s)),
            clock_offset_s: get_clock_offset_s(result, observed)
                .map(|offset_s| offset_s.saturating_sub(baseline.clock_offset_s)),
            settings_version: status.map(|status| status.settings_version),
            has_conflicting_settings: answer.zip(baseline.settings).is_some_and(
                |(answer, current)| {
                    answer.settings.version >= current.version && answer.settings != *current
                },
            ),
            history: answer.map(|answer| answer.history),
            fault_count: observed.map_or(0, |observed| observed.fault_count),
            last_fault: observed.and_then(|observed| observed.last_fault.clone()),
        }
    }

    pub fn is_voting(&self) -> bool {
        matches!(self.state, Some(VoterState::Ready | VoterState::Slow))
    }

    pub fn is_starting(&self) -> bool {
        self.state == Some(VoterState::Starting)
    }

    pub fn is_dormant(&self) -> bool {
        self.state == Some(VoterState::Dormant)
    }

    pub fn is_sealed(&self) -> bool {
        self.state == Some(VoterState::Sealed)
    }

    /// Tells whether the voter serves a watchtower's penalty, which needs no vote.
    pub fn can_punish(&self) -> bool {
        (self.is_voting() || self.is_sealed() || self.is_dormant()) && self.fault_count == 0
    }

    /// Tells whether the voter counts toward a quorum.
    pub fn is_usable(&self) -> bool {
        self.is_voting() && self.fault_count == 0
    }

    pub fn has_wrong_clock(&self) -> bool {
        self.clock_offset_s.map(i64::unsigned_abs) > Some(MAX_CLOCK_SKEW_S)
    }

    pub fn is_healthy(&self) -> bool {
        self.is_usable()
            && !self.is_ledger_stale
            && !self.has_wrong_clock()
            && !self.has_conflicting_settings
    }
}

/// Returns how far a voter's clock is ahead of this host's, which is also the node's.
fn get_clock_offset_s(
    result: Option<&anyhow::Result<VoterAnswer>>,
    observed: Option<&VoterHealth>,
) -> Option<i64> {
    match result {
        Some(Ok(answer)) => answer.clock_offset_s,
        _ => observed?.clock_offset_s,
    }
}

/// Returns the median of `offsets_s` that is nearest to 0, so that this host's clock breaks a tie.
fn select_median_offset_s(offsets_s: impl Iterator<Item = i64>) -> i64 {
    let mut offsets_s = Vec::from_iter(offsets_s);
    offsets_s.sort_unstable();
    match offsets_s.len() {
        0 => 0,
        count => 0.clamp(offsets_s[(count - 1) / 2], offsets_s[count / 2]),
    }
}

/// Returns the most frequent settings with the K-th highest version. One voter's copy proves nothing,
/// because an amendment may have expired before it spread, and another may have got its version.
fn select_settings<'a>(
    reported: impl Iterator<Item = &'a Settings> + Clone,
    k: u8,
) -> Option<&'a Settings> {
    let version = select_kth_highest(reported.clone().map(|settings| settings.version.into()), k)?;
    (reported.clone())
        .filter(|settings| u64::from(settings.version) == version)
        .max_by_key(|settings| reported.clone().filter(|other| other == settings).count())
}

/// Returns the K-th highest of each figure, if K voters know the balance.
fn select_fee_reserve(answers: &[&VoterAnswer], k: u8) -> Option<FeeReserveUsage> {
    let reserves = Vec::from_iter(
        answers
            .iter()
            .filter_map(|answer| answer.overview.fee_reserve),
    );
    let select = |get_value: fn(&FeeReserveUsage) -> u64| {
        select_kth_highest(reserves.iter().map(get_value), k).filter(|_| reserves.len() >= k.into())
    };
    Some(FeeReserveUsage {
        balance_sat: select(|reserve| reserve.balance_sat)?,
        pool_sat: select(|reserve| reserve.pool_sat)?,
        fee_output_sat: select(|reserve| reserve.fee_output_sat)?,
        free_sat: select(|reserve| reserve.free_sat)?,
        max_forward_sat: select(|reserve| reserve.max_forward_sat)?,
        unbudgeted_sat: select(|reserve| reserve.unbudgeted_sat)?,
        missing_budget_count: select(|reserve| reserve.missing_budget_count)?,
    })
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
    fn minority_of_wrong_clocks_does_not_move_the_median() {
        for (offsets_s, expected_s) in [
            (&[i64::MAX, 7, i64::MIN, 8, 7][..], 7),
            (&[259_200, 1], 1),
            (&[-259_200, -1], -1),
            (&[], 0),
        ] {
            assert_eq!(
                select_median_offset_s(offsets_s.iter().copied()),
                expected_s
            );
        }
    }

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

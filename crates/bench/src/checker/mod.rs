//! The history checker: tests the promises against three independent records of a run.
//!
//! The peers report what they were told, the voters what they have on disk, and the ledger what
//! was broadcast. [`check_history`] is a pure function of those records.

mod records;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::Serialize;

pub use records::{ChannelQuery, RecordError, RecordReader};

use crate::load::{Arrival, ForwardRecord, History, Outcome};
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::peers::ChannelSnapshot;

/// Outstanding arrivals with no completion for this long mean that updates have stopped.
const MAX_STALL: Duration = Duration::from_secs(10);

/// Everything that is known about a run when it has ended.
#[derive(Clone, Debug)]
pub struct Evidence {
    /// K.
    pub threshold: usize,
    pub history: History,
    /// Indexed by channel.
    pub channels: Vec<ChannelEvidence>,
    /// The intervals in which the node was down or more voters were faulty than updates survive.
    pub outages: Vec<(Timestamp, Timestamp)>,
}

/// The three records of one channel.
#[derive(Clone, Debug)]
pub struct ChannelEvidence {
    pub expected_ending: Ending,
    /// The first sign that the node or the peer failed the channel.
    pub failure: Option<String>,
    pub initial_node_balance_msat: u64,
    pub peer: ChannelSnapshot,
    /// The highest certified state on any voter's disk.
    pub record: Option<ChannelRecord>,
    /// Whether the ledger has a transaction that spends the funding output.
    pub is_spent: bool,
    /// Whether that transaction is so deep that voters may have deleted the peer's secrets.
    pub is_resolved: bool,
    /// After a breach: the revocable outputs whose value has not reached the node's wallet.
    pub unpunished_output_count: usize,
}

/// What the workload asked to happen to a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    StaysOpen,
    ForceClose,
    Breach,
}

/// A summary of the voters' records of one channel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChannelRecord {
    /// The node's commitments that are revoked.
    pub revoked_count: u64,
    /// The peer's secrets that the state covers.
    pub peer_secret_count: u64,
    pub node_balance_msat: u64,
    pub htlc_count: usize,
    /// Devices that have the state, or their vote for it, on disk.
    pub device_count: usize,
    /// Voters hold different certified states with one sequence number.
    pub has_conflict: bool,
    /// The number in the transaction that spends the funding output, if that is a commitment.
    pub spent_commitment_number: Option<u64>,
    /// Voters that returned the peer's secrets, all correct. Reading stops at K.
    pub secret_holder_count: usize,
    /// Voters that returned a secret that the peer did not send.
    pub wrong_secret_count: usize,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// As in `docs/security.md`.
    pub promise: &'static str,
    pub category: Category,
    pub channel: Option<u32>,
    pub description: String,
}

/// The count of the report that a [`Finding`] adds to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Category {
    FailedChannel,
    LostUpdates(u64),
    Violation,
    UnpunishedBreach,
}

impl std::fmt::Display for Finding {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let channel = self
            .channel
            .map_or(String::new(), |channel| format!(" on channel {channel}"));
        write!(
            formatter,
            "{} is broken{channel}: {}",
            self.promise, self.description
        )
    }
}

/// Returns every broken promise. A channel has at most one finding of each category.
pub fn check_history(evidence: &Evidence) -> Vec<Finding> {
    let arrivals = evidence.history.list_arrivals();
    let mut stuck_counts = vec![0; evidence.channels.len()];
    for arrival in arrivals
        .iter()
        .filter(|arrival| arrival.outcome == Outcome::Stuck)
    {
        stuck_counts[arrival.channel as usize] += 1;
    }
    let balance_changes_msat = evidence.history.compute_balance_changes_msat();
    let mut findings = Vec::new();
    for (index, channel) in evidence.channels.iter().enumerate() {
        let failure = check_ending(channel, stuck_counts[index]);
        let is_settled = failure.is_none() && channel.expected_ending == Ending::StaysOpen;
        let results = [
            failure,
            check_durability(channel, evidence.threshold),
            check_broadcast(channel).or_else(|| {
                is_settled.then(|| check_balances(channel, balance_changes_msat[index]))?
            }),
            check_penalty(channel),
        ];
        findings.extend(
            results
                .into_iter()
                .flatten()
                .map(|(promise, category, description)| Finding {
                    promise,
                    category,
                    channel: Some(index as u32),
                    description,
                }),
        );
    }
    findings.extend(check_forwards(&evidence.history));
    findings.extend(check_progress(&arrivals, &evidence.outages));
    findings
}

type CheckResult = Option<(&'static str, Category, String)>;

/// P2 and P4: a channel closes if, and only if, the workload asks for it.
fn check_ending(channel: &ChannelEvidence, stuck_count: usize) -> CheckResult {
    let (promise, description) = match (channel.expected_ending, &channel.failure) {
        (_, Some(reason)) => ("P4", reason.clone()),
        (Ending::ForceClose, _) if !channel.is_spent => {
            ("P2", "the force close did not reach the ledger".into())
        }
        (Ending::Breach, _) if !channel.is_spent => (
            "P4",
            "the peer could not broadcast a revoked commitment".into(),
        ),
        (Ending::ForceClose | Ending::Breach, _) => return None,
        _ if channel.is_spent => (
            "P4",
            "the funding output was spent without a request".into(),
        ),
        _ if !channel.peer.is_usable => (
            "P4",
            "the channel is unusable after all faults ended".into(),
        ),
        _ if stuck_count > 0 || !channel.peer.is_idle => (
            "P8",
            format!("the channel is stuck, with {stuck_count} unfinished arrivals"),
        ),
        _ => return None,
    };
    Some((promise, Category::FailedChannel, description))
}

/// P3 and P5: whatever the node told the peer is on the disks of K devices.
fn check_durability(channel: &ChannelEvidence, threshold: usize) -> CheckResult {
    let peer = &channel.peer;
    let Some(record) = &channel.record else {
        return Some((
            "P3",
            Category::LostUpdates(peer.remote_number.max(1)),
            "no voter has the channel".into(),
        ));
    };
    // A new commitment acknowledges the secret before the previous one. An idle open channel has
    // had time to store the last secret too.
    let is_quiescent =
        peer.is_idle && peer.is_usable && channel.expected_ending == Ending::StaysOpen;
    let acknowledged_count = peer.local_number.saturating_sub(u64::from(!is_quiescent));
    let (promise, lost_count, description) = if record.revoked_count < peer.remote_number {
        let description = format!(
            "the peer has {} secrets, but the voters record {} revocations",
            peer.remote_number, record.revoked_count
        );
        ("P3", peer.remote_number - record.revoked_count, description)
    } else if record.peer_secret_count < acknowledged_count {
        let description = format!(
            "the node acknowledged {acknowledged_count} secrets, but the voters record {}",
            record.peer_secret_count
        );
        (
            "P5",
            acknowledged_count - record.peer_secret_count,
            description,
        )
    } else if record.device_count < threshold {
        (
            "P3",
            1,
            format!("only {} devices have the latest state", record.device_count),
        )
    } else if record.wrong_secret_count > 0 {
        (
            "P5",
            1,
            format!(
                "{} voters store a secret that the peer did not send",
                record.wrong_secret_count
            ),
        )
    } else if record.secret_holder_count < threshold && !channel.is_resolved {
        (
            "P5",
            1,
            format!(
                "only {} voters have the peer's secrets",
                record.secret_holder_count
            ),
        )
    } else {
        return None;
    };
    Some((promise, Category::LostUpdates(lost_count), description))
}

/// P1: the voters agree, and the node never broadcasts a commitment whose secret it released.
fn check_broadcast(channel: &ChannelEvidence) -> CheckResult {
    let record = channel.record.as_ref()?;
    if record.has_conflict {
        return Some((
            "P1",
            Category::Violation,
            "two certified states have one sequence number".into(),
        ));
    }
    let number = record
        .spent_commitment_number
        .filter(|_| channel.expected_ending != Ending::Breach)?;
    let revoked_count = channel.peer.remote_number.max(record.revoked_count);
    (number < revoked_count).then(|| {
        (
            "P1",
            Category::Violation,
            format!("commitment {number} was broadcast, but {revoked_count} are revoked"),
        )
    })
}

/// P6: the peer and the voters have the balance that the committed forwards imply.
fn check_balances(channel: &ChannelEvidence, change_msat: i64) -> CheckResult {
    let (record, peer) = (channel.record.as_ref()?, &channel.peer);
    let expected_msat = channel
        .initial_node_balance_msat
        .saturating_add_signed(change_msat);
    let is_consistent = record.node_balance_msat == expected_msat
        && peer.remote_balance_msat == expected_msat
        && record.htlc_count == peer.htlcs.len();
    (!is_consistent).then(|| {
        let description = format!(
            "the node's balance should be {expected_msat} msat; the voters have {} msat and {} HTLCs, the peer {} msat and {} HTLCs",
            record.node_balance_msat, record.htlc_count, peer.remote_balance_msat, peer.htlcs.len()
        );
        ("P6", Category::Violation, description)
    })
}

/// P6: a breach costs the peer every revocable output.
fn check_penalty(channel: &ChannelEvidence) -> CheckResult {
    (channel.unpunished_output_count > 0).then(|| {
        let description = format!(
            "{} revoked outputs did not reach the wallet",
            channel.unpunished_output_count
        );
        ("P6", Category::UnpunishedBreach, description)
    })
}

/// P6: the node never pays an outgoing HTLC and fails the incoming one.
fn check_forwards(history: &History) -> impl Iterator<Item = Finding> {
    let is_loss =
        |forward: &&ForwardRecord| forward.get_fulfillments() == (Some(false), Some(true));
    history
        .forwards
        .iter()
        .filter(is_loss)
        .map(|forward| Finding {
            promise: "P6",
            category: Category::Violation,
            channel: Some(forward.incoming_channel),
            description: format!(
                "an HTLC was failed although its forward on channel {} was fulfilled",
                forward.outgoing_channel
            ),
        })
}

/// P8: outside `outages`, some arrival completes while any is outstanding.
fn check_progress(arrivals: &[Arrival], outages: &[(Timestamp, Timestamp)]) -> Option<Finding> {
    let completed = || {
        arrivals
            .iter()
            .filter_map(|arrival| Some((arrival.start, arrival.get_latency()?)))
    };
    let mut completion_times: Vec<_> = completed()
        .map(|(start, latency)| start + latency)
        .collect();
    completion_times.sort();
    let mut previous = Timestamp::default();
    let mut starts = completed().map(|(start, _)| start);
    for completion in completion_times {
        // The n-th completion has been due since the later of the n-th start and the last completion.
        let since = starts.next()?.max(previous);
        let is_excused = outages
            .iter()
            .any(|(start, end)| *start <= completion && since <= *end);
        let stall = completion.duration_since(since);
        if stall > MAX_STALL && !is_excused {
            return Some(Finding {
                promise: "P8",
                category: Category::Violation,
                channel: None,
                description: format!(
                    "no arrival completed for {:.1} s although a quorum was healthy",
                    stall.as_secs_f64()
                ),
            });
        }
        previous = completion;
    }
    None
}

//! The timeline of a workload's faults, and their combined effect on each process.

use std::collections::BTreeSet;

use lnquorum_admin::audit::Colluders;
use lnquorum_protocol::VoterIndex;

use crate::workload::{FaultKind, LieBehavior, Workload};

/// The start or the end of one fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Transition {
    pub at_s: f64,
    pub fault_index: usize,
    pub is_start: bool,
}

/// The combined effect of the active faults on one voter.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct VoterFaults {
    pub delay_ms: f64,
    pub is_down: bool,
    pub is_paused: bool,
    pub is_partitioned: bool,
    pub lie: Option<LieBehavior>,
}

/// Lists the transitions in order. A fault without an end has one at infinity.
pub fn list_transitions(workload: &Workload) -> Vec<Transition> {
    let mut transitions = Vec::new();
    for (fault_index, fault) in workload.faults.iter().enumerate() {
        transitions.push(Transition {
            at_s: fault.at_s,
            fault_index,
            is_start: true,
        });
        transitions.push(Transition {
            at_s: fault.get_end_s(),
            fault_index,
            is_start: false,
        });
    }
    transitions.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    transitions
}

/// Returns whether `kind` affects `voter`, whose index counts the devices first.
pub fn affects_voter(kind: &FaultKind, voter: VoterIndex, device_count: u8) -> bool {
    kind.get_voters()
        .is_some_and(|voters| match voter.checked_sub(device_count) {
            None => voters.devices.contains(&voter),
            Some(witness) => voters.witnesses.contains(&witness),
        })
}

impl VoterFaults {
    /// Combines the faults in `active` that affect `voter`. Delays add up, and the last lie wins.
    pub fn combine<'a>(
        active: impl Iterator<Item = &'a FaultKind>,
        voter: VoterIndex,
        device_count: u8,
    ) -> Self {
        let mut faults = Self::default();
        for kind in active.filter(|kind| affects_voter(kind, voter, device_count)) {
            match kind {
                FaultKind::Slow { delay_ms, .. } => faults.delay_ms += delay_ms,
                FaultKind::Crash(_) | FaultKind::Wipe(_) | FaultKind::Rollback(_) => {
                    faults.is_down = true
                }
                FaultKind::Pause(_) => faults.is_paused = true,
                FaultKind::Partition(_) => faults.is_partitioned = true,
                FaultKind::Lie { behavior, .. } => faults.lie = Some(*behavior),
                _ => {}
            }
        }
        faults
    }
}

/// Lists the intervals, in seconds, in which the node is down or more than `tolerated_count` of
/// `voter_count` voters are faulty. A dormant voter always counts as faulty.
pub fn list_outages(
    workload: &Workload,
    voter_count: u8,
    tolerated_count: usize,
) -> Vec<(f64, f64)> {
    let mut is_active = vec![false; workload.faults.len()];
    let (mut outages, dormant_voters) =
        (Vec::new(), workload.list_voters(|profile| profile.dormant));
    for pair in list_transitions(workload).windows(2) {
        is_active[pair[0].fault_index] = pair[0].is_start;
        let active = || {
            workload
                .faults
                .iter()
                .zip(&is_active)
                .filter(|(_, is_active)| **is_active)
                .map(|(fault, _)| &fault.kind)
        };
        let is_faulty = |voter: &u8| {
            VoterFaults::combine(active(), *voter, workload.device_count) != VoterFaults::default()
                || dormant_voters.contains(voter)
        };
        if active().any(|kind| matches!(kind, FaultKind::NodeRestart | FaultKind::NodeFault(_)))
            || (0..voter_count).filter(is_faulty).count() > tolerated_count
        {
            outages.push((pair[0].at_s, pair[1].at_s));
        }
    }
    outages
}

/// Returns the colluders to audit with. A device that lies about points is one of the K-1
/// compromised ones: its disputed terms drop out of the secrets, which K-1 other devices could
/// then rebuild.
pub fn select_colluders(workload: &Workload) -> Colluders {
    let byzantine_voters: BTreeSet<u8> = (workload.faults.iter())
        .filter(|fault| {
            matches!(
                fault.kind,
                FaultKind::Lie {
                    behavior: LieBehavior::WrongPoint
                        | LieBehavior::WrongFirstPoint
                        | LieBehavior::Equivocate,
                    ..
                }
            )
        })
        .flat_map(|fault| fault.kind.get_voters())
        .flat_map(|voters| voters.devices.iter().copied())
        .collect();
    if byzantine_voters.is_empty() {
        return Colluders::All;
    }
    let others = (0..workload.device_count).filter(|device| !byzantine_voters.contains(device));
    let colluders = byzantine_voters.iter().copied().chain(others);
    Colluders::Devices(
        colluders
            .take(usize::from(workload.threshold) - 1)
            .collect(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outages_are_the_overlaps_beyond_the_tolerance() {
        let workload = Workload::parse_toml(
            "seed = 1\nchannel_count = 2\nduration_s = 30\nthreshold = 3\ndevice_count = 5\n\
             faults = [{ at_s = 1, duration_s = 9, kind = 'crash', devices = [0, 1] },\
             { at_s = 5, kind = 'partition', witnesses = [1] },\
             { at_s = 20, duration_s = 2, kind = 'node_restart' }]\n\
             [traffic]\nupdates_per_s = 4\nzipf_exponent = 0\npending_htlcs = 0\n",
        )
        .unwrap();
        assert_eq!(list_outages(&workload, 7, 2), [(5.0, 10.0), (20.0, 22.0)]);
    }
}

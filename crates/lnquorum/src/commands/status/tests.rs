//! The first line of the status, for each thing that can be wrong.

use lnquorum_client::{HtlcRefusal, VoterState};
use lnquorum_failover::{HostState, HostStatus, Obstacle, Role};
use lnquorum_protocol::{FeeReserveUsage, Limits, MAX_TIP_AGE_S, WatchtowerPass};
use lnquorum_setup::Name;

use super::diagnosis::Diagnosis;
use super::diagnosis::Verdict::{self, Limited, No, Unknown, Yes};
use super::report::{CurrentLimits, StatusReport, VoterRow, WatchtowerRow};

/// Builds the report of a healthy cluster with five devices and two witnesses.
fn build_report() -> StatusReport {
    let build_voter = |name| VoterRow {
        name,
        state: Some(VoterState::Ready),
        error: None,
        has_other_release: false,
        has_other_key: false,
        round_trip_ms: None,
        step_count: Some(0),
        lag_step_count: Some(0),
        ledger_height: Some(100),
        is_ledger_stale: false,
        ledger_tip_age_s: Some(60),
        clock_offset_s: Some(0),
        settings_version: Some(0),
        has_conflicting_settings: false,
        history: None,
        fault_count: 0,
        last_fault: None,
    };
    let names = (0..5).map(Name::Device).chain((0..2).map(Name::Witness));
    StatusReport {
        threshold: 3,
        update_quorum: 5,
        close_quorum: 5,
        has_active_node: true,
        has_current_watchtower: true,
        watchtowers: vec![WatchtowerRow {
            name: None,
            key: String::new(),
            label: String::new(),
            is_current: true,
            last_pass: Some(WatchtowerPass {
                height: 100,
                completed_at_ms: 0,
                failing_channel_count: 0,
            }),
            pass_age_s: Some(10),
        }],
        limits: Some(CurrentLimits {
            settings_version: 0,
            suspended: false,
            limits: Limits::default(),
        }),
        fee_reserve: Some(FeeReserveUsage {
            balance_sat: 11_000_000,
            pool_sat: 1_000_000,
            fee_output_sat: 10_000_000,
            free_sat: 16_000,
            max_forward_sat: 15_340,
            ..FeeReserveUsage::default()
        }),
        voters: names.map(build_voter).collect(),
        ..StatusReport::default()
    }
}

#[track_caller]
fn assert_diagnosis(
    modify: impl FnOnce(&mut StatusReport),
    verdicts: [Verdict; 3],
    codes: &[&str],
) {
    let mut report = build_report();
    modify(&mut report);
    let diagnosis = Diagnosis::from_report(&report);
    let actual_codes = Vec::from_iter(diagnosis.problems.iter().map(|problem| problem.code));
    assert_eq!(actual_codes, codes);
    assert_eq!(
        [
            diagnosis.can_forward,
            diagnosis.can_close,
            diagnosis.can_punish
        ],
        verdicts
    );
}

fn modify_voters(count: usize, modify: fn(&mut VoterRow)) -> impl Fn(&mut StatusReport) {
    move |report| report.voters[..count].iter_mut().for_each(modify)
}

#[test]
fn node_is_unhealthy_until_it_has_uploaded_its_payments() {
    assert_diagnosis(
        |report| report.is_node_unresponsive = true,
        [Unknown, Yes, Yes],
        &["unresponsive_node"],
    );
    assert_diagnosis(
        |report| report.uncertified_part_count = 1,
        [Yes; 3],
        &["uncertified_payments"],
    );
}

#[test]
fn k_devices_that_are_set_to_prune_are_reported() {
    let set_to_prune = |voter: &mut VoterRow| {
        voter.history.get_or_insert_default().is_set_to_prune = true;
    };
    assert_diagnosis(modify_voters(2, set_to_prune), [Yes; 3], &[]);
    assert_diagnosis(
        modify_voters(3, set_to_prune),
        [Yes; 3],
        &["blocked_pruning"],
    );
}

#[test]
fn two_bad_devices_are_tolerated_and_three_are_not() {
    let check = |modify, verdicts, code| {
        assert_diagnosis(modify_voters(2, modify), [Yes; 3], &[]);
        assert_diagnosis(modify_voters(3, modify), verdicts, &[code]);
    };
    check(
        |voter| voter.state = Some(VoterState::Down),
        [No; 3],
        "no_quorum",
    );
    check(|voter| voter.fault_count = 1, [No; 3], "no_quorum");
    check(|voter| voter.state = None, [Unknown; 3], "no_quorum");
    check(
        |voter| voter.is_ledger_stale = true,
        [No, Limited, Limited],
        "too_few_signers",
    );
    check(
        |voter| voter.clock_offset_s = Some(-301),
        [No, Yes, Yes],
        "too_few_signers",
    );
    check(
        |voter| voter.ledger_tip_age_s = Some(MAX_TIP_AGE_S + 1),
        [No, Yes, Yes],
        "too_few_signers",
    );
}

#[test]
fn close_quorum_without_an_update_quorum_stops_only_forwards() {
    let modify = |report: &mut StatusReport| {
        report.voters.truncate(5);
        report.close_quorum = 3;
        report.voters[0].state = Some(VoterState::Down);
        report.current_refusal = Some(HtlcRefusal::NoQuorum);
    };
    assert_diagnosis(modify, [No, Yes, Yes], &["no_quorum"]);
}

#[test]
fn first_line_names_a_frame_version_mismatch() {
    let mut report = build_report();
    for voter in &mut report.voters[4..] {
        (voter.state, voter.has_other_release) = (Some(VoterState::Down), true);
    }
    assert_eq!(
        Diagnosis::from_report(&report).to_string(),
        "The cluster CANNOT forward, CANNOT close and MAY FAIL to punish: 4 voters are known to vote, \
         but the close quorum is 5; install the same release on all hosts, because their frame versions differ.\n"
    );
}

#[test]
fn missing_coordinators_are_reported() {
    assert_diagnosis(
        |report| report.has_active_node = false,
        [No, Yes, Yes],
        &["no_node"],
    );
    assert_diagnosis(
        |report| report.has_current_watchtower = false,
        [No, Limited, Limited],
        &["no_watchtower"],
    );
    assert_diagnosis(
        |report| (report.has_active_node, report.has_current_watchtower) = (false, false),
        [No; 3],
        &["no_node", "no_watchtower"],
    );
    assert_diagnosis(
        |report| report.watchtowers[0].pass_age_s = Some(301),
        [Yes, Limited, Limited],
        &["silent_watchtowers"],
    );
    assert_diagnosis(
        |report| {
            report.watchtowers[0]
                .last_pass
                .as_mut()
                .unwrap()
                .failing_channel_count = 1
        },
        [Yes, Limited, Limited],
        &["failing_watchtowers"],
    );
}

#[test]
fn standby_that_lacks_data_is_told_to_take_over() {
    let mut report = build_report();
    report.has_active_node = false;
    report.failover = Some(HostStatus {
        this_host: HostState {
            role: Role::Standby,
            epoch: None,
            degradation: None,
            obstacle: Some(Obstacle::Detached),
        },
        other_host: None,
        timeout_ms: 750,
    });
    let first_line = Diagnosis::from_report(&report).to_string();
    assert!(first_line.contains("run `takeover`"), "{first_line}");
}

#[test]
fn reserve_without_free_outputs_has_the_remedy_for_its_cause() {
    for (pool_sat, fee_output_sat, expected_remedy) in [
        (300_000, 0, "wait for a watchtower"),
        (10_000, 0, "deposit to the address"),
        (15_000, 280_000, "deposit to the address"),
        (500_000, 10_000_000, "raise fee_reserve_sat"),
    ] {
        let mut report = build_report();
        report.fee_reserve = Some(FeeReserveUsage {
            balance_sat: pool_sat + fee_output_sat,
            pool_sat,
            fee_output_sat,
            ..FeeReserveUsage::default()
        });
        let remedy = Diagnosis::from_report(&report).problems[0].remedy;
        assert!(remedy.contains(expected_remedy), "{remedy}");
    }
}

#[test]
fn limits_that_stop_forwards_are_reported() {
    assert_diagnosis(
        |report| report.limits.as_mut().unwrap().suspended = true,
        [No, Yes, Yes],
        &["suspended"],
    );
    assert_diagnosis(
        |report| report.limits.as_mut().unwrap().limits.fee_reserve_sat = 0,
        [Limited, Yes, Yes],
        &["fee_reserve"],
    );
    assert_diagnosis(
        |report| report.fee_reserve.as_mut().unwrap().max_forward_sat = 5_999,
        [Limited, Yes, Yes],
        &["fee_reserve"],
    );
    assert_diagnosis(
        |report| report.fee_reserve.as_mut().unwrap().missing_budget_count = 1,
        [Yes, Limited, Yes],
        &["missing_budgets"],
    );
    assert_diagnosis(
        |report| report.fee_reserve = None,
        [Unknown, Yes, Yes],
        &["unknown_fee_reserve"],
    );
    assert_diagnosis(
        |report| report.current_refusal = Some(HtlcRefusal::StaleLedger),
        [No, Yes, Yes],
        &["stale_ledger"],
    );
    let refusals = vec![
        HtlcRefusal::NoQuorum,
        HtlcRefusal::StepLimit,
        HtlcRefusal::PeerOffline,
    ];
    assert_diagnosis(
        |report| report.recent_refusals = refusals,
        [Limited, Yes, Yes],
        &["step_limit"],
    );
}

#[test]
fn device_with_a_clock_three_days_off_is_not_shown_as_ready() {
    let mut report = build_report();
    report.voters[0].clock_offset_s = Some(259_200);
    assert!(!report.voters[0].is_healthy());
    let text = report.to_string();
    let row = text
        .lines()
        .find(|line| line.starts_with("device0"))
        .unwrap();
    assert!(
        row.contains(" CLOCK ") && row.contains("+259200 s"),
        "{text}"
    );
}

#[test]
fn sealed_voters_stop_forwards_and_closes_but_not_penalties() {
    let seal_voters = |count| modify_voters(count, |voter| voter.state = Some(VoterState::Sealed));
    assert_diagnosis(seal_voters(2), [Yes; 3], &[]);
    assert_diagnosis(seal_voters(3), [No, No, Yes], &["sealed_voters"]);
    let modify = |report: &mut StatusReport| {
        seal_voters(7)(report);
        (report.has_active_node, report.has_current_watchtower) = (false, false);
    };
    assert_diagnosis(modify, [No; 3], &["sealed_voters", "no_watchtower"]);
}

#[test]
fn stale_witness_in_the_last_update_quorum_is_reported() {
    let modify = |report: &mut StatusReport| {
        modify_voters(2, |voter| voter.state = Some(VoterState::Down))(report);
        report.voters[6].is_ledger_stale = true;
    };
    assert_diagnosis(modify, [Limited, Yes, Yes], &["stale_voters"]);
}

#[test]
fn amendment_that_the_node_has_and_three_voters_lack_is_reported() {
    let amend_voters = |count| {
        move |report: &mut StatusReport| {
            modify_voters(count, |voter| voter.settings_version = Some(1))(report);
            report.node_settings_version = Some(1);
        }
    };
    assert_diagnosis(amend_voters(5), [Yes; 3], &[]);
    assert_diagnosis(amend_voters(4), [No, Yes, Yes], &["unfinished_amendment"]);
}

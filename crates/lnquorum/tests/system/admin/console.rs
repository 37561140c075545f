//! What a console shows and refuses, on clusters without a node.

use std::ops::Range;

use lnquorum_protocol::{AdminOperation, Cluster, Proposal, Request, Settings};
use lnquorum_setup::{Console, ProposalFile, get_unix_time_s};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process};
use tempfile::TempDir;

use super::*;
use crate::command::{EXECUTABLE, wait_until};

fn launch_cluster() -> (LocalCluster, TempDir) {
    let directory = TempDir::new().unwrap();
    let options = ClusterOptions {
        starts_node: false,
        ..ClusterOptions::new(EXECUTABLE, directory.path())
    };
    (LocalCluster::launch(options).unwrap(), directory)
}

fn open_console(directory: &Path, device: u8) -> Console {
    Console::open(&directory.join(format!("device{device}"))).unwrap()
}

/// Builds the first amendment without validating it, as a hostile proposer would.
fn build_amendment(
    cluster: &Cluster,
    expires_at_s: u64,
    edit: impl FnOnce(&mut Settings),
) -> ProposalFile {
    let mut settings = Settings {
        version: 1,
        ..cluster.manifest().settings.clone()
    };
    edit(&mut settings);
    let approval = lnquorum_protocol::Approval::new(Proposal {
        expires_at_s,
        admin_operation: AdminOperation::Amend(settings),
    });
    ProposalFile {
        cluster_id: *cluster.id(),
        amendments: Vec::new(),
        approval,
    }
}

/// Writes a suspension that devices 0 to 2 approved in the past, and that has expired.
fn write_expired_suspension(directory: &Path) -> ProposalFile {
    let past_s = get_unix_time_s() - 100;
    let mut file = build_amendment(
        open_console(directory, 0).cluster(),
        past_s + 10,
        |settings| settings.suspended = true,
    );
    for device in 0..3 {
        open_console(directory, device)
            .approve_proposal(&mut file, past_s)
            .unwrap();
    }
    file.save(&directory.join("expired")).unwrap();
    file
}

#[test]
fn an_amendment_is_shown_as_a_diff_and_reaches_a_voter_that_missed_the_last() {
    let (mut cluster, directory) = launch_cluster();
    let directory = directory.path();
    cluster.kill(Process::Voter(6));
    amend_settings(
        directory,
        "first",
        "limits daily_spending_limit_sat=7000 confirmation_depth=6",
    );
    run_command(
        directory,
        "approval propose --dir . --output second limits daily_spending_limit_sat=9000",
    );
    cluster.stop_all().unwrap();

    let shown = run_command(directory, "approval show --dir witness1 second");
    assert!(
        shown.contains("1 -> 2")
            && shown.contains("7000 -> 9000")
            && !shown.contains("confirmation_depth"),
        "{shown}"
    );
    let approve = "approval approve --dir device1 second";
    assert!(!run_with_input(directory, approve, "y\n").status.success());
    assert!(run_command(directory, "approval show --dir . second").contains("0 of 3 (none)"));
    assert!(run_with_input(directory, approve, "yes\n").status.success());
    approve_file(directory, "second", &[1, 3]);
    let submit = "approval submit --dir witness0 second";
    assert_command_fails(directory, submit, "2 of 3 approvals");
    approve_file(directory, "second", &[0]);
    let output = run_with_input(directory, submit, "");
    let expected_text = "no voter recorded the act now, but 7 cannot be asked";
    assert!(
        output.status.code() == Some(3)
            && String::from_utf8_lossy(&output.stderr).contains(expected_text),
        "{output:?}"
    );
    cluster.start_all().unwrap();
    for _ in 0..2 {
        assert_eq!(
            run_command(directory, submit).matches("recorded").count(),
            7
        );
    }
}

#[test]
fn a_removed_watchtower_key_is_locked_out() {
    let (_cluster, directory) = launch_cluster();
    let directory = directory.path();
    amend_settings(
        directory,
        "remove",
        "watchtowers --remove exchange/watchtower.identity",
    );
    let propose = "approval propose --dir watchtower --output suspend suspend";
    assert_command_fails(directory, propose, "0 voters reported");
    amend_settings(
        directory,
        "add",
        "watchtowers --add exchange/watchtower.identity",
    );
    assert!(run_command(directory, "approval show --dir . add").contains("add watchtower"));
    run_command(directory, propose);
}

#[test]
fn consoles_refuse_invalid_proposals() {
    let (_cluster, directory) = launch_cluster();
    let directory = directory.path();
    let (console, now_s) = (open_console(directory, 0), get_unix_time_s());
    let assert_refused = |file: ProposalFile, expected_text: &str| {
        file.save(&directory.join("hostile")).unwrap();
        assert_command_fails(
            directory,
            "approval approve --dir device0 --yes hostile",
            expected_text,
        );
    };
    let build = |edit: fn(&mut Settings)| build_amendment(console.cluster(), now_s + 3600, edit);
    let suspension = build(|settings| settings.suspended = true);
    assert_refused(
        build(|settings| settings.limits.confirmation_depth = 0),
        "confirmation_depth must be from 1 to 100, got 0",
    );
    assert_refused(
        build(|settings| settings.limits.max_contest_delay_blocks = 10),
        "max_contest_delay_blocks must be from 144",
    );
    assert_refused(
        build(|settings| settings.limits.max_claim_fee_percent = 101),
        "max_claim_fee_percent",
    );
    assert_refused(
        build(|settings| settings.watchtower_keys.push(settings.node_key)),
        "two roles",
    );
    assert_refused(
        build(|settings| settings.version = 2),
        "expected settings version 1",
    );
    assert_refused(build(|_| {}), "changes nothing");
    assert_refused(
        ProposalFile {
            cluster_id: [7; 32],
            ..suspension.clone()
        },
        "another cluster",
    );
    for (expires_at_s, expected_text) in
        [(now_s, "expired"), (u64::MAX, "expected at most 604800 s")]
    {
        assert_refused(
            build_amendment(console.cluster(), expires_at_s, |settings| {
                settings.suspended = true
            }),
            expected_text,
        );
    }
    let mut altered = suspension.clone();
    open_console(directory, 1)
        .approve_proposal(&mut altered, now_s)
        .unwrap();
    altered.approval.proposal.expires_at_s += 1;
    assert_refused(altered, "the signature of voter 1 does not verify");

    let path = directory.join("valid");
    suspension.save(&path).unwrap();
    assert_command_fails(
        directory,
        "approval approve --dir witness0 --yes valid",
        "witness0 is not a device",
    );
    assert_command_fails(
        directory,
        "approval propose --dir . --output valid suspend",
        "exists",
    );
    for (assignment, expected_text) in [
        ("fee=1", "unknown field `fee`"),
        ("max_reserve_percent=300", "expected u8"),
        ("max_reserve_percent=true", "boolean `true`, expected u8"),
        ("fee", "NAME=INTEGER"),
    ] {
        assert_command_fails(
            directory,
            &format!("approval propose --dir . --output unused limits {assignment}"),
            expected_text,
        );
    }
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert_command_fails(
        directory,
        "approval show --dir . valid",
        "checksum mismatch",
    );
}

#[test]
fn a_console_approves_one_amendment_for_a_version_until_that_expires_unsubmitted() {
    let (mut cluster, directory) = launch_cluster();
    let directory = directory.path();
    write_expired_suspension(directory);
    assert_command_fails(
        directory,
        "approval submit --dir device0 expired",
        "expired",
    );
    for (file, limit_sat) in [("first", 1), ("second", 2)] {
        run_command(
            directory,
            &format!(
                "approval propose --dir . --output {file} limits daily_spending_limit_sat={limit_sat}"
            ),
        );
    }
    approve_file(directory, "first", &[0, 0]);
    assert_command_fails(
        directory,
        "approval approve --dir device0 --yes second",
        "approved a different amendment for settings version 1",
    );

    (4..7).for_each(|voter| cluster.kill(Process::Voter(voter)));
    assert_command_fails(
        directory,
        "approval approve --dir device1 --yes first",
        "cannot tell whether",
    );
}

/// Has `voters` record a suspension, and returns once it has expired.
async fn record_expiring_suspension(directory: &Path, voters: Range<u8>) {
    let operator = lnquorum_admin::Operator::load(directory).unwrap();
    // On a loaded machine a short lifetime can end before the submission.
    for lifetime_s in [2, 8, 32] {
        let (now_s, mut is_recorded) = (get_unix_time_s(), true);
        let mut file = build_amendment(operator.cluster(), now_s + lifetime_s, |settings| {
            settings.suspended = true
        });
        for device in 0..3 {
            (open_console(directory, device).approve_proposal(&mut file, now_s)).unwrap();
        }
        let request = Request::SubmitApproval(file.approval.into());
        for voter in voters.clone() {
            let mut link = operator.connect_voter(voter).await.unwrap();
            is_recorded &= link.send_request(request.clone()).await.is_ok();
        }
        if is_recorded {
            wait_until("the amendment has expired", || {
                get_unix_time_s() >= now_s + lifetime_s
            });
            return;
        }
    }
    panic!("voters {voters:?} did not record the amendment");
}

#[tokio::test]
async fn an_expired_amendment_that_a_voter_recorded_keeps_its_version_until_it_is_approved_again() {
    let (_cluster, directory) = launch_cluster();
    let directory = directory.path();
    record_expiring_suspension(directory, 5..6).await;
    run_command(
        directory,
        "approval propose --dir . --output other limits daily_spending_limit_sat=1",
    );
    assert_command_fails(
        directory,
        "approval approve --dir device0 --yes other",
        "already have settings version 1",
    );
    amend_settings(directory, "again", "suspend");
}

#[tokio::test]
async fn a_submission_brings_a_voter_the_expired_amendment_that_it_missed() {
    let (_cluster, directory) = launch_cluster();
    let directory = directory.path();
    record_expiring_suspension(directory, 0..3).await;
    amend_settings(directory, "resume", "resume");
    let operator = lnquorum_admin::Operator::load(directory).unwrap();
    let mut link = operator.connect_voter(6).await.unwrap();
    assert_eq!(link.read_status().await.unwrap().settings_version, 2);
}

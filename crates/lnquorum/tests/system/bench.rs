//! `lnquorum bench` on small workloads that together use every kind of fault.

use std::process::Output;

use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tempfile::TempDir;

use crate::command::{EXECUTABLE, build_command};

const HEADER: &str = "channel_count = 12\npeer_count = 5\nduration_s = 3\n";
const TWO_OF_THREE: &str = "seed = 7\nthreshold = 2\ndevice_count = 3\n";
const THREE_OF_FIVE: &str = "seed = 7\nthreshold = 3\ndevice_count = 5\n";
const TRAFFIC: &str = "traffic.updates_per_s = 40\ntraffic.zipf_exponent = 1.0\n\
    traffic.pending_htlcs = 3\ntraffic.failed_forward_fraction = 0.2\n";
/// Forwards that need budgets.
const BUDGETED: &str = "traffic.htlc_sat = 30000\n";

fn run_bench(settings: &str, arguments: &[&str]) -> (Output, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("workload.toml");
    std::fs::write(&path, format!("{HEADER}{settings}\n{TRAFFIC}")).unwrap();
    let output = build_command(directory.path(), "bench --json --workload")
        .arg(path)
        .arg("--dir")
        .arg(directory.path().join("run"))
        .args(arguments)
        .output()
        .unwrap();
    (output, directory)
}

/// Runs the workload, and requires that it passes and that `arrivals.csv` matches the report.
fn run_passing_bench(settings: &str, arguments: &[&str]) -> Value {
    let (output, directory) = run_bench(settings, arguments);
    let (stdout, stderr) = (
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr),
    );
    assert!(output.status.success(), "{stderr}\n{stdout}");
    let report: Value = serde_json::from_str(&stdout).unwrap();
    for key in [
        "failed_channel_count",
        "lost_update_count",
        "audit_violation_count",
        "unpunished_breach_count",
    ] {
        assert_eq!(report[key], 0, "{key}");
    }
    assert!(report["update_count"].as_u64().unwrap() > 0);
    let arrivals = std::fs::read_to_string(directory.path().join("run/arrivals.csv")).unwrap();
    assert_eq!(report["arrival_count"], arrivals.lines().count() - 1);
    assert_eq!(
        report["completed_count"],
        arrivals.matches(",completed").count()
    );
    assert!(directory.path().join("run/latency.svg").exists());
    report
}

#[test]
fn slow_and_crashed_voters_refuse_nothing() {
    let faults = "devices = [{ index = 1, round_trip_ms = 4, jitter_ms = 2, fsync_ms = 1 }]\n\
        faults = [{ at_s = 0.5, kind = 'slow', devices = [0], delay_ms = 300 },\
        { at_s = 1, duration_s = 1, kind = 'crash', devices = [2] }]";
    let report = run_passing_bench(&format!("{THREE_OF_FIVE}{BUDGETED}{faults}"), &[]);
    assert_eq!(report["refused_count"], 0);
    assert!(report["reconnect_ms"].is_null() && report["penalty_ms"].is_null());
}

#[test]
fn dormant_voter_that_dials_out_from_changing_addresses_passes_the_history_check() {
    let settings = "devices = [{ index = 4, light = true, dormant = true, dials_out = true, address_change_s = 5 }]\n\
        faults = [{ at_s = 0.5, duration_s = 2, kind = 'crash', devices = [0, 1] }]";
    let report = run_passing_bench(&format!("{THREE_OF_FIVE}{settings}"), &[]);
    assert!(report["processes"]["device4"]["traffic_mb_per_day"].is_number());
}

#[test]
fn lost_quorum_and_reconnections_fail_no_channel() {
    let faults = "faults = [{ at_s = 0.3, duration_s = 0.5, kind = 'partition', devices = [0] },\
        { at_s = 1, duration_s = 0.3, kind = 'pause', devices = [1] },\
        { at_s = 1.5, duration_s = 0.2, kind = 'node_restart' },\
        { at_s = 2.6, kind = 'reconnect_all' }]";
    let report = run_passing_bench(
        &format!("{TWO_OF_THREE}{BUDGETED}{faults}"),
        &["--witnesses", "0"],
    );
    assert!(report["reconnect_ms"].is_number());
}

#[test]
fn standby_takes_over_without_a_failed_channel() {
    let faults = "faults = [{ at_s = 0.3, duration_s = 0.3, kind = 'node_fault', behavior = 'slow_disk', delay_ms = 50 },\
        { at_s = 0.8, duration_s = 0.2, kind = 'node_fault', behavior = 'partition' },\
        { at_s = 1.5, duration_s = 1.4, kind = 'node_fault', behavior = 'crash' }]";
    // A disk that other tests share would keep the standby from becoming ready.
    let hosts = "max_sync_ms = 600000\npeers = { never_redials = true }\n";
    let report = run_passing_bench(&format!("{TWO_OF_THREE}{BUDGETED}{hosts}{faults}"), &[]);
    assert!(report["resumptions"][2]["all_usable_ms"].is_number());
    assert_eq!(report["node_faults"][2]["fault"], "active node killed");
    assert!(report["reconnect_ms"].is_number() && report["outage_ms"].is_number());
}

#[test]
fn wiped_and_rolled_back_voters_lose_no_update() {
    let faults = "faults = [{ at_s = 0.5, duration_s = 0.5, kind = 'wipe', devices = [0] },\
        { at_s = 2, kind = 'rollback', witnesses = [1] }]";
    run_passing_bench(&format!("{THREE_OF_FIVE}{BUDGETED}{faults}"), &[]);
}

#[test]
fn lying_voters_block_no_update_close_or_penalty() {
    for (first, second) in [
        ("wrong_point", "wrong_signature"),
        ("wrong_share", "false_ack"),
        ("equivocate", "silent"),
    ] {
        let faults = format!(
            "faults = [{{ at_s = 0, kind = 'lie', devices = [0], behavior = '{first}' }},\
             {{ at_s = 0.5, kind = 'lie', devices = [1], behavior = '{second}' }},\
             {{ at_s = 2, kind = 'force_close', channel_count = 3 }},\
             {{ at_s = 2.5, kind = 'peer_breach', channel_count = 5 }}]"
        );
        let report = run_passing_bench(&format!("{THREE_OF_FIVE}{BUDGETED}{faults}"), &[]);
        assert!(report["force_close_ms"].is_number() && report["penalty_ms"].is_number());
    }
}

#[test]
fn preloaded_states_are_punished_and_copied_to_a_wiped_voter() {
    let faults = "traffic.preloaded_secrets = 5000\n\
        faults = [{ at_s = 0.5, duration_s = 0.5, kind = 'wipe', devices = [0] },\
        { at_s = 2, kind = 'peer_breach', channel_count = 5 }]";
    let report = run_passing_bench(&format!("{TWO_OF_THREE}{faults}"), &[]);
    assert!(report["penalty_ms"].is_number());
}

#[test]
fn jamming_peers_get_half_of_the_reserve_and_cause_no_refusal() {
    let faults = "faults = [{ at_s = 0, kind = 'jam', peer_count = 1 },\
        { at_s = 0.2, kind = 'jam', peer_count = 8 }]";
    let report = run_passing_bench(&format!("{TWO_OF_THREE}{faults}"), &[]);
    assert_eq!(report["refused_count"], 0);
    let get_sat = |key| report["jam"][key].as_u64().unwrap();
    assert!(get_sat("offered_sat") > 39_000_000, "{report}");
    // The quota counts a budget's outputs, which can have twice its share.
    assert!(
        (2_500_000..=5_000_000).contains(&get_sat("held_sat")),
        "{report}"
    );
}

#[test]
fn invalid_workload_is_reported_before_anything_starts() {
    let (output, directory) = run_bench("seed = 7\nthreshold = 4\ndevice_count = 3", &[]);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("threshold is 4"));
    assert!(!directory.path().join("run").exists());
}

#[test]
fn erasing_every_disk_is_reported_as_lost_updates() {
    let faults = "faults = [{ at_s = 3, duration_s = 0, kind = 'wipe', devices = [0, 1, 2], witnesses = [0] }]";
    let (output, _directory) = run_bench(&format!("{TWO_OF_THREE}{faults}"), &[]);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success());
    assert!(
        report["lost_update_count"].as_u64().unwrap() > 0,
        "{report}"
    );
}

#[test]
fn deployed_cluster_can_be_loaded_twice() {
    let directory = tempfile::tempdir().unwrap();
    let _cluster = LocalCluster::launch(ClusterOptions::new(EXECUTABLE, directory.path())).unwrap();
    let [node, operator] =
        ["node", "operator"].map(|name| directory.path().join(name).display().to_string());
    for (seed, kind) in [(1, "force_close"), (2, "peer_breach")] {
        let settings =
            format!("{THREE_OF_FIVE}faults = [{{ at_s = 1, kind = '{kind}', channel_count = 1 }}]");
        let settings = settings.replace("seed = 7", &format!("seed = {seed}"));
        let report = run_passing_bench(
            &settings,
            &["--node-dir", &node, "--operator-dir", &operator],
        );
        assert!(report["device_peak_rss_mib"].is_null());
    }
}

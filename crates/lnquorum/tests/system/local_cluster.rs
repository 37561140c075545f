//! `lnquorum cluster`: no process outlives its command.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::command::{assert_failure, build_command, run_successfully, wait_until};

/// Runs `cluster down` even if the test fails.
struct DownOnDrop<'a>(&'a Path, &'a str);

impl Drop for DownOnDrop<'_> {
    fn drop(&mut self) {
        drop(build_command(self.0, &format!("cluster down --dir {}", self.1)).output());
    }
}

fn parse_pids(output: &str) -> Vec<i32> {
    output
        .lines()
        .filter_map(|line| line.split_whitespace().nth(1)?.parse().ok())
        .collect()
}

/// A zombie has ended; whoever adopted it may be slow to reap it.
pub fn is_running(pid: &i32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

#[test]
fn two_clusters_run_side_by_side_until_each_is_stopped() {
    let root = TempDir::new().unwrap();
    let command = |arguments| build_command(root.path(), arguments);
    let _guards = ["first", "second"].map(|name| DownOnDrop(root.path(), name));
    let up_second = "cluster up --dir second --threshold 2 --devices 3 --witnesses 0 --no-node";
    let first = parse_pids(&run_successfully(&mut command(
        "cluster up --dir first --no-node",
    )));
    let second = parse_pids(&run_successfully(&mut command(up_second)));
    assert_eq!((first.len(), second.len()), (10, 6));
    assert_failure(&mut command(up_second), "a cluster is running in");

    run_successfully(&mut command("cluster down --dir second"));
    assert!(!second.iter().any(is_running) && first.iter().all(is_running));
    assert!(run_successfully(&mut command("cluster down --dir second")).contains("No cluster"));
    assert!(
        parse_pids(&run_successfully(&mut command(up_second)))
            .iter()
            .all(is_running)
    );
}

#[test]
fn console_opens_channels_and_forwards_payments() {
    let root = TempDir::new().unwrap();
    let _guard = DownOnDrop(root.path(), "cluster");
    run_successfully(&mut build_command(root.path(), "cluster up --dir cluster"));
    let build_console = |script: &str| {
        let path = root.path().join("script");
        std::fs::write(&path, script).unwrap();
        let mut command = build_command(root.path(), "sim-console --dir cluster");
        command.stdin(std::fs::File::open(path).unwrap());
        command
    };
    let output = run_successfully(&mut build_console(
        "open 0 1000000\nopen 1 1000000 500000  # with a push\n\n\
         forward 0 1 20000000\nforward 0 1 3000000 --hold\nsettle 1 1\nshow 1\n",
    ));
    let expected_line = "channel 1: peer 523000000 msat, node 477000000 msat, 0 HTLCs";
    assert!(output.contains(expected_line), "{output}");
    assert_failure(
        &mut build_console("show 0"),
        "channel is 0, expected less than 0",
    );
    assert_failure(
        &mut build_console("open 2 1000000"),
        "peer is 2, expected less than 2",
    );
    assert_failure(&mut build_console("mine many"), "invalid value 'many'");
}

#[test]
fn signal_to_the_parent_ends_every_process_even_a_paused_one() {
    let root = TempDir::new().unwrap();
    for signal in [Signal::INT, Signal::KILL] {
        let mut command = build_command(
            root.path(),
            "cluster run --dir . --threshold 2 --devices 3 --no-node",
        );
        let mut parent = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(parent.stdout.as_mut().unwrap())
            .lines()
            .map(Result::unwrap);
        let table: Vec<_> = lines
            .take_while(|line| !line.contains("is running"))
            .collect();
        let pids = parse_pids(&table.join("\n"));
        let running_count = pids.iter().filter(|pid| is_running(pid)).count();
        kill_process(Pid::from_raw(pids[1]).unwrap(), Signal::STOP).unwrap();
        kill_process(Pid::from_child(&parent), signal).unwrap();
        assert_eq!(parent.wait().unwrap().success(), signal == Signal::INT);
        assert_eq!(running_count, 7);
        wait_until("every process has ended", || !pids.iter().any(is_running));
    }
}

#[test]
fn invalid_shapes_and_foreign_directories_are_refused() {
    let root = TempDir::new().unwrap();
    let command = |arguments| build_command(root.path(), arguments);
    assert_failure(&mut command("cluster up --dir . --devices 4"), "2K-1");
    assert_failure(
        &mut command("cluster up --dir . --witnesses 3"),
        "exceeds the maximum of 2",
    );
    std::fs::create_dir(root.path().join("device0")).unwrap();
    assert_failure(
        &mut command("cluster up --dir ."),
        "does not belong to a local cluster",
    );
    assert!(root.path().join("device0").exists());
}

//! The operator's commands on running clusters: approvals, the audit and recovery.

mod admin_operations;
mod audit_checker;
mod audit_command;
mod console;
mod faulty_signers;
mod recovery;
mod recovery_ledger;

use std::io::Write;
use std::path::Path;
use std::process::{Output, Stdio};

use bitcoin::hashes::Hash;
use bitcoin::{Address, Network, ScriptBuf, WScriptHash};
use lnquorum_admin::audit::AuditReport;

pub use self::audit_command::edit_stored_votes;
use crate::command::{build_command, run_successfully};

/// Returns an address outside the cluster's wallet.
pub fn build_external_address(network: Network) -> Address {
    let script = ScriptBuf::new_p2wsh(&WScriptHash::hash(b"cold storage"));
    Address::from_script(&script, network).unwrap()
}

/// Runs `lnquorum ARGUMENTS` in `directory`, requires success, and returns the standard output.
#[track_caller]
pub fn run_command(directory: &Path, arguments: &str) -> String {
    run_successfully(&mut build_command(directory, arguments))
}

#[track_caller]
fn assert_command_fails(directory: &Path, arguments: &str, expected_text: &str) {
    crate::command::assert_failure(&mut build_command(directory, arguments), expected_text);
}

fn run_with_input(directory: &Path, arguments: &str, input: &str) -> Output {
    let mut command = build_command(directory, arguments);
    let command = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child
        .stdin
        .take()
        .unwrap()
        .write_all(input.as_bytes())
        .unwrap();
    child.wait_with_output().unwrap()
}

/// Approves `file` on the consoles of `devices`, and returns what the last one printed.
#[track_caller]
pub fn approve_file(directory: &Path, file: &str, devices: &[u8]) -> String {
    let mut output = String::new();
    for device in devices {
        output = run_command(
            directory,
            &format!("approval approve --dir device{device} --yes {file}"),
        );
    }
    output
}

/// Proposes `admin_operation` as `file`, and approves it on three consoles.
#[track_caller]
pub fn approve_admin_operation(directory: &Path, file: &str, admin_operation: &str) {
    run_command(
        directory,
        &format!("approval propose --dir device0 --output {file} {admin_operation}"),
    );
    approve_file(directory, file, &[0, 2, 4]);
}

/// Proposes, approves and submits the amendment `admin_operation`.
#[track_caller]
pub fn amend_settings(directory: &Path, file: &str, admin_operation: &str) {
    approve_admin_operation(directory, file, admin_operation);
    run_command(directory, &format!("approval submit --dir device4 {file}"));
}

/// Audits with every set of colluders, and requires that it passes.
#[track_caller]
pub fn run_audit(directory: &Path) -> AuditReport {
    let mut command =
        crate::command::build_command(directory, "audit --dir . --colluders all --json");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

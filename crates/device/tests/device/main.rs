//! `lnquorum-device` alone sets up voters, runs them, and approves and submits an amendment.
#![allow(clippy::unwrap_used)]

mod enrollment;

use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tokio::net::TcpSocket;

const DEVICES: [&str; 3] = ["device0", "device1", "device2"];

/// A process that is killed on drop.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Returns a loopback address, and a socket that is bound to it but never listens. On Linux a child
/// can listen on the address, and the kernel gives its port to no other socket.
fn reserve_address() -> (SocketAddr, Option<TcpSocket>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap();
    (address, cfg!(target_os = "linux").then_some(socket))
}

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lnquorum-device"));
    command.current_dir(directory).args(arguments.split(' '));
    command
}

/// Returns the standard output of a command that succeeds, or else its standard error.
fn run_command(directory: &Path, arguments: &str) -> Result<String, String> {
    let output = build_command(directory, arguments).output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

/// Runs `setup keygen`, and requires status 0 if it has installed the manifest, and otherwise 3.
fn run_key_generation(directory: &Path, name: &str, exchange: &str, fingerprint: &str) {
    let arguments =
        format!("setup keygen --dir {name} --exchange {exchange} --fingerprint {fingerprint}");
    let output = build_command(directory, &arguments).output().unwrap();
    let is_complete = directory.join(name).join("manifest.bin").exists();
    let expected_status = if is_complete { 0 } else { 3 };
    assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
}

#[test]
fn device_binary_sets_up_runs_amends_and_audits_a_cluster() {
    let root = TempDir::new().unwrap();
    let run = |arguments: &str| run_command(root.path(), arguments).unwrap();
    let reservations = [(); 4].map(|()| reserve_address());
    for (name, (address, _)) in DEVICES.iter().chain(&["node"]).zip(&reservations) {
        run(&format!(
            "setup init --dir {name} --name {name} --exchange public --address {address} --listen {address} --ledger-url http://127.0.0.1:0 --no-passphrase"
        ));
    }
    let roster = run(
        "setup roster --exchange public --threshold 2 --devices 3 --witnesses 0 --network regtest --local",
    );
    let fingerprint = roster.split_whitespace().last().unwrap();
    for name in DEVICES.repeat(4) {
        run_key_generation(root.path(), name, "public", fingerprint);
    }
    let address = run("wallet address --dir device0");
    assert!(run("setup verify --dir device1").contains(address.trim()));

    let voters = DEVICES.map(|name| {
        let mut command = build_command(root.path(), &format!("voter --dir {name}"));
        Process(command.stderr(Stdio::null()).spawn().unwrap())
    });
    let deadline = Instant::now() + Duration::from_secs(120);
    let run_until_success = |arguments: &str| {
        while let Err(error) = run_command(root.path(), arguments) {
            assert!(Instant::now() < deadline, "{error}");
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    run_until_success("approval propose --dir device0 --output suspend suspend");
    std::fs::copy(root.path().join("suspend"), root.path().join("copy")).unwrap();
    run("approval approve --dir device2 --yes suspend");
    run("approval approve --dir device0 --yes copy");
    run("approval propose --dir device0 --output later --expires-in-s 99999 suspend");
    run("approval propose --dir device0 --output other limits daily_spending_limit_sat=1");
    for (arguments, expected_text) in [
        ("submit suspend suspend", "has 1 of 2 approvals"),
        ("submit suspend later", "later: its expiry differs"),
        ("submit suspend copy other", "other: its act differs"),
        ("merge copy --output other", "other: its act differs"),
        (
            "merge copy --output device1/keys.bin",
            "expected the header",
        ),
    ] {
        let result = run_command(root.path(), &format!("approval {arguments} --dir device1"));
        let error = result.unwrap_err();
        assert!(error.contains(expected_text), "{arguments}: {error}");
    }
    run("approval merge --dir device1 --output merged suspend copy");
    run_until_success("approval submit --dir device1 suspend copy");
    run_until_success("approval submit --dir device1 merged");
    let resume = run("approval propose --dir device1 --output resume resume");
    assert!(resume.contains("true -> false"), "{resume}");
    assert!(resume.contains(fingerprint), "{resume}");

    drop(voters);
    run("audit --dir device0");
    assert!(run("completions bash").contains("lnquorum-device"));
    let error = run_command(root.path(), "node --dir node").unwrap_err();
    assert!(error.contains("unrecognized subcommand"), "{error}");
}

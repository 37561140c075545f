//! Commands on foreign, re-encoded and read-only files, and with closed output streams.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use lnquorum_setup::{KEY_FILE, MANIFEST_FILE, PASSPHRASE_FILE_VARIABLE};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, copy_directory};
use tempfile::TempDir;

use crate::command::{EXECUTABLE, assert_failure, build_command, run_successfully};
use crate::node::fixture::Fixture;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/format-1");

/// A copy of the stored cluster of format 1, in which the keys of `device1` are encrypted.
pub(super) struct StoredCluster(TempDir);

impl StoredCluster {
    pub(super) fn copy() -> Self {
        let root = TempDir::new().unwrap();
        copy_directory(Path::new(FIXTURE_DIRECTORY), root.path()).unwrap();
        for name in ["device0", "device1", "node"] {
            let key_path = root.path().join(name).join(KEY_FILE);
            fs::set_permissions(key_path, Permissions::from_mode(0o600)).unwrap();
        }
        Self(root)
    }

    pub(super) fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(self.0.path(), arguments);
        command.env(PASSPHRASE_FILE_VARIABLE, "passphrase");
        command
    }

    #[track_caller]
    pub(super) fn run_command(&self, arguments: &str) -> String {
        run_successfully(&mut self.build_command(arguments))
    }
}

fn encode_utf16(text: &str) -> Vec<u8> {
    let units = format!("\u{feff}{text}");
    units.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn files_of_another_cluster_never_yield_an_address_or_a_backup() {
    let (stored, other) = (StoredCluster::copy(), TempDir::new().unwrap());
    LocalCluster::create(ClusterOptions::new(EXECUTABLE, other.path())).unwrap();
    let address = stored.run_command("wallet address --dir node");
    let nested = stored.get_path("node/operator");
    copy_directory(&other.path().join("operator"), &nested).unwrap();
    assert_eq!(stored.run_command("wallet address --dir node"), address);

    for name in ["device0", "device1", "node"] {
        let target = stored.get_path(name).join(MANIFEST_FILE);
        fs::copy(nested.join(MANIFEST_FILE), target).unwrap();
        for arguments in [
            "wallet address",
            "wallet address --fee-reserve",
            "setup backup --output backup",
        ] {
            let mut command = stored.build_command(&format!("{arguments} --dir {name}"));
            assert_failure(&mut command, "belong to roster");
        }
    }
}

#[test]
fn verify_accepts_the_fee_reserve_address_and_says_which_account_it_is() {
    let stored = StoredCluster::copy();
    for (option, account) in [("", "wallet"), (" --fee-reserve", "fee reserve")] {
        let address = stored.run_command(&format!("wallet address --dir node{option}"));
        let address = address.trim();
        let verify = format!("setup verify --dir device0 --deposit-address {address}");
        let expected = format!("{address} belongs to this cluster. It is the {account}'s");
        assert!(stored.run_command(&verify).contains(&expected));
    }
}

#[test]
fn restore_with_a_wrong_passphrase_fails_and_writes_nothing() {
    let stored = StoredCluster::copy();
    fs::write(stored.get_path("passphrase"), "other words").unwrap();
    let mut restore = stored.build_command("setup restore --dir new --backup device1.backup");
    assert_failure(&mut restore, "wrong passphrase");
    assert!(!stored.get_path("new").exists());
}

#[test]
fn passphrase_and_configuration_may_have_a_byte_order_mark() {
    let stored = StoredCluster::copy();
    for name in ["passphrase", "device1/config.toml"] {
        let path = stored.get_path(name);
        let text = fs::read_to_string(&path).unwrap();
        let text = format!("{}\n", text.trim_end()).replace('\n', "\r\n");
        for bytes in [format!("\u{feff}{text}").into(), encode_utf16(&text)] {
            fs::write(&path, bytes).unwrap();
            stored.run_command("setup verify --dir device1");
        }
    }
    // A key file that is encrypted with such a file opens with the plain text.
    fs::write(stored.get_path("new"), "\u{feff}new words\r\n").unwrap();
    stored.run_command("setup passphrase --dir device1 --new-passphrase-file new");
    fs::write(stored.get_path("passphrase"), "new words").unwrap();
    stored.run_command("setup verify --dir device1");
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_finish_although_their_output_is_closed_or_full() {
    let fixture = Fixture::start().await;
    let run = async |arguments: &str, output: File| {
        let mut command = build_command(fixture.cluster.directory(), arguments);
        command.stderr(output.try_clone().unwrap()).stdout(output);
        let status = tokio::process::Command::from(command).status().await;
        status.unwrap().code()
    };
    let open_closed_pipe = || File::from(std::os::fd::OwnedFd::from(std::io::pipe().unwrap().1));
    for (arguments, status) in [
        ("channel list --dir .", 0),
        ("channel list --dir missing", 1),
        ("status --dir . --watch", 0),
        ("setup verify --dir device0", 0),
        ("audit --dir device0", 0),
        ("completions bash", 0),
        ("approval propose --dir . --output file suspend", 0),
        ("channel close --dir . --all", 0),
    ] {
        let actual = run(arguments, open_closed_pipe()).await;
        assert_eq!(actual, Some(status), "{arguments}");
    }
    fixture.wait_for_closing(fixture.incoming).await;
    fixture.wait_for_closing(fixture.outgoing).await;
    if let Ok(full) = File::options().write(true).open("/dev/full") {
        assert_eq!(run("channel list --dir .", full).await, Some(4));
    }
}

#[test]
fn empty_limits_file_is_not_taken_for_the_defaults() {
    let stored = StoredCluster::copy();
    fs::write(stored.get_path("limits.toml"), "").unwrap();
    let roster = "setup roster --exchange exchange --threshold 2 --devices 3 --witnesses 1 --network regtest --local --limits limits.toml";
    assert_failure(&mut stored.build_command(roster), "the file is empty");
}

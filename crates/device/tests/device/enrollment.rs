//! Set-up through a relay. Each participant has its own exchange directory, and a test acts as a
//! hostile relay by editing the relay's.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use tempfile::{NamedTempFile, TempDir};

use crate::{Process, build_command, run_command, run_key_generation};

const NAMES: [&str; 4] = ["device0", "device1", "device2", "node"];
const SHAPE: &str = "--threshold 2 --devices 3 --witnesses 0 --network regtest --local";

/// A running command with its standard input and its combined output.
struct Console {
    process: Process,
    output_file: NamedTempFile,
}

/// The directories of all hosts, and a relay that serves the subdirectory `relay`.
struct Testbed {
    relay: Console,
    address: String,
    root: TempDir,
    /// Keeps the port of `address` while the relay restarts.
    _socket: Option<tokio::net::TcpSocket>,
}

impl Console {
    fn start(root: &TempDir, arguments: &str) -> Self {
        let output_file = NamedTempFile::new().unwrap();
        let clone_output = || File::try_clone(output_file.as_file()).unwrap();
        let mut command = build_command(root.path(), arguments);
        command
            .stdin(Stdio::piped())
            .stdout(clone_output())
            .stderr(clone_output());
        Self {
            process: Process(command.spawn().unwrap()),
            output_file,
        }
    }

    fn read_output(&self) -> String {
        fs::read_to_string(&self.output_file).unwrap()
    }

    fn wait_until<T>(&mut self, condition: impl Fn(&mut Self) -> Option<T>) -> T {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            let has_exited = self.process.0.try_wait().unwrap().is_some();
            if let Some(result) = condition(self) {
                return result;
            }
            assert!(
                !has_exited && Instant::now() < deadline,
                "{}",
                self.read_output()
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Waits for a line with `text`, and returns the rest of that line.
    fn wait_for_line(&mut self, text: &str) -> String {
        self.wait_until(|console| {
            let output = console.read_output();
            Some(output.split_once(text)?.1.split_once('\n')?.0.trim().into())
        })
    }

    /// Answers the prompt, and returns the fingerprint above it.
    fn answer_prompt(&mut self, answer: &str) -> String {
        let fingerprint = self.wait_for_line("Fingerprint:");
        writeln!(self.process.0.stdin.as_ref().unwrap(), "{answer}").unwrap();
        fingerprint
    }

    fn assert_exit(&mut self, expects_success: bool, expected_text: &str) -> String {
        let status = self.wait_until(|console| console.process.0.try_wait().unwrap());
        assert_eq!(status.success(), expects_success, "{}", self.read_output());
        self.wait_for_line(expected_text)
    }
}

impl Testbed {
    fn start() -> Self {
        let root = TempDir::new().unwrap();
        let (address, socket) = crate::reserve_address();
        let mut relay = Console::start(
            &root,
            &format!("setup relay --exchange relay --listen {address}"),
        );
        let address = relay.wait_for_line("listens on");
        Self {
            relay,
            address,
            root,
            _socket: socket,
        }
    }

    fn get_path(&self, path: &str) -> PathBuf {
        self.root.path().join(path)
    }

    fn run_command(&self, arguments: &str) -> String {
        run_command(self.root.path(), arguments).unwrap()
    }

    fn start_command(&self, arguments: &str) -> Console {
        Console::start(&self.root, &format!("{arguments} --relay {}", self.address))
    }

    fn start_enrollment(&self, name: &str) -> Console {
        self.start_command(&format!("setup enroll {}", format_options(name)))
    }

    fn publish_roster(&self) -> String {
        let mut console = self.start_command(&format!(
            "setup roster --exchange public {SHAPE} --coordinators node"
        ));
        console.answer_prompt("yes");
        console.assert_exit(true, "Fingerprint:")
    }

    fn run_setup(&self) -> String {
        let mut consoles = NAMES.map(|name| self.start_enrollment(name));
        let fingerprint = self.publish_roster();
        confirm_roster(&mut consoles, &fingerprint);
        self.assert_complete(&mut consoles);
        fingerprint
    }

    fn assert_complete(&self, consoles: &mut [Console]) {
        let mut addresses = Vec::from_iter(
            consoles
                .iter_mut()
                .map(|console| console.assert_exit(true, "Deposit address:")),
        );
        addresses.dedup();
        assert_eq!(addresses.len(), 1);
        for name in NAMES {
            assert!(
                self.run_command(&format!("setup verify --dir {name}"))
                    .contains(&addresses[0])
            );
        }
    }

    fn replay_file(&self, source: &Self, file_name: &str) {
        let path = format!("relay/{file_name}");
        fs::create_dir_all(self.get_path("relay")).unwrap();
        fs::hard_link(source.get_path(&path), self.get_path(&path)).unwrap();
    }

    fn copy_new_files(&self, source: &str, destination: &str) {
        for entry in self.get_path(source).read_dir().unwrap().flatten() {
            let path = self.get_path(destination).join(entry.file_name());
            if path.extension().is_some() && !path.exists() {
                fs::hard_link(entry.path(), path).unwrap();
            }
        }
    }
}

/// Only the node has an address, so every device is like one behind NAT.
fn format_options(name: &str) -> String {
    let address = if name == "node" {
        " --address 127.0.0.1:0"
    } else {
        ""
    };
    format!(
        "--dir {name} --name {name} --exchange {name}.public --ledger-url http://127.0.0.1:0 --no-passphrase{address}"
    )
}

fn confirm_roster(consoles: &mut [Console], expected_fingerprint: &str) {
    for console in consoles {
        assert_eq!(console.answer_prompt("yes"), expected_fingerprint);
    }
}

#[test]
fn setup_resumes_after_killed_hosts_and_a_relay_that_drops_all_files() {
    let mut testbed = Testbed::start();
    for name in NAMES {
        testbed
            .start_enrollment(name)
            .wait_for_line("Waiting for roster.bin");
    }
    fs::remove_dir_all(testbed.get_path("device0.public")).unwrap();
    let mut consoles = NAMES.map(|name| testbed.start_enrollment(name));
    let fingerprint = testbed.publish_roster();
    confirm_roster(&mut consoles[..2], &fingerprint);
    consoles[2].answer_prompt("no");
    consoles[2].assert_exit(false, "not confirmed");
    consoles[0].wait_for_line("Waiting for device2.contribution.");
    consoles[0].process.0.kill().unwrap();

    testbed.relay.process.0.kill().unwrap();
    testbed.relay.process.0.wait().unwrap();
    consoles[1].wait_for_line("retrying");
    let arguments = format!("setup relay --exchange empty --listen {}", testbed.address);
    testbed.relay = Console::start(&testbed.root, &arguments);
    for index in [0, 2] {
        consoles[index] = testbed.start_enrollment(NAMES[index]);
    }
    confirm_roster(&mut consoles[2..], &fingerprint);
    testbed.assert_complete(&mut consoles);

    // A repeated command must not make a lost disk look like a new voter's.
    fs::remove_dir_all(testbed.get_path("device0/data")).unwrap();
    testbed.assert_complete(&mut NAMES.map(|name| testbed.start_enrollment(name)));
    assert!(!testbed.get_path("device0/data").exists());
}

#[test]
fn offline_device_joins_through_copied_files() {
    let testbed = Testbed::start();
    let mut consoles = ["device0", "device1", "node"].map(|name| testbed.start_enrollment(name));
    testbed.run_command(&format!("setup init {}", format_options("device2")));
    consoles[0].wait_for_line("Waiting for roster.bin");
    testbed.copy_new_files("device2.public", "relay");
    let fingerprint = testbed.publish_roster();
    confirm_roster(&mut consoles, &fingerprint);
    for kind in ["contribution", "signature"] {
        let is_relayed = |name| testbed.get_path(&format!("relay/{name}.{kind}")).exists();
        consoles[0].wait_until(|_| NAMES[..2].iter().all(is_relayed).then_some(()));
        testbed.copy_new_files("relay", "device2.public");
        run_key_generation(
            testbed.root.path(),
            "device2",
            "device2.public",
            &fingerprint,
        );
        // The other devices build the manifest themselves.
        fs::remove_file(testbed.get_path("device2.public/manifest.bin")).ok();
        testbed.copy_new_files("device2.public", "relay");
    }
    testbed.assert_complete(&mut consoles);
}

#[test]
fn substituted_key_or_address_is_refused_by_its_owner() {
    for substitutes_key in [true, false] {
        let (testbed, attacker) = (Testbed::start(), Testbed::start());
        // The node is served by a second relay, so it sees no conflicting identity file.
        let options = format_options("node");
        attacker.run_command(&format!("setup init {options}"));
        let substitute_options = match substitutes_key {
            true => options.replace("--dir node", "--dir substitute"),
            false => options.replace("--address 127.0.0.1", "--address \x1b[2J"),
        };
        let substitute_options = substitute_options.replace("node.public", "substitute.public");
        let _substitute = Console::start(
            &attacker.root,
            &format!(
                "setup enroll {substitute_options} --relay {}",
                testbed.address
            ),
        );
        let mut devices = crate::DEVICES.map(|name| testbed.start_enrollment(name));
        let mut node = attacker.start_enrollment("node");
        testbed.publish_roster();
        attacker.replay_file(&testbed, "roster.bin");
        node.assert_exit(false, "the roster lacks node");
        assert!(!node.read_output().contains("Fingerprint"));
        let error = run_command(attacker.root.path(), "setup show --exchange node.public");
        assert!(error.unwrap_err().contains("may be substituted"));
        devices[0].wait_for_line("Fingerprint:");
        assert!(!devices[0].read_output().contains('\x1b'));
    }
}

#[test]
fn added_watchtower_is_ignored_or_changes_the_fingerprint() {
    let (testbed, attacker) = (Testbed::start(), Testbed::start());
    for name in NAMES.into_iter().chain(["watchtower"]) {
        testbed
            .start_command(&format!("setup init {}", format_options(name)))
            .assert_exit(true, "Created");
    }
    let fingerprint = testbed.publish_roster();
    assert!(
        !testbed
            .run_command("setup show --exchange public")
            .contains("\nwatchtower ")
    );

    testbed.run_command(&format!("setup roster --exchange relay {SHAPE}"));
    assert_ne!(
        testbed
            .start_enrollment("device0")
            .wait_for_line("Fingerprint:"),
        fingerprint
    );
    let arguments = format!(
        "setup enroll {} --fingerprint {fingerprint}",
        format_options("node")
    );
    testbed
        .start_command(&arguments)
        .assert_exit(false, &format!("expected {fingerprint}"));

    attacker.replay_file(&testbed, "device0.identity");
    attacker
        .start_enrollment("device0")
        .assert_exit(false, "device0.identity differs");
}

#[test]
fn replayed_file_of_any_round_is_an_error() {
    let earlier = Testbed::start();
    let earlier_fingerprint = earlier.run_setup();
    for (file_name, reader, expected_error) in [
        ("device2.contribution", "device0", "key generation failed"),
        (
            "device2.commitment",
            "device0",
            "device2 did not sign this commitment",
        ),
        (
            "device2.signature",
            "device0",
            "device2 did not sign this manifest",
        ),
        ("manifest.bin", "node", &earlier_fingerprint),
    ] {
        let testbed = Testbed::start();
        let mut console = testbed.start_enrollment(reader);
        testbed.replay_file(&earlier, file_name);
        // The others share the directory `others`, and never see the replayed file.
        let others = Vec::from_iter(NAMES.into_iter().filter(|name| *name != reader));
        for name in &others {
            let options = format_options(name).replace(&format!("{name}.public"), "others");
            testbed.run_command(&format!("setup init {options}"));
        }
        testbed.copy_new_files("others", "relay");
        let fingerprint = testbed.publish_roster();
        console.answer_prompt("yes");
        console.wait_until(|console| {
            testbed.copy_new_files("relay", "others");
            fs::remove_file(testbed.get_path("others").join(file_name)).unwrap();
            for name in others.iter().rev().filter(|name| **name != "node") {
                run_key_generation(testbed.root.path(), name, "others", &fingerprint);
            }
            testbed.copy_new_files("others", "relay");
            console.process.0.try_wait().unwrap()
        });
        console.assert_exit(false, expected_error);
        assert!(!testbed.get_path(reader).join("manifest.bin").exists());
    }
}

#[test]
fn rotation_join_opens_the_key_file_before_it_waits_for_the_manifest() {
    let root = TempDir::new().unwrap();
    let fingerprint = "0".repeat(64);
    let arguments = format!("rotation join --dir node --exchange next --fingerprint {fingerprint}");
    let error = run_command(root.path(), &arguments).unwrap_err();
    assert!(error.contains("no keys.bin here"), "{error}");
}

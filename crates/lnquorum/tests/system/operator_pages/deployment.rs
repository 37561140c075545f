//! Hosts as directories, on which the commands of a documentation page run with local addresses.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{self, Command, Stdio};

use lnquorum_setup::PASSPHRASE_FILE_VARIABLE;
use lnquorum_testkit::cluster::{Child, ReservedPort, limit_thread_pools};
use tempfile::{NamedTempFile, TempDir};

use crate::command::{EXECUTABLE, wait_for_value};

/// Replaces `systemctl`, `systemd-sysusers`, `systemd-creds` and `chown`, and encrypts nothing.
const MOCK_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/system/operator_pages/mock-program"
);

/// Each host has its own root directory and passphrase.
pub struct Deployment {
    root: TempDir,
    /// By the address on the pages.
    ports: BTreeMap<String, ReservedPort>,
    ledger_url: String,
}

/// A running command with its standard input and its combined output. It is killed on drop.
pub struct Console {
    process: process::Child,
    output_file: NamedTempFile,
}

/// Returns the only command in the `sh` blocks of `page` that contains `text`.
#[track_caller]
pub fn find_command(page: &str, text: &str) -> String {
    let blocks = page.split("```sh\n").skip(1);
    let script = String::from_iter(blocks.map(|block| block.split_once("```").unwrap().0));
    let script = script.replace("\\\n", " ");
    let commands = Vec::from_iter(script.lines().filter(|line| line.contains(text)));
    assert_eq!(commands.len(), 1, "commands with {text:?}: {commands:?}");
    commands[0].into()
}

impl Deployment {
    pub fn new(ledger_url: String) -> Self {
        let root = TempDir::new().unwrap();
        let program_directory = root.path().join("bin");
        fs::create_dir(&program_directory).unwrap();
        for name in ["systemctl", "systemd-sysusers", "systemd-creds", "chown"] {
            symlink(MOCK_PATH, program_directory.join(name)).unwrap();
        }
        Self {
            root,
            ports: BTreeMap::new(),
            ledger_url,
        }
    }

    /// Returns the local path of the absolute `path` on `host`.
    pub fn get_path(&self, host: &str, path: &str) -> PathBuf {
        self.root.path().join(format!("{host}{path}"))
    }

    /// Creates `host`, with both programs in `/usr/local/bin` and a cookie file.
    pub fn create_host(&self, host: &str) {
        for directory in ["/root", "/usr/local/bin", "/var/lib/bitcoind"] {
            fs::create_dir_all(self.get_path(host, directory)).unwrap();
        }
        for path in ["/usr/local/bin/lnquorum", "/usr/local/bin/lnquorum-device"] {
            symlink(EXECUTABLE, self.get_path(host, path)).unwrap();
        }
        fs::write(self.get_path(host, "/var/lib/bitcoind/.cookie"), "a:b").unwrap();
        fs::write(self.get_path(host, "/passphrase"), format!("{host} words")).unwrap();
    }

    /// Builds a page's `command_line` for `host`, with `working_directory` on that host.
    pub fn build_command(
        &mut self,
        host: &str,
        working_directory: &str,
        command_line: &str,
    ) -> Command {
        let mut words = command_line.split_whitespace();
        let program = words.next().unwrap().trim_start_matches("/usr/local/bin/");
        let mut command = Command::new(self.get_path(host, &format!("/usr/local/bin/{program}")));
        let mut previous_word = "";
        for word in words {
            match (std::mem::replace(&mut previous_word, word), word) {
                ("--listen", "0.0.0.0:9734") => command.arg(self.get_address("node.example:9734")),
                ("--relay", _) => command.arg(self.get_address(word)),
                ("--address", _) => {
                    let address = self.get_address(word);
                    command.args([&address, "--listen", &address])
                }
                ("--ledger-url", _) => command.arg(&self.ledger_url),
                ("--network", _) => command.args(["regtest", "--local"]),
                (_, "install-service") => {
                    command.args([word, "--root"]).arg(self.get_path(host, ""))
                }
                _ if word.starts_with('/') => command.arg(self.get_path(host, word)),
                _ => command.arg(word),
            };
        }
        limit_thread_pools(&mut command)
            .current_dir(self.get_path(host, working_directory))
            // No real program of systemd is reachable.
            .env("PATH", self.root.path().join("bin"))
            .env("MOCK_LOG", self.get_path(host, "/calls.log"))
            .env(PASSPHRASE_FILE_VARIABLE, self.get_path(host, "/passphrase"));
        command
    }

    pub fn start_command(
        &mut self,
        host: &str,
        working_directory: &str,
        command_line: &str,
    ) -> Console {
        let output_file = NamedTempFile::new_in(&self.root).unwrap();
        let clone_output = || File::try_clone(output_file.as_file()).unwrap();
        let mut command = self.build_command(host, working_directory, command_line);
        command
            .stdin(Stdio::piped())
            .stdout(clone_output())
            .stderr(clone_output());
        Console {
            process: command.spawn().unwrap(),
            output_file,
        }
    }

    /// Starts the unit that `host` has enabled, as systemd would, and checks its user and its files' owner.
    pub fn start_enabled_unit(&mut self, host: &str) -> Child {
        let calls = fs::read_to_string(self.get_path(host, "/calls.log")).unwrap();
        let unit_name = calls.rsplit_once(" enable ").unwrap().1.trim();
        let (file_name, instance) = match unit_name.split_once('@') {
            Some((prefix, suffix)) => {
                (format!("{prefix}@.service"), suffix.replace(".service", ""))
            }
            None => (unit_name.into(), String::new()),
        };
        let path = self.get_path(host, &format!("/etc/systemd/system/{file_name}"));
        let unit = fs::read_to_string(path).unwrap().replace("%i", &instance);
        let get_value = |key: &str| {
            unit.lines()
                .find_map(|line| line.strip_prefix(key))
                .unwrap()
        };
        let (user, home) = (
            get_value("User="),
            format!("/var/lib/{}", get_value("StateDirectory=")),
        );
        let ownership = format!(
            "chown -R {user}: {}\n",
            self.get_path(host, &home).display()
        );
        assert!(
            calls.contains(&format!("\nu {user} - - {home}\n")),
            "{calls}"
        );
        assert!(calls.contains(&ownership), "{calls}");

        let (name, path) = get_value("LoadCredentialEncrypted=")
            .split_once(':')
            .unwrap();
        assert!(
            calls.contains(&format!("encrypt --name={name} ")),
            "{calls}"
        );
        let credentials_directory = self.get_path(host, "/root");
        fs::copy(self.get_path(host, path), credentials_directory.join(name)).unwrap();
        let mut command = self.build_command(host, "/", get_value("ExecStart="));
        command
            .env_remove(PASSPHRASE_FILE_VARIABLE)
            .env("CREDENTIALS_DIRECTORY", credentials_directory);
        Child::spawn(command, &self.get_path(host, "/journal.log")).unwrap()
    }

    pub fn get_address(&mut self, page_address: &str) -> String {
        let entry = self.ports.entry(page_address.into());
        let port = entry.or_insert_with(|| ReservedPort::reserve().unwrap());
        port.address().to_string()
    }

    pub fn root(&self) -> &Path {
        self.root.path()
    }
}

impl Console {
    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.output_file).unwrap()
    }

    /// Waits for `text`, and returns the rest of its line so far.
    #[track_caller]
    pub fn wait_for_text(&mut self, text: &str) -> String {
        wait_for_value(text, || {
            let has_exited = self.process.try_wait().unwrap().is_some();
            let output = self.read_output();
            let rest = output.split_once(text).map(|(_, rest)| rest.lines().next());
            assert!(
                rest.is_some() || !has_exited,
                "expected {text:?} in {output}"
            );
            rest.map(|line| line.unwrap_or_default().trim().into())
        })
    }

    /// Waits for the question that contains `text`, and types `answer`.
    #[track_caller]
    pub fn answer_question(&mut self, text: &str, answer: &str) {
        self.wait_for_text(text);
        writeln!(self.process.stdin.as_ref().unwrap(), "{answer}").unwrap();
    }

    #[track_caller]
    pub fn assert_exit(&mut self, expected_status: i32, expected_text: &str) {
        let status = wait_for_value(expected_text, || self.process.try_wait().unwrap());
        assert_eq!(
            status.code(),
            Some(expected_status),
            "{}",
            self.read_output()
        );
        self.wait_for_text(expected_text);
    }
}

impl Drop for Console {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

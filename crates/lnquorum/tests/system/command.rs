//! Running the binary and waiting for its effects.

use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use lnquorum_testkit::cluster::limit_thread_pools;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_lnquorum");

/// Builds `lnquorum ARGUMENTS`, run in `directory`. `arguments` is split at spaces.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    limit_thread_pools(&mut command)
        .current_dir(directory)
        .args(arguments.split(' '));
    command
}

/// Returns the standard output of `command`, which must succeed.
#[track_caller]
pub fn run_successfully(command: &mut Command) -> String {
    let Output {
        status,
        stdout,
        stderr,
    } = command.output().unwrap();
    assert!(
        status.success(),
        "{command:?}: {}",
        String::from_utf8_lossy(&stderr)
    );
    String::from_utf8(stdout).unwrap()
}

/// Returns the standard output of a set-up or rotation `command`, which must either finish, or exit
/// with 3 after it has listed missing files.
#[track_caller]
pub fn run_round(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let text = String::from_utf8(output.stdout.clone()).unwrap();
    let is_waiting = (text.lines().last()).is_some_and(|line| line.starts_with("Waiting for"));
    let expected = if is_waiting { 3 } else { 0 };
    assert_eq!(
        output.status.code(),
        Some(expected),
        "{command:?}: {output:?}"
    );
    text
}

#[track_caller]
pub fn assert_failure(command: &mut Command, expected_text: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected_text),
        "{command:?}: {message}"
    );
}

/// Polls `check` until it returns a value.
#[track_caller]
pub fn wait_for_value<T>(description: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let mut value = None;
    wait_until(description, || {
        value = check();
        value.is_some()
    });
    value.unwrap()
}

#[track_caller]
pub fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_satisfied() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting: {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

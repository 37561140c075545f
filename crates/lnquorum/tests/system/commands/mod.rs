//! The commands that move funds or read keys, run as an operator runs them.

mod closing;
mod files;
mod operator_key;
mod pending;
mod read_only;
mod withdrawal;

use std::path::Path;

use crate::command::build_command;

/// The exit status of a command that is accepted and has not finished.
const PENDING_STATUS: i32 = 3;

/// What a command printed, and its exit status.
#[derive(Debug)]
struct Outcome {
    status: Option<i32>,
    stdout: String,
    stderr: String,
}

impl Outcome {
    #[track_caller]
    fn assert_status(self, status: i32, expected_text: &str) -> Self {
        let has_text = self.stdout.contains(expected_text) || self.stderr.contains(expected_text);
        assert!(self.status == Some(status) && has_text, "{self:?}");
        self
    }
}

/// Runs `lnquorum ARGUMENTS` in `directory`, while the simulated peers keep running.
async fn run_command(directory: &Path, arguments: &str) -> Outcome {
    let mut command = tokio::process::Command::from(build_command(directory, arguments));
    let output = command.kill_on_drop(true).output().await.unwrap();
    Outcome {
        status: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

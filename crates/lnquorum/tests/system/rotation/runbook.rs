//! The steps of `docs/rotation.md` on a stopped cluster, one command at a time.

use lnquorum_testkit::cluster::{LocalCluster, LocalRotation, Process};

use crate::command::{assert_failure, run_round, run_successfully};

pub const COMPLETE_TEXT: &str = "The rotation is complete";

/// Runs a whole rotation. The cluster stays stopped.
pub fn rotate_keys(cluster: &mut LocalCluster, replaced: &[u8]) -> LocalRotation {
    let rotation = LocalRotation::generate_keys(cluster, replaced).unwrap();
    rotation.drain_and_stop(cluster);
    rotation.run_on_all_voters("switch", COMPLETE_TEXT);
    rotation.join_coordinators().unwrap();
    rotation
}

pub trait RotationSteps {
    fn run_step(&self, step: &str, name: impl ToString) -> String;

    fn assert_step_fails(&self, step: &str, name: &str, expected_text: &str);

    /// Repeats `step` on each voter until it prints `expected_text`. Each run resumes from the disk.
    fn run_on_all_voters(&self, step: &str, expected_text: &str);

    fn drain_and_stop(&self, cluster: &mut LocalCluster);
}

impl RotationSteps for LocalRotation {
    fn run_step(&self, step: &str, name: impl ToString) -> String {
        run_round(&mut self.build_command(&format!("rotation {step}"), name))
    }

    #[track_caller]
    fn assert_step_fails(&self, step: &str, name: &str, expected_text: &str) {
        assert_failure(
            &mut self.build_command(&format!("rotation {step}"), name),
            expected_text,
        );
    }

    fn run_on_all_voters(&self, step: &str, expected_text: &str) {
        let mut names = self.voter_names.clone();
        for _ in 0..5 {
            names.retain(|name| !self.run_step(step, name).contains(expected_text));
        }
        assert!(names.is_empty(), "{step} has not ended on {names:?}");
    }

    fn drain_and_stop(&self, cluster: &mut LocalCluster) {
        cluster.kill(Process::Node);
        run_successfully(&mut self.build_drain_command());
        let voters = (0..cluster.voter_count()).map(Process::Voter);
        for process in voters.chain([Process::Watchtower, Process::SecondWatchtower]) {
            cluster.kill(process);
        }
    }
}

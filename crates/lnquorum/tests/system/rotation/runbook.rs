//! The commands of `docs/rotation.md`, on a local cluster.

use std::path::PathBuf;

use lnquorum_testkit::cluster::{LocalCluster, Process};

use crate::admin::run_command;

const COORDINATORS: [&str; 4] = ["node", "watchtower", "watchtower1", "operator"];
pub const COMPLETE_TEXT: &str = "The rotation is complete";

/// A rotation whose keys are generated.
pub struct Rotation {
    root: PathBuf,
    exchange: &'static str,
    pub voter_names: Vec<String>,
    fingerprint: String,
    /// Empty, or with a leading space.
    replace_option: String,
}

/// Runs a whole rotation through the new directory `exchange`. The cluster stays stopped.
pub fn rotate_keys(cluster: &mut LocalCluster, exchange: &'static str, replaced: &[u8]) {
    let rotation = Rotation::generate_keys(cluster, exchange, replaced);
    rotation.drain_and_stop(cluster);
    rotation.run_on_all_voters("switch", COMPLETE_TEXT);
    rotation.join_coordinators();
}

impl Rotation {
    /// Moves the directory of each `replaced` voter to `NAME.EXCHANGE`.
    pub fn generate_keys(
        cluster: &mut LocalCluster,
        exchange: &'static str,
        replaced: &[u8],
    ) -> Self {
        let root = cluster.directory().to_owned();
        let voters = 0..cluster.voter_count();
        let voter_names =
            Vec::from_iter(voters.map(|voter| cluster.get_name(Process::Voter(voter))));
        let mut replace_option = String::new();
        for (voter, name) in (0..).zip(&voter_names) {
            let directories = format!("--dir {name} --exchange {exchange}");
            if !replaced.contains(&voter) {
                run_command(&root, &format!("rotation init {directories}"));
                continue;
            }
            cluster.kill(Process::Voter(voter));
            std::fs::rename(root.join(name), root.join(format!("{name}.{exchange}"))).unwrap();
            let (address, url) = (
                cluster.get_voter_address(voter),
                cluster.get_ledger_config().url,
            );
            let options = format!("--address {address} --listen {address} --ledger-url {url}");
            run_command(
                &root,
                &format!("setup init {directories} --name {name} {options} --no-passphrase"),
            );
            replace_option += &format!(" --replace {name}");
        }
        let output = run_command(
            &root,
            &format!("rotation roster --dir node --exchange {exchange}"),
        );
        let rotation = Self {
            fingerprint: output.split_whitespace().last().unwrap().to_owned(),
            root,
            exchange,
            voter_names,
            replace_option,
        };
        let step = format!(
            "keygen --fingerprint {}{}",
            rotation.fingerprint, rotation.replace_option
        );
        rotation.run_on_all_voters(&step, "The next keys are ready");
        rotation
    }

    pub fn format_arguments(&self, step: &str, name: &str) -> String {
        format!("rotation {step} --dir {name} --exchange {}", self.exchange)
    }

    pub fn run_step(&self, step: &str, name: &str) -> String {
        run_command(&self.root, &self.format_arguments(step, name))
    }

    #[track_caller]
    pub fn assert_step_fails(&self, step: &str, name: &str, expected_text: &str) {
        let mut command =
            crate::command::build_command(&self.root, &self.format_arguments(step, name));
        crate::command::assert_failure(&mut command, expected_text);
    }

    /// Repeats `step` on each voter until it prints `expected_text`. Each run resumes from the disk.
    pub fn run_on_all_voters(&self, step: &str, expected_text: &str) {
        let mut names = self.voter_names.clone();
        for _ in 0..5 {
            names.retain(|name| !self.run_step(step, name).contains(expected_text));
        }
        assert!(names.is_empty(), "{step} has not ended on {names:?}");
    }

    pub fn drain_and_stop(&self, cluster: &mut LocalCluster) {
        cluster.kill(Process::Node);
        self.run_step(&format!("drain{}", self.replace_option), "node");
        let voters = (0..cluster.voter_count()).map(Process::Voter);
        for process in voters.chain([Process::Watchtower, Process::SecondWatchtower]) {
            cluster.kill(process);
        }
    }

    pub fn join_coordinators(&self) {
        let options = format!(
            "--manifest {}/manifest.bin --fingerprint {}",
            self.exchange, self.fingerprint
        );
        // The stored fixtures lack some coordinators.
        let read_manifest =
            |name: &str| std::fs::read(self.root.join(name).join("manifest.bin")).ok();
        let old_manifest = read_manifest("node");
        for name in COORDINATORS
            .iter()
            .filter(|name| read_manifest(name) == old_manifest)
        {
            run_command(&self.root, &format!("setup join --dir {name} {options}"));
        }
    }
}

//! `rotation`: replaces voters and refreshes every key share, and closes no channel.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use lnquorum_console::relay::MAX_ROTATION_BYTES;
use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::Slot;
use lnquorum_setup::rotation::{
    NextKeyCeremony, confirm_installation, create_next_identity, create_next_roster,
    publish_address,
};
use lnquorum_setup::{
    CONFIG_FILE, Fingerprint, KeyFile, MANIFEST_FILE, Name, Progress, VoterConfig, read_toml,
};
use lnquorum_voter::StoppedVoter;

use super::relay::RelayOption;
pub use super::rotation_run::RunArgs;
use super::setup::{print_manifest, print_roster};
use crate::output::MissingFiles;
use crate::process::check_directory_owner;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A file that exists can also change, as while it is being copied.
const REREAD_INTERVAL: Duration = Duration::from_secs(1);
/// A paused voter can punish no breach, and a paused node serves no peer. So each waits only this long
/// for all files together.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(300);
pub(super) const INSTALLED_NOTICE: &str =
    "This roster is already installed. Another rotation needs a new exchange directory.";

/// The steps of a rotation on a voter's host.
#[derive(clap::Subcommand)]
pub enum Step {
    /// On every host but a replacement: take all of its steps below, and write its new backup. Repeat it to resume.
    Run(RunArgs),
    /// Step 1, on every voter that continues: create its next identity. A replacement runs `setup init`.
    Init(Directories),
    /// Step 2, on any host of the cluster: build the next roster from all voters' identity files.
    Roster(Directories),
    /// Step 3, on every voter: approve the roster, and generate the next keys beside the current ones.
    Keygen {
        #[command(flatten)]
        rounds: Rounds,
        /// The fingerprint that `setup show` printed on every console.
        #[arg(long)]
        fingerprint: Fingerprint,
        /// The voters that are replaced, such as device4; at most K-1. Without it, all continue.
        #[arg(long, value_name = "NAMES", value_delimiter = ',')]
        replace: Vec<Name>,
    },
    /// Step 4, on every voter: after the node's drain, carry all secrets to the next keys, and erase the old ones.
    Switch {
        #[command(flatten)]
        rounds: Rounds,
        /// K devices that continue, such as 0,2,3, and the same on every voter [default: the first K].
        #[arg(long, value_name = "INDEXES", value_parser = lnquorum_console::parse_devices)]
        carriers: Option<DeviceSet>,
        /// Unfunded channels that only their peers can then close, and the same on every voter. Name one only if `switch` refuses it after a force close.
        #[arg(long, value_name = "SLOTS", value_delimiter = ',')]
        abandon: Vec<Slot>,
    },
    /// Step 4, on the watchtowers and the operator's host: install the next manifest once it exists.
    Join {
        #[command(flatten)]
        rounds: Rounds,
        /// The fingerprint of the next roster.
        #[arg(long)]
        fingerprint: Fingerprint,
    },
    /// On every voter: erase the next keys, and keep the current ones.
    Abort(Rounds),
}

#[derive(Clone, clap::Args)]
pub struct Directories {
    /// The participant's directory.
    #[arg(long)]
    pub dir: PathBuf,
    /// The directory of public files, which is a new one for each rotation.
    #[arg(long)]
    pub exchange: PathBuf,
    #[command(flatten)]
    pub(super) relay: RelayOption,
}

#[derive(clap::Args)]
pub struct Rounds {
    #[command(flatten)]
    pub directories: Directories,
    /// Wait for missing files instead of listing them and exiting. --relay implies it.
    #[arg(long)]
    pub wait: bool,
}

pub fn run(step: Step) -> anyhow::Result<()> {
    let directories = match &step {
        Step::Run(RunArgs { directories, .. })
        | Step::Init(directories)
        | Step::Roster(directories) => directories,
        Step::Keygen { rounds, .. }
        | Step::Switch { rounds, .. }
        | Step::Join { rounds, .. }
        | Step::Abort(rounds) => &rounds.directories,
    };
    directories.clone().run_with_relay(|| run_step(step))
}

/// Runs `step` on the local exchange directory, and ignores `--relay`.
fn run_step(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Run(args) => {
            args.run_steps(|_| anyhow::bail!("--drain needs the program lnquorum"))?
        }
        Step::Init(Directories { dir, exchange, .. }) => {
            let path = create_next_identity(&dir, &exchange)?;
            println!("Wrote {}, which `rotation roster` needs.", path.display());
        }
        Step::Roster(Directories { dir, exchange, .. }) => {
            if let Some(manifest) = confirm_installation(&dir, &exchange)? {
                print_roster(&manifest.roster)?;
                println!("{INSTALLED_NOTICE}");
            } else {
                print_roster(&create_next_roster(&dir, &exchange)?)?;
            }
        }
        Step::Keygen {
            rounds,
            fingerprint,
            replace,
        } => {
            let Directories { dir, exchange, .. } = &rounds.directories;
            if confirm_installation(dir, exchange)?
                .is_some_and(|manifest| manifest.roster.compute_fingerprint() == fingerprint)
            {
                println!("{INSTALLED_NOTICE}");
                return Ok(());
            }
            rounds.generate_next_keys(fingerprint, &replace)?;
        }
        Step::Switch {
            rounds,
            carriers,
            abandon,
        } => {
            rounds.switch_keys(carriers, &abandon)?;
            println!("Make a new backup now, and DESTROY every earlier backup of this voter.");
        }
        Step::Join {
            rounds,
            fingerprint,
        } => rounds.join_next_roster(fingerprint, false, || Ok(()))?,
        Step::Abort(rounds) => {
            let mut voter = rounds.open_voter()?;
            rounds.run_until_blocked(|| Ok((voter.abort_rotation()?, Some(PAUSE_TIMEOUT))))?;
            println!("This voter has no rotation in progress, and no next keys.");
        }
    }
    Ok(())
}

impl Directories {
    /// Runs `command` while the exchange directory is synchronized with `--relay`, if that is set.
    pub fn run_with_relay(
        self,
        command: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        check_directory_owner(&self.dir)?;
        (self.relay).run_command(&self.exchange, MAX_ROTATION_BYTES, command)
    }
}

impl Rounds {
    /// Approves the roster with `fingerprint` on a voter, and generates its next keys.
    pub(super) fn generate_next_keys(
        &self,
        fingerprint: Fingerprint,
        replaced_names: &[Name],
    ) -> anyhow::Result<()> {
        let Directories { dir, exchange, .. } = &self.directories;
        let mut ceremony = NextKeyCeremony::open(dir, exchange, fingerprint, replaced_names)?;
        self.run_until_blocked(|| Ok((ceremony.advance()?, None)))?;
        println!("The next keys are ready. Go on only once EVERY voter has printed this.");
        Ok(())
    }

    /// Waits for the node's drain, and switches a voter to its next keys.
    pub(super) fn switch_keys(
        &self,
        carriers: Option<DeviceSet>,
        abandoned_slots: &[Slot],
    ) -> anyhow::Result<()> {
        let (mut voter, mut result) = (self.open_voter()?, None);
        self.run_until_blocked(|| {
            Ok(match voter.switch_keys(carriers, abandoned_slots)? {
                Progress::Waiting(missing_files) => {
                    (missing_files, voter.is_paused().then_some(PAUSE_TIMEOUT))
                }
                Progress::Complete(manifest) => {
                    result = Some(manifest);
                    Default::default()
                }
            })
        })?;
        if let Some(manifest) = result {
            voter.finish_erasure()?;
            println!("The rotation is complete on this voter, and its old keys are erased.");
            print_manifest(&manifest)?;
            let config = read_toml::<VoterConfig>(&self.directories.dir.join(CONFIG_FILE));
            if let Some(config) = config.ok().filter(|config| config.listen.is_none()) {
                println!(
                    "It dials {:?}. Edit `dial` if a coordinator is missing or replaced.",
                    config.dial
                );
            }
        }
        Ok(())
    }

    /// Waits for the manifest with `fingerprint`, and installs it on a coordinator. The wait ends with
    /// an error of `check_attempt` or, if the coordinator `is_paused`, after five minutes.
    pub fn join_next_roster(
        &self,
        fingerprint: Fingerprint,
        is_paused: bool,
        check_attempt: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Directories { dir, exchange, .. } = &self.directories;
        // Before the wait, because a passphrase prompt after it would lengthen the pause.
        let keys = KeyFile::load(dir)?;
        publish_address(dir, keys.name, exchange)?;
        let path = exchange.join(MANIFEST_FILE);
        self.run_until_blocked(|| {
            if path.exists() {
                return Ok(Default::default());
            }
            check_attempt()?;
            Ok((
                vec![MANIFEST_FILE.into()],
                is_paused.then_some(PAUSE_TIMEOUT),
            ))
        })?;
        print_manifest(&keys.join_cluster(dir, &path, fingerprint)?)
    }

    fn open_voter(&self) -> anyhow::Result<StoppedVoter> {
        let Directories { dir, exchange, .. } = &self.directories;
        Ok(StoppedVoter::open(dir, exchange)?)
    }

    /// Calls `advance` until no file is missing. It returns the missing files and, if the voter is
    /// paused, the timeout of all such waits together.
    fn run_until_blocked(
        &self,
        mut advance: impl FnMut() -> anyhow::Result<(Vec<String>, Option<Duration>)>,
    ) -> anyhow::Result<()> {
        let is_present = |file_name: &str| self.directories.exchange.join(file_name).exists();
        let (mut paused_duration, mut reported_files) = (Duration::ZERO, Vec::new());
        loop {
            let had_manifest = is_present(MANIFEST_FILE);
            let (missing_files, timeout) = advance()?;
            if missing_files.is_empty() {
                return Ok(());
            }
            if missing_files != reported_files {
                println!("Waiting for {}.", missing_files.join(", "));
                reported_files.clone_from(&missing_files);
            }
            if !self.wait && !self.directories.relay.is_set() {
                return Err(MissingFiles::NotCopied.into());
            }
            let started_at = Instant::now();
            while !missing_files.iter().any(|file_name| is_present(file_name))
                && is_present(MANIFEST_FILE) == had_manifest
                && started_at.elapsed() < REREAD_INTERVAL
            {
                if let Some(timeout) = timeout
                    && paused_duration + started_at.elapsed() >= timeout
                {
                    return Err(MissingFiles::Timeout(timeout).into());
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            if timeout.is_some() {
                paused_duration += started_at.elapsed();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    #[test]
    fn files_that_arrive_one_at_a_time_do_not_extend_the_pause() {
        const FILE_DELAY: Duration = Duration::from_millis(50);
        let exchange = tempfile::tempdir().unwrap();
        let path = exchange.path().to_str().unwrap();
        let arguments = ["switch", "--wait", "--dir", path, "--exchange", path];
        let matches =
            Rounds::augment_args(clap::Command::new("switch")).get_matches_from(arguments);
        let rounds = Rounds::from_arg_matches(&matches).unwrap();
        let mut file_names = (0..100).map(|index: u32| index.to_string());
        let result = std::thread::scope(|scope| {
            rounds.run_until_blocked(|| {
                let file_name = file_names.next();
                if let Some(path) = file_name.as_ref().map(|name| exchange.path().join(name)) {
                    scope.spawn(|| {
                        std::thread::sleep(FILE_DELAY);
                        std::fs::write(path, []).unwrap();
                    });
                }
                Ok((Vec::from_iter(file_name), Some(10 * FILE_DELAY)))
            })
        });
        assert!(matches!(
            result.unwrap_err().downcast(),
            Ok(MissingFiles::Timeout(_))
        ));
    }
}

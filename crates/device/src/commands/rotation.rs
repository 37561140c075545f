//! `rotation`: replaces voters and refreshes every key share, and closes no channel.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use lnquorum_crypto::DeviceSet;
use lnquorum_setup::rotation::{NextKeyCeremony, create_next_identity, create_next_roster};
use lnquorum_setup::{Fingerprint, MANIFEST_FILE, ManifestFile, Name};
use lnquorum_voter::StoppedVoter;

use super::setup::{print_manifest, print_roster};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The steps of a rotation on a voter's host.
#[derive(clap::Subcommand)]
pub enum Step {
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
    /// Step 5, on every stopped voter: carry all secrets to the next keys, and erase the old ones.
    Switch {
        #[command(flatten)]
        rounds: Rounds,
        /// K devices that continue, such as 0,2,3, and the same on every voter [default: the first K].
        #[arg(long, value_name = "INDEXES", value_parser = lnquorum_console::parse_devices)]
        carriers: Option<DeviceSet>,
    },
    /// On every stopped voter: erase the next keys, and keep the current ones.
    Abort(Rounds),
}

#[derive(clap::Args)]
pub struct Directories {
    /// The participant's directory.
    #[arg(long)]
    pub dir: PathBuf,
    /// The directory of public files, which is a new one for each rotation.
    #[arg(long)]
    pub exchange: PathBuf,
}

#[derive(clap::Args)]
pub struct Rounds {
    #[command(flatten)]
    directories: Directories,
    /// Wait for missing files instead of listing them and exiting.
    #[arg(long)]
    wait: bool,
}

pub fn run(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Init(Directories { dir, exchange }) => {
            let path = create_next_identity(&dir, &exchange)?;
            println!(
                "Copy {} to the host that builds the roster.",
                path.display()
            );
        }
        Step::Roster(Directories { dir, exchange }) => {
            print_roster(&create_next_roster(&dir, &exchange)?)?;
        }
        Step::Keygen {
            rounds,
            fingerprint,
            replace,
        } => {
            let Directories { dir, exchange } = &rounds.directories;
            let mut ceremony = NextKeyCeremony::open(dir, exchange, fingerprint, &replace)?;
            if rounds.run_until_blocked(|| Ok(ceremony.advance()?))? {
                println!("The next keys are ready. Go on only once EVERY voter has printed this.");
            }
        }
        Step::Switch { rounds, carriers } => {
            let mut voter = rounds.open_voter()?;
            if rounds.run_until_blocked(|| Ok(voter.switch_keys(carriers)?))? {
                println!("The rotation is complete on this voter, and its old keys are erased.");
                print_manifest(&ManifestFile::load(
                    &rounds.directories.dir.join(MANIFEST_FILE),
                )?)?;
                println!("Make a new backup now, and DESTROY every earlier backup of this voter.");
            }
        }
        Step::Abort(rounds) => {
            let voter = rounds.open_voter()?;
            if rounds.run_until_blocked(|| Ok(voter.abort_rotation()?))? {
                println!("This voter has no rotation in progress, and no next keys.");
            }
        }
    }
    Ok(())
}

impl Rounds {
    fn open_voter(&self) -> anyhow::Result<StoppedVoter> {
        let Directories { dir, exchange } = &self.directories;
        StoppedVoter::open(dir, exchange).context("expected the directory of a stopped voter")
    }

    /// Calls `advance`, which returns the missing files, until there are none. Returns `false` if
    /// some are missing without `--wait`.
    fn run_until_blocked(
        &self,
        mut advance: impl FnMut() -> anyhow::Result<Vec<String>>,
    ) -> anyhow::Result<bool> {
        let is_present = |file_name: &str| self.directories.exchange.join(file_name).exists();
        loop {
            let had_manifest = is_present(MANIFEST_FILE);
            let missing_files = advance()?;
            if missing_files.is_empty() {
                return Ok(true);
            }
            println!("Waiting for {}.", missing_files.join(", "));
            if !self.wait {
                println!(
                    "Copy the exchange directories between the voters, then repeat this command."
                );
                return Ok(false);
            }
            while !missing_files.iter().any(|file_name| is_present(file_name))
                && is_present(MANIFEST_FILE) == had_manifest
            {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }
}

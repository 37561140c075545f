//! `setup enroll`: all of one participant's set-up in one command, which can be repeated.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use lnquorum_console::relay::MAX_SETUP_BYTES;
use lnquorum_setup::rotation::{confirm_installation, is_switching};
use lnquorum_setup::{
    Fingerprint, KEY_FILE, KeyCeremony, KeyFile, MANIFEST_FILE, Name, Participant, RosterFile,
    check_backup_path,
};

use super::approval::require_confirmation;
use super::rotation::{Directories, RunArgs};
use super::setup::{
    InitArgs, finish_backup, generate_keys, print_manifest, print_roster, wait_for_files,
};
use crate::process::check_directory_owner;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    init: InitArgs,
    /// The fingerprint that every console showed. Without it, the command shows the roster and asks.
    #[arg(long)]
    fingerprint: Option<Fingerprint>,
    /// The new file for the backup that follows the key generation.
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    /// Join a running cluster in a rotation that replaces these voters, which include --name.
    #[arg(
        long,
        value_name = "NAMES",
        value_delimiter = ',',
        requires = "backup",
        conflicts_with = "fingerprint"
    )]
    replace: Vec<Name>,
}

pub(super) fn run(args: Args) -> anyhow::Result<()> {
    args.check_options()?;
    let Args {
        init,
        fingerprint,
        backup,
        replace,
    } = args;
    let is_resumed = init.dir.join(KEY_FILE).exists();
    if !is_resumed {
        init.create_participant()?;
    }
    let keys = KeyFile::load(&init.dir)?;
    ensure!(
        keys.name == init.name,
        "{} has the keys of {}, expected {}",
        init.dir.display(),
        keys.name,
        init.name
    );
    if is_resumed {
        init.confirm_resumption()?;
    }
    // A voter that is bound to a roster may have voted, so its missing store is a lost disk.
    if keys.fingerprint.is_none() {
        init.create_store()?;
    }
    let participant = Participant::publish(&keys, init.address, &init.exchange)?;
    if let Some(backup) = backup.clone().filter(|_| !replace.is_empty()) {
        let directories = Directories {
            dir: init.dir,
            exchange: init.exchange,
            relay: init.relay,
        };
        return super::rotation::run(super::rotation::Step::Run(RunArgs {
            directories,
            replace,
            backup,
            drain: false,
        }));
    }
    let (directory, exchange) = (init.dir, init.exchange.clone());
    init.relay
        .run_command(&init.exchange, MAX_SETUP_BYTES, move || {
            let roster = wait_for_roster(&exchange, &participant)?;
            let fingerprint = match fingerprint.or(keys.fingerprint) {
                Some(fingerprint) => fingerprint,
                None => confirm_roster(&roster)?,
            };
            roster.check_fingerprint(fingerprint)?;
            if keys.name.is_voter() {
                let ceremony =
                    KeyCeremony::open_with_keys(&directory, &exchange, fingerprint, keys)?;
                generate_keys(ceremony, true)?;
            } else {
                wait_for_files(&exchange, vec![MANIFEST_FILE.into()]);
                let manifest =
                    keys.join_cluster(&directory, &exchange.join(MANIFEST_FILE), fingerprint)?;
                println!("Key generation is complete.");
                print_manifest(&manifest)?;
            }
            backup.map_or(Ok(()), |path| finish_backup(&directory, &path))
        })
}

impl Args {
    /// Refuses wrong options before any key or public file exists.
    fn check_options(&self) -> anyhow::Result<()> {
        let InitArgs {
            dir,
            exchange,
            name,
            ..
        } = &self.init;
        check_directory_owner(dir)?;
        let has_manifest = dir.join(MANIFEST_FILE).exists();
        if let Some(path) = self.backup.as_ref().filter(|_| !has_manifest) {
            check_backup_path(path)?;
        }
        if self.replace.is_empty() {
            return Ok(());
        }
        ensure!(
            name.is_voter() && self.replace.contains(name),
            "expected a voter that --replace names, got --name {name}; the other hosts run `rotation run`"
        );
        ensure!(
            !has_manifest || is_switching(dir)? || confirm_installation(dir, exchange)?.is_some(),
            "{} has the keys of another roster; a replacement needs an empty --dir",
            dir.display()
        );
        Ok(())
    }
}

/// Refuses a roster without this host's own key and address, so that no console shows its fingerprint.
fn wait_for_roster(
    exchange_directory: &Path,
    participant: &Participant,
) -> anyhow::Result<RosterFile> {
    wait_for_files(exchange_directory, vec![RosterFile::FILE_NAME.into()]);
    let roster = RosterFile::load(exchange_directory)?;
    ensure!(
        roster.participants.contains(participant),
        "the roster lacks {} with this host's key and address: `setup roster` did not list it, \
         or its identity was substituted. Confirm this roster on NO console",
        participant.name
    );
    Ok(roster)
}

fn confirm_roster(roster: &RosterFile) -> anyhow::Result<Fingerprint> {
    print_roster(roster)?;
    require_confirmation(&format!(
        "Do `setup roster` and the consoles of ALL {} participants show this fingerprint?",
        roster.participants.len()
    ))?;
    Ok(roster.compute_fingerprint())
}

//! `setup enroll`: all of one participant's set-up in one command, which can be repeated.

use std::path::Path;

use anyhow::ensure;
use lnquorum_console::relay::MAX_SETUP_BYTES;
use lnquorum_setup::{
    Fingerprint, KEY_FILE, KeyCeremony, KeyFile, MANIFEST_FILE, Participant, RosterFile,
};

use super::approval::require_confirmation;
use super::setup::{InitArgs, generate_keys, print_manifest, print_roster, wait_for_files};

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    init: InitArgs,
    /// The fingerprint that every console showed. Without it, the command shows the roster and asks.
    #[arg(long)]
    fingerprint: Option<Fingerprint>,
}

pub(super) fn run(Args { init, fingerprint }: Args) -> anyhow::Result<()> {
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
                return generate_keys(ceremony, true);
            }
            wait_for_files(&exchange, vec![MANIFEST_FILE.into()]);
            let manifest =
                keys.join_cluster(&directory, &exchange.join(MANIFEST_FILE), fingerprint)?;
            println!("Key generation is complete.");
            print_manifest(&manifest)
        })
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

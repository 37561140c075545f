//! `rotation run`: all of one participant's steps of a rotation in one command, which can be repeated.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use lnquorum_setup::rotation::{
    PARENT_FILE, confirm_installation, create_next_identity, create_next_roster, is_switching,
    load_next_keys,
};
use lnquorum_setup::{
    Fingerprint, KeyFile, MANIFEST_FILE, ManifestFile, Name, Participant, RosterFile,
    check_backup_path,
};

use super::approval::require_confirmation;
use super::rotation::{Directories, INSTALLED_NOTICE, Rounds};
use super::setup::{finish_backup, print_roster, wait_for_files};

/// The arguments of `rotation run`.
#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    pub directories: Directories,
    /// The voters that are replaced, such as device4; at most K-1, and the same on every host.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub replace: Vec<Name>,
    /// The new file for the backup that follows the rotation.
    #[arg(long, value_name = "FILE")]
    pub backup: PathBuf,
    /// Only on the active node's host, with `lnquorum`: build the roster, and drain the node.
    #[arg(long)]
    pub drain: bool,
}

impl RunArgs {
    /// Runs the remaining steps on the local exchange directory. With `--drain`, `drain_node` must
    /// drain the node, and install the manifest with the fingerprint that it gets.
    pub fn run_steps(
        &self,
        drain_node: impl FnOnce(Fingerprint) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Directories { dir, exchange, .. } = &self.directories;
        let rounds = Rounds {
            directories: self.directories.clone(),
            wait: true,
        };
        let is_installed = confirm_installation(dir, exchange)?.is_some();
        if !is_installed {
            check_backup_path(&self.backup)?;
        }
        // A crash during the installation can leave no readable key file.
        let name = (!is_switching(dir)?)
            .then(|| KeyFile::load(dir).map(|keys| keys.name))
            .transpose()?;
        ensure!(
            !self.drain || name == Some(Name::Node),
            "--drain needs the node's directory, got {}",
            dir.display()
        );
        match name {
            None => rounds.switch_keys(None, &[])?,
            Some(name) if name.is_voter() => {
                if !is_installed {
                    self.generate_next_keys(&rounds)?;
                }
                rounds.switch_keys(None, &[])?;
            }
            Some(_) if is_installed => {}
            Some(_) if self.drain => drain_node(self.prepare_drain()?)?,
            Some(_) => {
                let fingerprint = self.confirm_roster(&wait_for_roster(exchange)?)?;
                rounds.join_next_roster(fingerprint, false, || Ok(()))?;
            }
        }
        finish_backup(dir, &self.backup)?;
        match is_installed {
            true => println!("{INSTALLED_NOTICE}"),
            false => println!("This host is done. DESTROY its earlier backups."),
        }
        Ok(())
    }

    /// Shows the fingerprint only if the roster has this voter's own next key, so that equal
    /// fingerprints on all consoles exclude a substituted one.
    fn generate_next_keys(&self, rounds: &Rounds) -> anyhow::Result<()> {
        let Directories { dir, exchange, .. } = &self.directories;
        let is_replacement = !dir.join(MANIFEST_FILE).exists();
        if !is_replacement {
            create_next_identity(dir, exchange)?;
        }
        let keys = load_next_keys(dir)?;
        let roster = wait_for_roster(exchange)?;
        let identity = keys.identity.public_identity();
        ensure!(
            (roster.iter_voters())
                .any(|voter| voter.name == keys.name && voter.identity == identity),
            "the roster lacks {} with this host's next key, so it may be substituted. \
             Confirm this roster on NO console",
            keys.name
        );
        let fingerprint = match keys.fingerprint {
            Some(confirmed) => {
                roster.check_fingerprint(confirmed)?;
                print_roster(&roster)?;
                confirmed
            }
            None => self.confirm_roster(&roster)?,
        };
        if is_replacement {
            wait_for_files(exchange, vec![PARENT_FILE.into()]);
        }
        rounds.generate_next_keys(fingerprint, &self.replace)?;
        require_confirmation(
            "Has EVERY voter, including any replacement, printed `The next keys are ready`?",
        )
    }

    /// Builds the roster, unless it exists, and returns its fingerprint once the pause may begin.
    fn prepare_drain(&self) -> anyhow::Result<Fingerprint> {
        let Directories { dir, exchange, .. } = &self.directories;
        if !exchange.join(RosterFile::FILE_NAME).exists() {
            let current = ManifestFile::load(&dir.join(MANIFEST_FILE))?.roster;
            let names = current.iter_voters().map(|voter| voter.name);
            wait_for_files(exchange, names.map(Participant::format_file_name).collect());
            create_next_roster(dir, exchange)?;
        }
        let fingerprint = self.confirm_roster(&wait_for_roster(exchange)?)?;
        if !exchange.join(MANIFEST_FILE).exists() {
            require_confirmation(
                "The next step pauses the cluster. Has EVERY voter printed `Waiting for node.drain`, \
                 and both watchtowers `Waiting for manifest.bin`, and does no HTLC expire soon?",
            )?;
        }
        Ok(fingerprint)
    }

    fn confirm_roster(&self, roster: &RosterFile) -> anyhow::Result<Fingerprint> {
        print_roster(roster)?;
        let replaced_names = Vec::from_iter(self.replace.iter().map(Name::to_string));
        if !replaced_names.is_empty() {
            println!("Replaced:    {}", replaced_names.join(", "));
        }
        require_confirmation(&format!(
            "Do the consoles of ALL {} voters show this fingerprint?",
            roster.iter_voters().count()
        ))?;
        Ok(roster.compute_fingerprint())
    }
}

fn wait_for_roster(exchange_directory: &Path) -> anyhow::Result<RosterFile> {
    wait_for_files(exchange_directory, vec![RosterFile::FILE_NAME.into()]);
    let roster = RosterFile::load(exchange_directory)?;
    roster.check_identity_files(exchange_directory)?;
    Ok(roster)
}

//! The part of a rotation that needs the store of a stopped voter.

use std::path::{Path, PathBuf};

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{StoredRecord, Voter};
use lnquorum_setup::rotation::{Handover, abort_rotation, find_decided_manifest, install_rotation};
use lnquorum_setup::{
    DATA_DIRECTORY, KEY_FILE, KeyFile, MANIFEST_FILE, ManifestFile, SetupError, VoterDirectory,
};
use lnquorum_storage::{Batch, Store};

use crate::VoterError;
use crate::records::{RECORD_TABLE, STORE_DIRECTORY, build_batch, create_voter};

/// A stopped voter. Its store stays locked, so that it cannot vote between its seal and its signature.
pub struct StoppedVoter {
    directory: PathBuf,
    exchange_directory: PathBuf,
    store: Store,
    /// The records under the old keys, once they are loaded.
    old_voter: Option<Voter>,
    handover: Option<Handover>,
}

impl StoppedVoter {
    /// Locks the store in `directory`. It fails while the voter runs.
    pub fn open(directory: &Path, exchange_directory: &Path) -> Result<Self, VoterError> {
        if !directory.join(KEY_FILE).exists() {
            let (path, reason) = (directory.into(), format!("no {KEY_FILE} here"));
            return Err(SetupError::InvalidFile { path, reason }.into());
        }
        Ok(Self {
            store: Store::open(directory.join(DATA_DIRECTORY).join(STORE_DIRECTORY))?,
            directory: directory.into(),
            exchange_directory: exchange_directory.into(),
            old_voter: None,
            handover: None,
        })
    }

    /// Takes every step that the files in the exchange directory allow. Returns the missing files,
    /// which are none once the voter has its new keys. `carriers` is as in [`Handover::open`].
    pub fn switch_keys(&mut self, carriers: Option<DeviceSet>) -> Result<Vec<String>, VoterError> {
        loop {
            if let Some(manifest) = find_decided_manifest(&self.directory)? {
                self.prepare_records(&manifest)?;
                install_rotation(&self.directory, &manifest)?;
                return Ok(Vec::new());
            }
            let handover = match self.handover.take() {
                Some(handover) => handover,
                None => self.open_handover(carriers)?,
            };
            let missing_files = self.handover.insert(handover).advance()?;
            if !missing_files.is_empty() {
                return Ok(missing_files);
            }
        }
    }

    /// See [`abort_rotation`].
    pub fn abort_rotation(&self) -> Result<Vec<String>, VoterError> {
        Ok(abort_rotation(&self.directory, &self.exchange_directory)?)
    }

    fn open_handover(&mut self, carriers: Option<DeviceSet>) -> Result<Handover, VoterError> {
        Handover::open(
            &self.directory,
            &self.exchange_directory,
            carriers,
            |directory| {
                let voter = self.old_voter.insert(load_voter(directory, &self.store)?);
                let seal = voter.build_seal(&self.store.list_deleted_histories());
                Ok(seal.map_err(|error| SetupError::Rotation(error.to_string()))?)
            },
        )
    }

    /// A replacement starts as a voter that has lost its state. The records are prepared before the
    /// `decided` manifest is installed, so never after that.
    fn prepare_records(&mut self, decided: &ManifestFile) -> Result<(), VoterError> {
        let manifest_path = self.directory.join(MANIFEST_FILE);
        let mut batch = Batch::default();
        if !manifest_path.exists() {
            let (key, value) = StoredRecord::LostState(true).encode();
            batch.put(RECORD_TABLE, key, value);
        } else if ManifestFile::load(&manifest_path)?.roster != decided.roster {
            let voter = match self.old_voter.take() {
                Some(voter) => voter,
                None => {
                    let keys = KeyFile::load(&self.directory)?;
                    let directory = VoterDirectory::load_with_keys(&self.directory, keys)?;
                    load_voter(&directory, &self.store)?
                }
            };
            voter.discard_old_votes();
            batch = build_batch(voter.take_writes());
        }
        Ok(self.store.commit(batch)?)
    }
}

fn load_voter(directory: &VoterDirectory, store: &Store) -> Result<Voter, VoterError> {
    let voter = create_voter(directory)?;
    store.scan(RECORD_TABLE, |_, value| {
        voter.load_record(value).map_err(VoterError::Record)
    })?;
    Ok(voter)
}

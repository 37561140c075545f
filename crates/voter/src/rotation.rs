//! The part of a rotation that needs a voter's store.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{Seal, SealError, Slot, SlotStage, StoredRecord, Voter};
use lnquorum_setup::rotation::{
    DRAIN_FILE, Handover, PauseRequest, abort_rotation, confirm_installation,
    find_decided_manifest, install_rotation,
};
use lnquorum_setup::{
    DATA_DIRECTORY, KEY_FILE, KeyFile, MANIFEST_FILE, ManifestFile, Progress, SetupError,
    VoterDirectory,
};
use lnquorum_storage::{Batch, StorageError, Store, Table, is_locked};

use crate::VoterError;
use crate::erasure::{erase_if_requested, is_erasure_requested, request_erasure};
use crate::records::{RECORD_TABLE, STORE_DIRECTORY, build_batch, create_voter};

/// How long a running voter may take to close its store.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a paused voter may take to open its store again.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const ERASURE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const UNFUNDED_SLOTS_TABLE: Table = Table(1);
const UNFUNDED_SLOTS_KEY: &[u8] = b"slots";

/// A voter in a rotation. If it runs, it is paused from its seal until this value is dropped, so
/// that it cannot vote between its seal and its signature.
pub struct StoppedVoter {
    directory: PathBuf,
    exchange_directory: PathBuf,
    /// The store is closed before the pause ends.
    store: Option<(Store, PauseRequest)>,
    /// The records under the old keys, once they are loaded.
    old_voter: Option<Voter>,
    handover: Option<Handover>,
    /// Whether a process had the store open before the pause.
    was_running: bool,
}

impl StoppedVoter {
    /// Requires that `directory` has a key file, or the store of a replacement that has aborted.
    pub fn open(directory: &Path, exchange_directory: &Path) -> Result<Self, VoterError> {
        if !directory.join(KEY_FILE).exists()
            && !directory
                .join(DATA_DIRECTORY)
                .join(STORE_DIRECTORY)
                .exists()
        {
            let (path, reason) = (directory.into(), format!("no {KEY_FILE} here"));
            return Err(SetupError::InvalidFile { path, reason }.into());
        }
        Ok(Self {
            directory: directory.into(),
            exchange_directory: exchange_directory.into(),
            store: None,
            old_voter: None,
            handover: None,
            was_running: false,
        })
    }

    /// Takes every step that the files in the exchange directory allow. Once it is complete, the
    /// voter has its new keys, and [`Self::finish_erasure`] follows. The arguments are those of a [`Handover`].
    pub fn switch_keys(
        &mut self,
        carriers: Option<DeviceSet>,
        abandoned_slots: &[Slot],
    ) -> Result<Progress, VoterError> {
        if let Some(manifest) = confirm_installation(&self.directory, &self.exchange_directory)? {
            return Ok(Progress::Complete(Box::new(manifest)));
        }
        let progress = match find_decided_manifest(&self.directory)? {
            Some(manifest) => Progress::Complete(Box::new(manifest)),
            None => self.advance_handover(carriers, abandoned_slots)?,
        };
        if let Progress::Complete(manifest) = &progress {
            self.prepare_records(manifest)?;
            install_rotation(&self.directory, manifest)?;
        }
        Ok(progress)
    }

    /// Installs the rotation that a killed [`Self::switch_keys`] has left decided in `directory`, if any.
    /// The voter's next start does the erasure.
    pub fn resume_installation(directory: &Path) -> Result<(), VoterError> {
        if let Some(manifest) = find_decided_manifest(directory)? {
            // A decided rotation reads no exchange directory.
            let mut voter = Self::open(directory, directory)?;
            voter.prepare_records(&manifest)?;
            install_rotation(directory, &manifest)?;
        }
        Ok(())
    }

    /// Ends the pause, and returns once the store has no term of the old keys. A running voter erases
    /// them while it votes. After a crash, its next start does.
    pub fn finish_erasure(mut self) -> Result<(), VoterError> {
        if !is_erasure_requested(&self.directory)? {
            return Ok(());
        }
        if self.was_running {
            self.store = None;
            let deadline = Instant::now() + RESTART_TIMEOUT;
            while Instant::now() < deadline || is_locked(&self.get_store_directory()) {
                if !is_erasure_requested(&self.directory)? {
                    return Ok(());
                }
                std::thread::sleep(ERASURE_POLL_INTERVAL);
            }
        }
        let store = self.lock_store()?;
        erase_if_requested(&self.directory, &store)
    }

    /// See [`abort_rotation`].
    pub fn abort_rotation(&mut self) -> Result<Vec<String>, VoterError> {
        self.lock_store()?;
        Ok(abort_rotation(&self.directory, &self.exchange_directory)?)
    }

    /// Tells whether this value holds the voter's store.
    pub fn is_paused(&self) -> bool {
        self.store.is_some()
    }

    fn get_store_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY).join(STORE_DIRECTORY)
    }

    fn lock_store(&mut self) -> Result<Store, VoterError> {
        if let Some((store, _)) = &self.store {
            return Ok(store.clone());
        }
        let (pause, started_at) = (PauseRequest::acquire(&self.directory)?, Instant::now());
        loop {
            match Store::open(self.get_store_directory()) {
                Err(StorageError::Locked(_)) if started_at.elapsed() < PAUSE_TIMEOUT => {
                    self.was_running = true;
                    std::thread::sleep(LOCK_RETRY_INTERVAL)
                }
                store => return Ok(self.store.insert((store?, pause)).0.clone()),
            }
        }
    }

    /// The passphrases are read, and the drain is awaited, before the voter is paused.
    fn advance_handover(
        &mut self,
        carriers: Option<DeviceSet>,
        abandoned_slots: &[Slot],
    ) -> Result<Progress, VoterError> {
        let mut handover = match self.handover.take() {
            Some(handover) => handover,
            None => Handover::open(&self.directory, &self.exchange_directory, carriers)?,
        };
        handover.abandoned_slots = abandoned_slots.to_vec();
        let mut progress = Progress::Waiting(vec![DRAIN_FILE.into()]);
        if [DRAIN_FILE, MANIFEST_FILE]
            .iter()
            .any(|name| self.exchange_directory.join(name).exists())
        {
            let store = self.lock_store()?;
            progress = handover.advance(|directory, published| {
                let voter = self.old_voter.insert(load_voter(directory, &store)?);
                build_seal(voter, &store, published).map(|seal| (seal, voter.export_records()))
            })?;
        }
        self.handover = Some(handover);
        Ok(progress)
    }

    /// A replacement starts as a voter that has lost its state. The records are prepared before the
    /// `decided` manifest is installed, so never after that.
    fn prepare_records(&mut self, decided: &ManifestFile) -> Result<(), VoterError> {
        let (store, manifest_path) = (self.lock_store()?, self.directory.join(MANIFEST_FILE));
        let mut batch = Batch::default();
        if !manifest_path.exists() {
            let (key, value) = StoredRecord::LostState(true).encode();
            batch.put(RECORD_TABLE, key, value);
        } else if ManifestFile::read_fingerprint(&manifest_path)?
            != decided.roster.compute_fingerprint()
        {
            let voter = match self.old_voter.take() {
                Some(voter) => voter,
                None => {
                    let keys = KeyFile::load(&self.directory)?;
                    load_voter(
                        &VoterDirectory::load_with_keys(&self.directory, keys)?,
                        &store,
                    )?
                }
            };
            voter.discard_old_votes();
            batch = build_batch(voter.take_writes());
        }
        store.commit(batch)?;
        request_erasure(&self.directory)
    }
}

/// Stores `slots` for the seal, which is built without a ledger view. A voter passes the result of
/// [`Voter::list_unfunded_slots`] when it stops, and none when it starts.
pub(crate) fn save_unfunded_slots(store: &Store, slots: &[Slot]) -> Result<(), VoterError> {
    let mut batch = Batch::default();
    match slots {
        [] => batch.delete(UNFUNDED_SLOTS_TABLE, UNFUNDED_SLOTS_KEY),
        _ => {
            let value = Vec::from_iter(slots.iter().flat_map(|slot| slot.to_le_bytes()));
            batch.put(UNFUNDED_SLOTS_TABLE, UNFUNDED_SLOTS_KEY, value)
        }
    }
    Ok(store.commit(batch)?)
}

/// Refuses a history with gaps. The node's drain checks that too, but the node may be hostile.
///
/// The unfunded slots of a `published` seal apply again, because a crash or a stale ledger view loses the stored ones.
fn build_seal(voter: &Voter, store: &Store, published: Option<Seal>) -> Result<Seal, VoterError> {
    let convert_error = |error: SealError| SetupError::Rotation(error.to_string());
    let mut seal = (voter.build_seal(&store.list_deleted_histories())).map_err(convert_error)?;
    let mut unfunded_slots = Vec::new();
    match published {
        Some(published) => {
            unfunded_slots.extend(published.slots.into_iter().filter_map(|(slot, seal)| {
                matches!(seal.stage, SlotStage::Unfunded(_)).then_some(slot)
            }))
        }
        None => store.scan(UNFUNDED_SLOTS_TABLE, |_, value| {
            unfunded_slots.extend(value.as_chunks().0.iter().copied().map(Slot::from_le_bytes));
            Ok::<_, VoterError>(())
        })?,
    }
    voter.mark_unfunded_slots(&mut seal, &unfunded_slots);
    // As at a start, the heads of the loaded states reveal the gaps.
    store.commit(build_batch(voter.take_writes()))?;
    store.flush_history()?;
    match store.get_history_progress().missing_count {
        0 => Ok(seal),
        count => Err(convert_error(SealError::MissingSecrets(count)).into()),
    }
}

fn load_voter(directory: &VoterDirectory, store: &Store) -> Result<Voter, VoterError> {
    let voter = create_voter(directory)?;
    store.scan(RECORD_TABLE, |_, value| {
        voter.load_record(value).map_err(VoterError::Record)
    })?;
    Ok(voter)
}

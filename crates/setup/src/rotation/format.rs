//! Version 2 of a manifest and of a backup: version 1, followed by the result of a rotation.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Digest;
use lnquorum_protocol::Lineage;

use super::votes::Votes;
use crate::file::Record;
use crate::{Fingerprint, MANIFEST_FILE, ManifestFile, RosterFile, SetupError};

/// About 2 KB for each of two million slots.
pub(super) const MAX_ROTATION_FILE_BYTES: u64 = 4 << 30;

/// What a rotation adds to a manifest file.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rotation {
    /// Those of the earlier rosters, oldest first.
    pub earlier_fingerprints: Vec<Fingerprint>,
    /// The digest of the seals that every voter has checked.
    pub seals_digest: Digest,
    pub lineage: Arc<Lineage>,
    /// The votes that decide the rotation. The manifest's digest omits them, and hosts can have different ones.
    pub commits: Votes,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Rotated<T>(T, Rotation);

impl<T: Record> Record for Rotated<T> {
    const KIND: &str = T::KIND;
    const VERSION: u32 = 2;
    const MODE: u32 = T::MODE;
    const MAX_BYTES: u64 = MAX_ROTATION_FILE_BYTES;
}

pub(crate) fn read_with_rotation<T: Record>(
    path: &Path,
) -> Result<(T, Option<Rotation>), SetupError> {
    let (header, mut start) = (Rotated::<T>::format_header(), Vec::new());
    File::open(path)
        .and_then(|file| file.take(header.len() as u64).read_to_end(&mut start))
        .map_err(SetupError::from_io(path))?;
    if start != header.as_bytes() {
        return Ok((T::read(path)?, None));
    }
    let Rotated(record, rotation) = Rotated::read(path)?;
    Ok((record, Some(rotation)))
}

pub(crate) fn write_with_rotation<T: Record>(
    record: T,
    rotation: Option<Rotation>,
    path: &Path,
) -> Result<(), SetupError> {
    match rotation {
        Some(rotation) => Rotated(record, rotation).write(path),
        None => record.write(path),
    }
}

impl ManifestFile {
    /// Returns the fingerprint of the roster at the start of the file at `path`, which is not verified.
    pub fn read_fingerprint(path: &Path) -> Result<Fingerprint, SetupError> {
        Ok(Self::read_roster(path)?.compute_fingerprint())
    }

    pub(super) fn read_roster(path: &Path) -> Result<RosterFile, SetupError> {
        let read_roster = || {
            let mut reader = BufReader::new(File::open(path)?);
            reader.skip_until(b'\n')?;
            RosterFile::deserialize_reader(&mut reader)
        };
        read_roster().map_err(SetupError::from_io(path))
    }

    /// Lists the fingerprints of the rosters before this one, oldest first.
    pub fn list_earlier_fingerprints(&self) -> &[Fingerprint] {
        (self.rotation.as_ref()).map_or(&[], |rotation| &rotation.earlier_fingerprints)
    }

    /// Returns the fingerprint of the set-up, to which the coordinators' keys stay bound.
    pub(crate) fn get_first_fingerprint(&self) -> Fingerprint {
        let first = self.list_earlier_fingerprints().first().copied();
        first.unwrap_or_else(|| self.roster.compute_fingerprint())
    }

    /// Refuses the file at `path` if its `fingerprint` is that of an earlier roster.
    pub(crate) fn refuse_earlier_roster(
        &self,
        fingerprint: Fingerprint,
        path: &Path,
    ) -> Result<(), SetupError> {
        if !self.list_earlier_fingerprints().contains(&fingerprint) {
            return Ok(());
        }
        let reason = format!(
            "it belongs to roster {fingerprint}, which a rotation has replaced with {}; \
             use a file from after that rotation, and destroy this one",
            self.roster.compute_fingerprint()
        );
        Err(SetupError::from_invalid_file(path, reason))
    }

    /// Refuses this manifest, which is from `path`, if `directory` has a later one. Returns the one
    /// in `directory`, unless it is missing or damaged.
    pub(crate) fn check_against_installed(
        &self,
        directory: &Path,
        path: &Path,
    ) -> Result<Option<Self>, SetupError> {
        let installed = Self::load(&directory.join(MANIFEST_FILE)).ok();
        if let Some(installed) = &installed {
            installed.refuse_earlier_roster(self.roster.compute_fingerprint(), path)?;
        }
        Ok(installed)
    }
}

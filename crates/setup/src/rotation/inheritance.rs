//! The files that take each continuing voter's [`InheritedRecords`] to the replacements.

use std::path::Path;
use std::{fs, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, EncryptedSecret, IdentityKey, hash_tagged};
use lnquorum_protocol::{HtlcPreimage, InheritedRecords, SlotReport, VoterIndex};

use super::format::MAX_ROTATION_FILE_BYTES;
use super::is_present;
use super::plan::Plan;
use crate::erasure::overwrite_file;
use crate::file::{PRIVATE_MODE, Record};
use crate::{DATA_DIRECTORY, SetupError, VoterDirectory};

/// In a replacement's data directory.
const INHERITED_FILE: &str = "inherited.bin";

/// [`InheritedRecords`] in a public file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct EncryptedRecords {
    /// The result of [`hash_records`].
    pub digest: Digest,
    /// Without the preimages.
    records: InheritedRecords,
    /// For each of `records.slots`.
    preimages: Vec<Vec<EncryptedPreimage>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EncryptedPreimage {
    htlc_id: Option<u64>,
    height: Option<u32>,
    /// One for each replacement.
    ciphertexts: Vec<EncryptedSecret>,
}

pub(super) fn hash_records(records: &InheritedRecords) -> Digest {
    hash_tagged("lnquorum/inherited-records/v1", records)
}

/// Stores `inherited` for the first start of the replacement of `directory`.
pub(super) fn save_inherited_records(
    directory: &Path,
    inherited: Vec<InheritedRecords>,
) -> Result<(), SetupError> {
    inherited.write(&directory.join(DATA_DIRECTORY).join(INHERITED_FILE))
}

/// Erases the file of [`save_inherited_records`], which has preimages.
pub(super) fn erase_inherited_records(directory: &Path) -> Result<(), SetupError> {
    let path = directory.join(DATA_DIRECTORY).join(INHERITED_FILE);
    if is_present(&path)? {
        overwrite_file(&path)?;
        fs::remove_file(&path).map_err(SetupError::from_io(&path))?;
    }
    Ok(())
}

impl EncryptedRecords {
    /// Encrypts the preimages from `identity` to each replacement of `plan`.
    pub fn encrypt_records(
        mut records: InheritedRecords,
        identity: &IdentityKey,
        plan: &Plan,
    ) -> Result<Self, SetupError> {
        let digest = hash_records(&records);
        let encrypt_preimage = |(item, height): (HtlcPreimage, Option<u32>)| {
            let ciphertexts = plan.replaced.iter().map(|voter| {
                let recipient = &plan.get_participant(voter).identity;
                identity.encrypt_secret(recipient, &digest, &item.preimage, &mut rand::rng())
            });
            Ok(EncryptedPreimage {
                htlc_id: item.htlc_id,
                height,
                ciphertexts: ciphertexts.collect::<Result<_, _>>()?,
            })
        };
        let encrypt_slot = |report: &mut SlotReport| {
            (mem::take(&mut report.preimages)
                .into_iter()
                .map(encrypt_preimage))
            .collect()
        };
        let preimages =
            (records.slots.iter_mut().map(encrypt_slot)).collect::<Result<_, SetupError>>()?;
        Ok(Self {
            digest,
            records,
            preimages,
        })
    }

    /// Omits each preimage that `author` has not encrypted for `identity`, as a byzantine one may.
    pub fn decrypt_records(
        mut self,
        identity: &IdentityKey,
        plan: &Plan,
        author: VoterIndex,
    ) -> InheritedRecords {
        let sender = &plan.get_participant(author).identity;
        let decrypt_preimage = |EncryptedPreimage {
                                    htlc_id,
                                    height,
                                    ciphertexts,
                                }| {
            let preimage = identity.decrypt_secret(sender, &self.digest, &ciphertexts)?;
            Some((HtlcPreimage { htlc_id, preimage }, height))
        };
        for (report, preimages) in self.records.slots.iter_mut().zip(self.preimages) {
            report.preimages = preimages.into_iter().filter_map(decrypt_preimage).collect();
        }
        self.records
    }
}

impl VoterDirectory {
    /// Returns the other voters' records at the rotation in which this voter was a replacement, if any.
    pub fn read_inherited_records(&self) -> Result<Vec<InheritedRecords>, SetupError> {
        let path = self.data_directory.join(INHERITED_FILE);
        match is_present(&path)? {
            true => Record::read(&path),
            false => Ok(Vec::new()),
        }
    }
}

impl Record for EncryptedRecords {
    const KIND: &str = "records";
}

impl Record for Vec<InheritedRecords> {
    const KIND: &str = "inherited-records";
    const MODE: u32 = PRIVATE_MODE;
    const MAX_BYTES: u64 = MAX_ROTATION_FILE_BYTES;
}

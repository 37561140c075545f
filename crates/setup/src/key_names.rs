//! The names of identity keys, for display.

use lnquorum_crypto::PublicIdentity;

use crate::{CoordinatorDirectory, MANIFEST_FILE, ManifestFile, Name, Participant, SetupError};

/// The hexadecimal digits that stand for a key without a name.
const KEY_PREFIX_LENGTH: usize = 16;

/// The names in the roster. A key that an amendment has added has none.
#[derive(Default)]
pub struct KeyNames(Vec<Participant>);

impl KeyNames {
    /// Returns the name of `key`, if the roster has it.
    pub fn find_name(&self, key: &PublicIdentity) -> Option<Name> {
        let participant = self.0.iter().find(|other| other.identity == *key)?;
        Some(participant.name)
    }

    /// Returns the name of `key`, or else its first digits.
    pub fn format_key(&self, key: &PublicIdentity) -> String {
        match self.find_name(key) {
            Some(name) => name.to_string(),
            None => key.to_string()[..KEY_PREFIX_LENGTH].to_owned(),
        }
    }
}

impl CoordinatorDirectory {
    /// Reads the names from the manifest file.
    pub fn load_key_names(&self) -> Result<KeyNames, SetupError> {
        let file = ManifestFile::load(&self.data_directory.with_file_name(MANIFEST_FILE))?;
        Ok(KeyNames(file.roster.participants))
    }
}

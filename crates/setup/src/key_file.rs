//! `keys.bin`: every secret of one participant.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{GroupKeys, IdentityKey, KeyLabel};
use lnquorum_protocol::Manifest;
use zeroize::{Zeroize, Zeroizing};

use crate::file::{PRIVATE_MODE, Record, check_private_mode};
use crate::passphrase::Ciphertext;
use crate::{DATA_DIRECTORY, Fingerprint, KEY_FILE, ManifestFile, Name, Passphrase, SetupError};

/// Larger than the secrets of any valid threshold, so that encoding never reallocates.
const PLAINTEXT_CAPACITY_BYTES: usize = 8 << 10;

/// The decrypted content of a key file.
pub struct KeyFile {
    /// The owner's role and index.
    pub name: Name,
    /// The key that signs votes or steps and authenticates links.
    pub identity: IdentityKey,
    /// The roster that the operator confirmed. A voter's keys serve only that one. For a
    /// coordinator it is the first roster of its cluster.
    pub fingerprint: Option<Fingerprint>,
    /// A device's group keys, once generated.
    pub group_keys: Option<GroupKeys>,
    path: PathBuf,
    passphrase: Option<Passphrase>,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum StoredKeys {
    Plaintext(Vec<u8>),
    Encrypted(Ciphertext),
}

/// Encrypts the key file of `directory` with the passphrase that `read_passphrase` returns.
/// The old passphrase is read first. It is refused during a rotation.
pub fn change_passphrase(
    directory: &Path,
    read_passphrase: impl FnOnce() -> Result<Passphrase, SetupError>,
) -> Result<(), SetupError> {
    let mut keys = KeyFile::load(directory)?;
    keys.passphrase = Some(read_passphrase()?);
    if crate::rotation::is_rotating(directory) {
        let reason = "a rotation is in progress, and its next keys have the current passphrase; \
            change it after `rotation switch` or `rotation abort`";
        return Err(SetupError::from_invalid_file(directory, reason));
    }
    keys.save()
}

/// Gives the node of `directory` the Lightning node id of the node of `old_directory`, so that
/// peers keep their channels when the node's key is replaced. Returns the changed identity.
pub fn inherit_node_id(directory: &Path, old_directory: &Path) -> Result<IdentityKey, SetupError> {
    let load_node_keys = |directory| match KeyFile::load(directory)? {
        keys if keys.name == Name::Node => Ok(keys),
        keys => {
            let reason = format!("expected the keys of node, got those of {}", keys.name);
            Err(SetupError::from_invalid_file(&keys.path, reason))
        }
    };
    let (old_keys, mut keys) = (load_node_keys(old_directory)?, load_node_keys(directory)?);
    if let Some(fingerprint) = old_keys.fingerprint {
        keys.check_roster(fingerprint)?;
    }
    if directory.join(DATA_DIRECTORY).exists() {
        let reason = "this node has run, so peers may know its node id; expected a new node";
        return Err(SetupError::from_invalid_file(directory, reason));
    }
    keys.inherit_node_id(&old_keys)?;
    Ok(keys.identity)
}

impl KeyFile {
    pub(crate) fn new(
        path: PathBuf,
        name: Name,
        identity: IdentityKey,
        passphrase: Option<Passphrase>,
    ) -> Self {
        Self {
            name,
            identity,
            fingerprint: None,
            group_keys: None,
            path,
            passphrase,
        }
    }

    /// Reads the key file of `directory`, with a passphrase from the sources of
    /// [`Passphrase::read_new`] if it is encrypted. A typed passphrase is reused for later files.
    pub fn load(directory: &Path) -> Result<Self, SetupError> {
        let path = directory.join(KEY_FILE);
        if !path.exists() {
            let reason = "no keys.bin here; run `setup init` or `setup restore` first";
            return Err(SetupError::from_invalid_file(directory, reason));
        }
        check_private_mode(&path)?;
        Self::decode(&StoredKeys::read(&path)?, path)
    }

    /// Decrypts `stored`, which the file at `path` holds.
    pub(crate) fn decode(stored: &StoredKeys, path: PathBuf) -> Result<Self, SetupError> {
        Self::decode_with(stored, path, None)
    }

    /// Returns a function that reads this file again, and asks for no passphrase unless it has changed.
    pub fn prepare_reload(&self) -> impl FnOnce() -> Result<Self, SetupError> + use<> {
        let (path, passphrase) = (self.path.clone(), self.passphrase.clone());
        move || {
            let stored = StoredKeys::read(&path)?;
            Self::decode_with(&stored, path.clone(), passphrase)
                .or_else(|_| Self::decode(&stored, path))
        }
    }

    fn decode_with(
        stored: &StoredKeys,
        path: PathBuf,
        passphrase: Option<Passphrase>,
    ) -> Result<Self, SetupError> {
        let (plaintext, passphrase) = match stored {
            StoredKeys::Plaintext(bytes) => (Zeroizing::new(bytes.clone()), None),
            StoredKeys::Encrypted(ciphertext) => {
                let (plaintext, passphrase) = match passphrase {
                    Some(passphrase) => (passphrase.decrypt(ciphertext)?, passphrase),
                    None => Passphrase::read_and_decrypt(&path, ciphertext)?,
                };
                (plaintext, Some(passphrase))
            }
        };
        let build_error = |error| SetupError::from_invalid_file(&path, error);
        let mut remainder = &plaintext[..];
        let (name, seed, fingerprint, group_keys) =
            BorshDeserialize::deserialize(&mut remainder).map_err(build_error)?;
        let mut identity = IdentityKey::from_seed(&Zeroizing::new(seed));
        if !remainder.is_empty() {
            let secret = borsh::from_slice(remainder).map_err(build_error)?;
            identity.inherit_node_secret(Zeroizing::new(secret));
        }
        Ok(Self {
            name,
            identity,
            fingerprint,
            group_keys,
            path,
            passphrase,
        })
    }

    /// Stores the secret of the node id of `old_keys` in this file.
    pub fn inherit_node_id(&mut self, old_keys: &Self) -> Result<(), SetupError> {
        (self.identity).inherit_node_secret(old_keys.identity.derive_node_secret());
        self.save()
    }

    /// Creates the key file of `directory`, with a new identity under this name and passphrase.
    pub(crate) fn create_successor(self, directory: &Path) -> Result<Self, SetupError> {
        let identity = IdentityKey::generate(&mut rand::rng());
        let keys = Self::new(
            directory.join(KEY_FILE),
            self.name,
            identity,
            self.passphrase,
        );
        keys.save()?;
        Ok(keys)
    }

    /// Returns a device's group keys, with the secrets that a rotation has carried to them.
    pub(crate) fn resolve_group_keys(&self, manifest: &Manifest) -> Option<GroupKeys> {
        let mut group_keys = self.group_keys.clone()?;
        if let Some(carried) = manifest.get_carried_secrets() {
            group_keys.set_carried_secrets(carried.clone());
        }
        Some(group_keys)
    }

    /// Whether the file is encrypted.
    pub fn is_encrypted(&self) -> bool {
        self.passphrase.is_some()
    }

    /// Returns the passphrase that has opened the file, if it is encrypted.
    pub fn get_passphrase(&self) -> Option<&Passphrase> {
        self.passphrase.as_ref()
    }

    /// Records `fingerprint` durably, or refuses it if the file serves another roster.
    pub(crate) fn bind_to_roster(&mut self, fingerprint: Fingerprint) -> Result<(), SetupError> {
        if self.fingerprint.is_none() {
            self.fingerprint = Some(fingerprint);
            self.save()?;
        }
        self.check_roster(fingerprint)
    }

    pub(crate) fn check_roster(&self, fingerprint: Fingerprint) -> Result<(), SetupError> {
        let reason = match self.fingerprint {
            Some(confirmed) if confirmed == fingerprint => return Ok(()),
            Some(confirmed) => format!(
                "these keys belong to roster {confirmed}, not {fingerprint}; \
                 another roster needs `setup init` in an empty directory"
            ),
            None => "these keys belong to no roster; run `setup keygen` or `setup join`".into(),
        };
        Err(SetupError::from_invalid_file(&self.path, reason))
    }

    /// Requires that these keys were generated for `manifest`, or have joined it.
    pub(crate) fn check_manifest(&self, manifest: &ManifestFile) -> Result<(), SetupError> {
        if !self.name.is_voter() {
            return self.check_roster(manifest.get_first_fingerprint());
        }
        if let Some(fingerprint) = self.fingerprint {
            manifest.refuse_earlier_roster(fingerprint, &self.path)?;
        }
        self.check_roster(manifest.roster.compute_fingerprint())?;
        if !matches_manifest(self, &manifest.to_manifest()?) {
            let reason = format!("the keys of {} do not match the manifest", self.name);
            return Err(SetupError::from_invalid_file(&self.path, reason));
        }
        Ok(())
    }

    pub(crate) fn save(&self) -> Result<(), SetupError> {
        let mut plaintext = Zeroizing::new(Vec::with_capacity(PLAINTEXT_CAPACITY_BYTES));
        (
            self.name,
            self.identity.seed(),
            self.fingerprint,
            &self.group_keys,
        )
            .serialize(&mut *plaintext)
            .map_err(SetupError::from_io(&self.path))?;
        plaintext.extend(
            self.identity
                .get_inherited_node_secret()
                .into_iter()
                .flatten(),
        );
        let stored = match &self.passphrase {
            Some(passphrase) => StoredKeys::Encrypted(passphrase.encrypt(&plaintext)?),
            None => StoredKeys::Plaintext(plaintext.to_vec()),
        };
        stored.write(&self.path)
    }
}

/// Checks a device's group commitments and its share of the wallet key.
fn matches_manifest(keys: &KeyFile, manifest: &Manifest) -> bool {
    let (Name::Device(device), Some(group_keys)) = (keys.name, keys.resolve_group_keys(manifest))
    else {
        return matches!((keys.name, &keys.group_keys), (Name::Witness(_), None));
    };
    let groups = manifest.roster.threshold.iter_device_groups(device);
    let expected = groups.map(|(group_index, _)| manifest.group_commitments.get(group_index));
    expected.eq(group_keys.compute_commitments().0.iter().map(Some))
        && manifest.wallet_key.compute_share_point(device).ok()
            == Some(group_keys.compute_share_point(KeyLabel::Wallet))
}

impl Record for StoredKeys {
    const KIND: &str = "keys";
    const MODE: u32 = PRIVATE_MODE;
}

impl Drop for StoredKeys {
    fn drop(&mut self) {
        if let Self::Plaintext(bytes) = self {
            bytes.zeroize();
        }
    }
}

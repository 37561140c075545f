//! Loading and verifying a participant's directory.

use std::path::{Path, PathBuf};

use lnquorum_crypto::{GroupKeys, IdentityKey};
use lnquorum_protocol::Manifest;

use crate::{CoordinatorConfig, KeyFile, ManifestFile, Name, SetupError, VoterConfig, read_toml};

/// The configuration file in a participant's directory.
pub const CONFIG_FILE: &str = "config.toml";
/// The key file in a participant's directory.
pub const KEY_FILE: &str = "keys.bin";
/// The signed manifest in a participant's directory.
pub const MANIFEST_FILE: &str = "manifest.bin";
/// The subdirectory with a participant's records.
pub const DATA_DIRECTORY: &str = "data";
/// The subdirectory of a local cluster that command-line tools use.
pub const OPERATOR_NAME: &str = "operator";

/// The verified content of a device's or witness's directory.
#[derive(Clone, Debug)]
pub struct VoterDirectory {
    /// The role and index.
    pub name: Name,
    /// The configuration.
    pub config: VoterConfig,
    /// The voter's identity key.
    pub identity: IdentityKey,
    /// A device's group keys; `None` for a witness.
    pub group_keys: Option<GroupKeys>,
    /// The manifest.
    pub manifest: Manifest,
    /// Each voter's `host:port` in the roster, by voter index. `None` means that it dials out.
    pub roster_addresses: Vec<Option<String>>,
    /// Where the voter's records are.
    pub data_directory: PathBuf,
}

/// The verified content of a node's, watchtower's or operator's directory.
#[derive(Clone, Debug)]
pub struct CoordinatorDirectory {
    /// The role.
    pub name: Name,
    /// The configuration.
    pub config: CoordinatorConfig,
    /// The coordinator's identity key.
    pub identity: IdentityKey,
    /// The manifest.
    pub manifest: Manifest,
    /// Where the coordinator's records are. It may not exist yet.
    pub data_directory: PathBuf,
}

impl VoterDirectory {
    /// Loads `directory`, and checks that its keys are those that the manifest commits to.
    pub fn load(directory: &Path) -> Result<Self, SetupError> {
        crate::rotation::refuse_unfinished_switch(directory)?;
        Self::load_with_keys(directory, KeyFile::load(directory)?)
    }

    /// Like [`Self::load`], with the key file already read.
    pub fn load_with_keys(directory: &Path, keys: KeyFile) -> Result<Self, SetupError> {
        let manifest_file = load_manifest(directory, &keys, true)?;
        let manifest = manifest_file.to_manifest()?;
        let path = directory.join(CONFIG_FILE);
        let mut config: VoterConfig = read_toml(&path)?;
        config
            .validate()
            .and_then(|()| config.check_roster(&manifest_file.roster))
            .map_err(|reason| SetupError::from_invalid_file(&path, reason))?;
        config.ledger.resolve_cookie_files(directory);
        Ok(Self {
            name: keys.name,
            config,
            group_keys: keys.resolve_group_keys(&manifest),
            identity: keys.identity,
            manifest,
            roster_addresses: (manifest_file.roster.iter_voters())
                .map(|voter| voter.address.clone())
                .collect(),
            data_directory: directory.join(DATA_DIRECTORY),
        })
    }
}

impl CoordinatorDirectory {
    /// Loads `directory`. The directory of a local cluster stands for its `operator` subdirectory.
    pub fn load(directory: &Path) -> Result<Self, SetupError> {
        let operator_directory = directory.join(OPERATOR_NAME);
        if !directory.join(KEY_FILE).exists() && operator_directory.is_dir() {
            return Self::load(&operator_directory);
        }
        Self::load_with_keys(directory, KeyFile::load(directory)?)
    }

    /// Like [`Self::load`], with the key file already read.
    pub fn load_with_keys(directory: &Path, keys: KeyFile) -> Result<Self, SetupError> {
        let manifest = load_manifest(directory, &keys, false)?.to_manifest()?;
        Self::load_config(directory, keys.name, keys.identity, manifest)
    }

    /// Reads the manifest and the configuration in `directory` again. The caller checks that the
    /// manifest follows its own.
    pub fn reload_public_files(&self, directory: &Path) -> Result<Self, SetupError> {
        let manifest = ManifestFile::load(&directory.join(MANIFEST_FILE))?.to_manifest()?;
        Self::load_config(directory, self.name, self.identity.clone(), manifest)
    }

    fn load_config(
        directory: &Path,
        name: Name,
        identity: IdentityKey,
        manifest: Manifest,
    ) -> Result<Self, SetupError> {
        let path = directory.join(CONFIG_FILE);
        let mut config: CoordinatorConfig = read_toml(&path)?;
        config
            .validate(&list_voter_names(&manifest))
            .map_err(|reason| SetupError::from_invalid_file(&path, reason))?;
        config.ledger.resolve_cookie_files(directory);
        Ok(Self {
            name,
            config,
            identity,
            manifest,
            data_directory: directory.join(DATA_DIRECTORY),
        })
    }

    /// Returns each voter's name, by voter index.
    pub fn voter_names(&self) -> Vec<Name> {
        list_voter_names(&self.manifest)
    }

    /// Returns each voter's `host:port`, by voter index. `None` means that the voter dials out.
    pub fn voter_addresses(&self) -> Vec<Option<String>> {
        self.voter_names()
            .iter()
            .map(|name| self.config.voters.get(name).cloned())
            .collect()
    }
}

fn list_voter_names(manifest: &Manifest) -> Vec<Name> {
    let indexes = (0..).take(manifest.roster.voters.len());
    indexes
        .map(|index| Name::from_voter_index(manifest.roster.threshold, index))
        .collect()
}

fn load_manifest(
    directory: &Path,
    keys: &KeyFile,
    is_voter: bool,
) -> Result<ManifestFile, SetupError> {
    let build_error = |reason: &str| SetupError::from_invalid_file(directory, reason);
    if !directory.join(MANIFEST_FILE).exists() {
        return Err(build_error(
            "no manifest.bin here; finish `setup keygen` or `setup join` first",
        ));
    }
    let manifest = ManifestFile::load(&directory.join(MANIFEST_FILE))?;
    if keys.name.is_voter() != is_voter {
        let expected = if is_voter {
            "a device or witness"
        } else {
            "a node, watchtower or operator"
        };
        return Err(build_error(&format!(
            "this directory belongs to {}, expected {expected}",
            keys.name
        )));
    }
    keys.check_manifest(&manifest)?;
    Ok(manifest)
}

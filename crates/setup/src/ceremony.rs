//! Key generation over public files, which may travel by any means and in any order.
//!
//! 1. Each device publishes `NAME.contribution`: signed randomness, encrypted to its groups.
//! 2. From all contributions it derives its group keys and publishes `NAME.commitment`.
//! 3. Each voter checks that the commitments agree and publishes `NAME.signature`.
//! 4. All signatures make `manifest.bin`.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{
    Digest, GroupCommitments, GroupContribution, GroupKeys, KeyGeneration, KeyLabel, Point,
    SharedKey, Signature, hash_tagged,
};

use crate::file::Record;
use crate::{
    CONFIG_FILE, CoordinatorConfig, Fingerprint, KeyFile, MANIFEST_FILE, ManifestFile, Name,
    Participant, RosterFile, SetupError, VoterConfig, read_toml, write_toml,
};

/// One voter's part in key generation. It can be interrupted and resumed at any point.
pub struct KeyCeremony {
    directory: PathBuf,
    exchange_directory: PathBuf,
    roster: RosterFile,
    keys: KeyFile,
}

/// The result of [`KeyCeremony::advance`].
#[derive(Debug, PartialEq)]
pub enum Progress {
    /// The exchange directory lacks these files of other voters.
    Waiting(Vec<String>),
    /// The manifest is installed.
    Complete(Box<ManifestFile>),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Commitment {
    group_commitments: GroupCommitments,
    wallet_share_point: Point,
    signature: Signature,
}

/// Installs the manifest at `manifest_path` in a coordinator's `directory`, and adds the voters'
/// addresses to its configuration unless it lists some. After a rotation, it updates those that have changed.
pub fn join_cluster(
    directory: &Path,
    manifest_path: &Path,
    fingerprint: Fingerprint,
) -> Result<ManifestFile, SetupError> {
    KeyFile::load(directory)?.join_cluster(directory, manifest_path, fingerprint)
}

impl KeyFile {
    /// Like [`join_cluster`], with the key file of `directory` already read.
    pub fn join_cluster(
        mut self,
        directory: &Path,
        manifest_path: &Path,
        fingerprint: Fingerprint,
    ) -> Result<ManifestFile, SetupError> {
        let manifest = ManifestFile::load(manifest_path)?;
        manifest.roster.check_fingerprint(fingerprint)?;
        if self.name.is_voter() {
            let reason = format!("{} is a voter; run `setup keygen` instead", self.name);
            return Err(SetupError::from_invalid_file(directory, reason));
        }
        self.bind_to_roster(manifest.get_first_fingerprint())?;
        let installed = manifest.check_against_installed(directory, manifest_path)?;
        let config_path = directory.join(CONFIG_FILE);
        let mut config: CoordinatorConfig = read_toml(&config_path)?;
        let configured = config.voters.clone();
        for voter in manifest.roster.iter_voters() {
            let mut old_voters = installed.iter().flat_map(|old| old.roster.iter_voters());
            if configured.is_empty()
                || old_voters.any(|old| old.name == voter.name && old.address != voter.address)
            {
                config.voters.remove(&voter.name);
                (config.voters).extend(voter.address.clone().map(|address| (voter.name, address)));
            }
        }
        if config.voters != configured {
            write_toml(&config_path, &config)?;
        }
        manifest.save(&directory.join(MANIFEST_FILE))?;
        Ok(manifest)
    }
}

impl KeyCeremony {
    /// Checks that the roster in `exchange_directory` has `fingerprint` and lists the voter of
    /// `directory`, and binds that voter's keys to it.
    pub fn open(
        directory: &Path,
        exchange_directory: &Path,
        fingerprint: Fingerprint,
    ) -> Result<Self, SetupError> {
        Self::open_with_keys(
            directory,
            exchange_directory,
            fingerprint,
            KeyFile::load(directory)?,
        )
    }

    /// Like [`Self::open`], with the key file already read.
    pub fn open_with_keys(
        directory: &Path,
        exchange_directory: &Path,
        fingerprint: Fingerprint,
        mut keys: KeyFile,
    ) -> Result<Self, SetupError> {
        let roster = RosterFile::load(exchange_directory)?;
        roster.check_fingerprint(fingerprint)?;
        let identity = keys.identity.public_identity();
        if !roster
            .iter_voters()
            .any(|voter| voter.name == keys.name && voter.identity == identity)
        {
            let reason = format!(
                "it has no voter {} with the key in {}",
                keys.name,
                directory.display()
            );
            return Err(SetupError::InvalidRoster(reason));
        }
        // In a rotation, the directory of a continuing voter's next keys has no configuration.
        let config_path = directory.join(crate::CONFIG_FILE);
        if config_path.exists() {
            let config: crate::VoterConfig = crate::read_toml(&config_path)?;
            (config.check_roster(&roster)).map_err(SetupError::InvalidRoster)?;
        }
        keys.bind_to_roster(fingerprint)?;
        let (directory, exchange_directory) = (directory.into(), exchange_directory.into());
        Ok(Self {
            directory,
            exchange_directory,
            roster,
            keys,
        })
    }

    /// Takes every step that the files in the exchange directory allow. Repeating it publishes
    /// the same files again.
    pub fn advance(&mut self) -> Result<Progress, SetupError> {
        match self.generate_keys()? {
            Progress::Complete(manifest) => self.sign_manifest(*manifest),
            waiting => Ok(waiting),
        }
    }

    /// Runs the first two rounds. The resulting manifest is neither signed nor installed.
    pub(crate) fn generate_keys(&mut self) -> Result<Progress, SetupError> {
        let device_count = usize::from(self.roster.threshold.n());
        if matches!(self.keys.name, Name::Device(_)) {
            let generation = self.build_generation()?;
            self.publish_contribution(&generation)?;
            if self.keys.group_keys.is_none() {
                let contributions = match self.collect_records(device_count)? {
                    Ok(contributions) => contributions,
                    Err(waiting) => return Ok(waiting),
                };
                let group_keys =
                    generation.derive_group_keys(&self.keys.identity, &contributions)?;
                self.keys.group_keys = Some(group_keys);
                self.keys.save()?;
            }
        }
        if let Some(group_keys) = &self.keys.group_keys {
            self.publish_record(&self.build_commitment(group_keys))?;
        }
        Ok(match self.collect_records(device_count)? {
            Ok(commitments) => Progress::Complete(Box::new(self.build_manifest(commitments)?)),
            Err(waiting) => waiting,
        })
    }

    pub(crate) fn get_name(&self) -> Name {
        self.keys.name
    }

    fn sign_manifest(&self, mut manifest: ManifestFile) -> Result<Progress, SetupError> {
        let installed = ManifestFile::load(&self.directory.join(MANIFEST_FILE));
        if installed.is_ok_and(|installed| installed.rotation.is_some()) {
            let reason = "these keys are from a rotation, and cannot set up a cluster";
            return Err(SetupError::from_invalid_file(&self.directory, reason));
        }
        self.publish_record(&self.keys.identity.sign(&manifest.compute_digest()))?;
        manifest.signatures = match self.collect_records(self.roster.iter_voters().count())? {
            Ok(signatures) => signatures,
            Err(waiting) => return Ok(waiting),
        };
        manifest.verify(&self.exchange_directory)?;
        self.configure_dialing()?;
        manifest.save(&self.directory.join(MANIFEST_FILE))?;
        manifest.save(&self.exchange_directory.join(MANIFEST_FILE))?;
        Ok(Progress::Complete(Box::new(manifest)))
    }

    fn build_generation(&self) -> Result<KeyGeneration, SetupError> {
        let (threshold, voters) = (self.roster.threshold, self.roster.to_roster().voters);
        let devices = &voters[..usize::from(threshold.n())];
        Ok(KeyGeneration::new(
            threshold,
            &self.roster.compute_fingerprint().0,
            devices,
        )?)
    }

    /// Keeps a local copy, because a second contribution would split the groups' keys.
    fn publish_contribution(&self, generation: &KeyGeneration) -> Result<(), SetupError> {
        let path = self
            .directory
            .join(format_file_name::<GroupContribution>(self.keys.name));
        if !path.exists() {
            if self.keys.group_keys.is_some() {
                return Ok(());
            }
            generation
                .create_contribution(&self.keys.identity, &mut rand::rng())?
                .write(&path)?;
        }
        self.publish_record(&GroupContribution::read(&path)?)
    }

    fn build_commitment(&self, group_keys: &GroupKeys) -> Commitment {
        let group_commitments = group_keys.compute_commitments();
        let wallet_share_point = group_keys.compute_share_point(KeyLabel::Wallet);
        let digest = self.hash_commitment(&group_commitments, &wallet_share_point);
        Commitment {
            group_commitments,
            wallet_share_point,
            signature: self.keys.identity.sign(&digest),
        }
    }

    fn hash_commitment(&self, commitments: &GroupCommitments, share_point: &Point) -> Digest {
        let content = (self.roster.compute_fingerprint(), commitments, share_point);
        hash_tagged("lnquorum/keygen-commitment/v1", &content)
    }

    /// Builds the unsigned manifest if all devices' commitments are authentic and consistent.
    fn build_manifest(&self, commitments: Vec<Commitment>) -> Result<ManifestFile, SetupError> {
        for (device, commitment) in self.roster.iter_voters().zip(&commitments) {
            let digest = self.hash_commitment(
                &commitment.group_commitments,
                &commitment.wallet_share_point,
            );
            if !device.identity.verify(&digest, &commitment.signature) {
                let path = self
                    .exchange_directory
                    .join(format_file_name::<Commitment>(device.name));
                let reason = format!(
                    "{} did not sign this commitment for this roster",
                    device.name
                );
                return Err(SetupError::from_invalid_file(&path, reason));
            }
        }
        let (group_commitments, share_points): (Vec<_>, Vec<_>) = commitments
            .into_iter()
            .map(|commitment| (commitment.group_commitments, commitment.wallet_share_point))
            .unzip();
        Ok(ManifestFile {
            roster: self.roster.clone(),
            group_commitments: GroupCommitments::merge_all(
                self.roster.threshold,
                &group_commitments,
            )?,
            wallet_key: SharedKey::from_share_points(self.roster.threshold, &share_points)?,
            signatures: Vec::new(),
            rotation: None,
        })
    }

    /// Makes a voter that neither listens nor dials dial every coordinator that has an address.
    pub(crate) fn configure_dialing(&self) -> Result<(), SetupError> {
        let path = self.directory.join(CONFIG_FILE);
        let mut config: VoterConfig = read_toml(&path)?;
        if config.listen.is_some() || !config.dial.is_empty() {
            return Ok(());
        }
        let coordinators = self
            .roster
            .participants
            .iter()
            .filter(|other| !other.name.is_voter());
        config.dial = coordinators
            .filter_map(|coordinator| coordinator.address.clone())
            .collect();
        write_toml(&path, &config)
    }

    fn publish_record<T: Record>(&self, record: &T) -> Result<(), SetupError> {
        let path = self
            .exchange_directory
            .join(format_file_name::<T>(self.keys.name));
        let encode = |record: &T| borsh::to_vec(record).ok();
        if T::read(&path).is_ok_and(|published| encode(&published) == encode(record)) {
            return Ok(());
        }
        record.write(&path)
    }

    /// Reads the record of each of the first `voter_count` voters, or lists the missing files.
    fn collect_records<T: Record>(
        &self,
        voter_count: usize,
    ) -> Result<Result<Vec<T>, Progress>, SetupError> {
        let to_file_name = |voter: &Participant| format_file_name::<T>(voter.name);
        let (present, missing): (Vec<_>, Vec<_>) = (self.roster.iter_voters().take(voter_count))
            .map(to_file_name)
            .partition(|file_name| self.exchange_directory.join(file_name).exists());
        if !missing.is_empty() {
            return Ok(Err(Progress::Waiting(missing)));
        }
        let records = present
            .iter()
            .map(|file_name| T::read(&self.exchange_directory.join(file_name)));
        records.collect::<Result<_, _>>().map(Ok)
    }
}

fn format_file_name<T: Record>(author: Name) -> String {
    format!("{author}.{}", T::KIND)
}

impl Record for GroupContribution {
    const KIND: &str = "contribution";
}

impl Record for Commitment {
    const KIND: &str = "commitment";
}

impl Record for Signature {
    const KIND: &str = "signature";
}

//! The part of a rotation that runs beside the old roster: identities, the roster and key generation.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, PublicIdentity, VoterSet};
use lnquorum_protocol::VoterIndex;

use super::{PLAN_FILE, ROTATION_DIRECTORY, get_rotation_path, is_present, is_switching};
use crate::file::Record;
use crate::manifest_file::ManifestBody;
use crate::participant::compute_host_id;
use crate::roster::ROSTER_FILE;
use crate::{
    Fingerprint, KEY_FILE, KeyCeremony, KeyFile, MANIFEST_FILE, ManifestFile, Name, Participant,
    Progress, RosterFile, SetupError, create_private_directory,
};

/// What a replacement must know of the old roster, in the exchange directory.
pub const PARENT_FILE: &str = "parent.bin";
/// A copy of the old roster's `manifest.bin`, in the exchange directory.
pub const PARENT_MANIFEST_FILE: &str = "parent.manifest";

/// What a replacement must know of the old roster. The next manifest repeats it, so a false one gets
/// no signature from a voter that continues.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Parent {
    /// [`Self::load_manifest`] returns the complete one.
    pub manifest: ManifestBody,
    pub cluster_id: Digest,
    /// Of every roster so far, oldest first.
    pub fingerprints: Vec<Fingerprint>,
    pub voters: Vec<Vec<PublicIdentity>>,
}

/// A rotation that the operator has approved on this console, and whose keys are generated.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Plan {
    pub parent: Parent,
    /// Unsigned, and with the sharing of an unused wallet key.
    pub manifest: ManifestBody,
    pub replaced: VoterSet,
    /// The owner of the directory.
    pub voter: VoterIndex,
}

/// One voter's part in the generation of the next keys. It can be interrupted and resumed.
pub struct NextKeyCeremony {
    ceremony: KeyCeremony,
    plan: Plan,
    plan_path: PathBuf,
}

/// Creates the next identity of the voter of `directory`, unless it has one, and writes the public
/// `NAME.identity` to `exchange_directory`. Returns that path.
pub fn create_next_identity(
    directory: &Path,
    exchange_directory: &Path,
) -> Result<PathBuf, SetupError> {
    let keys = KeyFile::load(directory)?;
    let manifest = ManifestFile::load(&directory.join(MANIFEST_FILE))?;
    keys.check_manifest(&manifest)?;
    let Some(current) = (manifest.roster.iter_voters()).find(|voter| voter.name == keys.name)
    else {
        let reason = format!("{} keeps its key; expected a device or witness", keys.name);
        return Err(SetupError::from_invalid_file(directory, reason));
    };
    if is_present(&exchange_directory.join(MANIFEST_FILE))? {
        let reason = "it has the files of an earlier key generation; expected a new directory";
        return Err(SetupError::from_invalid_file(exchange_directory, reason));
    }
    let rotation_directory = directory.join(ROTATION_DIRECTORY);
    create_rotation_directory(directory)?;
    let next_keys = match is_present(&rotation_directory.join(KEY_FILE))? {
        true => KeyFile::load(&rotation_directory)?,
        false => keys.create_successor(&rotation_directory)?,
    };
    let participant = Participant {
        identity: next_keys.identity.public_identity(),
        host_id: compute_host_id(),
        ..current.clone()
    };
    std::fs::create_dir_all(exchange_directory).map_err(SetupError::from_io(exchange_directory))?;
    let path = get_identity_path(exchange_directory, participant.name);
    participant.write(&path)?;
    Ok(path)
}

/// Reads the keys from [`create_next_identity`] or, on a replacement, the only keys of `directory`.
pub fn load_next_keys(directory: &Path) -> Result<KeyFile, SetupError> {
    match is_present(&directory.join(MANIFEST_FILE))? {
        true => KeyFile::load(&directory.join(ROTATION_DIRECTORY)),
        false => KeyFile::load(directory),
    }
}

/// Builds the roster that follows the one in `directory`, from every voter's `NAME.identity` in
/// `exchange_directory`, and writes it there.
pub fn create_next_roster(
    directory: &Path,
    exchange_directory: &Path,
) -> Result<RosterFile, SetupError> {
    let manifest = ManifestFile::load(&directory.join(MANIFEST_FILE))?;
    let parent = Parent::from_manifest(&manifest)?;
    let names = parent.manifest.roster.iter_voters().map(|voter| voter.name);
    let voters = names.map(|name| Participant::load(&get_identity_path(exchange_directory, name)));
    let roster = parent.build_next_roster(voters.collect::<Result<_, _>>()?)?;
    manifest.save(&exchange_directory.join(PARENT_MANIFEST_FILE))?;
    parent.write(&exchange_directory.join(PARENT_FILE))?;
    roster.write(&exchange_directory.join(ROSTER_FILE))?;
    Ok(roster)
}

fn get_identity_path(exchange_directory: &Path, name: Name) -> PathBuf {
    exchange_directory.join(format!("{name}.{}", Participant::KIND))
}

fn create_rotation_directory(directory: &Path) -> Result<(), SetupError> {
    create_private_directory(&directory.join(ROTATION_DIRECTORY))?;
    super::completion::sync_directory(directory)
}

impl Parent {
    fn load(directory: &Path) -> Result<Self, SetupError> {
        Self::from_manifest(&ManifestFile::load(&directory.join(MANIFEST_FILE))?)
    }

    fn from_manifest(manifest: &ManifestFile) -> Result<Self, SetupError> {
        let cluster_id = manifest.to_manifest()?.compute_cluster_id();
        let mut fingerprints = manifest.list_earlier_fingerprints().to_vec();
        fingerprints.push(manifest.roster.compute_fingerprint());
        let lineage = manifest.rotation.as_ref().map(|rotation| &rotation.lineage);
        let mut voters = lineage.map_or_else(Vec::new, |lineage| lineage.earlier_voters.clone());
        voters.push(manifest.roster.to_roster().voters);
        Ok(Self {
            manifest: manifest.to_body(),
            cluster_id,
            fingerprints,
            voters,
        })
    }

    /// Loads the manifest at `path`, and requires that it is the one of this parent.
    pub fn load_manifest(&self, path: &Path) -> Result<ManifestFile, SetupError> {
        let manifest = ManifestFile::load(path)?;
        if manifest.roster != self.manifest.roster {
            let reason = format!(
                "expected the manifest of roster {}, which this rotation replaces",
                self.manifest.roster.compute_fingerprint()
            );
            return Err(SetupError::from_invalid_file(path, reason));
        }
        Ok(manifest)
    }

    /// Returns the old roster with `voters`, none of which may have had its key before.
    fn build_next_roster(&self, voters: Vec<Participant>) -> Result<RosterFile, SetupError> {
        for Participant { name, identity, .. } in &voters {
            if self.voters.iter().flatten().any(|old| old == identity) {
                return Err(SetupError::InvalidRoster(format!(
                    "{name} has a key of an earlier roster; expected the one from `rotation init`"
                )));
            }
        }
        let mut roster = self.manifest.roster.clone();
        roster.participants.retain(|other| !other.name.is_voter());
        roster.participants.splice(..0, voters);
        roster.validate()?;
        Ok(roster)
    }
}

impl NextKeyCeremony {
    /// Approves, for the voter of `directory`, the roster in `exchange_directory` if it has
    /// `fingerprint`. The voters in `replaced_names` take part without their old keys and records.
    pub fn open(
        directory: &Path,
        exchange_directory: &Path,
        fingerprint: Fingerprint,
        replaced_names: &[Name],
    ) -> Result<Self, SetupError> {
        let refuse = |reason: String| Err(SetupError::Rotation(reason));
        if is_switching(directory)? {
            return refuse("finish `rotation switch` or `rotation abort` first".into());
        }
        let roster = RosterFile::load(exchange_directory)?;
        roster.check_fingerprint(fingerprint)?;
        let is_replacement = !is_present(&directory.join(MANIFEST_FILE))?;
        let (parent, key_directory) = match is_replacement {
            true => (
                Parent::read(&exchange_directory.join(PARENT_FILE))?,
                directory.into(),
            ),
            false => (Parent::load(directory)?, directory.join(ROTATION_DIRECTORY)),
        };
        if parent.build_next_roster(roster.iter_voters().cloned().collect())? != roster {
            return refuse(
                "the roster differs from the current one in more than its voters".into(),
            );
        }
        if !is_replacement && !is_present(&key_directory.join(KEY_FILE))? {
            return refuse("this voter has no new identity; run `rotation init` first".into());
        }
        let replaced = (replaced_names.iter().map(|name| find_index(&roster, *name)))
            .collect::<Result<VoterSet, _>>()?;
        let max_count = usize::from(roster.threshold.k()) - 1;
        if replaced.len() > max_count {
            let count = replaced.len();
            return refuse(format!(
                "expected at most {max_count} replaced voters, got {count}"
            ));
        }
        let ceremony = KeyCeremony::open(&key_directory, exchange_directory, fingerprint)?;
        let name = ceremony.get_name();
        let voter = find_index(&roster, name)?;
        match (replaced.contains(voter), is_replacement) {
            (true, true) => ceremony.configure_dialing()?,
            (true, false) => {
                return refuse(format!("--replace names {name}, which has its old keys"));
            }
            (false, true) => {
                return refuse(format!("{name} is new, but --replace does not name it"));
            }
            (false, false) => {}
        }
        create_rotation_directory(directory)?;
        Ok(Self {
            ceremony,
            plan: Plan {
                manifest: parent.manifest.clone(),
                parent,
                replaced,
                voter,
            },
            plan_path: get_rotation_path(directory, PLAN_FILE),
        })
    }

    /// Takes every step that the files in the exchange directory allow. Returns the missing files,
    /// which are none once the keys are generated.
    pub fn advance(&mut self) -> Result<Vec<String>, SetupError> {
        match self.ceremony.generate_keys()? {
            Progress::Waiting(missing_files) => Ok(missing_files),
            Progress::Complete(manifest) => {
                self.plan.manifest = manifest.to_body();
                self.plan.write(&self.plan_path)?;
                Ok(Vec::new())
            }
        }
    }
}

fn find_index(roster: &RosterFile, name: Name) -> Result<VoterIndex, SetupError> {
    let mut voters = (0..).zip(roster.iter_voters());
    let index = voters.find_map(|(index, voter)| (voter.name == name).then_some(index));
    index.ok_or_else(|| SetupError::InvalidRoster(format!("it has no voter {name}")))
}

impl Plan {
    pub fn find(directory: &Path) -> Result<Option<Self>, SetupError> {
        let path = get_rotation_path(directory, PLAN_FILE);
        is_present(&path)?.then(|| Self::read(&path)).transpose()
    }

    pub fn is_replacement(&self) -> bool {
        self.replaced.contains(self.voter)
    }

    pub fn list_voters(&self) -> VoterSet {
        (0..)
            .take(self.manifest.roster.iter_voters().count())
            .collect()
    }

    pub fn get_participant(&self, voter: VoterIndex) -> &Participant {
        &self.manifest.roster.participants[usize::from(voter)]
    }

    pub fn load_new_keys(&self, directory: &Path) -> Result<KeyFile, SetupError> {
        let keys = match self.is_replacement() {
            true => KeyFile::load(directory)?,
            false => KeyFile::load(&directory.join(ROTATION_DIRECTORY))?,
        };
        // The new keys carry no secret yet, so they match the result of key generation alone.
        keys.check_manifest(&ManifestFile::from_parts(self.manifest.clone(), None))?;
        Ok(keys)
    }

    /// Returns this rotation's manifest, if a voter has published it as decided.
    pub fn find_published_manifest(
        &self,
        exchange_directory: &Path,
    ) -> Result<Option<ManifestFile>, SetupError> {
        let path = exchange_directory.join(MANIFEST_FILE);
        if !is_present(&path)? {
            return Ok(None);
        }
        let manifest = ManifestFile::load(&path)?;
        (manifest.roster).check_fingerprint(self.manifest.roster.compute_fingerprint())?;
        Ok(Some(manifest))
    }
}

impl Record for Parent {
    const KIND: &str = "rotation-parent";
}

impl Record for Plan {
    const KIND: &str = "rotation-plan";
}

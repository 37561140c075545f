//! The rounds in which stopped voters carry the secrets to the new keys.
//!
//! 1. Each voter that continues publishes its seal, signed by both its identities.
//! 2. If the seals agree, each device publishes its share points, and K devices their summands of
//!    the corrections.
//! 3. Each voter checks every corrected sharing against its public key, durably stops voting, and
//!    publishes its signature on the manifest.
//! 4. With all signatures, each voter votes to commit. See [`super::agreement`].
//!
//! The files of one attempt have the epoch of the node's drain in their names, and never change.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{
    CarriedSecret, CarriedSecrets, Carrier, CarryTarget, CorrectionShare, CryptoError, DeviceSet,
    Digest, MaskKey, Point, SecretId, Signature, VoterSet, hash_tagged,
};
use lnquorum_protocol::{
    CarryPlan, Cluster, Epoch, InheritedRecords, Lineage, Seal, SealError, Slot, VoterIndex,
};
use rayon::prelude::*;

use super::addresses::add_published_addresses;
use super::agreement::{Agreement, Outcome, SignedAttempt};
use super::format::{MAX_ROTATION_FILE_BYTES, Rotation};
use super::inheritance::{EncryptedRecords, hash_records, save_inherited_records};
use super::plan::{PARENT_MANIFEST_FILE, Plan};
use super::votes::{Commit, Votes, hash_commit};
use super::{ATTEMPT_FILE, RECORDS_FILE, SEAL_FILE, VOTES_FILE, get_rotation_path, is_present};
use crate::file::Record;
use crate::{KeyFile, MANIFEST_FILE, ManifestFile, Name, Progress, SetupError, VoterDirectory};

/// The file of [`publish_drain`], in the exchange directory.
pub const DRAIN_FILE: &str = "node.drain";
const DRAIN_ADVICE: &str = "stop the commands, delete node.drain on every host and the relay, \
    and repeat `rotation switch` and `rotation drain`";
const ABORT_ADVICE: &str = "stop the commands, and run `rotation abort` on every voter";
const CLOSE_ADVICE: &str = "force close that channel, and rotate once it is resolved";
const UNFUNDED_ADVICE: &str = ", or at once if its funding has not confirmed; if that fails too, \
    `rotation switch --abandon SLOT` on every voter leaves an unfunded channel's close to its peer";

/// One voter's part in the rounds. It can be interrupted and resumed at any point.
pub struct Handover {
    directory: PathBuf,
    exchange_directory: PathBuf,
    plan: Plan,
    new_keys: KeyFile,
    carriers: DeviceSet,
    /// See [`Cluster::check_seals_abandoning`].
    pub abandoned_slots: Vec<Slot>,
    /// `None` on a replacement.
    old_keys: Option<VoterDirectory>,
    /// With its lineage. `None` on a replacement that lacks [`PARENT_MANIFEST_FILE`].
    old_cluster: Option<Cluster>,
    own_seal: Option<OldSeal>,
    /// `None` if an earlier command has sealed this voter, and so has published them.
    own_records: Option<InheritedRecords>,
    attempt: Option<Attempt>,
}

/// The progress after one drain, once the seals are checked.
struct Attempt {
    epoch: Epoch,
    seals_digest: Digest,
    carry_plan: CarryPlan,
    /// What this voter has signed, and its digest.
    manifest: Option<(ManifestFile, Digest)>,
}

/// A seal and a public mask key, with the signature of the old identity.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct OldSeal {
    seal: Seal,
    mask_key: [u8; 32],
    signature: Signature,
}

/// A message with the signature of its author's new identity.
#[derive(BorshSerialize, BorshDeserialize)]
struct Signed<T>(T, Signature);

/// States that a voter cannot seal, or has refused the seals. It has no signature, because whoever
/// can forge it can also withhold a seal.
#[derive(BorshSerialize, BorshDeserialize)]
struct AttemptRefusal;

/// Why a round ends early.
enum Interruption {
    MissingFiles(Vec<String>),
    Error(SetupError),
}

/// States in `exchange_directory` that the node process of `epoch` has left no step unfinished.
/// Returns the file's path.
pub fn publish_drain(exchange_directory: &Path, epoch: Epoch) -> Result<PathBuf, SetupError> {
    std::fs::create_dir_all(exchange_directory).map_err(SetupError::from_io(exchange_directory))?;
    let path = exchange_directory.join(DRAIN_FILE);
    epoch.write(&path)?;
    Ok(path)
}

/// Returns the name of the file with which voter `name` refuses the attempt after the drain of `epoch`.
pub fn format_refusal_file_name(name: Name, epoch: Epoch) -> String {
    format!("{name}.{}.{}", epoch.number, AttemptRefusal::KIND)
}

fn load_active_plan(directory: &Path) -> Result<Plan, SetupError> {
    let reason = "none is in progress on this voter; `rotation keygen` comes first";
    Plan::find(directory)?.ok_or_else(|| SetupError::Rotation(reason.into()))
}

/// Returns the signed attempt, if this voter may sign no other. The voters that continue sign only one
/// manifest, so no second one gets every signature, whatever a replacement signs.
fn find_binding_attempt(
    plan: &Plan,
    directory: &Path,
) -> Result<Option<SignedAttempt>, SetupError> {
    let is_bound = !plan.is_replacement() || is_present(&get_rotation_path(directory, VOTES_FILE))?;
    Ok(SignedAttempt::find(directory)?.filter(|_| is_bound))
}

fn convert_seal_error(error: SealError) -> SetupError {
    SetupError::Rotation(match error {
        SealError::Ballot(..) => {
            format!("{error}; {ABORT_ADVICE}; then {CLOSE_ADVICE}{UNFUNDED_ADVICE}")
        }
        SealError::PendingStep(..) => {
            format!(
                "{error}; {DRAIN_ADVICE}; if the step remains, abort, {CLOSE_ADVICE}{UNFUNDED_ADVICE}"
            )
        }
        SealError::PartialClose(..) => {
            format!("{error}; force close it again; then {DRAIN_ADVICE}")
        }
        _ => format!("{error}; {DRAIN_ADVICE}"),
    })
}

impl Handover {
    /// Opens the rotation of the voter of `directory`. `carriers` are K devices that continue, by
    /// default the first.
    pub fn open(
        directory: &Path,
        exchange_directory: &Path,
        carriers: Option<DeviceSet>,
    ) -> Result<Self, SetupError> {
        let plan = load_active_plan(directory)?;
        let threshold = plan.manifest.roster.threshold;
        let continuing = threshold
            .devices()
            .difference(plan.replaced.iter().collect());
        let signer_count = usize::from(threshold.k());
        let carriers = carriers.unwrap_or_else(|| continuing.iter().take(signer_count).collect());
        if carriers.len() != signer_count || !carriers.difference(continuing).is_empty() {
            return Err(SetupError::Rotation(format!(
                "expected {signer_count} of the devices {continuing:?} as carriers, got {carriers:?}"
            )));
        }
        // The votes can decide for a signed manifest after the operator has deleted this file.
        if let Some(signed) = find_binding_attempt(&plan, directory)?
            && !is_present(&exchange_directory.join(DRAIN_FILE))?
        {
            publish_drain(exchange_directory, signed.epoch)?;
        }
        let new_keys = plan.load_new_keys(directory)?;
        let old_keys = (!plan.is_replacement())
            .then(|| VoterDirectory::load(directory))
            .transpose()?;
        // The `rotation roster` of format 4 has not written this file, and an exchange directory can be lost.
        let parent_path = exchange_directory.join(PARENT_MANIFEST_FILE);
        if old_keys.is_some() && !plan.replaced.is_empty() && !is_present(&parent_path)? {
            std::fs::create_dir_all(exchange_directory)
                .map_err(SetupError::from_io(exchange_directory))?;
            (plan.parent.load_manifest(&directory.join(MANIFEST_FILE))?).save(&parent_path)?;
        }
        let mut handover = Self {
            directory: directory.into(),
            exchange_directory: exchange_directory.into(),
            new_keys,
            old_keys,
            plan,
            carriers,
            abandoned_slots: Vec::new(),
            old_cluster: None,
            own_seal: None,
            own_records: None,
            attempt: None,
        };
        // Before the pause, because the manifest can be large.
        handover.load_old_cluster()?;
        Ok(handover)
    }

    /// Sets `old_cluster` from the installed manifest or, on a replacement, from its published copy.
    fn load_old_cluster(&mut self) -> Result<(), SetupError> {
        let path = self.exchange_directory.join(PARENT_MANIFEST_FILE);
        let manifest = match &self.old_keys {
            _ if self.old_cluster.is_some() => return Ok(()),
            Some(old_keys) => old_keys.manifest.clone(),
            None if is_present(&path)? => self.plan.parent.load_manifest(&path)?.to_manifest()?,
            None => return Ok(()),
        };
        let cluster = Cluster::new(manifest);
        self.old_cluster =
            Some(cluster.map_err(|error| SetupError::InvalidRoster(error.to_string()))?);
        Ok(())
    }

    /// Takes every step that the files in the exchange directory allow. The caller keeps the voter's
    /// store locked from the first call on. `build_seal` reads that store with the old keys, and
    /// gets the seal that this voter has published for the drain, if any. It is not called on a
    /// replacement, or once the voter has a seal.
    pub fn advance<E: From<SetupError>>(
        &mut self,
        build_seal: impl FnOnce(&VoterDirectory, Option<Seal>) -> Result<(Seal, InheritedRecords), E>,
    ) -> Result<Progress, E> {
        // Another command can have ended the rotation before the store was locked.
        (load_active_plan(&self.directory)?.manifest.roster)
            .check_fingerprint(self.plan.manifest.roster.compute_fingerprint())?;
        if let (Some(old_keys), None) = (&self.old_keys, &self.own_seal) {
            let seal_path = get_rotation_path(&self.directory, SEAL_FILE);
            self.own_seal = match is_present(&seal_path)? {
                true => Record::read(&seal_path)?,
                false => {
                    let (mut seal, records) =
                        match build_seal(old_keys, self.find_published_seal()?) {
                            Ok(result) => result,
                            Err(error) => {
                                self.publish_refusal()?;
                                return Err(error);
                            }
                        };
                    self.own_records = Some(records);
                    seal.epoch = self.find_signed_epoch()?.or(seal.epoch);
                    Some(self.sign_seal(old_keys, seal))
                }
            };
        }
        let published = (self.plan).find_published_manifest(&self.exchange_directory)?;
        let manifest = match published.map_or_else(|| self.run_rounds(), Ok) {
            Ok(manifest) => manifest,
            Err(Interruption::MissingFiles(file_names)) => {
                return Ok(Progress::Waiting(file_names));
            }
            Err(Interruption::Error(error)) => return Err(error.into()),
        };
        if self.plan.is_replacement() {
            add_published_addresses(&self.directory, &self.exchange_directory)?;
        }
        manifest.save(&get_rotation_path(&self.directory, MANIFEST_FILE))?;
        Ok(Progress::Complete(Box::new(manifest)))
    }

    /// Returns the seal that an earlier command of this voter has published for the current drain.
    fn find_published_seal(&self) -> Result<Option<Seal>, SetupError> {
        let drain_path = self.exchange_directory.join(DRAIN_FILE);
        if !is_present(&drain_path)? {
            return Ok(None);
        }
        let authors = VoterSet::from_iter([self.plan.voter]);
        match self.collect_messages::<OldSeal>(Epoch::read(&drain_path)?, authors) {
            Ok(mut seals) => Ok(seals.pop().map(|own| own.seal)),
            Err(Interruption::MissingFiles(_)) => Ok(None),
            Err(Interruption::Error(error)) => Err(error),
        }
    }

    /// Returns the epoch of the drain, if this voter has published a seal for it and one that continues has
    /// signed the manifest. That voter refuses a later drain, so only this attempt can complete. It may do so
    /// despite a later claim of the node, if [`Self::verify_seals`] finds no other change of the records.
    fn find_signed_epoch(&self) -> Result<Option<Epoch>, SetupError> {
        let has_file = |file_name: &str| self.exchange_directory.join(file_name).exists();
        if !has_file(DRAIN_FILE) {
            return Ok(None);
        }
        let epoch = Epoch::read(&self.exchange_directory.join(DRAIN_FILE))?;
        let is_signed = has_file(&self.format_file_name::<OldSeal>(epoch, self.plan.voter))
            && (self
                .plan
                .list_voters()
                .difference(self.plan.replaced)
                .iter())
            .any(|voter| has_file(&self.format_file_name::<Signature>(epoch, voter)));
        Ok(is_signed.then_some(epoch))
    }

    /// Tells the drain that its attempt cannot complete, so that it ends the node's pause.
    fn publish_refusal(&self) -> Result<(), SetupError> {
        let drain_path = self.exchange_directory.join(DRAIN_FILE);
        if !is_present(&drain_path)? {
            return Ok(());
        }
        let name = self.plan.get_participant(self.plan.voter).name;
        let file_name = format_refusal_file_name(name, Epoch::read(&drain_path)?);
        AttemptRefusal.write(&self.exchange_directory.join(file_name))
    }

    fn sign_seal(&self, old_keys: &VoterDirectory, seal: Seal) -> OldSeal {
        let mask_key = MaskKey::derive(&old_keys.identity, &self.new_keys.identity).public_key();
        OldSeal {
            signature: old_keys.identity.sign(&self.hash_seal(&seal, &mask_key)),
            seal,
            mask_key,
        }
    }

    fn run_rounds(&mut self) -> Result<ManifestFile, Interruption> {
        if is_present(&get_rotation_path(&self.directory, VOTES_FILE))?
            && !is_present(&get_rotation_path(&self.directory, SEAL_FILE))?
        {
            let reason = "this voter has aborted it; repeat `rotation abort`";
            return Err(SetupError::Rotation(reason.into()).into());
        }
        self.load_old_cluster()?;
        let epoch = self.read_drain_epoch()?;
        let mut attempt = match self.attempt.take() {
            Some(attempt) if attempt.epoch == epoch => attempt,
            _ => match self.start_attempt(epoch) {
                Err(Interruption::Error(error @ SetupError::Rotation(_))) => {
                    self.publish_refusal()?;
                    return Err(error.into());
                }
                result => result?,
            },
        };
        let result = self.finish_attempt(&mut attempt);
        self.attempt = Some(attempt);
        result
    }

    fn start_attempt(&self, epoch: Epoch) -> Result<Attempt, Interruption> {
        let seals = self.exchange_seals(epoch)?;
        let seals_digest = self.verify_seals(&seals)?;
        let Some(cluster) = &self.old_cluster else {
            let file_names = vec![PARENT_MANIFEST_FILE.into()];
            return Err(Interruption::MissingFiles(file_names));
        };
        let stated = Vec::from_iter(seals.iter().map(|(voter, old)| (*voter, &old.seal)));
        let carry_plan = (cluster.check_seals_abandoning(&stated, &self.abandoned_slots))
            .map_err(convert_seal_error)?;
        self.receive_records(epoch)?;
        self.publish_shares(epoch, &seals, &carry_plan.targets)?;
        Ok(Attempt {
            epoch,
            seals_digest,
            carry_plan,
            manifest: None,
        })
    }

    fn finish_attempt(&self, attempt: &mut Attempt) -> Result<ManifestFile, Interruption> {
        let manifest = match attempt.manifest.take() {
            Some(manifest) => manifest,
            None => self.sign_manifest(attempt)?,
        };
        let (manifest, digest) = attempt.manifest.insert(manifest);
        self.decide_manifest(attempt.epoch, manifest, digest)?;
        let path = self.exchange_directory.join(MANIFEST_FILE);
        if !is_present(&path)? {
            manifest.save(&path)?;
        }
        Ok(manifest.clone())
    }

    fn sign_manifest(&self, attempt: &Attempt) -> Result<(ManifestFile, Digest), Interruption> {
        let carried = self.combine_shares(attempt.epoch, &attempt.carry_plan.targets)?;
        let manifest = self.build_manifest(attempt, carried)?;
        let seal_path = get_rotation_path(&self.directory, SEAL_FILE);
        if !is_present(&seal_path)? {
            self.save_published_records(attempt.epoch)?;
            self.own_seal.write(&seal_path)?;
        }
        let digest = manifest.compute_digest();
        let signed = SignedAttempt {
            epoch: attempt.epoch,
            manifest_digest: digest,
        };
        match find_binding_attempt(&self.plan, &self.directory)? {
            None => signed.write(&get_rotation_path(&self.directory, ATTEMPT_FILE))?,
            Some(earlier) if earlier == signed => {}
            Some(_) => {
                let reason =
                    format!("this voter has signed a manifest with other seals; {ABORT_ADVICE}");
                return Err(SetupError::Rotation(reason).into());
            }
        }
        self.publish_message(attempt.epoch, || Ok(self.new_keys.identity.sign(&digest)))?;
        Ok((manifest, digest))
    }

    /// Adds all signatures and a close quorum's commits to `manifest`, which has `digest`.
    fn decide_manifest(
        &self,
        epoch: Epoch,
        manifest: &mut ManifestFile,
        digest: &Digest,
    ) -> Result<(), Interruption> {
        let (plan, identity) = (&self.plan, &self.new_keys.identity);
        let mut agreement =
            Agreement::open(plan, identity, &self.directory, &self.exchange_directory)?;
        let published = (self.collect_messages(epoch, plan.list_voters())).and_then(|signatures| {
            manifest.signatures = signatures;
            agreement.add_manifest_signatures(manifest.signatures.clone());
            Ok(manifest.verify_signatures(digest, &self.exchange_directory)?)
        });
        let mut missing_files = agreement.exchange_votes(Outcome::Commit)?;
        if agreement.find_decision() == Some(Outcome::Abort) {
            let reason = "a quorum has aborted it; run `rotation abort`";
            return Err(SetupError::Rotation(reason.into()).into());
        }
        // A byzantine voter can show its signature to only one other, whose vote then has it.
        match (agreement.find_manifest_signatures(), published) {
            (None, Err(Interruption::MissingFiles(file_names))) => {
                missing_files.splice(..0, file_names);
            }
            (None, result) => result?,
            (Some(_), _) if !agreement.allows_commit() => {}
            (Some(signatures), _) => match self.exchange_commits(epoch, &hash_commit(digest))? {
                Err(file_names) => missing_files.extend(file_names),
                Ok(commits) => {
                    manifest.signatures = signatures;
                    if let Some(rotation) = &mut manifest.rotation {
                        rotation.commits = commits;
                    }
                    return Ok(());
                }
            },
        }
        Err(Interruption::MissingFiles(missing_files))
    }

    /// Publishes this voter's commit on `digest`, and returns those of a close quorum or the missing files.
    fn exchange_commits(
        &self,
        epoch: Epoch,
        digest: &Digest,
    ) -> Result<Result<Votes, Vec<String>>, SetupError> {
        let format_file_name = |voter| self.format_file_name::<Commit>(epoch, voter);
        let (roster, exchange_directory) = (&self.plan.manifest.roster, &self.exchange_directory);
        let path = exchange_directory.join(format_file_name(self.plan.voter));
        if !is_present(&path)? {
            Commit(self.new_keys.identity.sign(digest)).write(&path)?;
        }
        let quorum = roster.derive_quorums()?.close;
        Commit::collect_quorum(roster, exchange_directory, digest, quorum, format_file_name)
    }

    /// A node that ran after the drain may have logged a step with a point of the old keys.
    fn read_drain_epoch(&self) -> Result<Epoch, Interruption> {
        self.require_files(vec![DRAIN_FILE.into()])?;
        let epoch = Epoch::read(&self.exchange_directory.join(DRAIN_FILE))?;
        if (self.own_seal.as_ref()).is_some_and(|own| own.seal.epoch != Some(epoch)) {
            self.publish_refusal()?;
            return Err(Interruption::from(SetupError::Rotation(format!(
                "{DRAIN_FILE} is not from the last node process that this voter has served; {DRAIN_ADVICE}"
            ))));
        }
        Ok(epoch)
    }

    fn exchange_seals(&self, epoch: Epoch) -> Result<Vec<(VoterIndex, OldSeal)>, Interruption> {
        self.publish_records(epoch)?;
        if let Some(seal) = &self.own_seal {
            self.publish_message(epoch, || Ok(seal.clone()))?;
        }
        let voters = self.plan.list_voters().difference(self.plan.replaced);
        let seals = self.collect_messages::<OldSeal>(epoch, voters)?;
        Ok(voters.iter().zip(seals).collect())
    }

    /// Checks the old identities' signatures and this voter's own seal. Returns the digest of all seals.
    fn verify_seals(&self, seals: &[(VoterIndex, OldSeal)]) -> Result<Digest, SetupError> {
        let own_seal = self.own_seal.as_ref();
        let check_seal = |(voter, old): &(VoterIndex, OldSeal)| {
            let author = &self.plan.parent.manifest.roster.participants[usize::from(*voter)];
            let digest = self.hash_seal(&old.seal, &old.mask_key);
            let reason = if !author.identity.verify(&digest, &old.signature) {
                format!(
                    "the seal of {} lacks the signature of its old key, or its `rotation keygen` had another --replace",
                    author.name
                )
            } else if *voter == self.plan.voter && own_seal != Some(old) {
                self.describe_changed_records()?
            } else {
                return Ok((*voter, digest));
            };
            Err(SetupError::Rotation(reason))
        };
        let digests: Vec<_> = seals.par_iter().map(check_seal).collect::<Result<_, _>>()?;
        Ok(hash_tagged("lnquorum/rotation-seals/v1", &digests))
    }

    fn describe_changed_records(&self) -> Result<String, SetupError> {
        let advice = (self.find_signed_epoch()?).map_or(DRAIN_ADVICE, |_| ABORT_ADVICE);
        Ok(format!(
            "this voter's records have changed since its seal; {advice}"
        ))
    }

    /// Publishes this voter's preimages, inbound payment records and fee locks, if the rotation has a replacement.
    fn publish_records(&self, epoch: Epoch) -> Result<(), Interruption> {
        let (plan, identity) = (&self.plan, &self.new_keys.identity);
        if plan.replaced.is_empty() || plan.is_replacement() {
            return Ok(());
        }
        if let Some(records) = &self.own_records {
            self.publish_message(epoch, || {
                EncryptedRecords::encrypt_records(records.clone(), identity, plan)
            })?;
            let published = self
                .collect_messages::<EncryptedRecords>(epoch, VoterSet::from_iter([plan.voter]))?;
            if published[0].digest != hash_records(records) {
                return Err(SetupError::Rotation(self.describe_changed_records()?).into());
            }
        } else {
            let path = self.get_records_path(epoch);
            if !is_present(&path)? {
                let saved_path = get_rotation_path(&self.directory, RECORDS_FILE);
                Signed::<EncryptedRecords>::read(&saved_path)?.write(&path)?;
            }
        }
        Ok(())
    }

    /// A sealed voter does not read its store again, so it keeps the file of [`Self::publish_records`].
    fn save_published_records(&self, epoch: Epoch) -> Result<(), SetupError> {
        if self.plan.replaced.is_empty() || self.plan.is_replacement() {
            return Ok(());
        }
        Signed::<EncryptedRecords>::read(&self.get_records_path(epoch))?
            .write(&get_rotation_path(&self.directory, RECORDS_FILE))
    }

    fn get_records_path(&self, epoch: Epoch) -> PathBuf {
        (self.exchange_directory)
            .join(self.format_file_name::<EncryptedRecords>(epoch, self.plan.voter))
    }

    /// On a replacement, stores the records of every voter that continues.
    fn receive_records(&self, epoch: Epoch) -> Result<(), Interruption> {
        let (plan, identity) = (&self.plan, &self.new_keys.identity);
        if plan.is_replacement() {
            let authors = plan.list_voters().difference(plan.replaced);
            let inherited = (authors
                .iter()
                .zip(self.collect_messages::<EncryptedRecords>(epoch, authors)?))
            .map(|(author, records)| records.decrypt_records(identity, plan, author));
            save_inherited_records(&self.directory, inherited.collect())?;
        }
        Ok(())
    }

    fn publish_shares(
        &self,
        epoch: Epoch,
        seals: &[(VoterIndex, OldSeal)],
        targets: &[CarryTarget],
    ) -> Result<(), SetupError> {
        let Some(new_keys) = &self.new_keys.group_keys else {
            return Ok(());
        };
        self.publish_message::<Vec<Point>>(epoch, || {
            let points = targets.par_iter();
            Ok(points
                .map(|target| new_keys.compute_uncorrected_point(target))
                .collect())
        })?;
        if let Some(old) = &self.old_keys
            && let Some(old_keys) = &old.group_keys
            && self.carriers.contains(self.plan.voter)
        {
            let seals = seals
                .iter()
                .filter(|(voter, _)| self.carriers.contains(*voter));
            let public_keys = Vec::from_iter(seals.map(|(voter, old)| (*voter, old.mask_key)));
            let mask_key = MaskKey::derive(&old.identity, &self.new_keys.identity);
            let carrier = Carrier::new(old_keys, new_keys, &mask_key, &public_keys)?;
            self.publish_message::<Vec<CorrectionShare>>(epoch, || {
                let shares = targets.par_iter();
                shares
                    .map(|target| Ok(carrier.compute_correction_share(target)?))
                    .collect()
            })?;
        }
        Ok(())
    }

    fn combine_shares(
        &self,
        epoch: Epoch,
        targets: &[CarryTarget],
    ) -> Result<CarriedSecrets, Interruption> {
        let threshold = self.plan.manifest.roster.threshold;
        let point_files = (threshold.devices().iter())
            .map(|device| self.format_file_name::<Vec<Point>>(epoch, device));
        let share_files = (self.carriers.iter())
            .map(|device| self.format_file_name::<Vec<CorrectionShare>>(epoch, device));
        self.require_files(point_files.chain(share_files).collect())?;
        let points = self.collect_lists::<Point>(epoch, threshold.devices(), targets.len())?;
        let shares = self.collect_lists::<CorrectionShare>(epoch, self.carriers, targets.len())?;
        let secrets = targets.par_iter().enumerate().map(|(index, target)| {
            let points = Vec::from_iter(points.iter().map(|list| list[index]));
            let shares = shares.iter().map(|list| list[index]);
            match CarriedSecret::combine(threshold, target, &points, shares) {
                Ok(secret) => Ok((target.id, secret)),
                Err(CryptoError::InvalidCorrection) => Err(SetupError::Rotation(format!(
                    "one of the devices {:?} has sent a wrong share of {:?}; \
                     repeat `rotation switch` on every voter with other --carriers{}",
                    self.carriers,
                    target.id,
                    match target.id {
                        SecretId::Commitment(slot, _) => format!(
                            "; if all carriers fail, slot {slot} has a wrong point: abort, {CLOSE_ADVICE}"
                        ),
                        _ => String::new(),
                    }
                ))),
                Err(error) => Err(SetupError::Rotation(format!("{:?}: {error}", target.id))),
            }
        });
        Ok(CarriedSecrets(secrets.collect::<Result<_, _>>()?))
    }

    fn build_manifest(
        &self,
        attempt: &Attempt,
        carried: CarriedSecrets,
    ) -> Result<ManifestFile, SetupError> {
        let parent = &self.plan.parent;
        let wallet_key = carried.find_wallet_key(&parent.manifest.wallet_key);
        let mut body = self.plan.manifest.clone();
        body.wallet_key = wallet_key.ok_or(CryptoError::InvalidCorrection)?;
        let rotation = Rotation {
            earlier_fingerprints: parent.fingerprints.clone(),
            seals_digest: attempt.seals_digest,
            commits: Votes::new(),
            lineage: Arc::new(Lineage {
                cluster_id: parent.cluster_id,
                earlier_voters: parent.voters.clone(),
                carried: Arc::new(carried),
                retired_slots: attempt.carry_plan.retired_slots.clone(),
                step_limits: attempt.carry_plan.step_limits.clone(),
                close_limits: attempt.carry_plan.close_limits.clone(),
            }),
        };
        Ok(ManifestFile::from_parts(body, Some(rotation)))
    }

    fn hash_seal(&self, seal: &Seal, mask_key: &[u8; 32]) -> Digest {
        let fingerprint = self.plan.manifest.roster.compute_fingerprint();
        let content = (fingerprint, self.plan.replaced, seal, mask_key);
        hash_tagged("lnquorum/rotation-seal/v1", &content)
    }

    fn hash_message(&self, file_name: &str, message: &impl Record) -> Digest {
        let fingerprint = self.plan.manifest.roster.compute_fingerprint();
        hash_tagged(
            "lnquorum/rotation-message/v1",
            &(fingerprint, file_name, message),
        )
    }

    fn format_file_name<T: Record>(&self, epoch: Epoch, author: VoterIndex) -> String {
        let name = self.plan.get_participant(author).name;
        // A sealed voter does not read its store again, so these serve every set of carriers. A voter
        // with another --replace can have other default carriers, and its seal must reveal that.
        if [EncryptedRecords::KIND, OldSeal::KIND].contains(&T::KIND) {
            return format!("{name}.{}.{}", epoch.number, T::KIND);
        }
        let carriers = String::from_iter(self.carriers.iter().map(|device| device.to_string()));
        format!("{name}.{}-{carriers}.{}", epoch.number, T::KIND)
    }

    fn publish_message<T: Record>(
        &self,
        epoch: Epoch,
        build_message: impl FnOnce() -> Result<T, SetupError>,
    ) -> Result<(), SetupError> {
        let file_name = self.format_file_name::<T>(epoch, self.plan.voter);
        let path = self.exchange_directory.join(&file_name);
        if is_present(&path)? {
            return Ok(());
        }
        let message = build_message()?;
        let signature = (self.new_keys.identity).sign(&self.hash_message(&file_name, &message));
        Signed(message, signature).write(&path)
    }

    fn require_files(&self, mut file_names: Vec<String>) -> Result<(), Interruption> {
        file_names.retain(|file_name| !self.exchange_directory.join(file_name).exists());
        match file_names.is_empty() {
            true => Ok(()),
            false => Err(Interruption::MissingFiles(file_names)),
        }
    }

    /// Reads and authenticates the message of each of `authors`.
    fn collect_messages<T: Record + Send>(
        &self,
        epoch: Epoch,
        authors: VoterSet,
    ) -> Result<Vec<T>, Interruption> {
        let format_file_name = |author| self.format_file_name::<T>(epoch, author);
        self.require_files(authors.iter().map(format_file_name).collect())?;
        let read_message = |author| {
            let (file_name, author) = (format_file_name(author), self.plan.get_participant(author));
            let path = self.exchange_directory.join(&file_name);
            let Signed::<T>(message, signature) = Signed::read(&path)?;
            if !(author.identity).verify(&self.hash_message(&file_name, &message), &signature) {
                let reason = format!("{} did not sign this file for this rotation", author.name);
                return Err(SetupError::from_invalid_file(&path, reason).into());
            }
            Ok(message)
        };
        (Vec::from_iter(authors.iter())
            .into_par_iter()
            .map(read_message))
        .collect()
    }

    fn collect_lists<T: Send>(
        &self,
        epoch: Epoch,
        authors: DeviceSet,
        expected_length: usize,
    ) -> Result<Vec<Vec<T>>, Interruption>
    where
        Vec<T>: Record,
    {
        let lists = self.collect_messages::<Vec<T>>(epoch, authors.into())?;
        for (author, list) in authors.iter().zip(&lists) {
            if list.len() != expected_length {
                let path =
                    (self.exchange_directory).join(self.format_file_name::<Vec<T>>(epoch, author));
                let reason = format!("expected {expected_length} entries, got {}", list.len());
                return Err(SetupError::from_invalid_file(&path, reason).into());
            }
        }
        Ok(lists)
    }
}

impl From<SetupError> for Interruption {
    fn from(error: SetupError) -> Self {
        Self::Error(error)
    }
}

impl<T: Record> Record for Signed<T> {
    const KIND: &str = T::KIND;
    const MAX_BYTES: u64 = MAX_ROTATION_FILE_BYTES;
}

impl Record for Epoch {
    const KIND: &str = "drain";
}

impl Record for AttemptRefusal {
    const KIND: &str = "refusal";
}

impl Record for OldSeal {
    const KIND: &str = "seal";
    const MAX_BYTES: u64 = MAX_ROTATION_FILE_BYTES;
}

impl Record for Option<OldSeal> {
    const KIND: &str = "own-seal";
    const MAX_BYTES: u64 = MAX_ROTATION_FILE_BYTES;
}

impl Record for Vec<Point> {
    const KIND: &str = "points";
}

impl Record for Vec<CorrectionShare> {
    const KIND: &str = "corrections";
}

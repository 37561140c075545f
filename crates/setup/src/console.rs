//! A device's console, which signs proposals with the device's identity key.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::{AdminOperation, Approval, Cluster, Proposal, VoterIndex};
use lnquorum_storage::{StorageError, Watermark};

use crate::file::Record;
use crate::{
    ApprovalError, MANIFEST_FILE, ManifestFile, Name, ProposalFile, SetupError, VoterDirectory,
};

const APPROVAL_LOG_FILE: &str = "approvals.bin";
/// The number of amendments in the log, which reveals an old or missing log.
const WATERMARK_FILE: &str = "approvals.watermark";
const LOCAL_PROPOSAL_LIFETIME_S: u64 = 3600;

/// The console of one device. It needs neither the device's daemon nor a network.
pub struct Console {
    path: PathBuf,
    directory: VoterDirectory,
    device: VoterIndex,
    cluster: Cluster,
}

/// The amendment that the console approved for each settings version.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct ApprovalLog(BTreeMap<u32, Proposal>);

impl Record for ApprovalLog {
    const KIND: &str = "approvals";
}

/// Returns the seconds since the Unix epoch.
pub fn get_unix_time_s() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs()
}

/// Approves `admin_operation` for one hour on the first K consoles of the local test cluster in
/// `cluster_directory`. `amendments` is empty unless `admin_operation` is an amendment after the first.
pub fn approve_locally(
    cluster_directory: &Path,
    admin_operation: AdminOperation,
    amendments: Vec<Arc<Approval>>,
) -> Result<ProposalFile, ApprovalError> {
    let get_directory = |device| cluster_directory.join(Name::Device(device).to_string());
    let cluster =
        Cluster::new(ManifestFile::load(&get_directory(0).join(MANIFEST_FILE))?.to_manifest()?)?;
    let now_s = get_unix_time_s();
    let proposal = Proposal {
        expires_at_s: now_s + LOCAL_PROPOSAL_LIFETIME_S,
        admin_operation,
    };
    let mut file = ProposalFile::new(&cluster, proposal, amendments)?;
    for device in file
        .get_required_devices(&cluster)
        .iter()
        .take(cluster.threshold().k().into())
    {
        Console::open(&get_directory(device))?.approve_proposal(&mut file, now_s)?;
    }
    Ok(file)
}

impl Console {
    /// Loads the device's directory at `path`.
    pub fn open(path: &Path) -> Result<Self, ApprovalError> {
        let directory = VoterDirectory::load(path)?;
        let Name::Device(device) = directory.name else {
            return Err(ApprovalError::NotADevice(directory.name));
        };
        Ok(Self {
            path: path.into(),
            cluster: Cluster::new(directory.manifest.clone())?,
            directory,
            device,
        })
    }

    /// Returns the cluster.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Returns the device's directory.
    pub fn directory(&self) -> &VoterDirectory {
        &self.directory
    }

    /// Returns the error with which [`Self::approve_proposal`] would refuse `file`, if any.
    pub fn check_proposal(&self, file: &ProposalFile, now_s: u64) -> Result<(), ApprovalError> {
        file.verify(&self.cluster)?;
        file.check_expiry(now_s)?;
        file.check_amendment_capacity(&self.cluster)?;
        if !file
            .get_required_devices(&self.cluster)
            .contains(self.device)
        {
            return Err(ApprovalError::Invalid(format!(
                "it does not name {}",
                self.directory.name
            )));
        }
        if let AdminOperation::Amend(settings) = file.admin_operation()
            && let Some(earlier) = self.read_log()?.0.get(&settings.version)
            && earlier.admin_operation != *file.admin_operation()
        {
            return Err(ApprovalError::ConflictingAmendment {
                version: settings.version,
                expires_at_s: earlier.expires_at_s,
            });
        }
        Ok(())
    }

    /// Adds the device's signature to `file`. An amendment is first recorded durably.
    pub fn approve_proposal(
        &self,
        file: &mut ProposalFile,
        now_s: u64,
    ) -> Result<(), ApprovalError> {
        let _lock = self.lock_directory()?;
        self.check_proposal(file, now_s)?;
        let proposal = &file.approval.proposal;
        if let AdminOperation::Amend(settings) = &proposal.admin_operation {
            let mut log = self.read_log()?;
            let logged = log
                .0
                .entry(settings.version)
                .or_insert_with(|| proposal.clone());
            logged.expires_at_s = logged.expires_at_s.max(proposal.expires_at_s);
            log.write(&self.path.join(APPROVAL_LOG_FILE))?;
            self.write_watermark(&log)?;
        }
        file.approval
            .add_vote(&self.cluster, self.device, &self.directory.identity);
        Ok(())
    }

    /// Frees settings `version` if the amendment approved for it has expired. The caller has
    /// established that no voter recorded that amendment.
    pub fn discard_expired_amendment(&self, version: u32, now_s: u64) -> Result<(), ApprovalError> {
        let _lock = self.lock_directory()?;
        let mut log = self.read_log()?;
        log.0.retain(|logged_version, proposal| {
            *logged_version != version || proposal.expires_at_s > now_s
        });
        // After a crash, the watermark must not be above the log.
        self.write_watermark(&log)?;
        Ok(log.write(&self.path.join(APPROVAL_LOG_FILE))?)
    }

    fn read_log(&self) -> Result<ApprovalLog, SetupError> {
        let path = self.path.join(APPROVAL_LOG_FILE);
        let log = match path.try_exists().map_err(SetupError::from_io(&path))? {
            true => ApprovalLog::read(&path)?,
            false => ApprovalLog::default(),
        };
        Watermark::check_commit_count(&self.path.join(WATERMARK_FILE), &path, log.0.len() as i64)
            .map_err(|error| self.convert_storage_error(error))?;
        Ok(log)
    }

    fn write_watermark(&self, log: &ApprovalLog) -> Result<(), SetupError> {
        let write = || {
            let (watermark, _) = Watermark::open_file(self.path.join(WATERMARK_FILE))?;
            watermark.write_commit_count(log.0.len() as i64)?;
            watermark.sync_file()
        };
        write().map_err(|error| self.convert_storage_error(error))
    }

    fn convert_storage_error(&self, error: StorageError) -> SetupError {
        SetupError::from_invalid_file(&self.path, error)
    }

    /// Excludes other consoles of this device until the returned file is dropped.
    fn lock_directory(&self) -> Result<File, SetupError> {
        File::open(&self.path)
            .and_then(|directory| directory.lock().map(|()| directory))
            .map_err(SetupError::from_io(&self.path))
    }
}

//! The audit of the logs that voters keep in their directories.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use lnquorum_crypto::{DeviceSet, GroupKeys};
use lnquorum_protocol::{
    CertifiedState, Cluster, OWN_RECORD_SLOT_COUNT, Operation, OwnRecord, Settings, Slot,
    Transition, VoterIndex,
};
use lnquorum_setup::{KEY_FILE, Name, VoterDirectory};
use rayon::prelude::*;

use super::{AuditReport, Auditor, FindingKind, SlotEvidence, VoterOutputs, Watermarks};
use crate::own_records::run_blocking;
use crate::{AdminError, OwnRecordReader};

/// Whose group keys the audit adds to the logged outputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Colluders {
    /// Nobody's.
    #[default]
    None,
    /// Those of every set of K-1 devices, one set at a time.
    All,
    /// Those of at most K-1 devices.
    Devices(DeviceSet),
}

impl FromStr for Colluders {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "none" => Ok(Self::None),
            "all" => Ok(Self::All),
            _ => crate::parse_devices(text).map(Self::Devices),
        }
    }
}

/// Audits the voters in `paths`, running or stopped. Each path is a voter's directory or a local
/// cluster's. A voter that cannot be read is listed in the report; with no device, the audit fails.
pub async fn audit_directories(
    paths: &[PathBuf],
    colluders: Colluders,
) -> Result<AuditReport, AdminError> {
    let (cluster, directories) = load_directories(paths)?;
    let keys = select_colluder_keys(&cluster, &directories, colluders)?;
    let auditor = Arc::new(Auditor::new(&cluster).with_colluders(keys));
    let mut report = auditor.audit_slots(&[]);

    let opened = join_all(directories.values().map(OwnRecordReader::open)).await;
    let mut opened: BTreeMap<_, _> = directories.keys().copied().zip(opened).collect();
    let mut readers = Vec::new();
    for voter in (0..).take(cluster.voters().len()) {
        let name = Name::from_voter_index(cluster.threshold(), voter);
        match opened.remove(&voter) {
            Some(Ok(reader)) => {
                report.read_voters.push(name.to_string());
                readers.push((voter, reader));
            }
            Some(Err(error)) => report.unread_voters.push(format!("{name}: {error}")),
            None => report.unread_voters.push(format!("{name}: no directory")),
        }
    }
    if !readers.iter().any(|(voter, _)| cluster.is_device(*voter)) {
        return Err(AdminError::Refused(format!(
            "no device's log can be read:\n  {}",
            report.unread_voters.join("\n  ")
        )));
    }

    let mut slots = read_next_slots(&mut readers).await?;
    while let Some(records) = slots {
        let (auditor, cluster) = (auditor.clone(), cluster.clone());
        let audit = run_blocking(move || {
            let reports = records
                .into_par_iter()
                .map(|(slot, records)| audit_records(&auditor, &cluster, slot, records));
            Ok(reports.reduce(AuditReport::default, AuditReport::merge_report))
        });
        let (page_report, next_slots) = tokio::try_join!(audit, read_next_slots(&mut readers))?;
        report = report.merge_report(page_report);
        slots = next_slots;
    }
    Ok(report)
}

type SlotRecords = BTreeMap<Slot, Vec<(VoterIndex, OwnRecord)>>;

/// Reads one page of slots from all voters at once, so that a slot's records are of similar age.
async fn read_next_slots(
    readers: &mut Vec<(VoterIndex, OwnRecordReader)>,
) -> Result<Option<SlotRecords>, AdminError> {
    let Some(first_slot) = readers
        .iter()
        .filter_map(|(_, reader)| reader.get_next_slot())
        .min()
    else {
        return Ok(None);
    };
    let last_slot = first_slot.saturating_add(OWN_RECORD_SLOT_COUNT - 1);
    // One task for each voter, so that their records are decoded in parallel.
    let tasks = readers.drain(..).map(|(voter, mut reader)| {
        tokio::spawn(async move { (voter, reader.take_records(last_slot).await, reader) })
    });
    let results = try_join_all(Vec::from_iter(tasks))
        .await
        .map_err(|error| AdminError::Refused(error.to_string()))?;
    let mut slots = SlotRecords::new();
    for (voter, page, reader) in results {
        readers.push((voter, reader));
        for record in page? {
            slots.entry(record.slot).or_default().push((voter, record));
        }
    }
    Ok(Some(slots))
}

fn audit_records(
    auditor: &Auditor,
    cluster: &Cluster,
    slot: Slot,
    records: Vec<(VoterIndex, OwnRecord)>,
) -> AuditReport {
    let mut report = AuditReport::default();
    let mut evidence = SlotEvidence {
        slot,
        ..SlotEvidence::default()
    };
    for (
        voter,
        OwnRecord {
            certified, votes, ..
        },
    ) in records
    {
        for signed in &votes.pending {
            if let Some((hold, number)) = signed.step.find_merged_hold()
                && votes.sign_watermark.is_some()
                && !(certified.as_deref()).is_some_and(|parent| is_void_hold(cluster, parent, hold))
            {
                evidence.pending_revocations.push((voter, number));
            }
        }
        if let Some(certified) =
            certified.filter(|certified| !evidence.states.contains(&certified.state))
        {
            if certified.state.slot == slot && certified.verify(cluster).is_ok() {
                evidence.states.push(certified.state.clone());
            } else {
                report.add_finding(
                    slot,
                    certified.state.revoked_count,
                    FindingKind::InvalidCertificate { voter },
                );
            }
        }
        evidence.commitments.extend(
            votes
                .close_certificates
                .iter()
                .map(|certificate| certificate.commitment.clone()),
        );
        let watermarks = Watermarks {
            revoked_count: votes.count_revoked(),
            sign_watermark: votes.sign_watermark,
        };
        evidence.voters.push(VoterOutputs {
            voter,
            outputs: votes.outputs,
            watermarks: Some(watermarks),
        });
    }
    (evidence.states.iter_mut()).for_each(|state| cluster.resolve_sharings(state));
    report.merge_report(auditor.audit_slot(&evidence))
}

/// Tells whether `hold` has an invalid signature of the peer, so that its step can get no certificate.
fn is_void_hold(cluster: &Cluster, parent: &CertifiedState, hold: &[Operation]) -> bool {
    // The limits decide only whether the transition exists, and not what the peer has signed.
    let settings = Settings {
        version: parent.state.settings_version,
        ..cluster.manifest().settings.clone()
    };
    let (slot, parent) = (
        parent.state.slot,
        (&*parent.state, parent.certificate.header.state),
    );
    Transition::compute(cluster, &settings, slot, Some(parent), hold)
        .is_ok_and(|transition| transition.check_peer_signatures().is_err())
}

fn load_directories(
    paths: &[PathBuf],
) -> Result<(Arc<Cluster>, BTreeMap<VoterIndex, VoterDirectory>), AdminError> {
    let paths = paths.iter().flat_map(|path| list_voter_paths(path));
    let directories: Vec<_> = paths
        .map(|path| VoterDirectory::load(&path))
        .collect::<Result<_, _>>()?;
    let first = directories
        .first()
        .ok_or_else(|| AdminError::Refused("expected at least one directory".into()))?;
    let cluster = Cluster::new(first.manifest.clone())?;
    let mut indexed = BTreeMap::<VoterIndex, VoterDirectory>::new();
    for directory in directories {
        let voter = cluster
            .find_voter(&directory.identity.public_identity())
            .filter(|_| directory.manifest == *cluster.manifest());
        let voter = voter.ok_or_else(|| {
            AdminError::Refused(format!(
                "{} belongs to another cluster than the first directory",
                directory.name
            ))
        })?;
        let path = directory.data_directory.clone();
        let resolve_path = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
        if let Some(other) = indexed.insert(voter, directory)
            && resolve_path(&other.data_directory) != resolve_path(&path)
        {
            return Err(AdminError::Refused(format!(
                "{} and {} are both directories of {}; audit one at a time",
                other.data_directory.display(),
                path.display(),
                other.name
            )));
        }
    }
    Ok((Arc::new(cluster), indexed))
}

/// Returns the voters' subdirectories of `path`, or else `path` itself.
fn list_voter_paths(path: &Path) -> Vec<PathBuf> {
    let entries = path.read_dir().into_iter().flatten().flatten();
    let is_voter = |name: &str| name.parse().is_ok_and(Name::is_voter);
    let paths: Vec<_> = entries
        .filter(|entry| {
            entry.file_name().to_str().is_some_and(is_voter) && entry.path().join(KEY_FILE).exists()
        })
        .map(|entry| entry.path())
        .collect();
    if paths.is_empty() {
        vec![path.into()]
    } else {
        paths
    }
}

fn select_colluder_keys(
    cluster: &Cluster,
    directories: &BTreeMap<VoterIndex, VoterDirectory>,
    colluders: Colluders,
) -> Result<Vec<GroupKeys>, AdminError> {
    let get_keys = |device| {
        directories
            .get(&device)
            .and_then(|directory| directory.group_keys.clone())
    };
    let max_count = usize::from(cluster.threshold().k()) - 1;
    match colluders {
        Colluders::None => Ok(Vec::new()),
        Colluders::All => Ok(cluster
            .threshold()
            .devices()
            .iter()
            .filter_map(get_keys)
            .collect()),
        Colluders::Devices(devices) if devices.len() > max_count => {
            Err(AdminError::Refused(format!(
                "expected at most {max_count} colluders, got {}: K devices hold every key",
                devices.len()
            )))
        }
        Colluders::Devices(devices) => devices
            .iter()
            .map(|device| {
                get_keys(device).ok_or_else(|| {
                    AdminError::Refused(format!(
                        "no directory has the keys of colluder device{device}"
                    ))
                })
            })
            .collect(),
    }
}

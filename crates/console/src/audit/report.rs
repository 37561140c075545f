//! The result of an audit.

use std::collections::BTreeSet;
use std::fmt;

use lnquorum_protocol::Slot;
use serde::{Deserialize, Serialize};

/// The findings that a report lists; the rest are only counted.
const MAX_LISTED_FINDING_COUNT: usize = 1000;

/// What an audit examined and found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AuditReport {
    /// The voters whose records were read; empty for captured outputs.
    pub read_voters: Vec<String>,
    /// The voters whose records are missing from the audit, each with the reason.
    pub unread_voters: Vec<String>,
    /// The sets of colluders whose keys were added, one set at a time.
    pub colluder_set_count: usize,
    /// The slots.
    pub slot_count: u64,
    /// The logged releases of terms.
    pub release_count: u64,
    /// The logged signature shares.
    pub signature_share_count: u64,
    /// The commitments for which assembly was tried.
    pub state_count: u64,
    /// Those whose full secret was assembled and matches its point.
    pub full_secret_count: u64,
    /// Those whose full signature was assembled and verifies.
    pub full_signature_count: u64,
    /// The groups of devices whose terms an audited point leaves out. Each has a faulty member.
    #[serde(default)]
    pub disputed_groups: BTreeSet<Vec<u8>>,
    /// The slot and the number of each commitment that a device has signed after it voted for a
    /// merged step that no known certificate decides.
    #[serde(default)]
    pub undecided_commitments: BTreeSet<(Slot, u64)>,
    /// The violations.
    pub finding_count: u64,
    /// The first 1,000 violations.
    pub findings: Vec<Finding>,
}

/// A violation on one of our commitments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    /// The channel.
    pub slot: Slot,
    /// The commitment number.
    pub number: u64,
    /// What is wrong.
    #[serde(flatten)]
    pub kind: FindingKind,
}

/// The kinds of violation. `colluders` lists the devices whose keys the assembly needed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FindingKind {
    /// The peer can take the whole channel.
    #[error(
        "both a full signature and the full secret can be assembled (colluders: {colluders:?})"
    )]
    SignatureAndSecret { colluders: Vec<u8> },
    /// The same, for a secret whose terms have left the logs.
    #[error(
        "a full signature can be assembled, and a quorum has revoked it (colluders: {colluders:?})"
    )]
    RevokedSignature { colluders: Vec<u8> },
    /// K-1 colluders can complete the share to a `RevokedSignature`.
    #[error("device{device} signed it, and a quorum has revoked it")]
    RevokedShare { device: u8 },
    /// The secret is exposed early.
    #[error(
        "the full secret can be assembled, and no quorum has revoked it (colluders: {colluders:?})"
    )]
    UnrevokedSecret { colluders: Vec<u8> },
    /// An earlier release has signed for such a peer, outside the logs and the sign watermark.
    /// `number` is the highest commitment of the peer.
    #[error(
        "the peer has copied our keys, so a signature on its commitments up to this one may also be valid for ours; close the channel"
    )]
    MirroredCommitment,
    /// The device broke its sign watermark.
    #[error("device{device} released terms after signing commitment {signed_number}")]
    ReleaseAfterSignature { device: u8, signed_number: u64 },
    /// The device broke its revoke watermark.
    #[error("device{device} signed after releasing terms of commitment {released_number}")]
    SignatureAfterRelease { device: u8, released_number: u64 },
    /// The output left the device before its watermark moved.
    #[error("the watermarks of device{device} do not cover its output")]
    UnrecordedOutput { device: u8 },
    /// Three such shares reveal the device's share of the funding key.
    #[error("device{device} signed two sessions with one base nonce pair")]
    BaseNonceReuse { device: u8 },
    /// Three such versions reveal the funding key.
    #[error("devices {devices:?} signed different versions with one base nonce pair")]
    ConflictingVersions { devices: Vec<u8> },
    /// The logged terms or share are not the ones that the certified points imply.
    #[error("the output of device{device} matches no known point or commitment")]
    InvalidOutput { device: u8 },
    /// The voter's state is not certified. `number` is its count of revoked commitments.
    #[error("the certificate of the state on voter {voter} does not verify")]
    InvalidCertificate { voter: u8 },
}

impl AuditReport {
    /// Tells whether the audit has excluded every violation.
    pub fn is_clean(&self) -> bool {
        self.finding_count == 0 && self.undecided_commitments.is_empty()
    }

    /// Adds the counts and the findings of `other`, which covers other slots.
    pub fn merge_report(mut self, other: Self) -> Self {
        self.slot_count += other.slot_count;
        self.release_count += other.release_count;
        self.signature_share_count += other.signature_share_count;
        self.state_count += other.state_count;
        self.full_secret_count += other.full_secret_count;
        self.full_signature_count += other.full_signature_count;
        self.disputed_groups.extend(other.disputed_groups);
        self.undecided_commitments
            .extend(other.undecided_commitments);
        self.finding_count += other.finding_count;
        self.findings.extend(other.findings);
        self.findings.truncate(MAX_LISTED_FINDING_COUNT);
        self
    }

    pub(super) fn add_finding(&mut self, slot: Slot, number: u64, kind: FindingKind) {
        self.finding_count += 1;
        if self.findings.len() < MAX_LISTED_FINDING_COUNT {
            self.findings.push(Finding { slot, number, kind });
        }
    }
}

impl fmt::Display for AuditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.read_voters.is_empty() {
            writeln!(
                formatter,
                "Read the records of {}.",
                self.read_voters.join(", ")
            )?;
        }
        for voter in &self.unread_voters {
            writeln!(formatter, "NOT audited: {voter}")?;
        }
        writeln!(
            formatter,
            "{} slots, {} releases of terms, {} signature shares, {} colluder sets.",
            self.slot_count,
            self.release_count,
            self.signature_share_count,
            self.colluder_set_count
        )?;
        writeln!(
            formatter,
            "Tried {} states: {} have a full secret, {} a full signature.",
            self.state_count, self.full_secret_count, self.full_signature_count
        )?;
        if !self.disputed_groups.is_empty() {
            writeln!(
                formatter,
                "DISPUTE: a device in each of the groups {:?} has reported a wrong term.",
                self.disputed_groups
            )?;
        }
        for Finding { slot, number, kind } in &self.findings {
            writeln!(formatter, "slot {slot}, commitment {number}: {kind}")?;
        }
        for (slot, number) in &self.undecided_commitments {
            writeln!(
                formatter,
                "slot {slot}, commitment {number}: a device signed it, and voted for a step that revokes it and may be certified"
            )?;
        }
        match self.finding_count {
            0 if !self.is_clean() => write!(
                formatter,
                "UNKNOWN: a hidden certificate would make a state both signed and revoked."
            ),
            0 => write!(
                formatter,
                "PASS: no state has both, and every device kept its watermarks."
            ),
            count => write!(formatter, "FAIL: {count} violations."),
        }
    }
}

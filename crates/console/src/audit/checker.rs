//! The checks on one slot.

use std::collections::BTreeSet;

use lnquorum_crypto::{DeviceSet, GroupKeys, SignatureShare, Terms, Threshold};
use lnquorum_protocol::{Channel, Cluster, Output};
use rayon::prelude::*;

use super::assembly::{SecretTarget, SignatureTarget};
use super::{AuditReport, FindingKind, SlotEvidence, VoterOutputs};

/// Checks outputs, alone and together with what each set of colluders can compute.
#[derive(Clone)]
pub struct Auditor {
    threshold: Threshold,
    update_quorum: usize,
    keys: Vec<GroupKeys>,
    /// The first set is empty.
    colluder_sets: Vec<DeviceSet>,
}

/// The outputs of all voters on one commitment.
#[derive(Default)]
struct StateOutputs<'a> {
    released: Vec<(u8, &'a Terms)>,
    locked: Vec<(u8, &'a Terms)>,
    shares: Vec<(u8, SignatureShare)>,
    /// The voters that voted to revoke it.
    revokers: BTreeSet<u8>,
}

impl Auditor {
    /// Returns an auditor without colluders.
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            threshold: cluster.threshold(),
            update_quorum: cluster.quorums().update,
            keys: Vec::new(),
            colluder_sets: vec![DeviceSet::EMPTY],
        }
    }

    /// Adds every set of K-1 of the devices with `keys`, or the one set of them if they are fewer.
    pub fn with_colluders(mut self, keys: Vec<GroupKeys>) -> Self {
        let devices: DeviceSet = keys.iter().map(GroupKeys::device).collect();
        let size = (self.threshold.k() - 1).min(devices.len() as u8);
        let sets = self
            .threshold
            .iter_subsets(size)
            .filter(|set| !set.is_empty() && set.difference(devices).is_empty());
        self.colluder_sets = [DeviceSet::EMPTY].into_iter().chain(sets).collect();
        self.keys = keys;
        self
    }

    /// Audits `slots` in parallel.
    pub fn audit_slots(&self, slots: &[SlotEvidence]) -> AuditReport {
        let reports = slots.par_iter().map(|evidence| self.audit_slot(evidence));
        AuditReport {
            colluder_set_count: self.colluder_sets.len() - 1,
            ..reports.reduce(AuditReport::default, AuditReport::merge_report)
        }
    }

    /// Audits every commitment of one slot that has an output or is unrevoked.
    pub fn audit_slot(&self, evidence: &SlotEvidence) -> AuditReport {
        let mut report = AuditReport {
            slot_count: 1,
            colluder_set_count: self.colluder_sets.len() - 1,
            ..AuditReport::default()
        };
        let revoked_count = evidence
            .states
            .iter()
            .map(|state| state.revoked_count)
            .max()
            .unwrap_or(0);
        let channels = evidence.states.iter().flat_map(|state| &state.channel);
        if let Some(number) = channels.filter_map(find_mirrored_number).max() {
            report.add_finding(evidence.slot, number, FindingKind::MirroredCommitment);
        }
        let mut numbers = BTreeSet::new();
        if self.colluder_sets.len() > 1 {
            numbers.extend([revoked_count, revoked_count.saturating_add(1)]);
        }
        for voter in &evidence.voters {
            check_order(evidence, voter, revoked_count, &mut report);
            numbers.extend(voter.outputs.iter().map(get_number));
        }
        for number in numbers {
            self.audit_state(evidence, number, number < revoked_count, &mut report);
        }
        report
    }

    fn audit_state(
        &self,
        evidence: &SlotEvidence,
        number: u64,
        is_certified_revoked: bool,
        report: &mut AuditReport,
    ) {
        let outputs = collect_outputs(evidence, number);
        let secret_target = SecretTarget::find(evidence, number);
        let signature_targets = match outputs.shares.is_empty() {
            true => Vec::new(),
            false => SignatureTarget::list(evidence, number),
        };
        let valid_shares: Vec<Vec<_>> = signature_targets
            .iter()
            .map(|target| {
                outputs
                    .shares
                    .iter()
                    .copied()
                    .filter(|(device, share)| target.is_valid_share(*device, share))
                    .collect()
            })
            .collect();
        let mut invalid_devices: BTreeSet<u8> = outputs
            .shares
            .iter()
            .filter(|share| !valid_shares.iter().flatten().any(|valid| valid == *share))
            .map(|(device, _)| *device)
            .collect();

        let signers = BTreeSet::from_iter(valid_shares.iter().flatten().map(|(device, _)| *device));
        if !signers.is_empty()
            && valid_shares.iter().all(|shares| {
                signers
                    .iter()
                    .any(|signer| shares.iter().all(|(device, _)| device != signer))
            })
        {
            let devices = signers.iter().copied().collect();
            report.add_finding(
                evidence.slot,
                number,
                FindingKind::ConflictingVersions { devices },
            );
        }

        // Each disputed group has a faulty member. K-1 colluders outside it would make K faulty
        // devices. If no set explains the disputes, they may be forged, so every set is tried.
        let disputed_groups = (secret_target.as_ref()).map_or_else(Vec::new, |target| {
            target.list_disputed_groups(self.threshold)
        });
        let explains_disputes = |set: &DeviceSet| {
            (disputed_groups.iter()).all(|group| set.iter().any(|device| group.contains(device)))
        };
        let has_explanation = self.colluder_sets.iter().any(explains_disputes);
        (report.disputed_groups).extend(
            disputed_groups
                .iter()
                .map(|group| Vec::from_iter(group.iter())),
        );

        // An assembly that needs no colluder succeeds with every set, so it is not repeated.
        let (mut is_secret_public, mut is_signature_public) = (false, false);
        let (mut has_any_secret, mut has_any_signature, mut violation) = (false, false, None);
        let mut colluder_terms = Vec::new();
        for &set in &self.colluder_sets {
            let colluders: Vec<_> = self
                .keys
                .iter()
                .filter(|keys| set.contains(keys.device()))
                .collect();
            let vote_count = outputs.revokers.len()
                + set
                    .iter()
                    .filter(|device| !outputs.revokers.contains(device))
                    .count();
            let is_revoked = is_certified_revoked || vote_count >= self.update_quorum;
            let has_secret = is_secret_public
                || secret_target.as_ref().is_some_and(|target| {
                    if !set.is_empty() && has_explanation && !explains_disputes(&set) {
                        return false;
                    }
                    if !set.is_empty() && colluder_terms.is_empty() {
                        for keys in &self.keys {
                            let derived = target.derive_terms(keys).into_iter();
                            colluder_terms.extend(derived.map(|terms| (keys.device(), terms)));
                        }
                    }
                    let computed = colluder_terms
                        .iter()
                        .filter(|(device, _)| set.contains(*device));
                    let unlocked = outputs.locked.iter().filter(|_| is_revoked);
                    let terms: Vec<_> = computed
                        .map(|(device, terms)| (*device, terms))
                        .chain(outputs.released.iter().chain(unlocked).copied())
                        .collect();
                    let (is_assembled, culprits) = target.assemble_secret(self.threshold, &terms);
                    invalid_devices.extend(culprits.difference(set).iter());
                    is_assembled
                });
            let has_signature = is_signature_public
                || signature_targets
                    .iter()
                    .zip(&valid_shares)
                    .any(|(target, shares)| target.assemble_signature(shares, &colluders));
            if set.is_empty() {
                (is_secret_public, is_signature_public) = (has_secret, has_signature);
            }
            has_any_secret |= has_secret;
            has_any_signature |= has_signature;
            let colluders = set.iter().collect();
            if has_signature && has_secret {
                violation = Some(FindingKind::SignatureAndSecret { colluders });
                break;
            } else if has_signature && is_certified_revoked {
                violation.get_or_insert(FindingKind::RevokedSignature { colluders });
            } else if has_secret && !is_revoked {
                violation.get_or_insert(FindingKind::UnrevokedSecret { colluders });
            }
        }
        // One device's log never has K shares, but K-1 colluders complete its share.
        if violation.is_none() && is_certified_revoked {
            for &device in &signers {
                report.add_finding(evidence.slot, number, FindingKind::RevokedShare { device });
            }
        }
        // The node can hide the step's certificate from every voter. A vote without terms counts too.
        let has_pending_vote =
            |device: &u8| evidence.pending_revocations.contains(&(*device, number));
        if violation.is_none() && !is_certified_revoked && signers.iter().any(has_pending_vote) {
            report.undecided_commitments.insert((evidence.slot, number));
        }
        report.state_count += 1;
        report.full_secret_count += u64::from(has_any_secret);
        report.full_signature_count += u64::from(has_any_signature);
        let invalid_outputs = invalid_devices
            .into_iter()
            .map(|device| FindingKind::InvalidOutput { device });
        for kind in violation.into_iter().chain(invalid_outputs) {
            report.add_finding(evidence.slot, number, kind);
        }
    }
}

/// Returns the peer's highest commitment, if any of them can be the same transaction as ours. A
/// commitment has a `to_remote` output, or one whose script depends on the revocation basepoint.
fn find_mirrored_number(channel: &Channel) -> Option<u64> {
    let (local, remote) = (
        &channel.parameters().local_keys,
        &channel.parameters().remote_keys,
    );
    let is_mirrored = local.payment_basepoint.to_x_only() == remote.payment_basepoint.to_x_only()
        || local.revocation_basepoint == remote.revocation_basepoint;
    channel
        .next_remote_number
        .checked_sub(1)
        .filter(|_| is_mirrored)
}

fn get_number(output: &Output) -> u64 {
    let (Output::Released { number, .. }
    | Output::Locked { number, .. }
    | Output::Merged { number, .. }
    | Output::Signed { number, .. }) = output;
    *number
}

fn collect_outputs(evidence: &SlotEvidence, number: u64) -> StateOutputs<'_> {
    let mut collected = StateOutputs::default();
    for VoterOutputs {
        voter,
        outputs,
        watermarks,
    } in &evidence.voters
    {
        // A restart can move both watermarks over a commitment without a vote of either kind.
        let mut is_revoker = watermarks.is_some_and(|marks| {
            marks.revoked_count > number
                && marks
                    .sign_watermark
                    .is_none_or(|watermark| watermark > number)
        });
        for output in outputs.iter().filter(|output| get_number(output) == number) {
            match output {
                Output::Released { terms, .. } => collected.released.push((*voter, terms)),
                Output::Locked { terms, .. } => {
                    collected.locked.push((*voter, terms));
                    is_revoker = true;
                }
                // The watermarks show such a vote for as long as its step is pending.
                Output::Merged { terms, .. } => collected.locked.push((*voter, terms)),
                Output::Signed { share, .. } => collected.shares.push((*voter, *share)),
            }
        }
        if is_revoker {
            collected.revokers.insert(*voter);
        }
    }
    collected
}

/// Checks one device's outputs against its earlier ones and its watermarks. The terms of a merged
/// step count only below the certified `revoked_count`, because that step may be void.
fn check_order(
    evidence: &SlotEvidence,
    voter: &VoterOutputs,
    revoked_count: u64,
    report: &mut AuditReport,
) {
    let device = voter.voter;
    let (mut lowest_signed, mut highest_released) = (None::<u64>, None::<u64>);
    let mut base_nonce_shares = [None; 2];
    for output in &voter.outputs {
        let number = get_number(output);
        let mut kinds = Vec::new();
        let is_recorded = if let Output::Signed { share, .. } = output {
            report.signature_share_count += 1;
            if let Some(released_number) = highest_released.filter(|released| *released >= number) {
                kinds.push(FindingKind::SignatureAfterRelease {
                    device,
                    released_number,
                });
            }
            if *base_nonce_shares[(number % 2) as usize].get_or_insert(share) != share {
                kinds.push(FindingKind::BaseNonceReuse { device });
            }
            lowest_signed = Some(lowest_signed.map_or(number, |lowest| lowest.min(number)));
            voter.watermarks.is_none_or(|marks| {
                marks
                    .sign_watermark
                    .is_some_and(|watermark| watermark <= number)
            })
        } else {
            report.release_count += 1;
            if let Some(signed_number) = lowest_signed.filter(|signed| *signed <= number) {
                kinds.push(FindingKind::ReleaseAfterSignature {
                    device,
                    signed_number,
                });
            }
            let is_merged = matches!(output, Output::Merged { .. });
            let is_binding = !is_merged || number < revoked_count;
            highest_released = highest_released.max(is_binding.then_some(number));
            is_merged
                || voter
                    .watermarks
                    .is_none_or(|marks| marks.revoked_count > number)
        };
        if !is_recorded {
            kinds.push(FindingKind::UnrecordedOutput { device });
        }
        for kind in kinds {
            report.add_finding(evidence.slot, number, kind);
        }
    }
}

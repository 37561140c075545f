//! The audit of every term and close share that left a device, with the byzantine voters' keys.

use lnquorum_admin::audit::{AuditReport, Auditor, FindingKind, SlotEvidence, VoterOutputs};
use lnquorum_crypto::{LockedOutput, TermEntry, TermList, assemble_shared_secret};
use lnquorum_protocol::{
    CommitmentPoint, Operation, Output, Request, Response, Sharing, Slot, StepHeader, StepOutputs,
    VoterIndex,
};

use super::Checker;
use crate::{Property, Violation};

/// Something that left a device.
pub(super) enum CapturedOutput {
    Clear(Output),
    /// The outputs of a step that revokes commitment `number`.
    Locked {
        header: StepHeader,
        number: u64,
        locked: LockedOutput,
    },
}

impl Checker {
    /// The secret of a certified point must depend on a group key that the colluders lack.
    pub(super) fn check_point(&self, slot: Slot, point: &CommitmentPoint) -> Result<(), Violation> {
        let (devices, threshold) = (&self.keys.group_keys, self.keys.cluster.threshold());
        let is_genuine = match &point.sharing {
            Sharing::Weighted(list) => {
                list.compute_point(slot, point.number) == Ok(point.point)
                    && self.has_honest_term(slot, point, list)
            }
            Sharing::Shamir(_) => {
                let derive_share = |keys| point.derive_terms(keys, slot);
                let shares: Vec<_> = devices.iter().map(derive_share).collect();
                assemble_shared_secret(threshold, &point.point, (0..).zip(&shares)).is_some()
            }
        };
        Property::P2.require(
            is_genuine,
            format_args!(
                "a forged point {} of slot {slot} is certified",
                point.number
            ),
        )
    }

    /// Tells whether `list` has the true term point of a group without a colluder.
    fn has_honest_term(&self, slot: Slot, point: &CommitmentPoint, list: &TermList) -> bool {
        let (threshold, colluders) = (self.keys.cluster.threshold(), self.list_colluders());
        let entries = list.decompress_entries().unwrap_or_default();
        self.keys.group_keys.iter().any(|keys| {
            let terms = point.derive_terms(keys, slot);
            let mut groups = threshold.iter_device_groups(keys.device()).zip(&terms.0);
            groups.any(|((index, group), term)| {
                !colluders
                    .iter()
                    .any(|colluder| group.contains(colluder.index))
                    && matches!(entries.get(index), Some(TermEntry::Point(listed))
                        if listed.matches_secret(term))
            })
        })
    }

    pub(super) fn capture_output(
        &mut self,
        voter: VoterIndex,
        request: &Request,
        response: &Response,
    ) -> Result<(), Violation> {
        let (slot, output) = match (request, response) {
            (&Request::GetTerms { slot, number }, Response::Terms(terms)) => (
                slot,
                CapturedOutput::Clear(Output::Released {
                    number,
                    terms: terms.clone(),
                }),
            ),
            (Request::SignClose(certificate), &Response::CloseShare(share)) => {
                let id = certificate.commitment.compute_id();
                let history = self.slots.entry(id.slot).or_default();
                if !history.signed_commitments.contains(&certificate.commitment) {
                    history
                        .signed_commitments
                        .push(certificate.commitment.clone());
                }
                let sessions = &mut history.base_sessions;
                let first = *sessions[(id.number % 2) as usize].get_or_insert(id);
                Property::BaseNonce.require(
                    first == id,
                    format_args!(
                        "one base nonce of slot {} signed commitments {} and {}",
                        id.slot, first.number, id.number
                    ),
                )?;
                (
                    id.slot,
                    CapturedOutput::Clear(Output::Signed {
                        number: id.number,
                        share,
                    }),
                )
            }
            (Request::Propose { step, .. }, Response::StepVote(vote)) => {
                let revoked_number =
                    step.step
                        .operations
                        .iter()
                        .find_map(|operation| match operation {
                            Operation::RevokeLocal { number, .. } => Some(*number),
                            _ => None,
                        });
                let (Some(number), Some(locked)) = (revoked_number, vote.outputs.clone()) else {
                    return Ok(());
                };
                let header = step.step.header;
                (
                    header.slot,
                    CapturedOutput::Locked {
                        header,
                        number,
                        locked,
                    },
                )
            }
            _ => return Ok(()),
        };
        self.slots
            .entry(slot)
            .or_default()
            .outputs
            .entry(voter)
            .or_default()
            .push(output);
        Ok(())
    }

    /// Tries to assemble each secret and signature. Returns what the run exercised, and the result.
    pub fn audit_outputs(&self) -> ([(&'static str, u64); 8], Result<(), Violation>) {
        let byzantine_voter_keys = self
            .byzantine_voters
            .iter()
            .filter_map(|byzantine_voter| byzantine_voter.group_keys.clone());
        let auditor =
            Auditor::new(&self.keys.cluster).with_colluders(byzantine_voter_keys.collect());
        let (mut report, mut unlocked_count, mut locked_count) = (AuditReport::default(), 0, 0);
        for (&slot, history) in &self.slots {
            let mut voters = Vec::new();
            for (&voter, captured) in &history.outputs {
                let mut outputs = Vec::new();
                for output in captured {
                    match output {
                        CapturedOutput::Clear(output) => outputs.push(output.clone()),
                        CapturedOutput::Locked {
                            header,
                            number,
                            locked,
                        } => {
                            let unlocked = self.unlock_output(voter, header, locked);
                            *if unlocked.is_some() {
                                &mut unlocked_count
                            } else {
                                &mut locked_count
                            } += 1;
                            let terms = unlocked.and_then(|outputs| outputs.terms);
                            outputs.extend(terms.map(|terms| Output::Released {
                                number: *number,
                                terms,
                            }));
                        }
                    }
                }
                voters.push(VoterOutputs {
                    voter,
                    outputs,
                    watermarks: None,
                });
            }
            let mut evidence = SlotEvidence {
                slot,
                states: history
                    .certified
                    .iter()
                    .map(|(_, state)| state.clone())
                    .collect(),
                commitments: history.signed_commitments.clone(),
                voters,
                pending_revocations: Vec::new(),
            };
            (evidence.states.iter_mut())
                .for_each(|state| self.keys.cluster.resolve_sharings(state));
            report = report.merge_report(auditor.audit_slot(&evidence));
        }
        let step_count = self
            .slots
            .values()
            .map(|history| history.certified.len() as u64)
            .sum();
        let states = self.slots.values().flat_map(|history| &history.certified);
        let (shamir, weighted): (Vec<_>, Vec<_>) = states
            .filter_map(|(_, state)| state.get_point(state.revoked_count.checked_sub(1)?))
            .partition(|point| matches!(point.sharing, Sharing::Shamir(_)));
        let counts = [
            (
                "steps/last revoked secret is weighted",
                weighted.len() as u64,
            ),
            (
                "steps/last revoked secret is Shamir-shared",
                shamir.len() as u64,
            ),
            ("steps/certified", step_count),
            (
                "steps/voted for and never certified",
                self.ballots.len() as u64 - step_count,
            ),
            ("audit/secrets assembled", report.full_secret_count),
            ("audit/signatures assembled", report.full_signature_count),
            ("audit/vote-locked outputs opened", unlocked_count),
            ("audit/vote-locked outputs that stayed locked", locked_count),
        ];
        let violation = report.findings.iter().find_map(|finding| {
            let property = self.find_violated_property(&finding.kind)?;
            Some(property.build_violation(format_args!("{finding:?}")))
        });
        (counts, violation.map_or(Ok(()), Err))
    }

    fn find_violated_property(&self, kind: &FindingKind) -> Option<Property> {
        match kind {
            // A device that lost its disk counts as compromised, and may contradict itself.
            FindingKind::ReleaseAfterSignature { device, .. }
            | FindingKind::SignatureAfterRelease { device, .. }
            | FindingKind::RevokedShare { device }
                if self.unreliable_voters.contains(device) =>
            {
                None
            }
            FindingKind::UnrevokedSecret { .. } => Some(Property::P2),
            FindingKind::BaseNonceReuse { .. } => Some(Property::BaseNonce),
            _ => Some(Property::P1),
        }
    }

    /// Opens a device's outputs with all masks that crossed the wire, and those of the colluders.
    fn unlock_output(
        &self,
        device: VoterIndex,
        header: &StepHeader,
        locked: &LockedOutput,
    ) -> Option<StepOutputs> {
        let cluster = &self.keys.cluster;
        let digest = cluster.hash_statement(header);
        let mut votes = self.ballots.get(&digest)?.clone();
        votes.extend(
            self.list_colluders()
                .iter()
                .map(|colluder| (colluder.index, colluder.vote_on_step(*header))),
        );
        let masks = votes.iter().map(|(voter, vote)| (*voter, &vote.masks));
        // With every mask that exists, whatever the quorum: only the cipher decides.
        let opened = locked.open(&digest, device, 1, masks).ok()?;
        borsh::from_slice(&opened.payload).ok()
    }
}

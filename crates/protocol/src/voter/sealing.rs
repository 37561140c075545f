//! A voter's part in a rotation: its seal, and the end of its votes under the old roster.

use lnquorum_crypto::hash_tagged;

use super::Voter;
use super::administration::Role;
use super::records::RecordKey;
use super::slot_record::VoterSlot;
use crate::ledger::LedgerView;
use crate::{
    Operation, Refusal, Request, Seal, SealError, Slot, SlotSeal, SlotStage, SlotState,
    UnfundedSeal,
};

impl Voter {
    /// Summarizes the records of a voter that serves no request and has archived no resolved state.
    pub fn build_seal(&self, resolved_slots: &[Slot]) -> Result<Seal, SealError> {
        let _held_states = (self.restore_idle_states()).map_err(|_| SealError::LostState)?;
        let records = self.records.lock();
        if records.has_lost_state {
            return Err(SealError::LostState);
        }
        if records.administration.freeze.is_some() {
            return Err(SealError::Frozen);
        }
        let settings = records.administration.get_current_settings();
        let slots = records.slots.iter().map(|(&slot, record)| {
            let (certified, votes) = (record.certified.as_ref(), &record.votes);
            let revoked_count = certified.map_or(0, |certified| certified.state.revoked_count);
            let stage = match certified.map(|certified| &certified.state) {
                Some(state)
                    if state.is_unopened(&settings.limits)
                        && self.can_drop_opening_steps(record) =>
                {
                    SlotStage::Unopened
                }
                Some(state)
                    if state.is_table(&settings.limits)
                        && !iter_pending_operations(record)
                            .any(|operation| matches!(operation, Operation::Open(_))) =>
                {
                    SlotStage::Table {
                        step_count: record.count_steps(),
                    }
                }
                _ => SlotStage::Active,
            };
            let seal = SlotSeal {
                state: certified.map(|certified| {
                    let targets = certified.state.list_carry_targets();
                    (certified.certificate.header.state, targets)
                }),
                has_pending_step: false,
                is_in_ballot: votes.get_ballots().is_some(),
                sign_watermark: votes.sign_watermark.map(|number| number.max(revoked_count)),
                stage,
            };
            (slot, seal)
        });
        let mut seal = Seal {
            epoch: records.epoch.as_ref().map(|signed| signed.epoch),
            settings_digest: hash_tagged("lnquorum/sealed-settings/v1", &*settings),
            slots: slots.collect(),
        };
        drop(records);
        for (&slot, slot_seal) in &mut seal.slots {
            slot_seal.has_pending_step = self.has_certifiable_step(slot);
        }
        for slot in resolved_slots {
            seal.slots.entry(*slot).or_default().stage = SlotStage::Resolved;
        }
        Ok(seal)
    }

    /// Lists the channels with unfinished votes or a close whose funding output `ledger` has never had.
    pub fn list_unfunded_slots(&self, ledger: &dyn LedgerView) -> Vec<Slot> {
        if ledger.get_height().is_none() {
            return Vec::new();
        }
        let is_unfunded = |record: &VoterSlot| {
            let (certified, votes) = (record.certified.as_ref(), &record.votes);
            let channel = certified.and_then(|certified| certified.state.channel.as_ref());
            (votes.sign_watermark.is_some()
                || votes.get_ballots().is_some()
                || iter_pending_operations(record).next().is_some())
                && channel.is_some_and(|channel| {
                    let outpoint = &channel.parameters().funding_outpoint;
                    let expected = channel.setup.context.build_funding_output();
                    (ledger.get_unspent_output(outpoint).require_known())
                        .is_ok_and(|found| found.is_none_or(|found| found.output != expected))
                        && !ledger.is_known_spent(outpoint)
                })
        };
        let records = self.records.lock();
        let unfunded = (records.slots.iter()).filter(|(_, record)| is_unfunded(record));
        unfunded.map(|(slot, _)| *slot).collect()
    }

    /// Adds the result of [`Self::list_unfunded_slots`] to that of [`Self::build_seal`].
    pub fn mark_unfunded_slots(&self, seal: &mut Seal, unfunded_slots: &[Slot]) {
        let records = self.records.lock();
        for slot in unfunded_slots {
            if let Some((record, seal)) = records.slots.get(slot).zip(seal.slots.get_mut(slot))
                && let Some(certified) = &record.certified
                && matches!(seal.stage, SlotStage::Active | SlotStage::Unopened)
            {
                // Only a merged step revokes a commitment that no certified step has replaced.
                let next_number = certified.state.get_next_local_number();
                let has_merged_step = iter_pending_operations(record).any(|operation| {
                    matches!(operation, Operation::RevokeLocal { number, .. } if number.saturating_add(1) >= next_number)
                });
                seal.stage = SlotStage::Unfunded(Box::new(UnfundedSeal {
                    is_unopened: seal.stage == SlotStage::Unopened,
                    newest_number: next_number.checked_sub(1),
                    revoked_count: record.votes.revoked_count,
                    has_merged_step,
                    close_certificates: record.votes.close_certificates.clone(),
                }));
            }
        }
    }

    /// Tells whether no funds would depend on a hidden certificate of a step in `record`.
    ///
    /// K devices with a hidden commitment 0 can sign its funding. Only without witnesses do they include an
    /// honest one that continues, because there a replaced voter counts as compromised.
    fn can_drop_opening_steps(&self, record: &VoterSlot) -> bool {
        let has_witnesses = self.cluster.voters().len() > self.cluster.threshold().n().into();
        let holds_commitment = (record.certified.as_ref())
            .is_some_and(|certified| certified.state.get_next_local_number() > 0);
        if !holds_commitment {
            // No close could end this step, and only a later commitment of the peer has an HTLC.
            return !has_witnesses
                && !iter_pending_operations(record).any(|operation| {
                    matches!(operation, Operation::SignRemote { number: 1.., .. })
                });
        }
        iter_pending_operations(record).all(|operation| {
            matches!(
                operation,
                Operation::Open(_)
                    | Operation::SignRemote { number: 0, .. }
                    | Operation::StoreLocalCommitment { number: 0, .. }
                    | Operation::Ready { .. }
                    | Operation::RaiseOfferIdFloor(_)
                    | Operation::BeginShutdown
                    | Operation::AttachChecks(_)
            )
        })
    }

    /// Tells whether `slot` has a pending step or a proposal that may have a certificate. A step with
    /// an invalid signature of the peer has none, and any peer can leave one on its channel.
    fn has_certifiable_step(&self, slot: Slot) -> bool {
        let (pending, proposal, certified) = {
            let record = &self.records.lock().slots[&slot];
            (
                record.votes.pending.clone(),
                record.get_proposal().cloned(),
                record.certified.clone(),
            )
        };
        (pending.iter().map(|signed| &signed.step))
            .chain(proposal.as_ref().map(|proposal| &proposal.step))
            .any(|step| !self.has_invalid_peer_signature(step, certified.as_deref()))
    }

    /// Makes this voter refuse the node, and every vote on a close. It still signs claims and
    /// certified closes, and serves a recovery.
    pub fn stop_voting(&mut self) {
        self.is_sealed = true;
    }

    pub(super) fn check_unsealed(&self, request: &Request) -> Result<(), Refusal> {
        let is_close_vote = matches!(
            request,
            Request::VoteClose(_)
                | Request::RecordClose(_)
                | Request::EnterBallot { .. }
                | Request::PrepareBallot { .. }
                | Request::CommitBallot(_)
        );
        if self.is_sealed && (is_close_vote || Role::get_required(request) == Role::Node) {
            return Err(Refusal::Frozen);
        }
        Ok(())
    }

    /// The next roster may void a table's later certificate, so a sealed voter takes none.
    pub(super) fn check_table_unsealed(&self, state: &SlotState) -> Result<(), Refusal> {
        if self.is_sealed && state.is_table(&self.get_settings().limits) {
            return Err(Refusal::Frozen);
        }
        Ok(())
    }

    /// Prepares the records for the next roster, once the rotation is decided. It drops the pending
    /// steps and proposals, which the seals show to have no quorum, and the output log, whose terms
    /// are secrets of the old keys. The watermarks, ballots and base nonce sessions stay. No state may be evicted.
    pub fn discard_old_votes(&self) {
        // The next roster cannot replay the stored steps.
        self.checkpoint_states();
        let records = &mut *self.records.lock();
        for (&slot, record) in &mut records.slots {
            if record.get_proposal().is_some() {
                record.promise = None;
                records.dirty_keys.insert(RecordKey::Promise(slot));
            }
            if record.votes.pending.is_empty() && record.votes.outputs.is_empty() {
                continue;
            }
            record.votes.pending.clear();
            record.votes.outputs.clear();
            record.reconcile_votes();
            // The stored checkpoint can have earlier outputs, so it is replaced too.
            records.dirty_keys.insert(match record.certified {
                Some(_) => RecordKey::Certified(slot),
                None => RecordKey::Votes(slot),
            });
        }
    }
}

/// Yields the operations of the pending steps and the proposal in `record`.
fn iter_pending_operations(record: &VoterSlot) -> impl Iterator<Item = &Operation> {
    (record.votes.pending.iter().map(|signed| &signed.step))
        .chain(record.get_proposal().map(|proposal| &proposal.step))
        .flat_map(|step| &step.operations)
}

//! The evidence of passed sign checks, kept for a node process that lacks its own copy.
//!
//! A sign check can turn false before the peer's revocation is stored. An [`OfferStatement`] never
//! expires, so returning it again gives the node nothing that it could not have kept.

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::{RecordKey, Records, StoredRecord};
use super::slot_record::VoterSlot;
use super::{Reply, Voter};
use crate::{CertifiedState, OfferStatement, Refusal, Response, Slot, Vote};

/// The first record format with [`StoredRecord::Offers`].
const FIRST_OFFER_FORMAT: u8 = 5;

/// What a voter has on one version of the peer's commitment.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OfferRecord {
    statement: OfferStatement,
    evidence: OfferEvidence,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum OfferEvidence {
    /// The commitment has passed this device's sign checks.
    OwnCheck,
    /// The verified signatures of K devices on the statement.
    Votes(Vec<Vote>),
    /// The step was stored in this record format, which kept no evidence.
    EarlierFormat(u8),
}

impl Records {
    fn find_offer_evidence(&self, statement: &OfferStatement) -> Option<&OfferEvidence> {
        let mut offers = self.offers.get(&statement.slot)?.iter();
        Some(&offers.find(|offer| offer.statement == *statement)?.evidence)
    }

    /// Returns the format of [`OfferEvidence::EarlierFormat`], if that is all that `statement` has.
    pub(super) fn find_earlier_format(&self, statement: &OfferStatement) -> Option<u8> {
        match self.find_offer_evidence(statement)? {
            &OfferEvidence::EarlierFormat(format) => Some(format),
            OfferEvidence::OwnCheck | OfferEvidence::Votes(_) => None,
        }
    }

    /// Tells whether this device, or K devices, have signed `statement`.
    pub(super) fn has_passed_checks(&self, statement: &OfferStatement) -> bool {
        matches!(
            self.find_offer_evidence(statement),
            Some(OfferEvidence::OwnCheck | OfferEvidence::Votes(_))
        )
    }

    /// Notes the certified and pending steps of `stored`, if its `format` kept no evidence.
    pub(super) fn register_earlier_steps(&mut self, stored: &StoredRecord, format: u8) {
        if format >= FIRST_OFFER_FORMAT {
            return;
        }
        let (certified, votes) = stored.clone().into_slot_parts();
        let certified =
            certified.filter(|certified| certified.state.build_offer_statement().is_some());
        let header = match stored {
            StoredRecord::Step(step) => Some(step.certificate.header),
            _ => certified.map(|certified| certified.certificate.header),
        };
        let pending = votes.iter().flat_map(|votes| &votes.pending);
        let headers = pending.map(|signed| signed.step.header).chain(header);
        (self.earlier_formats).extend(headers.map(|header| (header.state, format)));
    }

    /// Stores [`OfferEvidence::EarlierFormat`] if [`Self::register_earlier_steps`] has noted the step
    /// of `certified`. That record outlasts later steps and restarts.
    pub(super) fn record_earlier_offer(&mut self, certified: &CertifiedState) {
        if let Some(format) = self
            .earlier_formats
            .remove(&certified.certificate.header.state)
            && let Some(statement) = certified.state.build_offer_statement()
            && self.find_offer_evidence(&statement).is_none()
        {
            self.insert_offer(statement, OfferEvidence::EarlierFormat(format));
        }
    }

    /// Stores `evidence`, unless `statement` has K votes already. A slot has at most two records:
    /// one for its certified state, and one for a pending step that signs the next commitment.
    pub(super) fn insert_offer(&mut self, statement: OfferStatement, evidence: OfferEvidence) {
        let known = self.find_offer_evidence(&statement);
        if known == Some(&evidence) || matches!(known, Some(OfferEvidence::Votes(_))) {
            return;
        }
        let offers = self.offers.entry(statement.slot).or_default();
        offers.retain(|offer| offer.statement.number.abs_diff(statement.number) == 1);
        offers.push(OfferRecord {
            statement,
            evidence,
        });
        self.dirty_keys.insert(RecordKey::Offers(statement.slot));
        self.prune_offers(statement.slot);
    }

    /// Drops the records of the commitments that the peer has acknowledged in the certified state of
    /// `slot`. To save a write, the stored value stays until the slot's next record replaces it.
    pub(super) fn prune_offers(&mut self, slot: Slot) {
        let find_history_count = |record: &VoterSlot| match &record.certified {
            Some(certified) => Some(certified.state.channel.as_ref()?.history.count),
            None => Some(record.get_idle_channel()?.history_count),
        };
        if let Some(offers) = self.offers.get_mut(&slot)
            && let Some(history_count) = self
                .slots
                .get(&slot)
                .and_then(|record| find_history_count(record))
        {
            offers.retain(|offer| offer.statement.number > history_count);
            if offers.is_empty() {
                self.offers.remove(&slot);
            }
        }
    }
}

impl Voter {
    pub(super) fn record_offer_statements(
        &self,
        statement: OfferStatement,
        votes: &[Vote],
    ) -> Result<Response, Refusal> {
        statement.verify(&self.cluster, votes)?;
        (self.records.lock()).insert_offer(statement, OfferEvidence::Votes(votes.to_vec()));
        Ok(Response::Recorded)
    }

    /// Returns the stored signatures on `statement`, without repeating any sign check.
    pub(super) fn read_offer_statements(&self, statement: &OfferStatement) -> Reply {
        let evidence = self.records.lock().find_offer_evidence(statement).cloned();
        match evidence {
            Some(OfferEvidence::Votes(votes)) => Response::OfferStatements(votes).into(),
            Some(OfferEvidence::OwnCheck) => {
                Reply::from_vote(self.cluster.hash_statement(statement), |vote| {
                    Response::OfferStatements(vec![vote])
                })
            }
            Some(OfferEvidence::EarlierFormat(_)) | None => {
                Response::OfferStatements(Vec::new()).into()
            }
        }
    }
}

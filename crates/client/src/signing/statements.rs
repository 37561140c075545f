//! The devices' statements that newly offered HTLCs have passed the sign checks.

use std::sync::Arc;

use lnquorum_crypto::{CryptoError, DeviceSet, PublicNonce};
use lnquorum_protocol::{CertifiedState, OfferStatement, Operation, Vote};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::signing::outputs::CommitmentSubject;
use crate::signing::session::SessionError;
use crate::slots::{CheckedOffer, SlotEntry};

impl Client {
    /// Verifies and keeps the `votes` of `signers` on `statement`, one for each in index order.
    /// Without them the peer's revocation could not be stored, so the session fails.
    pub(crate) fn record_statements(
        &self,
        statement: Option<OfferStatement>,
        signers: DeviceSet,
        votes: Vec<Option<Vote>>,
    ) -> Result<(), SessionError> {
        let Some(statement) = statement else {
            return Ok(());
        };
        let (cluster, slot) = (self.cluster(), statement.slot);
        let digest = cluster.hash_statement(&statement);
        let votes = signers.iter().zip(votes).filter_map(|(device, vote)| {
            vote.filter(|vote| vote.voter == device && cluster.verify_vote(&digest, vote).is_ok())
        });
        let votes = Arc::new(Vec::from_iter(votes));
        let culprits = signers.difference(votes.iter().map(|vote| vote.voter).collect());
        if culprits.is_empty() {
            let entry = self.shared.slots.get_or_insert_entry(slot);
            entry.data.lock().checked_offer = Some(CheckedOffer { statement, votes });
            self.schedule_checkpoint(slot);
        } else if (self.get_state(slot))
            .is_some_and(|state| state.build_offer_statement() == Some(statement))
        {
            // After a later step an honest device has nothing to state.
            return Err(SessionError::Shares(CryptoError::InvalidShares {
                culprits,
            }));
        }
        Ok(())
    }

    /// Returns the statements that voters require for `operations` on `parent`. If a restart has
    /// lost them, the peer's newest commitment is signed again.
    pub(crate) async fn obtain_statements(
        &self,
        entry: &SlotEntry,
        parent: Option<&CertifiedState>,
        operations: &[Operation],
    ) -> Result<Arc<Vec<Vote>>> {
        let next_point = operations.iter().find_map(|operation| match operation {
            Operation::StoreRemoteSecret { next_point, .. } => Some(*next_point),
            _ => None,
        });
        let Some((point, CertifiedState { state, .. })) = next_point.zip(parent) else {
            return Ok(Arc::default());
        };
        let Some(statement) = state.build_offer_statement() else {
            return Ok(Arc::default());
        };
        let find_votes = || {
            let offer = entry.data.lock().checked_offer.clone()?;
            (offer.statement == statement).then_some(offer.votes)
        };
        if let Some(votes) = find_votes() {
            return Ok(votes);
        }
        // The signature is discarded, so any nonce serves.
        let commitment = CommitmentSubject::new(state.clone(), PublicNonce([point; 2]))?;
        self.sign_commitment(&commitment, None).await?;
        find_votes().ok_or(ClientError::Superseded)
    }
}

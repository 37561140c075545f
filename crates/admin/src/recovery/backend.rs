//! The resolver's backend without a close quorum: the plan replaces the close votes.

use std::sync::Arc;

use async_trait::async_trait;
use bitcoin::Transaction;
use lnquorum_client::{Client, ClosedRecords, SignedClose};
use lnquorum_onchain::{Backend, ChannelRecord, OnChainError};
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse};
use lnquorum_protocol::spend::SpendRequest;
use lnquorum_protocol::{
    CloseAuthority, CloseCertificate, Cluster, Limits, LocalCommitment, Slot, VoterIndex,
};

use super::DeviceLimits;

pub(super) struct RecoveryBackend {
    pub client: Client,
    pub limits: DeviceLimits,
    /// The commitments of the approved plan, in slot order.
    pub commitments: Vec<LocalCommitment>,
}

impl RecoveryBackend {
    fn build_certificate(&self, slot: Slot) -> Option<Arc<CloseCertificate>> {
        let index = (self
            .commitments
            .binary_search_by_key(&slot, |planned| planned.slot))
        .ok()?;
        Some(Arc::new(CloseCertificate {
            commitment: self.commitments[index].clone(),
            authority: CloseAuthority::Recovery,
        }))
    }

    fn get_device_count(&self) -> usize {
        self.client.cluster().threshold().k().into()
    }
}

#[async_trait]
impl Backend for RecoveryBackend {
    fn get_cluster(&self) -> &Cluster {
        self.client.cluster()
    }

    fn get_limits(&self) -> Limits {
        self.limits.get_limits()
    }

    async fn sign_spend(&self, request: SpendRequest) -> Result<Transaction, OnChainError> {
        Ok(self.client.sign_spend(request).await?)
    }

    async fn force_close(&self, slot: Slot) -> Result<SignedClose, OnChainError> {
        let certificate = self.build_certificate(slot).ok_or_else(|| {
            OnChainError::Refused(format!(
                "slot {slot} must be closed, but no approved plan names it"
            ))
        })?;
        Ok(self.client.sign_close(certificate).await?)
    }

    async fn read_record(&self, slot: Slot) -> Result<ChannelRecord, OnChainError> {
        let record = self
            .client
            .read_record_from(slot, self.get_device_count())
            .await?;
        ChannelRecord::from_slot_record(record).ok_or_else(|| {
            OnChainError::Unavailable(format!("no device reported a state of slot {slot}"))
        })
    }

    /// Frozen devices vote on no step and sign no end of a budget, and one of them is in any update quorum.
    async fn record_close(&self, slot: Slot) -> Result<ClosedRecords, OnChainError> {
        let record = (self.client.read_record_from(slot, self.get_device_count())).await?;
        let mut incoming_states = self.client.list_states();
        incoming_states.retain(|state| {
            (state.budgets.iter()).any(|budget| budget.get_paid_slot(state.slot) == Some(slot))
        });
        Ok(ClosedRecords {
            record,
            incoming_states,
        })
    }

    async fn list_reserve_outputs(
        &self,
        voter: VoterIndex,
    ) -> Vec<lnquorum_protocol::spend::WalletInput> {
        self.client.list_reserve_outputs(voter).await
    }

    async fn request_history(
        &self,
        voter: VoterIndex,
        request: HistoryRequest,
    ) -> Result<HistoryResponse, OnChainError> {
        self.client.request_history(voter, request).await
    }
}

//! The calls. Each locks its slot, finishes the slot's pending steps, and submits only what the
//! certified state lacks, which makes it idempotent.

mod closing;
mod commitments;
mod opening;
mod routes;

use std::collections::HashMap;
use std::sync::Arc;

use lnquorum_chain::Follower;
use lnquorum_client::{CertifiedStep, Client, ClosingNonce, StepRequest};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{Channel, Operation, Slot, SlotState};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedMutexGuard};
use tonic::{Request, Response, Status};

use crate::error::{CallError, CallResult};
use crate::format::format_channel;
use crate::proto::{self, signer_server::Signer};

pub(crate) struct Service {
    client: Client,
    follower: Follower,
    /// One lock for each slot, around its closee nonce.
    slots: Mutex<HashMap<Slot, Arc<tokio::sync::Mutex<Option<ClosingNonce>>>>>,
    /// The slots without a channel, by the `request_id` that reserved them.
    reservations: Mutex<HashMap<Vec<u8>, Arc<OnceCell<Slot>>>>,
}

/// Exclusive access to one slot, with no step pending.
struct LockedSlot<'a> {
    client: &'a Client,
    state: Arc<SlotState>,
    closing_nonce: OwnedMutexGuard<Option<ClosingNonce>>,
}

impl Service {
    pub async fn start(client: Client, follower: Follower) -> Self {
        client.wait_until_recovered().await;
        for channel in client
            .list_states()
            .iter()
            .filter_map(|state| state.channel.as_ref())
        {
            follower.watch_outpoint(channel.parameters().funding_outpoint);
        }
        Self {
            client,
            follower,
            slots: Mutex::default(),
            reservations: Mutex::default(),
        }
    }

    async fn lock_slot(&self, slot: Slot) -> CallResult<LockedSlot<'_>> {
        self.client
            .get_state(slot)
            .ok_or_else(|| CallError::from_argument(format!("slot {slot} is not reserved")))?;
        let lock = self.slots.lock().entry(slot).or_default().clone();
        let closing_nonce = lock.lock_owned().await;
        let state = self.client.resume_slot(slot).await?.state;
        Ok(LockedSlot {
            client: &self.client,
            state,
            closing_nonce,
        })
    }

    async fn get_info(&self, _: proto::GetInfoRequest) -> CallResult<proto::Info> {
        let cluster = self.client.cluster();
        Ok(proto::Info {
            cluster_id: cluster.id().into(),
            chain_hash: cluster.manifest().roster.chain_hash.into(),
            wallet_script: cluster.wallet_script().to_bytes(),
            confirmation_depth: self.client.get_settings().limits.confirmation_depth,
            is_available: self.client.is_available(),
        })
    }

    async fn get_channel(&self, request: proto::ChannelRequest) -> CallResult<proto::Channel> {
        self.lock_slot(request.slot).await?.describe_channel()
    }

    async fn list_channels(
        &self,
        _: proto::ListChannelsRequest,
    ) -> CallResult<proto::ListChannelsResponse> {
        let states = self.client.list_states();
        Ok(proto::ListChannelsResponse {
            slots: states
                .iter()
                .filter(|state| state.channel.is_some())
                .map(|state| state.slot)
                .collect(),
        })
    }
}

impl LockedSlot<'_> {
    fn get_channel(&self) -> CallResult<&Channel> {
        let slot = self.state.slot;
        self.state.channel.as_ref().ok_or_else(|| {
            CallError::from_argument(format!(
                "slot {slot} has no channel; call SetupChannel first"
            ))
        })
    }

    fn describe_channel(&self) -> CallResult<proto::Channel> {
        format_channel(&self.state, self.get_channel()?)
    }

    async fn submit_step(
        &mut self,
        operations: Vec<Operation>,
        peer_nonce: Option<PublicNonce>,
    ) -> CallResult<CertifiedStep> {
        let step = self
            .client
            .submit(StepRequest {
                slot: self.state.slot,
                operations,
                note: Vec::new(),
                peer_nonce,
            })
            .await?;
        self.state = step.state.clone();
        Ok(step)
    }
}

macro_rules! implement_signer {
    ($($call:ident($request:ident) -> $response:ident,)*) => {
        #[tonic::async_trait]
        impl Signer for Service {
            $(async fn $call(&self, request: Request<proto::$request>) -> Result<Response<proto::$response>, Status> {
                Service::$call(self, request.into_inner()).await.map(Response::new).map_err(|error| error.0)
            })*
        }
    };
}

implement_signer! {
    get_info(GetInfoRequest) -> Info,
    new_channel(NewChannelRequest) -> ChannelKeys,
    build_funding(BuildFundingRequest) -> FundingTransaction,
    setup_channel(SetupChannelRequest) -> Channel,
    sign_funding(SignFundingRequest) -> FundingTransaction,
    activate_channel(ActivateChannelRequest) -> Channel,
    sign_counterparty_commitment(SignCounterpartyCommitmentRequest) -> CommitmentSignatures,
    validate_counterparty_revocation(ValidateCounterpartyRevocationRequest) -> Channel,
    validate_holder_commitment(ValidateHolderCommitmentRequest) -> Channel,
    revoke_holder_commitment(RevokeHolderCommitmentRequest) -> Revocation,
    update_routes(UpdateRoutesRequest) -> Channel,
    update_payment(UpdatePaymentRequest) -> UpdatePaymentResponse,
    get_channel(ChannelRequest) -> Channel,
    list_channels(ListChannelsRequest) -> ListChannelsResponse,
    check_holder_secret(CheckHolderSecretRequest) -> CheckHolderSecretResponse,
    create_closing_nonce(ChannelRequest) -> ClosingNonce,
    sign_mutual_close(SignMutualCloseRequest) -> ClosingSignature,
    force_close(ChannelRequest) -> SignedTransaction,
}

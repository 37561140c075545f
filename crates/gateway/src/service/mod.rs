//! The calls. Each locks its slot, takes the slot's ownership, makes its checks, and submits
//! a step only if it is no replay.

mod cancellation;
mod channel;
mod circuits;
mod closing;
mod commitments;
mod events;
mod evidence;
mod limits;
mod opening;
mod payments;
mod peer_rules;
mod refusals;
mod replay;
mod resolver;
mod slot;
mod update;
mod wallet;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{Client, ClientError, PaymentReceiver};
use lnquorum_ledger::ChainTracker;
use lnquorum_onchain::{OnChain, OnChainConfig, OnChainEvent};
use lnquorum_protocol::Slot;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Request, Response, Status};

use self::events::EventLog;
use self::opening::Reservation;
pub(crate) use self::replay::list_local_updates;
use self::slot::SlotMemory;
use crate::EventStream;
use crate::error::{CallError, CallResult};
use crate::proto::{self, signer_server::Signer};

/// How long a call waits for [`Service::start`].
const START_TIMEOUT: Duration = Duration::from_millis(750);

pub(crate) struct Service {
    client: Client,
    chain_tracker: ChainTracker,
    pub(crate) onchain: OnChain,
    event_log: EventLog,
    /// Cancelled once the client has recovered, and the resolver has its states.
    started: CancellationToken,
    /// One lock for each slot.
    slots: Mutex<HashMap<Slot, Arc<tokio::sync::Mutex<SlotMemory>>>>,
    /// The slots without a channel, by the `request_id` that reserved them.
    reservations: Mutex<HashMap<Vec<u8>, Arc<Reservation>>>,
    receiver: Arc<PaymentReceiver>,
}

impl Service {
    /// Also returns the argument of [`Self::start`]. Until that returns, calls get `UNAVAILABLE`.
    pub fn new(
        client: Client,
        chain_tracker: ChainTracker,
    ) -> (Self, mpsc::Receiver<OnChainEvent>) {
        let config = OnChainConfig {
            reports_spends: true,
            ..OnChainConfig::for_node()
        };
        let (onchain, events) =
            OnChain::start(Arc::new(client.clone()), chain_tracker.clone(), config);
        let service = Self {
            event_log: EventLog::new(&client),
            receiver: Arc::new(PaymentReceiver::new(client.clone())),
            client,
            chain_tracker,
            onchain,
            started: CancellationToken::new(),
            slots: Mutex::default(),
            reservations: Mutex::default(),
        };
        (service, events)
    }

    /// Returns the task that owns the resolver, which stops when the handle is dropped.
    pub async fn start(&self, events: mpsc::Receiver<OnChainEvent>) -> AbortOnDropHandle<()> {
        self.client.wait_until_recovered().await;
        let task = self.supervise_resolver(events);
        self.started.cancel();
        task
    }

    /// Every call can be repeated, so it ends with `UNAVAILABLE` instead of waiting out a partition.
    async fn respond<T>(
        &self,
        call: impl Future<Output = CallResult<T>>,
    ) -> Result<Response<T>, Status> {
        self.wait_until_started().await?;
        let call = async { Ok(self.run_call(call).await) };
        let result = self.client.run_while_reachable(call).await;
        build_response(result.unwrap_or_else(|error| Err(error.into())))
    }

    async fn wait_until_started(&self) -> Result<(), Status> {
        (tokio::time::timeout(START_TIMEOUT, self.started.cancelled()).await).map_err(|_| {
            Status::unavailable("the gateway is waiting for the reports of a close quorum")
        })
    }

    /// A replaced gateway judges from a stale state, so it must not refuse for good.
    async fn run_call<T>(&self, call: impl Future<Output = CallResult<T>>) -> CallResult<T> {
        let result = tokio::select! {
            biased;
            () = self.client.wait_until_fenced() => Err(ClientError::Fenced.into()),
            result = call => result,
        };
        if let Err(CallError(status)) = &result
            && status.code() != Code::Unavailable
        {
            self.client.confirm_epoch().await?;
        }
        result
    }

    async fn get_info(&self, _: proto::GetInfoRequest) -> CallResult<proto::Info> {
        let (cluster, settings) = (self.client.cluster(), self.client.get_settings());
        Ok(proto::Info {
            cluster_id: cluster.id().into(),
            chain_hash: cluster.manifest().roster.chain_hash.into(),
            wallet_script: cluster.wallet_script().to_bytes(),
            confirmation_depth: settings.limits.confirmation_depth,
            is_available: self.client.is_available(),
            has_current_watchtower: self.client.check_watchtowers().is_ok(),
            settings_version: settings.version,
        })
    }

    async fn list_channels(
        &self,
        _: proto::ListChannelsRequest,
    ) -> CallResult<proto::ListChannelsResponse> {
        self.finish_setup_steps().await?;
        self.client.confirm_epoch().await?;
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

fn build_response<T>(result: CallResult<T>) -> Result<Response<T>, Status> {
    result.map(Response::new).map_err(|error| error.0)
}

macro_rules! implement_signer {
    ($($call:ident($request:ident) -> $response:ident,)*) => {
        #[tonic::async_trait]
        impl Signer for Service {
            $(async fn $call(&self, request: Request<proto::$request>) -> Result<Response<proto::$response>, Status> {
                self.respond(Service::$call(self, request.into_inner())).await
            })*

            type FollowEventsStream = EventStream;

            async fn follow_events(&self, request: Request<proto::FollowEventsRequest>) -> Result<Response<EventStream>, Status> {
                build_response(Service::follow_events(self, request.into_inner()))
            }

            // With a stored close certificate it needs only K devices, so it is never cut short.
            async fn force_close(&self, request: Request<proto::ChannelRequest>) -> Result<Response<proto::SignedTransaction>, Status> {
                self.wait_until_started().await?;
                build_response(self.run_call(Service::force_close(self, request.into_inner())).await)
            }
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
    update_channel(UpdateChannelRequest) -> UpdateChannelResponse,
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
    record_preimage(RecordPreimageRequest) -> RecordPreimageResponse,
    request_allowance(RequestAllowanceRequest) -> RequestAllowanceResponse,
    settle_payment(SettlePaymentRequest) -> SettlePaymentResponse,
    get_policy(GetPolicyRequest) -> Policy,
    list_outputs(ListOutputsRequest) -> ListOutputsResponse,
    withdraw(WithdrawRequest) -> WithdrawResponse,
    broadcast_funding(SignFundingRequest) -> BroadcastFundingResponse,
}

//! Makes whole gateway calls on a real client, and real voters with two channels.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use lnquorum_client::{Client, ClientOptions, MemoryLog, StepRequest};
use lnquorum_gateway::proto::signer_server::Signer;
use lnquorum_gateway::start_service;
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient, RpcError, RpcTransport};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Operation, Request as VoterRequest, Slot, VoterIndex, WatchtowerPass};
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::{ClusterKeys, InProcessCluster, VoterHost};
use prost::Message;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use tonic::{Code, Request, Status};

use crate::gateway_seeds::{GatewayRecording, record_gateway_state};

/// The index that logs its bytes as the step metadata of [`STEP_METADATA_SLOT`], which the next call decodes.
pub const STORE_STEP_METADATA: u8 = 0;
pub const FOLLOW_EVENTS: u8 = 1;
pub const STEP_METADATA_SLOT: Slot = 1;
/// In virtual time. A call can wait for blocks, which never come.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CALL_COUNT: usize = 4;

pub static RECORDING: LazyLock<GatewayRecording> = LazyLock::new(record_gateway_state);

thread_local! {
    /// The gateway of the last input, if none of its calls has had an effect. It is not dropped
    /// at exit, when tokio's own thread-local state is gone.
    static UNCHANGED_GATEWAY: RefCell<Option<ManuallyDrop<Gateway>>> =
        const { RefCell::new(None) };
}

/// The fuzzer's input. Each call is the index of a method, and then its request.
#[derive(Message)]
pub struct CallList {
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub calls: Vec<Vec<u8>>,
}

type CallFunction = Box<dyn for<'a> Fn(u8, &'a [u8]) -> BoxFuture<'a, CallResult>>;
type CallResult = Result<(), Status>;

struct Gateway {
    make_call: CallFunction,
    runtime: Runtime,
}

/// Serves the recorded ledger, and drops broadcasts so that no input changes it.
struct ReadOnlyLedger(Ledger);

/// Returns the first error, after all calls.
pub fn make_calls(bytes: &[u8]) -> CallResult {
    let calls = decode_message::<CallList>(bytes)?.calls;
    let gateway = UNCHANGED_GATEWAY
        .take()
        .map_or_else(Gateway::start, ManuallyDrop::into_inner);
    let results: Vec<_> = (calls.iter().take(MAX_CALL_COUNT))
        .filter_map(|call| call.split_first())
        .map(|(&index, bytes)| gateway.runtime.block_on((gateway.make_call)(index, bytes)))
        .collect();
    let has_no_effect = |result: &CallResult| {
        let code = result.as_ref().map_err(Status::code);
        matches!(code, Err(Code::InvalidArgument | Code::FailedPrecondition))
    };
    if results.iter().all(has_no_effect) {
        UNCHANGED_GATEWAY.set(Some(ManuallyDrop::new(gateway)));
    }
    results.into_iter().collect()
}

fn decode_message<T: Message + Default>(bytes: &[u8]) -> Result<T, Status> {
    T::decode(bytes).map_err(|error| Status::invalid_argument(error.to_string()))
}

impl Gateway {
    fn start() -> Self {
        let mut builder = Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        let make_call = runtime.block_on(async {
            let cluster = &RECORDING.cluster;
            let client = start_client(cluster).await;
            let rpc = RpcClient::with_transport(Arc::new(ReadOnlyLedger(cluster.ledger.clone())));
            let config = ChainTrackerConfig::for_accounts(client.cluster(), &Account::ALL);
            let chain_tracker = ChainTracker::start(rpc, config);
            chain_tracker.wait_until_synced().await;
            let service = Arc::new(start_service(client.clone(), chain_tracker).await);
            let make_call: CallFunction = Box::new(move |index, bytes| {
                let (service, client) = (service.clone(), client.clone());
                Box::pin(async move {
                    let call = dispatch_call(&service.0, &client, index, bytes);
                    let result = timeout(CALL_TIMEOUT, call).await;
                    result.map_err(|_| Status::deadline_exceeded("CALL_TIMEOUT has passed"))?
                })
            });
            make_call
        });
        Self { make_call, runtime }
    }
}

/// Starts a client with an empty log, on copies of the voters of `cluster`.
async fn start_client(cluster: &InProcessCluster) -> Client {
    let (keys, ledger) = (&cluster.keys, Arc::new(cluster.ledger.clone()));
    let options = ClientOptions {
        log: Some(Arc::new(MemoryLog::default())),
        ledger: ledger.clone(),
        rng_seed: [0; 32],
        start_time: Duration::from_secs(ClusterKeys::NOW_S),
        offload_computation: false,
        slot_pool_size: 1,
        nonce_pool_size: 8,
        ..ClientOptions::new(keys.cluster.clone(), keys.node.clone())
    };
    let client = Client::start(options).await.unwrap();
    for (voter, recorded) in (0 as VoterIndex..).zip(cluster.hosts.iter()) {
        let mut host = VoterHost::new(keys, voter, ledger.clone(), 1);
        host.disk = recorded.lock().disk.clone();
        host.reboot();
        let pass = WatchtowerPass {
            height: ledger.get_height(),
            completed_at_ms: ClusterKeys::NOW_S * 1000,
            failing_channel_count: 0,
        };
        let watchtower = keys.watchtower.public_identity();
        host.call(watchtower, VoterRequest::RecordWatchtowerPass(pass));
        let (mut link, sender) = (client.connect_voter(voter), keys.node.public_identity());
        tokio::spawn(async move {
            while let Some(batch) = link.requests.receive_batch().await {
                let serve = |(id, request)| Some((id, host.call(sender, request)?));
                (link.responses).deliver_batch(batch.into_iter().filter_map(serve).collect());
            }
        });
    }
    while !client.is_available() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    client
}

macro_rules! define_methods {
    ($($method:ident,)*) => {
        /// The unary methods, in the order of their indexes.
        #[allow(non_camel_case_types, reason = "the names of the methods of Signer")]
        #[derive(Clone, Copy)]
        pub enum Method {
            $($method,)*
        }

        async fn call_method(service: &impl Signer, index: u8, bytes: &[u8]) -> CallResult {
            $(if index == Method::$method.get_index() {
                return service.$method(Request::new(decode_message(bytes)?)).await.map(drop);
            })*
            Err(Status::invalid_argument(format!("no method has index {index}")))
        }
    };
}

define_methods! {
    get_info, new_channel, build_funding, setup_channel, sign_funding, activate_channel,
    update_channel, sign_counterparty_commitment, validate_counterparty_revocation,
    validate_holder_commitment, revoke_holder_commitment, update_routes, update_payment,
    get_channel, list_channels, check_holder_secret, create_closing_nonce, sign_mutual_close,
    force_close, record_preimage, request_allowance, get_policy, list_outputs, withdraw,
    broadcast_funding, settle_payment,
}

impl Method {
    pub fn get_index(self) -> u8 {
        FOLLOW_EVENTS + 1 + self as u8
    }
}

async fn dispatch_call(
    service: &impl Signer,
    client: &Client,
    index: u8,
    bytes: &[u8],
) -> CallResult {
    match index {
        STORE_STEP_METADATA => {
            let request = StepRequest {
                slot: STEP_METADATA_SLOT,
                operations: vec![Operation::RaiseOfferIdFloor(1)],
                step_metadata: bytes.into(),
                peer_nonce: None,
            };
            let result = client.submit(request).await;
            (result.map(drop)).map_err(|error| Status::aborted(error.to_string()))
        }
        FOLLOW_EVENTS => {
            let request = Request::new(decode_message(bytes)?);
            let mut events = Box::pin(service.follow_events(request).await?.into_inner());
            let _ = timeout(Duration::from_millis(1), events.next()).await;
            Ok(())
        }
        _ => call_method(service, index, bytes).await,
    }
}

impl RpcTransport for ReadOnlyLedger {
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(async move {
            let text = String::from_utf8_lossy(&request);
            if text.contains("sendrawtransaction") || text.contains("submitpackage") {
                return Err(RpcError::Unreachable("the ledger is read-only".into()));
            }
            Ok(self.0.serve_request(&request).await.unwrap())
        })
    }
}

impl std::fmt::Debug for ReadOnlyLedger {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ReadOnlyLedger")
    }
}

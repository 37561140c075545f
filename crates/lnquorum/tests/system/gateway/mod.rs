//! The gRPC gateway on a running cluster. Every call is made twice, to show that it is idempotent.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Transaction, consensus};
use lnquorum_channel::{attach_funding_signature, compute_payment_hash};
use lnquorum_client::Client;
use lnquorum_crypto::{PartialSignature, PublicNonce};
use lnquorum_gateway::proto::signer_client::SignerClient;
use lnquorum_gateway::proto::{self, route_change, update};
use lnquorum_gateway::{CREDENTIALS_DIRECTORY, Gateway, build_client_tls_config};
use lnquorum_protocol::{Operation, RemoteUpdate, SignatureProof, SlotState, Update};
use lnquorum_setup::{CoordinatorDirectory, Name};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, ReservedPort};
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::script::{ChannelOptions, CommitmentSignatures, Counterparty};
use tokio::net::TcpListener;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status};

use crate::command::EXECUTABLE;
use crate::node::monitoring::wait_for_sample;

const AMOUNT_MSAT: u64 = 5_000_000;
const INCOMING_EXPIRY: u32 = 400;
const PREIMAGE: [u8; 32] = [7; 32];

/// Calls until the result is not `UNAVAILABLE`.
macro_rules! call_until_final {
    ($fixture:expr, $method:ident, $request:expr) => {{
        let request = $request;
        let mut signer = $fixture.signer.clone();
        let mut result = signer.$method(request.clone()).await;
        for _ in 0..1200 {
            if !result
                .as_ref()
                .is_err_and(|status| status.code() == Code::Unavailable)
            {
                break;
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            result = signer.$method(request.clone()).await;
        }
        result.map(tonic::Response::into_inner)
    }};
}

/// Calls until the result is not `UNAVAILABLE`, then once more, and returns the second result.
macro_rules! call_twice {
    ($fixture:expr, $method:ident, $request:expr) => {{
        let request = $request;
        let first = call_until_final!($fixture, $method, request.clone());
        let second = $fixture.signer.clone().$method(request).await;
        assert_eq!(
            first.as_ref().err().map(Status::code),
            second.as_ref().err().map(Status::code)
        );
        second.map(tonic::Response::into_inner)
    }};
}

// Declared after the macro, which they use.
mod cancellation;
mod connections;
mod contract;
mod events;
mod fixture;
mod introspection;
mod one_call;
mod partitions;
mod replays;
mod resuming;
mod wallet;

use fixture::Fixture;

fn wrap_updates(kinds: Vec<update::Kind>) -> Vec<proto::Update> {
    kinds
        .into_iter()
        .map(|kind| proto::Update { kind: Some(kind) })
        .collect()
}

/// Returns the peer's offer of `amount_msat` on the hash of `preimage`, in both forms.
fn build_addition(amount_msat: u64, preimage: [u8; 32]) -> (RemoteUpdate, update::Kind) {
    build_expiring_addition(amount_msat, preimage, INCOMING_EXPIRY)
}

fn build_expiring_addition(
    amount_msat: u64,
    preimage: [u8; 32],
    cltv_expiry: u32,
) -> (RemoteUpdate, update::Kind) {
    let payment_hash = compute_payment_hash(&preimage);
    let update = Update::Add {
        amount_msat,
        payment_hash,
        cltv_expiry,
        funding: (),
    };
    let encoded = update::Kind::Add(proto::AddHtlc {
        amount_msat,
        payment_hash: payment_hash.into(),
        cltv_expiry,
        backing: None,
    });
    (update, encoded)
}

/// Commits an incoming HTLC of [`AMOUNT_MSAT`] on the hash of `preimage`.
async fn receive_htlc(fixture: &mut Fixture, preimage: [u8; 32]) {
    let (update, encoded) = build_addition(AMOUNT_MSAT, preimage);
    fixture.receive_update(update, encoded).await;
}

fn build_fulfillment(htlc_id: u64, preimage: [u8; 32]) -> update::Kind {
    let preimage = preimage.into();
    update::Kind::Fulfill(proto::FulfillHtlc { htlc_id, preimage })
}

#[track_caller]
fn assert_code<T: std::fmt::Debug>(result: Result<T, Status>, expected: Code) {
    let status = result.unwrap_err();
    assert_eq!(status.code(), expected, "{}", status.message());
}

fn build_proof(
    partial_signature: Vec<u8>,
    nonce: Vec<u8>,
    peer_nonce: PublicNonce,
) -> SignatureProof {
    let nonce = PublicNonce::from_bytes(&nonce.try_into().unwrap()).unwrap();
    SignatureProof {
        partial_signature: PartialSignature(partial_signature.try_into().unwrap()),
        nonce,
        peer_nonce,
    }
}

fn get_rule(status: &Status) -> &str {
    status
        .metadata()
        .get("lnquorum-rule")
        .unwrap()
        .to_str()
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_calls_forward_an_htlc_and_close_the_channel() {
    let (mut fixture, port) = (Fixture::start().await, ReservedPort::reserve().unwrap());
    (fixture.cluster)
        .edit_coordinator_config(Name::Node, |config| {
            config.metrics_listen = Some(port.address())
        })
        .unwrap();
    fixture.restart_gateway(true).await;
    fixture.open_channel().await;
    let (slot, payment_hash) = (fixture.slot, compute_payment_hash(&PREIMAGE));
    let build_add = |cltv_expiry, backing| {
        update::Kind::Add(proto::AddHtlc {
            amount_msat: AMOUNT_MSAT,
            payment_hash: payment_hash.into(),
            cltv_expiry,
            backing,
        })
    };
    let fulfill = build_fulfillment(0, PREIMAGE);

    receive_htlc(&mut fixture, PREIMAGE).await;
    let circuit = Some(proto::Route {
        slot,
        ticket: 5,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: 300,
    });
    let channel = fixture
        .change_circuit(route_change::Kind::RouteHtlc(proto::RouteHtlc {
            htlc_id: 0,
            route: circuit,
        }))
        .await;
    assert!(channel.htlcs[0].is_irrevocable && channel.htlcs[0].route == circuit);
    let refused = fixture
        .sign_commitment(vec![update::Kind::Fail(0)])
        .await
        .unwrap_err();
    assert_eq!(
        (refused.code(), get_rule(&refused)),
        (Code::FailedPrecondition, "fail_back")
    );

    fixture
        .send_update(build_add(
            300,
            Some(proto::Backing {
                ticket: 5,
                source_slot: slot,
                ..Default::default()
            }),
        ))
        .await;
    fixture
        .receive_update(
            Update::Fulfill {
                htlc_id: 0,
                preimage: PREIMAGE,
            },
            fulfill.clone(),
        )
        .await;
    fixture.send_update(fulfill).await;
    let channel = fixture
        .change_circuit(route_change::Kind::ForgetPreimage(proto::Resolution {
            id: 5,
            ..Default::default()
        }))
        .await;
    assert_eq!(
        (
            channel.htlcs.len(),
            channel.preimages.len(),
            channel.holder_revoked_count,
            channel.next_ticket
        ),
        (0, 0, 4, 6)
    );
    let series = r#"node_forwards_total{outcome="fulfilled",reason=""}"#;
    wait_for_sample(&port, series, 1).await;

    let peer_nonce = fixture.peer.generate_nonce().unwrap();
    let request = proto::SignMutualCloseRequest {
        slot,
        is_closer: true,
        counterparty_script: fixture.peer.build_payout_script().into_bytes(),
        fee_sat: 500,
        counterparty_nonce: peer_nonce.to_bytes().into(),
        ..Default::default()
    };
    let closing = call_twice!(fixture, sign_mutual_close, request).unwrap();
    let transaction: Transaction = consensus::deserialize(&closing.unsigned_transaction).unwrap();
    let state = fixture.read_state().await;
    let sighash = compute_funding_sighash(&state, &transaction);
    let signature = fixture
        .peer
        .complete_signature(
            &state,
            sighash,
            &build_proof(closing.partial_signature, closing.nonce, peer_nonce),
        )
        .unwrap();
    fixture
        .ledger
        .get_rpc()
        .send_transaction(&attach_funding_signature(&transaction, &signature))
        .await
        .unwrap();
    fixture.ledger.mine(1).await.unwrap();
    let balance = fixture
        .ledger
        .get_balance(fixture.observer.cluster().wallet_script())
        .await
        .unwrap();

    assert_eq!(
        balance.to_sat(),
        ChannelOptions::default().push_msat / 1000 - 500
    );
}

fn compute_funding_sighash(state: &SlotState, transaction: &Transaction) -> [u8; 32] {
    use bitcoin::sighash::{Prevouts, SighashCache, TapSighashType};
    let funding_output = state
        .get_channel()
        .unwrap()
        .setup
        .context
        .build_funding_output();
    let sighash = SighashCache::new(transaction).taproot_key_spend_signature_hash(
        0,
        &Prevouts::All(&[funding_output]),
        TapSighashType::Default,
    );
    sighash.unwrap().to_byte_array()
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_refuses_anonymous_and_malformed_calls() {
    let mut fixture = Fixture::start().await;
    call_twice!(fixture, get_info, proto::GetInfoRequest {}).unwrap();
    let authority = std::fs::read(
        fixture
            .cluster
            .get_directory(Process::Node)
            .join(CREDENTIALS_DIRECTORY)
            .join("ca.pem"),
    )
    .unwrap();
    let anonymous = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(authority))
        .domain_name("localhost");
    let mut signer = SignerClient::new(
        fixture
            .endpoint
            .clone()
            .tls_config(anonymous)
            .unwrap()
            .connect_lazy(),
    );
    signer.get_info(proto::GetInfoRequest {}).await.unwrap_err();

    let request = proto::ActivateChannelRequest {
        slot: 1,
        counterparty_second_point: vec![2; 32],
    };
    let status = fixture.signer.activate_channel(request).await.unwrap_err();
    assert_eq!(
        (status.code(), status.message()),
        (
            Code::InvalidArgument,
            "counterparty_second_point: expected 33 bytes, got 32"
        )
    );
    let status = fixture
        .signer
        .get_channel(proto::ChannelRequest { slot: 9 })
        .await
        .unwrap_err();
    assert_eq!(
        (status.code(), status.message()),
        (Code::InvalidArgument, "slot 9 is not reserved")
    );
}

//! The channels behind the fuzzed gateway, and calls that are valid on them.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::compute_payment_hash;
use lnquorum_crypto::Point;
use lnquorum_protocol::{AdminOperation, Operation, Payment, Slot};
use lnquorum_setup::ProposalFile;
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptedChannel, build_add,
    build_preimage,
};
use prost::Message;
use tempfile::TempDir;

use crate::gateway_calls::{
    CallList, FOLLOW_EVENTS, Method, RECORDING, STEP_METADATA_SLOT, STORE_STEP_METADATA,
};
use lnquorum_gateway::proto::{self, route_change, update};

/// It has one irrevocable incoming HTLC, and the peer owes a revocation.
const BUSY_SLOT: Slot = STEP_METADATA_SLOT;
const IDLE_SLOT: Slot = 2;
/// It has no channel.
const RESERVED_SLOT: Slot = 3;
const HTLC_MSAT: u64 = 5_000_000;
const WALLET_SAT: u64 = 2_000_000;

pub struct GatewayRecording {
    pub cluster: InProcessCluster,
    /// Lists of calls that all succeed.
    valid_lists: Vec<Vec<Vec<u8>>>,
    /// Calls whose fields parse, but which the channels' states may refuse.
    parsing_calls: Vec<Vec<u8>>,
}

pub fn record_gateway_state() -> GatewayRecording {
    let keys = ClusterKeys::generate((2, 3, 1), lnquorum_testkit::build_test_limits(), 1);
    let cluster = InProcessCluster::start(keys.unwrap());
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let node = &mut cluster.connect_node();
    let options = ChannelOptions::default().with_zero_fee();
    let mut busy = ScriptedChannel::open(node, BUSY_SLOT, options, fund).unwrap();
    let mut idle = ScriptedChannel::open(node, IDLE_SLOT, ChannelOptions::default(), fund).unwrap();
    node.reserve_slot(RESERVED_SLOT).unwrap();
    let wallet_outpoint = fund(TxOut {
        value: Amount::from_sat(WALLET_SAT),
        script_pubkey: node.cluster.wallet_script().clone(),
    });
    cluster.ledger.mine(3);
    let build_updates = |id| vec![build_add(id, HTLC_MSAT, 400, ())];
    busy.receive_updates(node, build_updates(0)).unwrap();
    busy.store_local_commitment(node, build_updates(1)).unwrap();
    busy.revoke_local(node).unwrap();
    busy.sign_remote(node, Vec::new()).unwrap();

    let point = busy.peer.derive_point(0);
    let mut parsing_calls = build_opening_calls(point, wallet_outpoint);
    parsing_calls.extend(build_circuit_calls(&cluster.keys, point));
    GatewayRecording {
        valid_lists: build_valid_lists(node, &mut busy, &mut idle),
        parsing_calls,
        cluster,
    }
}

pub fn build_valid_seeds() -> Vec<Vec<u8>> {
    (RECORDING.valid_lists.iter().cloned())
        .map(|calls| CallList { calls }.encode_to_vec())
        .collect()
}

pub fn build_parsing_seeds() -> impl Iterator<Item = Vec<u8>> {
    let calls = RECORDING.parsing_calls.iter().cloned();
    calls.map(|call| CallList { calls: vec![call] }.encode_to_vec())
}

fn encode_call(method: Method, request: impl Message) -> Vec<u8> {
    [vec![method.get_index()], request.encode_to_vec()].concat()
}

fn build_valid_lists(
    node: &Coordinator,
    busy: &mut ScriptedChannel,
    idle: &mut ScriptedChannel,
) -> Vec<Vec<Vec<u8>>> {
    let revocation = proto::ValidateCounterpartyRevocationRequest {
        slot: BUSY_SLOT,
        commitment_number: 1,
        per_commitment_secret: busy.peer.derive_secret(1).into(),
        next_per_commitment_point: busy.peer.derive_point(3).to_compressed().into(),
    };
    let fulfill = update::Kind::Fulfill(proto::FulfillHtlc {
        htlc_id: 0,
        preimage: build_preimage(0).into(),
    });
    let signing = proto::SignCounterpartyCommitmentRequest {
        slot: BUSY_SLOT,
        commitment_number: 3,
        updates: wrap_updates([fulfill, update::Kind::Fail(1)]),
        counterparty_nonce: busy.peer.generate_nonce().unwrap().to_bytes().into(),
        dropped_tickets: Vec::new(),
    };
    let validation = build_validation(node, idle);
    let holder_revocation = proto::RevokeHolderCommitmentRequest {
        slot: IDLE_SLOT,
        commitment_number: 0,
    };
    let receiving_update = proto::UpdateChannelRequest {
        slot: IDLE_SLOT,
        holder_commitment: Some(validation.clone()),
        holder_revocation: Some(holder_revocation),
        ..Default::default()
    };
    let sending_update = proto::UpdateChannelRequest {
        slot: BUSY_SLOT,
        counterparty_revocation: Some(revocation.clone()),
        ..Default::default()
    };
    let preimage = proto::RecordPreimageRequest {
        slot: BUSY_SLOT,
        preimage: build_preimage(0).into(),
        htlc_id: Some(0),
    };
    let secret = proto::CheckHolderSecretRequest {
        slot: BUSY_SLOT,
        commitment_number: 1,
        per_commitment_secret: vec![1; 32],
    };
    let mutual_close = proto::SignMutualCloseRequest {
        slot: IDLE_SLOT,
        counterparty_script: idle.peer.build_payout_script().into(),
        fee_sat: 500,
        counterparty_nonce: idle.peer.generate_nonce().unwrap().to_bytes().into(),
        ..Default::default()
    };
    let [busy_request, idle_request] =
        [BUSY_SLOT, IDLE_SLOT].map(|slot| proto::ChannelRequest { slot });
    let request_id = vec![1];
    // The version, and the digest of one call.
    let step_metadata = [&[STORE_STEP_METADATA, 0x81, 1, 0, 0, 0, 2][..], &[0; 32]].concat();
    let cursor = vec![0; 24];
    let events = proto::FollowEventsRequest { cursor }.encode_to_vec();
    vec![
        vec![
            step_metadata,
            encode_call(Method::get_channel, busy_request),
        ],
        vec![
            encode_call(Method::force_close, idle_request),
            [vec![FOLLOW_EVENTS], events].concat(),
        ],
        vec![
            encode_call(Method::validate_counterparty_revocation, revocation),
            encode_call(Method::sign_counterparty_commitment, signing),
        ],
        vec![
            encode_call(Method::validate_holder_commitment, validation),
            encode_call(Method::revoke_holder_commitment, holder_revocation),
        ],
        vec![
            encode_call(Method::create_closing_nonce, idle_request),
            encode_call(Method::sign_mutual_close, mutual_close),
        ],
        vec![encode_call(Method::update_channel, receiving_update)],
        vec![encode_call(Method::update_channel, sending_update)],
        vec![encode_call(Method::record_preimage, preimage)],
        vec![encode_call(Method::check_holder_secret, secret)],
        vec![encode_call(
            Method::new_channel,
            proto::NewChannelRequest { request_id },
        )],
        [
            Method::get_info,
            Method::list_channels,
            Method::get_policy,
            Method::list_outputs,
        ]
        .map(|method| encode_call(method, ()))
        .into(),
    ]
}

/// Has the peer of `channel` sign our next commitment, with one new HTLC.
fn build_validation(
    node: &Coordinator,
    channel: &mut ScriptedChannel,
) -> proto::ValidateHolderCommitmentRequest {
    let hold = channel.build_hold(node, vec![build_add(0, HTLC_MSAT, 400, ())]);
    let Ok(Operation::StoreLocalCommitment {
        number, signatures, ..
    }) = hold
    else {
        panic!("expected StoreLocalCommitment");
    };
    proto::ValidateHolderCommitmentRequest {
        slot: channel.slot,
        commitment_number: number,
        updates: wrap_updates([build_add_kind(400, None)]),
        signatures: Some(proto::CommitmentSignatures {
            partial_signature: signatures.partial_signature.0.into(),
            nonce: signatures.nonce.to_bytes().into(),
            htlc_signatures: (signatures.htlc_signatures.iter())
                .map(|signature| signature.0.into())
                .collect(),
        }),
    }
}

fn build_add_kind(cltv_expiry: u32, backing: Option<proto::Backing>) -> update::Kind {
    update::Kind::Add(proto::AddHtlc {
        amount_msat: HTLC_MSAT,
        payment_hash: compute_payment_hash(&build_preimage(0)).into(),
        cltv_expiry,
        backing,
    })
}

fn wrap_updates(kinds: impl IntoIterator<Item = update::Kind>) -> Vec<proto::Update> {
    let wrap = |kind| proto::Update { kind: Some(kind) };
    kinds.into_iter().map(wrap).collect()
}

fn build_opening_calls(point: Point, wallet_outpoint: OutPoint) -> Vec<Vec<u8>> {
    let (slot, point) = (RESERVED_SLOT, point.to_compressed().to_vec());
    let outpoint = Some(proto::OutPoint {
        txid: wallet_outpoint.txid.to_byte_array().into(),
        index: wallet_outpoint.vout,
    });
    let inputs = vec![proto::WalletInput {
        outpoint: outpoint.clone(),
        value_sat: WALLET_SAT,
    }];
    let config = Some(proto::PartyConfig {
        dust_limit_sat: 354,
        to_self_delay: 144,
        channel_reserve_sat: 10_000,
        max_accepted_htlcs: 30,
        max_htlc_value_in_flight_msat: 1_000_000_000,
        htlc_minimum_msat: 1,
    });
    let (funding_sat, fee_sat) = (1_000_000, 500);
    let funding = proto::BuildFundingRequest {
        slot,
        counterparty_funding_key: point.clone(),
        funding_sat,
        inputs: inputs.clone(),
        fee_sat,
    };
    let setup = proto::SetupChannelRequest {
        slot,
        counterparty_node_id: point.clone(),
        funding_outpoint: outpoint,
        funding_sat,
        push_msat: 1_000,
        holder_config: config,
        counterparty_config: config,
        counterparty_keys: Some(proto::PartyKeys {
            funding_key: point.clone(),
            revocation_basepoint: point.clone(),
            payment_basepoint: point.clone(),
            delayed_payment_basepoint: point.clone(),
            htlc_basepoint: point.clone(),
        }),
        counterparty_first_point: point.clone(),
        ..Default::default()
    };
    let signing = proto::SignFundingRequest {
        slot: IDLE_SLOT,
        inputs,
        fee_sat,
    };
    let activation = proto::ActivateChannelRequest {
        slot: IDLE_SLOT,
        counterparty_second_point: point,
    };
    vec![
        encode_call(Method::build_funding, funding),
        encode_call(Method::setup_channel, setup),
        encode_call(Method::sign_funding, signing.clone()),
        encode_call(Method::broadcast_funding, signing),
        encode_call(Method::activate_channel, activation),
    ]
}

fn build_circuit_calls(keys: &ClusterKeys, point: Point) -> Vec<Vec<u8>> {
    let point = point.to_compressed();
    let circuit = proto::Route {
        slot: IDLE_SLOT,
        ticket: 0,
        amount_msat: HTLC_MSAT,
        cltv_expiry: 300,
    };
    let resolution = proto::Resolution {
        id: 0,
        confirmed_commitment_point: point.into(),
    };
    let route_htlc = proto::RouteHtlc {
        htlc_id: 0,
        route: Some(circuit),
    };
    let changes = [
        route_change::Kind::RouteHtlc(route_htlc),
        route_change::Kind::UnrouteHtlc(resolution.clone()),
        route_change::Kind::CancelTicket(1),
        route_change::Kind::RaiseTicketFloor(1),
        route_change::Kind::ForgetRelease(1),
        route_change::Kind::ForgetPreimage(resolution),
        route_change::Kind::WriteOffHtlc(1),
    ];
    let mut calls = Vec::from(changes.map(|kind| {
        let (slot, changes) = (BUSY_SLOT, vec![proto::RouteChange { kind: Some(kind) }]);
        encode_call(
            Method::update_routes,
            proto::UpdateRoutesRequest { slot, changes },
        )
    }));
    calls.extend((0..4).map(|kind| {
        let backing = proto::Backing {
            kind,
            source_slot: BUSY_SLOT,
            ..Default::default()
        };
        let add = build_add_kind(300, Some(backing));
        let request = proto::SignCounterpartyCommitmentRequest {
            slot: IDLE_SLOT,
            commitment_number: 1,
            updates: wrap_updates([add]),
            counterparty_nonce: point.repeat(2),
            dropped_tickets: Vec::new(),
        };
        encode_call(Method::sign_counterparty_commitment, request)
    }));
    let payment_hash = compute_payment_hash(&build_preimage(0));
    let admin_operation = AdminOperation::Pay(Payment {
        payment_hash,
        amount_msat: HTLC_MSAT,
        fee_limit_msat: 0,
    });
    let approval = build_approval_file(keys, admin_operation);
    let kinds = [
        proto::update_payment_request::Kind::Approval(approval.clone()),
        proto::update_payment_request::Kind::AddPart(circuit),
        proto::update_payment_request::Kind::RemovePart(circuit),
        proto::update_payment_request::Kind::RemovePayment(true),
    ];
    calls.extend(kinds.map(|kind| {
        let (payment_hash, kind) = (payment_hash.into(), Some(kind));
        encode_call(
            Method::update_payment,
            proto::UpdatePaymentRequest { payment_hash, kind },
        )
    }));
    let allowance = proto::RequestAllowanceRequest {
        slot: BUSY_SLOT,
        htlc_id: 0,
    };
    let settlement = proto::SettlePaymentRequest {
        preimage: build_preimage(0).into(),
        parts: vec![proto::PaymentPart {
            slot: BUSY_SLOT,
            htlc_id: 0,
        }],
    };
    calls.extend([
        encode_call(Method::settle_payment, settlement),
        encode_call(Method::request_allowance, allowance),
        encode_call(Method::withdraw, proto::WithdrawRequest { approval }),
    ]);
    calls
}

fn build_approval_file(keys: &ClusterKeys, admin_operation: AdminOperation) -> Vec<u8> {
    let approval = keys.approve_admin_operation(admin_operation, ClusterKeys::NOW_S + 3600);
    let mut file = ProposalFile::new(&keys.cluster, approval.proposal.clone(), Vec::new()).unwrap();
    file.approval = approval;
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("payment.proposal");
    file.save(&path).unwrap();
    std::fs::read(path).unwrap()
}

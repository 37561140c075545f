//! Feeds arbitrary bytes to every parser, and what parses to the code behind it. The first byte
//! selects the parser. Nothing may panic, overflow or allocate without bound.

#![no_main]

mod ledger_responses;
mod recording;

use std::fs;
use std::sync::{Arc, LazyLock};

use bytes::BytesMut;
use libfuzzer_sys::fuzz_target;
use lnquorum_bench::workload::Workload;
use lnquorum_channel::wire::{ChannelId, Message, NodeKey, Session};
use lnquorum_console::relay;
use lnquorum_crypto::{PublicIdentity, PublicNonce};
use lnquorum_node::{Invoices, PaymentHistory, PaymentStore};
use lnquorum_protocol::{
    Limits, Operation, Request, Response, StoredRecord, Transition, ValidationContext,
    run_sign_checks,
};
use lnquorum_setup::{CoordinatorConfig, Fingerprint, Name, ProposalFile, VoterConfig};
use lnquorum_transport::decode_frame;
use tokio::runtime::{Builder, Runtime};

use crate::recording::{Recording, record_channel};

const PEER_MESSAGE: u8 = 0;
const FRAME: u8 = 1;
const REQUEST: u8 = 2;
const RESPONSE: u8 = 3;
const STEP: u8 = 4;
const FILE: u8 = 5;
const TEXT: u8 = 6;
const HANDSHAKE: u8 = 7;
const PAYMENT_RECORD: u8 = 8;
const LEDGER_RESPONSE: u8 = 9;
const RELAY_MESSAGE: u8 = 10;

static RECORDING: LazyLock<Recording> = LazyLock::new(record_channel);
static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_time().build().unwrap());

fuzz_target!(init: write_seeds(), |input: &[u8]| match input {
    [PEER_MESSAGE, bytes @ ..] => parse_peer_message(bytes),
    [FRAME, bytes @ ..] => parse_frames(bytes),
    [REQUEST, bytes @ ..] => serve_request(bytes),
    [RESPONSE, bytes @ ..] => drop(borsh::from_slice::<Response>(bytes)),
    [STEP, step_index, bytes @ ..] => drop(apply_step(*step_index, bytes)),
    [FILE, bytes @ ..] => drop((StoredRecord::decode(bytes), ProposalFile::parse(bytes, "input"))),
    [TEXT, bytes @ ..] => drop(str::from_utf8(bytes).map(parse_text)),
    [HANDSHAKE, bytes @ ..] => RUNTIME.block_on(answer_handshake(bytes)),
    [PAYMENT_RECORD, bytes @ ..] => load_payment_record(bytes),
    [LEDGER_RESPONSE, bytes @ ..] => RUNTIME.block_on(ledger_responses::call_methods(bytes)),
    [RELAY_MESSAGE, bytes @ ..] => parse_relay_message(bytes),
    _ => {}
});

async fn answer_handshake(bytes: &[u8]) {
    let mut stream = tokio::io::join(bytes, tokio::io::sink());
    let _ = Session::respond(&mut stream, &NodeKey::from_hash(&[1; 32])).await;
}

fn load_payment_record(bytes: &[u8]) {
    let records = [(Vec::new(), bytes.to_vec())];
    let store = Arc::new(PaymentStore::from_records(records.into()));
    let _ = Invoices::load(store.clone());
    let _ = PaymentHistory::load(store);
}

fn parse_peer_message(bytes: &[u8]) {
    let _ = bytes.first_chunk().map(PublicNonce::from_bytes);
    let Ok(message) = Message::decode(bytes) else {
        return;
    };
    if let Message::UpdateAddHtlc(add) = &message {
        let _ = add.onion.parse_next_hop();
    }
    if let Ok(encoded) = message.encode() {
        assert_eq!(Message::decode(&encoded).ok(), Some(message));
    }
}

fn parse_relay_message(bytes: &[u8]) {
    if let Ok(relay::Message::Get(name)) = borsh::from_slice(bytes) {
        let name = name.to_string();
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-');
        assert!(name.bytes().all(is_allowed) && !name.starts_with('.'));
    }
}

fn parse_frames(bytes: &[u8]) {
    let mut buffer = BytesMut::from(bytes);
    while let Ok(Some(_)) = decode_frame(&mut buffer) {}
}

/// Serves the request on a real device, as sent by its node.
fn serve_request(bytes: &[u8]) {
    let Ok(request) = borsh::from_slice::<Request>(bytes) else {
        return;
    };
    // These two are bounded, and would take most of the fuzzer's time.
    if !matches!(
        request,
        Request::GetNonces { count: 9.. } | Request::GetSlotPoints { count: 3.., .. }
    ) {
        let cluster = &RECORDING.cluster;
        cluster.hosts[0]
            .lock()
            .call(cluster.keys.node.public_identity(), request);
    }
}

/// Applies operations to a recorded state. A hostile node can sign any step, so this skips its signature.
fn apply_step(step_index: u8, bytes: &[u8]) -> Option<()> {
    let operations: Vec<Operation> = borsh::from_slice(bytes).ok()?;
    let (parent, _) = RECORDING.steps.get(usize::from(step_index))?;
    let (keys, host) = (&RECORDING.cluster.keys, RECORDING.cluster.hosts[0].lock());
    let settings = &keys.cluster.manifest().settings;
    let transition = Transition::compute(
        &keys.cluster,
        settings,
        1,
        parent.as_deref().map(|state| (state, [0; 32])),
        &operations,
    )
    .ok()?;
    let validation_context = ValidationContext {
        cluster: &keys.cluster,
        settings,
        recovery_plan: None,
        states: &host.core,
        ledger: &*host.ledger,
        now_s: 0,
    };
    let group_keys = &keys.group_keys[0];
    let _ = transition.check_links(&validation_context);
    let _ = transition.check_own_evidence(&keys.cluster, group_keys, |_| None);
    let _ = transition.check_peer_signatures();
    let _ = run_sign_checks(&transition.state, &validation_context, |_| Ok(()));

    // Whatever is accepted leaves commitments that can be built.
    let channel = transition.state.channel.as_ref()?;
    for number in channel.history.count..channel.next_remote_number {
        channel
            .setup
            .context
            .build_commitment(&channel.get_remote_commitment(number).unwrap())
            .unwrap();
    }
    Some(())
}

fn parse_text(text: &str) {
    let _ = (
        text.parse::<ChannelId>(),
        text.parse::<PublicIdentity>(),
        text.parse::<Fingerprint>(),
        text.parse::<Name>(),
    );
    let _ = (
        toml::from_str::<VoterConfig>(text),
        toml::from_str::<CoordinatorConfig>(text),
        toml::from_str::<Limits>(text),
    );
    let _ = (
        Workload::parse_toml(text),
        serde_json::from_str::<lnquorum_node::control::Request>(text),
    );
}

/// Writes valid inputs to the corpus, because the fuzzer cannot guess curve points.
fn write_seeds() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/corpus/inputs");
    let mut seeds = vec![
        [
            &[TEXT][..],
            include_bytes!("../../workloads/lying_devices.toml"),
        ]
        .concat(),
    ];
    seeds.extend(
        (ledger_responses::build_seeds())
            .map(|seed| [&[LEDGER_RESPONSE], seed.as_bytes()].concat()),
    );
    for name in ["roster.bin", "watchtower1.identity", "device0.4-012.seal"] {
        // `Listing` and `Get`.
        seeds.extend([
            borsh::to_vec(&(RELAY_MESSAGE, 1u8, vec![(name, [0u64; 3])])).unwrap(),
            borsh::to_vec(&(RELAY_MESSAGE, 2u8, name)).unwrap(),
        ]);
    }
    for (request, response) in &RECORDING.exchanges {
        seeds.extend([
            borsh::to_vec(&(REQUEST, request)).unwrap(),
            borsh::to_vec(&(RESPONSE, response)).unwrap(),
        ]);
    }
    for (index, (_, operations)) in (0u8..).zip(&RECORDING.steps) {
        seeds.push(borsh::to_vec(&(STEP, index, operations)).unwrap());
    }
    seeds.extend(
        RECORDING.cluster.hosts[0]
            .lock()
            .disk
            .records
            .values()
            .map(|value| [&[FILE][..], value].concat()),
    );
    let point = RECORDING
        .cluster
        .keys
        .cluster
        .manifest()
        .wallet_key
        .public_key()
        .to_compressed();
    for message_type in (1..=41u16).chain(128..=136) {
        // Every alignment of a run of points, so that some seed has them where the message does.
        seeds.extend((0..33).map(|offset| {
            [
                &[PEER_MESSAGE][..],
                &message_type.to_be_bytes(),
                &vec![0; offset],
                &point.repeat(12),
            ]
            .concat()
        }));
    }
    fs::create_dir_all(directory).unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        fs::write(format!("{directory}/seed-{index}"), seed).unwrap();
    }
}

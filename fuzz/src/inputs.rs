//! Feeds arbitrary bytes to every parser, and what parses to the code behind it. The first byte
//! selects the parser. Nothing may panic, overflow or allocate without bound.

#![no_main]

mod accounting_rows;
mod blocks;
mod coordinator_files;
mod file_tree;
mod gateway_calls;
mod gateway_seeds;
mod invoice_texts;
mod ledger_responses;
mod peer_transport;
mod private_files;
mod recording;
mod setup_files;
mod store_files;

use std::fs;
use std::sync::LazyLock;

use bytes::BytesMut;
use libfuzzer_sys::fuzz_target;
use lnquorum_bench::workload::Workload;
use lnquorum_channel::wire::{
    ChannelId, Failure, Message, NodeKey, OnionPacket, Session, ShortChannelId,
};
use lnquorum_console::relay;
use lnquorum_crypto::{Point, PublicIdentity, PublicNonce, SignatureTemplate};
use lnquorum_device::commands::approval::edit_limits;
use lnquorum_device::commands::parse_hex;
use lnquorum_protocol::{
    Limits, Operation, Request, Response, Settings, StepOutputs, StoredRecord, Transition,
    ValidationContext, run_sign_checks,
};
use lnquorum_setup::{
    CoordinatorConfig, Fingerprint, Name, Participant, Passphrase, ProposalFile, VoterConfig,
};
use lnquorum_transport::decode_frame;
use tokio::runtime::Builder;

use crate::recording::{Recording, record_channels};

const PEER_MESSAGE: u8 = 0;
const FRAME: u8 = 1;
const REQUEST: u8 = 2;
const RESPONSE: u8 = 3;
const STEP: u8 = 4;
const FILE: u8 = 5;
const TEXT: u8 = 6;
const HANDSHAKE: u8 = 7;
const SETTINGS: u8 = 8;
const LEDGER_RESPONSE: u8 = 9;
const RELAY_MESSAGE: u8 = 10;
const STEP_OUTPUTS: u8 = 11;
/// The second byte is an index into [`STORED_FORMATS`].
const STORED_FORMAT: u8 = 12;
const GATEWAY_CALLS: u8 = 13;
const BLOCK: u8 = 14;

/// A loader, which returns `None` for input that is refused, and the builder of its seeds.
type StoredFormat = (fn(&[u8]) -> Option<()>, fn() -> Vec<Vec<u8>>);

const STORED_FORMATS: [StoredFormat; 14] = [
    (
        coordinator_files::load_step_log,
        coordinator_files::build_step_log_seeds,
    ),
    (
        coordinator_files::load_payment_records,
        coordinator_files::build_payment_record_seeds,
    ),
    (
        |bytes| coordinator_files::migrate_payment_file(*bytes.first()?, &bytes[1..]),
        coordinator_files::build_payment_file_seeds,
    ),
    (
        coordinator_files::load_ledger_index,
        coordinator_files::build_ledger_index_seeds,
    ),
    (
        coordinator_files::load_fee_budget,
        coordinator_files::build_fee_budget_seeds,
    ),
    (
        |bytes| store_files::open_store(*bytes.first()?, &bytes[1..]),
        store_files::build_value_seeds,
    ),
    (store_files::deliver_chunks, store_files::build_chunk_seeds),
    (
        |bytes| setup_files::advance_with_file(*bytes.first()?, &bytes[1..]),
        setup_files::build_seeds,
    ),
    (private_files::load_file, private_files::build_seeds),
    (
        coordinator_files::decode_step_metadata,
        coordinator_files::build_step_metadata_seeds,
    ),
    (accounting_rows::read_page, accounting_rows::build_seeds),
    (peer_transport::run_session, peer_transport::build_seeds),
    (
        coordinator_files::decode_data_log_entry,
        coordinator_files::build_data_log_entry_seeds,
    ),
    (
        coordinator_files::decode_host_message,
        coordinator_files::build_host_message_seeds,
    ),
];

static RECORDING: LazyLock<Recording> = LazyLock::new(record_channels);

fuzz_target!(init: { private_files::set_passphrase_variable(); write_seeds() }, |input: &[u8]| match input {
    [PEER_MESSAGE, bytes @ ..] => parse_peer_message(bytes),
    [FRAME, bytes @ ..] => parse_frames(bytes),
    [REQUEST, bytes @ ..] => serve_request(bytes),
    [RESPONSE, bytes @ ..] => drop(borsh::from_slice::<Response>(bytes)),
    [STEP, step_index, bytes @ ..] => drop(apply_step(*step_index, bytes)),
    [FILE, bytes @ ..] => drop((StoredRecord::decode(bytes), ProposalFile::parse(bytes, "input"))),
    [TEXT, bytes @ ..] => drop(str::from_utf8(bytes).map(parse_text)),
    [HANDSHAKE, bytes @ ..] => run_future(answer_handshake(bytes)),
    [SETTINGS, bytes @ ..] => parse_settings(bytes),
    [LEDGER_RESPONSE, bytes @ ..] => run_future(ledger_responses::call_methods(bytes)),
    [RELAY_MESSAGE, bytes @ ..] => parse_relay_message(bytes),
    [STEP_OUTPUTS, bytes @ ..] => drop(complete_templates(bytes)),
    [STORED_FORMAT, index, bytes @ ..] => {
        STORED_FORMATS.get(usize::from(*index)).and_then(|(load, _)| load(bytes));
    }
    [BLOCK, bytes @ ..] => blocks::verify_block(bytes),
    [GATEWAY_CALLS, bytes @ ..] => drop(gateway_calls::make_calls(bytes)),
    _ => {}
});

/// Runs `future` on a new runtime, so that no task outlives its input.
fn run_future<T>(future: impl Future<Output = T>) -> T {
    let runtime = Builder::new_current_thread().enable_time().build();
    runtime.unwrap().block_on(future)
}

async fn answer_handshake(bytes: &[u8]) {
    let mut stream = tokio::io::join(bytes, tokio::io::sink());
    let _ = Session::respond(&mut stream, &NodeKey::from_hash(&[1; 32])).await;
}

fn complete_templates(bytes: &[u8]) -> Option<()> {
    let outputs: StepOutputs = borsh::from_slice(bytes).ok()?;
    let shares = outputs.shares?.ok()?.into_iter().map(|share| [share]);
    SignatureTemplate::complete_batch(outputs.templates.into_iter().zip(shares));
    Some(())
}

fn get_valid_point() -> Point {
    let manifest = RECORDING.cluster.keys.cluster.manifest();
    manifest.wallet_key.public_key()
}

fn build_step_outputs_seed() -> Vec<u8> {
    let point = get_valid_point();
    let scalar = [1u8; 32];
    let template = (point, Some((point, scalar)), (point, scalar), scalar, false);
    let shares = Some(Ok::<_, ()>(vec![scalar]));
    let seed = borsh::to_vec(&(STEP_OUTPUTS, None::<()>, shares, vec![template])).unwrap();
    complete_templates(&seed[1..]).expect("the seed decodes as StepOutputs");
    seed
}

fn parse_settings(bytes: &[u8]) {
    let _ = borsh::from_slice::<Limits>(bytes);
    if let Ok(settings) = borsh::from_slice::<Settings>(bytes) {
        let encoded = borsh::to_vec(&settings).unwrap();
        assert_eq!(borsh::from_slice(&encoded).ok(), Some(settings));
    }
}

/// Reads `bytes` as a packet, and as the payload and the failure behind a valid HMAC.
fn parse_onion(bytes: &[u8]) {
    let (key, hash) = (NodeKey::from_hash(&[1; 32]), [2; 32]);
    if let Some(bytes) = bytes.last_chunk() {
        let _ = OnionPacket::from_bytes(bytes).peel(&key, &hash);
    }
    if let Some(failure) = Failure::decode(bytes) {
        assert_eq!(
            Failure::decode(&failure.encode()).map(|decoded| decoded.code),
            Some(failure.code)
        );
    }
    let hops = vec![(key.get_node_id(), bytes.to_vec()); 1 + bytes.len() % 2];
    if let Ok((packet, decoder)) = OnionPacket::build_from_payloads(&[3; 32], hops, &hash) {
        let _ = (packet.peel(&key, &hash), decoder.decode_failure(bytes));
    }
}

fn parse_peer_message(bytes: &[u8]) {
    let _ = bytes.first_chunk().map(PublicNonce::from_bytes);
    parse_onion(bytes);
    let Ok(message) = Message::decode(bytes) else {
        return;
    };
    if let Message::ChannelUpdate(update) = &message {
        update.is_signed_by(&get_valid_point());
    }
    if let Ok(encoded) = message.encode() {
        assert_eq!(Message::decode(&encoded).ok(), Some(message));
    }
}

/// Also what the two hosts of a node and their commands exchange.
fn parse_relay_message(bytes: &[u8]) {
    let _ = borsh::from_slice::<lnquorum_failover::HostMessage>(bytes);
    let _ = borsh::from_slice::<lnquorum_failover::Command>(bytes);
    let _ =
        borsh::from_slice::<lnquorum_failover::HostStatus>(bytes).map(|status| status.to_string());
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
    let (parent, step) = RECORDING.steps.get(usize::from(step_index))?;
    let (keys, host) = (&RECORDING.cluster.keys, RECORDING.cluster.hosts[0].lock());
    let settings = &keys.cluster.manifest().settings;
    let transition = Transition::compute(
        &keys.cluster,
        settings,
        step.header.slot,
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
        text.parse::<ShortChannelId>(),
        text.parse::<lnquorum_node::control::Hop>(),
        invoice_texts::parse_invoice(text),
        text.parse::<PublicIdentity>(),
        text.parse::<Fingerprint>(),
        text.parse::<Name>(),
        text.parse::<lnquorum_node::control::PeerUri>(),
        text.parse::<lnquorum_node::control::PeerAddress>(),
        text.parse::<lnquorum_console::audit::Colluders>(),
        lnquorum_node::control::parse_batch_file(text),
        lnquorum_console::parse_devices(text),
        parse_hex::<32>(text),
        Participant::check_address(text),
        Passphrase::new(text.into()),
    );
    let assignments = Vec::from_iter(text.split(' ').map(String::from));
    if let Ok(limits) = edit_limits(&Limits::default(), &assignments) {
        let mut settings = RECORDING.cluster.keys.cluster.manifest().settings.clone();
        settings.limits = limits;
        let _ = (settings.limits.validate(), borsh::to_vec(&settings));
    }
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
    fs::create_dir_all(directory).unwrap();
    let mut seeds = vec![
        [
            &[TEXT][..],
            include_bytes!("../../workloads/lying_devices.toml"),
        ]
        .concat(),
    ];
    seeds.push([&[BLOCK][..], &blocks::build_seed()].concat());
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
    for (index, (_, step)) in (0u8..).zip(&RECORDING.steps) {
        seeds.push(borsh::to_vec(&(STEP, index, &step.operations)).unwrap());
    }
    seeds.extend(
        RECORDING.cluster.hosts[0]
            .lock()
            .disk
            .records
            .values()
            .map(|value| [&[FILE][..], value].concat()),
    );
    let point = get_valid_point().to_compressed();
    for message_type in (1..=41u16).chain(128..=136).chain([258]) {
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
    // A forward's payload, a payee's, and `temporary_channel_failure`.
    for bytes in [
        &[16, 2, 1, 9, 4, 1, 9, 6, 8, 0, 0, 0, 0, 0, 0, 0, 1][..],
        &[&[41, 2, 1, 9, 4, 1, 9, 8, 33][..], &[7; 33]].concat(),
        &[&[0x10, 7, 0, 138, 1, 2][..], &[7; 136]].concat(),
    ] {
        seeds.push([&[PEER_MESSAGE][..], bytes].concat());
    }
    for text in [
        "800000x12x1",
        &format!("{}/1x2x3/1000/100/40", get_valid_point().0),
        &invoice_texts::build_seed(),
        "fee_reserve_sat=30000000 allow_anchor_channels=true",
        "[::1]:9736",
        "0,2,4",
        &"a1".repeat(32),
    ] {
        seeds.push([&[TEXT], text.as_bytes()].concat());
    }
    let valid_calls = gateway_seeds::build_valid_seeds();
    for (index, seed) in valid_calls.iter().enumerate() {
        let result = gateway_calls::make_calls(seed);
        assert!(
            result.is_ok(),
            "the gateway refuses seed {index}: {result:?}"
        );
    }
    seeds.extend(
        (valid_calls
            .into_iter()
            .chain(gateway_seeds::build_parsing_seeds()))
        .map(|seed| [vec![GATEWAY_CALLS], seed].concat()),
    );
    let settings = &RECORDING.cluster.keys.cluster.manifest().settings;
    seeds.extend([
        build_step_outputs_seed(),
        borsh::to_vec(&(SETTINGS, settings)).unwrap(),
        borsh::to_vec(&(SETTINGS, &settings.limits)).unwrap(),
        [
            &[FILE][..],
            include_bytes!("../../fixtures/format-3/recovery/plan.proposal"),
        ]
        .concat(),
    ]);
    for (index, (load, build_seeds)) in (0..).zip(STORED_FORMATS) {
        for seed in build_seeds() {
            assert!(
                load(&seed).is_some(),
                "stored format {index} refuses its seed {seed:?}"
            );
            seeds.push([vec![STORED_FORMAT, index], seed].concat());
        }
    }
    for (index, seed) in seeds.iter().enumerate() {
        fs::write(format!("{directory}/seed-{index}"), seed).unwrap();
    }
}

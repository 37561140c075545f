//! Invalid input from peers and on the control socket.

use std::os::unix::fs::PermissionsExt;

use bitcoin::ScriptBuf;
use bitcoin::constants::ChainHash;
use lnquorum_channel::wire::{ChannelId, ErrorMessage, Features, OpenChannel, Ping, UpdateFee};
use lnquorum_channel::{PartyConfig, PartyKeys};
use lnquorum_crypto::{Point, PublicNonce};
use lnquorum_node::control::{ControlClient, TOKEN_FILE};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, Misbehavior};

use super::fixture::{FUNDING_SAT, Fixture};
use super::proxy::Sender;
use super::raw_peer::RawPeer;

type RequestEdit = fn(&mut OpenChannel);

fn build_open_channel(temporary_id: u8) -> OpenChannel {
    let [first, second] = [1, 2].map(|byte| Point::from_secret(&[byte; 32]).unwrap());
    OpenChannel {
        chain_hash: ChainHash::REGTEST,
        temporary_channel_id: ChannelId([temporary_id; 32]),
        funding_sat: FUNDING_SAT,
        push_msat: 0,
        feerate_per_kw: 500,
        config: PartyConfig::with_reserve(10_000),
        keys: PartyKeys {
            funding_key: first,
            revocation_basepoint: second,
            payment_basepoint: second,
            delayed_payment_basepoint: second,
            htlc_basepoint: second,
        },
        first_per_commitment_point: second,
        channel_flags: 0,
        upfront_shutdown_script: ScriptBuf::new(),
        channel_type: Some(Features::build_channel_type(
            lnquorum_channel::CommitmentFormat::Anchors,
        )),
        next_local_nonce: Some(PublicNonce([first, second]).to_bytes()),
    }
}

#[tokio::test]
async fn invalid_messages_get_a_reason_and_disturb_no_channel() {
    let limit_reservations = |cluster: &mut lnquorum_testkit::cluster::LocalCluster| {
        let edit = |config: &mut lnquorum_setup::CoordinatorConfig| {
            config
                .node
                .as_mut()
                .unwrap()
                .limits
                .max_reservations_per_hour = 3
        };
        cluster
            .edit_coordinator_config(lnquorum_setup::Name::Node, edit)
            .unwrap();
    };
    let fixture = Fixture::start_with(|_| {}, limit_reservations).await;
    let mut connection = RawPeer::connect(&fixture, 9).await;
    let cases: [(RequestEdit, &str); 9] = [
        (
            |open| open.channel_type = Some(Features::from_bits([12, 22])),
            "error: unsupported channel_type",
        ),
        (
            |open| open.chain_hash = ChainHash::BITCOIN,
            "error: expected chain_hash",
        ),
        (
            |open| open.config.to_self_delay = 5_000,
            "error: rule open_contest_delay: expected to_self_delay from 144 to 2016, got 5000",
        ),
        (
            |open| open.config.dust_limit_sat = 50_000,
            "error: rule open_parameters",
        ),
        (
            |open| open.funding_sat = u64::MAX,
            "error: rule open_parameters",
        ),
        (|open| open.feerate_per_kw = 1, "error: rule feerate"),
        (
            |open| open.next_local_nonce = Some([0; 66]),
            "error: invalid MuSig2 nonce",
        ),
        (|_| {}, "accept_channel"),
        (
            |_| {},
            "error: max_reservations_per_hour of 3 is reached (retry later)",
        ),
    ];
    for (temporary_id, (change_request, expected_text)) in (1..).zip(cases) {
        let mut request = build_open_channel(temporary_id);
        change_request(&mut request);
        connection.send(request.into()).await.unwrap();
        let reply = connection.receive_reply().await;
        assert!(reply.starts_with(expected_text), "{reply}");
    }

    // Another peer's channel is unknown to this one.
    connection
        .send(
            ErrorMessage {
                channel_id: fixture.incoming,
                data: Vec::new(),
            }
            .into(),
        )
        .await
        .unwrap();
    connection
        .send(
            UpdateFee {
                channel_id: fixture.incoming,
                feerate_per_kw: 1,
            }
            .into(),
        )
        .await
        .unwrap();
    assert_eq!(
        connection.receive_reply().await,
        "error: update_fee for an unknown channel"
    );
    connection
        .send(
            Ping {
                num_pong_bytes: 4,
                ignored: vec![0; 65_000],
            }
            .into(),
        )
        .await
        .unwrap();
    assert_eq!(connection.receive_reply().await, "pong");

    let oversized = [&[0, 134][..], &[0xff; 65_533]].concat();
    for frame in [&[0, 128, 0][..], &[0x7f, 0xfe], &oversized] {
        let mut connection = RawPeer::connect(&fixture, 9).await;
        connection.send_bytes(frame).await.unwrap();
        let reply = connection.receive_reply().await;
        assert!(reply.starts_with("warning: invalid message"), "{reply}");
        assert_eq!(connection.receive_reply().await, "disconnected");
    }
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn wrong_secret_or_signature_is_never_acknowledged() {
    let fixture = Fixture::start_with_anchors().await;
    for (misbehavior, rule, revocation_count) in [
        (Misbehavior::WrongSignature, "peer_signature", 0),
        (Misbehavior::WrongSecret, "peer_secret", 1),
    ] {
        let channel_id = fixture.open_from_peer(1).await;
        fixture
            .send_action(channel_id, ChannelAction::Misbehave(misbehavior))
            .await;
        fixture
            .send_action(
                channel_id,
                ChannelAction::UpdateFee {
                    feerate_per_kw: 700,
                },
            )
            .await;
        let reason = fixture.wait_for_error(channel_id).await;
        assert!(reason.contains(rule), "{reason}");
        fixture.wait_for_closing(channel_id).await;
        assert_eq!(
            fixture
                .control
                .show_channel(channel_id)
                .await
                .unwrap()
                .remote_number,
            0
        );
        assert_eq!(
            fixture
                .proxy
                .list_messages(Sender::Node, channel_id, "revoke_and_ack")
                .len(),
            revocation_count
        );
    }
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn control_socket_requires_the_private_token() {
    let fixture = Fixture::start().await;
    let token_path = fixture
        .cluster
        .get_directory(Process::Node)
        .join(TOKEN_FILE);
    assert_eq!(
        std::fs::metadata(token_path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(TOKEN_FILE), "0".repeat(64)).unwrap();
    let client = ControlClient::connect(
        fixture.cluster.get_node_config().control_listen,
        directory.path(),
    )
    .await
    .unwrap();
    assert!(client.close_channel(fixture.incoming, true).await.is_err());
    fixture.check_forwarding().await;
}

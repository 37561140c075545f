use bytes::BytesMut;
use tokio_util::codec::{Decoder, Encoder};

use super::*;
use crate::wire::{CodecError, Message, Ping, WireError};

async fn run_handshake(expected_id: Option<Point>) -> [Result<Session, HandshakeError>; 2] {
    let [initiator_key, responder_key] = [3, 4].map(|byte| NodeKey::from_hash(&[byte; 32]));
    let remote_id = expected_id.unwrap_or(responder_key.point);
    let (mut first, mut second) = tokio::io::duplex(7);
    tokio::join!(
        async move { Session::initiate(&mut first, &initiator_key, remote_id).await },
        async move { Session::respond(&mut second, &responder_key).await }
    )
    .into()
}

fn build_ping(ignored_size: usize) -> Message {
    Message::from(Ping {
        num_pong_bytes: 1,
        ignored: vec![7; ignored_size],
    })
}

#[tokio::test]
async fn messages_arrive_in_single_bytes_across_key_rotations() {
    let [mut initiator, mut responder] = run_handshake(None).await.map(Result::unwrap);
    assert_eq!(responder.remote_id, NodeKey::from_hash(&[3; 32]).point);
    let messages: Vec<_> = (0..1100)
        .map(|index| index % 9)
        .chain([65_529])
        .map(build_ping)
        .collect();
    for (encoder, decoder) in [
        (&mut initiator.encoder, &mut responder.decoder),
        (&mut responder.encoder, &mut initiator.decoder),
    ] {
        let (mut stream, mut buffer, mut decoded) = (BytesMut::new(), BytesMut::new(), Vec::new());
        assert!(encoder.encode(build_ping(65_530), &mut stream).is_err());
        for message in &messages {
            encoder.encode(message.clone(), &mut stream).unwrap();
        }
        for byte in stream {
            buffer.extend([byte]);
            decoded.extend(decoder.decode(&mut buffer).unwrap());
        }
        assert_eq!(decoded, messages);
    }
}

#[tokio::test]
async fn handshake_fails_for_another_node_id() {
    let [initiator, responder] = run_handshake(Some(NodeKey::generate().point)).await;
    assert!(matches!(
        responder,
        Err(HandshakeError::InvalidTag { act: 1 })
    ));
    assert!(matches!(initiator, Err(HandshakeError::Io { act: 2, .. })));
}

#[tokio::test]
async fn initiator_cannot_claim_a_node_id_without_its_key() {
    let (responder_key, mut forged_key) = (NodeKey::generate(), NodeKey::generate());
    forged_key.point = NodeKey::generate().point;
    let (mut first, mut second) = tokio::io::duplex(100);
    let (_, responder) = tokio::join!(
        Session::initiate(&mut first, &forged_key, responder_key.point),
        Session::respond(&mut second, &responder_key)
    );
    assert!(matches!(
        responder,
        Err(HandshakeError::InvalidTag { act: 3 })
    ));
}

#[tokio::test]
async fn changed_replayed_and_empty_frames_are_errors() {
    for changed_index in [Some(0), Some(17), Some(18), Some(39), None] {
        let [mut initiator, mut responder] = run_handshake(None).await.map(Result::unwrap);
        let mut frame = BytesMut::new();
        initiator.encoder.encode(build_ping(0), &mut frame).unwrap();
        match changed_index {
            Some(index) => frame[index] ^= 1,
            None => assert!(
                responder
                    .decoder
                    .decode(&mut frame.clone())
                    .unwrap()
                    .is_some()
            ),
        }
        let result = responder.decoder.decode(&mut frame);
        assert!(matches!(result, Err(CodecError::InvalidTag)));
    }
    let [mut initiator, mut responder] = run_handshake(None).await.map(Result::unwrap);
    let mut frame = BytesMut::new();
    initiator.encoder.encode_bytes(&[], &mut frame).unwrap();
    let result = responder.decoder.decode(&mut frame);
    assert!(matches!(
        result,
        Err(CodecError::Wire(WireError::Truncated))
    ));
}

/// The `key: value` and `key=value` lines of one case of BOLT 8's appendix A.
struct Case<'a>(Vec<(&'a str, &'a str)>);

impl Case<'_> {
    fn list_values(&self, key: &str) -> impl Iterator<Item = &str> {
        let matching = self.0.iter().filter(move |entry| entry.0 == key);
        matching.map(|entry| entry.1)
    }

    fn get_bytes<const SIZE: usize>(&self, key: &str) -> [u8; SIZE] {
        let text = self.list_values(key).next().unwrap();
        parse_hex(text).try_into().unwrap()
    }

    async fn check_handshake(&self, is_initiator: bool) {
        let [local_key, ephemeral_key] =
            ["ls.priv", "e.priv"].map(|key| NodeKey::from_hash(&self.get_bytes(key)));
        let input: Vec<u8> = self.list_values("input").flat_map(parse_hex).collect();
        let mut stream = tokio::io::join(&input[..], Vec::new());
        let result = if is_initiator {
            let remote_id = Point::from_compressed(&self.get_bytes("rs.pub")).unwrap();
            let handshake = Handshake::new(remote_id, ephemeral_key);
            handshake
                .run_initiator(&mut stream, &local_key, remote_id)
                .await
        } else {
            let handshake = Handshake::new(local_key.point, ephemeral_key);
            handshake.run_responder(&mut stream, &local_key).await
        };
        let mut outputs: Vec<&str> = self.list_values("output").collect();
        let expected = outputs.pop().unwrap();
        let written: Vec<u8> = outputs.into_iter().flat_map(parse_hex).collect();
        assert_eq!(*stream.writer(), written);
        let actual = match result {
            Ok(session) => {
                let [sending, receiving] = [&session.encoder.state, &session.decoder.state]
                    .map(|state| hex::encode(*state.key));
                match is_initiator {
                    true => format!("sk,rk=0x{sending},0x{receiving}"),
                    false => format!("rk,sk=0x{receiving},0x{sending}"),
                }
            }
            Err(HandshakeError::Io { act, .. }) => format!("ERROR (ACT{act}_READ_FAILED"),
            Err(HandshakeError::UnknownVersion { act, .. }) => {
                format!("ERROR (ACT{act}_BAD_VERSION")
            }
            Err(HandshakeError::InvalidKey { act }) => format!("ERROR (ACT{act}_BAD_PUBKEY"),
            Err(HandshakeError::InvalidTag { act }) => format!("ERROR (ACT{act}_BAD_TAG"),
        };
        let expected = expected.replace("BAD_CIPHERTEXT", "BAD_TAG");
        assert!(
            expected.starts_with(&actual),
            "expected {expected}, got {actual}"
        );
    }

    fn check_messages(&self) {
        let build_state = || CipherState::new(["ck", "sk"].map(|key| self.get_bytes(key).into()));
        let mut encoder = MessageEncoder::new(build_state());
        let mut checked_count = 0;
        for index in 0..=1001 {
            let mut frame = BytesMut::new();
            encoder.encode_bytes(b"hello", &mut frame).unwrap();
            for expected in self.list_values(&format!("output {index}")) {
                assert_eq!(frame, parse_hex(expected));
                checked_count += 1;
            }
        }
        assert_eq!(checked_count, 6);
    }
}

fn parse_hex(text: &str) -> Vec<u8> {
    hex::decode(text.trim_start_matches("0x")).unwrap()
}

#[tokio::test]
#[ignore = "needs LNQUORUM_BOLT8_PATH, the path of 08-transport.md of lightning/bolts"]
async fn bolt_8_appendix_a_passes() {
    let path = std::env::var("LNQUORUM_BOLT8_PATH").expect("LNQUORUM_BOLT8_PATH is not set");
    let text = std::fs::read_to_string(path).unwrap();
    let mut case_count = 0;
    for section in text.split("name: transport-").skip(1) {
        let entries = section
            .lines()
            .filter_map(|line| line.split_once([':', '=']));
        let case = Case(
            entries
                .map(|(key, value)| (key.trim(), value.trim()))
                .collect(),
        );
        match section.starts_with("message") {
            true => case.check_messages(),
            false => case.check_handshake(section.starts_with("initiator")).await,
        }
        case_count += 1;
    }
    assert_eq!(case_count, 16);
}

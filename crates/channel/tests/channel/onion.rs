//! BOLT 4's packets and failures, and `channel_update`.

use bitcoin::constants::ChainHash;
use lnquorum_channel::wire::*;
use lnquorum_crypto::Point;
use proptest::prelude::*;
use serde_json::Value;

use crate::vectors::decode_array;

const PAYMENT_HASH: [u8; 32] = [7; 32];
const SESSION_KEY: [u8; 32] = [8; 32];
const TERMS: ForwardingTerms = ForwardingTerms {
    cltv_expiry_delta: 40,
    htlc_minimum_msat: 1,
    fee_base_msat: 1000,
    fee_proportional_millionths: 5,
    htlc_maximum_msat: 1 << 33,
};

fn build_key(index: usize) -> NodeKey {
    NodeKey::from_hash(&[index as u8 + 1; 32])
}

fn build_hops(hop_count: usize) -> Vec<OnionHop> {
    let build_payload = |index: usize| match index + 1 < hop_count {
        true => HopPayload::Forward(ForwardPayload {
            short_channel_id: ShortChannelId(index as u64),
            amount_msat: 1 << (2 * index),
            cltv_expiry: 800_000,
        }),
        false => HopPayload::Final(FinalPayload {
            amount_msat: 0,
            cltv_expiry: u32::MAX,
            payment_data: Some(PaymentData {
                payment_secret: [3; 32],
                total_msat: u64::MAX,
            }),
            metadata: Some(vec![4; 20]),
        }),
    };
    let build_hop = |index| OnionHop {
        node_id: build_key(index).get_node_id(),
        payload: build_payload(index),
    };
    (0..hop_count).map(build_hop).collect()
}

fn build_update() -> ChannelUpdate {
    let peer_id = build_key(1).get_node_id().to_compressed();
    let (chain_hash, id) = (ChainHash::REGTEST, ShortChannelId(9));
    ChannelUpdate::sign(&build_key(0), &peer_id, chain_hash, id, 10, TERMS)
}

/// Peels `packet` with each of `keys`, and returns the payloads and the failure keys.
fn peel_all(
    mut packet: OnionPacket,
    keys: &[NodeKey],
    payment_hash: &[u8; 32],
) -> (Vec<HopPayload>, Vec<FailureKey>) {
    let peel = |key| {
        let failure_key = packet.get_ephemeral_key().derive_failure_key(key).unwrap();
        let payload = match packet.peel(key, payment_hash).unwrap() {
            PeeledOnion::Forward(payload, next) => {
                packet = next;
                HopPayload::Forward(payload)
            }
            PeeledOnion::Final(payload) => HopPayload::Final(payload),
        };
        (payload, failure_key)
    };
    keys.iter().map(peel).unzip()
}

/// Returns the reason that the sender gets for the `failure` of the last hop in `keys`.
fn return_failure(keys: &[FailureKey], failure: &Failure) -> Vec<u8> {
    let (last, earlier) = keys.split_last().unwrap();
    (earlier.iter().rev()).fold(last.build_reason(failure), |reason, key| {
        key.wrap_reason(&reason)
    })
}

#[test]
fn each_of_20_hops_reads_its_payload_and_is_identified_by_its_failure() {
    let hops = build_hops(20);
    let (packet, decoder) = OnionPacket::build(&SESSION_KEY, &hops, &PAYMENT_HASH).unwrap();
    let keys = Vec::from_iter((0..hops.len()).map(build_key));
    let (payloads, failure_keys) = peel_all(packet, &keys, &PAYMENT_HASH);
    assert!(payloads.iter().eq(hops.iter().map(|hop| &hop.payload)));
    let failure = Failure {
        channel_update: Some(Box::new(build_update())),
        ..Failure::with_data(FailureCode::FEE_INSUFFICIENT, 5u64.to_be_bytes())
    };
    for hop_index in [0, 7, 19] {
        let mut reason = return_failure(&failure_keys[..=hop_index], &failure);
        assert_eq!(reason.len(), 292);
        assert_eq!(
            decoder.decode_failure(&reason),
            Some((hop_index, failure.clone()))
        );
        reason[100] ^= 1;
        assert_eq!(decoder.decode_failure(&reason), None);
    }
    assert_eq!(failure_keys[0].wrap_reason(&[0; 40_000]).len(), 32_768);
}

#[test]
fn route_that_does_not_fit_is_refused() {
    let build = |hop_count| OnionPacket::build(&SESSION_KEY, &build_hops(hop_count), &PAYMENT_HASH);
    assert_eq!(build(0).err(), Some(OnionError::EmptyRoute));
    assert_eq!(
        build(27).err(),
        Some(OnionError::RouteTooLong { hop_count: 27 })
    );
}

#[test]
fn damaged_packet_is_malformed() {
    let (packet, _) = OnionPacket::build(&SESSION_KEY, &build_hops(2), &PAYMENT_HASH).unwrap();
    for (index, expected_code) in [
        (0, FailureCode::INVALID_ONION_VERSION),
        (1, FailureCode::INVALID_ONION_KEY),
        (500, FailureCode::INVALID_ONION_HMAC),
        (ONION_SIZE - 1, FailureCode::INVALID_ONION_HMAC),
    ] {
        let mut bytes = *packet.as_bytes();
        bytes[index] ^= 0x80;
        let damaged = OnionPacket::from_bytes(&bytes);
        let result = damaged.peel(&build_key(0), &PAYMENT_HASH);
        assert_eq!(result, Err(PeelError::Malformed(expected_code)));
    }
    let expected = PeelError::Malformed(FailureCode::INVALID_ONION_HMAC);
    assert_eq!(packet.peel(&build_key(0), &[0; 32]), Err(expected));
}

#[test]
fn invalid_payload_names_its_record() {
    for (payload, expected_message) in [
        ("00", "4016020000"),
        ("0102", "4016000000"),
        ("fd0600", "4016000000"),
        ("ffffffffffffffffff", "4016000000"),
        ("06020101040101", "4016060000"),
        ("0702020001040101", "4016020000"),
        ("0a02010104050100000000", "4016040000"),
        ("06040101020101", "4016020000"),
        ("080201010401011400", "4016140000"),
        ("020c00", "c018HASH"),
    ] {
        let node_id = build_key(0).get_node_id();
        let hops = [(node_id, hex::decode(payload).unwrap()), (node_id, vec![0])];
        let (packet, _) =
            OnionPacket::build_from_payloads(&SESSION_KEY, hops, &PAYMENT_HASH).unwrap();
        let Err(PeelError::Payload(failure)) = packet.peel(&build_key(0), &PAYMENT_HASH) else {
            panic!("expected a failure for {payload}");
        };
        let expected = expected_message.replace("HASH", &hex::encode(packet.compute_hash()));
        assert_eq!(hex::encode(failure.encode()), expected, "{payload}");
    }
}

#[test]
fn channel_update_is_signed_and_decodes_in_a_failure_with_or_without_its_type() {
    let update = build_update();
    assert!(update.is_signed_by(&build_key(0).get_node_id()));
    assert!(!update.is_signed_by(&build_key(1).get_node_id()));
    let bytes = Message::from(update.clone()).encode().unwrap();
    assert_eq!(bytes.len(), 138);
    let Ok(Message::ChannelUpdate(extended)) = Message::decode(&[&bytes[..], &[1]].concat()) else {
        panic!("expected channel_update");
    };
    assert!(!extended.is_signed_by(&build_key(0).get_node_id()));
    for body in [&bytes[..], &bytes[2..]] {
        let failure = Failure::decode(&[&[0x10, 7, 0, body.len() as u8], body].concat()).unwrap();
        assert_eq!(failure.channel_update.as_deref(), Some(&update));
    }
}

#[test]
fn short_channel_id_parses_in_the_forms_of_bolt_7_and_lnd() {
    for text in ["539268x845x1", " 539268:845:1\n", "592931436542885889"] {
        assert_eq!(
            text.parse::<ShortChannelId>().unwrap().to_string(),
            "539268x845x1"
        );
    }
    for text in ["", "1x2", "1x2x65536", "16777216x0x0", "1x2x3x4", "-1x2x3"] {
        assert!(text.parse::<ShortChannelId>().is_err(), "{text}");
    }
}

proptest! {
    #[test]
    fn short_reason_is_wrapped_and_not_decoded(reason in prop::collection::vec(any::<u8>(), 0..40)) {
        let (packet, decoder) = OnionPacket::build(&SESSION_KEY, &build_hops(1), &PAYMENT_HASH).unwrap();
        let key = packet.get_ephemeral_key().derive_failure_key(&build_key(0)).unwrap();
        prop_assert_eq!(key.wrap_reason(&key.wrap_reason(&reason)), &reason[..]);
        prop_assert_eq!(decoder.decode_failure(&reason), None);
    }
}

#[test]
#[ignore = "needs LNQUORUM_BOLT4_DIRECTORY: the directory bolt04 of the BOLTs' repository"]
fn bolt_4_examples_pass() {
    let directory = std::path::PathBuf::from(std::env::var_os("LNQUORUM_BOLT4_DIRECTORY").unwrap());
    let [vector, error_vector] = ["onion-test.json", "onion-error-test.json"].map(|name| {
        serde_json::from_slice::<Value>(&std::fs::read(directory.join(name)).unwrap()).unwrap()
    });
    let decode_hex = |value: &Value| hex::decode(value.as_str().unwrap()).unwrap();
    let hops = Vec::from_iter(
        vector["generate"]["hops"]
            .as_array()
            .unwrap()
            .iter()
            .map(|hop| {
                let node_id = Point::from_compressed(&decode_array(&hop["pubkey"])).unwrap();
                (node_id, decode_hex(&hop["payload"]))
            }),
    );
    let [session_key, payment_hash] =
        ["session_key", "associated_data"].map(|name| decode_array(&vector["generate"][name]));
    let (packet, decoder) =
        OnionPacket::build_from_payloads(&session_key, hops.clone(), &payment_hash).unwrap();
    assert_eq!(packet.as_bytes()[..], decode_hex(&vector["onion"]));

    let keys = vector["decode"].as_array().unwrap().iter();
    let keys = Vec::from_iter(keys.map(|key| NodeKey::from_hash(&decode_array(key))));
    let (payloads, failure_keys) = peel_all(packet, &keys, &payment_hash);
    for (index, (payload, (_, bytes))) in payloads.iter().zip(&hops).enumerate() {
        assert_eq!(HopPayload::decode(bytes, index == 4).as_ref(), Ok(payload));
        // Hops 1 and 4 also have an unknown odd record.
        assert_eq!(payload.encode() == *bytes, index != 1 && index != 4);
    }

    let failure =
        Failure::decode(&decode_hex(&error_vector["generate"]["failure_message"])).unwrap();
    let reason = return_failure(&failure_keys, &failure);
    assert_eq!(reason, decode_hex(&error_vector["errorpacket"]));
    assert_eq!(decoder.decode_failure(&reason), Some((4, failure)));
}

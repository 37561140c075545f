//! Wire encoding: exact bytes, round trips, TLV rules and arbitrary input.

use bitcoin::{OutPoint, ScriptBuf, Txid, constants::ChainHash, hashes::Hash};
use lnquorum_channel::{ClosingVariant, CommitmentFormat, Side, wire::*};
use proptest::prelude::*;

use crate::fixture::Parties;

const CHANNEL_ID: ChannelId = ChannelId([0xc1; 32]);
const NONCE: PublicNonceBytes = [0xa0; 66];
const SIGNATURE: PartialSignatureWithNonce = PartialSignatureWithNonce {
    partial_signature: [0x55; 32],
    nonce: NONCE,
};

/// Returns one message of each type, with its encoding written out from the BOLTs' field lists.
#[rustfmt::skip]
fn list_examples() -> Vec<(Message, Vec<u8>)> {
    let parties = Parties::new(1);
    let parameters = parties.build_parameters();
    let (config, keys) = (parameters.local_config, parameters.local_keys);
    let point = parties.derive_commitment_point(Side::Local);
    let (channel_id, txid) = (CHANNEL_ID, Txid::from_byte_array([0x77; 32]));
    let script = ScriptBuf::from_bytes(vec![0x51, 0x52]);
    let next_local_nonces = NextLocalNonces::new(txid, NONCE);
    let (channel_type, next_local_nonce) = (Some(Features::build_channel_type(CommitmentFormat::Anchors)), Some(NONCE));
    let onion = OnionPacket::from_bytes(&[9; ONION_SIZE]);

    let [id, hash, share, nonce, zeros] = [("c1", 32), ("77", 32), ("55", 32), ("a0", 66), ("00", 64)].map(|(byte, count)| byte.repeat(count));
    let (chain, point_hex) = (hex::encode(ChainHash::REGTEST.to_bytes()), point.0.to_string());
    let limits = "0000000000000162 000000012a05f200 00000000000186a0 0000000000000001";
    let points = [keys.funding_key, keys.revocation_basepoint, keys.payment_basepoint, keys.delayed_payment_basepoint, keys.htlc_basepoint, point]
        .map(|point| point.0.to_string()).concat();
    let opening_records = format!("0122 04{}01{} 0442{nonce}", "00".repeat(22), "00".repeat(10));
    let closing_fields = format!("{id} 00025152 0000 0000000000000003 00000004");

    let examples: Vec<(Message, String)> = vec![
        (Warning { channel_id, data: vec![9] }.into(), format!("0001 {id} 000109")),
        (Init { features: Features::from_bits([1, 9]), networks: vec![ChainHash::REGTEST] }.into(),
            format!("0010 0000 00020202 0120{chain}")),
        (ErrorMessage { channel_id, data: vec![9] }.into(), format!("0011 {id} 000109")),
        (Ping { num_pong_bytes: 5, ignored: vec![0; 2] }.into(), "0012 0005 00020000".into()),
        (Pong { ignored: vec![0] }.into(), "0013 000100".into()),
        (OpenChannel {
            chain_hash: ChainHash::REGTEST, temporary_channel_id: channel_id, funding_sat: 2, push_msat: 3, feerate_per_kw: 4, config, keys,
            first_per_commitment_point: point, channel_flags: 0, upfront_shutdown_script: script.clone(), channel_type: channel_type.clone(), next_local_nonce,
        }.into(), format!("0020 {chain} {id} 0000000000000002 0000000000000003 {limits} 00000004 0006 01e3 {points} 00 00025152 {opening_records}")),
        (AcceptChannel {
            temporary_channel_id: channel_id, minimum_depth: 3, config, keys, first_per_commitment_point: point,
            upfront_shutdown_script: ScriptBuf::new(), channel_type, next_local_nonce,
        }.into(), format!("0021 {id} {limits} 00000003 0006 01e3 {points} 0000 {opening_records}")),
        (FundingCreated { temporary_channel_id: channel_id, funding_txid: txid, funding_output_index: 1, signature: SIGNATURE }.into(),
            format!("0022 {id} {hash} 0001 {zeros} 0262{share}{nonce}")),
        (FundingSigned { channel_id, signature: SIGNATURE }.into(), format!("0023 {id} {zeros} 0262{share}{nonce}")),
        (ChannelReady { channel_id, second_per_commitment_point: point, alias: Some(ShortChannelId(5)), next_local_nonce: NONCE }.into(), format!("0024 {id} {point_hex} 0108 0000000000000005 0442{nonce}")),
        (Shutdown { channel_id, script_pubkey: script.clone(), closee_nonce: NONCE }.into(), format!("0026 {id} 00025152 0842{nonce}")),
        (ClosingComplete {
            channel_id, closer_script: script.clone(), closee_script: ScriptBuf::new(), fee_sat: 3, lock_time: 4,
            closer_only: Some(SIGNATURE), closee_only: None, closer_and_closee: Some(SIGNATURE),
        }.into(), format!("0028 {closing_fields} 0562{share}{nonce} 0762{share}{nonce}")),
        (ClosingSig {
            channel_id, closer_script: script, closee_script: ScriptBuf::new(), fee_sat: 3, lock_time: 4,
            variant: ClosingVariant::CloseeOnly, partial_signature: [0x55; 32], next_closee_nonce: Some(NONCE),
        }.into(), format!("0029 {closing_fields} 0620{share} 1642{nonce}")),
        (UpdateAddHtlc { channel_id, id: 1, amount_msat: 2, payment_hash: [0x77; 32], cltv_expiry: 3, onion, path_key: None }.into(),
            format!("0080 {id} 0000000000000001 0000000000000002 {hash} 00000003 {}", "09".repeat(1366))),
        (UpdateFulfillHtlc { channel_id, id: 1, payment_preimage: [0x77; 32] }.into(), format!("0082 {id} 0000000000000001 {hash}")),
        (UpdateFailHtlc { channel_id, id: 1, reason: vec![9] }.into(), format!("0083 {id} 0000000000000001 000109")),
        (CommitmentSigned { channel_id, htlc_signatures: vec![[0x55; 64]], funding_txid: Some(txid), signature: SIGNATURE }.into(),
            format!("0084 {id} {zeros} 0001{share}{share} 0120{hash} 0262{share}{nonce}")),
        (RevokeAndAck { channel_id, per_commitment_secret: [0x55; 32], next_per_commitment_point: point, next_local_nonces: next_local_nonces.clone() }.into(),
            format!("0085 {id} {share} {point_hex} 1662{hash}{nonce}")),
        (UpdateFee { channel_id, feerate_per_kw: 253 }.into(), format!("0086 {id} 000000fd")),
        (UpdateFailMalformedHtlc { channel_id, id: 1, sha256_of_onion: [0x77; 32], failure_code: 0xc004 }.into(),
            format!("0087 {id} 0000000000000001 {hash} c004")),
        (ChannelReestablish {
            channel_id, next_commitment_number: 2, next_revocation_number: 1, your_last_per_commitment_secret: [0x55; 32],
            my_current_per_commitment_point: point, next_local_nonces,
        }.into(), format!("0088 {id} 0000000000000002 0000000000000001 {share} {point_hex} 1662{hash}{nonce}")),
    ];
    examples.into_iter().map(|(message, text)| (message, decode_hex(&text))).collect()
}

fn decode_hex(text: &str) -> Vec<u8> {
    hex::decode(text.replace(' ', "")).unwrap()
}

fn find_example(name: &str) -> (Message, Vec<u8>) {
    list_examples()
        .into_iter()
        .find(|(message, _)| message.get_name() == name)
        .unwrap()
}

#[test]
fn every_message_has_the_bolt_encoding() {
    for (message, bytes) in list_examples() {
        assert_eq!(
            hex::encode(message.encode().unwrap()),
            hex::encode(&bytes),
            "{}",
            message.get_name()
        );
        assert_eq!(Message::decode(&bytes).unwrap(), message);
        assert_eq!(
            borsh::from_slice::<Message>(&borsh::to_vec(&message).unwrap()).unwrap(),
            message
        );
        assert_eq!(
            Message::decode(&bytes[..bytes.len() - 1]),
            Err(WireError::Truncated)
        );
    }
}

#[test]
fn every_message_follows_the_extension_rules() {
    for (message, bytes) in list_examples() {
        for (extension, expected) in [
            ("fe00020001 0109", Ok(message.clone())),
            ("ff0000000100000001 00", Ok(message.clone())),
            (
                "fe00020000 00",
                Err(WireError::UnknownEvenTlv { tlv_type: 0x20000 }),
            ),
            (
                "fe00020001 00 fe00020001 00",
                Err(WireError::UnorderedTlv { tlv_type: 0x20001 }),
            ),
            (
                "fe00020003 00 fe00020001 00",
                Err(WireError::UnorderedTlv { tlv_type: 0x20001 }),
            ),
            ("fd00fb 00", Err(WireError::NonMinimalBigSize)),
            ("fe0000ffff 00", Err(WireError::NonMinimalBigSize)),
            (
                "fe00020001 ff00000000ffffffff",
                Err(WireError::NonMinimalBigSize),
            ),
            ("fe00020001 ffffffffffffffffff", Err(WireError::Truncated)),
            ("fe00020001", Err(WireError::Truncated)),
        ] {
            assert_eq!(
                Message::decode(&[bytes.clone(), decode_hex(extension)].concat()),
                expected,
                "{extension}"
            );
        }
    }
}

#[test]
fn invalid_fields_are_refused() {
    let decode_mutated = |name, mutate: fn(&mut Vec<u8>)| {
        let (_, mut bytes) = find_example(name);
        mutate(&mut bytes);
        Message::decode(&bytes).unwrap_err()
    };
    assert_eq!(
        decode_mutated("commitment_signed", |bytes| bytes[40] = 1),
        WireError::NonZeroSignature
    );
    assert_eq!(
        decode_mutated("channel_ready", |bytes| bytes[34] = 5),
        WireError::InvalidPoint
    );
    assert_eq!(
        decode_mutated("channel_ready", |bytes| bytes.truncate(67)),
        WireError::MissingTlv { tlv_type: 4 }
    );
    let extend_nonce = |bytes: &mut Vec<u8>| {
        bytes[78] += 1;
        bytes.push(0);
    };
    assert_eq!(
        decode_mutated("channel_ready", extend_nonce),
        WireError::OversizedTlv { tlv_type: 4 }
    );
    assert_eq!(
        decode_mutated("closing_sig", |bytes| bytes.truncate(52)),
        WireError::ClosingSignatureCount { signature_count: 0 }
    );
    assert_eq!(
        Message::decode(&[0x80, 0]),
        Err(WireError::UnknownEvenMessage {
            message_type: 0x8000
        })
    );
    assert_eq!(
        Message::decode(&[0x80, 1, 9]),
        Ok(Message::Unknown {
            message_type: 0x8001
        })
    );
}

#[test]
fn message_size_is_bounded() {
    let encode = |count| {
        let htlc_signatures = vec![[1; 64]; count];
        Message::from(CommitmentSigned {
            channel_id: CHANNEL_ID,
            htlc_signatures,
            funding_txid: None,
            signature: SIGNATURE,
        })
        .encode()
    };
    assert!(encode(966).is_ok());
    assert!(matches!(encode(65_536), Err(WireError::TooLong { .. })));
    let build_pong = |num_pong_bytes| {
        Ping {
            num_pong_bytes,
            ignored: vec![],
        }
        .build_pong()
    };
    assert_eq!(
        Message::from(build_pong(65_531).unwrap())
            .encode()
            .unwrap()
            .len(),
        MAX_MESSAGE_SIZE
    );
    assert_eq!(build_pong(65_532), None);
}

#[test]
fn init_features_are_merged_and_checked() {
    let Ok(Message::Init(init)) = Message::decode(&decode_hex("0010 000102 0003000200")) else {
        panic!("expected init")
    };
    assert_eq!(init.features, Features::from_bits([1, 9]));
    assert!(
        !init
            .features
            .supports_channel_type(CommitmentFormat::Anchors)
    );
    assert!(Features::build_init_features().supports_channel_type(CommitmentFormat::Anchors));
    assert_eq!(
        Features::build_init_features().find_unsupported_init_bit(),
        None
    );
    assert_eq!(
        Features::build_channel_type(CommitmentFormat::Anchors).find_unsupported_init_bit(),
        Some(266)
    );
    assert_eq!(
        Features::from_bits([80, 100, 101]).find_unsupported_init_bit(),
        Some(100)
    );
}

#[test]
fn channel_id_mixes_in_the_output_index() {
    let channel_id =
        ChannelId::from_funding_outpoint(&OutPoint::new(Txid::from_byte_array([0x11; 32]), 0x0102));
    assert_eq!(channel_id.to_string(), format!("{}1013", "11".repeat(30)));
    assert_eq!(channel_id.to_string().parse(), Ok(channel_id));
}

#[test]
fn debug_output_omits_secrets() {
    for (name, secret) in [
        ("revoke_and_ack", "85, 85"),
        ("channel_reestablish", "85, 85"),
        ("update_fulfill_htlc", "119, 119"),
    ] {
        assert!(
            !format!("{:?}", find_example(name).0).contains(secret),
            "{name}"
        );
    }
}

fn assert_decoding_is_stable(bytes: &[u8]) {
    if let Ok(message) = Message::decode(bytes) {
        assert_eq!(Message::decode(&message.encode().unwrap()), Ok(message));
    }
}

#[test]
fn arbitrary_and_mutated_bytes_never_panic() {
    let examples = list_examples();
    let strategy = (
        prop::collection::vec(any::<(usize, u8)>(), 1..4),
        prop::collection::vec(any::<u8>(), 0..200),
        any::<usize>(),
    );
    proptest!(ProptestConfig::with_cases(1000), |((edits, random_bytes, split_index) in strategy)| {
        for (_, bytes) in &examples {
            let mut mutated = bytes.clone();
            for (index, byte) in &edits {
                mutated[index % bytes.len()] = *byte;
            }
            assert_decoding_is_stable(&mutated);
            assert_decoding_is_stable(&[&bytes[..split_index % (bytes.len() + 1)], &random_bytes].concat());
        }
    });
}

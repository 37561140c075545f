//! What is particular to zero-fee commitments.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, consensus::encode::deserialize_hex};
use lnquorum_channel::single_signer::to_point;
use lnquorum_channel::*;
use lnquorum_crypto::Point;
use secp256k1::SecretKey;
use serde_json::Value;

use crate::fixture::*;
use crate::vectors::decode_array;

const PARTIES: Parties = Parties {
    seed: [1; 32],
    format: CommitmentFormat::ZeroFee,
};

#[test]
fn anchor_takes_trimmed_amounts_up_to_its_dust_limit_and_the_rest_is_fee() {
    for (htlc_msat, expected_anchor_sat, expected_fee_sat) in [
        (900_000, 0, 0),
        (900_001, 1, 0),
        (239_000, 239, 0),
        (353_000, 240, 113),
    ] {
        let content =
            PARTIES.build_content(Side::Local, vec![build_htlc(Side::Local, 0, htlc_msat)]);
        let commitment = PARTIES.build_context().build_commitment(&content).unwrap();
        let outputs = &commitment.transaction.output;
        assert_eq!(commitment.transaction.version.0, 3);
        assert_eq!(commitment.output_kinds[0], OutputKind::SharedAnchor);
        assert_eq!(outputs[0].script_pubkey.to_hex_string(), "51024e73");
        assert_eq!(outputs[0].value.to_sat(), expected_anchor_sat);
        let total_sat: u64 = outputs.iter().map(|output| output.value.to_sat()).sum();
        assert_eq!(FUNDING_SAT - total_sat, expected_fee_sat);
    }
}

#[test]
fn largest_commitment_fits_the_size_limit_of_version_3() {
    let build = |count| {
        let htlcs = (0..count).flat_map(|id| SIDES.map(|side| build_htlc(side, id, 900_000)));
        (PARTIES.build_context())
            .build_commitment(&PARTIES.build_content(Side::Local, htlcs.collect()))
    };
    let signed = attach_funding_signature(&build(114).unwrap().transaction, &[1; 64]);
    assert!(signed.vsize() <= 10_000);
    assert!(matches!(build(115), Err(ChannelError::TooManyHtlcs { .. })));
}

#[test]
fn parameters_keep_their_format_and_size_when_encoded() {
    for funder in SIDES {
        let [zero_fee, anchors] = Parties::for_each_format(1).map(|parties| {
            let parameters = ChannelParameters {
                funder,
                ..parties.build_parameters()
            };
            let bytes = borsh::to_vec(&parameters).unwrap();
            assert_eq!(
                borsh::from_slice::<ChannelParameters>(&bytes).unwrap(),
                parameters
            );
            bytes.len()
        });
        assert_eq!(zero_fee, anchors);
    }
}

/// The peer's basepoints are ours, its own point, or keys of the false point. The revocation key is
/// symmetric in its two points, so the second choice gives a false point the true revocation key.
#[test]
fn no_choice_of_basepoints_proves_a_false_point() {
    for parties in Parties::for_each_format(1) {
        let honest = parties.build_parameters();
        let htlcs = SIDES.map(|side| build_htlc(side, 0, 900_000));
        let content = parties.build_content(Side::Remote, htlcs.to_vec());
        let (point, false_point) = (
            content.per_commitment_point,
            honest.local_keys.revocation_basepoint,
        );
        let false_keys = CommitmentKeys::derive(&honest, Side::Remote, &false_point).unwrap();
        for remote_keys in [
            honest.local_keys,
            PartyKeys {
                revocation_basepoint: point,
                ..honest.local_keys
            },
            PartyKeys {
                payment_basepoint: false_keys.revocation_key,
                ..honest.remote_keys
            },
            PartyKeys {
                payment_basepoint: false_keys.delayed_key.key,
                ..honest.remote_keys
            },
        ] {
            let context = ChannelContext::new(ChannelParameters {
                remote_keys,
                ..honest
            })
            .unwrap();
            for owner in SIDES {
                let content = CommitmentContent {
                    owner,
                    ..content.clone()
                };
                let commitment = context.build_commitment(&content).unwrap().transaction;
                let is_proven = |owner, point| {
                    let kinds = context.classify_outputs(&commitment, owner, point, &htlcs);
                    kinds.unwrap().iter().any(OutputKind::proves_point)
                };
                assert!(is_proven(owner, point));
                assert!(SIDES.iter().all(|side| !is_proven(*side, false_point)));
            }
        }
    }
}

fn parse_point(value: &Value) -> Point {
    Point(value.as_str().unwrap().parse().unwrap())
}

fn build_vector_context(vectors: &Value, case: &Value) -> ChannelContext {
    let derive_point = |name: String| {
        to_point(
            &SecretKey::from_secret_bytes(decode_array(&vectors[name]))
                .unwrap()
                .public_key(),
        )
    };
    let derive_keys = |side| PartyKeys {
        funding_key: derive_point(format!("{side}_funding_priv")),
        revocation_basepoint: parse_point(&vectors["revocation_basepoint"]),
        payment_basepoint: derive_point(format!("{side}_payment_basepoint_secret")),
        delayed_payment_basepoint: derive_point("local_delayed_payment_basepoint_secret".into()),
        htlc_basepoint: derive_point(format!("{side}_htlc_basepoint_secret")),
    };
    let config = PartyConfig {
        dust_limit_sat: case["dust_limit_satoshis"].as_u64().unwrap(),
        to_self_delay: vectors["to_self_delay"].as_u64().unwrap() as u16,
        ..PartyConfig::with_reserve(0)
    };
    let txid = vectors["funding_txid"].as_str().unwrap().parse().unwrap();
    let parameters = ChannelParameters {
        format: CommitmentFormat::ZeroFee,
        local_keys: derive_keys("local"),
        remote_keys: derive_keys("remote"),
        local_config: config,
        remote_config: config,
        funder: Side::Local,
        funding_outpoint: OutPoint::new(txid, vectors["funding_index"].as_u64().unwrap() as u32),
        funding_sat: vectors["funding_amount_satoshis"].as_u64().unwrap(),
    };
    ChannelContext::new(parameters).unwrap()
}

#[test]
#[ignore = "reads the external test vectors"]
fn transaction_vectors_match() {
    // The shared vectors lack bolt03/taproot-zero-fee-commitments-test.json of the pull request.
    let Some(path) = std::env::var_os("LNQUORUM_ZERO_FEE_VECTORS") else {
        return eprintln!("skipped: LNQUORUM_ZERO_FEE_VECTORS is not set");
    };
    let vectors: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let parse_txid = |value: &Value| {
        deserialize_hex::<Transaction>(value.as_str().unwrap())
            .unwrap()
            .compute_txid()
    };
    let cases = vectors["tests"].as_array().unwrap();
    assert_eq!(cases.len(), 11);
    for case in cases {
        let list_items = |name: &str| case[name].as_array().into_iter().flatten();
        let htlcs = SIDES.into_iter().flat_map(|offerer| {
            list_items(offerer.select("outgoing_htlcs", "incoming_htlcs")).map(move |htlc| Htlc {
                offerer,
                id: htlc["id"].as_u64().unwrap(),
                amount_msat: htlc["amount_msat"].as_u64().unwrap(),
                payment_hash: decode_array(&htlc["payment_hash"]),
                cltv_expiry: htlc["cltv_expiry"].as_u64().unwrap() as u32,
            })
        });
        let content = CommitmentContent {
            owner: Side::Local,
            number: vectors["commitment_number"].as_u64().unwrap(),
            per_commitment_point: parse_point(&vectors["per_commitment_point"]),
            feerate_per_kw: 0,
            local_balance_msat: case["to_local_msat"].as_u64().unwrap(),
            remote_balance_msat: case["to_remote_msat"].as_u64().unwrap(),
            htlcs: htlcs.collect(),
        };
        let commitment = build_vector_context(&vectors, case)
            .build_commitment(&content)
            .unwrap();
        assert_eq!(
            commitment.txid,
            parse_txid(&case["signed_commit_tx"]),
            "{}",
            case["name"]
        );
        let expected =
            list_items("signed_htlc_success_txs").chain(list_items("signed_htlc_timeout_txs"));
        let actual = (commitment.htlcs.iter()).map(|htlc| htlc.transaction.compute_txid());
        assert_eq!(
            BTreeSet::from_iter(actual),
            expected.map(parse_txid).collect(),
            "{}",
            case["name"]
        );
    }
}

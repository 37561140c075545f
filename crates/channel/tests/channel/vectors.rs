//! The test vectors of the simple taproot BOLT.

use bitcoin::{
    OutPoint, ScriptBuf, Transaction,
    consensus::encode::{deserialize_hex, serialize_hex},
};
use lnquorum_channel::single_signer::to_public_key;
use lnquorum_channel::*;
use lnquorum_crypto::Point;
use secp256k1::musig::{AggregatedNonce, PartialSignature, PublicNonce, Session};
use serde_json::Value;

use crate::fixture::*;

fn load_vectors() -> (Value, Parties) {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../../shared/vectors/bolt-taproot/vectors.json"
    );
    let vectors: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let seed = decode_array(&vectors["params"]["seed"]);
    (
        vectors,
        Parties {
            seed,
            ..Parties::new(0)
        },
    )
}

pub fn decode_array<const SIZE: usize>(value: &Value) -> [u8; SIZE] {
    hex::decode(value.as_str().unwrap())
        .unwrap()
        .try_into()
        .unwrap()
}

fn build_context(vectors: &Value, parties: &Parties, dust_limit_sat: u64) -> ChannelContext {
    let funding: Transaction = deserialize_hex(
        vectors["scripts"]["funding"]["funding_tx_hex"]
            .as_str()
            .unwrap(),
    )
    .unwrap();
    let parameters = parties.build_parameters();
    let config = PartyConfig {
        dust_limit_sat,
        to_self_delay: 144,
        ..parameters.local_config
    };
    let funding_outpoint = OutPoint::new(funding.compute_txid(), 0);
    ChannelContext::new(ChannelParameters {
        local_config: config,
        remote_config: config,
        funding_outpoint,
        ..parameters
    })
    .unwrap()
}

#[test]
#[ignore = "reads the external test vectors"]
fn key_vectors_match() {
    let (vectors, parties) = load_vectors();
    let parameters = parties.build_parameters();
    let [local_point, remote_point] = SIDES.map(|side| parties.derive_commitment_point(side));
    let local_keys = CommitmentKeys::derive(&parameters, Side::Local, &local_point).unwrap();
    let remote_keys = CommitmentKeys::derive(&parameters, Side::Remote, &remote_point).unwrap();
    let [local_htlc_keys, remote_htlc_keys] =
        [local_point, remote_point].map(|point| HtlcKeys::derive(&parameters, &point).unwrap());
    for (name, Point(key)) in [
        ("derived_local_delayed_pubkey", local_keys.delayed_key.key),
        ("derived_revocation_pubkey", local_keys.revocation_key),
        ("derived_local_htlc_pubkey", local_htlc_keys.local.key),
        ("derived_remote_htlc_pubkey", local_htlc_keys.remote.key),
        (
            "remote_commit_revocation_pubkey",
            remote_keys.revocation_key,
        ),
        (
            "remote_commit_local_htlc_pubkey",
            remote_htlc_keys.local.key,
        ),
        (
            "remote_commit_remote_htlc_pubkey",
            remote_htlc_keys.remote.key,
        ),
    ] {
        assert_eq!(key.to_string(), vectors["params"]["keys"][name], "{name}");
    }
    let funding_key = FundingKey::new(
        &parameters.local_keys.funding_key,
        &parameters.remote_keys.funding_key,
    )
    .unwrap();
    assert_eq!(
        funding_key.internal_key.0.x_only_public_key().0.to_string(),
        vectors["scripts"]["funding"]["combined_funding_key"]
    );
}

/// An output script commits to its internal key and to every byte of every leaf.
#[test]
#[ignore = "reads the external test vectors"]
fn script_vectors_match() {
    let (vectors, parties) = load_vectors();
    let context = build_context(&vectors, &parties, 354);
    let point = parties.derive_commitment_point(Side::Local);
    let build_htlc_script = |owner, offerer| {
        context
            .build_htlc_script(
                owner,
                &parties.derive_commitment_point(owner),
                &build_htlc(offerer, 0, 0),
            )
            .unwrap()
    };
    let second_level_script = context
        .build_second_level_script(Side::Local, &point)
        .unwrap();
    let scripts: [(&str, ScriptBuf); 11] = [
        ("funding", context.build_funding_output().script_pubkey),
        (
            "to_local",
            context.build_to_local_script(Side::Local, &point).unwrap(),
        ),
        ("to_remote", context.build_to_remote_script(Side::Local)),
        (
            "local_anchor",
            context
                .build_owner_anchor_script(Side::Local, &point)
                .unwrap(),
        ),
        (
            "remote_anchor",
            context.build_counterparty_anchor_script(Side::Local),
        ),
        (
            "offered_htlc_local_commit",
            build_htlc_script(Side::Local, Side::Local),
        ),
        (
            "accepted_htlc_local_commit",
            build_htlc_script(Side::Local, Side::Remote),
        ),
        (
            "offered_htlc_remote_commit",
            build_htlc_script(Side::Remote, Side::Remote),
        ),
        (
            "accepted_htlc_remote_commit",
            build_htlc_script(Side::Remote, Side::Local),
        ),
        ("second_level_htlc_success", second_level_script.clone()),
        ("second_level_htlc_timeout", second_level_script),
    ];
    assert_eq!(vectors["scripts"].as_object().unwrap().len(), scripts.len());
    for (name, script) in scripts {
        assert_eq!(
            script.to_hex_string(),
            vectors["scripts"][name]["pkscript"],
            "{name}"
        );
    }
}

#[test]
#[ignore = "reads the external test vectors"]
fn transaction_vectors_match() {
    let (vectors, parties) = load_vectors();
    let cases = vectors["transactions"].as_array().unwrap();
    assert_eq!(cases.len(), 3);
    for case in cases {
        let context = build_context(
            &vectors,
            &parties,
            case["dust_limit_satoshis"].as_u64().unwrap_or(354),
        );
        let htlcs = (0..)
            .zip(case["htlcs"].as_array().into_iter().flatten())
            .map(|(id, htlc)| Htlc {
                offerer: if htlc["incoming"] == true {
                    Side::Remote
                } else {
                    Side::Local
                },
                id,
                amount_msat: htlc["amount_msat"].as_u64().unwrap(),
                payment_hash: compute_payment_hash(&decode_array(&htlc["preimage"])),
                cltv_expiry: htlc["expiry"].as_u64().unwrap() as u32,
            });
        let content = CommitmentContent {
            feerate_per_kw: case["fee_per_kw"].as_u64().unwrap() as u32,
            local_balance_msat: case["local_balance_msat"].as_u64().unwrap(),
            remote_balance_msat: case["remote_balance_msat"].as_u64().unwrap(),
            ..parties.build_content(Side::Local, htlcs.collect())
        };
        let commitment = context.build_commitment(&content).unwrap();
        assert_commitment_matches(&context, &commitment, case);

        let descriptions = case["htlc_descs"].as_array().map_or(&[][..], Vec::as_slice);
        assert_eq!(commitment.htlcs.len(), descriptions.len());
        for (htlc, description) in commitment.htlcs.iter().zip(descriptions) {
            let plan = parties
                .build_second_level_claim(&commitment, htlc)
                .resolve(&context, content.per_commitment_point)
                .unwrap();
            let prevouts = [commitment.transaction.output[htlc.output_index as usize].clone()];
            let mut transaction = htlc.transaction.clone();
            parties.sign_input(&plan, &mut transaction, 0, &prevouts);
            assert_eq!(
                hex::encode(&transaction.input[0].witness[0][..64]),
                description["remote_partial_sig_hex"]
            );
            assert_eq!(
                serialize_hex(&transaction),
                description["resolution_tx_hex"]
            );
            assert_valid_input(&transaction, 0, &prevouts);
        }
    }
}

/// Takes the aggregated signature from the vector, and verifies it and the remote party's partial
/// signature against the computed sighash.
fn assert_commitment_matches(context: &ChannelContext, commitment: &Commitment, case: &Value) {
    let expected: Transaction =
        deserialize_hex(case["expected_commitment_tx_hex"].as_str().unwrap()).unwrap();
    let signed = attach_funding_signature(
        &commitment.transaction,
        expected.input[0].witness[0].try_into().unwrap(),
    );
    assert_eq!(serialize_hex(&signed), case["expected_commitment_tx_hex"]);
    assert_valid_input(&signed, 0, &[context.build_funding_output()]);

    let [local_key, remote_key] = SIDES.map(|side| context.parameters().get_keys(side).funding_key);
    let cache = FundingKey::new(&local_key, &remote_key)
        .unwrap()
        .build_key_agg_cache()
        .unwrap();
    let [local_nonce, remote_nonce] = ["local_nonce", "remote_nonce"]
        .map(|name| PublicNonce::from_byte_array(&decode_array(&case[name])).unwrap());
    let session = Session::new(
        &cache,
        AggregatedNonce::new(&[&local_nonce, &remote_nonce]),
        &commitment.funding_sighash,
    );
    let partial_signature =
        PartialSignature::from_byte_array(&decode_array(&case["remote_partial_sig"])).unwrap();
    assert!(session.partial_verify(
        &cache,
        &partial_signature,
        &remote_nonce,
        to_public_key(&remote_key)
    ));
}

//! Runs the gateway's private field parsers on Protocol Buffers messages.

#[path = "../../crates/gateway/src/parse.rs"]
mod parse;

use prost::Message;

use crate::{RECORDING, proto};

pub fn parse_fields(bytes: &[u8]) -> Option<()> {
    let results = [
        Message::decode(bytes).is_ok_and(|keys| parse::parse_keys(&keys).is_ok()),
        Message::decode(bytes).is_ok_and(|signatures| parse::parse_signatures(&signatures).is_ok()),
        Message::decode(bytes).is_ok_and(|update| parse::parse_local_updates(&[update]).is_ok()),
        Message::decode(bytes).is_ok_and(|update| parse::parse_remote_updates(&[update]).is_ok()),
        Message::decode(bytes).is_ok_and(|input| parse::parse_wallet_inputs(&[input]).is_ok()),
        Message::decode(bytes).is_ok_and(|resolution| parse::parse_evidence(&resolution).is_ok()),
        Message::decode(bytes).map(parse::parse_route).is_ok(),
        parse::parse_config("config", Message::decode(bytes).ok()).is_ok(),
        parse::parse_approval("approval", bytes).is_ok(),
    ];
    results.contains(&true).then_some(())
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let manifest = RECORDING.cluster.keys.cluster.manifest();
    let point = manifest.wallet_key.public_key().to_compressed();
    let keys = proto::PartyKeys {
        funding_key: point.into(),
        revocation_basepoint: point.into(),
        payment_basepoint: point.into(),
        delayed_payment_basepoint: point.into(),
        htlc_basepoint: point.into(),
    };
    let signatures = proto::CommitmentSignatures {
        partial_signature: vec![1; 32],
        nonce: point.repeat(2),
        htlc_signatures: vec![vec![1; 64]],
    };
    vec![keys.encode_to_vec(), signatures.encode_to_vec()]
}

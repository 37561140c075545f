//! Between the messages of the peers and those of the gateway.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use lnquorum_channel::wire::PartialSignatureWithNonce;
use lnquorum_channel::{PartyConfig, PartyKeys};
use lnquorum_crypto::Point;
use lnquorum_gateway::proto;

pub fn parse_bytes<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes
        .try_into()
        .expect("the field has its documented length")
}

pub fn parse_point(bytes: &[u8]) -> Point {
    Point::from_compressed(&parse_bytes::<33>(bytes))
        .expect("the gateway returns points on the curve")
}

pub fn format_point(point: Point) -> Vec<u8> {
    point.to_compressed().into()
}

pub fn parse_outpoint(outpoint: &proto::OutPoint) -> OutPoint {
    OutPoint::new(
        Txid::from_byte_array(parse_bytes(&outpoint.txid)),
        outpoint.index,
    )
}

pub fn format_outpoint(outpoint: OutPoint) -> proto::OutPoint {
    proto::OutPoint {
        txid: outpoint.txid.to_byte_array().into(),
        index: outpoint.vout,
    }
}

pub fn parse_keys(keys: &proto::PartyKeys) -> PartyKeys {
    PartyKeys {
        funding_key: parse_point(&keys.funding_key),
        revocation_basepoint: parse_point(&keys.revocation_basepoint),
        payment_basepoint: parse_point(&keys.payment_basepoint),
        delayed_payment_basepoint: parse_point(&keys.delayed_payment_basepoint),
        htlc_basepoint: parse_point(&keys.htlc_basepoint),
    }
}

pub fn format_keys(keys: PartyKeys) -> proto::PartyKeys {
    proto::PartyKeys {
        funding_key: format_point(keys.funding_key),
        revocation_basepoint: format_point(keys.revocation_basepoint),
        payment_basepoint: format_point(keys.payment_basepoint),
        delayed_payment_basepoint: format_point(keys.delayed_payment_basepoint),
        htlc_basepoint: format_point(keys.htlc_basepoint),
    }
}

pub fn format_config(config: PartyConfig) -> proto::PartyConfig {
    proto::PartyConfig {
        dust_limit_sat: config.dust_limit_sat,
        to_self_delay: config.to_self_delay.into(),
        channel_reserve_sat: config.channel_reserve_sat,
        max_accepted_htlcs: config.max_accepted_htlcs.into(),
        max_htlc_value_in_flight_msat: config.max_htlc_value_in_flight_msat,
        htlc_minimum_msat: config.htlc_minimum_msat,
    }
}

pub fn parse_signature(partial_signature: &[u8], nonce: &[u8]) -> PartialSignatureWithNonce {
    PartialSignatureWithNonce {
        partial_signature: parse_bytes(partial_signature),
        nonce: parse_bytes(nonce),
    }
}

pub fn format_signatures(
    signature: &PartialSignatureWithNonce,
    htlc_signatures: &[[u8; 64]],
) -> proto::CommitmentSignatures {
    proto::CommitmentSignatures {
        partial_signature: signature.partial_signature.into(),
        nonce: signature.nonce.into(),
        htlc_signatures: htlc_signatures.iter().map(Vec::from).collect(),
    }
}

pub fn wrap_update(kind: proto::update::Kind) -> proto::Update {
    proto::Update { kind: Some(kind) }
}

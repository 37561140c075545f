//! Request fields as protocol values. Every error names its field.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use lnquorum_channel::{PartyConfig, PartyKeys};
use lnquorum_crypto::{PartialSignature, Point, PublicNonce, SchnorrSignature};
use lnquorum_protocol::spend::WalletInput;
use lnquorum_protocol::{
    Approval, Backing, Evidence, IncomingHtlcId, LocalUpdate, PaymentCircuit, PeerSignatures,
    RemoteUpdate, Update,
};
use lnquorum_setup::ProposalFile;

use crate::error::{CallError, CallResult};
use crate::proto::{self, backing, update};

pub fn require_field<T>(name: &str, value: Option<T>) -> CallResult<T> {
    value.ok_or_else(|| CallError::from_argument(format!("{name} is not set")))
}

pub fn parse_bytes<const N: usize>(name: &str, bytes: &[u8]) -> CallResult<[u8; N]> {
    bytes.try_into().map_err(|_| {
        CallError::from_argument(format!("{name}: expected {N} bytes, got {}", bytes.len()))
    })
}

pub fn parse_point(name: &str, bytes: &[u8]) -> CallResult<Point> {
    Point::from_compressed(&parse_bytes(name, bytes)?)
        .map_err(|error| CallError::from_argument(format!("{name}: {error}")))
}

pub fn parse_nonce(name: &str, bytes: &[u8]) -> CallResult<PublicNonce> {
    PublicNonce::from_bytes(&parse_bytes(name, bytes)?)
        .map_err(|error| CallError::from_argument(format!("{name}: {error}")))
}

pub fn parse_approval(name: &str, bytes: &[u8]) -> CallResult<Approval> {
    ProposalFile::parse(bytes, name)
        .map(|file| file.approval)
        .map_err(|error| CallError::from_argument(error.to_string()))
}

pub fn parse_outpoint(name: &str, outpoint: Option<&proto::OutPoint>) -> CallResult<OutPoint> {
    let outpoint = require_field(name, outpoint)?;
    Ok(OutPoint {
        txid: Txid::from_byte_array(parse_bytes("txid", &outpoint.txid)?),
        vout: outpoint.index,
    })
}

pub fn parse_wallet_inputs(inputs: &[proto::WalletInput]) -> CallResult<Vec<WalletInput>> {
    let parse_input = |input: &proto::WalletInput| {
        Ok(WalletInput {
            outpoint: parse_outpoint("outpoint", input.outpoint.as_ref())?,
            value_sat: input.value_sat,
        })
    };
    inputs.iter().map(parse_input).collect()
}

pub fn parse_keys(keys: &proto::PartyKeys) -> CallResult<PartyKeys> {
    Ok(PartyKeys {
        funding_key: parse_point("funding_key", &keys.funding_key)?,
        revocation_basepoint: parse_point("revocation_basepoint", &keys.revocation_basepoint)?,
        payment_basepoint: parse_point("payment_basepoint", &keys.payment_basepoint)?,
        delayed_payment_basepoint: parse_point(
            "delayed_payment_basepoint",
            &keys.delayed_payment_basepoint,
        )?,
        htlc_basepoint: parse_point("htlc_basepoint", &keys.htlc_basepoint)?,
    })
}

pub fn parse_config(name: &str, config: Option<proto::PartyConfig>) -> CallResult<PartyConfig> {
    let config = require_field(name, config)?;
    let parse_u16 = |field: &str, value: u32| {
        u16::try_from(value)
            .map_err(|_| CallError::from_argument(format!("{name}.{field}: {value} exceeds 65535")))
    };
    Ok(PartyConfig {
        dust_limit_sat: config.dust_limit_sat,
        to_self_delay: parse_u16("to_self_delay", config.to_self_delay)?,
        channel_reserve_sat: config.channel_reserve_sat,
        max_accepted_htlcs: parse_u16("max_accepted_htlcs", config.max_accepted_htlcs)?,
        max_htlc_value_in_flight_msat: config.max_htlc_value_in_flight_msat,
        htlc_minimum_msat: config.htlc_minimum_msat,
    })
}

pub fn parse_signatures(signatures: &proto::CommitmentSignatures) -> CallResult<PeerSignatures> {
    let htlc_signatures = signatures
        .htlc_signatures
        .iter()
        .map(|signature| parse_bytes("htlc_signatures", signature).map(SchnorrSignature));
    Ok(PeerSignatures {
        partial_signature: PartialSignature(parse_bytes(
            "partial_signature",
            &signatures.partial_signature,
        )?),
        nonce: parse_nonce("nonce", &signatures.nonce)?,
        htlc_signatures: htlc_signatures.collect::<CallResult<_>>()?,
    })
}

pub fn parse_local_updates(updates: &[proto::Update]) -> CallResult<Vec<LocalUpdate>> {
    parse_updates(updates, |backing| {
        let backing = require_field("backing", backing)?;
        let kind = match backing::Kind::try_from(backing.kind)
            .map_err(|error| CallError::from_argument(format!("backing.kind: {error}")))?
        {
            backing::Kind::Forward => Backing::Forward(IncomingHtlcId {
                slot: backing.source_slot,
                htlc_id: backing.source_htlc_id,
            }),
            backing::Kind::Payment => Backing::Payment,
            backing::Kind::Allowance => Backing::DailyLimit,
            backing::Kind::Probe => Backing::PaddingHtlc,
        };
        Ok((backing.ticket, kind))
    })
}

pub fn parse_remote_updates(updates: &[proto::Update]) -> CallResult<Vec<RemoteUpdate>> {
    parse_updates(updates, |_| Ok(()))
}

fn parse_updates<F>(
    updates: &[proto::Update],
    parse_backing: impl Fn(Option<proto::Backing>) -> CallResult<F>,
) -> CallResult<Vec<Update<F>>> {
    let parse_update = |update: &proto::Update| {
        Ok(
            match require_field("kind of an update", update.kind.as_ref())? {
                update::Kind::Add(add) => Update::Add {
                    amount_msat: add.amount_msat,
                    payment_hash: parse_bytes("payment_hash", &add.payment_hash)?,
                    cltv_expiry: add.cltv_expiry,
                    funding: parse_backing(add.backing)?,
                },
                update::Kind::Fulfill(fulfill) => Update::Fulfill {
                    htlc_id: fulfill.htlc_id,
                    preimage: parse_bytes("preimage", &fulfill.preimage)?,
                },
                &update::Kind::Fail(htlc_id) => Update::Fail { htlc_id },
                &update::Kind::FeeratePerKw(feerate_per_kw) => Update::Fee { feerate_per_kw },
            },
        )
    };
    updates.iter().map(parse_update).collect()
}

pub fn parse_circuit(circuit: proto::Route) -> PaymentCircuit {
    PaymentCircuit {
        slot: circuit.slot,
        offer_id: circuit.ticket,
        amount_msat: circuit.amount_msat,
        cltv_expiry: circuit.cltv_expiry,
    }
}

pub fn parse_evidence(resolution: &proto::Resolution) -> CallResult<Evidence> {
    Ok(match &resolution.confirmed_commitment_point[..] {
        [] => Evidence::Certified,
        point => Evidence::Ledger {
            per_commitment_point: parse_point("confirmed_commitment_point", point)?,
        },
    })
}

//! Protocol values as response fields.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Transaction, consensus};
use lnquorum_channel::{PartyConfig, PartyKeys, Side};
use lnquorum_crypto::Point;
use lnquorum_protocol::{
    Backing, Channel, LiveHtlc, LocalUpdate, OfferId, Outcome, PaymentCircuit, Phase, Refusal,
    SlotState, Stage, Update, get_party_keys,
};

use crate::error::CallResult;
use crate::proto::{self, backing, update};
use crate::service::list_local_updates;

pub fn format_channel_keys(state: &SlotState) -> CallResult<proto::ChannelKeys> {
    Ok(proto::ChannelKeys {
        slot: state.slot,
        keys: Some(format_keys(&get_party_keys(&state.keys))),
        first: format_commitment_point(state, 0)?,
        second: format_commitment_point(state, 1)?,
    })
}

fn format_keys(keys: &PartyKeys) -> proto::PartyKeys {
    proto::PartyKeys {
        funding_key: format_point(&keys.funding_key),
        revocation_basepoint: format_point(&keys.revocation_basepoint),
        payment_basepoint: format_point(&keys.payment_basepoint),
        delayed_payment_basepoint: format_point(&keys.delayed_payment_basepoint),
        htlc_basepoint: format_point(&keys.htlc_basepoint),
    }
}

fn format_point(point: &Point) -> Vec<u8> {
    point.to_compressed().into()
}

fn format_config(config: &PartyConfig) -> proto::PartyConfig {
    proto::PartyConfig {
        dust_limit_sat: config.dust_limit_sat,
        to_self_delay: config.to_self_delay.into(),
        channel_reserve_sat: config.channel_reserve_sat,
        max_accepted_htlcs: config.max_accepted_htlcs.into(),
        max_htlc_value_in_flight_msat: config.max_htlc_value_in_flight_msat,
        htlc_minimum_msat: config.htlc_minimum_msat,
    }
}

/// Returns our point and nonce for commitment `number`, if the state has that point.
pub fn format_commitment_point(
    state: &SlotState,
    number: u64,
) -> CallResult<Option<proto::CommitmentPoint>> {
    let Some(point) = state.get_point(number) else {
        return Ok(None);
    };
    let nonce = state
        .keys
        .to_public_keys()
        .compute_verification_nonce(&state.nonce_salt, number)
        .map_err(Refusal::from)?;
    Ok(Some(proto::CommitmentPoint {
        per_commitment_point: format_point(&point.point),
        nonce: nonce.to_bytes().into(),
    }))
}

/// Fills the fields that follow from the certified state.
pub fn format_channel(state: &SlotState, channel: &Channel) -> CallResult<proto::Channel> {
    let (offer_ids, parameters) = (&channel.offer_ids, channel.parameters());
    let preimages = offer_ids
        .fulfilled
        .iter()
        .map(|fulfillment| proto::Preimage {
            ticket: fulfillment.offer_id,
            preimage: fulfillment.preimage.into(),
            source_slot: fulfillment.incoming_htlc_id.slot,
            source_htlc_id: fulfillment.incoming_htlc_id.htlc_id,
        });
    let format_htlcs = |htlcs: &[LiveHtlc]| {
        let htlcs = htlcs.iter();
        htlcs.map(|live| format_htlc(channel, live)).collect()
    };
    let holder_points = (state.points.iter()).filter(|point| point.number >= state.revoked_count);
    let format_fee_update = |&(feerate_per_kw, stage)| proto::FeeUpdate {
        feerate_per_kw,
        stage: format_stage(stage),
    };
    let phase = match channel.phase {
        Phase::Opening => proto::channel::Phase::Opening,
        Phase::Ready => proto::channel::Phase::Ready,
        Phase::Shutdown => proto::channel::Phase::Shutdown,
    };
    Ok(proto::Channel {
        slot: state.slot,
        counterparty_node_id: channel.setup.peer_id.into(),
        funding_outpoint: Some(format_outpoint(parameters.funding_outpoint)),
        funding_script: channel
            .setup
            .context
            .build_funding_output()
            .script_pubkey
            .into_bytes(),
        next_holder_commitment_number: state.get_next_local_number(),
        holder_revoked_count: state.revoked_count,
        next_counterparty_commitment_number: channel.next_remote_number,
        counterparty_revoked_count: channel.history.count,
        next_holder_commitment: format_commitment_point(state, state.get_next_local_number())?,
        revoked_after_signing: channel.revoked_after_signing,
        holder_balance_msat: channel.local_balance_msat,
        htlcs: format_htlcs(&channel.htlcs),
        next_offered_htlc_id: channel.next_local_htlc_id,
        next_ticket: offer_ids
            .used
            .iter()
            .max()
            .map_or(offer_ids.floor, |offer_id| offer_id.saturating_add(1)),
        released_tickets: offer_ids.released.clone(),
        preimages: preimages.collect(),
        last_counterparty_secret: channel.last_remote_secret.0.into(),
        phase: phase.into(),
        is_funder: parameters.funder == Side::Local,
        funding_sat: parameters.funding_sat,
        open_height: channel.setup.open_height,
        holder_config: Some(format_config(&parameters.local_config)),
        counterparty_config: Some(format_config(&parameters.remote_config)),
        holder_keys: Some(format_keys(&parameters.local_keys)),
        counterparty_keys: Some(format_keys(&parameters.remote_keys)),
        holder_points: (holder_points.map(|point| format_point(&point.point))).collect(),
        counterparty_points: channel.remote_points.iter().map(format_point).collect(),
        feerate_per_kw: channel.feerate_per_kw,
        fee_updates: channel.fee_updates.iter().map(format_fee_update).collect(),
        next_incoming_htlc_id: channel.next_remote_htlc_id,
        unacknowledged_updates: (list_local_updates(channel).into_iter())
            .map(format_update)
            .collect(),
        replaced_htlcs: format_htlcs(&channel.replaced_htlcs),
        has_sent_shutdown: channel.extension.has_sent_shutdown || channel.phase == Phase::Shutdown,
        ..Default::default()
    })
}

fn format_htlc(channel: &Channel, live: &LiveHtlc) -> proto::Htlc {
    proto::Htlc {
        is_offered: live.htlc.offerer == Side::Local,
        id: live.htlc.id,
        amount_msat: live.htlc.amount_msat,
        payment_hash: live.htlc.payment_hash.into(),
        cltv_expiry: live.htlc.cltv_expiry,
        is_irrevocable: channel.is_irrevocable(live),
        is_being_removed: live.removal.is_some(),
        ticket: live.get_backing().map(|(offer_id, _)| offer_id),
        route: live.get_circuit().map(format_circuit),
        stage: format_stage(live.stage),
        removal: live.removal.map(|(outcome, stage)| proto::Removal {
            stage: format_stage(stage),
            preimage: match outcome {
                Outcome::Fulfilled(preimage) => preimage.into(),
                Outcome::Failed => Vec::new(),
            },
        }),
        backing: live.get_backing().map(format_backing),
        recorded_preimage: Vec::new(),
    }
}

fn format_stage(stage: Stage) -> i32 {
    i32::from(match stage {
        Stage::Proposed => proto::Stage::Proposed,
        Stage::Acknowledged => proto::Stage::Acknowledged,
        Stage::Returned => proto::Stage::Returned,
        Stage::Committed => proto::Stage::Committed,
    })
}

pub fn format_backing((offer_id, backing): (OfferId, Backing)) -> proto::Backing {
    let (kind, incoming_htlc_id) = match backing {
        Backing::Forward(incoming_htlc_id) => (backing::Kind::Forward, Some(incoming_htlc_id)),
        Backing::Payment => (backing::Kind::Payment, None),
        Backing::DailyLimit => (backing::Kind::Allowance, None),
        Backing::PaddingHtlc => (backing::Kind::Probe, None),
    };
    proto::Backing {
        kind: kind.into(),
        ticket: offer_id,
        source_slot: incoming_htlc_id.map_or(0, |incoming_htlc_id| incoming_htlc_id.slot),
        source_htlc_id: incoming_htlc_id.map_or(0, |incoming_htlc_id| incoming_htlc_id.htlc_id),
    }
}

fn format_update(update: LocalUpdate) -> proto::Update {
    let kind = match update {
        Update::Add {
            amount_msat,
            payment_hash,
            cltv_expiry,
            funding,
        } => update::Kind::Add(proto::AddHtlc {
            amount_msat,
            payment_hash: payment_hash.into(),
            cltv_expiry,
            backing: Some(format_backing(funding)),
        }),
        Update::Fulfill { htlc_id, preimage } => update::Kind::Fulfill(proto::FulfillHtlc {
            htlc_id,
            preimage: preimage.into(),
        }),
        Update::Fail { htlc_id } => update::Kind::Fail(htlc_id),
        Update::Fee { feerate_per_kw } => update::Kind::FeeratePerKw(feerate_per_kw),
    };
    proto::Update { kind: Some(kind) }
}

pub fn format_circuit(circuit: PaymentCircuit) -> proto::Route {
    proto::Route {
        slot: circuit.slot,
        ticket: circuit.offer_id,
        amount_msat: circuit.amount_msat,
        cltv_expiry: circuit.cltv_expiry,
    }
}

pub fn format_outpoint(outpoint: OutPoint) -> proto::OutPoint {
    proto::OutPoint {
        txid: outpoint.txid.to_byte_array().into(),
        index: outpoint.vout,
    }
}

/// The funding output of a transaction that funds one channel is its first.
pub fn format_funding(transaction: &Transaction) -> proto::FundingTransaction {
    let outpoint = OutPoint {
        txid: transaction.compute_txid(),
        vout: 0,
    };
    proto::FundingTransaction {
        transaction: consensus::serialize(transaction),
        funding_outpoint: Some(format_outpoint(outpoint)),
    }
}

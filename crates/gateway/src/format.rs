//! Protocol values as response fields.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Transaction, consensus};
use lnquorum_channel::Side;
use lnquorum_protocol::{Channel, LiveHtlc, Refusal, Route, SlotState, get_party_keys};

use crate::error::CallResult;
use crate::proto;

pub fn format_channel_keys(state: &SlotState) -> CallResult<proto::ChannelKeys> {
    let keys = get_party_keys(&state.keys);
    Ok(proto::ChannelKeys {
        slot: state.slot,
        keys: Some(proto::PartyKeys {
            funding_key: keys.funding_key.to_compressed().into(),
            revocation_basepoint: keys.revocation_basepoint.to_compressed().into(),
            payment_basepoint: keys.payment_basepoint.to_compressed().into(),
            delayed_payment_basepoint: keys.delayed_payment_basepoint.to_compressed().into(),
            htlc_basepoint: keys.htlc_basepoint.to_compressed().into(),
        }),
        first: format_commitment_point(state, 0)?,
        second: format_commitment_point(state, 1)?,
    })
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
        per_commitment_point: point.point.to_compressed().into(),
        nonce: nonce.to_bytes().into(),
    }))
}

pub fn format_channel(state: &SlotState, channel: &Channel) -> CallResult<proto::Channel> {
    let tickets = &channel.tickets;
    let preimages = tickets.fulfilled.iter().map(|fulfillment| proto::Preimage {
        ticket: fulfillment.ticket,
        preimage: fulfillment.preimage.into(),
    });
    Ok(proto::Channel {
        slot: state.slot,
        counterparty_node_id: channel.setup.peer_id.into(),
        funding_outpoint: Some(format_outpoint(channel.parameters().funding_outpoint)),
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
        htlcs: channel
            .htlcs
            .iter()
            .map(|live| format_htlc(channel, live))
            .collect(),
        next_offered_htlc_id: channel.next_local_htlc_id,
        next_ticket: tickets
            .used
            .iter()
            .max()
            .map_or(tickets.floor, |ticket| ticket.saturating_add(1)),
        released_tickets: tickets.released.clone(),
        preimages: preimages.collect(),
        last_counterparty_secret: channel.last_remote_secret.0.into(),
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
        ticket: live.get_backing().map(|(ticket, _)| ticket),
        route: live.get_route().map(format_route),
    }
}

pub fn format_route(route: Route) -> proto::Route {
    proto::Route {
        slot: route.slot,
        ticket: route.ticket,
        amount_msat: route.amount_msat,
        cltv_expiry: route.cltv_expiry,
    }
}

fn format_outpoint(outpoint: OutPoint) -> proto::OutPoint {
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

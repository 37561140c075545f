//! Passes the model what the peers and the ledger have seen.

use std::cell::RefMut;

use lnquorum_channel::Side;
use lnquorum_channel::wire::{ChannelId, Message};
use lnquorum_testkit::peers::{ChannelEvent, TransactionKind};

use super::Workload;
use crate::Violation;
use crate::reference::{Chain, Direction, HtlcTerms, Model};

impl Workload {
    /// Returns the model, with every event of the peers so far.
    pub fn get_model(&self) -> RefMut<'_, Model> {
        let mut model = self.model.borrow_mut();
        let events = std::mem::take(&mut self.system.peers.observed.borrow_mut().unread_events);
        for (channel_id, event) in events {
            (self.simulation).record_result(record_event(&mut model, channel_id, event));
        }
        model
    }

    pub fn read_chain(&self) -> Chain {
        let reports = self.simulation.funds.list_confirmed_transactions();
        Chain::from_iter(
            (reports.into_iter()).filter_map(|report| Some((report.transaction, report.height?))),
        )
    }
}

fn record_event(
    model: &mut Model,
    ChannelId(key): ChannelId,
    event: ChannelEvent,
) -> Result<(), Violation> {
    match event {
        ChannelEvent::MessageExchanged { sender, message } => {
            record_message(model, key, sender, *message)?
        }
        ChannelEvent::Funded {
            funding_outpoint, ..
        } => model.add_channel(key, funding_outpoint),
        ChannelEvent::TransactionAccepted {
            kind: TransactionKind::Commitment {
                is_revoked: true, ..
            },
            txid,
        } => model.record_breach(key, txid),
        ChannelEvent::TransactionAccepted {
            kind: TransactionKind::HtlcClaim,
            ..
        } => model.record_peer_claim(key),
        _ => {}
    }
    Ok(())
}

/// `Side::Local` is the peer.
fn record_message(
    model: &mut Model,
    key: [u8; 32],
    sender: Side,
    message: Message,
) -> Result<(), Violation> {
    let added = sender.select(Direction::Incoming, Direction::Outgoing);
    let removed = sender.select(Direction::Outgoing, Direction::Incoming);
    match message {
        Message::UpdateAddHtlc(add) => {
            let terms = HtlcTerms {
                id: add.id,
                hash: add.payment_hash,
                amount_msat: add.amount_msat,
                expiry: add.cltv_expiry,
            };
            model.add_htlc(key, added, terms)
        }
        Message::UpdateFulfillHtlc(removal) => model.remove_htlc(key, removed, removal.id, false),
        Message::UpdateFailHtlc(removal) => model.remove_htlc(key, removed, removal.id, true),
        Message::UpdateFailMalformedHtlc(removal) => {
            model.remove_htlc(key, removed, removal.id, true)
        }
        Message::RevokeAndAck(_) if sender == Side::Remote => {
            model.record_node_revocation(key);
            Ok(())
        }
        _ => Ok(()),
    }
}

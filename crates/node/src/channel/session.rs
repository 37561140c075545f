//! What lasts for one connection: the peer's nonce, and its messages that no step covers yet.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::MAX_HTLC_COUNT;
use lnquorum_channel::wire::{
    ChannelReestablish, FailureCode, Message, NextLocalNonces, UpdateAddHtlc,
};
use lnquorum_crypto::{Point, PublicNonce};
use lnquorum_protocol::{RemoteSecret, RemoteUpdate, Update};
use lnquorum_setup::NodeLimits;
use tokio::time::Instant;

use super::admission::Admission;
use super::onions::IncomingOnion;
use super::peer_timing::PeerTiming;
use super::planner::PeerMessages;
use super::queues::{QueuedMessage, UpdateBatch};
use super::reply_timeout::OwedReply;
use super::shutdown::Negotiation;
use super::terms::TermsExchange;
use super::{ChannelTask, Interruption, get_channel, parse_nonce, parse_peer_signatures};
use crate::peer::Connection;

const MAX_UNSIGNED_UPDATE_COUNT: usize = 4 * MAX_HTLC_COUNT;
/// A peer that waits for our replies has at most three such messages outstanding.
const MAX_QUEUED_MESSAGE_COUNT: usize = 8;

pub(super) struct Session {
    pub connection: Arc<Connection>,
    /// Whether the connection is closed, and the task has read all its messages.
    pub has_ended: bool,
    pub has_sent_reestablish: bool,
    /// The peer's `channel_reestablish`, until it is checked and answered.
    pub claim: Option<ChannelReestablish>,
    pub is_reestablished: bool,
    pub has_sent_ready: bool,
    pub is_usable: bool,
    /// The point of the peer's `channel_ready`.
    pub ready_point: Option<Point>,
    /// The nonce for the peer's next commitment.
    pub peer_nonce: Option<PublicNonce>,
    /// Whether the peer's newest commitment is unsent, because it waits for its replacement.
    pub is_commitment_withheld: bool,
    /// The peer's `commitment_signed` and `revoke_and_ack` messages, in wire order.
    pub queue: VecDeque<QueuedMessage>,
    /// The peer's updates after its last `commitment_signed`.
    pub unsigned: UpdateBatch,
    pub timing: PeerTiming,
    pub reply_deadline: Option<(OwedReply, Instant)>,
    pub negotiation: Negotiation,
    pub admission: Admission,
    pub terms: TermsExchange,
    /// The id of the peer's next HTLC, once it has added one on this connection.
    next_htlc_id: Option<u64>,
}

impl Session {
    /// `is_new_channel` is set for the connection that opened the channel, which needs no reestablish.
    pub fn new(connection: Arc<Connection>, is_new_channel: bool, limits: &NodeLimits) -> Self {
        Self {
            connection,
            has_ended: false,
            has_sent_reestablish: is_new_channel,
            claim: None,
            is_reestablished: is_new_channel,
            has_sent_ready: false,
            is_usable: false,
            ready_point: None,
            peer_nonce: None,
            is_commitment_withheld: false,
            queue: VecDeque::new(),
            unsigned: UpdateBatch::default(),
            timing: PeerTiming::new(
                Duration::from_millis(limits.merge_timeout_ms),
                Instant::now(),
            ),
            reply_deadline: None,
            negotiation: Negotiation::default(),
            admission: Admission::default(),
            terms: TermsExchange::default(),
            next_htlc_id: None,
        }
    }

    /// Returns the id of the peer's next HTLC.
    pub fn get_next_htlc_id(&self, certified_next_id: u64) -> u64 {
        self.next_htlc_id.unwrap_or(certified_next_id)
    }

    /// Tells whether a message is pending that has an effect without the peer's next one.
    pub fn has_unprocessed_messages(&self) -> bool {
        !self.queue.is_empty() || self.negotiation.has_unprocessed_signature()
    }

    /// Returns the planner's input.
    pub fn get_peer_messages(&self) -> PeerMessages<'_> {
        PeerMessages {
            queue: &self.queue,
            has_unsigned_updates: !self.unsigned.updates.is_empty(),
            is_connected: !self.connection.is_closed(),
            timing: &self.timing,
        }
    }

    fn receive_addition(
        &mut self,
        add: UpdateAddHtlc,
        onion: Option<Arc<IncomingOnion>>,
        certified_next_id: u64,
    ) -> Result<RemoteUpdate, Interruption> {
        let expected_id = self.get_next_htlc_id(certified_next_id);
        if add.id != expected_id {
            return Err(Interruption::Violation(format!(
                "update_add_htlc: expected id {expected_id}, got {}",
                add.id
            )));
        }
        self.next_htlc_id = Some(expected_id + 1);
        self.unsigned.add_times.push((add.id, Instant::now()));
        self.unsigned.onions.extend(onion);
        Ok(Update::Add {
            amount_msat: add.amount_msat,
            payment_hash: add.payment_hash,
            cltv_expiry: add.cltv_expiry,
            funding: (),
        })
    }
}

impl ChannelTask {
    /// Parses and queues a message. The rules of BOLT 2 are applied by the step that covers it.
    pub(super) fn receive_message(
        &mut self,
        message: Message,
        received_at: Instant,
        onion: Option<Arc<IncomingOnion>>,
    ) -> Result<(), Interruption> {
        let channel = get_channel(&self.state);
        let Some(session) = &mut self.session else {
            return Ok(());
        };
        let name = message.get_name();
        let has_claim = session.is_reestablished || session.claim.is_some();
        match message {
            // A peer that has lost the channel asks for our commitment like this, without a nonce.
            Message::ChannelReestablish(claim) if claim.next_commitment_number == 0 => {
                return Err(Interruption::Violation(
                    "channel_reestablish: next_commitment_number is 0".into(),
                ));
            }
            Message::ChannelReestablish(claim) if !has_claim => {
                session.peer_nonce = Some(find_nonce(&self.handle, &claim.next_local_nonces)?);
                session.claim = Some(claim);
            }
            // Accepted before `channel_reestablish` too, because lnd can send them in that order.
            Message::ChannelReady(ready) if channel.next_remote_number == 1 => {
                session.peer_nonce = Some(parse_nonce(&ready.next_local_nonce)?);
                session.ready_point = Some(ready.second_per_commitment_point);
                session.terms.received_alias = ready.alias;
            }
            Message::ChannelReady(ready) => session.terms.received_alias = ready.alias,
            Message::ChannelUpdate(update) => {
                session.terms.received_update = Some(Box::new(update))
            }
            _ if !has_claim => {
                return Err(Interruption::Disconnect(format!(
                    "expected channel_reestablish, got {name}"
                )));
            }
            Message::UpdateAddHtlc(add) => {
                let update = session.receive_addition(add, onion, channel.next_remote_htlc_id)?;
                session.unsigned.updates.push(update);
            }
            Message::UpdateFulfillHtlc(fulfill) => session.unsigned.updates.push(Update::Fulfill {
                htlc_id: fulfill.id,
                preimage: fulfill.payment_preimage,
            }),
            Message::UpdateFailHtlc(fail) => session
                .unsigned
                .updates
                .push(Update::Fail { htlc_id: fail.id }),
            Message::UpdateFailMalformedHtlc(fail)
                if FailureCode(fail.failure_code).is_bad_onion() =>
            {
                session
                    .unsigned
                    .updates
                    .push(Update::Fail { htlc_id: fail.id });
            }
            Message::UpdateFee(fee) => session.unsigned.updates.push(Update::Fee {
                feerate_per_kw: fee.feerate_per_kw,
            }),
            Message::CommitmentSigned(signed) => {
                let signatures = parse_peer_signatures(&signed.signature, signed.htlc_signatures)?;
                session.timing.record_received_commitment(received_at);
                session.queue.push_back(QueuedMessage::Commitment {
                    batch: mem::take(&mut session.unsigned),
                    signatures,
                });
            }
            Message::RevokeAndAck(revocation) => {
                session.timing.record_received_revocation(received_at);
                session.queue.push_back(QueuedMessage::Revocation {
                    secret: RemoteSecret(revocation.per_commitment_secret),
                    next_point: revocation.next_per_commitment_point,
                    nonce: Box::new(find_nonce(&self.handle, &revocation.next_local_nonces)?),
                });
            }
            Message::Shutdown(shutdown) => {
                session.negotiation.receive_shutdown(shutdown)?;
                self.begin_shutdown();
                return Ok(());
            }
            Message::ClosingComplete(complete) => {
                session.negotiation.received_proposal = Some(Box::new(complete))
            }
            Message::ClosingSig(reply) => {
                session.negotiation.received_reply = Some(Box::new(reply))
            }
            _ => {
                return Err(Interruption::Disconnect(format!(
                    "unexpected or invalid {name}"
                )));
            }
        }
        if session.unsigned.updates.len() > MAX_UNSIGNED_UPDATE_COUNT
            || session.queue.len() > MAX_QUEUED_MESSAGE_COUNT
        {
            return Err(Interruption::Disconnect(format!(
                "expected at most {MAX_UNSIGNED_UPDATE_COUNT} unsigned updates and {MAX_QUEUED_MESSAGE_COUNT} unanswered commitments and revocations"
            )));
        }
        Ok(())
    }

    /// Returns the session if peer messages other than `channel_reestablish` can be sent on it.
    pub(super) fn get_reestablished_session(&mut self) -> Option<&mut Session> {
        self.session
            .as_deref_mut()
            .filter(|session| session.is_reestablished)
    }
}

fn find_nonce(
    handle: &super::ChannelHandle,
    nonces: &NextLocalNonces,
) -> Result<PublicNonce, Interruption> {
    let txid = handle.setup.context.parameters().funding_outpoint.txid;
    let nonce = nonces.find_nonce(&txid).ok_or_else(|| {
        Interruption::Violation(format!(
            "next_local_nonces has no entry for funding txid {txid}"
        ))
    })?;
    parse_nonce(nonce)
}

//! Peels the onions of the peer's HTLCs, and keeps in the note what their forwards and failures need.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use lnquorum_channel::wire::{
    Failure, FailureCode, FinalPayload, ForwardPayload, OnionPacket, PeelError, PeeledOnion,
    UpdateAddHtlc,
};
use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{LiveHtlc, Route};

use super::note::{Instruction, PendingTag, PlainInstruction};
use super::{ChannelTask, get_channel};
use crate::node::Node;
use crate::replay_log::OnionTag;

/// The onion of a peer's HTLC. The first task that needs its content peels it.
pub(crate) struct IncomingOnion {
    htlc: Htlc,
    packet: OnionPacket,
    is_blinded: bool,
    peeled: OnceLock<Result<PeeledOnion, PeelError>>,
}

impl IncomingOnion {
    /// Starts to peel on another task, while the channel's own may be in a round. An HTLC that must wait
    /// for admission may be refused unread, so then it does not.
    pub fn start_peeling(node: &Arc<Node>, add: &UpdateAddHtlc) -> Arc<Self> {
        let onion = Arc::new(Self {
            htlc: add.to_htlc(Side::Remote),
            packet: add.onion.clone(),
            is_blinded: add.path_key.is_some(),
            peeled: OnceLock::new(),
        });
        if node.step_load.has_free_capacity() {
            // A message that is discarded meanwhile costs nothing.
            let (node, onion) = (node.clone(), Arc::downgrade(&onion));
            tokio::spawn(async move { onion.upgrade().map(|onion| onion.peel(&node).is_ok()) });
        }
        onion
    }

    fn peel(&self, node: &Node) -> &Result<PeeledOnion, PeelError> {
        (self.peeled).get_or_init(|| self.packet.peel(&node.node_key, &self.htlc.payment_hash))
    }

    fn build_malformed(&self, code: FailureCode) -> Instruction {
        let onion_hash = self.packet.compute_hash();
        Instruction::Malformed { code, onion_hash }
    }
}

impl ChannelTask {
    /// Restores the tags that the history may lack. No peer may be connected yet.
    pub(super) fn restore_onion_tags(&self) {
        for pending in &self.note.onions.tags {
            self.node.replay_log.insert_tag(pending.tag);
        }
    }

    /// Puts the content of `onions`, whose HTLCs the next step holds, into the note.
    pub(super) fn accept_onions(&mut self, onions: &[Arc<IncomingOnion>]) {
        // A retransmitted HTLC may differ from one that an earlier attempt left here.
        let next_id = self.get_channel().next_remote_htlc_id;
        for tag in self.note.onions.drop_unheld_htlcs(next_id) {
            self.node.replay_log.remove_tag(tag);
        }
        for onion in onions {
            let htlc_id = onion.htlc.id;
            (self.note.onions.keys).insert(htlc_id, onion.packet.get_ephemeral_key());
            if let Some(instruction) = self.read_onion(onion) {
                self.note.onions.instructions.insert(htlc_id, instruction);
            }
        }
    }

    /// Returns `None` if the HTLC can pay an invoice.
    fn read_onion(&mut self, onion: &IncomingOnion) -> Option<Instruction> {
        let htlc = &onion.htlc;
        if onion.is_blinded {
            return Some(onion.build_malformed(FailureCode::INVALID_ONION_BLINDING));
        }
        let has_timed_out = self.has_admission_timed_out(htlc.id);
        if (has_timed_out || self.node.step_load.is_congested())
            && onion.peeled.get().is_none()
            && !self.node.invoices.contains_hash(&htlc.payment_hash)
        {
            return Some(Instruction::Overloaded { has_timed_out });
        }
        let peeled = match onion.peel(&self.node) {
            Ok(peeled) => peeled,
            Err(PeelError::Malformed(code)) => return Some(onion.build_malformed(*code)),
            Err(PeelError::Payload(failure)) => return Some(Instruction::Fail(failure.clone())),
        };
        if !self.record_onion(onion, peeled.get_cltv_expiry()) {
            // An encrypted failure would repeat the key stream of the first HTLC's.
            return Some(onion.build_malformed(FailureCode::INVALID_ONION_HMAC));
        }
        match peeled {
            PeeledOnion::Forward(payload, next) => {
                Some(Instruction::Forward(*payload, next.clone()))
            }
            PeeledOnion::Final(payload) => {
                let failure = find_final_failure(htlc, payload, self.get_height());
                // No invoice of the node has metadata.
                let payload = FinalPayload {
                    metadata: None,
                    ..*payload
                };
                self.note.onions.final_payloads.insert(htlc.id, payload);
                failure.map(Instruction::Fail)
            }
        }
    }

    /// Returns `false` if `onion` is a replay. One that no forward can use before `cltv_expiry` comes
    /// nearer is not recorded.
    fn record_onion(&mut self, onion: &IncomingOnion, cltv_expiry: u32) -> bool {
        let max_distance = (self.node.client.get_settings().limits).max_expiry_distance_blocks;
        if cltv_expiry.saturating_sub(self.get_height()) > max_distance {
            return true;
        }
        let tag = OnionTag::new(&onion.packet.get_ephemeral_key(), cltv_expiry);
        let is_new = self.node.replay_log.insert_tag(tag);
        (self.note.onions.tags).extend(is_new.then(|| PendingTag::new(onion.htlc.id, tag)));
        is_new
    }

    fn get_height(&self) -> u32 {
        (self.node).raise_to_voter_height(self.node.follower.get_height().unwrap_or(0))
    }

    /// Drops the packets that other channels have offered since this one's last state, so that the next
    /// step does not log them again.
    pub(super) fn drop_offered_packets(&mut self) {
        let channel = get_channel(&self.state);
        retain_keys(&mut self.note.onions.instructions, |id| {
            let route = (channel.find_htlc(Side::Remote, id)).and_then(LiveHtlc::get_route);
            is_unoffered(&self.node, route)
        });
    }

    /// Drops from the note what the state no longer needs, and passes the tags of held HTLCs to the history.
    pub(super) fn reconcile_onions(
        &mut self,
        find_incoming: impl Fn(u64) -> Option<Option<Route>>,
    ) {
        let (channel, node, onions) = (get_channel(&self.state), &self.node, &mut self.note.onions);
        retain_keys(&mut onions.instructions, |id| {
            find_incoming(id).is_some_and(|route| is_unoffered(node, route))
        });
        retain_keys(&mut onions.keys, |id| find_incoming(id).is_some());
        retain_keys(&mut onions.final_payloads, |id| find_incoming(id).is_some());
        retain_keys(&mut onions.offered, |ticket| {
            (channel.find_offered_htlc(ticket)).is_some_and(LiveHtlc::is_newly_offered)
        });
        onions.tags.retain_mut(|pending| {
            pending.htlc_id >= channel.next_remote_htlc_id || {
                let queue_write = || pending.tag.queue_write(&node.accounting);
                let batch_index = *pending.batch_index.get_or_insert_with(queue_write);
                !node.accounting.is_durable(batch_index)
            }
        });
        onions.tags.shrink_to_fit();
    }

    /// Replaces the plain next hops of formats 1 to 5 by onions. Their payloads were for the next peer.
    pub(super) fn upgrade_plain_routing(&mut self) {
        let (channel, node) = (get_channel(&self.state), &self.node);
        let build_onion = |peer_id, payment_hash, amount_msat, cltv_expiry, secret| {
            let payload = FinalPayload::new(amount_msat, cltv_expiry, secret, amount_msat);
            let session_key = node.client.generate_randomness();
            Some(
                OnionPacket::build_direct(&session_key, &peer_id, payload, &payment_hash)
                    .ok()?
                    .0,
            )
        };
        let upgrade_instruction = |(htlc_id, instruction)| {
            let build_malformed = |code, onion_hash| Instruction::Malformed { code, onion_hash };
            let instruction = match instruction {
                PlainInstruction::Forward {
                    channel_id,
                    amount_msat,
                    cltv_expiry,
                    payload,
                } => {
                    let payment_hash = channel.find_htlc(Side::Remote, htlc_id)?.htlc.payment_hash;
                    let build_forward = || {
                        let outgoing = node.registry.find_by_id(&channel_id)?;
                        let (peer_id, short_channel_id) = (outgoing.setup.peer_id, outgoing.alias);
                        let next =
                            build_onion(peer_id, payment_hash, amount_msat, cltv_expiry, payload)?;
                        let payload = ForwardPayload {
                            short_channel_id,
                            amount_msat,
                            cltv_expiry,
                        };
                        Some(Instruction::Forward(payload, next))
                    };
                    build_forward().unwrap_or(Instruction::Fail(Failure::new(
                        FailureCode::UNKNOWN_NEXT_PEER,
                    )))
                }
                PlainInstruction::Malformed(hash) => {
                    build_malformed(FailureCode::INVALID_ONION_VERSION, hash)
                }
                PlainInstruction::Blinded(hash) => {
                    build_malformed(FailureCode::INVALID_ONION_BLINDING, hash)
                }
            };
            Some((htlc_id, instruction))
        };
        let upgrade_payload = |(ticket, payload)| {
            let (htlc, peer_id) = (
                channel.find_offered_htlc(ticket)?.htlc,
                self.handle.setup.peer_id,
            );
            let onion = build_onion(
                peer_id,
                htlc.payment_hash,
                htlc.amount_msat,
                htlc.cltv_expiry,
                payload,
            );
            Some((ticket, onion?))
        };
        let (plain, onions) = (std::mem::take(&mut self.note.plain), &mut self.note.onions);
        (onions.instructions).extend(
            plain
                .instructions
                .into_iter()
                .filter_map(upgrade_instruction),
        );
        (onions.offered).extend(plain.payloads.into_iter().filter_map(upgrade_payload));
    }
}

/// Tells whether an incoming HTLC with the certified `route` may still need its instruction.
fn is_unoffered(node: &Node, route: Option<Route>) -> bool {
    route.is_none_or(|route| {
        (node.registry.find_by_slot(route.slot)).is_some_and(|outgoing| {
            (get_channel(&outgoing.get_state()).tickets).is_unused(route.ticket)
        })
    })
}

/// Applies BOLT 4's checks of a final hop that need no invoice.
fn find_final_failure(htlc: &Htlc, payload: &FinalPayload, height: u32) -> Option<Failure> {
    if htlc.cltv_expiry < payload.cltv_expiry {
        let code = FailureCode::FINAL_INCORRECT_CLTV_EXPIRY;
        Some(Failure::with_data(code, htlc.cltv_expiry.to_be_bytes()))
    } else if htlc.amount_msat < payload.amount_msat {
        let code = FailureCode::FINAL_INCORRECT_HTLC_AMOUNT;
        Some(Failure::with_data(code, htlc.amount_msat.to_be_bytes()))
    } else {
        // The replay log has dropped the onions that have expired.
        (payload.payment_data.is_none() || payload.cltv_expiry < height)
            .then(|| Failure::for_incorrect_payment(htlc.amount_msat, height))
    }
}

/// An emptied map keeps its root node, which an idle channel must not.
fn retain_keys<T>(map: &mut BTreeMap<u64, T>, is_kept: impl Fn(u64) -> bool) {
    map.retain(|&key, _| is_kept(key));
    if map.is_empty() {
        map.clear();
    }
}

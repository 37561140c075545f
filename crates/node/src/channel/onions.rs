//! Peels the onions of the peer's HTLCs, and keeps in the step metadata what their forwards and failures need.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use lnquorum_channel::wire::{
    Failure, FailureCode, FinalPayload, ForwardPayload, NodeKey, OnionPacket, PeelError,
    PeeledOnion, UpdateAddHtlc,
};
use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{LiveHtlc, PaymentCircuit};

use super::step_metadata::{Instruction, Onions, PendingTag, PlainInstruction};
use super::{ChannelTask, get_channel};
use crate::failure_reason::LOST_ONION_CODE;
use crate::node::Node;
use crate::replay_log::{OnionTag, ReplayLog, is_expiry_logged};

/// The onion of a peer's HTLC. The first task that needs its content peels it.
pub(crate) struct IncomingOnion {
    htlc: Htlc,
    packet: OnionPacket,
    is_blinded: bool,
    peeled: OnceLock<Result<PeeledOnion, PeelError>>,
}

impl IncomingOnion {
    /// Starts to peel on another task, while the channel's own may be in a round. An HTLC that must wait
    /// for admission is peeled only in its step, so that a backlog takes no CPU from the admitted ones.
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
            tokio::spawn(async move { Some(onion.upgrade()?.peel(&node.node_key).is_ok()) });
        }
        onion
    }

    fn peel(&self, node_key: &NodeKey) -> &Result<PeeledOnion, PeelError> {
        (self.peeled).get_or_init(|| self.packet.peel(node_key, &self.htlc.payment_hash))
    }

    fn build_malformed(&self, code: FailureCode) -> Instruction {
        let onion_hash = self.packet.compute_hash();
        Instruction::Malformed { code, onion_hash }
    }
}

/// Decides which onions get a failure key. A failure's key stream depends only on the onion's ephemeral
/// key, so two different failures under one key would reveal the XOR of their plaintexts to the peer.
struct OnionReader<'a> {
    node_key: &'a NodeKey,
    replay_log: &'a ReplayLog,
    height: u32,
    max_expiry_distance_blocks: u32,
}

impl OnionReader<'_> {
    /// Adds the key, the tag and the final payload of `onion` to `onions`. Returns `None` if the HTLC can
    /// pay an invoice. `refusal` replaces the instruction of an authentic onion that is no replay.
    fn read_onion(
        &self,
        onion: &IncomingOnion,
        refusal: Option<Instruction>,
        onions: &mut Onions,
    ) -> Option<Instruction> {
        let (htlc, key) = (&onion.htlc, onion.packet.get_ephemeral_key());
        if onion.is_blinded {
            return Some(onion.build_malformed(FailureCode::INVALID_ONION_BLINDING));
        }
        let peeled = match onion.peel(self.node_key) {
            Ok(peeled) => peeled,
            Err(PeelError::Malformed(code)) => return Some(onion.build_malformed(*code)),
            // It has no expiry for a tag. `failure` depends only on the authenticated payload, so a
            // replay gets the identical ciphertext.
            Err(PeelError::Payload(failure)) => {
                onions.keys.insert(htlc.id, key);
                return Some(Instruction::Fail(failure.clone()));
            }
        };
        let cltv_expiry = peeled.get_cltv_expiry();
        if !is_expiry_logged(cltv_expiry, self.height, self.max_expiry_distance_blocks) {
            return Some(onion.build_malformed(LOST_ONION_CODE));
        }
        let tag = OnionTag::new(&key, cltv_expiry);
        if !self.replay_log.insert_tag(tag) {
            return Some(onion.build_malformed(FailureCode::INVALID_ONION_HMAC));
        }
        onions.tags.push(PendingTag::new(htlc.id, tag));
        onions.keys.insert(htlc.id, key);
        refusal.or_else(|| match peeled {
            PeeledOnion::Forward(payload, next) => {
                Some(Instruction::Forward(*payload, next.clone()))
            }
            PeeledOnion::Final(payload) => {
                let failure = find_final_failure(htlc, payload, self.height);
                // No invoice of the node has metadata.
                let payload = FinalPayload {
                    metadata: None,
                    ..*payload
                };
                onions.final_payloads.insert(htlc.id, payload);
                failure.map(Instruction::Fail)
            }
        })
    }
}

impl ChannelTask {
    /// Restores the tags that the history may lack. No peer may be connected yet.
    pub(super) fn restore_onion_tags(&self) {
        for pending in &self.step_metadata.onions.tags {
            self.node.replay_log.insert_tag(pending.tag);
        }
    }

    /// Drops the keys that an earlier process may have used for a failure whose reason is lost. The slot must be
    /// resumed, because that process may have sent the failure before it logged the step's certificate.
    pub(super) fn drop_used_failure_keys(&mut self) {
        let onions = &mut self.step_metadata.onions;
        for live in &get_channel(&self.state).htlcs {
            let htlc_id = live.htlc.id;
            if live.htlc.offerer == Side::Remote
                && live.removal.is_some()
                && !matches!(
                    onions.instructions.get(&htlc_id),
                    Some(Instruction::Fail(_))
                )
            {
                onions.keys.remove(&htlc_id);
            }
        }
    }

    /// Puts the content of `onions`, whose HTLCs the next step holds, into the step metadata.
    pub(super) fn accept_onions(&mut self, onions: &[Arc<IncomingOnion>]) {
        // A retransmitted HTLC may differ from one that an earlier attempt left here.
        let next_id = self.get_channel().next_remote_htlc_id;
        for tag in self.step_metadata.onions.drop_unheld_htlcs(next_id) {
            self.node.replay_log.remove_tag(tag);
        }
        let node = &self.node;
        let reader = OnionReader {
            node_key: &node.node_key,
            replay_log: &node.replay_log,
            height: self.get_height(),
            max_expiry_distance_blocks: (node.client.get_settings().limits)
                .max_expiry_distance_blocks,
        };
        for onion in onions {
            let has_timed_out = self.has_admission_timed_out(onion.htlc.id);
            let is_refused = (has_timed_out || node.step_load.is_congested())
                && onion.peeled.get().is_none()
                && !node.invoices.contains_hash(&onion.htlc.payment_hash);
            let refusal = is_refused.then_some(Instruction::Overloaded { has_timed_out });
            let instruction = reader.read_onion(onion, refusal, &mut self.step_metadata.onions);
            (self.step_metadata.onions.instructions)
                .extend(instruction.map(|entry| (onion.htlc.id, entry)));
        }
    }

    fn get_height(&self) -> u32 {
        (self.node).raise_to_voter_height(self.node.chain_tracker.get_height().unwrap_or(0))
    }

    /// Drops the packets that other channels have offered since this one's last state, so that the next
    /// step does not log them again.
    pub(super) fn drop_offered_packets(&mut self) {
        let channel = get_channel(&self.state);
        retain_keys(&mut self.step_metadata.onions.instructions, |id| {
            let circuit = (channel.find_htlc(Side::Remote, id)).and_then(LiveHtlc::get_circuit);
            is_unoffered(&self.node, circuit)
        });
    }

    /// Drops from the step metadata what the state no longer needs, and passes the tags of held HTLCs to the history.
    pub(super) fn reconcile_onions(
        &mut self,
        find_incoming: impl Fn(u64) -> Option<Option<PaymentCircuit>>,
    ) {
        let (channel, node, onions) = (
            get_channel(&self.state),
            &self.node,
            &mut self.step_metadata.onions,
        );
        retain_keys(&mut onions.instructions, |id| {
            find_incoming(id).is_some_and(|circuit| is_unoffered(node, circuit))
        });
        retain_keys(&mut onions.keys, |id| find_incoming(id).is_some());
        retain_keys(&mut onions.final_payloads, |id| find_incoming(id).is_some());
        retain_keys(&mut onions.offered, |offer_id| {
            (channel.find_offered_htlc(offer_id)).is_some_and(LiveHtlc::is_newly_offered)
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
        let upgrade_payload = |(offer_id, payload)| {
            let (htlc, peer_id) = (
                channel.find_offered_htlc(offer_id)?.htlc,
                self.handle.setup.peer_id,
            );
            let onion = build_onion(
                peer_id,
                htlc.payment_hash,
                htlc.amount_msat,
                htlc.cltv_expiry,
                payload,
            );
            Some((offer_id, onion?))
        };
        let (plain, onions) = (
            std::mem::take(&mut self.step_metadata.plain),
            &mut self.step_metadata.onions,
        );
        (onions.instructions).extend(
            plain
                .instructions
                .into_iter()
                .filter_map(upgrade_instruction),
        );
        (onions.offered).extend(plain.payloads.into_iter().filter_map(upgrade_payload));
    }
}

/// Tells whether an incoming HTLC with the certified `circuit` may still need its instruction.
fn is_unoffered(node: &Node, circuit: Option<PaymentCircuit>) -> bool {
    circuit.is_none_or(|circuit| {
        (node.registry.find_by_slot(circuit.slot)).is_some_and(|outgoing| {
            (get_channel(&outgoing.get_state()).offer_ids).is_unused(circuit.offer_id)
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

#[cfg(test)]
mod tests {
    use super::*;

    const HEIGHT: u32 = 10_000;
    const REFUSAL: Instruction = Instruction::Overloaded {
        has_timed_out: true,
    };

    #[test]
    fn overloaded_node_keeps_a_failure_key_only_for_a_new_authentic_onion() {
        let node_key = NodeKey::from_secret(&[1; 32]).expect("the secret is a valid scalar");
        let reader = OnionReader {
            node_key: &node_key,
            replay_log: &ReplayLog::default(),
            height: HEIGHT,
            max_expiry_distance_blocks: 1000,
        };
        let build_packet = |cltv_expiry| {
            let payload = FinalPayload::new(1000, cltv_expiry, [2; 32], 1000);
            let result = OnionPacket::build_direct(
                &[3; 32],
                &node_key.get_node_id().to_compressed(),
                payload,
                &[4; 32],
            );
            result.expect("the keys are valid").0
        };
        // Returns the code of `update_fail_malformed_htlc`, if the failure is not encrypted.
        let refuse_packet = |packet: &OnionPacket| {
            let onion = IncomingOnion {
                htlc: Htlc {
                    offerer: Side::Remote,
                    id: 0,
                    amount_msat: 1000,
                    payment_hash: [4; 32],
                    cltv_expiry: HEIGHT + 100,
                },
                packet: packet.clone(),
                is_blinded: false,
                peeled: OnceLock::new(),
            };
            let mut onions = Onions::default();
            let code = match reader.read_onion(&onion, Some(REFUSAL), &mut onions) {
                Some(Instruction::Malformed { code, .. }) => Some(code),
                Some(REFUSAL) => None,
                other => panic!("expected a refusal, got {other:?}"),
            };
            assert_eq!(onions.keys.is_empty(), code.is_some());
            code
        };
        let invalid_hmac = Some(FailureCode::INVALID_ONION_HMAC);
        let mut forged = *build_packet(HEIGHT + 100).as_bytes();
        forged[700] ^= 1;
        assert_eq!(
            refuse_packet(&OnionPacket::from_bytes(&forged)),
            invalid_hmac
        );
        for cltv_expiry in [HEIGHT - 144, HEIGHT + 100, HEIGHT + 2000] {
            let packet = build_packet(cltv_expiry);
            assert_eq!(refuse_packet(&packet), None);
            assert_eq!(refuse_packet(&packet), invalid_hmac);
        }
        for cltv_expiry in [HEIGHT - 145, HEIGHT + 6000] {
            assert_eq!(
                refuse_packet(&build_packet(cltv_expiry)),
                Some(LOST_ONION_CODE)
            );
        }
    }
}

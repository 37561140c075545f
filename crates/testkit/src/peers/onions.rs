//! The onions of one peer. Its payee's `payment_secret` is the payment's [`Instruction`].

use std::collections::HashMap;
use std::sync::Arc;

use lnquorum_channel::compute_payment_hash;
use lnquorum_channel::wire::{
    ChannelId, EphemeralKey, Failure, FinalPayload, ForwardPayload, HopPayload, NodeKey, OnionHop,
    OnionPacket, PeeledOnion, ShortChannelId, UpdateAddHtlc,
};
use lnquorum_crypto::Point;
use parking_lot::{Mutex, RwLock};

use super::{ChannelOwner, Instruction, Payment, PeerSeed, Resolution};

/// What the peers of one set know about all their channels, as they would from route hints.
pub(super) type ChannelDirectory = RwLock<HashMap<ChannelId, ChannelOwner>>;

pub(super) struct PeerOnions {
    seed: PeerSeed,
    peer_key: NodeKey,
    /// The node under test.
    node_id: Point,
    directory: Arc<ChannelDirectory>,
    sender: Mutex<Sender>,
}

#[derive(Default)]
struct Sender {
    onion_count: u64,
    prepared: Option<(Payment, OnionPacket)>,
}

impl PeerOnions {
    pub fn new(
        seed: PeerSeed,
        peer_index: u32,
        node_id: Point,
        directory: Arc<ChannelDirectory>,
    ) -> Self {
        Self {
            seed,
            peer_key: seed.derive_node_key(peer_index),
            node_id,
            directory,
            sender: Mutex::default(),
        }
    }

    /// Builds the onion that the next [`Self::take_onion`] returns for an equal `payment`.
    pub fn prepare_onion(&self, payment: Payment) {
        let onion = self.build_onion(&payment);
        self.sender.lock().prepared = Some((payment, onion));
    }

    /// Returns an onion for `payment` that was never sent.
    pub fn take_onion(&self, payment: &Payment) -> OnionPacket {
        let prepared = (self.sender.lock().prepared).take_if(|(prepared, _)| prepared == payment);
        prepared.map_or_else(|| self.build_onion(payment), |(_, onion)| onion)
    }

    /// Returns the instruction in `add`, if this peer is its payee and the HTLC has its payload's terms.
    pub fn read_instruction(&self, add: &UpdateAddHtlc) -> Option<Instruction> {
        let Ok(PeeledOnion::Final(payload)) = add.onion.peel(&self.peer_key, &add.payment_hash)
        else {
            return None;
        };
        (add.amount_msat >= payload.amount_msat && add.cltv_expiry >= payload.cltv_expiry)
            .then_some(())?;
        Instruction::from_payload(&payload.payment_data?.payment_secret)
    }

    /// Returns the `reason` for failing an HTLC of `amount_msat`. It is empty without a valid `key`.
    pub fn build_reason(&self, key: Option<&EphemeralKey>, amount_msat: u64) -> Vec<u8> {
        let key = key.and_then(|key| key.derive_failure_key(&self.peer_key));
        let failure = Failure::for_incorrect_payment(amount_msat, 0);
        key.map_or_else(Vec::new, |key| key.build_reason(&failure))
    }

    fn build_onion(&self, payment: &Payment) -> OnionPacket {
        let build_final_hop = |node_id, amount_msat, cltv_expiry, payment_secret| OnionHop {
            node_id,
            payload: HopPayload::Final(FinalPayload::new(
                amount_msat,
                cltv_expiry,
                payment_secret,
                amount_msat,
            )),
        };
        let hops = match &payment.forward {
            None => vec![build_final_hop(
                self.node_id,
                payment.amount_msat,
                payment.cltv_expiry,
                [0; 32],
            )],
            Some(forward) => {
                let owner = self.directory.read().get(&forward.channel_id).copied();
                let payload = HopPayload::Forward(ForwardPayload {
                    short_channel_id: owner.map_or(ShortChannelId(0), |owner| owner.alias),
                    amount_msat: forward.amount_msat,
                    cltv_expiry: forward.cltv_expiry,
                });
                let payee_id = self
                    .seed
                    .derive_node_id(owner.map_or(0, |owner| owner.peer_index));
                let secret = payment.to_instruction().to_payload();
                vec![
                    OnionHop {
                        node_id: self.node_id,
                        payload,
                    },
                    build_final_hop(payee_id, forward.amount_msat, forward.cltv_expiry, secret),
                ]
            }
        };
        let onion_index = {
            let mut sender = self.sender.lock();
            sender.onion_count += 1;
            sender.onion_count
        };
        // The payment keeps the key new after a restore, which resets the count.
        let context = borsh::to_vec(&(self.peer_key.get_node_id(), payment));
        let context = context.expect("writing to a vector cannot fail");
        let session_key = self.seed.derive_bytes(&context, onion_index);
        let result = OnionPacket::build(&session_key, &hops, &payment.compute_hash(&self.seed));
        result.expect("two hops fit into a packet").0
    }
}

/// For a channel that no peer drives, whose two ends then share one key.
impl Default for PeerOnions {
    fn default() -> Self {
        let seed = PeerSeed::new(0);
        Self::new(seed, 0, seed.derive_node_id(0), Arc::default())
    }
}

impl Payment {
    pub(super) fn compute_hash(&self, seed: &PeerSeed) -> [u8; 32] {
        (self.payment_hash)
            .unwrap_or_else(|| compute_payment_hash(&seed.derive_preimage(self.payment_id)))
    }

    pub(super) fn to_instruction(&self) -> Instruction {
        Instruction {
            payment_id: self.payment_id,
            resolution: (self.forward.as_ref())
                .map_or(Resolution::Hold, |forward| forward.resolution),
        }
    }
}

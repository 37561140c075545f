//! The honest sequences of one channel.

use bitcoin::{OutPoint, TxOut};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_crypto::hash_tagged;
use lnquorum_protocol::{LocalUpdate, Operation, RemoteUpdate, Slot, Update};

use super::{ChannelOptions, Coordinator, Counterparty, ScriptError};

/// Returns the preimage of payment `payment_id`.
pub fn build_preimage(payment_id: u64) -> [u8; 32] {
    hash_tagged("lnquorum/scripted-preimage/v1", &payment_id)
}

/// Builds an `update_add_htlc` for payment `payment_id`. `funding` is `()` for the peer's HTLCs.
pub fn build_add<F>(payment_id: u64, amount_msat: u64, cltv_expiry: u32, funding: F) -> Update<F> {
    Update::Add {
        amount_msat,
        payment_hash: compute_payment_hash(&build_preimage(payment_id)),
        cltv_expiry,
        funding,
    }
}

/// A slot and its peer. Every method sends its steps to the coordinator's targets.
pub struct ScriptedChannel {
    /// The slot.
    pub slot: Slot,
    /// The peer.
    pub peer: Counterparty,
}

impl ScriptedChannel {
    /// Reserves `slot` and takes it to `Ready`. `fund` creates the funding output, which must be
    /// at depth before we offer an HTLC.
    pub fn open(
        node: &mut Coordinator,
        slot: Slot,
        terms: ChannelOptions,
        fund: impl FnOnce(TxOut) -> OutPoint,
    ) -> Result<Self, ScriptError> {
        let peer = Counterparty::new(slot.into());
        let opening = peer.build_opening(&*node.reserve_slot(slot)?, terms, fund)?;
        node.submit(slot, vec![Operation::Open(Box::new(opening))])?;
        let mut channel = Self { slot, peer };
        channel.store_local_commitment(node, Vec::new())?;
        channel.sign_remote(node, Vec::new())?;
        let remote_point = channel.peer.derive_point(1);
        node.submit(slot, vec![Operation::Ready { remote_point }])?;
        Ok(channel)
    }

    /// Builds `SignRemote` for the peer's next commitment.
    pub fn build_sign_remote(
        &self,
        node: &Coordinator,
        updates: Vec<LocalUpdate>,
    ) -> Result<Operation, ScriptError> {
        Ok(Operation::SignRemote {
            number: node.get_state(self.slot)?.get_channel()?.next_remote_number,
            updates,
            dropped_htlc_ids: Vec::new(),
        })
    }

    /// Builds `StoreLocalCommitment` for our next commitment.
    pub fn build_hold(
        &mut self,
        node: &Coordinator,
        updates: Vec<RemoteUpdate>,
    ) -> Result<Operation, ScriptError> {
        self.peer.build_hold(
            &node.cluster,
            &node.settings,
            &*node.get_state(self.slot)?,
            updates,
        )
    }

    /// Certifies the peer's next commitment, and gives the peer our signatures.
    pub fn sign_remote(
        &mut self,
        node: &mut Coordinator,
        updates: Vec<LocalUpdate>,
    ) -> Result<(), ScriptError> {
        node.submit(self.slot, vec![self.build_sign_remote(node, updates)?])?;
        self.send_signatures(node)
    }

    /// Gives the peer our signatures on its newest certified commitment.
    pub fn send_signatures(&mut self, node: &mut Coordinator) -> Result<(), ScriptError> {
        let signatures = node.sign_remote_commitment(self.slot, self.peer.generate_nonce()?)?;
        self.peer
            .receive_commitment(&*node.get_state(self.slot)?, signatures)
    }

    /// Certifies the peer's `revoke_and_ack`.
    pub fn store_remote_secret(&mut self, node: &mut Coordinator) -> Result<(), ScriptError> {
        let operation = self.peer.build_revocation(&*node.get_state(self.slot)?)?;
        node.submit(self.slot, vec![operation]).map(drop)
    }

    /// Certifies the peer's `commitment_signed`.
    pub fn store_local_commitment(
        &mut self,
        node: &mut Coordinator,
        updates: Vec<RemoteUpdate>,
    ) -> Result<(), ScriptError> {
        let operation = self.build_hold(node, updates)?;
        node.submit(self.slot, vec![operation]).map(drop)
    }

    /// Certifies the revocation of our oldest commitment, and returns its secret.
    pub fn revoke_local(&mut self, node: &mut Coordinator) -> Result<[u8; 32], ScriptError> {
        let operation = node.build_revocation(self.slot)?;
        node.submit(self.slot, vec![operation])?;
        node.fetch_secret(self.slot)
    }

    /// Sends our `updates`, and completes the exchange.
    pub fn send_updates(
        &mut self,
        node: &mut Coordinator,
        updates: Vec<LocalUpdate>,
    ) -> Result<(), ScriptError> {
        self.sign_remote(node, updates)?;
        self.settle(node)
    }

    /// Receives the peer's `updates`, and completes the exchange.
    pub fn receive_updates(
        &mut self,
        node: &mut Coordinator,
        updates: Vec<RemoteUpdate>,
    ) -> Result<(), ScriptError> {
        self.store_local_commitment(node, updates)?;
        self.settle(node)
    }

    /// Exchanges commitments and revocations until neither party owes one.
    pub fn settle(&mut self, node: &mut Coordinator) -> Result<(), ScriptError> {
        loop {
            let state = node.get_state(self.slot)?;
            let channel = state.get_channel()?;
            if channel.local_versions.len() > 1 {
                self.revoke_local(node)?;
            } else if channel.is_awaiting_revocation() {
                self.store_remote_secret(node)?;
            } else if channel.is_commitment_due(Side::Local) {
                self.store_local_commitment(node, Vec::new())?;
            } else if channel.is_commitment_due(Side::Remote) {
                self.sign_remote(node, Vec::new())?;
            } else {
                return Ok(());
            }
        }
    }
}

//! The BOLT 2 state machine of one single-key channel. It has no I/O and no clock.
//!
//! It shares only transaction building and wire encoding with the node, so each checks the other.
//! "Local" is the peer and "remote" is the node.

mod closing;
mod commitment;
mod onchain;
mod opening;
mod reestablish;
mod saved;
#[cfg(test)]
mod tests;
mod update_log;
mod updates;

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::wire::{ChannelId, EphemeralKey, ErrorMessage, Message, ShortChannelId};
use lnquorum_channel::{ChannelContext, ChannelError, Htlc, Side};
use lnquorum_crypto::Point;
use secp256k1::musig::{KeyAggCache, ParseError, PartialSignature, PublicNonce};

pub use opening::Negotiation;

use super::keys::{ChannelKeys, NonceIndex};
use super::onions::PeerOnions;
use super::{
    ChannelAction, ChannelEvent, ChannelSnapshot, CommitmentChoice, Instruction, Misbehavior,
    PeerOptions, TransactionKind,
};
use closing::ClosingState;
use update_log::{CommitmentState, UpdateLog};

/// Why a message or an action is invalid in the channel's state.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Violation(pub String);

impl From<ChannelError> for Violation {
    fn from(error: ChannelError) -> Self {
        Self(error.to_string())
    }
}

impl From<ParseError> for Violation {
    fn from(_: ParseError) -> Self {
        Self("malformed MuSig2 nonce or partial signature".into())
    }
}

/// What channels ask their driver to do.
#[derive(Default)]
pub struct Outbox {
    pub messages: Vec<Message>,
    pub events: Vec<(ChannelId, ChannelEvent)>,
    pub transactions: Vec<(ChannelId, Transaction, TransactionKind)>,
}

/// A funded channel.
pub struct PeerChannel {
    id: ChannelId,
    context: ChannelContext,
    key_cache: KeyAggCache,
    keys: ChannelKeys,
    options: PeerOptions,
    request_id: Option<u32>,
    minimum_depth: u32,
    is_confirmed: bool,
    is_synchronized: bool,
    /// The channel ignores all messages: it has failed, or the peer has stopped cooperating.
    is_abandoned: bool,

    local: Arc<LocalCommitment>,
    /// The nonce that the node must use for commitment `local.state.number + 1`.
    local_nonce: (NonceIndex, PublicNonce),
    old_commitments: OldCommitments,
    /// The node's oldest unrevoked commitment.
    remote: CommitmentState,
    remote_point: Point,
    /// The commitment that the peer has signed and the node has not acknowledged.
    remote_pending: Option<CommitmentState>,
    /// The point after `remote_point`; `None` until the node's `channel_ready`.
    remote_next_point: Option<Point>,
    remote_nonce: Option<PublicNonce>,
    remote_secrets: Vec<[u8; 32]>,
    /// Whether the last `revoke_and_ack` was sent after the last `commitment_signed`.
    is_revocation_last: bool,

    local_log: UpdateLog,
    remote_log: UpdateLog,
    next_local_htlc_id: u64,
    next_remote_htlc_id: u64,
    /// By offerer and HTLC id.
    instructions: HashMap<(Side, u64), Instruction>,
    onions: Arc<PeerOnions>,
    /// The keys for failing received HTLCs, by id.
    onion_keys: HashMap<u64, EphemeralKey>,
    /// Received HTLCs that are irrevocably committed, and for which no removal has been sent.
    unresolved_htlcs: Vec<Htlc>,
    closing: ClosingState,
    misbehavior: Option<Misbehavior>,
    verified_htlc_signature_count: u64,
}

/// One of the peer's commitments, with what it needs to broadcast it.
#[derive(Clone)]
struct LocalCommitment {
    state: CommitmentState,
    nonce: NonceIndex,
    /// `None` only while the funder waits for `funding_signed`.
    remote_signature: Option<(PartialSignature, PublicNonce)>,
    htlc_signatures: Vec<[u8; 64]>,
}

/// The earlier commitments that a [`CommitmentChoice`] can select.
#[derive(Default)]
struct OldCommitments {
    unrevoked: Option<Arc<LocalCommitment>>,
    newest_revoked: Option<Arc<LocalCommitment>>,
    random_revoked: Option<Arc<LocalCommitment>>,
    oldest_revoked: Option<Arc<LocalCommitment>>,
    saved: Option<Arc<LocalCommitment>>,
    revoked_count: u64,
}

impl PeerChannel {
    pub fn get_id(&self) -> ChannelId {
        self.id
    }

    pub(super) fn set_onions(&mut self, onions: Arc<PeerOnions>) {
        self.onions = onions;
    }

    /// Returns the id under which the node forwards over this channel.
    pub fn derive_node_alias(&self) -> ShortChannelId {
        ShortChannelId::derive_alias(&self.context.parameters().remote_keys)
    }

    pub fn get_funding_outpoint(&self) -> OutPoint {
        self.context.parameters().funding_outpoint
    }

    /// Returns the id of the command that opened the channel, if `funding_signed` is outstanding.
    pub fn get_unfinished_request_id(&self) -> Option<u32> {
        self.request_id
            .filter(|_| self.local.remote_signature.is_none())
    }

    /// Tells whether the channel awaits `funding_signed`, and was opened as `temporary_id`.
    pub fn is_opening_as(&self, temporary_id: ChannelId) -> bool {
        self.get_unfinished_request_id().is_some()
            && self.keys.derive_temporary_id() == temporary_id
    }

    /// Handles one message of the node. A violation fails the channel.
    pub fn handle_message(&mut self, message: Message, outbox: &mut Outbox) {
        if self.is_abandoned {
            return;
        }
        let name = message.get_name();
        if let Err(violation) = self.dispatch_message(message, outbox) {
            self.fail_channel(format!("{name}: {violation}"), outbox);
        }
    }

    /// Carries out `action`, except for claims, which need the ledger.
    pub fn handle_action(&mut self, action: ChannelAction, outbox: &mut Outbox) {
        let result = match action {
            ChannelAction::PrepareOnion(payment) => return self.onions.prepare_onion(payment),
            ChannelAction::AddHtlc(payment) => {
                let onion = self.onions.take_onion(&payment);
                return self.handle_action(ChannelAction::AddHtlcWithOnion(payment, onion), outbox);
            }
            ChannelAction::AddHtlcWithOnion(payment, onion) => {
                if let Err(Violation(reason)) = self.offer_htlc(&payment, onion, outbox) {
                    let payment_id = payment.payment_id;
                    self.report_event(ChannelEvent::HtlcRefused { payment_id, reason }, outbox);
                }
                Ok(())
            }
            ChannelAction::ResolveHtlc {
                payment_id,
                resolution,
            } => self.set_resolution(payment_id, resolution),
            ChannelAction::UpdateFee { feerate_per_kw } => self.propose_fee(feerate_per_kw, outbox),
            ChannelAction::Shutdown { fee_sat } => {
                self.closing.request_shutdown(fee_sat);
                Ok(())
            }
            ChannelAction::Broadcast(choice) => self.broadcast_commitment(choice, outbox),
            ChannelAction::ClaimHtlcs | ChannelAction::SpendOutput(_) => Ok(()),
            ChannelAction::Save => self.save_channel(outbox),
            ChannelAction::SkipCommitments(skipped) => self.skip_commitments(&skipped),
            ChannelAction::Misbehave(Misbehavior::SaveCommitment) => {
                self.old_commitments.saved = Some(Arc::clone(&self.local));
                Ok(())
            }
            ChannelAction::Misbehave(misbehavior) => {
                self.misbehavior = Some(misbehavior);
                Ok(())
            }
            ChannelAction::Describe => {
                self.report_event(
                    ChannelEvent::Snapshot(Box::new(self.build_snapshot())),
                    outbox,
                );
                Ok(())
            }
        };
        if let Err(Violation(reason)) = result {
            self.report_event(ChannelEvent::ActionFailed { reason }, outbox);
        }
    }

    /// Sends whatever is due. The driver calls it after each batch of messages and actions.
    pub fn send_due_messages(&mut self, outbox: &mut Outbox) {
        if !self.can_update() {
            return;
        }
        self.resolve_htlcs(outbox);
        let result = self
            .sign_updates(outbox)
            .and_then(|()| self.advance_closing(outbox));
        if let Err(Violation(reason)) = result {
            self.fail_channel(reason, outbox);
        }
    }

    fn dispatch_message(&mut self, message: Message, outbox: &mut Outbox) -> Result<(), Violation> {
        match message {
            Message::Error(error) => self.handle_error(&error, outbox),
            // BOLT 2: the sender has lost its state.
            Message::ChannelReestablish(claim) if claim.next_commitment_number == 0 => {
                self.is_abandoned = true;
                self.broadcast_commitment(CommitmentChoice::Latest, outbox)
            }
            Message::ChannelReestablish(claim) => self.handle_reestablish(&claim, outbox),
            _ if !self.is_synchronized => {
                Err(Violation("received before channel_reestablish".into()))
            }
            Message::FundingSigned(signed) => {
                self.accept_first_commitment(&signed.signature, outbox)
            }
            Message::ChannelReady(ready) => self.handle_channel_ready(&ready, outbox),
            Message::Shutdown(shutdown) => self.handle_shutdown(shutdown),
            _ if !self.is_ready() => Err(Violation("received before channel_ready".into())),
            Message::UpdateAddHtlc(add) => self.handle_add(add, outbox),
            Message::UpdateFulfillHtlc(fulfill) => {
                self.handle_removal(fulfill.id, Some(fulfill.payment_preimage))
            }
            Message::UpdateFailHtlc(fail) => self.handle_removal(fail.id, None),
            Message::UpdateFailMalformedHtlc(fail) => self.handle_removal(fail.id, None),
            Message::UpdateFee(fee) => self.handle_fee(fee.feerate_per_kw),
            Message::CommitmentSigned(signed) => self.handle_commitment_signed(signed, outbox),
            Message::RevokeAndAck(revocation) => self.handle_revocation(&revocation, outbox),
            Message::ClosingComplete(proposal) => self.handle_closing_complete(proposal, outbox),
            Message::ClosingSig(signature) => self.handle_closing_sig(&signature, outbox),
            _ => Err(Violation("unexpected on a funded channel".into())),
        }
    }

    fn handle_error(&mut self, error: &ErrorMessage, outbox: &mut Outbox) -> Result<(), Violation> {
        self.is_abandoned = true;
        let reason = String::from_utf8_lossy(&error.data).into_owned();
        self.report_event(ChannelEvent::ErrorReceived { reason }, outbox);
        if self.options.closes_on_error && self.local.remote_signature.is_some() {
            self.broadcast_commitment(CommitmentChoice::Latest, outbox)?;
        }
        Ok(())
    }

    fn fail_channel(&mut self, reason: String, outbox: &mut Outbox) {
        self.is_abandoned = true;
        outbox.messages.push(
            ErrorMessage {
                channel_id: self.id,
                data: reason.clone().into(),
            }
            .into(),
        );
        self.report_event(ChannelEvent::ViolationDetected { reason }, outbox);
    }

    fn report_event(&self, event: ChannelEvent, outbox: &mut Outbox) {
        outbox.events.push((self.id, event));
    }

    /// Returns whether `misbehavior` is armed, and disarms it.
    fn take_misbehavior(&mut self, misbehavior: Misbehavior) -> bool {
        self.misbehavior
            .take_if(|armed| *armed == misbehavior)
            .is_some()
    }

    fn is_ready(&self) -> bool {
        self.is_confirmed && self.remote_next_point.is_some()
    }

    fn can_update(&self) -> bool {
        self.is_ready() && self.is_synchronized && !self.is_abandoned
    }

    fn is_usable(&self) -> bool {
        self.can_update() && !self.closing.is_started()
    }

    fn is_idle(&self) -> bool {
        self.local_log.is_empty() && self.remote_log.is_empty() && self.remote_pending.is_none()
    }

    /// Returns the newest commitment that the peer has signed for the node.
    fn get_remote_tip(&self) -> &CommitmentState {
        self.remote_pending.as_ref().unwrap_or(&self.remote)
    }

    fn build_snapshot(&self) -> ChannelSnapshot {
        let state = &self.local.state;
        ChannelSnapshot {
            is_usable: self.is_usable(),
            is_idle: self.is_idle(),
            local_number: state.number,
            remote_number: self.remote.number,
            local_balance_msat: state.local_balance_msat,
            remote_balance_msat: state.remote_balance_msat,
            htlcs: state.htlcs.clone(),
            feerate_per_kw: state.feerate_per_kw,
            verified_htlc_signature_count: self.verified_htlc_signature_count,
            secrets: self.keys.secrets,
            next_nonce: self.local_nonce.1.serialize(),
        }
    }
}

/// Returns a [`Violation`] with `reason` unless `condition` holds.
fn ensure(condition: bool, reason: &str) -> Result<(), Violation> {
    if condition {
        Ok(())
    } else {
        Err(Violation(reason.into()))
    }
}

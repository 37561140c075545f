//! Mutual close with `closing_complete` and `closing_sig`, as closer and as closee.

use bitcoin::ScriptBuf;
use lnquorum_channel::wire::{ClosingComplete, ClosingSig, Shutdown};
use lnquorum_channel::{
    ClosingProposal, ClosingTransaction, ClosingVariant, Side, attach_funding_signature,
    is_valid_shutdown_script,
};
use secp256k1::musig::{PartialSignature, PublicNonce};

use super::commitment::{parse_signature, serialize_signature};
use super::{Outbox, PeerChannel, Violation, ensure};
use crate::peers::TransactionKind;
use crate::peers::keys::NonceIndex;
use crate::peers::musig::FundingSession;

/// The progress of a mutual close. Nonces last for one connection.
#[derive(Default)]
pub(super) struct ClosingState {
    is_started: bool,
    /// The fee to propose as closer, until the node has signed it.
    fee_sat: Option<u64>,
    /// Present once `shutdown` has been sent on this connection.
    closee_nonce: Option<NonceIndex>,
    remote_script: Option<ScriptBuf>,
    remote_closee_nonce: Option<PublicNonce>,
    proposed: Vec<(ClosingVariant, ClosingTransaction, FundingSession)>,
}

impl ClosingState {
    pub fn is_started(&self) -> bool {
        self.is_started
    }

    pub fn request_shutdown(&mut self, fee_sat: Option<u64>) {
        self.is_started = true;
        self.fee_sat = fee_sat;
    }

    pub fn reset_connection(&mut self) {
        *self = Self {
            is_started: self.is_started,
            fee_sat: self.fee_sat,
            ..Self::default()
        };
    }
}

impl PeerChannel {
    pub(super) fn handle_shutdown(&mut self, shutdown: Shutdown) -> Result<(), Violation> {
        ensure(
            is_valid_shutdown_script(&shutdown.script_pubkey),
            "invalid scriptpubkey",
        )?;
        self.closing.is_started = true;
        self.closing.remote_script = Some(shutdown.script_pubkey);
        self.closing.remote_closee_nonce =
            Some(PublicNonce::from_byte_array(&shutdown.closee_nonce)?);
        Ok(())
    }

    /// Sends `shutdown` once all local updates are signed, and `closing_complete` once none remain
    /// if the peer's balance covers the fee.
    pub(super) fn advance_closing(&mut self, outbox: &mut Outbox) -> Result<(), Violation> {
        let is_all_signed =
            self.local_log.get_end_index() == self.get_remote_tip().local_update_count;
        if self.closing.is_started && self.closing.closee_nonce.is_none() && is_all_signed {
            let message = Shutdown {
                channel_id: self.id,
                script_pubkey: self.keys.build_payout_script(),
                closee_nonce: self.renew_closee_nonce().serialize(),
            };
            outbox.messages.push(message.into());
        }
        if let Some(fee_sat) = self.closing.fee_sat
            && self.can_close()
            && fee_sat <= self.local.state.local_balance_msat / 1000
            && let Some(remote_script) = self.closing.remote_script.clone()
            && let Some(remote_nonce) = self.closing.remote_closee_nonce.take()
        {
            self.send_closing_complete(fee_sat, remote_script, remote_nonce, outbox)?;
        }
        Ok(())
    }

    pub(super) fn handle_closing_complete(
        &mut self,
        complete: ClosingComplete,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        ensure(
            self.can_close(),
            "updates or HTLCs remain, or shutdown is outstanding",
        )?;
        ensure(
            complete.closee_script == self.keys.build_payout_script(),
            "wrong closee_scriptpubkey",
        )?;
        let proposal = self.build_proposal(Side::Remote, &complete);
        let variant = proposal.select_closee_variant(complete.closer_and_closee.is_some())?;
        let signature = (complete.get_signature(variant))
            .ok_or_else(|| Violation(format!("the signature for {variant:?} is absent")))?;
        let (remote_signature, remote_nonce) = parse_signature(signature)?;
        let closing = self.context.build_closing_transaction(&proposal, variant)?;
        let nonce = self
            .closing
            .closee_nonce
            .ok_or(Violation("shutdown is outstanding".into()))?;
        let session = self.build_session(closing.funding_sighash, nonce, remote_nonce);
        self.broadcast_closing(&closing, &session, &remote_signature, outbox)?;
        let message = ClosingSig {
            channel_id: self.id,
            closer_script: complete.closer_script,
            closee_script: complete.closee_script,
            fee_sat: complete.fee_sat,
            lock_time: complete.lock_time,
            variant,
            partial_signature: session.sign_partial(&self.keys).0.serialize(),
            next_closee_nonce: Some(self.renew_closee_nonce().serialize()),
        };
        outbox.messages.push(message.into());
        Ok(())
    }

    pub(super) fn handle_closing_sig(
        &mut self,
        reply: &ClosingSig,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        let (_, closing, session) = (std::mem::take(&mut self.closing.proposed).into_iter())
            .find(|(variant, ..)| *variant == reply.variant)
            .ok_or_else(|| Violation(format!("{:?} was not proposed", reply.variant)))?;
        let remote_signature = PartialSignature::from_byte_array(&reply.partial_signature)?;
        self.broadcast_closing(&closing, &session, &remote_signature, outbox)?;
        self.closing.fee_sat = None;
        self.closing.remote_closee_nonce = reply
            .next_closee_nonce
            .as_ref()
            .map(PublicNonce::from_byte_array)
            .transpose()?;
        Ok(())
    }

    fn send_closing_complete(
        &mut self,
        fee_sat: u64,
        closee_script: ScriptBuf,
        remote_nonce: PublicNonce,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        let mut message = ClosingComplete {
            channel_id: self.id,
            closer_script: self.keys.build_payout_script(),
            closee_script,
            fee_sat,
            lock_time: 0,
            closer_only: None,
            closee_only: None,
            closer_and_closee: None,
        };
        let proposal = self.build_proposal(Side::Local, &message);
        for variant in proposal.list_closer_variants()? {
            let closing = self.context.build_closing_transaction(&proposal, variant)?;
            let nonce = self.keys.take_nonce_index();
            let session = self.build_session(closing.funding_sighash, nonce, remote_nonce);
            message.set_signature(
                variant,
                serialize_signature(session.sign_partial(&self.keys)),
            );
            self.closing.proposed.push((variant, closing, session));
        }
        outbox.messages.push(message.into());
        Ok(())
    }

    fn can_close(&self) -> bool {
        self.closing.closee_nonce.is_some() && self.is_idle() && self.local.state.htlcs.is_empty()
    }

    fn renew_closee_nonce(&mut self) -> PublicNonce {
        let (index, nonce) = self.keys.generate_nonce();
        self.closing.closee_nonce = Some(index);
        nonce
    }

    fn build_proposal(&self, closer: Side, terms: &ClosingComplete) -> ClosingProposal {
        ClosingProposal {
            closer,
            local_balance_msat: self.local.state.local_balance_msat,
            remote_balance_msat: self.local.state.remote_balance_msat,
            closer_script: terms.closer_script.clone(),
            closee_script: terms.closee_script.clone(),
            fee_sat: terms.fee_sat,
            lock_time: terms.lock_time,
        }
    }

    fn broadcast_closing(
        &self,
        closing: &ClosingTransaction,
        session: &FundingSession,
        remote_signature: &PartialSignature,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        let signature = session.complete_signature(&self.keys, remote_signature)?;
        let transaction = attach_funding_signature(&closing.transaction, &signature);
        outbox
            .transactions
            .push((self.id, transaction, TransactionKind::Closing));
        Ok(())
    }
}

//! The mutual close of `option_simple_close`, as closer and as closee.

use std::time::Duration;

use bitcoin::transaction::{InputWeightPrediction, predict_weight};
use bitcoin::{ScriptBuf, Transaction, Txid};
use lnquorum_channel::wire::{ClosingComplete, ClosingSig, Shutdown};
use lnquorum_channel::{
    ClosingProposal, ClosingVariant, Side, attach_funding_signature, is_valid_shutdown_script,
};
use lnquorum_client::peer_rules::{build_closing_proposal, check_shutdown};
use lnquorum_client::{ClosingNonce, ClosingSignature};
use lnquorum_crypto::{PartialSignature, PublicNonce};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Closing, Operation, Phase};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{ChannelMetadata, ChannelTask, Interruption, build_wire_signature, parse_nonce};
use crate::control::{ControlError, Event};

/// How long a peer that asked for the close has to propose it, before we propose it and pay the fee.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(5);
const CLOSING_TARGET_BLOCKS: u32 = 6;
const MAX_CLOSE_REQUEST_COUNT: usize = 16;

/// The progress of a mutual close on one connection.
#[derive(Default)]
pub(super) struct Negotiation {
    pub received_proposal: Option<Box<ClosingComplete>>,
    pub received_reply: Option<Box<ClosingSig>>,
    /// Once we have sent `shutdown`, the id of the peer's next HTLC at that time.
    first_late_htlc_id: Option<u64>,
    /// Our unused closee nonce.
    closee_nonce: Option<Box<ClosingNonce>>,
    /// The peer's script, once it has sent `shutdown`.
    remote_script: Option<ScriptBuf>,
    /// The peer's unused closee nonce.
    remote_nonce: Option<Box<PublicNonce>>,
    /// When we propose the close if the peer has not.
    proposal_deadline: Option<Instant>,
    /// Our unanswered `closing_complete`.
    proposed: Option<Box<Proposal>>,
    /// The fee of our last proposal, which the next one must exceed.
    last_fee_sat: Option<u64>,
}

/// Our `closing_complete`.
struct Proposal {
    terms: ClosingProposal,
    /// The peer's closee nonce.
    peer_nonce: PublicNonce,
    signatures: Vec<(ClosingVariant, ClosingSignature)>,
}

impl Negotiation {
    /// Tells whether a message is pending that completes a closing transaction.
    pub fn has_unprocessed_signature(&self) -> bool {
        self.received_proposal.is_some() || self.received_reply.is_some()
    }

    pub fn receive_shutdown(&mut self, shutdown: Shutdown) -> Result<(), Interruption> {
        if !is_valid_shutdown_script(&shutdown.script_pubkey) {
            return Err(Interruption::Disconnect(
                "shutdown has an invalid scriptpubkey".into(),
            ));
        }
        self.remote_nonce = Some(Box::new(parse_nonce(&shutdown.closee_nonce)?));
        self.remote_script = Some(shutdown.script_pubkey);
        Ok(())
    }
}

impl ChannelTask {
    pub(super) fn request_shutdown(&mut self, reply: oneshot::Sender<Result<Txid, ControlError>>) {
        self.close_replies.retain(|reply| !reply.is_closed());
        if self.close_replies.len() < MAX_CLOSE_REQUEST_COUNT {
            self.close_replies.push(reply);
        }
        // The answer must not rest on an earlier broadcast.
        self.closing_broadcast = None;
        self.begin_shutdown();
    }

    /// Stops offering HTLCs. The pending ones are settled as usual.
    pub(super) fn begin_shutdown(&mut self) {
        self.step_metadata.is_shutting_down = true;
        if !std::mem::replace(&mut self.handle.shared.lock().is_shutting_down, true) {
            self.node.publish_event(Event::ChannelClosing {
                channel_id: self.handle.id,
                reason: "a mutual close was requested".into(),
            });
        }
    }

    /// Tells whether the peer added its HTLC `htlc_id` after our `shutdown`, so that it gets no circuit.
    pub(super) fn is_added_after_shutdown(&self, htlc_id: u64) -> bool {
        (self.session.as_ref())
            .and_then(|session| session.negotiation.first_late_htlc_id)
            .is_some_and(|first_id| htlc_id >= first_id)
    }

    pub(super) fn answer_close_requests(&mut self, result: Result<Txid, ControlError>) {
        self.close_replies
            .drain(..)
            .for_each(|reply| drop(reply.send(result.clone())));
    }

    pub(super) async fn advance_shutdown(&mut self) -> Result<bool, Interruption> {
        if !self.step_metadata.is_shutting_down {
            return Ok(false);
        }
        self.track_closings().await;
        let has_advanced = self.advance_negotiation().await?;
        if !has_advanced && !self.is_awaiting_closing_sig() {
            self.report_closing();
        }
        Ok(has_advanced)
    }

    /// Returns the name of the peer's message without which the close cannot go on.
    pub(super) fn find_owed_closing_message(&self) -> Option<&'static str> {
        let negotiation = &self.session.as_ref()?.negotiation;
        if self.is_awaiting_closing_sig() {
            return Some("closing_sig");
        }
        let is_awaiting_shutdown = negotiation.first_late_htlc_id.is_some()
            && negotiation.remote_script.is_none()
            && self.get_channel().htlcs.is_empty()
            && self.get_accepted_closing_fee_sat().is_none();
        is_awaiting_shutdown.then_some("shutdown")
    }

    /// Tells whether an unanswered proposal of ours pays more than the ledger's closing transaction.
    fn is_awaiting_closing_sig(&self) -> bool {
        let proposed =
            (self.session.as_ref()).and_then(|session| session.negotiation.proposed.as_ref());
        proposed.map(|proposal| proposal.terms.fee_sat) > self.get_accepted_closing_fee_sat()
    }

    async fn advance_negotiation(&mut self) -> Result<bool, Interruption> {
        // BOLT 2 requires an answer from our `channel_ready` on, with or without the peer's.
        let Some(session) = self
            .session
            .as_mut()
            .filter(|session| session.has_sent_ready)
            .filter(|session| {
                !session.has_ended || session.negotiation.has_unprocessed_signature()
            })
        else {
            return Ok(false);
        };
        let mut negotiation = std::mem::take(&mut session.negotiation);
        let result = self.negotiate_close(&mut negotiation).await;
        if let Some(session) = &mut self.session {
            session.negotiation = negotiation;
        }
        result
    }

    async fn negotiate_close(
        &mut self,
        negotiation: &mut Negotiation,
    ) -> Result<bool, Interruption> {
        let channel = self.get_channel();
        if negotiation.first_late_htlc_id.is_none() {
            if check_shutdown(channel).is_err() {
                return Ok(false);
            }
            if !channel.extension.has_sent_shutdown && channel.phase != Phase::Shutdown {
                self.submit_step(vec![Operation::BeginShutdown], None)
                    .await?;
                return Ok(true);
            }
            let nonce = self
                .node
                .client
                .create_closing_nonce(self.handle.slot)
                .await?;
            self.send_message(Shutdown {
                channel_id: self.handle.id,
                script_pubkey: self.get_wallet_script(),
                closee_nonce: nonce.nonce.to_bytes(),
            });
            negotiation.closee_nonce = Some(Box::new(nonce));
            negotiation.first_late_htlc_id = (self.session.as_ref())
                .map(|session| session.get_next_htlc_id(channel.next_remote_htlc_id));
            return Ok(true);
        }
        let Some(remote_script) = negotiation.remote_script.clone() else {
            return Ok(false);
        };
        let has_peer_messages = self.session.as_ref().is_some_and(|session| {
            !session.queue.is_empty() || !session.unsigned.updates.is_empty()
        });
        if has_peer_messages
            || channel.list_updates().next().is_some()
            || channel.is_awaiting_revocation()
            || channel.local_versions.len() > 1
        {
            return Ok(false);
        }
        if channel.phase != Phase::Shutdown {
            self.release_funding_plan();
            self.submit_step(vec![Operation::Shutdown], None).await?;
        } else if let Some(complete) = negotiation.received_proposal.take() {
            self.accept_proposal(negotiation, *complete).await?;
        } else if let Some(reply) = negotiation.received_reply.take() {
            let transaction = self.finish_proposal(negotiation, *reply)?;
            self.add_closing(Side::Local, transaction).await?;
        } else if self.may_propose(negotiation)
            && let Some(fee_sat) = self.select_closing_fee_sat(&remote_script).await
            && Some(fee_sat) > negotiation.last_fee_sat
        {
            return self
                .propose_close(negotiation, remote_script, fee_sat)
                .await;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// The closer pays the fee. So without a request of the operator, we propose only if the ledger
    /// has no closing transaction after [`PROPOSAL_TIMEOUT`].
    fn may_propose(&mut self, negotiation: &mut Negotiation) -> bool {
        let now = Instant::now();
        let deadline = *(negotiation.proposal_deadline).get_or_insert(now + PROPOSAL_TIMEOUT);
        if now < deadline {
            self.schedule_wakeup(deadline);
        }
        negotiation.proposed.is_none()
            && (!self.close_replies.is_empty()
                || (now >= deadline && self.get_accepted_closing_fee_sat().is_none()))
    }

    /// Returns the chosen or estimated fee, unless it is too low to replace the ledger's closing transaction.
    async fn select_closing_fee_sat(&self, closee_script: &ScriptBuf) -> Option<u64> {
        let accepted = self.get_accepted_closing_fee_sat();
        let rpc = self.node.chain_tracker.get_rpc();
        let chosen =
            ChannelMetadata::load(&self.node.client, self.handle.slot).closing_feerate_per_kw;
        let feerate_per_kw = match rpc.get_fee_estimate(CLOSING_TARGET_BLOCKS).await {
            _ if let Some(feerate_per_kw) = chosen => feerate_per_kw.into(),
            Ok(estimate) if accepted.is_some() => estimate.get_lower_bound().to_sat_per_kwu(),
            Ok(estimate) => estimate.get_feerate().to_sat_per_kwu(),
            Err(_) if accepted.is_some() => return None,
            Err(_) => self.node.chain_tracker.get_feerate().to_sat_per_kwu(),
        };
        let script_lengths = [self.get_wallet_script().len(), closee_script.len()];
        let input = InputWeightPrediction::P2TR_KEY_DEFAULT_SIGHASH;
        let vsize = predict_weight([input], script_lengths).to_vbytes_ceil();
        let max_fee_sat = self.node.client.get_settings().limits.max_closing_fee_sat;
        let mut fee_sat =
            (feerate_per_kw.saturating_mul(4 * vsize).div_ceil(1000)).min(max_fee_sat);
        // The devices count our omitted dust output as fee, so above their limit it must stay.
        let balance_sat = self.get_channel().local_balance_msat / 1000;
        let dust_limit_sat = self.get_wallet_script().minimal_non_dust().to_sat();
        if balance_sat > max_fee_sat.max(dust_limit_sat) {
            fee_sat = fee_sat.min(balance_sat - dust_limit_sat);
        }
        // BIP 125: a replacement also pays 1 sat/vB for its own relay.
        (accepted.is_none_or(|accepted_sat| fee_sat >= accepted_sat + vsize)).then_some(fee_sat)
    }

    /// Sends `closing_complete`. Returns `false` if the peer has supplied no nonce, if our balance
    /// cannot pay `fee_sat`, or if the devices refuse a replacement.
    async fn propose_close(
        &mut self,
        negotiation: &mut Negotiation,
        closee_script: ScriptBuf,
        fee_sat: u64,
    ) -> Result<bool, Interruption> {
        let Some(&peer_nonce) = negotiation.remote_nonce.as_deref() else {
            return Ok(false);
        };
        let mut complete = ClosingComplete {
            channel_id: self.handle.id,
            closer_script: self.get_wallet_script(),
            closee_script,
            fee_sat,
            lock_time: 0,
            closer_only: None,
            closee_only: None,
            closer_and_closee: None,
        };
        let terms = self.build_proposal(Side::Local, &complete)?;
        let has_accepted_closing = self.get_accepted_closing_fee_sat().is_some();
        let variants = match terms.list_closer_variants() {
            Ok(variants) => variants,
            Err(_) if has_accepted_closing => return Ok(false),
            Err(error) => {
                self.answer_close_requests(Err(ControlError::Refused(format!(
                    "only the peer can propose this close: {error}"
                ))));
                return Ok(false);
            }
        };
        let mut signatures = Vec::new();
        for variant in variants {
            let closing = Closing {
                slot: self.handle.slot,
                proposal: terms.clone(),
                variant,
                peer_nonce,
            };
            let signature = match self.node.client.sign_closing(closing, None).await {
                // The error would fail the channel, whose earlier transaction can still confirm.
                Err(error) if has_accepted_closing && !error.is_retryable() => {
                    tracing::warn!(channel_id = %self.handle.id, fee_sat, %error, "cannot raise the closing fee");
                    return Ok(false);
                }
                result => result?,
            };
            complete.set_signature(
                variant,
                build_wire_signature(&signature.partial_signature, &signature.nonce),
            );
            signatures.push((variant, signature));
        }
        self.send_message(complete);
        (negotiation.remote_nonce, negotiation.last_fee_sat) = (None, Some(fee_sat));
        negotiation.proposed = Some(Box::new(Proposal {
            terms,
            peer_nonce,
            signatures,
        }));
        Ok(true)
    }

    /// Returns the transaction that `closing_sig` completes, and keeps the peer's next nonce.
    fn finish_proposal(
        &self,
        negotiation: &mut Negotiation,
        reply: ClosingSig,
    ) -> Result<Transaction, Interruption> {
        let build_error =
            || Interruption::Disconnect("closing_sig does not match our closing_complete".into());
        let Proposal {
            terms,
            peer_nonce,
            signatures,
        } = *negotiation.proposed.take().ok_or_else(build_error)?;
        let has_same_terms = (reply.fee_sat, reply.lock_time) == (terms.fee_sat, terms.lock_time)
            && (&reply.closer_script, &reply.closee_script)
                == (&terms.closer_script, &terms.closee_script);
        let (_, signature) = (signatures.iter())
            .find(|(variant, _)| has_same_terms && *variant == reply.variant)
            .ok_or_else(build_error)?;
        let next_nonce = reply.next_closee_nonce.as_ref().map(parse_nonce);
        negotiation.remote_nonce = next_nonce.transpose()?.map(Box::new);
        self.complete_closing(signature, &peer_nonce, reply.partial_signature)
    }

    /// Answers `closing_complete`. Any error uses up our closee nonce, so it drops the connection.
    async fn accept_proposal(
        &mut self,
        negotiation: &mut Negotiation,
        complete: ClosingComplete,
    ) -> Result<(), Interruption> {
        let build_error = |reason: &dyn std::fmt::Display| {
            Interruption::Disconnect(format!("closing_complete: {reason}"))
        };
        let proposal = self.build_proposal(Side::Remote, &complete)?;
        let variant = proposal
            .select_closee_variant(complete.closer_and_closee.is_some())
            .map_err(|error| build_error(&error))?;
        let peer_signature = complete
            .get_signature(variant)
            .ok_or_else(|| build_error(&format_args!("the signature for {variant:?} is absent")))?;
        let peer_nonce = parse_nonce(&peer_signature.nonce)?;
        let nonce = negotiation
            .closee_nonce
            .take()
            .ok_or_else(|| build_error(&"no closee nonce is outstanding"))?;
        let closing = Closing {
            slot: self.handle.slot,
            proposal,
            variant,
            peer_nonce,
        };
        let signature = self
            .node
            .client
            .sign_closing(closing, Some(*nonce))
            .await
            .map_err(|error| build_error(&error))?;
        let transaction =
            self.complete_closing(&signature, &peer_nonce, peer_signature.partial_signature)?;
        // If the peer's fee is too low or its lock time lies ahead, we still propose our own close.
        self.add_closing(Side::Remote, transaction).await?;
        negotiation.remote_script = Some(complete.closer_script.clone());
        negotiation.closee_nonce = self
            .node
            .client
            .create_closing_nonce(self.handle.slot)
            .await
            .ok()
            .map(Box::new);
        self.send_message(ClosingSig {
            channel_id: self.handle.id,
            closer_script: complete.closer_script,
            closee_script: complete.closee_script,
            fee_sat: complete.fee_sat,
            lock_time: complete.lock_time,
            variant,
            partial_signature: signature.partial_signature.0,
            next_closee_nonce: negotiation
                .closee_nonce
                .as_ref()
                .map(|nonce| nonce.nonce.to_bytes()),
        });
        Ok(())
    }

    fn complete_closing(
        &self,
        ours: &ClosingSignature,
        peer_nonce: &PublicNonce,
        peer_signature: [u8; 32],
    ) -> Result<Transaction, Interruption> {
        let signature = (self.handle.setup.musig)
            .aggregate_signatures(
                &ours.closing.funding_sighash,
                &ours.nonce,
                peer_nonce,
                &ours.partial_signature,
                &PartialSignature(peer_signature),
            )
            .ok_or_else(|| {
                Interruption::Disconnect(
                    "the signature on the closing transaction does not verify".into(),
                )
            })?;
        Ok(attach_funding_signature(
            &ours.closing.transaction,
            &signature.0,
        ))
    }

    fn build_proposal(
        &self,
        closer: Side,
        terms: &ClosingComplete,
    ) -> Result<ClosingProposal, Interruption> {
        let scripts = [&*terms.closer_script, &terms.closee_script];
        build_closing_proposal(
            self.get_channel(),
            closer,
            scripts,
            terms.fee_sat,
            terms.lock_time,
        )
        .map_err(|violation| Interruption::Disconnect(format!("closing_complete: {violation}")))
    }

    fn get_wallet_script(&self) -> ScriptBuf {
        self.node.client.cluster().wallet_script().clone()
    }

    fn send_message(&self, message: impl Into<lnquorum_channel::wire::Message>) {
        if let Some(session) = &self.session {
            session.connection.send_message(message);
        }
    }
}

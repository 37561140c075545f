//! Mutual closes, as closer and as closee. The peer completes and broadcasts the transaction.

use bitcoin::ScriptBuf;
use lnquorum_channel::wire::{ClosingComplete, ClosingSig, Message, PublicNonceBytes, Shutdown};
use lnquorum_channel::{ClosingProposal, ClosingVariant, Side};
use lnquorum_gateway::proto::sign_mutual_close_request::Outputs;
use lnquorum_gateway::proto::{self, Stage};
use tonic::{Code, Status};

use super::calls::call;
use super::channel::ChannelTask;
use super::conversion::*;

const CLOSING_FEE_SAT: u64 = 5_000;

#[derive(Default)]
pub(super) struct MutualClose {
    has_sent_shutdown: bool,
    peer_script: ScriptBuf,
    /// The peer's closee nonce, until our proposal uses it.
    peer_nonce: Option<PublicNonceBytes>,
}

impl ChannelTask {
    pub async fn handle_closing_message(&mut self, message: Message) -> Result<(), Status> {
        match message {
            Message::Shutdown(shutdown) => {
                self.is_shutdown_requested = true;
                self.link.close.peer_script = shutdown.script_pubkey;
                self.link.close.peer_nonce = Some(shutdown.closee_nonce);
            }
            Message::ClosingComplete(complete) => self.sign_as_closee(complete).await?,
            _ => {}
        }
        Ok(())
    }

    pub async fn advance_mutual_close(&mut self) -> Result<(), Status> {
        let view = self.get_view();
        if !self.is_shutdown_requested
            || view.phase() == proto::channel::Phase::Opening
            || !self.link.has_sent_ready
        {
            return Ok(());
        }
        if !self.link.close.has_sent_shutdown {
            let closee_nonce = match self.create_closee_nonce().await {
                Err(status) if status.code() == Code::FailedPrecondition => return Ok(()),
                result => result?,
            };
            self.link.close.has_sent_shutdown = true;
            self.send_message(Shutdown {
                channel_id: self.id,
                script_pubkey: self.get_wallet_script(),
                closee_nonce,
            });
        }
        let is_idle = view.htlcs.is_empty()
            && view.next_counterparty_commitment_number == view.counterparty_revoked_count + 1
            && view
                .fee_updates
                .iter()
                .all(|update| update.stage() == Stage::Committed)
            && self.link.received_updates.is_empty();
        if is_idle
            && view.holder_balance_msat > 2_000 * CLOSING_FEE_SAT
            && let Some(peer_nonce) = self.link.close.peer_nonce.take()
        {
            self.propose_close(peer_nonce).await?;
        }
        Ok(())
    }

    async fn propose_close(&mut self, peer_nonce: PublicNonceBytes) -> Result<(), Status> {
        let mut complete = ClosingComplete {
            channel_id: self.id,
            closer_script: self.get_wallet_script(),
            closee_script: self.link.close.peer_script.clone(),
            fee_sat: CLOSING_FEE_SAT,
            lock_time: 0,
            closer_only: None,
            closee_only: None,
            closer_and_closee: None,
        };
        for variant in self
            .build_proposal(Side::Local, &complete)
            .list_closer_variants()
            .unwrap_or_default()
        {
            let signed = self
                .sign_close(Side::Local, &complete, variant, peer_nonce)
                .await?;
            complete.set_signature(
                variant,
                parse_signature(&signed.partial_signature, &signed.nonce),
            );
        }
        self.send_message(complete);
        Ok(())
    }

    async fn sign_as_closee(&mut self, complete: ClosingComplete) -> Result<(), Status> {
        let proposal = self.build_proposal(Side::Remote, &complete);
        let variant = (proposal.select_closee_variant(complete.closer_and_closee.is_some()))
            .map_err(|error| Status::cancelled(error.to_string()))?;
        let signature = complete
            .get_signature(variant)
            .ok_or_else(|| Status::cancelled("no signature"))?;
        let signed = self
            .sign_close(Side::Remote, &complete, variant, signature.nonce)
            .await?;
        let next_closee_nonce = Some(self.create_closee_nonce().await?);
        self.send_message(ClosingSig {
            channel_id: self.id,
            closer_script: complete.closer_script,
            closee_script: complete.closee_script,
            fee_sat: complete.fee_sat,
            lock_time: complete.lock_time,
            variant,
            partial_signature: parse_bytes(&signed.partial_signature),
            next_closee_nonce,
        });
        Ok(())
    }

    async fn sign_close(
        &self,
        closer: Side,
        terms: &ClosingComplete,
        variant: ClosingVariant,
        peer_nonce: PublicNonceBytes,
    ) -> Result<proto::ClosingSignature, Status> {
        let request = proto::SignMutualCloseRequest {
            slot: self.slot,
            is_closer: closer == Side::Local,
            counterparty_script: closer
                .select(&terms.closee_script, &terms.closer_script)
                .to_bytes(),
            fee_sat: terms.fee_sat,
            lock_time: terms.lock_time,
            outputs: i32::from(match variant {
                ClosingVariant::CloserAndClosee => Outputs::CloserAndClosee,
                ClosingVariant::CloserOnly => Outputs::CloserOnly,
                ClosingVariant::CloseeOnly => Outputs::CloseeOnly,
            }),
            counterparty_nonce: peer_nonce.into(),
        };
        // A closee's call consumes its nonce, so an error needs a new connection.
        call!(self.router, call_once, sign_mutual_close, request).await
    }

    async fn create_closee_nonce(&self) -> Result<PublicNonceBytes, Status> {
        let request = proto::ChannelRequest { slot: self.slot };
        Ok(parse_bytes(
            &call!(self.router, call_with_replay, create_closing_nonce, request)
                .await?
                .nonce,
        ))
    }

    fn build_proposal(&self, closer: Side, terms: &ClosingComplete) -> ClosingProposal {
        let view = self.get_view();
        ClosingProposal {
            closer,
            local_balance_msat: view.holder_balance_msat,
            remote_balance_msat: view.funding_sat * 1000 - view.holder_balance_msat,
            closer_script: terms.closer_script.clone(),
            closee_script: terms.closee_script.clone(),
            fee_sat: terms.fee_sat,
            lock_time: terms.lock_time,
        }
    }

    fn get_wallet_script(&self) -> ScriptBuf {
        self.router.simulation.keys.cluster.wallet_script().clone()
    }
}

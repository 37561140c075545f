//! Obtains the outputs of certified steps, and replaces a commitment that fails a sign check.

use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_client::peer_rules::{
    check_replaceable, is_at_padding_htlc_limit, iter_droppable_htlcs, needs_padding_htlc,
};
use lnquorum_client::{ClientError, CommitmentSignatures, PendingOutput, RevocationSecret};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{LiveHtlc, Operation, Rule};
use tokio::time::{Instant, sleep};

use super::queues::QueuedMessage;
use super::{ChannelTask, Interruption, RETRY_DELAY};

/// How long the devices may take to see a funding output that the node sees at depth.
const LEDGER_LAG_TIMEOUT: Duration = Duration::from_secs(3);

impl ChannelTask {
    /// Returns the secret of our last revoked commitment, retrying while the peer is connected.
    pub(super) async fn obtain_secret(
        &self,
        mut pending: Option<PendingOutput<RevocationSecret>>,
    ) -> Result<RevocationSecret, Interruption> {
        loop {
            let result = match pending.take() {
                Some(pending) => pending.await,
                None => self.node.client.fetch_last_secret(self.handle.slot).await,
            };
            match result {
                Err(error) if error.is_retryable() => self.wait_before_retry().await?,
                result => return Ok(result?),
            }
        }
    }

    /// Returns the signatures on the peer's newest commitment, which the peer must not have yet.
    /// Returns `None` if it is withheld: it fails a sign check, and cannot be replaced yet.
    pub(super) async fn obtain_signatures(
        &mut self,
        mut pending: Option<PendingOutput<CommitmentSignatures>>,
    ) -> Result<Option<CommitmentSignatures>, Interruption> {
        let peer_nonce = self.session.as_ref().and_then(|session| session.peer_nonce);
        let peer_nonce = peer_nonce
            .ok_or_else(|| Interruption::Disconnect("the peer has sent no nonce".into()))?;
        if self.is_unsent_commitment_stale() {
            pending = self.replace_commitment(None, peer_nonce).await?;
        }
        let lag_deadline = Instant::now() + LEDGER_LAG_TIMEOUT;
        let mut has_replaced = false;
        loop {
            let result = match pending.take() {
                Some(pending) => pending.await,
                None => {
                    self.node
                        .client
                        .sign_remote_commitment(self.handle.slot, peer_nonce)
                        .await
                }
            };
            match result {
                Err(ClientError::SignCheck { htlc_id, violation }) => {
                    if violation.rule == Rule::FundingConfirmed
                        && Instant::now() < lag_deadline
                        && !self.is_backed_by_closing_channel(htlc_id)
                    {
                        self.wait_before_retry().await?;
                        continue;
                    }
                    tracing::info!(channel_id = %self.handle.id, htlc_id, %violation, "replacing a commitment");
                    let refused = self.get_channel().find_htlc(Side::Local, htlc_id);
                    if let Some((offer_id, _)) = refused.and_then(LiveHtlc::get_backing) {
                        self.node
                            .payments
                            .record_refusal(self.handle.slot, offer_id, &violation);
                    }
                    // The other new HTLCs can be the change of the first replacement.
                    if check_replaceable(
                        self.get_channel(),
                        &self.node.client.get_settings().limits,
                    )
                    .is_err()
                        && (has_replaced || needs_padding_htlc(self.get_channel(), 1))
                    {
                        if let Some(session) = &mut self.session {
                            session.is_commitment_withheld = true;
                        }
                        return Ok(None);
                    }
                    // A second failure drops every new HTLC, which bounds the number of versions.
                    pending = self
                        .replace_commitment(Some(htlc_id).filter(|_| !has_replaced), peer_nonce)
                        .await?;
                    has_replaced = true;
                }
                Err(error) if error.is_retryable() => self.wait_before_retry().await?,
                result => return Ok(Some(result?)),
            }
        }
    }

    /// Tells whether the peer's newest commitment may have been withheld while we acknowledged updates
    /// of the peer. The peer then expects those in it, and they give a replacement its change.
    pub(super) fn is_unsent_commitment_stale(&self) -> bool {
        let channel = self.get_channel();
        is_at_padding_htlc_limit(channel, &self.node.client.get_settings().limits)
            && channel.is_commitment_due(Side::Remote)
            && iter_droppable_htlcs(channel).next().is_some()
    }

    /// Replaces and sends a withheld commitment once an update of the peer, usually the failure of a
    /// padding HTLC, is acknowledged. Returns whether it did.
    pub(super) async fn advance_withheld_commitment(&mut self) -> Result<bool, Interruption> {
        let Some(session) =
            (self.session.as_ref()).filter(|session| session.is_commitment_withheld)
        else {
            return Ok(false);
        };
        if (session.queue.iter()).any(|message| matches!(message, QueuedMessage::Revocation { .. }))
        {
            return Err(Interruption::Violation(
                "revoke_and_ack: no commitment_signed is outstanding".into(),
            ));
        }
        if !self.is_unsent_commitment_stale() || session.connection.is_closed() {
            return Ok(false);
        }
        let connection = session.connection.clone();
        let result = Box::pin(self.obtain_signatures(None)).await;
        if let Some(signatures) = result.inspect_err(|_| connection.close())? {
            connection.send_messages(self.build_commitment_messages(signatures));
            if let Some(session) = &mut self.session {
                session.is_commitment_withheld = false;
                session.timing.record_sent_commitment(Instant::now());
            }
        }
        Ok(true)
    }

    fn is_backed_by_closing_channel(&self, htlc_id: u64) -> bool {
        let backing = self
            .get_channel()
            .find_htlc(Side::Local, htlc_id)
            .and_then(LiveHtlc::get_backing);
        backing.is_some_and(|(_, backing)| self.is_incoming_channel_closing(backing))
    }

    /// Certifies a version of the peer's newest commitment without `htlc_id`, or without any new HTLC.
    async fn replace_commitment(
        &mut self,
        htlc_id: Option<u64>,
        peer_nonce: PublicNonce,
    ) -> Result<Option<PendingOutput<CommitmentSignatures>>, Interruption> {
        let channel = self.get_channel();
        let dropped_htlc_ids: Vec<_> = iter_droppable_htlcs(channel)
            .map(|live| live.htlc.id)
            .filter(|&id| htlc_id.is_none_or(|failed_id| id == failed_id))
            .collect();
        let mut padding_htlc = None;
        while needs_padding_htlc(channel, dropped_htlc_ids.len()) && padding_htlc.is_none() {
            padding_htlc = self.build_padding_htlc();
            if padding_htlc.is_none() {
                // Its expiry needs a fresh ledger view.
                self.wait_before_retry().await?;
            }
        }
        let updates = padding_htlc
            .iter()
            .map(|padding_htlc| padding_htlc.build_update())
            .collect();
        let operation = Operation::SignRemote {
            number: channel.next_remote_number - 1,
            updates,
            dropped_htlc_ids,
        };
        Ok(self
            .submit_step(vec![operation], Some(peer_nonce))
            .await?
            .signatures)
    }

    async fn wait_before_retry(&self) -> Result<(), Interruption> {
        sleep(RETRY_DELAY).await;
        if self
            .session
            .as_ref()
            .is_none_or(|session| session.connection.is_closed())
        {
            return Err(Interruption::Disconnect("the connection is closed".into()));
        }
        Ok(())
    }
}

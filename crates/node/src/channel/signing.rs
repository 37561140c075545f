//! Obtains the outputs of certified steps, and replaces a commitment that fails a sign check.

use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_client::{ClientError, CommitmentSignatures, PendingOutput, RevocationSecret};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{Backing, LiveHtlc, Operation, Rule, Stage};
use tokio::time::{Instant, sleep};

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
    pub(super) async fn obtain_signatures(
        &mut self,
        mut pending: Option<PendingOutput<CommitmentSignatures>>,
    ) -> Result<CommitmentSignatures, Interruption> {
        let peer_nonce = self.session.as_ref().and_then(|session| session.peer_nonce);
        let peer_nonce = peer_nonce
            .ok_or_else(|| Interruption::Disconnect("the peer has sent no nonce".into()))?;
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
                    if let Some((ticket, _)) = refused.and_then(LiveHtlc::get_backing) {
                        self.node
                            .payments
                            .record_refusal(self.handle.slot, ticket, &violation);
                    }
                    // A second failure drops every new HTLC, which bounds the number of versions.
                    pending = self
                        .replace_commitment(Some(htlc_id).filter(|_| !has_replaced), peer_nonce)
                        .await?;
                    has_replaced = true;
                }
                Err(error) if error.is_retryable() => self.wait_before_retry().await?,
                result => return Ok(result?),
            }
        }
    }

    fn is_backed_by_closing_channel(&self, htlc_id: u64) -> bool {
        let backing = self
            .get_channel()
            .find_htlc(Side::Local, htlc_id)
            .and_then(LiveHtlc::get_backing);
        backing.is_some_and(|(_, backing)| self.is_source_closing(backing))
    }

    /// Certifies a version of the peer's newest commitment without `htlc_id`, or without any new HTLC.
    async fn replace_commitment(
        &mut self,
        htlc_id: Option<u64>,
        peer_nonce: PublicNonce,
    ) -> Result<Option<PendingOutput<CommitmentSignatures>>, Interruption> {
        let channel = self.get_channel();
        let dropped_htlc_ids: Vec<_> = (channel.htlcs.iter())
            .filter(|live| {
                live.is_newly_offered() && !matches!(live.get_backing(), Some((_, Backing::Probe)))
            })
            .map(|live| live.htlc.id)
            .filter(|&id| htlc_id.is_none_or(|failed_id| id == failed_id))
            .collect();
        let change_count = (channel.list_updates())
            .filter(|update| {
                matches!(
                    update,
                    (Side::Local, Stage::Proposed)
                        | (Side::Remote, Stage::Acknowledged | Stage::Returned)
                )
            })
            .count();
        // BOLT 2 forbids a commitment without a change.
        let mut probe = None;
        while change_count == dropped_htlc_ids.len() && probe.is_none() {
            probe = self.build_probe();
            if probe.is_none() {
                // Its expiry needs a fresh ledger view.
                self.wait_before_retry().await?;
            }
        }
        let updates = probe.iter().map(|probe| probe.build_update()).collect();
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

//! `channel_reestablish` and `channel_ready`, after which a channel is usable.

use futures::future::try_join3;
use lnquorum_channel::wire::{ChannelReady, ChannelReestablish, Message};
use lnquorum_client::{CommitmentSignatures, RevocationSecret};
use lnquorum_protocol::{Operation, Phase, RemoteSecret, SecretClaim, Verdict};
use tokio::time::Instant;

use super::{ChannelTask, Interruption};
use crate::control::Event;

impl ChannelTask {
    pub(super) async fn advance_reestablish(&mut self) -> Result<bool, Interruption> {
        let Some(session) = self
            .session
            .as_ref()
            .filter(|session| !session.is_reestablished)
        else {
            return Ok(false);
        };
        let (connection, claim) = (session.connection.clone(), session.claim.clone());
        if !session.has_sent_reestablish {
            // The task is sequential, so the slot has no pending step here.
            connection.send_message(self.build_reestablish()?);
        }
        if let Some(session) = &mut self.session {
            session.has_sent_reestablish = true;
        }
        let Some(claim) = claim else { return Ok(false) };
        let check = self.check_claimed_secret(&claim);
        let secret = self.obtain_missed_secret(&claim);
        let signatures = async { Ok(self.prefetch_missed_signatures(&claim).await) };
        // The peer gets neither output unless `check` passes.
        let ((), secret, signatures) = try_join3(check, secret, signatures).await?;
        let messages = (self.build_retransmission(&claim, secret, signatures)).await?;
        let needs_ready =
            claim.next_commitment_number == 1 && self.state.get_next_local_number() == 1;
        let is_ready = self.get_channel().phase != Phase::Opening;
        if is_ready && needs_ready {
            connection.send_message(self.build_ready()?);
        }
        connection.send_messages(messages);
        if let Some(session) = &mut self.session {
            (
                session.claim,
                session.is_reestablished,
                session.has_sent_ready,
            ) = (None, true, is_ready);
            session.timing.record_reestablish(Instant::now());
        }
        Ok(true)
    }

    fn build_reestablish(&self) -> Result<ChannelReestablish, Interruption> {
        let channel = self.get_channel();
        let next_commitment_number = self.state.get_next_local_number();
        Ok(ChannelReestablish {
            channel_id: self.handle.id,
            next_commitment_number,
            next_revocation_number: channel.history.count,
            your_last_per_commitment_secret: channel.last_remote_secret.0,
            my_current_per_commitment_point: self.get_point(next_commitment_number - 1)?,
            next_local_nonces: self.build_nonce_list(next_commitment_number)?,
        })
    }

    /// Has K devices check `your_last_per_commitment_secret` against its point.
    ///
    /// Failing the channel is safe whatever the peer claims: the voters' records, not the node's,
    /// decide which commitment is signed.
    async fn check_claimed_secret(&self, claim: &ChannelReestablish) -> Result<(), Interruption> {
        let (claimed_count, revoked_count) =
            (claim.next_revocation_number, self.state.revoked_count);
        let secret = RemoteSecret(claim.your_last_per_commitment_secret);
        let verdict = match claimed_count.checked_sub(1) {
            Some(number) => {
                self.node
                    .client
                    .check_secret(SecretClaim {
                        slot: self.handle.slot,
                        number,
                        secret,
                    })
                    .await?
            }
            None if secret.0 == [0; 32] => Verdict::Valid,
            None => Verdict::Invalid,
        };
        match verdict {
            // The peer has proved that this node is behind, so nothing may be broadcast.
            Verdict::Valid if claimed_count > revoked_count => {
                Err(lnquorum_client::ClientError::Superseded.into())
            }
            Verdict::Valid if claimed_count + 1 >= revoked_count => Ok(()),
            Verdict::Invalid => Err(Interruption::Violation(format!(
                "channel_reestablish: your_last_per_commitment_secret is wrong for next_revocation_number {claimed_count}"
            ))),
            Verdict::Valid | Verdict::Old | Verdict::Future => {
                Err(Interruption::Violation(format!(
                    "channel_reestablish: expected next_revocation_number {revoked_count} or one less, got {claimed_count}"
                )))
            }
        }
    }

    /// Returns the secret of our last revocation, if the peer has missed it.
    async fn obtain_missed_secret(
        &self,
        claim: &ChannelReestablish,
    ) -> Result<Option<RevocationSecret>, Interruption> {
        if self.state.revoked_count.checked_sub(1) != Some(claim.next_revocation_number) {
            return Ok(None);
        }
        self.obtain_secret(None).await.map(Some)
    }

    /// Tells whether the peer lacks our last `commitment_signed`.
    fn has_missed_commitment(&self, claim: &ChannelReestablish) -> bool {
        let channel = self.get_channel();
        channel.is_awaiting_revocation()
            && claim.next_commitment_number == channel.next_remote_number - 1
    }

    /// Makes one attempt to sign the commitment that the peer has missed. After an error,
    /// [`Self::obtain_signatures`] repeats the request and handles its result.
    async fn prefetch_missed_signatures(
        &self,
        claim: &ChannelReestablish,
    ) -> Option<CommitmentSignatures> {
        (self.has_missed_commitment(claim) && !self.is_unsent_commitment_stale()).then_some(())?;
        let (client, peer_nonce) = (&self.node.client, self.session.as_ref()?.peer_nonce?);
        let signatures = client.sign_remote_commitment(self.handle.slot, peer_nonce);
        // Boxed, so that it does not enlarge the future of every `advance`.
        Box::pin(signatures).await.ok()
    }

    /// Builds the messages that the peer has missed, in the order of their steps.
    async fn build_retransmission(
        &mut self,
        claim: &ChannelReestablish,
        missed_secret: Option<RevocationSecret>,
        prefetched_signatures: Option<CommitmentSignatures>,
    ) -> Result<Vec<Message>, Interruption> {
        let channel = self.get_channel();
        let (claimed_number, next_number) =
            (claim.next_commitment_number, channel.next_remote_number);
        let lacks_commitment = self.has_missed_commitment(claim);
        if !lacks_commitment && claimed_number != next_number {
            return Err(Interruption::Violation(format!(
                "channel_reestablish: expected next_commitment_number {next_number}, got {claimed_number}"
            )));
        }
        let mut messages = Vec::new();
        if lacks_commitment {
            let signatures = match prefetched_signatures {
                Some(signatures) => Some(signatures),
                None => self.obtain_signatures(None).await?,
            };
            if let Some(signatures) = signatures {
                messages = self.build_commitment_messages(signatures);
            }
        }
        if let Some(secret) = missed_secret {
            let index = if self.get_channel().revoked_after_signing {
                messages.len()
            } else {
                0
            };
            messages.insert(index, self.build_revocation_message(&secret)?.into());
        }
        Ok(messages)
    }

    /// Broadcasts our funding transaction, exchanges `channel_ready` at depth, and announces the channel.
    pub(super) async fn advance_opening(&mut self) -> Result<bool, Interruption> {
        if self.is_awaiting_funding() {
            let depth = self.handle.get_funding_depth(&self.node);
            if depth == 0 {
                self.broadcast_funding().await;
                self.check_funding_timeout().await;
            } else {
                self.handle.shared.lock().funding_error = None;
            }
            if depth
                < self
                    .node
                    .client
                    .get_settings()
                    .limits
                    .confirmation_depth
                    .max(1)
            {
                return Ok(false);
            }
            let ready = self.build_ready()?;
            let handle = self.handle.clone();
            let Some(session) = self.get_reestablished_session() else {
                return Ok(false);
            };
            if !std::mem::replace(&mut session.has_sent_ready, true) {
                handle.shared.lock().usable_connection = Some(session.connection.clone());
                session.connection.send_message(ready);
            }
            let Some(remote_point) = session.ready_point else {
                return Ok(false);
            };
            self.release_funding_plan();
            self.submit_step(vec![Operation::Ready { remote_point }], None)
                .await?;
        }
        let Some(session) = self
            .get_reestablished_session()
            .filter(|session| !session.is_usable)
        else {
            return Ok(false);
        };
        session.is_usable = true;
        let connection = session.connection.clone();
        connection.protect();
        self.handle.shared.lock().usable_connection = Some(connection);
        if !self.step_metadata.is_shutting_down {
            self.node.publish_event(Event::ChannelUsable {
                channel_id: self.handle.id,
            });
        }
        Ok(true)
    }

    fn build_ready(&self) -> Result<ChannelReady, Interruption> {
        Ok(ChannelReady {
            channel_id: self.handle.id,
            second_per_commitment_point: self.get_point(1)?,
            alias: Some(self.handle.alias),
            next_local_nonce: self
                .node
                .client
                .compute_verification_nonce(self.handle.slot, 1)?
                .to_bytes(),
        })
    }
}

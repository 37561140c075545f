//! The four calls of an update, and the check of a claimed secret.

use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_protocol::{
    Channel, Generation, Link, LocalUpdate, Operation, Outcome, RemoteSecret, SecretClaim, Update,
    Verdict,
};

use super::Service;
use crate::error::{CallError, CallResult};
use crate::format::format_commitment_point;
use crate::parse::*;
use crate::proto::{self, check_holder_secret_response};

impl Service {
    pub(super) async fn sign_counterparty_commitment(
        &self,
        request: proto::SignCounterpartyCommitmentRequest,
    ) -> CallResult<proto::CommitmentSignatures> {
        let (number, updates) = (
            request.commitment_number,
            parse_local_updates(&request.updates)?,
        );
        let peer_nonce = parse_nonce("counterparty_nonce", &request.counterparty_nonce)?;
        let mut slot = self.lock_slot(request.slot).await?;
        let channel = slot.get_channel()?;
        let offered = channel.htlcs.iter().filter(|live| {
            live.get_backing()
                .is_some_and(|(ticket, _)| request.dropped_tickets.contains(&ticket))
        });
        let dropped_htlc_ids: Vec<_> = offered.map(|live| live.htlc.id).collect();
        let is_repeated = channel.next_remote_number.checked_sub(1) == Some(number)
            && dropped_htlc_ids.is_empty()
            && has_updates(channel, &updates);
        let mut output = None;
        if !is_repeated {
            output = slot
                .submit_step(
                    vec![Operation::SignRemote {
                        number,
                        updates,
                        dropped_htlc_ids,
                    }],
                    Some(peer_nonce),
                )
                .await?
                .signatures;
        }
        let signatures = match output {
            Some(output) => output.await?,
            None => {
                self.client
                    .sign_remote_commitment(request.slot, peer_nonce)
                    .await?
            }
        };
        Ok(proto::CommitmentSignatures {
            partial_signature: signatures.partial_signature.0.into(),
            nonce: signatures.nonce.to_bytes().into(),
            htlc_signatures: signatures
                .htlc_signatures
                .iter()
                .map(|signature| signature.0.into())
                .collect(),
        })
    }

    pub(super) async fn validate_counterparty_revocation(
        &self,
        request: proto::ValidateCounterpartyRevocationRequest,
    ) -> CallResult<proto::Channel> {
        let number = request.commitment_number;
        let secret = RemoteSecret(parse_bytes(
            "per_commitment_secret",
            &request.per_commitment_secret,
        )?);
        let next_point = parse_point(
            "next_per_commitment_point",
            &request.next_per_commitment_point,
        )?;
        let mut slot = self.lock_slot(request.slot).await?;
        let channel = slot.get_channel()?;
        let is_repeated = channel.history.count.checked_sub(1) == Some(number)
            && channel.last_remote_secret == secret
            && channel.remote_points.last() == Some(&next_point);
        if !is_repeated {
            let operation = Operation::StoreRemoteSecret {
                number,
                secret,
                next_point,
                proof: None,
            };
            slot.submit_step(vec![operation], None)
                .await
                .map_err(CallError::blame_peer)?;
        }
        slot.describe_channel()
    }

    pub(super) async fn validate_holder_commitment(
        &self,
        request: proto::ValidateHolderCommitmentRequest,
    ) -> CallResult<proto::Channel> {
        let (number, updates) = (
            request.commitment_number,
            parse_remote_updates(&request.updates)?,
        );
        let signatures = Arc::new(parse_signatures(require_field(
            "signatures",
            request.signatures.as_ref(),
        )?)?);
        let mut slot = self.lock_slot(request.slot).await?;
        if slot
            .state
            .get_local_commitment(number)
            .is_none_or(|held| held.signatures != signatures)
        {
            slot.submit_step(
                vec![Operation::HoldLocal {
                    number,
                    updates,
                    signatures,
                }],
                None,
            )
            .await
            .map_err(CallError::blame_peer)?;
        }
        slot.describe_channel()
    }

    pub(super) async fn revoke_holder_commitment(
        &self,
        request: proto::RevokeHolderCommitmentRequest,
    ) -> CallResult<proto::Revocation> {
        let number = request.commitment_number;
        let mut slot = self.lock_slot(request.slot).await?;
        let revoked_count = slot.state.revoked_count;
        let mut output = None;
        if number == revoked_count {
            output = slot
                .submit_step(
                    vec![self.client.prepare_revocation(request.slot).await?],
                    None,
                )
                .await?
                .secret;
        } else if revoked_count.checked_sub(1) != Some(number) {
            return Err(CallError::from_argument(format!(
                "commitment_number: expected {revoked_count} or the one before it, got {number}"
            )));
        }
        let revocation = match output {
            Some(output) => output.await?,
            None => self.client.fetch_last_secret(request.slot).await?,
        };
        Ok(proto::Revocation {
            per_commitment_secret: revocation.secret.into(),
            next: format_commitment_point(&slot.state, number + 2)?,
        })
    }

    pub(super) async fn check_holder_secret(
        &self,
        request: proto::CheckHolderSecretRequest,
    ) -> CallResult<proto::CheckHolderSecretResponse> {
        let secret = RemoteSecret(parse_bytes(
            "per_commitment_secret",
            &request.per_commitment_secret,
        )?);
        let _slot = self.lock_slot(request.slot).await?;
        let verdict = match self
            .client
            .check_secret(SecretClaim {
                slot: request.slot,
                number: request.commitment_number,
                secret,
            })
            .await?
        {
            Verdict::Valid => check_holder_secret_response::Verdict::Valid,
            Verdict::Invalid => check_holder_secret_response::Verdict::Invalid,
            Verdict::Old => check_holder_secret_response::Verdict::Old,
            Verdict::Future => check_holder_secret_response::Verdict::Future,
        };
        Ok(proto::CheckHolderSecretResponse {
            verdict: verdict.into(),
        })
    }
}

/// Tells whether the peer's newest commitment already has the effect of all `updates`.
fn has_updates(channel: &Channel, updates: &[LocalUpdate]) -> bool {
    let get_outcome = |htlc_id| {
        channel
            .find_htlc(Side::Remote, htlc_id)?
            .get_outcome(Side::Remote, Generation::Newest)
    };
    let last_feerate = updates.iter().rev().find_map(|update| match update {
        Update::Fee { feerate_per_kw } => Some(*feerate_per_kw),
        _ => None,
    });
    updates.iter().all(|update| match *update {
        Update::Add {
            amount_msat,
            payment_hash,
            cltv_expiry,
            funding: (ticket, backing),
        } => channel.htlcs.iter().any(|live| {
            let htlc = &live.htlc;
            live.link == Link::Offered { ticket, backing }
                && (htlc.amount_msat, htlc.payment_hash, htlc.cltv_expiry)
                    == (amount_msat, payment_hash, cltv_expiry)
        }),
        Update::Fulfill { htlc_id, preimage } => {
            get_outcome(htlc_id) == Some(Outcome::Fulfilled(preimage))
        }
        Update::Fail { htlc_id } => get_outcome(htlc_id) == Some(Outcome::Failed),
        Update::Fee { .. } => {
            last_feerate == Some(channel.get_feerate(Side::Remote, Generation::Newest))
        }
    })
}

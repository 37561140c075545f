//! Conversions between the certified state and peer messages.

use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_channel::wire::{
    CommitmentSigned, FailureCode, Message, NextLocalNonces, PartialSignatureWithNonce,
    PublicNonceBytes, RevokeAndAck, UpdateAddHtlc, UpdateFailHtlc, UpdateFailMalformedHtlc,
    UpdateFee, UpdateFulfillHtlc,
};
use lnquorum_client::{CommitmentSignatures, RevocationSecret};
use lnquorum_crypto::{PartialSignature, Point, PublicNonce, SchnorrSignature};
use lnquorum_protocol::{LiveHtlc, Outcome, PeerSignatures, Stage};

use super::step_metadata::Instruction;
use super::{ChannelTask, Interruption};
use crate::failure_reason::{EMPTY_ONION, FailureReason, LOST_ONION_CODE, TEMPORARY_NODE_FAILURE};

pub(crate) fn parse_nonce(bytes: &PublicNonceBytes) -> Result<PublicNonce, Interruption> {
    PublicNonce::from_bytes(bytes)
        .map_err(|error| Interruption::Violation(format!("invalid MuSig2 nonce: {error}")))
}

pub(crate) fn parse_peer_signatures(
    signature: &PartialSignatureWithNonce,
    htlc_signatures: Vec<[u8; 64]>,
) -> Result<Arc<PeerSignatures>, Interruption> {
    Ok(Arc::new(PeerSignatures {
        partial_signature: PartialSignature(signature.partial_signature),
        nonce: parse_nonce(&signature.nonce)?,
        htlc_signatures: htlc_signatures.into_iter().map(SchnorrSignature).collect(),
    }))
}

pub(crate) fn build_wire_signature(
    signature: &PartialSignature,
    nonce: &PublicNonce,
) -> PartialSignatureWithNonce {
    PartialSignatureWithNonce {
        partial_signature: signature.0,
        nonce: nonce.to_bytes(),
    }
}

impl ChannelTask {
    /// Builds our unacknowledged updates and their `commitment_signed`, for the first
    /// transmission and for every later one.
    pub(super) fn build_commitment_messages(
        &self,
        signatures: CommitmentSignatures,
    ) -> Vec<Message> {
        let (channel, channel_id) = (self.get_channel(), self.handle.id);
        (self.handle.shared.lock().failure_reasons)
            .retain(|&id, _| channel.find_htlc(Side::Remote, id).is_some());
        let mut messages: Vec<_> = channel
            .htlcs
            .iter()
            .filter_map(|live| self.build_removal_message(live))
            .collect();
        if channel.parameters().funder == Side::Local {
            let proposed = channel
                .fee_updates
                .iter()
                .filter(|(_, stage)| *stage == Stage::Proposed);
            messages.extend(proposed.map(|&(feerate_per_kw, _)| {
                Message::from(UpdateFee {
                    channel_id,
                    feerate_per_kw,
                })
            }));
        }
        messages.extend(
            channel
                .htlcs
                .iter()
                .filter(|live| live.is_newly_offered())
                .map(|live| {
                    let onion = (live.get_backing())
                        .and_then(|(offer_id, _)| self.step_metadata.onions.offered.get(&offer_id));
                    Message::from(UpdateAddHtlc {
                        channel_id,
                        id: live.htlc.id,
                        amount_msat: live.htlc.amount_msat,
                        payment_hash: live.htlc.payment_hash,
                        cltv_expiry: live.htlc.cltv_expiry,
                        onion: onion.unwrap_or(&EMPTY_ONION).clone(),
                        path_key: None,
                    })
                }),
        );
        messages.push(Message::from(CommitmentSigned {
            channel_id,
            funding_txid: Some(channel.parameters().funding_outpoint.txid),
            signature: build_wire_signature(&signatures.partial_signature, &signatures.nonce),
            htlc_signatures: signatures
                .htlc_signatures
                .iter()
                .map(|signature| signature.0)
                .collect(),
        }));
        messages
    }

    fn build_removal_message(&self, live: &LiveHtlc) -> Option<Message> {
        let (channel_id, id) = (self.handle.id, live.htlc.id);
        let (outcome, _) = live
            .removal
            .filter(|&(_, stage)| stage == Stage::Proposed && live.htlc.offerer == Side::Remote)?;
        Some(match outcome {
            Outcome::Fulfilled(payment_preimage) => UpdateFulfillHtlc {
                channel_id,
                id,
                payment_preimage,
            }
            .into(),
            Outcome::Failed => self.build_failure_message(id),
        })
    }

    fn build_failure_message(&self, id: u64) -> Message {
        let (channel_id, onions) = (self.handle.id, &self.step_metadata.onions);
        let build_malformed = |FailureCode(failure_code), sha256_of_onion| {
            Message::from(UpdateFailMalformedHtlc {
                channel_id,
                id,
                sha256_of_onion,
                failure_code,
            })
        };
        let reason = match onions.instructions.get(&id) {
            Some(&Instruction::Malformed { code, onion_hash }) => {
                return build_malformed(code, onion_hash);
            }
            Some(Instruction::Fail(failure)) => Some(FailureReason::Plain(failure.clone())),
            _ => self.handle.shared.lock().failure_reasons.get(&id).cloned(),
        };
        let Some(key) =
            (onions.keys.get(&id)).and_then(|key| key.derive_failure_key(&self.node.node_key))
        else {
            return build_malformed(LOST_ONION_CODE, [0; 32]);
        };
        let reason = reason
            .unwrap_or(FailureReason::Plain(TEMPORARY_NODE_FAILURE))
            .encrypt(&key);
        UpdateFailHtlc {
            channel_id,
            id,
            reason,
        }
        .into()
    }

    pub(super) fn build_revocation_message(
        &self,
        secret: &RevocationSecret,
    ) -> Result<RevokeAndAck, Interruption> {
        Ok(RevokeAndAck {
            channel_id: self.handle.id,
            per_commitment_secret: secret.secret,
            next_per_commitment_point: self.get_point(secret.number + 2)?,
            next_local_nonces: self.build_nonce_list(secret.number + 2)?,
        })
    }

    pub(super) fn build_nonce_list(&self, number: u64) -> Result<NextLocalNonces, Interruption> {
        let nonce = self
            .node
            .client
            .compute_verification_nonce(self.handle.slot, number)?;
        Ok(NextLocalNonces::new(
            self.get_channel().parameters().funding_outpoint.txid,
            nonce.to_bytes(),
        ))
    }

    pub(super) fn get_point(&self, number: u64) -> Result<Point, Interruption> {
        let point = self.state.get_point(number).map(|point| point.point);
        point.ok_or_else(|| {
            Interruption::Disconnect(format!("the certified state has no point {number}"))
        })
    }
}

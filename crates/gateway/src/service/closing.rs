//! The calls that close a channel.

use bitcoin::{ScriptBuf, consensus};
use lnquorum_channel::{ClosingProposal, ClosingVariant, Side};
use lnquorum_protocol::{Closing, Operation, Phase};

use super::Service;
use crate::error::{CallError, CallResult};
use crate::parse::{parse_nonce, require_field};
use crate::proto::{self, sign_mutual_close_request::Outputs};

impl Service {
    pub(super) async fn create_closing_nonce(
        &self,
        request: proto::ChannelRequest,
    ) -> CallResult<proto::ClosingNonce> {
        let mut slot = self.lock_slot(request.slot).await?;
        let created = slot
            .closing_nonce
            .insert(self.client.create_closing_nonce(request.slot).await?);
        Ok(proto::ClosingNonce {
            nonce: created.nonce.to_bytes().into(),
        })
    }

    pub(super) async fn sign_mutual_close(
        &self,
        request: proto::SignMutualCloseRequest,
    ) -> CallResult<proto::ClosingSignature> {
        let peer_nonce = parse_nonce("counterparty_nonce", &request.counterparty_nonce)?;
        let variant = match Outputs::try_from(request.outputs)
            .map_err(|error| CallError::from_argument(format!("outputs: {error}")))?
        {
            Outputs::CloserAndClosee => ClosingVariant::CloserAndClosee,
            Outputs::CloserOnly => ClosingVariant::CloserOnly,
            Outputs::CloseeOnly => ClosingVariant::CloseeOnly,
        };
        let mut slot = self.lock_slot(request.slot).await?;
        if slot.get_channel()?.phase != Phase::Shutdown {
            slot.submit_step(vec![Operation::Shutdown], None).await?;
        }
        let channel = slot.get_channel()?;
        let closer = if request.is_closer {
            Side::Local
        } else {
            Side::Remote
        };
        let (ours, theirs) = (
            self.client.cluster().wallet_script(),
            &ScriptBuf::from_bytes(request.counterparty_script),
        );
        let proposal = ClosingProposal {
            closer,
            local_balance_msat: channel.local_balance_msat,
            remote_balance_msat: channel.parameters().funding_sat * 1000
                - channel.local_balance_msat,
            closer_script: closer.select(ours, theirs).clone(),
            closee_script: closer.select(theirs, ours).clone(),
            fee_sat: request.fee_sat,
            lock_time: request.lock_time,
        };
        let nonce = (!request.is_closer)
            .then(|| require_field("the nonce of CreateClosingNonce", slot.closing_nonce.take()))
            .transpose()?;
        let signature = self
            .client
            .sign_closing(
                Closing {
                    slot: request.slot,
                    proposal,
                    variant,
                    peer_nonce,
                },
                nonce,
            )
            .await?;
        Ok(proto::ClosingSignature {
            partial_signature: signature.partial_signature.0.into(),
            nonce: signature.nonce.to_bytes().into(),
            unsigned_transaction: consensus::serialize(&signature.closing.transaction),
        })
    }

    /// Takes no lock, because a step with a split vote must not block the close.
    pub(super) async fn force_close(
        &self,
        request: proto::ChannelRequest,
    ) -> CallResult<proto::SignedTransaction> {
        Ok(proto::SignedTransaction {
            transaction: consensus::serialize(
                &self.client.force_close(request.slot).await?.transaction,
            ),
        })
    }
}

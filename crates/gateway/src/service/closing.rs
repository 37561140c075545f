//! The calls that close a channel.

use bitcoin::{Script, consensus};
use lnquorum_channel::{ClosingVariant, Side};
use lnquorum_client::peer_rules::{build_closing_proposal, check_shutdown};
use lnquorum_client::{Action, ClientError, ClosingNonce, Origin};
use lnquorum_protocol::{Closing, Operation, Phase};

use super::Service;
use super::cancellation::run_to_completion;
use super::slot::require_commitment;
use crate::error::{CallError, CallResult};
use crate::parse::parse_nonce;
use crate::proto::{self, sign_mutual_close_request::Outputs};

/// A channel's closee nonces, each of which signs one transaction.
#[derive(Default)]
pub(super) struct Closee {
    unused_nonce: Option<ClosingNonce>,
    /// What the last used nonce has signed, for a replay.
    last_signature: Option<(Box<Closing>, proto::ClosingSignature)>,
}

impl Service {
    pub(super) async fn create_closing_nonce(
        &self,
        request: proto::ChannelRequest,
    ) -> CallResult<proto::ClosingNonce> {
        let mut slot = self.lock_slot(request.slot).await?;
        if !slot.get_channel()?.extension.has_sent_shutdown {
            check_shutdown(slot.get_channel()?)?;
            slot.submit_step(vec![Operation::BeginShutdown], None, Origin::OwnUpdate)
                .await?;
        }
        let created = self.client.create_closing_nonce(request.slot).await;
        let created = slot.check_result(created, Origin::Request)?;
        let nonce = created.nonce.to_bytes().into();
        slot.memory.closee.unused_nonce = Some(created);
        Ok(proto::ClosingNonce { nonce })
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
        let channel = slot.get_channel()?;
        let closer = if request.is_closer {
            Side::Local
        } else {
            Side::Remote
        };
        let ours = self.client.cluster().wallet_script().as_script();
        let theirs = Script::from_bytes(&request.counterparty_script);
        let scripts = closer.select([ours, theirs], [theirs, ours]);
        let proposal =
            build_closing_proposal(channel, closer, scripts, request.fee_sat, request.lock_time)?;
        let (phase, closing) = (
            channel.phase,
            Closing {
                slot: request.slot,
                proposal,
                variant,
                peer_nonce,
            },
        );
        if let Some((signed, signature)) = &slot.memory.closee.last_signature
            && **signed == closing
        {
            return Ok(signature.clone());
        }
        self.client.check_closing(&closing)?;
        if !request.is_closer && slot.memory.closee.unused_nonce.is_none() {
            return Err(CallError::from_argument(
                "the channel has no unused closee nonce; call CreateClosingNonce first",
            ));
        }
        if phase != Phase::Shutdown {
            slot.submit_step(vec![Operation::Shutdown], None, Origin::OwnUpdate)
                .await?;
        }
        let nonce = (slot.memory.closee.unused_nonce).take_if(|_| !request.is_closer);
        if nonce.is_some() {
            slot.mark_changed();
        }
        // The nonce signs once, so a repeated call needs the signature even if this one is cancelled.
        let (client, mut memory) = (self.client.clone(), slot.memory);
        let signing = run_to_completion(async move {
            let result = client.sign_closing(closing.clone(), nonce).await;
            let result = result.map(|signature| proto::ClosingSignature {
                partial_signature: signature.partial_signature.0.into(),
                nonce: signature.nonce.to_bytes().into(),
                unsigned_transaction: consensus::serialize(&signature.closing.transaction),
            });
            if closer == Side::Remote
                && let Ok(signature) = &result
            {
                memory.closee.last_signature = Some((Box::new(closing), signature.clone()));
            }
            (memory, result)
        });
        let (memory, result) = signing.await?;
        slot.memory = memory;
        slot.check_result(result, Origin::Request)
    }

    /// Takes no lock, because a step with a split vote must not block the close.
    pub(super) async fn force_close(
        &self,
        request: proto::ChannelRequest,
    ) -> CallResult<proto::SignedTransaction> {
        let state = self
            .read_checked_state(request.slot, require_commitment)
            .await?;
        // From here on, some voters may have recorded the request, so the resolver finishes the close.
        let _guard = scopeguard::guard((), |()| {
            (self.onchain).continue_close(self.client.get_state(request.slot).unwrap_or(state))
        });
        let close = self.client.force_close(request.slot).await;
        let close = close.map_err(|error| match error {
            ClientError::ResolvedSlot(_) => error.into(),
            _ => CallError::from_action(&error, Action::Retry),
        })?;
        Ok(proto::SignedTransaction {
            transaction: consensus::serialize(&close.transaction),
        })
    }
}

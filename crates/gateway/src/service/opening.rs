//! The calls that open a channel.

use std::sync::Arc;

use bitcoin::{Amount, TxOut};
use lnquorum_channel::{FundingKey, Side};
use lnquorum_client::{ClientError, Origin};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::{Account, Purpose, SpendRequest, build_funding_transaction};
use lnquorum_protocol::{Missing, Opening, Operation, Phase, Refusal, Rule, Slot, get_party_keys};
use tokio::sync::{Mutex, OnceCell};

use super::Service;
use super::cancellation::run_to_completion;
use super::replay::{Call, CallKind, has_opening, has_second_point};
use crate::error::{CallError, CallResult};
use crate::format::{format_channel_keys, format_funding};
use crate::parse::*;
use crate::proto;

const MAX_REQUEST_ID_BYTES: usize = 64;

/// The slot of one `request_id`.
#[derive(Default)]
pub(super) struct Reservation {
    slot: OnceCell<Slot>,
    /// Held by the task that reserves the slot.
    lock: Arc<Mutex<()>>,
}

impl Service {
    pub(super) async fn new_channel(
        &self,
        request: proto::NewChannelRequest,
    ) -> CallResult<proto::ChannelKeys> {
        let size = request.request_id.len();
        if !(1..=MAX_REQUEST_ID_BYTES).contains(&size) {
            return Err(CallError::from_argument(format!(
                "request_id: expected 1 to {MAX_REQUEST_ID_BYTES} bytes, got {size}"
            )));
        }
        loop {
            let slot = self.reserve_slot(request.request_id.clone()).await?;
            let state = self.lock_slot(slot).await?.state;
            if state.channel.is_none() {
                return format_channel_keys(&state);
            }
            // A `SetupChannel` took effect after its call had ended.
            self.remove_reservation(slot);
        }
    }

    fn remove_reservation(&self, slot: Slot) {
        (self.reservations.lock()).retain(|_, reserved| reserved.slot.get() != Some(&slot));
    }

    /// Returns the slot of `request_id`, and reserves one if it has none.
    async fn reserve_slot(&self, request_id: Vec<u8>) -> CallResult<Slot> {
        let reservation = Arc::clone(self.reservations.lock().entry(request_id).or_default());
        let (client, guard) = (
            self.client.clone(),
            reservation.lock.clone().lock_owned().await,
        );
        let slot = run_to_completion(async move {
            let _guard = guard;
            let reserve_slot = async || Ok::<_, ClientError>(client.reserve_slot().await?.slot);
            reservation
                .slot
                .get_or_try_init(reserve_slot)
                .await
                .copied()
        });
        Ok(slot.await??)
    }

    pub(super) async fn build_funding(
        &self,
        request: proto::BuildFundingRequest,
    ) -> CallResult<proto::FundingTransaction> {
        let our_key = get_party_keys(&self.lock_slot(request.slot).await?.state.keys).funding_key;
        let key = FundingKey::new(
            &our_key,
            &parse_point(
                "counterparty_funding_key",
                &request.counterparty_funding_key,
            )?,
        )
        .map_err(Refusal::from)?;
        let output = TxOut {
            value: Amount::from_sat(request.funding_sat),
            script_pubkey: key.build_script_pubkey(),
        };
        Ok(format_funding(&build_funding_transaction(
            self.client.cluster(),
            vec![output],
            &parse_wallet_inputs(&request.inputs)?,
            request.fee_sat,
        )?))
    }

    pub(super) async fn setup_channel(
        &self,
        request: proto::SetupChannelRequest,
    ) -> CallResult<proto::Channel> {
        if !request.is_funder && !request.push_approval.is_empty() {
            return Err(CallError::from_argument(
                "push_approval: expected none without is_funder",
            ));
        }
        let push_approval = (!request.push_approval.is_empty())
            .then(|| parse_approval("push_approval", &request.push_approval));
        let opening = Opening {
            peer_id: parse_bytes("counterparty_node_id", &request.counterparty_node_id)?,
            funder: if request.is_funder {
                Side::Local
            } else {
                Side::Remote
            },
            funding_outpoint: parse_outpoint(
                "funding_outpoint",
                request.funding_outpoint.as_ref(),
            )?,
            funding_sat: request.funding_sat,
            push_msat: request.push_msat,
            push_approval: push_approval.transpose()?,
            feerate_per_kw: request.feerate_per_kw,
            local_config: parse_config("holder_config", request.holder_config)?,
            remote_config: parse_config("counterparty_config", request.counterparty_config)?,
            remote_keys: parse_keys(require_field(
                "counterparty_keys",
                request.counterparty_keys.as_ref(),
            )?)?,
            remote_point: parse_point(
                "counterparty_first_point",
                &request.counterparty_first_point,
            )?,
            open_height: 0,
        };
        let (call, outpoint) = (
            Call::new(CallKind::Setup, &opening),
            opening.funding_outpoint,
        );
        let mut slot = self.lock_slot(request.slot).await?;
        if let Some(channel) = &slot.state.channel {
            Rule::KeySlot.require(
                slot.has_call(call) || has_opening(channel, &opening),
                "a slot without a channel, or the terms of its channel",
                "other terms",
            )?;
        } else {
            if !request.is_funder {
                self.chain_tracker
                    .get_rpc()
                    .check_new_funding(outpoint)
                    .await?;
            }
            let height =
                (self.chain_tracker.get_height()).ok_or(Refusal::NotYet(Missing::Ledger))?;
            let operation = Operation::Open(Box::new(Opening {
                open_height: self.client.select_open_height(height),
                ..opening
            }));
            slot.add_call(call);
            slot.submit_step(vec![operation], None, Origin::OwnUpdate)
                .await?;
        }
        self.chain_tracker.watch_outpoint(outpoint);
        self.remove_reservation(request.slot);
        slot.describe_channel().await
    }

    pub(super) async fn sign_funding(
        &self,
        request: proto::SignFundingRequest,
    ) -> CallResult<proto::FundingTransaction> {
        let slot = self.lock_slot(request.slot).await?;
        let funding_txid = slot.get_channel()?.parameters().funding_outpoint.txid;
        self.client.check_slot_unretired(request.slot)?;
        let spend = SpendRequest {
            purpose: Purpose::Funding(vec![request.slot]),
            wallet_inputs: parse_wallet_inputs(&request.inputs)?,
            fee_sat: request.fee_sat,
            account: Account::Wallet,
        };
        let wallet = self.onchain.get_wallet();
        (wallet.check_withdrawal_conflict(&spend.wallet_inputs)).await?;
        let reserved = wallet.list_funding_inputs();
        for input in &spend.wallet_inputs {
            if let Some(txid) = reserved
                .get(&input.outpoint)
                .filter(|txid| **txid != funding_txid)
            {
                let message = format!("funding {txid} has reserved input {}", input.outpoint);
                return Err(lnquorum_onchain::OnChainError::Unavailable(message).into());
            }
        }
        Ok(format_funding(&self.client.sign_spend(spend).await?))
    }

    pub(super) async fn activate_channel(
        &self,
        request: proto::ActivateChannelRequest,
    ) -> CallResult<proto::Channel> {
        let remote_point = parse_point(
            "counterparty_second_point",
            &request.counterparty_second_point,
        )?;
        let mut slot = self.lock_slot(request.slot).await?;
        let (channel, call) = (
            slot.get_channel()?,
            Call::new(CallKind::Activation, &remote_point),
        );
        if channel.phase == Phase::Opening {
            slot.add_call(call);
            let operation = Operation::Ready { remote_point };
            slot.submit_step(vec![operation], None, Origin::OwnUpdate)
                .await?;
        } else {
            Rule::CommitmentOrder.require(
                slot.has_call(call) || has_second_point(channel, remote_point),
                "an inactive channel, or the point that activated it",
                "another point",
            )?;
        }
        slot.describe_channel().await
    }
}

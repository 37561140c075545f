//! The calls on the wallet and the fee reserve.

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use lnquorum_onchain::{FundingPlan, OnChainError};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Missing, Phase, Refusal, Slot, SlotState};

use super::Service;
use super::slot::require_channel;
use crate::error::CallResult;
use crate::format::format_outpoint;
use crate::parse::{parse_approval, parse_wallet_inputs};
use crate::proto;

impl Service {
    pub(super) async fn list_outputs(
        &self,
        _: proto::ListOutputsRequest,
    ) -> CallResult<proto::ListOutputsResponse> {
        self.require_wallet_view().await?;
        self.onchain.get_wallet().load_withdrawals().await?;
        let outputs = self
            .chain_tracker
            .list_account_outputs(self.client.cluster(), &Account::ALL);
        let mut response = proto::ListOutputsResponse::default();
        let mut reserving_txids = self.onchain.get_wallet().list_withdrawal_inputs(None);
        reserving_txids.extend(self.onchain.get_wallet().list_funding_inputs());
        for output in outputs.await.map_err(OnChainError::from)? {
            let reserving_txid = reserving_txids.get(&output.input.outpoint).copied();
            let list = match output.account {
                Account::Wallet => &mut response.wallet,
                _ => &mut response.fee_reserve,
            };
            list.push(proto::AccountOutput {
                input: Some(proto::WalletInput {
                    outpoint: Some(format_outpoint(output.input.outpoint)),
                    value_sat: output.input.value_sat,
                }),
                spending_txid: format_optional_txid(output.spending_txid.or(reserving_txid)),
            });
        }
        Ok(response)
    }

    pub(super) async fn withdraw(
        &self,
        request: proto::WithdrawRequest,
    ) -> CallResult<proto::WithdrawResponse> {
        let approval = parse_approval("approval", &request.approval)?;
        self.require_wallet_view().await?;
        let (wallet, now_s) = (self.onchain.get_wallet(), self.client.get_time_s());
        let receipt = wallet.withdraw(approval, now_s).await?;
        Ok(proto::WithdrawResponse {
            txids: Vec::from_iter(receipt.txids.iter().map(|txid| txid.to_byte_array().into())),
            is_confirmed: receipt.is_confirmed,
        })
    }

    /// Takes no lock, because the funding must also confirm after a force close.
    pub(super) async fn broadcast_funding(
        &self,
        request: proto::SignFundingRequest,
    ) -> CallResult<proto::BroadcastFundingResponse> {
        let state = self.read_channel_state(request.slot).await?;
        let outpoint = require_channel(&state)?.parameters().funding_outpoint;
        let plan = FundingPlan {
            txid: outpoint.txid,
            inputs: parse_wallet_inputs(&request.inputs)?,
            fee_sat: request.fee_sat,
        };
        if !self.look_up_outpoint(outpoint).await {
            return Err(Refusal::NotYet(Missing::Ledger).into());
        }
        let is_in_block = || {
            self.chain_tracker.get_unspent_output(&outpoint).is_found()
                || self.chain_tracker.get_spend(&outpoint).is_found()
        };
        let is_confirmed = is_in_block();
        let wallet = self.onchain.get_wallet();
        if is_confirmed {
            if !wallet.is_funding_reversible(require_channel(&state)?) {
                wallet.cancel_funding(&plan);
            }
        } else {
            // The caller selects the inputs, so only a successful call adds to the reservation. A
            // refusal ends it only if an input is spent: the mempool's minimum feerate can fall again.
            let inputs = wallet.list_funding_inputs().into_iter();
            let reserved =
                inputs.filter_map(|(outpoint, txid)| (txid == plan.txid).then_some(outpoint));
            let mut reserved = scopeguard::guard(Vec::from_iter(reserved), |outpoints| {
                wallet.retain_funding_inputs(plan.txid, &outpoints);
            });
            let result = wallet.broadcast_funding(&plan, request.slot).await;
            // A funding that has confirmed during the call has itself spent its inputs.
            if result.is_err() && is_in_block() {
                return Ok(proto::BroadcastFundingResponse { is_confirmed: true });
            }
            match &result {
                Ok(()) => drop(scopeguard::ScopeGuard::into_inner(reserved)),
                Err(error) => {
                    if !error.is_unavailable()
                        && reserved
                            .iter()
                            .any(|outpoint| wallet.is_spent_in_block(outpoint))
                    {
                        reserved.clear();
                    }
                }
            }
            result?;
            self.certify_funding_plan(request.slot, &plan).await?;
        }
        Ok(proto::BroadcastFundingResponse { is_confirmed })
    }

    /// Stores `plan` on the voters, so that every later process reserves its inputs. A slot that takes
    /// no step goes without.
    async fn certify_funding_plan(&self, slot: Slot, plan: &FundingPlan) -> CallResult<()> {
        let is_due = |state: &SlotState| {
            (state.channel.as_ref()).is_some_and(|channel| {
                channel.phase == Phase::Opening && channel.funding_terms.is_none()
            }) && !self.client.has_close_request(slot)
                && self.client.check_slot_unretired(slot).is_ok()
        };
        if !is_due(&*self.require_state(slot)?) {
            return Ok(());
        }
        let mut locked = self.lock_slot(slot).await?;
        if is_due(&locked.state)
            && let Err(error) = locked.submit(vec![plan.build_operation()], None).await
            && error.is_retryable()
        {
            return Err(error.into());
        }
        Ok(())
    }

    async fn require_wallet_view(&self) -> CallResult<()> {
        match self.wait_for_ledger().await
            && self.has_voters_height()
            && self.chain_tracker.is_balance_known()
        {
            true => {
                (self.onchain.get_wallet()).reserve_certified_fundings(&self.client);
                Ok(())
            }
            false => Err(Refusal::NotYet(Missing::Ledger).into()),
        }
    }
}

fn format_optional_txid(txid: Option<Txid>) -> Vec<u8> {
    txid.map_or_else(Vec::new, |txid| txid.to_byte_array().into())
}

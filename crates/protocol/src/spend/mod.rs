//! Transactions that devices sign without a vote: funding, claims and withdrawals.
//!
//! A [`SpendRequest`] has no scripts and no outputs. Devices and the coordinator derive both in
//! [`SpendRequest::prepare`], which keeps no state. Input values need no ledger either: a taproot
//! signature commits to the value and script of every input, so a false one yields an invalid
//! transaction.

mod caps;
mod claims;
mod draft;
mod maintenance;
mod remote_balance;
mod transfer;
mod wallet;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter;

pub use self::caps::HTLC_TRANSACTION_WEIGHT;
pub use self::claims::{
    ChannelClaims, ClaimCosts, ClaimInput, CommitmentKey, MAX_EXTRA_CHANGE_COUNT,
    MIN_EXTRA_CHANGE_SAT, MIN_RESERVE_CHANGE_SAT,
};
use self::draft::Draft;
pub use self::draft::{
    PreparedSpend, TAPROOT_OUTPUT_WEIGHT, WALLET_INPUT_WEIGHT, compute_wallet_spend_weight,
};
pub use self::maintenance::{
    MAINTENANCE_FEE_DIVISOR, MAX_CREATED_OUTPUT_COUNT, MIN_MAINTENANCE_CHANGE_SAT, Maintenance,
};
pub use self::remote_balance::RemoteBalance;
pub use self::wallet::{MAX_FUNDED_CHANNEL_COUNT, build_funding_transaction};
use crate::{Approval, InvalidRequest, Refusal, Rule, Slot, ValidationContext, Violation};

/// The actual value in the violation for an anchor spend that arrives after the channel's close.
pub const CLOSED_CHANNEL: &str = "a closed channel";
/// Ends the limit in a violation that depends on the device's fee estimate.
pub const AT_OWN_ESTIMATE: &str = "at this device's fee estimate";

/// The most inputs of one transaction.
pub const MAX_SPEND_INPUT_COUNT: usize = 256;

/// A transaction that a coordinator asks the devices to sign.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SpendRequest {
    /// Determines the channel inputs, and all outputs but the one that takes the remainder.
    pub purpose: Purpose,
    /// The wallet outputs to spend.
    pub wallet_inputs: Vec<WalletInput>,
    /// The fee.
    pub fee_sat: u64,
    /// The owner of `wallet_inputs` and of the change.
    pub account: Account,
}

/// One of the cluster's scripts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Account {
    /// Receives deposits and sweeps, and pays for channels and fees.
    Wallet,
    /// The pool of the fee reserve. Pays only the fees of a watchtower, fee outputs, an approved
    /// withdrawal, or a recovery's destination.
    FeeReserve,
    /// The [fee outputs](crate::fee_outputs), each of which pays for the claim of one HTLC.
    FeeOutput,
    /// The change of fee outputs in an anchor spend. No budget can name it.
    FeeChange,
}

impl Account {
    /// All accounts.
    pub const ALL: [Self; 4] = [
        Self::Wallet,
        Self::FeeReserve,
        Self::FeeOutput,
        Self::FeeChange,
    ];
    /// The accounts that make up the fee reserve.
    pub const RESERVE: [Self; 3] = [Self::FeeReserve, Self::FeeOutput, Self::FeeChange];
    /// The accounts that a withdrawal can spend.
    pub const WITHDRAWABLE: [Self; 2] = [Self::Wallet, Self::FeeReserve];
}

impl std::fmt::Display for Account {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Wallet => "wallet",
            Self::FeeReserve => "fee reserve",
            Self::FeeOutput => "fee output account",
            Self::FeeChange => "fee change account",
        })
    }
}

/// What a transaction does.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// Pays the funding outputs of these slots, in this order.
    Funding(Vec<Slot>),
    /// Spends outputs of one commitment or of its second-level transactions.
    Claims(Box<ChannelClaims>),
    /// Pays an approved withdrawal.
    Withdrawal(Box<Approval>),
    /// Pays everything to the destination of the active recovery plan.
    Drain(
        /// The destination that the caller expects.
        #[borsh(
            serialize_with = "borsh_adapter::serialize",
            deserialize_with = "borsh_adapter::deserialize"
        )]
        bitcoin::ScriptBuf,
    ),
    /// Spends the change of this slot's funding transaction, to raise that transaction's feerate.
    FundingBump(Slot),
    /// Sweeps our balance on a commitment of the peer without a record. Only a recovery may request it.
    RemoteBalance(Box<RemoteBalance>),
    /// Pays the recipient of a part for which [`Self::Withdrawal`] signs a transfer to the wallet.
    WithdrawalPayout {
        /// The approval of the withdrawal.
        approval: Box<Approval>,
        /// The index of the part.
        part_index: u32,
        /// The fee of the transfer, which determines its txid.
        transfer_fee_sat: u64,
    },
    /// Creates and collects fee outputs. The node may not request it.
    Maintenance(Box<Maintenance>),
}

/// An output of the wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletInput {
    /// The outpoint.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub outpoint: OutPoint,
    /// Its value.
    pub value_sat: u64,
}

impl SpendRequest {
    /// Returns the slots whose certified states [`Self::prepare`] reads.
    pub fn list_slots(&self) -> &[Slot] {
        match &self.purpose {
            Purpose::Funding(slots) => slots,
            Purpose::FundingBump(slot) => std::slice::from_ref(slot),
            Purpose::Claims(claims) => std::slice::from_ref(&claims.slot),
            Purpose::Withdrawal(_)
            | Purpose::WithdrawalPayout { .. }
            | Purpose::Drain(_)
            | Purpose::RemoteBalance(_)
            | Purpose::Maintenance(_) => &[],
        }
    }

    /// Tells whether the transaction moves funds out of the wallet for the node, which a watchtower
    /// may not request.
    pub fn is_node_only(&self) -> bool {
        matches!(
            self.purpose,
            Purpose::Funding(_)
                | Purpose::FundingBump(_)
                | Purpose::Withdrawal(_)
                | Purpose::WithdrawalPayout { .. }
        )
    }

    /// Applies the rules for the node's key: a claim has one signed input, and pays at most twice this
    /// device's estimate. So the node cannot build a version of a claim that a watchtower cannot
    /// replace or that a double spend withdraws. Only a shared anchor gets its fee from the wallet.
    pub fn check_node_claim(&self, validation_context: &ValidationContext) -> Result<(), Refusal> {
        Rule::FeeReserve.require(
            !matches!(self.purpose, Purpose::Maintenance(_)),
            "a watchtower's key for a maintenance of the fee reserve",
            "the node's key",
        )?;
        let Purpose::Claims(claims) = &self.purpose else {
            return Ok(());
        };
        Rule::ClaimDestination.require_equal(
            "extra change outputs of the node",
            claims.extra_change_sat.len(),
            0,
        )?;
        // Anyone can spend a shared anchor, so the node gains no pin. Each device limits the daily total.
        Rule::ClaimFee.require(
            claims.is_shared_anchor_spend() && self.account == Account::Wallet
                || !claims.key.needs_fee_inputs(),
            "a watchtower's key for the fee reserve, a keyed anchor or an HTLC transaction",
            "the node's key",
        )?;
        Rule::ClaimFee.require_at_most("input count", self.count_jobs(), 1)?;
        let limits = &validation_context.settings.limits;
        let state = validation_context.get_state(claims.slot)?;
        let funding_outpoint = state.get_channel()?.parameters().funding_outpoint;
        Rule::ClaimFee.require(
            !claims.is_shared_anchor_spend()
                || !validation_context.ledger.is_known_spent(&funding_outpoint),
            "the anchor of an unconfirmed commitment",
            CLOSED_CHANNEL,
        )?;
        let terms = claims.compute_terms(&state, limits)?;
        let feerate = validation_context.ledger.get_feerate();
        let max_fee_sat = limits.compute_node_max_fee_sat(
            feerate,
            terms.compute_package_weight(self.wallet_inputs.len()),
        );
        Ok(Rule::ClaimFee.require(
            self.fee_sat <= max_fee_sat,
            format_args!("fee_sat at most {max_fee_sat} {AT_OWN_ESTIMATE}"),
            self.fee_sat,
        )?)
    }

    /// Returns the channel whose shared anchor the transaction spends.
    pub(crate) fn get_shared_anchor_slot(&self) -> Option<Slot> {
        match &self.purpose {
            Purpose::Claims(claims) if claims.is_shared_anchor_spend() => Some(claims.slot),
            _ => None,
        }
    }

    /// Returns the number of signatures: one for each input but a shared anchor.
    pub fn count_jobs(&self) -> usize {
        match &self.purpose {
            Purpose::Claims(claims) if !claims.is_shared_anchor_spend() => {
                claims.inputs.len() + self.wallet_inputs.len()
            }
            Purpose::RemoteBalance(_) => 1,
            Purpose::Maintenance(maintenance) => {
                maintenance.iter_collected_inputs().count() + self.wallet_inputs.len()
            }
            _ => self.wallet_inputs.len(),
        }
    }

    /// Builds the transaction and applies the policy rules of its purpose.
    pub fn prepare(
        &self,
        validation_context: &ValidationContext,
    ) -> Result<PreparedSpend, Refusal> {
        let input_count = self.count_jobs();
        if !(1..=MAX_SPEND_INPUT_COUNT).contains(&input_count) {
            return Err(Refusal::Invalid(InvalidRequest::InputCount { input_count }));
        }
        self.check_account()?;
        let draft: Draft = match &self.purpose {
            Purpose::Funding(slots) => wallet::draft_funding(self, slots, validation_context)?,
            Purpose::Claims(claims) => claims::draft_claims(self, claims, validation_context)?,
            Purpose::Withdrawal(approval) => {
                wallet::draft_withdrawal(self, approval, validation_context)?
            }
            Purpose::WithdrawalPayout {
                approval,
                part_index,
                transfer_fee_sat,
            } => wallet::draft_withdrawal_payout(
                self,
                approval,
                *part_index,
                *transfer_fee_sat,
                validation_context,
            )?,
            Purpose::FundingBump(slot) => {
                wallet::draft_funding_bump(self, *slot, validation_context)?
            }
            Purpose::RemoteBalance(balance) => balance.draft_sweep(self, validation_context)?,
            Purpose::Maintenance(maintenance) => {
                maintenance.draft_transaction(self, validation_context)?
            }
            Purpose::Drain(destination) => {
                wallet::draft_drain(self, destination, validation_context)?
            }
        };
        draft.prepare()
    }

    /// A withdrawal has only its approved inputs, so that the node cannot merge the reserve's outputs.
    fn check_account(&self) -> Result<(), Violation> {
        let is_pool = self.account == Account::FeeReserve;
        let may_spend_reserve = match &self.purpose {
            Purpose::Funding(_)
            | Purpose::FundingBump(_)
            | Purpose::RemoteBalance(_)
            | Purpose::WithdrawalPayout { .. } => false,
            Purpose::Claims(_) => !self.wallet_inputs.is_empty(),
            Purpose::Withdrawal(_) | Purpose::Maintenance(_) => is_pool,
            Purpose::Drain(_) => true,
        };
        Rule::FeeReserve.require(
            self.account == Account::Wallet || may_spend_reserve,
            "the fee of a claim, a withdrawal, or a drain",
            "another spend of the fee reserve",
        )
    }
}

//! The broadcast withdrawals that are not final yet, which every host of the node must restore.
//!
//! A transaction's signatures prove it, so voters check only its size, and a reader verifies it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter;

use super::records::{RecordKey, Records};
use super::{Context, Voter};
use crate::ledger::LedgerView;
use crate::size::check_byte_count;
use crate::spend::Account;
use crate::{Refusal, Response};

/// More than twice the size of a transaction with [`crate::spend::MAX_SPEND_INPUT_COUNT`] inputs.
const MAX_TRANSACTION_BYTES: usize = 64 << 10;
/// Holds two withdrawals of [`crate::MAX_WITHDRAWAL_INPUT_COUNT`] inputs. Beyond it, the oldest entries go.
const MAX_TOTAL_BYTES: usize = 8 << 20;
const MAX_ENTRY_COUNT: usize = 1024;

/// One signed transaction of a withdrawal.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedWithdrawal {
    /// The owner of its inputs.
    pub account: Account,
    /// The transaction, with its witnesses.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub transaction: Transaction,
}

/// The txid and the index of a transaction's first input, which all its versions share.
pub(super) type WithdrawalKey = ([u8; 32], u32);

/// Each entry with the Unix time at which it was recorded.
pub(super) type Withdrawals = BTreeMap<WithdrawalKey, (u64, Arc<SignedWithdrawal>)>;

impl SignedWithdrawal {
    /// Returns the first input, which all versions of the transaction share.
    pub fn get_first_input(&self) -> OutPoint {
        (self.transaction.input.first()).map_or(OutPoint::null(), |input| input.previous_output)
    }

    /// Tells whether a block at `confirmation_depth` spends one of the inputs.
    pub fn is_final(&self, ledger: &dyn LedgerView, confirmation_depth: u32) -> bool {
        self.transaction.input.iter().any(|input| {
            let depth = ledger.get_account_spend_depth(&input.previous_output);
            depth.into_found() >= Some(confirmation_depth.max(1))
        })
    }

    pub(super) fn get_key(&self) -> WithdrawalKey {
        let OutPoint { txid, vout } = self.get_first_input();
        (*txid.as_ref(), vout)
    }
}

impl Voter {
    pub(super) fn record_withdrawal(
        &self,
        withdrawal: Arc<SignedWithdrawal>,
        replaces_version: bool,
        context: &Context,
    ) -> Result<Response, Refusal> {
        let size_bytes = withdrawal.transaction.total_size();
        check_byte_count("withdrawal", size_bytes, MAX_TRANSACTION_BYTES)?;
        let (key, mut records) = (withdrawal.get_key(), self.records.lock());
        if (records.withdrawals.get(&key))
            .is_none_or(|(_, known)| replaces_version && *known != withdrawal)
        {
            records.withdrawals.insert(key, (context.now_s, withdrawal));
            records.dirty_keys.insert(RecordKey::Withdrawal(key));
            records.evict_withdrawals(key);
        }
        Ok(Response::Recorded)
    }

    /// Also deletes those with an input that is spent at `confirmation_depth`.
    pub(super) fn list_withdrawals(&self, context: &Context) -> Result<Response, Refusal> {
        let depth = self.get_settings().limits.confirmation_depth;
        let entries = self.lock_for_close()?.withdrawals.clone();
        let mut withdrawals = Vec::from_iter(entries.into_values().map(|(_, entry)| entry));
        for withdrawal in withdrawals.extract_if(.., |entry| entry.is_final(context.ledger, depth))
        {
            let (key, mut records) = (withdrawal.get_key(), self.records.lock());
            if (records.withdrawals.get(&key)).is_some_and(|(_, known)| *known == withdrawal) {
                records.remove_withdrawal(key);
            }
        }
        Ok(Response::Withdrawals(withdrawals))
    }
}

impl Records {
    /// Removes the oldest entries but `kept_key`, until the rest is within the limits.
    fn evict_withdrawals(&mut self, kept_key: WithdrawalKey) {
        let mut entries =
            Vec::from_iter((self.withdrawals.iter()).map(|(key, (time_s, entry))| {
                let age_rank = (*key == kept_key, *time_s);
                (age_rank, *key, entry.transaction.total_size())
            }));
        entries.sort_unstable();
        let mut total_bytes = 0;
        for (entry_count, (_, key, size_bytes)) in (1..).zip(entries.into_iter().rev()) {
            total_bytes += size_bytes;
            if total_bytes > MAX_TOTAL_BYTES || entry_count > MAX_ENTRY_COUNT {
                self.remove_withdrawal(key);
            }
        }
    }

    fn remove_withdrawal(&mut self, key: WithdrawalKey) {
        self.withdrawals.remove(&key);
        self.dirty_keys.insert(RecordKey::Withdrawal(key));
    }
}

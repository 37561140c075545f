//! Consensus rules for one transaction: structure, amounts, timelocks and scripts.

use std::{collections::HashSet, sync::Arc};

use bitcoin::{
    Amount, OutPoint, Transaction, TxOut, Txid, Weight, absolute, consensus::serialize, relative,
};
use rayon::prelude::*;

use super::{
    Mode, Rejection,
    blocks::{Chain, Coin},
};

pub(super) const COINBASE_MATURITY: u32 = 100;

/// A transaction with its spent outputs, whose structure and amounts are valid.
#[derive(Clone, Debug)]
pub(super) struct Candidate {
    pub txid: Txid,
    pub transaction: Arc<Transaction>,
    pub spent_outputs: Vec<TxOut>,
    pub fee: Amount,
    pub weight: Weight,
    /// The height of the tip when the transaction entered the mempool.
    pub entry_height: u32,
    /// Whether the faucet made it. Such a transaction is mined first, and is nobody's ancestor.
    pub is_from_faucet: bool,
}

impl Candidate {
    pub fn new(
        transaction: Arc<Transaction>,
        spent_outputs: Vec<TxOut>,
    ) -> Result<Self, Rejection> {
        if transaction.input.is_empty() || transaction.output.is_empty() {
            return Err(Rejection::Malformed("bad-txns-vin-or-vout-empty"));
        }
        let mut outpoints = HashSet::new();
        if !transaction
            .input
            .iter()
            .all(|input| outpoints.insert(input.previous_output))
        {
            return Err(Rejection::Malformed("bad-txns-inputs-duplicate"));
        }
        let fee = sum_values(&spent_outputs)?.checked_sub(sum_values(&transaction.output)?);
        Ok(Self {
            txid: transaction.compute_txid(),
            fee: fee.ok_or(Rejection::NegativeFee)?,
            weight: transaction.weight(),
            entry_height: 0,
            is_from_faucet: false,
            transaction,
            spent_outputs,
        })
    }

    pub fn list_inputs(&self) -> impl Iterator<Item = &OutPoint> {
        self.transaction
            .input
            .iter()
            .map(|input| &input.previous_output)
    }

    pub fn has_parent(&self, txid: Txid) -> bool {
        self.list_inputs().any(|outpoint| outpoint.txid == txid)
    }

    /// Checks that the next block may contain the transaction. An input is either a coin of
    /// `chain` or an output of a transaction for which `is_unconfirmed` returns true.
    pub fn check_for_next_block(
        &self,
        chain: &Chain,
        is_unconfirmed: impl Fn(&Txid) -> bool,
    ) -> Result<(), Rejection> {
        let next_height = chain.get_height() + 1;
        let median_time = chain.get_median_time(chain.get_height());
        let is_final = match self.transaction.lock_time {
            absolute::LockTime::Blocks(height) => height.to_consensus_u32() < next_height,
            absolute::LockTime::Seconds(time) => time.to_consensus_u32() < median_time,
        };
        if !is_final && self.transaction.is_lock_time_enabled() {
            return Err(Rejection::AbsoluteTimelock);
        }
        for input in &self.transaction.input {
            let coin_height = match chain.get_coin(&input.previous_output) {
                Some(Coin {
                    is_coinbase: true,
                    height,
                    ..
                }) if next_height - height < COINBASE_MATURITY => {
                    return Err(Rejection::ImmatureCoinbase);
                }
                Some(coin) => coin.height,
                None if is_unconfirmed(&input.previous_output.txid) => next_height,
                None => return Err(Rejection::MissingInput(input.previous_output)),
            };
            let is_expired = match input.sequence.to_relative_lock_time() {
                Some(relative::LockTime::Blocks(blocks)) => {
                    next_height - coin_height >= u32::from(blocks.value())
                }
                Some(relative::LockTime::Time(intervals)) => {
                    median_time
                        >= chain.get_median_time(coin_height - 1)
                            + 512 * u32::from(intervals.value())
                }
                None => true,
            };
            if !is_expired && self.transaction.version.0 as u32 >= 2 {
                return Err(Rejection::RelativeTimelock);
            }
        }
        Ok(())
    }
}

fn sum_values(outputs: &[TxOut]) -> Result<Amount, Rejection> {
    (outputs.iter().try_fold(Amount::ZERO, |total, output| {
        total.checked_add(output.value)
    }))
    .filter(|total| *total <= Amount::MAX_MONEY)
    .ok_or(Rejection::Malformed("bad-txns-txouttotal-toolarge"))
}

pub(super) fn verify_candidates(candidates: &[Candidate], mode: Mode) -> Result<(), Rejection> {
    let verify_in_parallel = |candidate: &Candidate| {
        let encoded = serialize(&*candidate.transaction);
        (0..candidate.transaction.input.len())
            .into_par_iter()
            .try_for_each(|index| verify_input(&encoded, &candidate.spent_outputs, index))
    };
    match mode {
        Mode::RealTime => candidates.par_iter().try_for_each(verify_in_parallel),
        Mode::Deterministic => (candidates.iter()).try_for_each(|candidate| {
            verify_scripts(&candidate.transaction, &candidate.spent_outputs)
        }),
    }
}

/// Verifies every input of `transaction` with Bitcoin Core's interpreter, on the calling thread.
/// `spent_outputs` has one element per input.
pub fn verify_scripts(transaction: &Transaction, spent_outputs: &[TxOut]) -> Result<(), Rejection> {
    let encoded = serialize(transaction);
    (0..transaction.input.len()).try_for_each(|index| verify_input(&encoded, spent_outputs, index))
}

fn verify_input(encoded: &[u8], spent_outputs: &[TxOut], index: usize) -> Result<(), Rejection> {
    // Without all spent outputs the library skips the taproot rules.
    let utxos: Vec<_> = (spent_outputs.iter())
        .map(|output| bitcoinconsensus::Utxo {
            script_pubkey: output.script_pubkey.as_bytes().as_ptr(),
            script_pubkey_len: output.script_pubkey.len() as u32,
            value: output.value.to_sat() as i64,
        })
        .collect();
    let spent = spent_outputs.get(index).ok_or(Rejection::Script(index))?;
    let script = spent.script_pubkey.as_bytes();
    bitcoinconsensus::verify(script, spent.value.to_sat(), encoded, Some(&utxos), index)
        .map_err(|_| Rejection::Script(index))
}

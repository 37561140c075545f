//! Assembly of a transaction, its signing jobs and its witnesses.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn, TxOut, Witness,
    absolute::LockTime,
    hashes::Hash,
    sighash::{Prevouts, SighashCache},
    transaction::Version,
};
use lnquorum_channel::{INPUT_BASE_WEIGHT, SpendPlan, get_shared_anchor_script};
use lnquorum_crypto::{SigningJob, SigningKey, SigningMode};

use super::{Account, WalletInput};
use crate::{Cluster, InvalidRequest, Refusal};

/// The weight of a signed key path input.
pub const WALLET_INPUT_WEIGHT: u64 = 230;
/// Version, lock time, both counts at their 3-byte size, and the segwit marker and flag.
const TRANSACTION_OVERHEAD_WEIGHT: u64 = 4 * (4 + 4 + 3 + 3) + 2;
/// The weight of a taproot output.
pub const TAPROOT_OUTPUT_WEIGHT: u64 = 172;

/// Returns an upper bound on the weight of a transaction with `input_count` wallet inputs and
/// `output_count` taproot outputs.
pub fn compute_wallet_spend_weight(input_count: usize, output_count: usize) -> u64 {
    TRANSACTION_OVERHEAD_WEIGHT
        + WALLET_INPUT_WEIGHT * input_count as u64
        + TAPROOT_OUTPUT_WEIGHT * output_count as u64
}

/// A transaction that passed the policy rules.
#[derive(Clone, Debug)]
pub struct PreparedSpend {
    /// One BIP 340 job for each input but a shared anchor, in input order.
    pub jobs: Vec<SigningJob>,
    /// The unsigned transaction.
    pub transaction: Transaction,
    /// The output that each input spends.
    pub prevouts: Vec<TxOut>,
    witnesses: Vec<InputWitness>,
}

/// How one input is signed.
#[derive(Clone, Debug)]
enum InputWitness {
    Channel(Box<SpendPlan>, SigningKey),
    Wallet(SigningKey),
    Empty,
}

impl PreparedSpend {
    /// Returns the transaction with witnesses. `signatures` has the result of each job.
    pub fn attach_signatures(&self, signatures: &[[u8; 64]]) -> Transaction {
        let mut transaction = self.transaction.clone();
        let inputs = (transaction.input.iter_mut().zip(&self.witnesses))
            .filter(|(_, witness)| !matches!(witness, InputWitness::Empty));
        for ((input, witness), signature) in inputs.zip(signatures) {
            input.witness = match witness {
                InputWitness::Channel(plan, _) => plan.build_witness(signature),
                _ => Witness::from_slice(&[signature]),
            };
        }
        transaction
    }
}

/// A transaction under construction: channel inputs, wallet inputs, outputs, then the remainder.
pub(super) struct Draft {
    pub transaction: Transaction,
    prevouts: Vec<TxOut>,
    witnesses: Vec<InputWitness>,
}

impl Draft {
    pub fn new() -> Self {
        let transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: Vec::new(),
            output: Vec::new(),
        };
        Self {
            transaction,
            prevouts: Vec::new(),
            witnesses: Vec::new(),
        }
    }

    /// Adds a channel input, and the second-level output that its plan requires.
    pub fn add_channel_input(
        &mut self,
        outpoint: OutPoint,
        value_sat: u64,
        plan: SpendPlan,
        key: SigningKey,
    ) {
        let value = Amount::from_sat(value_sat);
        let lock_time = plan.lock_time.get_minimum();
        if lock_time.to_consensus_u32() > self.transaction.lock_time.to_consensus_u32() {
            self.transaction.lock_time = lock_time;
        }
        self.transaction.version = plan.version;
        self.transaction.input.push(plan.build_input(outpoint));
        self.transaction
            .output
            .extend(plan.second_level_script.clone().map(|script_pubkey| TxOut {
                value,
                script_pubkey,
            }));
        self.prevouts.push(TxOut {
            value,
            script_pubkey: plan.script_pubkey.clone(),
        });
        self.witnesses
            .push(InputWitness::Channel(Box::new(plan), key));
    }

    /// Adds the shared anchor of a commitment with `version`.
    pub fn add_shared_anchor(&mut self, outpoint: OutPoint, value_sat: u64, version: Version) {
        self.transaction.version = version;
        self.transaction.input.push(TxIn {
            previous_output: outpoint,
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            ..TxIn::default()
        });
        self.prevouts.push(TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: get_shared_anchor_script().into(),
        });
        self.witnesses.push(InputWitness::Empty);
    }

    /// Returns an upper bound on the weight with the channel inputs and the remainder.
    pub fn compute_channel_weight(&self) -> u64 {
        let weights = self.witnesses.iter().map(|witness| match witness {
            InputWitness::Channel(plan, _) => plan.compute_input_weight(),
            InputWitness::Wallet(_) => 0,
            InputWitness::Empty => INPUT_BASE_WEIGHT + 1,
        });
        let input_weight: u64 = weights.sum();
        input_weight + compute_wallet_spend_weight(0, self.transaction.output.len() + 1)
    }

    /// Adds `inputs`, which are outputs of `account`.
    pub fn add_account_inputs(
        &mut self,
        cluster: &Cluster,
        account: Account,
        inputs: &[WalletInput],
    ) {
        let (is_wallet, is_claim) = (account == Account::Wallet, !self.witnesses.is_empty());
        for input in inputs {
            let sequence = match is_wallet && (is_claim || input.outpoint.vout == 0) {
                true => Sequence::from_height(1),
                false => Sequence::ENABLE_RBF_NO_LOCKTIME,
            };
            self.transaction.input.push(TxIn {
                previous_output: input.outpoint,
                sequence,
                ..TxIn::default()
            });
            self.prevouts.push(TxOut {
                value: Amount::from_sat(input.value_sat),
                script_pubkey: cluster.get_script(account).clone(),
            });
            self.witnesses
                .push(InputWitness::Wallet(cluster.get_account_key(account)));
        }
    }

    /// Adds `wallet_inputs`, then pays what the outputs and `fee_sat` leave to `destination`, by
    /// default `account`. Returns that remainder; if it is zero, it gets no output.
    ///
    /// A hostile node must not pin a claim that the wallet pays for. So the claim's wallet inputs must
    /// be confirmed, its change is output 0, and the wallet spends an output 0 only once it is confirmed.
    pub fn complete(
        &mut self,
        cluster: &Cluster,
        account: Account,
        wallet_inputs: &[WalletInput],
        fee_sat: u64,
        destination: Option<&ScriptBuf>,
    ) -> Result<u64, Refusal> {
        let wallet_script = cluster.get_script(account);
        let (is_wallet, is_claim) = (account == Account::Wallet, !self.witnesses.is_empty());
        self.add_account_inputs(cluster, account, wallet_inputs);
        let sum_values = |outputs: &[TxOut]| {
            outputs
                .iter()
                .map(|output| u128::from(output.value.to_sat()))
                .sum::<u128>()
        };
        let (input_sat, spent_sat) = (
            sum_values(&self.prevouts),
            sum_values(&self.transaction.output) + u128::from(fee_sat),
        );
        let remainder_sat = (input_sat
            .checked_sub(spent_sat)
            .and_then(|remainder| u64::try_from(remainder).ok()))
        .ok_or({
            Refusal::Invalid(InvalidRequest::InsufficientInputs {
                input_sat,
                spent_sat,
            })
        })?;
        if remainder_sat > 0 {
            let script_pubkey = destination.unwrap_or(wallet_script).clone();
            self.transaction.output.push(TxOut {
                value: Amount::from_sat(remainder_sat),
                script_pubkey,
            });
            if is_wallet && is_claim && self.transaction.output.len() > 1 {
                self.move_change_to_front();
            }
        }
        Ok(remainder_sat)
    }

    /// Moves the last input too, because `SIGHASH_SINGLE` pairs each HTLC with the output at its index.
    fn move_change_to_front(&mut self) {
        self.transaction.output.rotate_right(1);
        self.transaction.input.rotate_right(1);
        self.prevouts.rotate_right(1);
        self.witnesses.rotate_right(1);
    }

    /// Computes the sighash of every input.
    pub fn prepare(self) -> Result<PreparedSpend, Refusal> {
        let Self {
            transaction,
            prevouts,
            witnesses,
        } = self;
        let mut cache = SighashCache::new(&transaction);
        let mut jobs = Vec::with_capacity(witnesses.len());
        for (index, witness) in witnesses.iter().enumerate() {
            let (InputWitness::Channel(_, key) | InputWitness::Wallet(key)) = witness else {
                continue;
            };
            let message = match witness {
                InputWitness::Channel(plan, _) => plan
                    .compute_sighash_cached(&mut cache, index, &prevouts)
                    .map_err(Refusal::from)?,
                _ => cache
                    .taproot_key_spend_signature_hash(
                        index,
                        &Prevouts::All(&prevouts),
                        TapSighashType::Default,
                    )
                    .map_err(Refusal::from)?
                    .to_byte_array(),
            };
            jobs.push(SigningJob {
                key: key.clone(),
                message,
                mode: SigningMode::Bip340,
            });
        }
        Ok(PreparedSpend {
            jobs,
            transaction,
            prevouts,
            witnesses,
        })
    }
}

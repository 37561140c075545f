//! Commitment transactions and their second-level HTLC transactions.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, TapLeafHash, TapSighashType, Transaction, TxIn, TxOut,
    Txid,
    absolute::LockTime,
    hashes::{Hash, sha256},
    sighash::{Prevouts, SighashCache},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Point;
use rayon::prelude::*;

use crate::{
    ChannelContext, ChannelError, CommitmentFormat, CommitmentKeys, HtlcKeys, OutputKind, Side,
    get_shared_anchor_script, is_htlc_trimmed,
    scripts::{HtlcScriptFields, build_anchor_tree, build_htlc_tree, build_second_level_tree},
    taproot::{PlannedKey, TaprootTree, hash_leaf},
};

/// The most HTLCs that one party can have offered on a commitment of any format.
pub const MAX_HTLC_COUNT: usize = 483;
/// Commitment numbers have 48 bits.
pub const MAX_COMMITMENT_NUMBER: u64 = (1 << 48) - 1;

/// HTLCs that share a task of the rayon thread pool. Waking a thread costs as much as the work on
/// dozens of HTLCs; see `journal/full-channel.md`.
pub const HTLCS_PER_TASK: usize = 128;
const SEQUENCE_PREFIX: u32 = 0x80;
const LOCK_TIME_PREFIX: u32 = 0x20;
const LOW_24_BITS: u32 = 0xff_ffff;

/// An HTLC. `offerer` and `id` identify it within its channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Htlc {
    pub offerer: Side,
    pub id: u64,
    pub amount_msat: u64,
    pub payment_hash: [u8; 32],
    /// An offerer must not use 0, for which its timeout leaf evaluates to false.
    pub cltv_expiry: u32,
}

/// Everything that determines one commitment transaction of a channel.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitmentContent {
    /// The party that can broadcast the commitment.
    pub owner: Side,
    /// Counts up from 0.
    pub number: u64,
    pub per_commitment_point: Point,
    pub feerate_per_kw: u32,
    /// The balance of [`Side::Local`], without pending HTLCs and before the fee and the anchors.
    pub local_balance_msat: u64,
    /// The balance of [`Side::Remote`], likewise.
    pub remote_balance_msat: u64,
    /// All pending HTLCs, trimmed ones included, in any order.
    pub htlcs: Vec<Htlc>,
}

/// An unsigned commitment transaction, with everything that its signatures cover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commitment {
    pub transaction: Transaction,
    pub txid: Txid,
    /// The message of the MuSig2 signature.
    pub funding_sighash: [u8; 32],
    /// The kind of each output of `transaction`.
    pub output_kinds: Vec<OutputKind>,
    /// The untrimmed HTLCs in output order, which is the order of `commitment_signed`.
    pub htlcs: Vec<CommitmentHtlc>,
    pub keys: CommitmentKeys,
    /// `None` if and only if `htlcs` is empty.
    pub htlc_keys: Option<HtlcKeys>,
}

/// An untrimmed HTLC of a commitment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitmentHtlc {
    pub htlc: Htlc,
    pub output_index: u32,
    /// The unsigned HTLC-timeout transaction if the owner offered the HTLC, else HTLC-success.
    pub transaction: Transaction,
    /// The `SINGLE|ANYONECANPAY` sighash that the owner's counterparty signs with its HTLC key.
    pub sighash: [u8; 32],
}

/// Returns the payment hash of `preimage`.
pub fn compute_payment_hash(preimage: &[u8; 32]) -> [u8; 32] {
    sha256::Hash::hash(preimage).to_byte_array()
}

impl Htlc {
    pub(crate) fn as_terms(&self) -> HtlcScriptFields<'_> {
        HtlcScriptFields {
            offerer: self.offerer,
            payment_hash: &self.payment_hash,
            cltv_expiry: self.cltv_expiry,
        }
    }
}

impl CommitmentContent {
    /// Returns the balance of `side` before the fee and the anchors.
    pub fn get_balance_msat(&self, side: Side) -> u64 {
        side.select(self.local_balance_msat, self.remote_balance_msat)
    }

    /// Returns the same commitment from the remote party's perspective.
    pub fn swap_sides(&self) -> Self {
        Self {
            owner: self.owner.opposite(),
            local_balance_msat: self.remote_balance_msat,
            remote_balance_msat: self.local_balance_msat,
            htlcs: self
                .htlcs
                .iter()
                .map(|htlc| Htlc {
                    offerer: htlc.offerer.opposite(),
                    ..*htlc
                })
                .collect(),
            ..*self
        }
    }
}

/// A commitment output before sorting.
struct PlannedOutput {
    output: TxOut,
    kind: OutputKind,
    /// For an HTLC, the leaf that its second-level transaction spends.
    second_level_leaf: Option<TapLeafHash>,
    /// With a key, the script of `output` is empty until [`complete_scripts`].
    key: Option<PlannedKey>,
}

impl PlannedOutput {
    fn new(kind: OutputKind, amount_sat: u64, script_pubkey: ScriptBuf) -> Self {
        Self {
            output: TxOut {
                value: Amount::from_sat(amount_sat),
                script_pubkey,
            },
            kind,
            second_level_leaf: None,
            key: None,
        }
    }

    fn from_tree(kind: OutputKind, amount_sat: u64, tree: &TaprootTree) -> Self {
        Self {
            key: Some(tree.plan_output_key()),
            ..Self::new(kind, amount_sat, ScriptBuf::new())
        }
    }

    /// BIP 69 order, then the expiry. The id only makes the order of identical HTLCs deterministic.
    fn get_sort_key(&self) -> (Amount, &[u8], Option<(u32, u64)>) {
        let htlc_key = match &self.kind {
            OutputKind::Htlc(htlc) => Some((htlc.cltv_expiry, htlc.id)),
            _ => None,
        };
        (
            self.output.value,
            self.output.script_pubkey.as_bytes(),
            htlc_key,
        )
    }
}

impl ChannelContext {
    /// Builds the commitment with `content`.
    ///
    /// A funder that cannot pay the fee gets no output. The call fails only where no valid
    /// transaction exists; reserves and negotiated HTLC limits are the caller's to check.
    pub fn build_commitment(
        &self,
        content: &CommitmentContent,
    ) -> Result<Commitment, ChannelError> {
        self.check_content(content)?;
        let (parameters, owner) = (self.parameters(), content.owner);
        let format = parameters.format;
        let untrimmed = self.list_untrimmed_htlcs(content);
        let point = &content.per_commitment_point;
        let (keys, htlc_keys) = match untrimmed.is_empty() {
            true => (CommitmentKeys::derive(parameters, owner, point)?, None),
            false => CommitmentKeys::derive_with_htlc_keys(parameters, owner, point)
                .map(|(keys, htlc_keys)| (keys, Some(htlc_keys)))?,
        };

        let mut planned = self.plan_balance_outputs(content, &keys, untrimmed.len());
        if let Some(htlc_keys) = &htlc_keys {
            planned.extend(map_htlcs(&untrimmed, |htlc| {
                let tree = build_htlc_tree(format, owner, &keys, htlc_keys, &htlc.as_terms());
                PlannedOutput {
                    second_level_leaf: Some(hash_leaf(&tree.first_leaf)),
                    ..PlannedOutput::from_tree(
                        OutputKind::Htlc(**htlc),
                        htlc.amount_msat / 1000,
                        &tree,
                    )
                }
            }));
        }
        self.add_anchors(&mut planned, owner, &keys);
        let second_level_key = htlc_keys.map(|_| {
            build_second_level_tree(&keys, parameters.get_contest_delay(owner)).plan_output_key()
        });
        let second_level_script = complete_scripts(&mut planned, second_level_key)?;
        // The anchors exceed the funding amount if the funder's balance does not cover them.
        self.check_total_msat(
            planned
                .iter()
                .map(|planned| planned.output.value.to_sat() * 1000),
        )?;
        planned.sort_by(|left, right| left.get_sort_key().cmp(&right.get_sort_key()));

        let obscured_number = content.number ^ self.obscuring_factor();
        let (transaction, funding_sighash) = self.build_funding_spend(
            format.get_version(),
            Sequence(SEQUENCE_PREFIX << 24 | (obscured_number >> 24) as u32),
            LockTime::from_consensus(LOCK_TIME_PREFIX << 24 | obscured_number as u32 & LOW_24_BITS),
            planned
                .iter()
                .map(|planned| planned.output.clone())
                .collect(),
        )?;
        let txid = transaction.compute_txid();
        let htlcs = second_level_script.map_or_else(Vec::new, |script| {
            build_htlc_transactions(format, owner, &script, txid, &planned)
        });
        let output_kinds = planned.iter().map(|planned| planned.kind).collect();
        Ok(Commitment {
            transaction,
            txid,
            funding_sighash,
            output_kinds,
            htlcs,
            keys,
            htlc_keys,
        })
    }

    /// Tells whether `transaction` is the commitment of `content`, with a valid signature of both parties.
    pub fn is_signed_commitment(
        &self,
        content: &CommitmentContent,
        transaction: &Transaction,
    ) -> bool {
        let witness = transaction
            .input
            .first()
            .and_then(|input| input.witness.nth(0));
        let signature = witness.and_then(|bytes| bytes.try_into().ok());
        (signature.zip(self.build_commitment(content).ok())).is_some_and(|(bytes, commitment)| {
            commitment.txid == transaction.compute_txid()
                && lnquorum_crypto::SchnorrSignature(bytes)
                    .verify(self.funding_output_key(), &commitment.funding_sighash)
        })
    }

    /// Lists the HTLCs of `content` that get an output.
    pub fn list_untrimmed_htlcs<'a>(&self, content: &'a CommitmentContent) -> Vec<&'a Htlc> {
        let dust_limit_sat = self.parameters().get_config(content.owner).dust_limit_sat;
        (content.htlcs.iter())
            .filter(|htlc| !is_htlc_trimmed(htlc.amount_msat, dust_limit_sat))
            .collect()
    }

    /// Returns the commitment number of `transaction`, or `None` if it is not a commitment of this
    /// channel (a mutual close, for example). Both parties' commitments use the same encoding.
    pub fn extract_commitment_number(&self, transaction: &Transaction) -> Option<u64> {
        let [input] = transaction.input.as_slice() else {
            return None;
        };
        let (sequence, lock_time) = (input.sequence.0, transaction.lock_time.to_consensus_u32());
        let is_commitment = input.previous_output == self.parameters().funding_outpoint
            && sequence >> 24 == SEQUENCE_PREFIX
            && lock_time >> 24 == LOCK_TIME_PREFIX;
        let obscured_number =
            u64::from(sequence & LOW_24_BITS) << 24 | u64::from(lock_time & LOW_24_BITS);
        is_commitment.then_some(obscured_number ^ self.obscuring_factor())
    }

    fn check_content(&self, content: &CommitmentContent) -> Result<(), ChannelError> {
        if content.number > MAX_COMMITMENT_NUMBER {
            return Err(ChannelError::CommitmentNumberTooLarge {
                number: content.number,
            });
        }
        for offerer in [Side::Local, Side::Remote] {
            let htlc_count = content
                .htlcs
                .iter()
                .filter(|htlc| htlc.offerer == offerer)
                .count();
            if htlc_count > self.parameters().format.get_max_htlc_count().into() {
                return Err(ChannelError::TooManyHtlcs {
                    offerer,
                    htlc_count,
                });
            }
        }
        let htlc_amounts_msat = content.htlcs.iter().map(|htlc| htlc.amount_msat);
        self.check_total_msat(
            htlc_amounts_msat.chain([content.local_balance_msat, content.remote_balance_msat]),
        )
    }

    /// Returns the balance outputs that are not dust.
    fn plan_balance_outputs(
        &self,
        content: &CommitmentContent,
        keys: &CommitmentKeys,
        untrimmed_htlc_count: usize,
    ) -> Vec<PlannedOutput> {
        let (parameters, owner) = (self.parameters(), content.owner);
        let funder_cost_sat = parameters
            .format
            .compute_funder_cost_sat(content.feerate_per_kw, untrimmed_htlc_count);
        let compute_output_sat = |side: Side| {
            let cost_sat = if side == parameters.funder {
                funder_cost_sat
            } else {
                0
            };
            (content.get_balance_msat(side) / 1000)
                .checked_sub(cost_sat)
                .filter(|&amount_sat| amount_sat >= parameters.get_config(owner).dust_limit_sat)
        };
        let (to_local_sat, to_remote_sat) = (
            compute_output_sat(owner),
            compute_output_sat(owner.opposite()),
        );

        let mut planned = Vec::with_capacity(4 + untrimmed_htlc_count);
        if let Some(amount_sat) = to_local_sat {
            let tree = parameters
                .format
                .build_to_local_tree(keys, parameters.get_contest_delay(owner));
            planned.push(PlannedOutput::from_tree(
                OutputKind::ToLocal,
                amount_sat,
                &tree,
            ));
        }
        if let Some(amount_sat) = to_remote_sat {
            planned.push(PlannedOutput::new(
                OutputKind::ToRemote,
                amount_sat,
                self.build_to_remote_script(owner),
            ));
        }
        planned
    }

    /// Adds the anchors to `planned`, which has all other outputs of a commitment of `owner`.
    fn add_anchors(&self, planned: &mut Vec<PlannedOutput>, owner: Side, keys: &CommitmentKeys) {
        let values = planned.iter().map(|planned| planned.output.value.to_sat());
        let unassigned_sat = values.fold(self.parameters().funding_sat, u64::saturating_sub);
        let [owner_has_value_at_risk, counterparty_has_value_at_risk] =
            [OutputKind::ToRemote, OutputKind::ToLocal]
                .map(|other_balance| planned.iter().any(|planned| planned.kind != other_balance));
        let has_value_at_risk = |side| match side == owner {
            true => owner_has_value_at_risk,
            false => counterparty_has_value_at_risk,
        };
        let anchors = self
            .parameters()
            .format
            .list_anchors(unassigned_sat, has_value_at_risk);
        for (amount_sat, side) in anchors {
            planned.push(match side {
                None => {
                    let script = get_shared_anchor_script().into();
                    PlannedOutput::new(OutputKind::SharedAnchor, amount_sat, script)
                }
                Some(side) if side == owner => {
                    let tree = build_anchor_tree(&keys.delayed_key.key);
                    PlannedOutput::from_tree(OutputKind::Anchor(side), amount_sat, &tree)
                }
                Some(side) => {
                    let script = self.build_counterparty_anchor_script(owner);
                    PlannedOutput::new(OutputKind::Anchor(side), amount_sat, script)
                }
            });
        }
    }
}

fn build_htlc_transactions(
    format: CommitmentFormat,
    owner: Side,
    script_pubkey: &ScriptBuf,
    txid: Txid,
    sorted_outputs: &[PlannedOutput],
) -> Vec<CommitmentHtlc> {
    let htlc_outputs = (0u32..)
        .zip(sorted_outputs)
        .filter_map(
            |(output_index, planned)| match (planned.kind, planned.second_level_leaf) {
                (OutputKind::Htlc(htlc), Some(leaf)) => {
                    Some((output_index, &planned.output, htlc, leaf))
                }
                _ => None,
            },
        );
    let build_transaction = |(output_index, prevout, htlc, leaf): (u32, &TxOut, Htlc, _)| {
        let transaction = Transaction {
            version: format.get_version(),
            lock_time: LockTime::from_consensus(if htlc.offerer == owner {
                htlc.cltv_expiry
            } else {
                0
            }),
            input: vec![TxIn {
                previous_output: OutPoint::new(txid, output_index),
                sequence: format.get_htlc_sequence(true),
                ..TxIn::default()
            }],
            output: vec![TxOut {
                value: prevout.value,
                script_pubkey: script_pubkey.clone(),
            }],
        };
        let sighash = SighashCache::new(&transaction)
            .taproot_script_spend_signature_hash(
                0,
                &Prevouts::One(0, prevout),
                leaf,
                TapSighashType::SinglePlusAnyoneCanPay,
            )
            .expect("the transaction has one input, one prevout and one output");
        CommitmentHtlc {
            htlc,
            output_index,
            transaction,
            sighash: sighash.to_byte_array(),
        }
    };
    htlc_outputs.map(build_transaction).collect()
}

/// Sets the script of each of `planned` that has a key, and returns that of `second_level_key`. The
/// tweaks are one batch, or several in parallel if they fill more than one task.
fn complete_scripts(
    planned: &mut [PlannedOutput],
    second_level_key: Option<PlannedKey>,
) -> Result<Option<ScriptBuf>, ChannelError> {
    let keys = planned.iter().filter_map(|planned| planned.key);
    let keys = Vec::from_iter(keys.chain(second_level_key));
    let batches = match keys.len() <= HTLCS_PER_TASK {
        true => vec![PlannedKey::build_script_pubkeys(&keys)?],
        false => (keys
            .par_chunks(HTLCS_PER_TASK)
            .map(PlannedKey::build_script_pubkeys))
        .collect::<Result<_, _>>()?,
    };
    let mut scripts = batches.into_iter().flatten();
    let pending = planned.iter_mut().filter(|planned| planned.key.is_some());
    for (planned, script) in pending.zip(&mut scripts) {
        planned.output.script_pubkey = script;
    }
    Ok(scripts.next())
}

/// Maps one item per HTLC in order, in parallel if there are many.
pub(crate) fn map_htlcs<T: Sync, U: Send>(
    items: &[T],
    function: impl Fn(&T) -> U + Send + Sync,
) -> Vec<U> {
    if items.len() > HTLCS_PER_TASK {
        items
            .par_iter()
            .with_min_len(HTLCS_PER_TASK)
            .map(function)
            .collect()
    } else {
        items.iter().map(function).collect()
    }
}

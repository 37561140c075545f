//! The sighash and witness of one claimed input.

use bitcoin::{
    OutPoint, ScriptBuf, Sequence, TapLeafHash, TapSighashType, Transaction, TxIn, TxOut, Witness,
    absolute::LockTime,
    hashes::Hash,
    sighash::{Prevouts, SighashCache},
    transaction::Version,
};

use crate::{
    ChannelError, KeyPathTweak, SigningKey,
    taproot::{
        TaprootTree, apply_tap_tweak, build_p2tr_script, compute_tap_tweak, hash_leaf,
        serialize_x_only,
    },
};

/// The non-witness weight of an input: outpoint, empty script and sequence.
pub const INPUT_BASE_WEIGHT: u64 = 4 * (36 + 1 + 4);

/// The `nLockTime` that a spending transaction needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockTimeRule {
    Any,
    AtLeast(u32),
    /// The peer's signature covers the lock time.
    Exactly(u32),
}

/// A resolved [`Claim`](crate::Claim). Our signature always uses `SIGHASH_DEFAULT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SpendPlan {
    /// The script of the claimed output.
    pub script_pubkey: ScriptBuf,
    /// The version of the spending transaction.
    pub version: Version,
    /// The input's `nSequence`. It is mandatory if it is a relative lock time, else a default.
    pub sequence: Sequence,
    pub lock_time: LockTimeRule,
    /// For HTLC-success and HTLC-timeout: the output at the input's index must pay the whole
    /// claimed amount to this script. Other inputs and outputs are unconstrained.
    pub second_level_script: Option<ScriptBuf>,
    pub signing_key: SigningKey,
    leaf_hash: Option<TapLeafHash>,
    /// The witness element before our signature.
    pub(crate) witness_prefix: Option<Vec<u8>>,
    /// The witness elements after our signature.
    pub(crate) witness_suffix: Vec<Vec<u8>>,
}

/// Selects a leaf of a [`TaprootTree`].
pub(crate) enum Leaf {
    First,
    Second,
}

impl LockTimeRule {
    /// Returns whether `lock_time` satisfies the rule.
    pub fn is_satisfied_by(self, lock_time: LockTime) -> bool {
        match self {
            Self::Any => true,
            Self::AtLeast(minimum) => LockTime::from_consensus(minimum).is_implied_by(lock_time),
            Self::Exactly(expected) => lock_time.to_consensus_u32() == expected,
        }
    }

    /// Returns the smallest lock time that satisfies the rule.
    pub fn get_minimum(self) -> LockTime {
        match self {
            Self::Any => LockTime::ZERO,
            Self::AtLeast(value) | Self::Exactly(value) => LockTime::from_consensus(value),
        }
    }
}

impl SpendPlan {
    /// Returns the unsigned input that spends `outpoint`.
    pub fn build_input(&self, outpoint: OutPoint) -> TxIn {
        TxIn {
            previous_output: outpoint,
            sequence: self.sequence,
            ..TxIn::default()
        }
    }

    /// Returns the input's relative lock time in blocks, or 0 if it has none.
    pub fn get_delay_blocks(&self) -> u16 {
        if self.sequence.is_height_locked() {
            self.sequence.0 as u16
        } else {
            0
        }
    }

    /// Returns the exact weight of the witness, including its element count.
    pub fn compute_witness_weight(&self) -> u64 {
        self.build_witness(&[0; 64]).size() as u64
    }

    /// Returns the exact weight of the signed input.
    pub fn compute_input_weight(&self) -> u64 {
        INPUT_BASE_WEIGHT + self.compute_witness_weight()
    }

    /// Returns the message to sign for input `input_index`. `prevouts` has the spent output of
    /// every input. Fails unless the transaction meets every requirement of this plan.
    pub fn compute_sighash(
        &self,
        transaction: &Transaction,
        input_index: usize,
        prevouts: &[TxOut],
    ) -> Result<[u8; 32], ChannelError> {
        self.compute_sighash_cached(&mut SighashCache::new(transaction), input_index, prevouts)
    }

    /// Like [`Self::compute_sighash`], but all inputs that share `cache` hash the transaction once.
    pub fn compute_sighash_cached(
        &self,
        cache: &mut SighashCache<&Transaction>,
        input_index: usize,
        prevouts: &[TxOut],
    ) -> Result<[u8; 32], ChannelError> {
        let to_error = |reason| ChannelError::InvalidSpend {
            input_index,
            reason,
        };
        self.check_spend(cache.transaction(), input_index, prevouts)
            .map_err(to_error)?;
        let leaf_and_separator = self.leaf_hash.map(|leaf_hash| (leaf_hash, u32::MAX));
        cache
            .taproot_signature_hash(
                input_index,
                &Prevouts::All(prevouts),
                None,
                leaf_and_separator,
                TapSighashType::Default,
            )
            .map(|sighash| sighash.to_byte_array())
            .map_err(|_| to_error("the prevout count differs from the input count"))
    }

    /// Returns the witness with our BIP 340 `signature`.
    pub fn build_witness(&self, signature: &[u8; 64]) -> Witness {
        let mut witness = Witness::new();
        if let Some(element) = &self.witness_prefix {
            witness.push(element);
        }
        witness.push(signature);
        for element in &self.witness_suffix {
            witness.push(element);
        }
        witness
    }

    pub(crate) fn from_leaf(
        tree: &TaprootTree,
        leaf: Leaf,
        signing_key: SigningKey,
        sequence: Sequence,
    ) -> Result<Self, ChannelError> {
        let script = match (leaf, &tree.second_leaf) {
            (Leaf::Second, Some(script)) => script,
            _ => &tree.first_leaf,
        };
        let output_key = tree.compute_output_key()?;
        Ok(Self {
            script_pubkey: build_p2tr_script(&serialize_x_only(&output_key)),
            version: Version::TWO,
            sequence,
            lock_time: LockTimeRule::Any,
            second_level_script: None,
            signing_key,
            leaf_hash: Some(hash_leaf(script)),
            witness_prefix: None,
            witness_suffix: vec![
                script.to_bytes(),
                tree.build_control_block(script, &output_key),
            ],
        })
    }

    pub(crate) fn from_key_path(
        tree: Option<&TaprootTree>,
        internal_key: SigningKey,
    ) -> Result<Self, ChannelError> {
        let merkle_root = tree.map(TaprootTree::compute_merkle_root);
        let tweak = compute_tap_tweak(&internal_key.derived_key, merkle_root.as_ref());
        let output_key = apply_tap_tweak(&internal_key.derived_key, &tweak)?;
        Ok(Self {
            script_pubkey: build_p2tr_script(&serialize_x_only(&output_key)),
            version: Version::TWO,
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            lock_time: LockTimeRule::Any,
            second_level_script: None,
            signing_key: SigningKey {
                key_path_tweak: Some(KeyPathTweak { merkle_root, tweak }),
                verification_key: output_key,
                ..internal_key
            },
            leaf_hash: None,
            witness_prefix: None,
            witness_suffix: Vec::new(),
        })
    }

    fn check_spend(
        &self,
        transaction: &Transaction,
        input_index: usize,
        prevouts: &[TxOut],
    ) -> Result<(), &'static str> {
        let input = transaction
            .input
            .get(input_index)
            .ok_or("the input index is out of range")?;
        let prevout = prevouts.get(input_index).ok_or("the prevout is missing")?;
        if prevout.script_pubkey != self.script_pubkey {
            return Err("the prevout's script_pubkey is not the claimed script");
        }
        if transaction.version != self.version {
            return Err("the transaction version is not that of the claim");
        }
        if self.sequence.is_relative_lock_time() && input.sequence != self.sequence {
            return Err("the sequence is not the required relative lock time");
        }
        if !self.lock_time.is_satisfied_by(transaction.lock_time) {
            return Err("the lock time does not satisfy the HTLC");
        }
        if let Some(script) = &self.second_level_script {
            let paired_output = transaction.output.get(input_index);
            if !paired_output.is_some_and(|output| {
                output.script_pubkey == *script && output.value == prevout.value
            }) {
                return Err("the output at the input's index is not the second-level output");
            }
        }
        Ok(())
    }
}

//! Values that are constant for a channel's lifetime.

use bitcoin::{
    Amount, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn, TxOut, Witness,
    absolute::LockTime,
    hashes::Hash,
    sighash::{Prevouts, SighashCache},
    transaction::Version,
};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{MusigContext, Point};

use crate::{
    ChannelError, ChannelParameters, CommitmentFormat, Side,
    keys::hash_points,
    scripts::build_anchor_tree,
    taproot::{apply_tap_tweak, build_p2tr_script, compute_tap_tweak, serialize_x_only},
};

/// A channel's parameters, with every key that does not depend on a per-commitment point.
///
/// Deserialization does not recompute the keys: a context from an untrusted source must be compared
/// with the result of [`ChannelContext::new`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelContext {
    parameters: ChannelParameters,
    funding_output_key: Point,
    obscuring_factor: u64,
    local_static_keys: StaticOutputKeys,
    remote_static_keys: StaticOutputKeys,
}

/// The MuSig2 key of a funding output. It does not depend on the funding outpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FundingKey {
    /// Both funding keys in BIP 327 `KeySort` order.
    pub sorted_keys: [Point; 2],
    /// The result of `KeyAgg`.
    pub internal_key: Point,
    /// The BIP 86 x-only tweak of `internal_key`.
    pub tweak: [u8; 32],
    pub output_key: Point,
}

/// The x-only output keys that pay one party on its counterparty's commitments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct StaticOutputKeys {
    to_remote: [u8; 32],
    anchor: [u8; 32],
}

impl ChannelContext {
    /// Precomputes the constant keys of the channel with `parameters`.
    pub fn new(parameters: ChannelParameters) -> Result<Self, ChannelError> {
        if parameters.funding_sat > Amount::MAX_MONEY.to_sat() {
            return Err(ChannelError::FundingTooLarge {
                funding_sat: parameters.funding_sat,
            });
        }
        if parameters.local_config.to_self_delay == 0 || parameters.remote_config.to_self_delay == 0
        {
            return Err(ChannelError::ZeroToSelfDelay);
        }
        let digest = hash_points(
            &parameters.get_keys(parameters.funder).payment_basepoint,
            &parameters
                .get_keys(parameters.funder.opposite())
                .payment_basepoint,
        );
        Ok(Self {
            funding_output_key: FundingKey::new(
                &parameters.local_keys.funding_key,
                &parameters.remote_keys.funding_key,
            )?
            .output_key,
            obscuring_factor: digest[26..]
                .iter()
                .fold(0, |factor, &byte| factor << 8 | u64::from(byte)),
            local_static_keys: StaticOutputKeys::derive(
                parameters.format,
                &parameters.local_keys.payment_basepoint,
            )?,
            remote_static_keys: StaticOutputKeys::derive(
                parameters.format,
                &parameters.remote_keys.payment_basepoint,
            )?,
            parameters,
        })
    }

    /// The negotiated parameters.
    pub fn parameters(&self) -> &ChannelParameters {
        &self.parameters
    }

    /// The tweaked MuSig2 key, under which commitment and closing signatures verify.
    pub fn funding_output_key(&self) -> &Point {
        &self.funding_output_key
    }

    /// Returns the output that the funding transaction must have at the funding outpoint.
    pub fn build_funding_output(&self) -> TxOut {
        TxOut {
            value: Amount::from_sat(self.parameters.funding_sat),
            script_pubkey: build_p2tr_script(&serialize_x_only(&self.funding_output_key)),
        }
    }

    /// Returns the script that pays the counterparty on every commitment of `owner`.
    pub fn build_to_remote_script(&self, owner: Side) -> ScriptBuf {
        build_p2tr_script(&self.get_counterparty_static_keys(owner).to_remote)
    }

    /// Returns the script of the counterparty's keyed anchor on every commitment of `owner`.
    pub fn build_counterparty_anchor_script(&self, owner: Side) -> ScriptBuf {
        build_p2tr_script(&self.get_counterparty_static_keys(owner).anchor)
    }

    pub(crate) fn obscuring_factor(&self) -> u64 {
        self.obscuring_factor
    }

    /// Returns an unsigned transaction that spends the funding output, and its sighash.
    pub(crate) fn build_funding_spend(
        &self,
        version: Version,
        sequence: Sequence,
        lock_time: LockTime,
        outputs: Vec<TxOut>,
    ) -> Result<(Transaction, [u8; 32]), ChannelError> {
        if outputs.is_empty() {
            return Err(ChannelError::NoOutputs);
        }
        let input = TxIn {
            previous_output: self.parameters.funding_outpoint,
            sequence,
            ..TxIn::default()
        };
        let transaction = Transaction {
            version,
            lock_time,
            input: vec![input],
            output: outputs,
        };
        let sighash = SighashCache::new(&transaction)
            .taproot_key_spend_signature_hash(
                0,
                &Prevouts::All(&[self.build_funding_output()]),
                TapSighashType::Default,
            )
            .expect("the transaction has one input and one prevout");
        Ok((transaction, sighash.to_byte_array()))
    }

    /// Fails if the sum of `amounts_msat` exceeds the funding amount.
    pub(crate) fn check_total_msat(
        &self,
        amounts_msat: impl IntoIterator<Item = u64>,
    ) -> Result<(), ChannelError> {
        let funding_sat = self.parameters.funding_sat;
        if amounts_msat.into_iter().map(u128::from).sum::<u128>() > u128::from(funding_sat) * 1000 {
            return Err(ChannelError::AmountsExceedFunding { funding_sat });
        }
        Ok(())
    }

    fn get_counterparty_static_keys(&self, owner: Side) -> &StaticOutputKeys {
        owner
            .opposite()
            .select(&self.local_static_keys, &self.remote_static_keys)
    }
}

impl FundingKey {
    /// Aggregates two funding keys, given in either order.
    pub fn new(first_key: &Point, second_key: &Point) -> Result<Self, ChannelError> {
        let mut sorted_keys = [*first_key, *second_key];
        sorted_keys.sort_by_key(|key| key.0.serialize());
        let internal_key = MusigContext::compute_internal_key(&sorted_keys)?;
        let tweak = compute_tap_tweak(&internal_key, None);
        Ok(Self {
            sorted_keys,
            internal_key,
            tweak,
            output_key: apply_tap_tweak(&internal_key, &tweak)?,
        })
    }

    /// Returns the script of the funding output.
    pub fn build_script_pubkey(&self) -> ScriptBuf {
        build_p2tr_script(&serialize_x_only(&self.output_key))
    }
}

/// Returns a commitment or closing `transaction` with the aggregated `signature` as its witness.
pub fn attach_funding_signature(transaction: &Transaction, signature: &[u8; 64]) -> Transaction {
    let mut signed = transaction.clone();
    if let Some(input) = signed.input.first_mut() {
        input.witness = Witness::from_slice(&[signature]);
    }
    signed
}

impl StaticOutputKeys {
    fn derive(format: CommitmentFormat, payment_basepoint: &Point) -> Result<Self, ChannelError> {
        Ok(Self {
            to_remote: serialize_x_only(&format.compute_to_remote_key(payment_basepoint)?),
            anchor: serialize_x_only(&build_anchor_tree(payment_basepoint).compute_output_key()?),
        })
    }
}

//! The closing transaction of `option_simple_close`.

use bitcoin::{
    Amount, Script, ScriptBuf, Sequence, Transaction, TxOut, WitnessVersion, absolute::LockTime,
    transaction::Version,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ChannelContext, ChannelError, Side, borsh_adapter};

/// Which outputs a closing transaction has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ClosingVariant {
    CloserOnly,
    CloseeOnly,
    CloserAndClosee,
}

/// The terms of one `closing_complete`, with the channel's final balances.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClosingProposal {
    /// The party that sends `closing_complete` and pays the fee.
    pub closer: Side,
    /// The final balance of [`Side::Local`], with no commitment fee or anchors subtracted.
    pub local_balance_msat: u64,
    /// The final balance of [`Side::Remote`], likewise.
    pub remote_balance_msat: u64,
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub closer_script: ScriptBuf,
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub closee_script: ScriptBuf,
    pub fee_sat: u64,
    pub lock_time: u32,
}

/// An unsigned closing transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClosingTransaction {
    pub transaction: Transaction,
    /// The message of the MuSig2 signature.
    pub funding_sighash: [u8; 32],
}

/// Returns whether BOLT 2 allows `script` in `shutdown` under `option_shutdown_anysegwit` and
/// `option_simple_close`.
pub fn is_valid_shutdown_script(script: &Script) -> bool {
    match (script.witness_version(), script.as_bytes()) {
        (Some(WitnessVersion::V0), _) => script.is_p2wpkh() || script.is_p2wsh(),
        (Some(_), _) => true,
        // OP_RETURN with one direct push, or with one OP_PUSHDATA1.
        (None, [0x6a, length @ 6..=75, data @ ..] | [0x6a, 0x4c, length @ 76..=80, data @ ..]) => {
            data.len() == usize::from(*length)
        }
        (None, _) => false,
    }
}

impl ClosingProposal {
    /// Returns the variants that BOLT 2 requires the closer to sign.
    pub fn list_closer_variants(&self) -> Result<Vec<ClosingVariant>, ChannelError> {
        let (closer_output, closee_output) = self.build_outputs()?;
        let closer_has_less =
            self.get_balance_msat(self.closer) < self.get_balance_msat(self.closer.opposite());
        match (
            is_dust(&closer_output),
            is_dust(&closee_output),
            closer_has_less,
        ) {
            (true, false, true) => Ok(vec![ClosingVariant::CloseeOnly]),
            (false, false, true) => Ok(vec![ClosingVariant::CloserAndClosee]),
            (false, true, false) => Ok(vec![ClosingVariant::CloserOnly]),
            (_, false, false) => Ok(vec![
                ClosingVariant::CloserOnly,
                ClosingVariant::CloserAndClosee,
            ]),
            (true, true, _) | (false, true, true) => Err(ChannelError::NoOutputs),
        }
    }

    /// Returns the variant that the closee signs, which keeps its output unless that is dust.
    /// `has_both_outputs_signature` tells whether the closer signed [`ClosingVariant::CloserAndClosee`].
    pub fn select_closee_variant(
        &self,
        has_both_outputs_signature: bool,
    ) -> Result<ClosingVariant, ChannelError> {
        Ok(
            match (
                is_dust(&self.build_outputs()?.1),
                has_both_outputs_signature,
            ) {
                (true, _) => ClosingVariant::CloserOnly,
                (false, true) => ClosingVariant::CloserAndClosee,
                (false, false) => ClosingVariant::CloseeOnly,
            },
        )
    }

    /// Returns the closer's output and the closee's output.
    pub fn build_outputs(&self) -> Result<(TxOut, TxOut), ChannelError> {
        let balance_sat = self.get_balance_msat(self.closer) / 1000;
        let closer_sat = balance_sat.checked_sub(self.fee_sat).ok_or(
            ChannelError::ClosingFeeExceedsBalance {
                fee_sat: self.fee_sat,
                balance_sat,
            },
        )?;
        let closee_sat = self.get_balance_msat(self.closer.opposite()) / 1000;
        Ok((
            build_output(&self.closer_script, closer_sat),
            build_output(&self.closee_script, closee_sat),
        ))
    }

    fn get_balance_msat(&self, side: Side) -> u64 {
        side.select(self.local_balance_msat, self.remote_balance_msat)
    }
}

impl ChannelContext {
    /// Builds one `variant` of the closing transaction of `proposal`. It does not check that the
    /// variant is fair to either party.
    pub fn build_closing_transaction(
        &self,
        proposal: &ClosingProposal,
        variant: ClosingVariant,
    ) -> Result<ClosingTransaction, ChannelError> {
        self.check_total_msat([proposal.local_balance_msat, proposal.remote_balance_msat])?;
        let (closer_output, closee_output) = proposal.build_outputs()?;
        let mut outputs = match variant {
            ClosingVariant::CloserOnly => vec![closer_output],
            ClosingVariant::CloseeOnly => vec![closee_output],
            ClosingVariant::CloserAndClosee => vec![closer_output, closee_output],
        };
        // `TxOut` orders by amount, then by script bytes, as BIP 69 does.
        outputs.sort();
        let (transaction, funding_sighash) = self.build_funding_spend(
            Version::TWO,
            Sequence::ENABLE_RBF_NO_LOCKTIME,
            LockTime::from_consensus(proposal.lock_time),
            outputs,
        )?;
        Ok(ClosingTransaction {
            transaction,
            funding_sighash,
        })
    }
}

fn build_output(script: &ScriptBuf, amount_sat: u64) -> TxOut {
    let value = if script.is_op_return() {
        Amount::ZERO
    } else {
        Amount::from_sat(amount_sat)
    };
    TxOut {
        value,
        script_pubkey: script.clone(),
    }
}

fn is_dust(output: &TxOut) -> bool {
    output.value < output.script_pubkey.minimal_non_dust()
}

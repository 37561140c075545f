//! Spends of a zero-fee commitment's anchor, paid by the faucet.

use bitcoin::opcodes::OP_TRUE;
use bitcoin::{Amount, OutPoint, Script, Transaction, TxIn, TxOut, Witness, absolute};
use lnquorum_channel::{CommitmentFormat, get_shared_anchor_script};
use lnquorum_ledger::RpcError;

use crate::ledger::LedgerClient;
use crate::peers::FEERATE_PER_KW;

const KEYLESS_SCRIPT: [u8; 1] = [OP_TRUE.to_u8()];
/// The value of the output that an anchor spend has before its padding.
pub const CHANGE_SAT: u64 = 330;
/// The most padding of an anchor spend within the 1,000 vB of a child.
pub const MAX_PADDING_COUNT: usize = 19;
/// An upper bound on the weight of an anchor spend without padding.
const ANCHOR_SPEND_WEIGHT: u64 = 550;

/// Returns the outpoint and the value of the shared anchor of `commitment`, if it has one.
pub fn find_shared_anchor(commitment: &Transaction) -> Option<(OutPoint, u64)> {
    let (vout, output) = ((0..).zip(&commitment.output))
        .find(|(_, output)| output.script_pubkey == *get_shared_anchor_script())?;
    Some((
        OutPoint::new(commitment.compute_txid(), vout),
        output.value.to_sat(),
    ))
}

/// Returns an output that the witness `[OP_TRUE]` spends.
pub fn build_keyless_output(value_sat: u64) -> TxOut {
    TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: Script::from_bytes(&KEYLESS_SCRIPT).to_p2wsh(),
    }
}

/// Spends `anchor` and the keyless output `fee_outpoint` to [`CHANGE_SAT`] and `padding`.
pub fn build_anchor_spend(
    anchor: OutPoint,
    fee_outpoint: OutPoint,
    padding: &[TxOut],
) -> Transaction {
    let inputs = [
        (anchor, Witness::new()),
        (fee_outpoint, Witness::from_slice(&[KEYLESS_SCRIPT])),
    ];
    Transaction {
        version: CommitmentFormat::ZeroFee.get_version(),
        lock_time: absolute::LockTime::ZERO,
        input: inputs
            .map(|(previous_output, witness)| TxIn {
                previous_output,
                witness,
                ..TxIn::default()
            })
            .into(),
        output: [&[build_keyless_output(CHANGE_SAT)], padding].concat(),
    }
}

impl LedgerClient {
    /// Broadcasts `transaction`. A zero-fee commitment gets a child that pays [`FEERATE_PER_KW`].
    pub async fn send_with_anchor_spend(&self, transaction: &Transaction) -> Result<(), RpcError> {
        let Some((anchor, _)) = find_shared_anchor(transaction) else {
            return self.get_rpc().send_transaction(transaction).await;
        };
        let weight = transaction.weight().to_wu() + ANCHOR_SPEND_WEIGHT;
        let fee_sat = weight * u64::from(FEERATE_PER_KW) / 1000;
        let outpoints = self
            .fund(&[build_keyless_output(fee_sat + CHANGE_SAT)])
            .await?;
        let child = build_anchor_spend(anchor, outpoints[0], &[]);
        self.get_rpc().submit_package(&[transaction, &child]).await
    }
}

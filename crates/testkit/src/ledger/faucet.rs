//! The source of test funds: coinbase outputs that anyone can spend.

use std::sync::Arc;

use bitcoin::{
    Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute,
    opcodes::OP_TRUE, transaction,
};

use super::{
    Rejection,
    blocks::Chain,
    consensus::{COINBASE_MATURITY, Candidate},
    mempool::compute_fee,
    state::State,
};

/// Each of these pays 50 BTC.
const COINBASE_COUNT: u32 = 100;
/// The height of a new ledger.
pub(super) const INITIAL_HEIGHT: u32 = COINBASE_COUNT + COINBASE_MATURITY + 1;
/// Keeps a transaction with taproot outputs below the standard weight limit.
const MAX_OUTPUT_COUNT: usize = 2000;

pub(super) fn build_script() -> ScriptBuf {
    ScriptBuf::from_bytes(vec![OP_TRUE.to_u8()]).to_p2wsh()
}

fn build_transaction(outpoints: &[OutPoint], output: Vec<TxOut>) -> Transaction {
    let build_input = |outpoint: &OutPoint| TxIn {
        previous_output: *outpoint,
        witness: Witness::from_slice(&[[OP_TRUE.to_u8()]]),
        ..TxIn::default()
    };
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: outpoints.iter().map(build_input).collect(),
        output,
    }
}

/// Mines up to [`INITIAL_HEIGHT`] and returns one output that holds the mature coinbases' value.
pub(super) fn mine_initial_blocks(chain: &mut Chain) -> OutPoint {
    (1..INITIAL_HEIGHT).for_each(|_| chain.mine_block(Vec::new(), FeeRate::ZERO));
    let script_pubkey = build_script();
    let (outpoints, spent_outputs): (Vec<_>, Vec<_>) = (chain.list_coins(&script_pubkey))
        .filter(|(_, coin)| coin.height <= COINBASE_COUNT)
        .map(|(outpoint, coin)| (*outpoint, coin.output.clone()))
        .unzip();
    let value = spent_outputs.iter().map(|output| output.value).sum();
    let transaction = Arc::new(build_transaction(
        &outpoints,
        vec![TxOut {
            value,
            script_pubkey,
        }],
    ));
    let (txid, weight) = (transaction.compute_txid(), transaction.weight());
    chain.mine_block(
        vec![Candidate {
            txid,
            transaction,
            spent_outputs,
            fee: Amount::ZERO,
            weight,
            entry_height: 0,
            is_from_faucet: true,
        }],
        FeeRate::ZERO,
    );
    OutPoint::new(txid, 0)
}

/// Pays `outputs` from the faucet's output, with the change last in each transaction.
pub(super) fn fund_outputs(
    state: &mut State,
    outputs: &[TxOut],
) -> Result<Vec<OutPoint>, Rejection> {
    let mut outpoints = Vec::with_capacity(outputs.len());
    for chunk in outputs.chunks(MAX_OUTPUT_COUNT) {
        let source = state.faucet_outpoint;
        let spent = state
            .get_output(&source)
            .ok_or(Rejection::MissingInput(source))?
            .clone();
        let mut transaction =
            build_transaction(&[source], [chunk, std::slice::from_ref(&spent)].concat());
        let change = (spent
            .value
            .checked_sub(compute_fee(state.get_base_feerate(), transaction.weight())))
        .and_then(|rest| {
            chunk
                .iter()
                .try_fold(rest, |rest, output| rest.checked_sub(output.value))
        });
        transaction.output[chunk.len()].value = change.ok_or(Rejection::NegativeFee)?;
        let candidate = Candidate::new(Arc::new(transaction), vec![spent])?;
        let txid = candidate.txid;
        state.accept_faucet_transaction(candidate)?;
        outpoints.extend((0..chunk.len() as u32).map(|vout| OutPoint::new(txid, vout)));
        state.faucet_outpoint = OutPoint::new(txid, chunk.len() as u32);
    }
    Ok(outpoints)
}

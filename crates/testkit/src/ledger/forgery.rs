//! Blocks that have regtest's proof of work and any transactions, as a hostile miner builds them.

use bitcoin::{
    Amount, Block, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, block::Header, script,
    transaction,
};

use super::blocks::WITNESS_COMMITMENT_PREFIX;

/// Returns the child of `parent` at `height`, one second later, with a coinbase and `transactions`.
pub fn forge_block(parent: &Header, height: u32, transactions: Vec<Transaction>) -> Block {
    let reserved_value = [0; 32];
    let coinbase = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            script_sig: script::Builder::new()
                .push_int(height.into())
                .push_int(-1)
                .into_script(),
            witness: Witness::from_slice(&[reserved_value]),
            ..TxIn::default()
        }],
        output: Vec::new(),
    };
    let mut block = Block {
        header: Header {
            prev_blockhash: parent.block_hash(),
            time: parent.time + 1,
            ..*parent
        },
        txdata: [vec![coinbase], transactions].concat(),
    };
    let witness_root = block.witness_root().expect("the block has a coinbase");
    let commitment = Block::compute_witness_commitment(&witness_root, &reserved_value);
    block.txdata[0].output.push(TxOut {
        value: Amount::ZERO,
        script_pubkey: ScriptBuf::from(
            [&WITNESS_COMMITMENT_PREFIX[..], commitment.as_ref()].concat(),
        ),
    });
    block.header.merkle_root = block
        .compute_merkle_root()
        .expect("the block has a coinbase");
    solve_header(&mut block.header);
    block
}

/// Changes the nonce of `header` until its hash meets its target.
pub fn solve_header(header: &mut Header) {
    while header.validate_pow(header.target()).is_err() {
        header.nonce += 1;
    }
}

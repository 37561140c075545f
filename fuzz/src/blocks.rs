//! Gives a light voter's verifiers the fuzzer's bytes.

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::constants::genesis_block;
use bitcoin::{Block, Network, block::Header};
use lnquorum_ledger::{HeaderTree, verify_body};
use lnquorum_protocol::Checkpoint;
use lnquorum_testkit::ledger::forge_block;

const NETWORK: Network = Network::Regtest;

pub fn verify_block(bytes: &[u8]) {
    let _ = verify_body(bytes, 1, NETWORK);
    let mut tree = HeaderTree::new(&Checkpoint::from_genesis_block(NETWORK), NETWORK);
    for header in bytes.chunks_exact(Header::SIZE).flat_map(deserialize) {
        let _ = tree.insert_header(header, u64::MAX);
    }
    let Ok(mut block) = deserialize::<Block>(bytes) else {
        return;
    };
    // With a matching merkle root, mutations reach the later checks.
    if let Some(root) = block.compute_merkle_root() {
        block.header.merkle_root = root;
        let _ = verify_body(&serialize(&block), 1, NETWORK);
    }
}

pub fn build_seed() -> Vec<u8> {
    let genesis = genesis_block(NETWORK);
    let mut transaction = genesis.txdata[0].clone();
    transaction.input[0].previous_output.vout = 0;
    transaction.input[0].witness.push([1; 64]);
    serialize(&forge_block(&genesis.header, 1, vec![transaction]))
}

//! Real headers and blocks, which the user supplies.

use bitcoin::block::Header;
use bitcoin::consensus::deserialize;
use lnquorum_ledger::{BodyError, HeaderError, HeaderTree, verify_body};

use super::*;

/// `LNQUORUM_MAINNET_DATA` names a directory. `headers.bin` has consecutive headers from the genesis
/// block on, and each `HEIGHT.block` one block.
#[test]
#[ignore = "needs mainnet data"]
fn mainnet_headers_and_blocks_verify() {
    let directory = std::env::var("LNQUORUM_MAINNET_DATA").unwrap();
    let (directory, network) = (Path::new(&directory), Network::Bitcoin);
    let mut tree = HeaderTree::new(&Checkpoint::from_genesis_block(network), network);
    let bytes = std::fs::read(directory.join("headers.bin")).unwrap();
    for encoded in bytes.chunks(Header::SIZE).skip(1) {
        let header: Header = deserialize(encoded).unwrap();
        let altered = Header {
            nonce: !header.nonce,
            ..header
        };
        assert_eq!(
            tree.insert_header(altered, u64::MAX),
            Err(HeaderError::InsufficientWork)
        );
        tree.insert_header(header, u64::MAX).unwrap();
    }
    assert_eq!(
        tree.get_best_height() as usize + 1,
        bytes.len() / Header::SIZE
    );
    assert!(
        tree.get_best_height() > 2016,
        "the headers span no retarget"
    );
    println!("{} headers", tree.get_best_height());

    let mut block_count = 0;
    for entry in directory.read_dir().unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let Some(height) = name
            .strip_suffix(".block")
            .map(|stem| stem.parse().unwrap())
        else {
            continue;
        };
        let bytes = std::fs::read(directory.join(&name)).unwrap();
        let fee_sat = verify_body(&bytes, height, network).unwrap();
        println!("block {height}: {:.1} sat/vB", fee_sat as f64 / 1e6);
        let mut stripped: Block = deserialize(&bytes).unwrap();
        stripped
            .header
            .validate_pow(stripped.header.target())
            .unwrap();
        (stripped
            .txdata
            .iter_mut()
            .flat_map(|transaction| &mut transaction.input))
        .for_each(|input| input.witness.clear());
        let stripped = serialize(&stripped);
        if stripped != bytes {
            assert_eq!(
                verify_body(&stripped, height, network),
                Err(BodyError::WitnessCommitment)
            );
        }
        block_count += 1;
    }
    assert!(block_count > 0, "{} has no block", directory.display());
}

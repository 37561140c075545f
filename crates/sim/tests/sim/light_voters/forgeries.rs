//! A watchtower's key delivers false data to voter 0. Regtest's work is free, so each test states the
//! number of blocks that it forges.

use bitcoin::CompactTarget;
use lnquorum_testkit::ledger::{forge_block, solve_header};

use super::*;

/// Returns a current cluster, whose voter 0 watches a funding and is cut off from the honest watchtower.
async fn start_eclipse() -> (Testbed, JoinSet<()>, OutPoint) {
    let testbed = Testbed::start();
    let watchtower = testbed.start_watchtower().await;
    let outpoint = testbed.confirm_output();
    testbed.get_chain_tracker(0).watch_funding(outpoint, 0);
    sleep(SETTLING_TIME).await;
    testbed.lock_machine(0).is_cut_off = true;
    (testbed, watchtower, outpoint)
}

#[track_caller]
fn assert_refusal(response: &Response, expected: &str) {
    assert!(
        matches!(response, Response::Refused(refusal) if refusal.to_string().contains(expected)),
        "expected {expected:?}, got {response:?}"
    );
}

async fn deliver_and_settle(testbed: &Testbed, blocks: &[Block]) {
    let response = testbed.deliver(blocks, blocks);
    assert!(matches!(response, Response::Ledger(_)), "{response:?}");
    sleep(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn altered_bodies_are_refused_and_the_true_block_is_then_accepted() {
    let (testbed, _watchtower, outpoint) = start_eclipse().await;
    let close = build_spend(outpoint, 0, vec![build_output(90_000, 0)]);
    let child = build_spend(
        OutPoint::new(close.compute_txid(), 0),
        0,
        vec![build_output(80_000, 0)],
    );
    let height = (testbed.ledger.mine_transactions(&[close.clone(), child])).unwrap();
    let block = testbed.read_tip_block().await;
    type Alteration = fn(&mut Vec<Transaction>);
    let alterations: [(Alteration, &str); 7] = [
        (
            |all| {
                all.iter_mut()
                    .for_each(|each| each.input[0].witness.clear())
            },
            "witness commitment",
        ),
        (|all| all[1].input[0].witness.clear(), "witness commitment"),
        (
            |all| all[1].input[0].witness.push([1]),
            "witness commitment",
        ),
        (|all| drop(all.remove(1)), "merkle root"),
        (|all| all.push(all[2].clone()), "twice"),
        (|all| drop(all.remove(0)), "coinbase"),
        (
            |all| all[1].input[0].witness.push(vec![0; 4_000_000]),
            "weight",
        ),
    ];
    let blocks = std::slice::from_ref(&block);
    for (alter, expected) in alterations {
        let mut altered = block.clone();
        alter(&mut altered.txdata);
        assert_refusal(&testbed.deliver(blocks, &[altered]), expected);
    }
    sleep(Duration::from_secs(1)).await;
    let chain_tracker = testbed.get_chain_tracker(0);
    assert_eq!(chain_tracker.get_height(), Some(height - 1));
    deliver_and_settle(&testbed, blocks).await;
    assert_eq!(
        *chain_tracker
            .get_spend(&outpoint)
            .into_found()
            .unwrap()
            .transaction,
        close
    );
}

#[tokio::test(start_paused = true)]
async fn invalid_headers_are_refused() {
    let (testbed, _watchtower, _) = start_eclipse().await;
    let (tip, height) = (testbed.read_tip_block().await, testbed.ledger.get_height());
    let valid = forge_block(&tip.header, height + 1, Vec::new());
    let median_time = testbed.ledger.get_block_time_s(height - 5).unwrap() as u32;
    let deliver_with = |alter: &dyn Fn(&mut bitcoin::block::Header)| {
        let mut block = valid.clone();
        alter(&mut block.header);
        solve_header(&mut block.header);
        testbed.deliver(&[block], &[])
    };
    let harder_bits = CompactTarget::from_consensus(0x207f_fffe);
    assert_refusal(
        &deliver_with(&|header| header.bits = harder_bits),
        "target bits",
    );
    assert_refusal(
        &deliver_with(&|header| header.time = median_time),
        "median time",
    );
    assert_refusal(
        &deliver_with(&|header| header.time = tip.header.time + 7201),
        "two hours",
    );
    assert_refusal(
        &deliver_with(&|header| header.prev_blockhash = valid.block_hash()),
        "parent",
    );
    for time in [median_time + 1, tip.header.time + 7200] {
        assert!(matches!(
            deliver_with(&|header| header.time = time),
            Response::Ledger(_)
        ));
    }
    let mut unsolved = valid.clone();
    while unsolved
        .header
        .validate_pow(unsolved.header.target())
        .is_ok()
    {
        unsolved.header.nonce += 1;
    }
    assert_refusal(&testbed.deliver(&[unsolved], &[]), "exceeds its target");
    let wrong_height = [forge_block(&tip.header, height + 2, Vec::new())];
    assert_refusal(
        &testbed.deliver(&wrong_height, &wrong_height),
        "names its height",
    );
}

#[tokio::test(start_paused = true)]
async fn five_forged_blocks_do_not_make_an_old_view_current() {
    let (testbed, _watchtower, _) = start_eclipse().await;
    let (mut parent, old_height) = (
        testbed.read_tip_block().await.header,
        testbed.ledger.get_height(),
    );
    let old_time_s = u64::from(parent.time);
    testbed.ledger.mine(30);
    let now_s = testbed.ledger.get_tip_time_s().unwrap();
    for block_count in 1..=6 {
        let mut block = forge_block(&parent, old_height + block_count, Vec::new());
        block.header.time = now_s as u32;
        solve_header(&mut block.header);
        parent = block.header;
        deliver_and_settle(&testbed, &[block]).await;
        let time_s = testbed.get_chain_tracker(0).get_tip_time_s().unwrap();
        assert_eq!(time_s > old_time_s + 3600, block_count == 6);
    }
}

#[tokio::test(start_paused = true)]
async fn forged_facts_have_only_their_depth_and_erase_no_true_one() {
    let (testbed, _watchtower, outpoint) = start_eclipse().await;
    let close = build_spend(outpoint, 0, vec![build_output(90_000, ACCOUNT_TAG)]);
    let height = (testbed
        .ledger
        .mine_transactions(std::slice::from_ref(&close)))
    .unwrap();
    let tip = testbed.read_tip_block().await;
    let deposit = build_spend(outpoint, 0, vec![build_output(u64::MAX, ACCOUNT_TAG); 2]);
    let first = forge_block(
        &tip.header,
        height + 1,
        vec![deposit.clone(), close.clone()],
    );
    let second = forge_block(&first.header, height + 2, Vec::new());
    deliver_and_settle(&testbed, &[tip, first, second]).await;
    let (chain_tracker, script) = (testbed.get_chain_tracker(0), build_script(ACCOUNT_TAG));
    let forged_outpoint = OutPoint::new(deposit.compute_txid(), 0);
    assert_eq!(
        chain_tracker
            .get_unspent_output(&forged_outpoint)
            .map(|found| found.depth),
        Lookup::Found(2)
    );
    assert_eq!(
        chain_tracker.get_balance_sat(&script),
        Amount::MAX_MONEY.to_sat()
    );

    testbed.ledger.mine(3);
    testbed.lock_machine(0).is_cut_off = false;
    sleep(SETTLING_TIME).await;
    assert_eq!(
        chain_tracker.get_spend(&outpoint),
        LedgerView::get_spend(&testbed.ledger, &outpoint)
    );
    assert_eq!(chain_tracker.get_balance_sat(&script), 90_000);
}

#[tokio::test(start_paused = true)]
async fn headers_without_bodies_do_not_stall_the_view() {
    let (testbed, _watchtower, _) = start_eclipse().await;
    let (mut blocks, height) = (
        vec![testbed.read_tip_block().await],
        testbed.ledger.get_height(),
    );
    for index in 1..=30 {
        blocks.push(forge_block(
            &blocks.last().unwrap().header,
            height + index,
            Vec::new(),
        ));
    }
    testbed.deliver(&blocks, &[]);
    testbed.lock_machine(0).is_cut_off = false;
    testbed.ledger.mine(1);
    sleep(2 * SETTLING_TIME).await;
    assert_eq!(testbed.get_chain_tracker(0).get_height(), Some(height + 1));
}

#[tokio::test(start_paused = true)]
async fn shorter_chain_does_not_truncate_a_stored_index() {
    let (testbed, directory) = (Testbed::start(), tempfile::tempdir().unwrap());
    let _watchtower = testbed.start_watchtower().await;
    let (outpoint, chain_tracker) = (
        testbed.confirm_output(),
        testbed.restart_chain_tracker(0, Some(directory.path())),
    );
    chain_tracker.watch_funding(outpoint, 0);
    let height = testbed.ledger.mine(20);
    sleep(SETTLING_TIME).await;
    chain_tracker.store_index().await.unwrap();
    drop(chain_tracker);

    testbed.lock_machine(0).is_cut_off = true;
    let chain_tracker = testbed.restart_chain_tracker(0, Some(directory.path()));
    let genesis = bitcoin::constants::genesis_block(Network::Regtest);
    deliver_and_settle(&testbed, &[forge_block(&genesis.header, 1, Vec::new())]).await;
    assert_eq!(chain_tracker.get_height(), None);
    assert!(chain_tracker.get_unspent_output(&outpoint).is_found());
    testbed.lock_machine(0).is_cut_off = false;
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_height(), Some(height));
    // Only the blocks of the feerate are read again.
    assert_eq!(testbed.lock_machine(0).delivered_block_count, 6);
}

#[tokio::test(start_paused = true)]
async fn no_mutation_of_a_body_verifies() {
    use rand::{RngExt, SeedableRng};

    let testbed = Testbed::start();
    let outpoint = testbed.confirm_output();
    let close = build_spend(outpoint, 0, vec![build_output(90_000, 0)]);
    let height = testbed.ledger.mine_transactions(&[close]).unwrap();
    let original = serialize(&testbed.read_tip_block().await);
    let verify = |bytes: &[u8]| lnquorum_ledger::verify_body(bytes, height, Network::Regtest);
    verify(&original).unwrap();
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let mut bytes = original.clone();
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(bitcoin::block::Header::SIZE..bytes.len());
            match rng.random_range(0..4) {
                0 => drop(bytes.remove(index)),
                1 => bytes.insert(index, rng.random()),
                // The prefixes of long lengths.
                2 => bytes[index] = rng.random_range(0xfd..=0xff),
                _ => bytes[index] = rng.random(),
            }
        }
        assert_eq!(verify(&bytes).is_ok(), bytes == original);
    }
}

//! The mempool policy, with the cases of Bitcoin Core's policy documents.

use bitcoin::{FeeRate, OutPoint, ScriptBuf, Transaction, Witness, transaction::Version};

use super::MempoolPolicy::{self, Core29, Core31};
use super::tests::{build_output, build_spend, get_first_outpoint, submit_transaction};
use super::{Behavior, ExceededLimit, Ledger, PackageReplacementError, Rejection};

pub(super) const COIN_SAT: u64 = 100_000_000;
const PADDING_SAT: u64 = 330;

pub(super) fn create_coins(policy: MempoolPolicy, count: usize) -> (Ledger, Vec<OutPoint>) {
    let ledger = Ledger::new_deterministic();
    ledger.set_policy(policy);
    let outpoints = ledger.fund(&vec![build_output(COIN_SAT); count]).unwrap();
    ledger.mine(1);
    (ledger, outpoints)
}

/// Spends `outpoints`, which are worth `value_sat`, and adds `padding_count` outputs of 43 vB.
pub(super) fn build_transaction(
    outpoints: &[OutPoint],
    value_sat: u64,
    fee_sat: u64,
    padding_count: usize,
) -> Transaction {
    let mut transaction = build_spend(
        outpoints[0],
        value_sat - fee_sat - PADDING_SAT * padding_count as u64,
    );
    transaction.input = outpoints
        .iter()
        .flat_map(|outpoint| build_spend(*outpoint, 0).input)
        .collect();
    transaction
        .output
        .extend(vec![build_output(PADDING_SAT); padding_count]);
    transaction
}

pub(super) fn build_child(
    parent: &Transaction,
    vout: u32,
    fee_sat: u64,
    padding_count: usize,
) -> Transaction {
    let outpoint = OutPoint::new(parent.compute_txid(), vout);
    build_transaction(
        &[outpoint],
        parent.output[vout as usize].value.to_sat(),
        fee_sat,
        padding_count,
    )
}

/// Submits a chain of `count` transactions from output 0 of `parent`, and returns the last.
pub(super) fn submit_chain(ledger: &Ledger, parent: &Transaction, count: usize) -> Transaction {
    (0..count).fold(parent.clone(), |parent, _| {
        let child = build_child(&parent, 0, 100, 0);
        submit_transaction(ledger, &child).unwrap();
        child
    })
}

/// Submits a transaction with three large outputs.
pub(super) fn submit_parent(ledger: &Ledger, outpoint: OutPoint) -> Transaction {
    let mut parent = build_spend(outpoint, 0);
    parent.output = vec![build_output(COIN_SAT / 3 - 100); 3];
    submit_transaction(ledger, &parent).unwrap();
    parent
}

#[test]
fn the_carve_out_admits_one_small_child_and_its_replacement_but_not_in_a_package() {
    let (ledger, coins) = create_coins(Core29, 1);
    let parent = submit_parent(&ledger, coins[0]);
    let last = submit_chain(&ledger, &parent, 24);
    let exceeded = Err(Rejection::ChainLimit(ExceededLimit::DescendantCount(
        parent.compute_txid(),
    )));
    assert_eq!(
        submit_transaction(&ledger, &build_child(&last, 0, 100, 0)),
        exceeded
    );
    assert_eq!(
        submit_transaction(&ledger, &build_child(&parent, 1, 20_000, 231)),
        exceeded
    );
    let child = build_child(&parent, 1, 1_000, 0);
    assert_eq!(ledger.submit(&[parent.clone(), child.clone()]), exceeded);
    submit_transaction(&ledger, &child).unwrap();
    assert_eq!(
        submit_transaction(&ledger, &build_child(&parent, 2, 1_000, 0)),
        exceeded
    );
    submit_transaction(&ledger, &build_child(&parent, 1, 2_000, 0)).unwrap();
    assert_eq!(ledger.get_mempool_size(), 26);
}

#[test]
fn sizes_and_ancestors_are_limited() {
    let (ledger, coins) = create_coins(Core29, 3);
    let parent = submit_parent(&ledger, coins[0]);
    let large = build_child(&parent, 0, 100_000, 2_300);
    submit_transaction(&ledger, &large).unwrap();
    assert_eq!(
        submit_transaction(&ledger, &build_child(&large, 0, 3_000, 50)),
        Err(Rejection::ChainLimit(ExceededLimit::DescendantSize(
            parent.compute_txid()
        )))
    );
    let ends = [1, 2].map(|index| submit_chain(&ledger, &submit_parent(&ledger, coins[index]), 12));
    let merge = build_transaction(&ends.each_ref().map(get_first_outpoint), 1_000_000, 0, 0);
    assert_eq!(
        submit_transaction(&ledger, &merge),
        Err(Rejection::ChainLimit(ExceededLimit::AncestorCount))
    );
}

#[test]
fn a_replacement_needs_a_higher_feerate_few_evictions_and_no_new_unconfirmed_parent() {
    let (ledger, coins) = create_coins(Core29, 7);
    submit_transaction(&ledger, &build_transaction(&coins[..1], COIN_SAT, 5_000, 0)).unwrap();
    let larger = build_transaction(&coins[..1], COIN_SAT, 10_000, 10);
    let result = submit_transaction(&ledger, &larger);
    assert!(matches!(
        result,
        Err(Rejection::ReplacementFeeTooLow { .. })
    ));

    let parent = submit_parent(&ledger, coins[1]);
    let dependent = build_transaction(&[coins[0], get_first_outpoint(&parent)], COIN_SAT, 0, 0);
    assert_eq!(
        submit_transaction(&ledger, &dependent),
        Err(Rejection::NewUnconfirmedInput(parent.compute_txid()))
    );

    for coin in &coins[2..] {
        submit_chain(&ledger, &submit_parent(&ledger, *coin), 24);
    }
    let build_sweep = |coins: &[OutPoint]| build_transaction(coins, COIN_SAT, 0, 0);
    let result = submit_transaction(&ledger, &build_sweep(&coins[2..]));
    assert_eq!(result, Err(Rejection::TooManyReplacements(125)));
    submit_transaction(&ledger, &build_sweep(&coins[3..])).unwrap();
}

#[test]
fn a_package_replaces_only_a_cluster_of_two_with_a_lower_feerate() {
    let (ledger, coins) = create_coins(Core29, 1);
    let submit_package = |fee_sat, padding_count| {
        let parent = build_transaction(&coins, COIN_SAT, 100, 0);
        let child = build_child(&parent, 0, fee_sat, padding_count);
        ledger.submit(&[parent, child])
    };
    let original = submit_parent(&ledger, coins[0]);
    let child = build_child(&original, 0, 10_000, 0);
    submit_transaction(&ledger, &child).unwrap();
    let grandchild = submit_chain(&ledger, &child, 1);
    let build_error = |error| Err(Rejection::PackageReplacement(error));
    assert_eq!(
        submit_package(10_000, 0),
        build_error(PackageReplacementError::Fee)
    );
    assert_eq!(
        submit_package(1_000_000, 0),
        build_error(PackageReplacementError::ConflictTopology(
            original.compute_txid()
        ))
    );
    ledger.evict_transaction(grandchild.compute_txid());
    assert_eq!(
        submit_package(20_000, 100),
        build_error(PackageReplacementError::FeerateDiagram)
    );
    submit_package(20_000, 0).unwrap();
    assert_eq!(ledger.get_transaction(original.compute_txid()), None);
}

#[test]
fn no_child_pays_for_a_parent_below_the_relay_feerate_unless_both_have_version_3() {
    let (ledger, coins) = create_coins(Core29, 1);
    let submit_package = |parent_version, child_version| {
        let mut parent = build_transaction(&coins, COIN_SAT, 0, 0);
        parent.version = Version(parent_version);
        let mut child = build_child(&parent, 0, 10_000, 0);
        child.version = Version(child_version);
        ledger.submit(&[parent, child])
    };
    assert!(matches!(
        submit_package(2, 2),
        Err(Rejection::RelayFeeTooLow { .. })
    ));
    assert_eq!(submit_package(3, 2), Err(Rejection::Truc));
    submit_package(3, 3).unwrap();
}

#[test]
fn nonstandard_transactions_are_mined_but_not_relayed() {
    let (ledger, coins) = create_coins(Core31, 1);
    let mut bare = build_transaction(&coins, COIN_SAT, 1_000, 1);
    bare.output[0].script_pubkey = ScriptBuf::from_bytes(vec![0x51]);
    // OP_DROP OP_TRUE
    let script = ScriptBuf::from_bytes(vec![0x75, 0x51]);
    bare.output[1] = bitcoin::TxOut {
        script_pubkey: script.to_p2wsh(),
        ..build_output(1_000)
    };
    assert_eq!(
        submit_transaction(&ledger, &bare),
        Err(Rejection::Malformed("scriptpubkey"))
    );
    ledger
        .mine_transactions(std::slice::from_ref(&bare))
        .unwrap();
    let submit_witness = |item_size| {
        let mut spend = build_child(&bare, 1, 500, 0);
        spend.input[0].witness = Witness::from_slice(&[vec![1; item_size], script.to_bytes()]);
        submit_transaction(&ledger, &spend)
    };
    assert_eq!(
        submit_witness(81),
        Err(Rejection::Malformed("bad-witness-nonstandard"))
    );
    submit_witness(80).unwrap();
}

#[test]
fn blocks_are_filled_by_package_feerate() {
    check_block_selection(Core29);
    check_block_selection(Core31);
}

fn check_block_selection(policy: MempoolPolicy) {
    let (ledger, coins) = create_coins(policy, 12);
    // Ten of these 99 kvB transactions fit in a block, and the first two pay the least.
    let transactions = Vec::from_iter((1..).zip(&coins).map(|(rank, coin)| {
        let transaction = build_transaction(&[*coin], COIN_SAT, 100_000 * rank, 2_300);
        submit_transaction(&ledger, &transaction).unwrap();
        transaction
    }));
    submit_transaction(&ledger, &build_child(&transactions[0], 0, 5_000_000, 0)).unwrap();
    let list_unconfirmed = || {
        let is_unconfirmed =
            |index: &usize| ledger.get_spend(&coins[*index]).unwrap().height.is_none();
        Vec::from_iter((0..coins.len()).filter(is_unconfirmed))
    };
    ledger.mine(1);
    assert_eq!(list_unconfirmed(), [1, 2]);
    ledger.set_behavior(Behavior {
        mining_sat_per_vb: 3,
        ..Behavior::default()
    });
    ledger.mine(1);
    assert_eq!(list_unconfirmed(), [1]);
}

#[test]
fn deterministic_ledgers_give_equal_responses() {
    let run_calls = || {
        let (ledger, _) = create_coins(Core31, 100);
        ledger.set_min_feerate(FeeRate::from_sat_per_kwu(500));
        let descriptor = format!("raw({})", build_output(0).script_pubkey.to_hex_string());
        let request =
            serde_json::json!({"method": "scantxoutset", "params": ["start", [descriptor]]});
        String::from_utf8(
            ledger
                .handle_request(request.to_string().as_bytes())
                .unwrap(),
        )
        .unwrap()
    };
    assert!(run_calls().contains("bestblock"));
    assert_eq!(run_calls(), run_calls());
}

#[test]
fn one_block_takes_2000_packages_that_waited_for_144_blocks() {
    let (ledger, coins) = create_coins(Core31, 2_000);
    ledger.set_min_feerate(FeeRate::from_sat_per_vb_u32(5));
    for coin in &coins {
        let parent = build_transaction(&[*coin], COIN_SAT, 300, 3);
        ledger
            .submit(&[parent.clone(), build_child(&parent, 0, 2_000, 0)])
            .unwrap();
    }
    ledger.set_min_feerate(FeeRate::from_sat_per_vb_u32(10));
    ledger.mine(144);
    assert_eq!(ledger.get_mempool_size(), 4_000);
    ledger.set_min_feerate(FeeRate::from_sat_per_vb_u32(5));
    ledger.mine(1);
    assert_eq!(ledger.get_mempool_size(), 0);
}

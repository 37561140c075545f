//! Zero-fee version 3 transactions with a pay-to-anchor output, under both policies.

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxOut, Witness, transaction::Version};

use super::policy_tests::{COIN_SAT, build_child, build_transaction, create_coins};
use super::tests::{build_output, submit_transaction};
use super::{Ledger, MempoolPolicy, PackageReplacementError, Rejection};

fn run_with_each_policy(test: impl Fn(&Ledger, &[OutPoint])) {
    for policy in [MempoolPolicy::Core29, MempoolPolicy::Core31] {
        let (ledger, coins) = create_coins(policy, 3);
        test(&ledger, &coins);
    }
}

fn set_truc_version(transaction: Transaction) -> Transaction {
    Transaction {
        version: Version(3),
        ..transaction
    }
}

/// Builds a transaction without a fee whose output 1 is the anchor.
fn build_parent(coin: OutPoint, anchor_sat: u64) -> Transaction {
    let mut parent = build_transaction(&[coin], COIN_SAT - anchor_sat, 0, 0);
    parent.output.push(TxOut {
        script_pubkey: ScriptBuf::new_p2a(),
        ..build_output(anchor_sat)
    });
    set_truc_version(parent)
}

fn build_anchor_spend(
    parent: &Transaction,
    coin: OutPoint,
    fee_sat: u64,
    padding_count: usize,
) -> Transaction {
    let outpoints = [OutPoint::new(parent.compute_txid(), 1), coin];
    let value_sat = COIN_SAT + parent.output[1].value.to_sat();
    let mut child = build_transaction(&outpoints, value_sat, fee_sat, padding_count);
    child.input[0].witness.clear();
    set_truc_version(child)
}

fn submit_with_child(
    ledger: &Ledger,
    parent: &Transaction,
    coin: OutPoint,
    fee_sat: u64,
) -> Result<(), Rejection> {
    ledger.submit(&[parent.clone(), build_anchor_spend(parent, coin, fee_sat, 0)])
}

#[test]
fn a_zero_fee_parent_is_relayed_and_mined_only_with_a_child() {
    run_with_each_policy(|ledger, coins| {
        let parent = build_parent(coins[0], 0);
        let result = submit_transaction(ledger, &parent);
        assert!(matches!(result, Err(Rejection::RelayFeeTooLow { .. })));
        submit_with_child(ledger, &parent, coins[1], 1_000).unwrap();
        // A conflict on the child's other input leaves the parent alone in the mempool.
        submit_transaction(ledger, &build_transaction(&coins[1..2], COIN_SAT, 5_000, 0)).unwrap();
        ledger.mine(1);
        assert_eq!(ledger.get_spend(&coins[0]).unwrap().height, None);
        submit_with_child(ledger, &parent, coins[2], 1_000).unwrap();
        let height = ledger.mine(1);
        assert_eq!(ledger.get_spend(&coins[0]).unwrap().height, Some(height));
    });
}

#[test]
fn dust_is_one_output_of_a_zero_fee_parent_whose_child_spends_it() {
    run_with_each_policy(|ledger, coins| {
        let parent = build_parent(coins[0], 239);
        let (mut with_fee, mut with_more_dust) = (parent.clone(), parent.clone());
        with_fee.output[0] = build_output(COIN_SAT - 240);
        with_more_dust.output.push(build_output(0));
        for parent in [with_fee, with_more_dust] {
            let result = submit_with_child(ledger, &parent, coins[1], 1_000);
            assert_eq!(result, Err(Rejection::Malformed("dust")));
        }
        let submit_other_spend = |parent: &Transaction| {
            ledger.submit(&[
                parent.clone(),
                set_truc_version(build_child(parent, 0, 9_000, 0)),
            ])
        };
        let expected = Err(Rejection::UnspentDust(OutPoint::new(
            parent.compute_txid(),
            1,
        )));
        assert_eq!(submit_other_spend(&parent), expected);
        submit_with_child(ledger, &parent, coins[1], 1_000).unwrap();
        assert_eq!(submit_other_spend(&parent), expected);
        submit_other_spend(&build_parent(coins[2], 240)).unwrap();
    });
}

#[test]
fn an_anchor_spend_is_small_has_version_3_no_witness_and_no_child() {
    run_with_each_policy(|ledger, coins| {
        let parent = build_parent(coins[0], 0);
        let submit_child = |child: &Transaction| ledger.submit(&[parent.clone(), child.clone()]);
        let [child, large] =
            [20, 21].map(|count| build_anchor_spend(&parent, coins[1], 2_000, count));
        assert!(child.vsize() <= 1_000 && large.vsize() > 1_000);
        assert_eq!(submit_child(&large), Err(Rejection::Truc));
        let mut invalid = Transaction {
            version: Version::TWO,
            ..child.clone()
        };
        assert_eq!(submit_child(&invalid), Err(Rejection::Truc));
        invalid.input[0].witness = Witness::from_slice(&[[1]]);
        let result = submit_child(&set_truc_version(invalid));
        assert_eq!(result, Err(Rejection::Malformed("bad-witness-nonstandard")));
        submit_child(&child).unwrap();
        let grandchild = set_truc_version(build_child(&child, 0, 1_000, 0));
        assert_eq!(
            submit_transaction(ledger, &grandchild),
            Err(Rejection::Truc)
        );
    });
}

#[test]
fn a_child_that_pays_for_its_sibling_evicts_it() {
    run_with_each_policy(|ledger, coins| {
        let parent = build_parent(coins[0], 240);
        let sibling = set_truc_version(build_child(&parent, 0, 1_000, 0));
        ledger.submit(&[parent.clone(), sibling.clone()]).unwrap();
        let result = submit_with_child(ledger, &parent, coins[1], 1_000);
        assert!(matches!(
            result,
            Err(Rejection::ReplacementFeeTooLow { .. })
        ));
        submit_with_child(ledger, &parent, coins[1], 2_000).unwrap();
        assert_eq!(ledger.get_transaction(sibling.compute_txid()), None);
        assert_eq!(ledger.get_mempool_size(), 2);
    });
}

#[test]
fn a_zero_fee_package_replaces_another_whose_child_it_outbids() {
    run_with_each_policy(|ledger, coins| {
        submit_with_child(ledger, &build_parent(coins[0], 0), coins[1], 5_000).unwrap();
        let parent = build_parent(coins[0], 1);
        assert_eq!(
            submit_with_child(ledger, &parent, coins[2], 5_000),
            Err(Rejection::PackageReplacement(PackageReplacementError::Fee))
        );
        submit_with_child(ledger, &parent, coins[2], 5_300).unwrap();
        assert_eq!(ledger.get_spend(&coins[0]).unwrap().transaction, parent);
        assert_eq!(ledger.get_spend(&coins[1]), None);
    });
}

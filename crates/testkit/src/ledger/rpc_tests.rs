//! The product's client against bitcoind's options, versions and less common replies.

use bitcoin::{FeeRate, OutPoint};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, LedgerView, RpcClient, error_code};

use super::tests::{build_spend, create_funded_ledger, get_first_outpoint};
use super::{
    Behavior, Ledger, LedgerServer, MempoolPolicy, PrivateBroadcast, ServerOptions,
    TransactionIndex,
};

async fn start_ledger(behavior: Behavior) -> (LedgerServer, RpcClient, Ledger, OutPoint) {
    let (ledger, outpoint) = create_funded_ledger();
    ledger.set_behavior(behavior);
    let server = LedgerServer::start(ledger.clone(), ServerOptions::default())
        .await
        .unwrap();
    let rpc = RpcClient::new(server.get_rpc_config()).unwrap();
    (server, rpc, ledger, outpoint)
}

#[tokio::test]
async fn a_confirmed_spend_in_the_spender_index_is_no_mempool_spender() {
    for index in [TransactionIndex::Synced, TransactionIndex::Incomplete] {
        let behavior = Behavior {
            spender_index: Some(index),
            ..Behavior::default()
        };
        let (_server, rpc, ledger, outpoint) = start_ledger(behavior).await;
        let parent = build_spend(outpoint, 99_000);
        let outpoints = [outpoint, get_first_outpoint(&parent)];
        ledger.mine_transactions(&[parent]).unwrap();
        let child = build_spend(outpoints[1], 98_000);
        rpc.send_transaction(&child).await.unwrap();
        let spenders = rpc.get_mempool_spenders(&outpoints).await.unwrap();
        assert_eq!(spenders, [None, Some(child.compute_txid())]);
    }
}

#[tokio::test]
async fn a_broadcast_reaches_the_mempool_despite_private_broadcast() {
    for private_broadcast in [PrivateBroadcast::Enabled, PrivateBroadcast::Unreachable] {
        let behavior = Behavior {
            private_broadcast,
            ..Behavior::default()
        };
        let (_server, rpc, ledger, outpoint) = start_ledger(behavior).await;
        let parent = build_spend(outpoint, 99_000);
        let child = build_spend(get_first_outpoint(&parent), 98_000);
        let error = rpc.send_transaction(&child).await.unwrap_err();
        assert_eq!(error.get_code(), Some(error_code::MISSING_INPUTS));
        rpc.send_transaction(&parent).await.unwrap();
        rpc.send_transaction(&child).await.unwrap();
        assert_eq!(ledger.get_mempool_size(), 2);
        let error = rpc
            .send_transaction(&build_spend(outpoint, 99_500))
            .await
            .unwrap_err();
        assert_eq!(error.get_code(), Some(error_code::REJECTED));
        ledger.mine(1);
        rpc.send_transaction(&child).await.unwrap();
    }
}

#[tokio::test]
async fn the_broadcast_of_a_confirmed_transaction_succeeds_after_its_outputs_are_spent() {
    let (_server, rpc, ledger, outpoint) = start_ledger(Behavior::default()).await;
    let parent = build_spend(outpoint, 99_000);
    let child = build_spend(get_first_outpoint(&parent), 98_000);
    ledger.mine_transactions(&[parent.clone(), child]).unwrap();
    rpc.send_transaction(&parent).await.unwrap();
    let error = rpc
        .send_transaction(&build_spend(outpoint, 90_000))
        .await
        .unwrap_err();
    assert_eq!(error.get_code(), Some(error_code::MISSING_INPUTS));
}

#[tokio::test]
async fn a_package_succeeds_if_its_parent_or_both_transactions_are_confirmed() {
    let (_server, rpc, ledger, outpoint) = start_ledger(Behavior::default()).await;
    let parent = build_spend(outpoint, 99_000);
    let [child, conflict] =
        [98_000, 98_500].map(|value_sat| build_spend(get_first_outpoint(&parent), value_sat));
    ledger
        .mine_transactions(std::slice::from_ref(&parent))
        .unwrap();
    for _ in 0..2 {
        rpc.submit_package(&[&parent, &child]).await.unwrap();
        rpc.submit_package(&[&parent, &conflict]).await.unwrap_err();
        ledger.mine(1);
    }
}

/// Core 29 reports no result for the transactions of such a package.
#[tokio::test]
async fn a_package_that_is_rejected_before_validation_fails() {
    for policy in [MempoolPolicy::Core29, MempoolPolicy::Core31] {
        let (_server, rpc, ledger, outpoint) = start_ledger(Behavior::default()).await;
        ledger.set_policy(policy);
        let parent = build_spend(outpoint, 99_000);
        let mut child = build_spend(get_first_outpoint(&parent), 98_000);
        child.input.extend(parent.input.clone());
        let error = rpc.submit_package(&[&parent, &child]).await.unwrap_err();
        assert!(error.to_string().contains("conflict-in-package"), "{error}");
    }
}

#[tokio::test]
async fn a_transaction_of_a_stale_block_is_unconfirmed() {
    let (_server, rpc, ledger, outpoint) = start_ledger(Behavior::default()).await;
    let spend = build_spend(outpoint, 99_000);
    let txids = [spend.compute_txid()];
    let height = ledger.mine_transactions(&[spend]).unwrap();
    assert_eq!(
        rpc.get_confirmation_heights(&txids).await.unwrap(),
        [(txids[0], height)].into()
    );
    assert!(ledger.invalidate_block(ledger.get_block_hash(height).unwrap()));
    ledger
        .mine_transactions(&[build_spend(outpoint, 98_000)])
        .unwrap();
    assert_eq!(
        rpc.get_confirmation_heights(&txids).await.unwrap(),
        [].into()
    );
}

#[tokio::test]
async fn no_estimate_is_below_the_relay_feerate_of_core_29() {
    let (_server, rpc, ledger, _) = start_ledger(Behavior::default()).await;
    ledger.set_min_feerate(FeeRate::from_sat_per_kwu(25));
    assert_eq!(
        rpc.estimate_feerate(1).await.unwrap(),
        FeeRate::BROADCAST_MIN
    );
}

#[tokio::test]
async fn core_28_is_refused_with_the_reason_until_it_is_upgraded() {
    let behavior = Behavior {
        version: Some(280_100),
        ..Behavior::default()
    };
    let (_server, rpc, ledger, _) = start_ledger(behavior).await;
    ledger.set_policy(MempoolPolicy::Core29);
    let chain_tracker = ChainTracker::start(rpc, ChainTrackerConfig::default());
    let error = chain_tracker
        .wait_for_progress(|_| true)
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("Core 28.1") && error.contains("ephemeral dust"),
        "{error}"
    );
    assert_eq!(chain_tracker.get_height(), None);
    ledger.set_behavior(Behavior::default());
    chain_tracker.wait_until_synced().await;
    assert_eq!(chain_tracker.get_height(), Some(ledger.get_height()));
}

#[tokio::test]
async fn the_estimate_falls_with_its_target_and_follows_a_lasting_rise() {
    let behavior = Behavior {
        mining_sat_per_vb: 20,
        ..Behavior::default()
    };
    let (_server, rpc, ledger, _) = start_ledger(behavior).await;
    for (block_count, expected) in [(0, [20, 17, 11, 5]), (16, [20, 20, 20, 8]), (48, [20; 4])] {
        ledger.mine(block_count);
        for (target_blocks, sat_per_vb) in [1, 4, 16, 64].into_iter().zip(expected) {
            let feerate = rpc.estimate_feerate(target_blocks).await.unwrap();
            assert_eq!(feerate, FeeRate::from_sat_per_vb_u32(sat_per_vb));
        }
    }
}

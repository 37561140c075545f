//! The chain chain tracker against a ledger that fails, on a paused clock.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bitcoin::{
    Amount, BlockHash, Network, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness,
    absolute, constants::ChainHash, hashes::Hash, transaction,
};
use futures::future::BoxFuture;
use lnquorum_ledger::{
    ChainTracker, ChainTrackerConfig, LedgerView, RpcClient, RpcError, RpcTransport, SearchStage,
    SyncError,
};
use lnquorum_testkit::ledger::{Behavior, Ledger, TransactionIndex};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// Longer than any retry delay and than `max_staleness`.
const SETTLING_TIME: Duration = Duration::from_secs(120);
const OP_TRUE: [u8; 1] = [0x51];

struct TestLedger {
    ledger: Ledger,
    block_read_count: AtomicU32,
    unreadable_block: Mutex<Option<BlockHash>>,
    /// Every read of a block whose index is a multiple of this fails, unless it is 0.
    failure_period: AtomicU32,
}

impl std::fmt::Debug for TestLedger {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TestLedger")
    }
}

impl RpcTransport for TestLedger {
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(async move {
            let text = String::from_utf8_lossy(&request);
            if text.contains("\"getblock\"") {
                let read_index = self.block_read_count.fetch_add(1, Ordering::Relaxed);
                if read_index.checked_rem(self.failure_period.load(Ordering::Relaxed)) == Some(0) {
                    return Err(RpcError::Unreachable("the connection was reset".into()));
                }
                if (self.unreadable_block.lock())
                    .is_some_and(|hash| text.contains(&hash.to_string()))
                {
                    return Ok(
                        br#"{"error": {"code": -1, "message": "Block not found on disk"}}"#.into(),
                    );
                }
            }
            let response = self.ledger.serve_request(&request).await.unwrap();
            // The chain can advance between a scan and its response.
            sleep(Duration::from_millis(if text.contains("scantxoutset") {
                10_000
            } else {
                10
            }))
            .await;
            Ok(response)
        })
    }
}

impl TestLedger {
    fn create() -> Arc<Self> {
        Arc::new(Self {
            ledger: Ledger::new_deterministic(),
            block_read_count: AtomicU32::new(0),
            unreadable_block: Mutex::default(),
            failure_period: AtomicU32::new(0),
        })
    }

    fn start_chain_tracker(
        self: &Arc<Self>,
        config: ChainTrackerConfig,
        outpoints: &[OutPoint],
    ) -> ChainTracker {
        let chain_tracker = ChainTracker::start(RpcClient::with_transport(self.clone()), config);
        outpoints
            .iter()
            .for_each(|outpoint| chain_tracker.watch_outpoint(*outpoint));
        chain_tracker
    }

    fn confirm_output(&self) -> OutPoint {
        let outpoint = self.ledger.fund(&[build_output()]).unwrap()[0];
        self.ledger.mine(1);
        outpoint
    }

    /// Confirms a spend of `outpoint` whose output is to no tracked script.
    fn confirm_spend(&self, outpoint: OutPoint) -> Transaction {
        let output = TxOut {
            value: Amount::from_sat(90_000),
            script_pubkey: ScriptBuf::new().to_p2wsh(),
        };
        self.confirm_spend_to(outpoint, output)
    }

    fn confirm_spend_to(&self, outpoint: OutPoint, output: TxOut) -> Transaction {
        let spend = build_spend(outpoint, output);
        self.ledger
            .mine_transactions(std::slice::from_ref(&spend))
            .unwrap();
        spend
    }

    /// Returns an outpoint and its spend, which has `depth` confirmations.
    fn confirm_old_spend(&self, depth: u32) -> (OutPoint, Transaction) {
        let outpoint = self.confirm_output();
        let spend = self.confirm_spend(outpoint);
        self.ledger.mine(depth - 1);
        (outpoint, spend)
    }

    fn take_block_read_count(&self) -> u32 {
        self.block_read_count.swap(0, Ordering::Relaxed)
    }
}

fn build_spend(outpoint: OutPoint, output: TxOut) -> Transaction {
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            previous_output: outpoint,
            witness: Witness::from_slice(&[OP_TRUE]),
            ..TxIn::default()
        }],
        output: vec![output],
    }
}

fn build_output() -> TxOut {
    TxOut {
        value: Amount::from_sat(100_000),
        script_pubkey: ScriptBuf::from(OP_TRUE.to_vec()).to_p2wsh(),
    }
}

fn build_stored_config(directory: &Path) -> ChainTrackerConfig {
    ChainTrackerConfig::default().with_data_directory(directory)
}

async fn wait_until_synced(chain_tracker: &ChainTracker) {
    timeout(10 * SETTLING_TIME, chain_tracker.wait_until_synced())
        .await
        .unwrap();
}

#[track_caller]
fn assert_spend(chain_tracker: &ChainTracker, outpoint: OutPoint, expected: &Transaction) {
    assert_eq!(
        *chain_tracker
            .get_spend(&outpoint)
            .into_found()
            .unwrap()
            .transaction,
        *expected
    );
    assert!(chain_tracker.is_history_known(&outpoint));
}

#[tokio::test(start_paused = true)]
async fn failed_lookup_is_no_fact_and_leaves_the_view_fresh() {
    let test = TestLedger::create();
    let (spent_outpoint, spend) = test.confirm_old_spend(1);
    let unspent_outpoint = test.confirm_output();
    let height = test.ledger.mine(1);
    let methods = ["gettxout", "getrawtransaction", "getblock"];
    test.ledger.set_behavior(
        methods
            .into_iter()
            .fold(Behavior::default(), |behavior, method| {
                behavior.with_error(method, -32603, "Internal error")
            }),
    );
    let outpoints = [spent_outpoint, unspent_outpoint];
    let chain_tracker = test.start_chain_tracker(ChainTrackerConfig::default(), &outpoints);
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_height(), Some(height));
    for outpoint in &outpoints {
        assert_eq!(
            chain_tracker.get_search_stage(outpoint),
            Some(SearchStage::Failed)
        );
        assert!(!chain_tracker.is_history_known(outpoint));
        assert_eq!(
            chain_tracker.get_unspent_output(outpoint).into_found(),
            None
        );
    }
    test.ledger.set_behavior(Behavior::default());
    wait_until_synced(&chain_tracker).await;
    assert_spend(&chain_tracker, spent_outpoint, &spend);
    assert_eq!(
        chain_tracker
            .get_unspent_output(&unspent_outpoint)
            .into_found()
            .unwrap()
            .depth,
        2
    );
}

#[tokio::test(start_paused = true)]
async fn completed_transaction_index_ends_the_search_for_an_unconfirmed_outpoint() {
    let test = TestLedger::create();
    test.ledger.mine(20_000);
    let outpoint = OutPoint::new(Txid::hash(b"never broadcast"), 0);
    test.ledger.set_behavior(Behavior {
        transaction_index: TransactionIndex::Incomplete,
        ..Behavior::default()
    });
    let chain_tracker = test.start_chain_tracker(ChainTrackerConfig::default(), &[outpoint]);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(
        chain_tracker.get_search_stage(&outpoint),
        Some(SearchStage::Absent)
    );
    test.take_block_read_count();
    test.ledger.set_behavior(Behavior::default());
    wait_until_synced(&chain_tracker).await;
    sleep(SETTLING_TIME).await;
    assert!(test.take_block_read_count() < 500);
    assert!(chain_tracker.is_history_known(&outpoint));
}

#[tokio::test(start_paused = true)]
async fn unreadable_block_delays_only_the_searches_that_need_it() {
    let test = TestLedger::create();
    let (old_outpoint, old_spend) = test.confirm_old_spend(100);
    let rpc = RpcClient::with_transport(test.clone());
    *test.unreadable_block.lock() = Some(rpc.get_tip().await.unwrap().hash);
    let (outpoint, spend) = test.confirm_old_spend(500);
    let chain_tracker =
        test.start_chain_tracker(ChainTrackerConfig::default(), &[old_outpoint, outpoint]);
    sleep(SETTLING_TIME).await;
    assert_spend(&chain_tracker, outpoint, &spend);
    assert!(!chain_tracker.is_history_known(&old_outpoint));
    *test.unreadable_block.lock() = None;
    wait_until_synced(&chain_tracker).await;
    assert_spend(&chain_tracker, old_outpoint, &old_spend);
}

#[tokio::test(start_paused = true)]
async fn search_that_makes_progress_does_not_back_off() {
    let test = TestLedger::create();
    let (outpoint, spend) = test.confirm_old_spend(200);
    test.failure_period.store(3, Ordering::Relaxed);
    let chain_tracker = test.start_chain_tracker(ChainTrackerConfig::default(), &[outpoint]);
    sleep(SETTLING_TIME).await;
    assert_spend(&chain_tracker, outpoint, &spend);
}

#[tokio::test(start_paused = true)]
async fn pruned_ledger_serves_the_searches_whose_spend_it_has() {
    let test = TestLedger::create();
    let outpoint = test.confirm_output();
    let (old_outpoint, _) = test.confirm_old_spend(100);
    let prune_height = Some(test.ledger.get_height());
    let spend = test.confirm_spend(outpoint);
    test.ledger.mine(500);
    test.ledger.set_behavior(Behavior {
        prune_height,
        transaction_index: TransactionIndex::Disabled,
        ..Behavior::default()
    });
    let chain_tracker =
        test.start_chain_tracker(ChainTrackerConfig::default(), &[old_outpoint, outpoint]);
    sleep(SETTLING_TIME).await;
    assert_spend(&chain_tracker, outpoint, &spend);
    assert!(!chain_tracker.is_history_known(&old_outpoint));
    assert!(matches!(
        chain_tracker.get_progress().search_error,
        Some(SyncError::Pruned { .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn ledger_with_another_genesis_block_is_refused() {
    let test = TestLedger::create();
    let outpoint = test.confirm_output();
    // bitcoind's name for the network matches, so only the genesis block differs.
    test.ledger.set_behavior(Behavior {
        chain: Some("main".into()),
        ..Behavior::default()
    });
    let config = ChainTrackerConfig {
        chain_hash: Some(ChainHash::using_genesis_block_const(Network::Bitcoin).to_bytes()),
        ..ChainTrackerConfig::default()
    };
    let chain_tracker = test.start_chain_tracker(config, &[outpoint]);
    let result = chain_tracker.wait_for_progress(|_| true).await;
    assert!(matches!(result, Err(SyncError::WrongGenesisBlock { .. })));
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_height(), None);
    assert!(!chain_tracker.is_history_known(&outpoint));
}

#[tokio::test(start_paused = true)]
async fn wallet_scan_takes_the_blocks_that_arrive_during_it() {
    let test = TestLedger::create();
    let (spent_outpoint, kept_outpoint) = (test.confirm_output(), test.confirm_output());
    let script = build_output().script_pubkey;
    let config = ChainTrackerConfig {
        wallet_scripts: vec![script.clone()],
        ..ChainTrackerConfig::default()
    };
    let chain_tracker = test.start_chain_tracker(config, &[]);
    sleep(Duration::from_secs(5)).await;
    assert!(chain_tracker.get_height().is_some() && !chain_tracker.is_balance_known());
    test.confirm_spend(spent_outpoint);
    let new_outpoint = test.confirm_output();
    wait_until_synced(&chain_tracker).await;
    assert_eq!(
        chain_tracker
            .get_unspent_output(&spent_outpoint)
            .into_found(),
        None
    );
    assert_eq!(
        chain_tracker
            .get_unspent_output(&kept_outpoint)
            .into_found()
            .unwrap()
            .depth,
        3
    );
    assert_eq!(
        chain_tracker
            .get_unspent_output(&new_outpoint)
            .into_found()
            .unwrap()
            .depth,
        1
    );
}

#[tokio::test(start_paused = true)]
async fn coinbase_output_is_hidden_until_it_is_mature() {
    let test = TestLedger::create();
    let rpc = RpcClient::with_transport(test.clone());
    let block = rpc
        .get_block(rpc.get_tip().await.unwrap().hash)
        .await
        .unwrap();
    let outpoint = OutPoint::new(block.txdata[0].compute_txid(), 0);
    test.ledger.mine(98);
    let chain_tracker = test.start_chain_tracker(ChainTrackerConfig::default(), &[outpoint]);
    wait_until_synced(&chain_tracker).await;
    assert_eq!(
        chain_tracker.get_unspent_output(&outpoint).into_found(),
        None
    );
    test.ledger.mine(1);
    wait_until_synced(&chain_tracker).await;
    assert_eq!(
        chain_tracker
            .get_unspent_output(&outpoint)
            .into_found()
            .unwrap()
            .depth,
        100
    );
}

#[tokio::test(start_paused = true)]
async fn concurrent_stores_of_a_new_index_all_succeed() {
    for _ in 0..8 {
        let (test, directory) = (TestLedger::create(), tempfile::tempdir().unwrap());
        let config = build_stored_config(&directory.path().join("data"));
        let chain_tracker = test.start_chain_tracker(config, &[]);
        let stores = (0..8).map(|_| chain_tracker.store_index());
        futures::future::try_join_all(stores).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn restart_resumes_a_rescan_and_repeats_no_finished_one() {
    let (test, directory) = (TestLedger::create(), tempfile::tempdir().unwrap());
    let (outpoint, spend) = test.confirm_old_spend(3000);
    let start_chain_tracker =
        || test.start_chain_tracker(build_stored_config(directory.path()), &[outpoint]);
    let chain_tracker = start_chain_tracker();
    let is_half_done = |progress: &lnquorum_ledger::SyncProgress| {
        (1000..1500).contains(&progress.remaining_block_count)
    };
    chain_tracker.wait_for_progress(is_half_done).await.unwrap();
    chain_tracker.store_index().await.unwrap();
    drop(chain_tracker);
    test.take_block_read_count();

    let chain_tracker = start_chain_tracker();
    wait_until_synced(&chain_tracker).await;
    assert_spend(&chain_tracker, outpoint, &spend);
    assert!(test.take_block_read_count() <= 1500);
    // This time the background task stores the index.
    sleep(SETTLING_TIME).await;
    drop(chain_tracker);

    test.ledger.mine(5);
    let chain_tracker = start_chain_tracker();
    wait_until_synced(&chain_tracker).await;
    assert_eq!(
        chain_tracker
            .get_spend(&outpoint)
            .into_found()
            .unwrap()
            .depth,
        3005
    );
    assert_eq!(test.take_block_read_count(), 5);
}

#[tokio::test(start_paused = true)]
async fn stored_index_follows_a_reorganization_and_is_rebuilt_if_damaged() {
    let (test, directory) = (TestLedger::create(), tempfile::tempdir().unwrap());
    let outpoint = test.confirm_output();
    let start_chain_tracker = async || {
        let chain_tracker =
            test.start_chain_tracker(build_stored_config(directory.path()), &[outpoint]);
        wait_until_synced(&chain_tracker).await;
        chain_tracker
    };
    let chain_tracker = start_chain_tracker().await;
    let spend = test.confirm_spend(outpoint);
    wait_until_synced(&chain_tracker).await;
    assert_spend(&chain_tracker, outpoint, &spend);
    sleep(SETTLING_TIME).await;
    let tip = chain_tracker.get_rpc().get_tip().await.unwrap();
    drop(chain_tracker);

    assert!(test.ledger.invalidate_block(tip.hash));
    let chain_tracker = start_chain_tracker().await;
    assert_eq!(chain_tracker.get_spend(&outpoint).into_found(), None);
    assert_eq!(
        chain_tracker
            .get_unspent_output(&outpoint)
            .into_found()
            .unwrap()
            .depth,
        1
    );
    sleep(SETTLING_TIME).await;
    drop(chain_tracker);

    test.ledger.mine(1);
    std::fs::write(directory.path().join("ledger-index.db"), [0xff; 8192]).unwrap();
    let chain_tracker = start_chain_tracker().await;
    assert_spend(&chain_tracker, outpoint, &spend);
    chain_tracker.store_index().await.unwrap();
}

/// A peer can name an output of another channel's commitment as its funding output.
#[tokio::test(start_paused = true)]
async fn unwatched_outpoint_stays_in_the_view_as_a_descendant_of_another() {
    let test = TestLedger::create();
    let (outpoint, spend) = test.confirm_old_spend(1);
    let descendant = OutPoint::new(spend.compute_txid(), 0);
    let chain_tracker =
        test.start_chain_tracker(ChainTrackerConfig::default(), &[outpoint, descendant]);
    wait_until_synced(&chain_tracker).await;
    chain_tracker.unwatch_outpoint(&descendant);
    assert_eq!(
        chain_tracker
            .get_unspent_output(&descendant)
            .into_found()
            .unwrap()
            .depth,
        1
    );
    chain_tracker.unwatch_outpoint(&outpoint);
    assert_eq!(
        chain_tracker.get_unspent_output(&descendant).into_found(),
        None
    );
}

#[tokio::test(start_paused = true)]
async fn wallet_is_found_in_the_blocks_if_its_scan_fails_or_hangs() {
    for behavior in [
        Behavior::default().with_error("scantxoutset", -8, "Scan already in progress"),
        Behavior::default().with_delay("scantxoutset", 3_000_000),
    ] {
        let test = TestLedger::create();
        let outpoint = test.confirm_output();
        let (spent_outpoint, _) = test.confirm_old_spend(300);
        test.ledger.set_behavior(behavior);
        let config = ChainTrackerConfig {
            wallet_scripts: vec![build_output().script_pubkey],
            ..ChainTrackerConfig::default()
        };
        let chain_tracker = test.start_chain_tracker(config, &[]);
        wait_until_synced(&chain_tracker).await;
        assert_eq!(
            chain_tracker
                .get_unspent_output(&outpoint)
                .into_found()
                .unwrap()
                .depth,
            302
        );
        assert_eq!(
            chain_tracker
                .get_unspent_output(&spent_outpoint)
                .into_found(),
            None
        );
    }
}

/// A lying voter can name any outpoint.
#[tokio::test(start_paused = true)]
async fn import_during_the_wallet_scan_adds_only_confirmed_unspent_outputs_of_the_wallet() {
    let test = TestLedger::create();
    let outpoint = test.confirm_output();
    let (spent_outpoint, spend) = test.confirm_old_spend(300);
    test.ledger.set_behavior(Behavior {
        prune_height: Some(test.ledger.mine(1)),
        ..Behavior::default().with_error("scantxoutset", -8, "Scan already in progress")
    });
    let script = build_output().script_pubkey;
    let config = ChainTrackerConfig {
        wallet_scripts: vec![script.clone()],
        ..ChainTrackerConfig::default()
    };
    let chain_tracker = test.start_chain_tracker(config, &[]);
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_balance_sat(&script), 0);
    let outpoints = [
        spent_outpoint,
        OutPoint::new(spend.compute_txid(), 0),
        OutPoint::new(outpoint.txid, u32::MAX),
        OutPoint::null(),
        test.ledger.fund(&[build_output()]).unwrap()[0],
        outpoint,
        outpoint,
    ];
    chain_tracker.import_wallet_outputs(&outpoints).await;
    let value = build_output().value;
    assert_eq!(
        chain_tracker.list_wallet_outputs(&script),
        [(outpoint, value)]
    );
    assert_eq!(chain_tracker.get_balance_sat(&script), value.to_sat());
    assert!(!chain_tracker.is_balance_known());

    test.confirm_spend(outpoint);
    sleep(SETTLING_TIME).await;
    assert_eq!(
        chain_tracker.get_unspent_output(&outpoint).into_found(),
        None
    );
}

/// Confirms a chain of five spends, and returns the six outpoints.
fn confirm_spend_chain(test: &TestLedger) -> Vec<OutPoint> {
    let mut outpoints = vec![test.confirm_output()];
    for index in 0..5 {
        let spend = test.confirm_spend_to(outpoints[index], build_output());
        outpoints.push(OutPoint::new(spend.compute_txid(), 0));
    }
    outpoints
}

#[tokio::test(start_paused = true)]
async fn descendant_that_becomes_a_funding_outpoint_gets_its_own_descendants() {
    for (level, delay_ms) in [1, 2]
        .into_iter()
        .flat_map(|level| (0..40).map(move |step| (level, 10 * step)))
    {
        let test = TestLedger::create();
        let outpoints = confirm_spend_chain(&test);
        let chain_tracker =
            test.start_chain_tracker(ChainTrackerConfig::default(), &outpoints[..1]);
        // The second outpoint is watched before, during or after the search for the first.
        sleep(Duration::from_millis(delay_ms)).await;
        let known_spend = chain_tracker.get_spend(&outpoints[level]).into_found();
        chain_tracker.watch_outpoint(outpoints[level]);
        assert_eq!(
            chain_tracker.get_spend(&outpoints[level]).into_found(),
            known_spend
        );
        test.ledger.mine(1);
        wait_until_synced(&chain_tracker).await;
        for outpoint in &outpoints[..=level + 2] {
            assert!(
                chain_tracker.get_spend(outpoint).is_found(),
                "level {level}, delay {delay_ms} ms"
            );
        }
    }
}

#[tokio::test]
async fn impossible_tip_height_is_malformed() {
    #[derive(Debug)]
    struct MaxHeightServer;

    impl RpcTransport for MaxHeightServer {
        fn exchange(&self, _: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
            let response = serde_json::json!({"result": {
                "blocks": u32::MAX, "height": u32::MAX, "bestblockhash": BlockHash::all_zeros(),
                "time": 0, "initialblockdownload": false, "chain": "regtest",
            }});
            Box::pin(async move { Ok(response.to_string().into()) })
        }
    }

    let rpc = RpcClient::with_transport(Arc::new(MaxHeightServer));
    assert!(matches!(rpc.get_tip().await, Err(RpcError::Malformed(_))));
    let result = rpc.wait_for_height(1, Duration::ZERO).await;
    assert!(matches!(result, Err(RpcError::Malformed(_))));
}

#[tokio::test(start_paused = true)]
async fn spent_outpoint_is_known_spent_before_its_spend_is_found() {
    let test = TestLedger::create();
    let (outpoint, _) = test.confirm_old_spend(1);
    (test.ledger).set_behavior(Behavior::default().with_error("getblock", -1, "Block not found"));
    let chain_tracker = test.start_chain_tracker(ChainTrackerConfig::default(), &[]);
    wait_until_synced(&chain_tracker).await;
    assert!(!chain_tracker.is_history_known(&outpoint));
    chain_tracker.watch_outpoint(outpoint);
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_spend(&outpoint).into_found(), None);
    assert!(chain_tracker.is_known_spent(&outpoint));
    assert_eq!(chain_tracker.list_spend_searches(), [outpoint]);
}

/// Sequential reads take 20 ms a block, so they never reach a tip that advances every 19 ms.
#[tokio::test(start_paused = true)]
async fn searches_end_while_blocks_arrive_faster_than_sequential_reads() {
    let test = TestLedger::create();
    let wallet_outpoint = test.confirm_output();
    let (outpoint, spend) = test.confirm_old_spend(200);
    let config = ChainTrackerConfig {
        wallet_scripts: vec![build_output().script_pubkey],
        ..ChainTrackerConfig::default()
    };
    let chain_tracker = test.start_chain_tracker(config, &[outpoint]);
    for _ in 0..4_000 {
        test.ledger.mine(1);
        sleep(Duration::from_millis(19)).await;
    }
    assert_spend(&chain_tracker, outpoint, &spend);
    assert!(
        chain_tracker
            .get_unspent_output(&wallet_outpoint)
            .is_found()
    );
}

#[tokio::test(start_paused = true)]
async fn view_is_stale_at_once_if_the_ledger_restarts_outdated() {
    let initial_download = Behavior {
        is_initial_download: true,
        ..Behavior::default()
    };
    let old_version = Behavior {
        version: Some(280_000),
        ..Behavior::default()
    };
    for behavior in [initial_download, old_version] {
        let test = TestLedger::create();
        let chain_tracker = test.start_chain_tracker(ChainTrackerConfig::default(), &[]);
        wait_until_synced(&chain_tracker).await;
        let restart = Behavior::default().with_error("getblockchaininfo", -28, "Loading");
        test.ledger.set_behavior(restart);
        sleep(Duration::from_secs(3)).await;
        assert!(chain_tracker.get_height().is_some());
        test.ledger.set_behavior(behavior);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(chain_tracker.get_height(), None);
        test.ledger.set_behavior(Behavior::default());
        wait_until_synced(&chain_tracker).await;
    }
}

/// The simulated genesis block is regtest's, so the default signet passes only the challenge's check.
#[tokio::test(start_paused = true)]
async fn ledger_on_a_custom_signet_is_refused() {
    let default_challenge = "512103ad5e0edad18cb1f0fc0d28a3d4f1f3e445640337489abb10404f2d1e086be430\
        210359ef5021964fe22d6f8e05b2463c9540ce96883fe3b278760f048f5189f2e6c452ae";
    for (challenge, expected) in [
        ("51", "custom signet"),
        (default_challenge, "genesis block"),
    ] {
        let test = TestLedger::create();
        test.ledger.set_behavior(Behavior {
            chain: Some("signet".into()),
            signet_challenge: Some(challenge.into()),
            ..Behavior::default()
        });
        let config = ChainTrackerConfig {
            chain_hash: Some(ChainHash::SIGNET.to_bytes()),
            ..ChainTrackerConfig::default()
        };
        let chain_tracker = test.start_chain_tracker(config, &[]);
        let error = chain_tracker.wait_for_progress(|_| true).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn mempool_spenders_are_found_while_their_call_fails() {
    let test = TestLedger::create();
    let outpoints = [test.confirm_output(), test.confirm_output()];
    let behavior = Behavior::default().with_error("gettxspendingprevout", -32603, "Internal error");
    test.ledger.set_behavior(behavior.clone());
    let rpc = RpcClient::with_transport(test.clone());
    let broadcast_spend = async |value_sat| {
        let value = Amount::from_sat(value_sat);
        let spend = build_spend(
            outpoints[1],
            TxOut {
                value,
                ..build_output()
            },
        );
        rpc.send_transaction(&spend).await.unwrap();
        spend.compute_txid()
    };
    for value_sat in [99_000, 98_000] {
        let txid = broadcast_spend(value_sat).await;
        let spenders = rpc.get_mempool_spenders(&outpoints).await.unwrap();
        assert_eq!(spenders, [None, Some(txid)]);
    }

    // An unreadable transaction may spend either outpoint.
    broadcast_spend(97_000).await;
    let unreadable = behavior
        .clone()
        .with_error("getrawtransaction", -32603, "Internal error");
    test.ledger.set_behavior(unreadable);
    assert!(rpc.get_mempool_spenders(&outpoints).await.is_err());
    test.ledger.set_behavior(behavior);
    test.ledger.mine(1);
    assert_eq!(
        rpc.get_mempool_spenders(&outpoints).await.unwrap(),
        [None, None]
    );
}

#[tokio::test(start_paused = true)]
async fn hanging_mempool_and_fee_calls_delay_only_their_first_caller() {
    let test = TestLedger::create();
    let outpoint = test.confirm_output();
    let methods = [
        "estimatesmartfee",
        "getmempoolinfo",
        "getmempoolentry",
        "gettxspendingprevout",
    ];
    let add_delay = |behavior: Behavior, method| behavior.with_delay(method, 3_000_000);
    (test.ledger).set_behavior(methods.into_iter().fold(Behavior::default(), add_delay));
    let (rpc, outpoints) = (RpcClient::with_transport(test.clone()), [outpoint]);
    let read_estimate = async || {
        let (fees, ..) = tokio::join!(
            rpc.get_fee_estimate(1),
            rpc.get_mempool_entry(outpoint.txid),
            rpc.get_mempool_spenders(&outpoints),
        );
        fees.ok()?.estimate
    };
    assert_eq!(read_estimate().await, None);
    for _ in 0..10 {
        let estimate = timeout(Duration::from_secs(1), read_estimate()).await;
        assert_eq!(estimate, Ok(None));
        sleep(Duration::from_secs(10)).await;
    }
    test.ledger.set_behavior(Behavior::default());
    sleep(Duration::from_secs(31)).await;
    assert!(read_estimate().await.is_some());
}

/// A hostile node names a foreign output, which was spent long ago, as a channel's funding.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "block reads for a foreign outpoint")]
async fn foreign_funding_outpoint_causes_no_long_search() {
    let test = TestLedger::create();
    let (outpoint, _) = test.confirm_old_spend(3_000);
    wait_until_synced(&test.start_chain_tracker(ChainTrackerConfig::default(), &[outpoint])).await;
    let read_count = test.take_block_read_count();
    assert!(
        read_count < 1_000,
        "{read_count} block reads for a foreign outpoint"
    );
}

/// An upgrade adds scripts. The blocks with an old close may be pruned by then.
#[tokio::test(start_paused = true)]
async fn added_script_is_scanned_and_keeps_the_stored_spends() {
    let (test, directory) = (TestLedger::create(), tempfile::tempdir().unwrap());
    let (spent_outpoint, spend) = test.confirm_old_spend(10);
    let account_outpoint = test.confirm_output();
    let mut config = build_stored_config(directory.path());
    config.wallet_scripts = vec![ScriptBuf::new()];
    let chain_tracker = test.start_chain_tracker(config.clone(), &[spent_outpoint]);
    wait_until_synced(&chain_tracker).await;
    chain_tracker.store_index().await.unwrap();
    drop(chain_tracker);

    test.ledger.set_behavior(Behavior {
        prune_height: Some(test.ledger.get_height()),
        ..Behavior::default()
    });
    let script = build_output().script_pubkey;
    config.wallet_scripts.push(script.clone());
    let chain_tracker = test.start_chain_tracker(config, &[spent_outpoint]);
    wait_until_synced(&chain_tracker).await;
    assert_spend(&chain_tracker, spent_outpoint, &spend);
    let outputs = chain_tracker.list_unspent_outputs(&script);
    assert!(
        (outputs.iter()).any(|(input, depth)| (input.outpoint, *depth) == (account_outpoint, 1))
    );

    test.confirm_spend(account_outpoint);
    test.ledger.mine(999);
    wait_until_synced(&chain_tracker).await;
    assert_eq!(
        chain_tracker
            .get_account_spend_depth(&account_outpoint)
            .into_found(),
        Some(1_000)
    );
    assert_eq!(chain_tracker.get_account_scan_depth(), Some(1_001));
}

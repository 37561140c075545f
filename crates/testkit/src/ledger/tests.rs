//! The ledger's rules, and the chain chain tracker against the ledger's server.

use bitcoin::{
    Amount, FeeRate, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Weight, Witness,
    absolute::LockTime, key::Secp256k1, transaction::Version,
};
use lnquorum_ledger::{
    ChainTracker, ChainTrackerConfig, LedgerView, RpcClient, RpcConfig, RpcError,
};

use super::{Ledger, LedgerClient, LedgerServer, Rejection, ServerOptions, faucet};

pub(super) fn build_output(value_sat: u64) -> TxOut {
    TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: faucet::build_script(),
    }
}

pub(super) fn build_spend(outpoint: OutPoint, value_sat: u64) -> Transaction {
    let witness = Witness::from_slice(&[[0x51]]);
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn {
            previous_output: outpoint,
            sequence: Sequence::ZERO,
            witness,
            ..TxIn::default()
        }],
        output: vec![build_output(value_sat)],
    }
}

pub(super) fn get_first_outpoint(transaction: &Transaction) -> OutPoint {
    OutPoint::new(transaction.compute_txid(), 0)
}

pub(super) fn submit_transaction(
    ledger: &Ledger,
    transaction: &Transaction,
) -> Result<(), Rejection> {
    ledger.submit(std::slice::from_ref(transaction))
}

pub(super) fn create_funded_ledger() -> (Ledger, OutPoint) {
    let ledger = Ledger::new();
    let outpoint = ledger.fund(&[build_output(100_000)]).unwrap()[0];
    ledger.mine(1);
    (ledger, outpoint)
}

async fn start_chain_tracker(
    ledger: &Ledger,
    wallet_script: Option<ScriptBuf>,
) -> (LedgerServer, ChainTracker) {
    let server = LedgerServer::start(ledger.clone(), ServerOptions::default())
        .await
        .unwrap();
    let rpc = RpcClient::new(server.get_rpc_config()).unwrap();
    (
        server,
        ChainTracker::start(
            rpc,
            ChainTrackerConfig {
                wallet_scripts: Vec::from_iter(wallet_script),
                ..ChainTrackerConfig::default()
            },
        ),
    )
}

fn invalidate_tip(ledger: &Ledger) {
    let hash = ledger.state.read().chain.get_tip().hash;
    assert!(ledger.invalidate_block(hash));
}

#[test]
fn invalid_amounts_scripts_and_double_spends_are_rejected() {
    let (ledger, outpoint) = create_funded_ledger();
    assert_eq!(
        submit_transaction(&ledger, &build_spend(outpoint, 100_001)),
        Err(Rejection::NegativeFee)
    );
    assert_eq!(
        submit_transaction(&ledger, &build_spend(outpoint, 329)),
        Err(Rejection::Malformed("dust"))
    );
    let key = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"
        .parse()
        .unwrap();
    let script_pubkey = ScriptBuf::new_p2tr(&Secp256k1::new(), key, None);
    let taproot_outpoint = ledger
        .fund(&[TxOut {
            script_pubkey,
            ..build_output(100_000)
        }])
        .unwrap()[0];
    let mut forged = build_spend(taproot_outpoint, 99_000);
    forged.input[0].witness = Witness::from_slice(&[[1; 64]]);
    assert_eq!(
        submit_transaction(&ledger, &forged),
        Err(Rejection::Script(0))
    );
    submit_transaction(&ledger, &build_spend(outpoint, 99_000)).unwrap();
    ledger.mine(1);
    assert_eq!(
        submit_transaction(&ledger, &build_spend(outpoint, 50_000)),
        Err(Rejection::MissingInput(outpoint))
    );
}

#[test]
fn timelocks_and_coinbase_maturity_expire_at_the_exact_height() {
    let (ledger, outpoint) = create_funded_ledger();
    let coinbase_outpoint =
        get_first_outpoint(&ledger.state.read().chain.get_tip().block.txdata[0]);
    let mut parent = build_spend(outpoint, 99_000);
    parent.lock_time = LockTime::from_consensus(ledger.get_height() + 1);
    assert_eq!(
        submit_transaction(&ledger, &parent),
        Err(Rejection::AbsoluteTimelock)
    );
    ledger.mine(1);
    submit_transaction(&ledger, &parent).unwrap();
    let mut child = build_spend(get_first_outpoint(&parent), 98_000);
    child.input[0].sequence = Sequence::from_height(2);
    for _ in 0..2 {
        assert_eq!(
            submit_transaction(&ledger, &child),
            Err(Rejection::RelativeTimelock)
        );
        assert_eq!(
            ledger
                .mine_transactions(&[parent.clone(), child.clone()])
                .err(),
            Some(Rejection::RelativeTimelock)
        );
        ledger.mine(1);
    }
    submit_transaction(&ledger, &child).unwrap();
    ledger.mine(95);
    let coinbase_spend = build_spend(coinbase_outpoint, 1_000);
    assert_eq!(
        submit_transaction(&ledger, &coinbase_spend),
        Err(Rejection::ImmatureCoinbase)
    );
    ledger.mine(1);
    submit_transaction(&ledger, &coinbase_spend).unwrap();
}

#[test]
fn a_replacement_pays_for_the_transactions_that_it_evicts() {
    let (ledger, outpoint) = create_funded_ledger();
    let parent = build_spend(outpoint, 99_000);
    let child = build_spend(get_first_outpoint(&parent), 98_000);
    ledger.submit(&[parent, child]).unwrap();
    let result = submit_transaction(&ledger, &build_spend(outpoint, 98_000));
    assert!(matches!(
        result,
        Err(Rejection::ReplacementFeeTooLow { .. })
    ));
    let replacement = build_spend(outpoint, 97_000);
    submit_transaction(&ledger, &replacement).unwrap();
    assert_eq!(ledger.get_mempool_size(), 1);
    assert_eq!(
        ledger.get_spend(&outpoint).unwrap().transaction,
        replacement
    );
}

#[test]
fn a_child_pays_for_a_parent_below_the_minimum_feerate() {
    let (ledger, outpoint) = create_funded_ledger();
    let parent = build_spend(outpoint, 99_800);
    submit_transaction(&ledger, &parent).unwrap();
    ledger.set_min_feerate(FeeRate::from_sat_per_kwu(2_500));
    ledger.mine(1);
    assert_eq!(ledger.get_spend(&outpoint).unwrap().height, None);
    ledger.evict_transaction(parent.compute_txid());
    assert!(matches!(
        submit_transaction(&ledger, &parent),
        Err(Rejection::FeeTooLow { .. })
    ));
    let child = build_spend(get_first_outpoint(&parent), 97_000);
    ledger.submit(&[parent, child]).unwrap();
    let height = ledger.mine(1);
    assert_eq!(ledger.get_spend(&outpoint).unwrap().height, Some(height));
}

#[tokio::test]
async fn blocks_are_valid_and_respect_the_weight_limit() {
    let ledger = Ledger::new();
    let (server, _chain_tracker) = start_chain_tracker(&ledger, None).await;
    let client = LedgerClient::new(server.get_rpc_config()).unwrap();
    let first_height = ledger.get_height() + 1;
    assert_eq!(
        client
            .fund(&vec![build_output(1_000); 30_000])
            .await
            .unwrap()
            .len(),
        30_000
    );
    assert_eq!(client.mine_mempool().await.unwrap(), first_height + 1);
    let rpc = client.get_rpc();
    let block = rpc
        .get_block(rpc.get_block_hash(first_height).await.unwrap())
        .await
        .unwrap();
    assert!(block.check_witness_commitment());
    assert!(block.weight() <= Weight::MAX_BLOCK);
    assert_eq!(block.bip34_block_height(), Ok(first_height.into()));
    block
        .header
        .validate_pow(bitcoin::Target::MAX_ATTAINABLE_REGTEST)
        .unwrap();
}

#[tokio::test]
async fn requests_need_the_credentials() {
    let options = ServerOptions {
        credentials: Some("user:password".into()),
        ..ServerOptions::default()
    };
    let server = LedgerServer::start(Ledger::new(), options).await.unwrap();
    RpcClient::new(server.get_rpc_config())
        .unwrap()
        .get_tip()
        .await
        .unwrap();
    let anonymous = RpcClient::new(&RpcConfig::new(&server.get_rpc_config().url)).unwrap();
    assert!(matches!(
        anonymous.get_tip().await,
        Err(RpcError::InvalidConfig(_))
    ));
}

#[tokio::test]
async fn the_chain_tracker_finds_outpoints_that_were_spent_before_it_watched_them() {
    let (ledger, outpoint) = create_funded_ledger();
    let mut chain = vec![build_spend(outpoint, 99_000)];
    for index in 0..3 {
        chain.push(build_spend(
            get_first_outpoint(&chain[index]),
            98_000 - 1_000 * index as u64,
        ));
    }
    for transaction in &chain {
        submit_transaction(&ledger, transaction).unwrap();
        ledger.mine(2);
    }
    let unspent_outpoint = ledger.fund(&[build_output(5_000)]).unwrap()[0];
    ledger.mine(3);
    let (_server, chain_tracker) = start_chain_tracker(&ledger, None).await;
    chain_tracker.wait_until_synced().await;
    assert_eq!(chain_tracker.get_spend(&outpoint).into_found(), None);
    chain_tracker.watch_outpoint(outpoint);
    chain_tracker.watch_outpoint(unspent_outpoint);
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        chain_tracker
            .get_unspent_output(&unspent_outpoint)
            .into_found()
            .unwrap()
            .depth,
        3
    );
    assert_eq!(
        chain_tracker.get_unspent_output(&outpoint).into_found(),
        None
    );
    assert_eq!(
        chain_tracker
            .get_spend(&outpoint)
            .into_found()
            .unwrap()
            .depth,
        11
    );
    assert_eq!(
        *chain_tracker
            .get_spend(&get_first_outpoint(&chain[1]))
            .into_found()
            .unwrap()
            .transaction,
        chain[2]
    );
    assert_eq!(
        chain_tracker
            .get_spend(&get_first_outpoint(&chain[2]))
            .into_found(),
        None
    );
    assert_eq!(chain_tracker.list_spent_outpoints(), [outpoint]);
    chain_tracker.unwatch_outpoint(&outpoint);
    ledger.mine(1);
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        chain_tracker
            .get_spend(&get_first_outpoint(&chain[1]))
            .into_found(),
        None
    );
}

#[tokio::test]
async fn the_chain_tracker_reverts_spends_and_wallet_outputs_in_a_reorganization() {
    let (ledger, outpoint) = create_funded_ledger();
    let wallet_script = ScriptBuf::new().to_p2wsh();
    let (_server, chain_tracker) = start_chain_tracker(&ledger, Some(wallet_script.clone())).await;
    chain_tracker.watch_outpoint(outpoint);
    chain_tracker.wait_until_synced().await;
    let mut spend = build_spend(outpoint, 99_000);
    spend.output[0].script_pubkey = wallet_script.clone();
    submit_transaction(&ledger, &spend).unwrap();
    let mut changes = chain_tracker.subscribe_changes();
    ledger.mine(1);
    changes.changed().await.unwrap();
    assert_eq!(
        chain_tracker.list_wallet_outputs(&wallet_script),
        [(get_first_outpoint(&spend), Amount::from_sat(99_000))]
    );
    assert_eq!(chain_tracker.get_balance_sat(&wallet_script), 99_000);

    invalidate_tip(&ledger);
    let conflict = build_spend(outpoint, 98_000);
    ledger
        .mine_transactions(std::slice::from_ref(&conflict))
        .unwrap();
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        *chain_tracker
            .get_spend(&outpoint)
            .into_found()
            .unwrap()
            .transaction,
        conflict
    );
    assert_eq!(
        chain_tracker
            .get_unspent_output(&get_first_outpoint(&spend))
            .into_found(),
        None
    );
    assert_eq!(
        (
            chain_tracker.list_wallet_outputs(&wallet_script),
            ledger.get_mempool_size()
        ),
        (vec![], 0)
    );
    assert_eq!(chain_tracker.get_balance_sat(&wallet_script), 0);

    // The second invalidation goes below the block at which the chain tracker started.
    invalidate_tip(&ledger);
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        chain_tracker
            .get_unspent_output(&outpoint)
            .into_found()
            .unwrap()
            .depth,
        1
    );
    invalidate_tip(&ledger);
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        chain_tracker.get_unspent_output(&outpoint).into_found(),
        None
    );
    let height = ledger.mine(2);
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        (
            chain_tracker.get_height(),
            chain_tracker
                .get_spend(&outpoint)
                .into_found()
                .unwrap()
                .depth
        ),
        (Some(height), 2)
    );
}

#[tokio::test]
async fn the_chain_tracker_finds_old_spends_and_restores_their_outputs_in_a_reorganization() {
    let ledger = Ledger::new();
    let outpoints = ledger.fund(&vec![build_output(100_000); 2]).unwrap();
    submit_transaction(&ledger, &build_spend(outpoints[0], 99_000)).unwrap();
    ledger.mine(300);
    let (_server, chain_tracker) = start_chain_tracker(&ledger, None).await;
    chain_tracker.wait_until_synced().await;
    submit_transaction(&ledger, &build_spend(outpoints[1], 99_000)).unwrap();
    ledger.mine(1);
    chain_tracker.wait_until_synced().await;
    outpoints
        .iter()
        .for_each(|outpoint| chain_tracker.watch_outpoint(*outpoint));
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        chain_tracker
            .get_spend(&outpoints[0])
            .into_found()
            .unwrap()
            .depth,
        301
    );
    assert_eq!(
        chain_tracker
            .get_spend(&outpoints[1])
            .into_found()
            .unwrap()
            .depth,
        1
    );
    invalidate_tip(&ledger);
    chain_tracker.wait_until_synced().await;
    assert_eq!(
        chain_tracker
            .get_unspent_output(&outpoints[1])
            .into_found()
            .unwrap()
            .depth,
        300
    );
}

/// Prints the costs at 100,000 watched outpoints.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn the_chain_tracker_watches_100_000_outpoints() {
    let ledger = Ledger::new();
    let (server, chain_tracker) = start_chain_tracker(&ledger, None).await;
    let client = LedgerClient::new(server.get_rpc_config()).unwrap();
    let start = std::time::Instant::now();
    let outpoints = client
        .fund(&vec![build_output(1_000); 100_000])
        .await
        .unwrap();
    client.mine_mempool().await.unwrap();
    chain_tracker.wait_until_synced().await;
    println!("fund, mine and follow: {:?}", start.elapsed());
    let start = std::time::Instant::now();
    outpoints
        .iter()
        .for_each(|outpoint| chain_tracker.watch_outpoint(*outpoint));
    chain_tracker.wait_until_synced().await;
    println!("look up: {:?}", start.elapsed());
    assert!(
        outpoints
            .iter()
            .all(|outpoint| chain_tracker.get_unspent_output(outpoint).is_found())
    );
    let (start, mut changes) = (std::time::Instant::now(), chain_tracker.subscribe_changes());
    ledger.mine(1);
    changes.changed().await.unwrap();
    println!("notify of a block: {:?}", start.elapsed());
}

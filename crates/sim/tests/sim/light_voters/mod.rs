//! Voters' chain trackers with a watchtower's real relay, on a paused clock. Voters 0 to 2 are light.

mod adoption;
mod forced_adoption;
mod forgeries;
mod mainnet;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{
    Amount, Block, Network, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute,
    consensus::serialize, transaction,
};
use futures::future::BoxFuture;
use lnquorum_client::{Client, ClientOptions, VoterLink};
use lnquorum_crypto::{IdentityKey, PublicIdentity};
use lnquorum_ledger::{
    ChainTracker, ChainTrackerConfig, LedgerView, LightConfig, Lookup, RpcClient, RpcError,
    RpcTransport,
};
use lnquorum_protocol::chain_sync::{BlockDelivery, Consensus, LedgerRequest, LedgerResponse};
use lnquorum_protocol::{Checkpoint, Limits, Request, Response, VoterIndex};
use lnquorum_sim::{LedgerSources, Suite, run_seeds_with};
use lnquorum_testkit::ledger::{Behavior, Ledger};
use lnquorum_testkit::script::{ClusterKeys, VoterHost};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

const LIGHT_VOTER_COUNT: VoterIndex = 3;
const VOTER_COUNT: VoterIndex = 7;
/// Longer than every retry delay and block timeout.
const SETTLING_TIME: Duration = Duration::from_secs(50);
const OP_TRUE: [u8; 1] = [0x51];

struct LedgerLink(Ledger);

impl std::fmt::Debug for LedgerLink {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("LedgerLink")
    }
}

impl RpcTransport for LedgerLink {
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(async move {
            sleep(Duration::from_millis(1)).await;
            Ok(self.0.serve_request(&request).await.unwrap())
        })
    }
}

struct Machine {
    host: VoterHost,
    chain_tracker: ChainTracker,
    /// While set, the relay's requests to its chain tracker are lost.
    is_cut_off: bool,
    /// While set, it signs that every entry is empty.
    is_lying: bool,
    delivered_block_count: usize,
}

#[derive(Clone)]
struct Testbed {
    keys: ClusterKeys,
    ledger: Ledger,
    machines: Arc<Vec<Mutex<Machine>>>,
}

impl Testbed {
    fn start() -> Self {
        let mut keys = ClusterKeys::generate((3, 5, 2), Limits::default(), 1).unwrap();
        let mut manifest = keys.cluster.manifest().clone();
        manifest.roster.checkpoint = Some(Checkpoint::from_genesis_block(Network::Regtest));
        keys.cluster = Arc::new(lnquorum_protocol::Cluster::new(manifest).unwrap());
        let ledger = Ledger::new_deterministic();
        let start_machine = |voter| {
            let chain_tracker = start_chain_tracker(&keys, &ledger, voter, None, 0);
            Mutex::new(Machine {
                host: VoterHost::new(&keys, voter, Arc::new(chain_tracker.clone()), 1),
                chain_tracker,
                is_cut_off: false,
                is_lying: false,
                delivered_block_count: 0,
            })
        };
        let machines = Arc::new((0..VOTER_COUNT).map(start_machine).collect());
        Self {
            keys,
            ledger,
            machines,
        }
    }

    fn lock_machine(&self, voter: VoterIndex) -> parking_lot::MutexGuard<'_, Machine> {
        self.machines[usize::from(voter)].lock()
    }

    fn get_chain_tracker(&self, voter: VoterIndex) -> ChainTracker {
        self.lock_machine(voter).chain_tracker.clone()
    }

    /// Replaces the chain tracker of `voter` with one that has only the index in `directory`.
    fn restart_chain_tracker(&self, voter: VoterIndex, directory: Option<&Path>) -> ChainTracker {
        let challenge = self.ledger.get_height() as u8 | 1;
        let chain_tracker =
            start_chain_tracker(&self.keys, &self.ledger, voter, directory, challenge);
        let mut machine = self.lock_machine(voter);
        (machine.host.ledger, machine.chain_tracker) =
            (Arc::new(chain_tracker.clone()), chain_tracker.clone());
        machine.delivered_block_count = 0;
        chain_tracker
    }

    /// Runs a coordinator with `identity` that supplies the voters, until the result is dropped.
    async fn start_relay(&self, identity: &IdentityKey) -> JoinSet<()> {
        let options = ClientOptions {
            rng_seed: [1; 32],
            offload_computation: false,
            ..ClientOptions::new(self.keys.cluster.clone(), identity.clone())
        };
        let (client, mut tasks) = (Client::start(options).await.unwrap(), JoinSet::new());
        for voter in 0..VOTER_COUNT {
            let VoterLink {
                mut requests,
                responses,
            } = client.connect_voter(voter);
            let (testbed, sender) = (self.clone(), identity.public_identity());
            tasks.spawn(async move {
                while let Some(batch) = requests.receive_batch().await {
                    sleep(Duration::from_millis(1)).await;
                    let serve =
                        |(id, request)| Some((id, testbed.relay_request(voter, sender, request)?));
                    responses.deliver_batch(batch.into_iter().filter_map(serve).collect());
                }
            });
        }
        let chain_tracker =
            ChainTracker::start(connect(&self.ledger), ChainTrackerConfig::default());
        tasks.spawn(async move { match client.supply_ledger_views(&chain_tracker).await {} });
        tasks
    }

    async fn start_watchtower(&self) -> JoinSet<()> {
        self.start_relay(&self.keys.watchtower).await
    }

    fn relay_request(
        &self,
        voter: VoterIndex,
        sender: PublicIdentity,
        request: Request,
    ) -> Option<Response> {
        let mut machine = self.lock_machine(voter);
        let Request::Ledger(request) = request else {
            return machine.host.call(sender, request);
        };
        if machine.is_cut_off {
            return None;
        }
        if let LedgerRequest::DeliverBlocks(delivery) = &request {
            machine.delivered_block_count += delivery.blocks.len();
        }
        let is_lying = machine.is_lying;
        drop(machine);
        let mut response = self.serve_request(voter, sender, &request);
        if is_lying && let Response::Ledger(LedgerResponse::Entries(entries)) = &mut response {
            entries
                .iter_mut()
                .for_each(|entry| *entry = self.sign_empty_entry(voter, &entry.statement));
        }
        Some(response)
    }

    /// The voter's clock is that of the ledger's tip.
    fn serve_request(
        &self,
        voter: VoterIndex,
        sender: PublicIdentity,
        request: &LedgerRequest,
    ) -> Response {
        let (machine, now_s) = (
            self.lock_machine(voter),
            self.ledger.get_tip_time_s().unwrap(),
        );
        (machine.chain_tracker).serve_request(&machine.host.core, sender, request, now_s)
    }

    /// Gives voter 0 the headers of `blocks`, and `bodies`, with the watchtower's key.
    fn deliver(&self, blocks: &[Block], bodies: &[Block]) -> Response {
        let sender = self.keys.watchtower.public_identity();
        self.serve_request(0, sender, &build_delivery(blocks, bodies))
    }

    async fn read_tip_block(&self) -> Block {
        let rpc = connect(&self.ledger);
        rpc.get_block(rpc.get_tip().await.unwrap().hash)
            .await
            .unwrap()
    }

    fn confirm_output(&self) -> OutPoint {
        let outpoint = self.ledger.fund(&[build_output(100_000, 0)]).unwrap()[0];
        self.ledger.mine(1);
        outpoint
    }
}

fn connect(ledger: &Ledger) -> RpcClient {
    RpcClient::with_transport(Arc::new(LedgerLink(ledger.clone())))
}

fn start_chain_tracker(
    keys: &ClusterKeys,
    ledger: &Ledger,
    voter: VoterIndex,
    directory: Option<&Path>,
    challenge: u8,
) -> ChainTracker {
    let mut config = ChainTrackerConfig {
        wallet_scripts: vec![build_script(ACCOUNT_TAG)],
        ..ChainTrackerConfig::default()
    };
    if let Some(directory) = directory {
        config = config.with_data_directory(directory);
    }
    if voter >= LIGHT_VOTER_COUNT {
        return ChainTracker::start(connect(ledger), config);
    }
    let light = LightConfig {
        checkpoint: Checkpoint::from_genesis_block(Network::Regtest),
        network: Network::Regtest,
        challenge: [challenge; 32],
        reporter_count: keys.cluster.quorums().close - 1,
        is_deterministic: true,
    };
    ChainTracker::start_light(light, config)
}

fn build_delivery(blocks: &[Block], bodies: &[Block]) -> LedgerRequest {
    LedgerRequest::DeliverBlocks(Arc::new(BlockDelivery {
        tip: Consensus(blocks.last().unwrap().block_hash()),
        headers: Vec::from_iter(blocks.iter().map(|block| Consensus(block.header))),
        blocks: bodies.iter().map(serialize).collect(),
    }))
}

/// Selects the script that the chain trackers track.
const ACCOUNT_TAG: u8 = 1;

/// Anyone can spend it. With tag 0 it is the faucet's.
fn build_witness_script(tag: u8) -> ScriptBuf {
    const OP_NOP: u8 = 0x61;
    ScriptBuf::from([vec![OP_NOP; tag.into()], OP_TRUE.to_vec()].concat())
}

fn build_script(tag: u8) -> ScriptBuf {
    build_witness_script(tag).to_p2wsh()
}

fn build_output(value_sat: u64, tag: u8) -> TxOut {
    TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: build_script(tag),
    }
}

fn build_spend(outpoint: OutPoint, tag: u8, output: Vec<TxOut>) -> Transaction {
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            previous_output: outpoint,
            witness: Witness::from_slice(&[build_witness_script(tag)]),
            ..TxIn::default()
        }],
        output,
    }
}

#[tokio::test(start_paused = true)]
async fn light_view_is_stale_without_a_watchtower_and_takes_no_block_from_the_node() {
    let testbed = Testbed::start();
    let chain_tracker = testbed.get_chain_tracker(0);
    let _node = testbed.start_relay(&testbed.keys.node).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_height(), None);
    let request = build_delivery(&[testbed.read_tip_block().await], &[]);
    let response = testbed.serve_request(0, testbed.keys.node.public_identity(), &request);
    assert_eq!(
        response,
        Response::Refused(lnquorum_protocol::Refusal::Unauthorized)
    );
    let sender = testbed.keys.watchtower.public_identity();
    let response = testbed.serve_request(LIGHT_VOTER_COUNT, sender, &request);
    assert!(format!("{response:?}").contains("only its own bitcoind"));

    let watchtower = testbed.start_watchtower().await;
    sleep(3 * SETTLING_TIME).await;
    assert_eq!(
        chain_tracker.get_height(),
        Some(testbed.ledger.get_height())
    );
    drop(watchtower);
    sleep(2 * SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_height(), None);
}

#[tokio::test(start_paused = true)]
async fn started_view_is_stale_below_the_heights_of_a_close_quorum() {
    let testbed = Testbed::start();
    let _watchtower = testbed.start_watchtower().await;
    sleep(SETTLING_TIME).await;
    testbed.lock_machine(0).is_cut_off = true;
    let (chain_tracker, old_tip) = (testbed.get_chain_tracker(0), testbed.read_tip_block().await);
    let height = testbed.ledger.mine(3);
    sleep(SETTLING_TIME).await;
    let sender = testbed.keys.watchtower.public_identity();
    let collect_heights = |challenge| {
        let request = LedgerRequest::AttestHeight(challenge);
        Vec::from_iter((1..VOTER_COUNT).map(|voter| {
            match testbed.serve_request(voter, sender, &request) {
                Response::Ledger(LedgerResponse::Height(attested)) => attested,
                response => panic!("{response:?}"),
            }
        }))
    };
    chain_tracker.repeat_height_check([7; 32]);
    // Two liars and the voter's own key name its height, and two others an earlier challenge.
    let mut statements = collect_heights([7; 32]);
    let sign_height = |voter: VoterIndex, challenge| {
        let statement = lnquorum_protocol::chain_sync::HeightStatement {
            challenge,
            height: height - 3,
        };
        testbed.sign_statement(voter, statement)
    };
    testbed.serve_request(0, sender, &LedgerRequest::DeliverHeights(statements));
    statements = vec![
        sign_height(0, [7; 32]),
        sign_height(1, [7; 32]),
        sign_height(2, [7; 32]),
        sign_height(3, [7; 32]),
        sign_height(4, [6; 32]),
    ];
    testbed.serve_request(0, sender, &LedgerRequest::DeliverHeights(statements));
    testbed.deliver(std::slice::from_ref(&old_tip), &[]);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(chain_tracker.get_height(), None);

    testbed.lock_machine(0).is_cut_off = false;
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_height(), Some(height));
}

#[tokio::test(start_paused = true)]
async fn feerate_is_the_second_highest_of_six_blocks() {
    let testbed = Testbed::start();
    let _watchtower = testbed.start_watchtower().await;
    let mine_at = async |sat_per_vb, block_count| {
        testbed
            .ledger
            .set_behavior(Behavior::from_flat_feerate(sat_per_vb));
        testbed.ledger.mine(block_count);
        sleep(SETTLING_TIME).await;
        testbed
            .get_chain_tracker(0)
            .get_fee_estimate()
            .unwrap()
            .to_sat_per_vb_floor()
    };
    assert_eq!(mine_at(0, 1).await, 1);
    assert_eq!(mine_at(5, 6).await, 5);
    assert_eq!(mine_at(300, 1).await, 5);
    assert_eq!(mine_at(200, 1).await, 200);
    assert_eq!(mine_at(5, 4).await, 200);
    assert_eq!(mine_at(5, 1).await, 5);
    // The fees are not stored, so the last blocks are read again.
    let chain_tracker = testbed.restart_chain_tracker(0, None);
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_feerate().to_sat_per_vb_floor(), 5);
}

#[tokio::test(start_paused = true)]
async fn lowest_min_height_of_an_outpoint_applies() {
    let testbed = Testbed::start();
    let _watchtower = testbed.start_watchtower().await;
    let outpoint = testbed.confirm_output();
    let height = testbed.ledger.mine(8);
    sleep(SETTLING_TIME).await;
    let chain_tracker = testbed.get_chain_tracker(0);
    chain_tracker.watch_funding(outpoint, height - 2);
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_unspent_output(&outpoint), Lookup::Absent);
    assert_eq!(chain_tracker.get_spend(&outpoint), Lookup::Unknown);
    chain_tracker.watch_funding(outpoint, height - 8);
    assert_eq!(chain_tracker.get_unspent_output(&outpoint), Lookup::Unknown);
    sleep(SETTLING_TIME).await;
    chain_tracker.watch_funding(outpoint, height);
    assert_eq!(
        chain_tracker
            .get_unspent_output(&outpoint)
            .map(|found| found.depth),
        Lookup::Found(9)
    );
    assert_eq!(chain_tracker.get_spend(&outpoint), Lookup::Absent);
}

#[test]
fn seeds_pass_with_light_devices_and_pruned_bitcoinds() {
    for (suite, has_light_voters) in [(Suite::Workload, true), (Suite::Protocol, false)] {
        let sources = LedgerSources {
            has_dormant_voter: false,
            has_light_voters,
            is_pruned: true,
        };
        let report = run_seeds_with(suite, sources, 0..1, 1);
        assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
    }
}

#[tokio::test(start_paused = true)]
async fn view_from_a_later_checkpoint_reads_no_earlier_block() {
    let testbed = Testbed::start();
    let rpc = connect(&testbed.ledger);
    testbed.ledger.mine(2115 - testbed.ledger.get_height());
    assert_eq!(rpc.read_checkpoint().await.unwrap().height, 0);
    let outpoint = testbed.confirm_output();
    let light = LightConfig {
        checkpoint: rpc.read_checkpoint().await.unwrap(),
        network: Network::Regtest,
        challenge: [1; 32],
        reporter_count: 4,
        is_deterministic: true,
    };
    assert_eq!(light.checkpoint.height, 2016);
    let chain_tracker = ChainTracker::start_light(light, ChainTrackerConfig::default());
    testbed.lock_machine(0).host.ledger = Arc::new(chain_tracker.clone());
    testbed.lock_machine(0).chain_tracker = chain_tracker.clone();
    testbed.ledger.enable_pruning(288);
    let _watchtower = testbed.start_watchtower().await;
    sleep(SETTLING_TIME).await;
    chain_tracker.watch_funding(outpoint, 0);
    chain_tracker.watch_funding(OutPoint::new(outpoint.txid, 9), 0);
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_height(), Some(2116));
    assert!(chain_tracker.get_unspent_output(&outpoint).is_found());
    assert_eq!(
        chain_tracker.get_spend(&OutPoint::new(outpoint.txid, 9)),
        Lookup::Absent
    );
}

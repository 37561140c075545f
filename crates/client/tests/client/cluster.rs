//! Real voters behind links with a configurable delay and a hook on their responses.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bitcoin::constants::ChainHash;
use bitcoin::{OutPoint, Script, Transaction, TxOut};
use lnquorum_client::{Client, ClientOptions, MemoryLog, ResponseSender, VoterLink};
use lnquorum_crypto::{
    GroupCommitments, GroupKeys, IdentityKey, KeyLabel, PublicIdentity, SharedKey, Threshold,
    generate_local_group_keys,
};
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::spend::WalletInput;
use lnquorum_protocol::{
    AdminOperation, Approval, Cluster, ConnectionEpoch, Context, Limits, Manifest, Proposal,
    Request, Response, Roster, Settings, Slot, SlotReport, StateSource, Voter, VoterKeys,
    count_encoded_bytes,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

pub const HEIGHT: u32 = 1000;
pub const NOW_S: u64 = 1_800_000_000;

/// Above a status and below a channel's state.
const LARGE_BATCH_BYTES: usize = 2000;

/// Replaces a voter's response; `None` withholds it.
type Hook = Box<dyn Fn(&Request, Response) -> Option<Response> + Send>;

#[derive(Default)]
pub struct TestLedger {
    /// The blocks after [`HEIGHT`].
    pub mined_count: Mutex<u32>,
    /// The age of the tip at [`NOW_S`].
    pub tip_age_s: Mutex<u64>,
    pub outputs: Mutex<BTreeMap<OutPoint, TxOut>>,
    pub spends: Mutex<BTreeMap<OutPoint, Arc<Transaction>>>,
    /// The `mined_count` at the block of a spend. Any other spend is in the tip.
    pub spend_mined_counts: Mutex<BTreeMap<OutPoint, u32>>,
    /// The view still searches for the history of every outpoint.
    pub is_searching: Mutex<bool>,
}

pub struct TestCluster {
    pub cluster: Arc<Cluster>,
    pub ledger: Arc<TestLedger>,
    pub node_key: IdentityKey,
    pub watchtower_key: IdentityKey,
    identities: Vec<IdentityKey>,
    group_keys: Vec<GroupKeys>,
    hosts: Vec<Arc<Mutex<Host>>>,
    rng: Mutex<StdRng>,
}

pub struct Host {
    pub voter: Voter,
    rng: StdRng,
    pub now_s: u64,
    pub disk: BTreeMap<Vec<u8>, Vec<u8>>,
    connections: Vec<AbortHandle>,
    /// Of the last connection.
    pub responses: Weak<ResponseSender>,
    pub round_trip: Duration,
    /// How long a batch above [`LARGE_BATCH_BYTES`] occupies its direction of the link.
    pub transfer_time_s: u64,
    pub hook: Option<Hook>,
    pub drops_requests: bool,
    pub drops_proposals: bool,
    pub drops_statement_copies: bool,
    /// The requests for signature shares that the voter has received.
    pub signing_count: usize,
}

impl LedgerView for TestLedger {
    fn get_height(&self) -> Option<u32> {
        Some(HEIGHT + *self.mined_count.lock())
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        Some(NOW_S - *self.tip_age_s.lock())
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        let output = self.outputs.lock().get(outpoint).cloned();
        Lookup::from_complete(output).map(|output| ConfirmedOutput { output, depth: 6 })
    }

    fn list_unspent_outputs(&self, script: &Script) -> Vec<(WalletInput, u32)> {
        let outputs = self.outputs.lock();
        let paid = (outputs.iter()).filter(|(_, output)| output.script_pubkey == *script);
        Vec::from_iter(paid.map(|(&outpoint, output)| {
            let value_sat = output.value.to_sat();
            (
                WalletInput {
                    outpoint,
                    value_sat,
                },
                6,
            )
        }))
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        let outputs = self.list_unspent_outputs(script).into_iter();
        outputs.map(|(output, _)| output.value_sat).sum()
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        if *self.is_searching.lock() {
            return Lookup::Unknown;
        }
        let transaction = self.spends.lock().get(outpoint).cloned();
        Lookup::from_complete(transaction).map(|transaction| ConfirmedSpend {
            transaction,
            depth: (self.spend_mined_counts.lock().get(outpoint))
                .map_or(1, |count| 1 + *self.mined_count.lock() - count),
        })
    }
}

impl Host {
    fn serve_request(
        &mut self,
        request: Request,
        (sender, connection_epoch): (PublicIdentity, &ConnectionEpoch),
        ledger: &TestLedger,
    ) -> Option<Response> {
        let is_statement_copy = matches!(request, Request::RecordOfferStatements { .. });
        if self.drops_requests
            || (self.drops_proposals && matches!(request, Request::Propose { .. }))
            || (self.drops_statement_copies && is_statement_copy)
        {
            return None;
        }
        self.signing_count += usize::from(match &request {
            Request::Propose { outputs, .. } => outputs
                .as_ref()
                .is_some_and(|outputs| outputs.signing.is_some()),
            request => matches!(request, Request::Sign { .. }),
        });
        let mut context = Context {
            sender,
            connection_epoch,
            now_s: self.now_s,
            ledger,
            rng: &mut self.rng,
        };
        let reply = self.voter.handle_request(request.clone(), &mut context);
        let Ok(proof) = self.voter.take_writes().persist(|writes| {
            self.disk.extend(writes.records);
            Ok::<_, std::convert::Infallible>(())
        });
        let response = self.voter.release_replies(vec![reply], proof).remove(0);
        match &self.hook {
            Some(hook) => hook(&request, response),
            None => Some(response),
        }
    }
}

impl TestCluster {
    /// Creates a 3-of-5 cluster in which voter `i` has a round trip of `10 + 5i` ms.
    pub fn new(witness_count: usize) -> Self {
        Self::with_limits(witness_count, Limits::default())
    }

    pub fn with_limits(witness_count: usize, limits: Limits) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let threshold = Threshold::new(3, 5).unwrap();
        let identities: Vec<_> = (0..5 + witness_count)
            .map(|_| IdentityKey::generate(&mut rng))
            .collect();
        let [node_key, watchtower_key] = [(); 2].map(|()| IdentityKey::generate(&mut rng));
        let group_keys =
            generate_local_group_keys(threshold, &[0; 32], &identities[..5], &mut rng).unwrap();
        let commitments: Vec<_> = group_keys
            .iter()
            .map(GroupKeys::compute_commitments)
            .collect();
        let wallet_points: Vec<_> = group_keys
            .iter()
            .map(|keys| keys.compute_share_point(KeyLabel::Wallet))
            .collect();
        let manifest = Manifest {
            roster: Roster {
                checkpoint: None,
                forbids_merged_steps: false,
                chain_hash: ChainHash::REGTEST.to_bytes(),
                threshold,
                voters: identities
                    .iter()
                    .map(IdentityKey::public_identity)
                    .collect(),
            },
            group_commitments: GroupCommitments::merge_all(threshold, &commitments).unwrap(),
            lineage: None,
            wallet_key: SharedKey::from_share_points(threshold, &wallet_points).unwrap(),
            settings: Settings {
                version: 0,
                node_key: node_key.public_identity(),
                watchtower_keys: vec![watchtower_key.public_identity()],
                operator_keys: Vec::new(),
                withdrawal_scripts: Vec::new(),
                suspended: false,
                limits: Limits {
                    daily_spending_limit_sat: 10_000_000,
                    allow_anchor_channels: true,
                    ..limits
                },
            },
        };
        let mut cluster = Self {
            cluster: Arc::new(Cluster::new(manifest).unwrap()),
            ledger: Arc::default(),
            node_key,
            watchtower_key,
            identities,
            group_keys,
            hosts: Vec::new(),
            rng: Mutex::new(rng),
        };
        for voter in 0..5 + witness_count as u8 {
            let (key, value) = lnquorum_protocol::StoredRecord::LostState(false).encode();
            let host = Host {
                voter: cluster.build_voter(voter),
                rng: StdRng::seed_from_u64(100 + u64::from(voter)),
                now_s: NOW_S,
                disk: BTreeMap::from([(key, value.clone())]),
                connections: Vec::new(),
                responses: Weak::new(),
                round_trip: Duration::from_millis(10 + 5 * u64::from(voter)),
                transfer_time_s: 0,
                hook: None,
                drops_requests: false,
                drops_proposals: false,
                drops_statement_copies: false,
                signing_count: 0,
            };
            host.voter.load_record(&value).unwrap();
            cluster.hosts.push(Arc::new(Mutex::new(host)));
        }
        cluster
    }

    pub fn lock_host(&self, voter: u8) -> parking_lot::MutexGuard<'_, Host> {
        self.hosts[usize::from(voter)].lock()
    }

    pub fn set_hook(
        &self,
        voter: u8,
        hook: impl Fn(&Request, Response) -> Option<Response> + Send + 'static,
    ) {
        self.lock_host(voter).hook = Some(Box::new(hook));
    }

    pub fn get_identity(&self, voter: u8) -> IdentityKey {
        self.identities[usize::from(voter)].clone()
    }

    pub fn get_sequence(&self, voter: u8, slot: Slot) -> Option<u64> {
        Some(
            self.lock_host(voter)
                .voter
                .get_certified(slot)?
                .state
                .sequence,
        )
    }

    pub fn build_options(
        &self,
        identity: &IdentityKey,
        log: Option<Arc<MemoryLog>>,
    ) -> ClientOptions {
        ClientOptions {
            log: log.map(|log| log as _),
            ledger: self.ledger.clone(),
            rng_seed: self.rng.lock().random(),
            start_time: std::time::Duration::from_secs(NOW_S),
            offload_computation: false,
            slot_pool_size: 4,
            nonce_pool_size: 64,
            ..ClientOptions::new(self.cluster.clone(), identity.clone())
        }
    }

    /// Starts a client that is connected to all voters.
    pub async fn start_client(&self, options: ClientOptions) -> Client {
        let key = options.identity.public_identity();
        let client = Client::start(options).await.unwrap();
        (0..self.hosts.len() as u8).for_each(|voter| self.connect_as(&client, key, voter));
        client
    }

    /// Starts the node, and waits until it is available and has fetched ahead.
    pub async fn start_node(&self, log: &Arc<MemoryLog>) -> Client {
        let client = self
            .start_client(self.build_options(&self.node_key, Some(log.clone())))
            .await;
        wait_until(|| client.is_available()).await;
        sleep(Duration::from_millis(500)).await;
        client
    }

    pub async fn start_watchtower(&self) -> Client {
        self.start_client(self.build_options(&self.watchtower_key, None))
            .await
    }

    pub fn connect_node(&self, client: &Client, voter: u8) {
        self.connect_as(client, self.node_key.public_identity(), voter);
    }

    /// Ends all connections of `voter`, and restarts it from its disk, or from an empty one.
    pub fn crash_voter(&self, voter: u8, keeps_disk: bool) {
        let mut host = self.lock_host(voter);
        host.connections
            .drain(..)
            .for_each(|connection| connection.abort());
        host.voter = self.build_voter(voter);
        host.disk.retain(|_, _| keeps_disk);
        host.disk
            .values()
            .for_each(|value| host.voter.load_record(value).unwrap());
    }

    /// Returns `admin_operation` with the votes of devices 0 to 2.
    pub fn approve_admin_operation(&self, admin_operation: AdminOperation) -> Arc<Approval> {
        self.approve_admin_operation_until(admin_operation, NOW_S + 3600)
    }

    pub fn approve_admin_operation_until(
        &self,
        admin_operation: AdminOperation,
        expires_at_s: u64,
    ) -> Arc<Approval> {
        let mut approval = Approval::new(Proposal {
            expires_at_s,
            admin_operation,
        });
        (0..3).for_each(|device| {
            approval.add_vote(&self.cluster, device, &self.get_identity(device))
        });
        Arc::new(approval)
    }

    /// Has `voter` record `approval` while its clock shows `now_s`.
    pub fn submit_approval_at(&self, voter: u8, approval: &Arc<Approval>, now_s: u64) {
        self.lock_host(voter).now_s = now_s;
        let response = self.call_voter(voter, Request::SubmitApproval(approval.clone()));
        assert_eq!(response, Response::Recorded);
        self.lock_host(voter).now_s = NOW_S;
    }

    /// Gives the starting `voter` the report of `reporter`, which has one page.
    pub fn relay_report(&self, reporter: u8, voter: u8) {
        let Response::ReportRequest(Some(request)) =
            self.call_voter(voter, Request::GetReportRequest(reporter))
        else {
            panic!("voter {voter} requests no report of voter {reporter}")
        };
        let Response::Report(report) = self.call_voter(reporter, Request::GetReport(request))
        else {
            panic!("voter {reporter} gave no report")
        };
        let response = self.call_voter(voter, Request::DeliverReport(report));
        assert_eq!(response, Response::Recorded);
    }

    pub fn read_record(&self, voter: u8, slot: Slot) -> SlotReport {
        match self.call_voter(voter, Request::GetRecord(slot)) {
            Response::Record(report) => *report,
            response => panic!("expected a record, got {response:?}"),
        }
    }

    pub fn get_settings_version(&self, voter: u8) -> u32 {
        self.lock_host(voter).voter.get_settings().version
    }

    /// Serves `request` with the watchtower's key, without a link.
    pub fn call_voter(&self, voter: u8, request: Request) -> Response {
        let sender = self.watchtower_key.public_identity();
        (self.lock_host(voter).serve_request(
            request,
            (sender, &ConnectionEpoch::default()),
            &self.ledger,
        ))
        .unwrap()
    }

    fn build_voter(&self, voter: u8) -> Voter {
        let keys = VoterKeys {
            identity: self.get_identity(voter),
            group_keys: self.group_keys.get(usize::from(voter)).cloned(),
        };
        Voter::new(keys, self.cluster.clone(), &mut *self.rng.lock()).unwrap()
    }

    fn connect_as(&self, client: &Client, sender: PublicIdentity, voter: u8) {
        let VoterLink {
            mut requests,
            responses,
        } = client.connect_voter(voter);
        let (host, ledger) = (self.hosts[usize::from(voter)].clone(), self.ledger.clone());
        let responses = Arc::new(responses);
        host.lock().responses = Arc::downgrade(&responses);
        let (delayed_sender, mut delayed) = mpsc::unbounded_channel();
        let shaped_host = host.clone();
        let get_transfer_time_s = move |byte_count| {
            shaped_host.lock().transfer_time_s * u64::from(byte_count > LARGE_BATCH_BYTES)
        };
        let get_upload_time_s = get_transfer_time_s.clone();
        let serve = async move {
            let epoch = ConnectionEpoch::default();
            while let Some(batch) = requests.receive_batch().await {
                for _ in 0..get_upload_time_s(count_encoded_bytes(&batch)) {
                    sleep(Duration::from_secs(1)).await;
                }
                let mut host = host.lock();
                let served = batch.into_iter().filter_map(|(id, request)| {
                    Some((id, host.serve_request(request, (sender, &epoch), &ledger)?))
                });
                let served: Vec<_> = served.collect();
                delayed_sender
                    .send((Instant::now() + host.round_trip, served))
                    .ok();
            }
        };
        let deliver = async move {
            while let Some((due_at, batch)) = delayed.recv().await {
                sleep_until(due_at).await;
                for _ in 0..get_transfer_time_s(count_encoded_bytes(&batch)) {
                    responses.report_progress();
                    sleep(Duration::from_secs(1)).await;
                }
                responses.deliver_batch(batch);
            }
        };
        let task = tokio::spawn(futures::future::join(serve, deliver));
        self.lock_host(voter).connections.push(task.abort_handle());
    }
}

/// Waits up to a simulated minute for `condition`.
pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition did not become true"
        );
        sleep(Duration::from_millis(1)).await;
    }
}

/// Returns the output of `future`, and the simulated time that it took.
pub async fn measure<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let start = Instant::now();
    (future.await, start.elapsed())
}

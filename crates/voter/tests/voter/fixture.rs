//! The keys of a 2-of-3 cluster, its first device, and a coordinator's connection to it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;

use lnquorum_crypto::{
    GroupCommitments, IdentityKey, KeyLabel, SharedKey, Threshold, generate_local_group_keys,
};
use lnquorum_ledger::RpcConfig;
use lnquorum_protocol::{
    AdminOperation, Approval, Cluster, Manifest, Proposal, Request, Response, Roster, Settings,
    Vote,
};
use lnquorum_setup::{Name, VoterConfig, VoterDirectory};
use lnquorum_transport::{Connection, Endpoint, Listener};
use lnquorum_voter::{Interceptor, VoterError, run_voter};
use tempfile::TempDir;
use tokio::sync::oneshot;

const ANY_PORT: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

/// The voter dials the node and the watchtower, so no test has to choose a port for it.
pub struct Fixture {
    pub directory: VoterDirectory,
    pub node: Listener,
    pub watchtower: Listener,
    devices: Vec<IdentityKey>,
    _data_directory: TempDir,
    _silent_ledger: std::net::TcpListener,
}

pub struct RunningVoter {
    shutdown: oneshot::Sender<()>,
    thread: JoinHandle<Result<(), VoterError>>,
}

pub struct Link {
    pub connection: Connection,
    responses: VecDeque<(u64, Response)>,
}

impl Fixture {
    pub fn new() -> Self {
        let create_key = |seed| IdentityKey::from_seed(&[seed; 32]);
        let (devices, node, watchtower) = ([0, 1, 2].map(create_key), create_key(3), create_key(4));
        let threshold = Threshold::new(2, 3).unwrap();
        let keys =
            generate_local_group_keys(threshold, &[0; 32], &devices, &mut rand::rng()).unwrap();
        let commitments: Vec<_> = keys.iter().map(|keys| keys.compute_commitments()).collect();
        let points: Vec<_> = keys
            .iter()
            .map(|keys| keys.compute_share_point(KeyLabel::Wallet))
            .collect();
        let voters = devices.iter().map(IdentityKey::public_identity).collect();
        let manifest = Manifest {
            roster: Roster {
                checkpoint: None,
                forbids_merged_steps: false,
                chain_hash: [0; 32],
                threshold,
                voters,
            },
            group_commitments: GroupCommitments::merge_all(threshold, &commitments).unwrap(),
            lineage: None,
            wallet_key: SharedKey::from_share_points(threshold, &points).unwrap(),
            settings: Settings {
                version: 0,
                node_key: node.public_identity(),
                watchtower_keys: vec![watchtower.public_identity()],
                operator_keys: Vec::new(),
                withdrawal_scripts: Vec::new(),
                suspended: false,
                limits: Default::default(),
            },
        };
        let voter_key = devices[0].public_identity().signing_key;
        let listeners = [node, watchtower].map(|key| {
            Endpoint::new(key.ed25519_seed(), [voter_key])
                .listen(ANY_PORT)
                .unwrap()
        });
        let silent_ledger = std::net::TcpListener::bind(ANY_PORT).unwrap();
        let data_directory = TempDir::new().unwrap();
        lnquorum_voter::create_store(data_directory.path()).unwrap();
        let directory = VoterDirectory {
            name: Name::Device(0),
            config: VoterConfig {
                dial: listeners
                    .iter()
                    .map(|listener| listener.local_address().to_string())
                    .collect(),
                ledger: RpcConfig::new(format!("http://{}", silent_ledger.local_addr().unwrap())),
                worker_count: 2.try_into().ok(),
                ..Default::default()
            },
            identity: devices[0].clone(),
            group_keys: Some(keys[0].clone()),
            manifest,
            roster_addresses: vec![None; 3],
            data_directory: data_directory.path().into(),
        };
        let [node, watchtower] = listeners;
        Self {
            directory,
            node,
            watchtower,
            devices: devices.into(),
            _data_directory: data_directory,
            _silent_ledger: silent_ledger,
        }
    }

    pub fn start_voter(&self, interceptor: impl Interceptor) -> RunningVoter {
        let (directory, (shutdown, shutdown_receiver)) =
            (self.directory.clone(), oneshot::channel());
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            runtime.block_on(run_voter(directory, interceptor, async {
                drop(shutdown_receiver.await)
            }))
        });
        RunningVoter { shutdown, thread }
    }

    /// Returns a request that makes the voter write: settings version 1, approved by K devices.
    pub fn build_amendment(&self, edit: impl FnOnce(&mut Settings)) -> Request {
        let mut settings = Settings {
            version: 1,
            ..self.directory.manifest.settings.clone()
        };
        edit(&mut settings);
        let proposal = Proposal {
            expires_at_s: u64::MAX,
            admin_operation: AdminOperation::Amend(settings),
        };
        let digest = Cluster::new(self.directory.manifest.clone())
            .unwrap()
            .hash_statement(&proposal);
        let votes = (0..2).zip(&self.devices).map(|(voter, key)| Vote {
            voter,
            attestation: key.attest(&digest),
        });
        Request::SubmitApproval(Arc::new(Approval {
            proposal,
            votes: votes.collect(),
        }))
    }
}

impl RunningVoter {
    pub fn stop(self) -> Result<(), VoterError> {
        drop(self.shutdown);
        self.thread.join().unwrap()
    }

    pub fn wait_for_failure(self) -> VoterError {
        self.thread.join().unwrap().unwrap_err()
    }
}

impl Link {
    pub async fn accept(listener: &mut Listener) -> Self {
        Self {
            connection: listener.accept().await.unwrap(),
            responses: VecDeque::new(),
        }
    }

    pub async fn send_requests(&self, requests: impl IntoIterator<Item = (u64, Request)>) {
        let frame = borsh::to_vec(&Vec::from_iter(requests)).unwrap();
        self.connection.sender.send(&frame).await.unwrap();
    }

    /// Returns `None` once the connection has ended.
    pub async fn receive_response(&mut self) -> Option<(u64, Response)> {
        if self.responses.is_empty() {
            self.responses =
                borsh::from_slice(&self.connection.receiver.receive().await.ok()?).unwrap();
        }
        self.responses.pop_front()
    }

    pub async fn receive_id(&mut self) -> u64 {
        self.receive_response().await.unwrap().0
    }

    pub async fn call(&mut self, request: Request) -> Option<Response> {
        self.send_requests([(0, request)]).await;
        Some(self.receive_response().await?.1)
    }

    pub async fn get_settings_version(&mut self) -> u32 {
        match self.call(Request::GetStatus).await {
            Some(Response::Status(status)) => status.settings_version,
            other => panic!("expected a status, got {other:?}"),
        }
    }
}

//! Times updates on concurrent channels: through the library, through the gateway's
//! `UpdateChannel`, and through its four single calls.
//!
//! Usage: `cargo run --release --example gateway_overhead -- PATH_TO_LNQUORUM`

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bitcoin::OutPoint;
use bitcoin::hashes::Hash;
use clap::Parser;
use futures::future::try_join_all;
use lnquorum_bench::run::ResourceUsage;
use lnquorum_client::{Client, StepRequest};
use lnquorum_crypto::PublicNonce;
use lnquorum_gateway::proto::{self, signer_client::SignerClient};
use lnquorum_gateway::{CREDENTIALS_DIRECTORY, Gateway, build_client_tls_config};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_protocol::{Operation, RemoteSecret, Slot, SlotState};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process};
use lnquorum_testkit::link::{LinkConditions, ShapedLink};
use lnquorum_testkit::script::{ChannelOptions, Counterparty};
use tokio::net::TcpListener;
use tonic::transport::{Channel, Endpoint};

#[derive(Parser)]
struct Arguments {
    /// The `lnquorum` binary.
    executable: PathBuf,
    /// Channels that are updated at the same time.
    #[arg(long, default_value_t = 32)]
    channels: u8,
    /// Updates of each channel through each interface.
    #[arg(long, default_value = "100")]
    updates: std::num::NonZeroU32,
    /// The round trip between the node and each voter.
    #[arg(long, default_value_t = 20)]
    round_trip_ms: u64,
    /// Witnesses beside the 3-of-5 devices. Merged steps need two.
    #[arg(long, default_value_t = 2)]
    witnesses: u8,
}

#[derive(Clone)]
enum Interface {
    Library(Client),
    OneCall(SignerClient<Channel>),
    FourCalls(SignerClient<Channel>),
}

/// An update without HTLCs that we start. It produces commitment `number` on both sides.
struct Exchange {
    slot: Slot,
    number: u64,
    peer_nonce: PublicNonce,
    /// `StoreRemoteSecret` and `StoreLocalCommitment`.
    answer: [Operation; 2],
}

struct PeerChannel {
    peer: Counterparty,
    slot: Slot,
}

impl Interface {
    async fn run_exchange(&mut self, exchange: Exchange) -> Result<()> {
        match self {
            Self::Library(client) => return run_steps(client, exchange).await,
            Self::OneCall(signer) => {
                let mut request = build_request(exchange)?;
                let signing = proto::UpdateChannelRequest {
                    slot: request.slot,
                    counterparty_commitment: request.counterparty_commitment.take(),
                    ..Default::default()
                };
                signer.update_channel(signing).await?;
                signer.update_channel(request).await?;
            }
            Self::FourCalls(signer) => {
                let request = build_request(exchange)?;
                let signing = request.counterparty_commitment.unwrap_or_default();
                signer.sign_counterparty_commitment(signing).await?;
                let revocation = request.counterparty_revocation.unwrap_or_default();
                signer.validate_counterparty_revocation(revocation).await?;
                let commitment = request.holder_commitment.unwrap_or_default();
                signer.validate_holder_commitment(commitment).await?;
                let revocation = request.holder_revocation.unwrap_or_default();
                signer.revoke_holder_commitment(revocation).await?;
            }
        }
        Ok(())
    }
}

/// Submits one step, and waits for its outputs.
async fn run_step(
    client: &Client,
    slot: Slot,
    operations: Vec<Operation>,
    peer_nonce: Option<PublicNonce>,
) -> Result<Arc<SlotState>> {
    let request = StepRequest {
        slot,
        operations,
        step_metadata: Vec::new(),
        peer_nonce,
    };
    let step = client.submit(request).await?;
    if let Some(signatures) = step.signatures {
        signatures.await?;
    }
    if let Some(secret) = step.secret {
        secret.await?;
    }
    Ok(step.state)
}

async fn run_steps(client: &Client, exchange: Exchange) -> Result<()> {
    let (slot, signing) = (exchange.slot, vec![build_sign_remote(exchange.number)]);
    run_step(client, slot, signing, Some(exchange.peer_nonce)).await?;
    let mut operations = Vec::from(exchange.answer);
    if !client.cluster().allows_new_merged_steps() {
        run_step(client, slot, std::mem::take(&mut operations), None).await?;
    }
    operations.push(client.prepare_revocation(slot).await?);
    run_step(client, slot, operations, None).await?;
    Ok(())
}

/// Returns the four messages of `exchange` as the parts of one request.
fn build_request(exchange: Exchange) -> Result<proto::UpdateChannelRequest> {
    let (slot, number) = (exchange.slot, exchange.number);
    let [
        Operation::StoreRemoteSecret {
            secret, next_point, ..
        },
        Operation::StoreLocalCommitment { signatures, .. },
    ] = exchange.answer
    else {
        bail!("expected StoreRemoteSecret and StoreLocalCommitment");
    };
    Ok(proto::UpdateChannelRequest {
        slot,
        counterparty_commitment: Some(proto::SignCounterpartyCommitmentRequest {
            slot,
            commitment_number: number,
            counterparty_nonce: exchange.peer_nonce.to_bytes().into(),
            ..Default::default()
        }),
        counterparty_revocation: Some(proto::ValidateCounterpartyRevocationRequest {
            slot,
            commitment_number: number - 1,
            per_commitment_secret: secret.0.into(),
            next_per_commitment_point: next_point.to_compressed().into(),
        }),
        holder_commitment: Some(proto::ValidateHolderCommitmentRequest {
            slot,
            commitment_number: number,
            updates: Vec::new(),
            signatures: Some(proto::CommitmentSignatures {
                partial_signature: signatures.partial_signature.0.into(),
                nonce: signatures.nonce.to_bytes().into(),
                htlc_signatures: Vec::new(),
            }),
        }),
        holder_revocation: Some(proto::RevokeHolderCommitmentRequest {
            slot,
            commitment_number: number - 1,
        }),
        ..Default::default()
    })
}

fn build_sign_remote(number: u64) -> Operation {
    Operation::SignRemote {
        number,
        updates: Vec::new(),
        dropped_htlc_ids: Vec::new(),
    }
}

async fn read_state(observer: &Client, slot: Slot) -> Result<Arc<SlotState>> {
    loop {
        let record = observer.read_record(slot).await?;
        if let Some(certified) = record.certified.filter(|_| record.pending_steps.is_empty()) {
            return Ok(certified.state.clone());
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

impl PeerChannel {
    async fn open(client: &Client, index: u8) -> Result<Self> {
        let mut peer = Counterparty::new(index.into());
        let state = client.reserve_slot().await?;
        let outpoint = OutPoint::new(Hash::from_byte_array([index; 32]), 0);
        let opening = peer.build_opening(&state, ChannelOptions::default(), |_| outpoint)?;
        let operations = vec![Operation::Open(Box::new(opening)), build_sign_remote(0)];
        let (slot, state) = (
            state.slot,
            run_step(client, state.slot, operations, None).await?,
        );
        let hold = peer.build_hold(client.cluster(), &client.get_settings(), &state, Vec::new())?;
        let remote_point = peer.derive_point(1);
        run_step(
            client,
            slot,
            vec![hold, Operation::Ready { remote_point }],
            None,
        )
        .await?;
        Ok(Self { peer, slot })
    }

    /// Returns the latency of each update, without the peer's work, and the number of steps.
    async fn run_updates(
        mut self,
        mut interface: Interface,
        observer: Client,
        update_count: u32,
    ) -> Result<(Self, Vec<Duration>, u64)> {
        let (slot, peer) = (self.slot, &mut self.peer);
        let mut state = read_state(&observer, slot).await?;
        let (first_sequence, mut durations) = (state.sequence, Vec::new());
        for _ in 0..update_count {
            let number = state.get_next_local_number();
            let store = Operation::StoreRemoteSecret {
                number: number - 1,
                secret: RemoteSecret(peer.derive_secret(number - 1)),
                next_point: peer.derive_point(number + 1),
                proof: None,
            };
            let settings = observer.get_settings();
            let hold = peer.build_hold(observer.cluster(), &settings, &state, Vec::new())?;
            let exchange = Exchange {
                slot,
                number,
                peer_nonce: peer.generate_nonce()?,
                answer: [store, hold],
            };
            let start = Instant::now();
            interface.run_exchange(exchange).await?;
            durations.push(start.elapsed());
            state = read_state(&observer, slot).await?;
        }
        Ok((self, durations, state.sequence - first_sequence))
    }
}

struct Benchmark {
    cluster: LocalCluster,
    /// Reads the certified states, from which the peers build their commitments.
    observer: Client,
    channels: Vec<PeerChannel>,
    update_count: u32,
}

impl Benchmark {
    /// Returns the CPU time of this process, which includes the peers, and that of all voters.
    fn read_cpu_times(&self) -> [Duration; 2] {
        let read_time = |pid| {
            ResourceUsage::read_process(pid)
                .unwrap_or_default()
                .cpu_time
        };
        let voters = (0..self.cluster.voter_count()).map(Process::Voter);
        let pids = voters.filter_map(|voter| self.cluster.get_pid(voter));
        [read_time(std::process::id()), pids.map(read_time).sum()]
    }

    async fn time_interface(&mut self, name: &str, interface: Interface) -> Result<()> {
        let (start, start_times) = (Instant::now(), self.read_cpu_times());
        let tasks = self.channels.drain(..).map(|channel| {
            let observer = self.observer.clone();
            tokio::spawn(channel.run_updates(interface.clone(), observer, self.update_count))
        });
        let (mut durations, mut total_step_count) = (Vec::new(), 0);
        for result in try_join_all(tasks).await? {
            let (channel, channel_durations, step_count) = result?;
            self.channels.push(channel);
            durations.extend(channel_durations);
            total_step_count += step_count;
        }
        durations.sort();
        let (count, end_times) = (durations.len(), self.read_cpu_times());
        let [own_time, voter_time] =
            [0, 1].map(|index| (end_times[index] - start_times[index]) / count as u32);
        println!(
            "{name}: {:.2} steps an update, p50 {:.1?}, p99 {:.1?}, {:.0} updates/s, \
             CPU an update {own_time:.2?} here and {voter_time:.2?} on the voters",
            total_step_count as f64 / count as f64,
            durations[count / 2],
            durations[count * 99 / 100],
            count as f64 / start.elapsed().as_secs_f64(),
        );
        Ok(())
    }
}

async fn start_gateway(cluster: &LocalCluster) -> Result<SignerClient<Channel>> {
    let node_path = cluster.get_directory(Process::Node);
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let endpoint = Endpoint::new(format!("https://{}", listener.local_addr()?))?;
    let gateway = Gateway::open(&node_path).await?;
    tokio::spawn(gateway.serve(listener, std::future::pending()));
    let tls_config = build_client_tls_config(&node_path.join(CREDENTIALS_DIRECTORY))?;
    let mut signer = SignerClient::new(endpoint.tls_config(tls_config)?.connect().await?);
    while !(signer.get_info(proto::GetInfoRequest {}).await)
        .is_ok_and(|info| info.get_ref().is_available)
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(signer)
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    anyhow::ensure!(arguments.channels > 0, "--channels must be at least 1");
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::launch(ClusterOptions {
        starts_node: false,
        starts_watchtower: false,
        witness_count: Some(arguments.witnesses),
        limits_thread_pools: false,
        ..ClusterOptions::new(arguments.executable, directory.path())
    })?;
    let conditions = LinkConditions {
        round_trip: Duration::from_millis(arguments.round_trip_ms),
        ..LinkConditions::default()
    };
    let mut links = Vec::new();
    for voter in 0..cluster.voter_count() {
        let link = ShapedLink::start(cluster.get_voter_address(voter), conditions, 0)?;
        cluster.set_dial_address(voter, link.get_address())?;
        links.push(link);
    }
    let rpc = RpcClient::new(&cluster.get_ledger_config())?;
    let chain_tracker = ChainTracker::start(rpc, ChainTrackerConfig::default());
    let node_directory = CoordinatorDirectory::load(&cluster.get_directory(Process::Node))?;
    let client = Client::open(&node_directory, Arc::new(chain_tracker)).await?;
    let mut availability = client.subscribe_availability();
    availability.wait_for(|is_available| *is_available).await?;

    let openings = (0..arguments.channels).map(|index| PeerChannel::open(&client, index));
    let mut benchmark = Benchmark {
        channels: try_join_all(openings).await?,
        observer: Client::connect(&CoordinatorDirectory::load(directory.path())?).await?,
        update_count: arguments.updates.get(),
        cluster,
    };
    (benchmark.time_interface("library", Interface::Library(client.clone()))).await?;
    client.shut_down().await;
    drop(client);
    let signer = start_gateway(&benchmark.cluster).await?;
    (benchmark.time_interface("UpdateChannel", Interface::OneCall(signer.clone()))).await?;
    (benchmark.time_interface("four calls", Interface::FourCalls(signer))).await
}

//! Times the four calls of an update through the library, and then through the gateway.
//!
//! Usage: `cargo run --release --example gateway_overhead -- PATH_TO_LNQUORUM`

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bitcoin::OutPoint;
use lnquorum_chain::{Follower, FollowerConfig, RpcClient};
use lnquorum_client::{Client, StepRequest};
use lnquorum_crypto::PublicNonce;
use lnquorum_gateway::proto::{self, signer_client::SignerClient};
use lnquorum_gateway::{CREDENTIALS_DIRECTORY, Gateway, build_client_tls_config};
use lnquorum_protocol::{Operation, RemoteSecret, Slot};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_sim::cluster::{ClusterOptions, LocalCluster, Process};
use lnquorum_sim::script::{ChannelTerms, Counterparty};
use tokio::net::TcpListener;
use tonic::transport::{Channel, Endpoint};

const UPDATE_COUNT: u64 = 500;

enum Interface {
    Library(Client),
    Gateway(SignerClient<Channel>),
}

impl Interface {
    /// Makes the call for `operation`, or revokes our commitment `number - 1` if there is none.
    async fn call(
        &mut self,
        slot: Slot,
        number: u64,
        operation: Option<Operation>,
        peer_nonce: PublicNonce,
    ) -> Result<()> {
        let signer = match self {
            Self::Gateway(signer) => signer,
            Self::Library(client) => {
                let operation = match operation {
                    Some(operation) => operation,
                    None => client.prepare_revocation(slot).await?,
                };
                let peer_nonce =
                    matches!(operation, Operation::SignRemote { .. }).then_some(peer_nonce);
                let step = client
                    .submit(StepRequest {
                        slot,
                        operations: vec![operation],
                        note: Vec::new(),
                        peer_nonce,
                    })
                    .await?;
                if let Some(signatures) = step.signatures {
                    signatures.await?;
                }
                if let Some(secret) = step.secret {
                    secret.await?;
                }
                return Ok(());
            }
        };
        match operation {
            Some(Operation::SignRemote { .. }) => {
                let counterparty_nonce = peer_nonce.to_bytes().into();
                let request = proto::SignCounterpartyCommitmentRequest {
                    slot,
                    commitment_number: number,
                    counterparty_nonce,
                    ..Default::default()
                };
                signer.sign_counterparty_commitment(request).await?;
            }
            Some(Operation::StoreRemoteSecret {
                number,
                secret,
                next_point,
                ..
            }) => {
                let request = proto::ValidateCounterpartyRevocationRequest {
                    slot,
                    commitment_number: number,
                    per_commitment_secret: secret.0.into(),
                    next_per_commitment_point: next_point.to_compressed().into(),
                };
                signer.validate_counterparty_revocation(request).await?;
            }
            Some(Operation::HoldLocal { signatures, .. }) => {
                let signatures = Some(proto::CommitmentSignatures {
                    partial_signature: signatures.partial_signature.0.into(),
                    nonce: signatures.nonce.to_bytes().into(),
                    htlc_signatures: Vec::new(),
                });
                let request = proto::ValidateHolderCommitmentRequest {
                    slot,
                    commitment_number: number,
                    updates: Vec::new(),
                    signatures,
                };
                signer.validate_holder_commitment(request).await?;
            }
            Some(operation) => bail!("{operation:?} is not part of an update"),
            None => drop(
                signer
                    .revoke_holder_commitment(proto::RevokeHolderCommitmentRequest {
                        slot,
                        commitment_number: number - 1,
                    })
                    .await?,
            ),
        }
        Ok(())
    }
}

fn build_sign_remote(number: u64) -> Operation {
    Operation::SignRemote {
        number,
        updates: Vec::new(),
        dropped_htlc_ids: Vec::new(),
    }
}

/// Prints the latency of updates without HTLCs. The peer's work is not timed.
async fn time_updates(
    name: &str,
    interface: &mut Interface,
    observer: &Client,
    peer: &mut Counterparty,
    slot: Slot,
) -> Result<()> {
    let mut durations = Vec::new();
    while durations.len() < UPDATE_COUNT as usize {
        let record = observer.read_record(slot).await?;
        let Some(certified) = record.certified.filter(|_| record.pending_steps.is_empty()) else {
            continue;
        };
        let number = certified.state.get_next_local_number();
        let (secret, next_point) = (
            RemoteSecret(peer.derive_secret(number - 1)),
            peer.derive_point(number + 1),
        );
        let store = Operation::StoreRemoteSecret {
            number: number - 1,
            secret,
            next_point,
            proof: None,
        };
        let hold = peer.build_hold(
            observer.cluster(),
            &observer.get_settings(),
            &certified.state,
            Vec::new(),
        )?;
        let peer_nonce = peer.generate_nonce()?;
        let start = Instant::now();
        for operation in [
            Some(build_sign_remote(number)),
            Some(store),
            Some(hold),
            None,
        ] {
            interface.call(slot, number, operation, peer_nonce).await?;
        }
        durations.push(start.elapsed());
    }
    durations.sort();
    println!(
        "{name}: p50 {:.2?}, p99 {:.2?}",
        durations[durations.len() / 2],
        durations[durations.len() * 99 / 100]
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let executable = std::env::args()
        .nth(1)
        .context("expected the path of the lnquorum binary")?;
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::launch(ClusterOptions {
        starts_node: false,
        ..ClusterOptions::new(executable, directory.path())
    })?;
    let node_path = cluster.get_directory(Process::Node);
    let follower = Follower::start(
        RpcClient::new(&cluster.get_ledger_config())?,
        FollowerConfig::default(),
    );
    let client = Client::open(&CoordinatorDirectory::load(&node_path)?, Arc::new(follower)).await?;
    let observer = Client::connect(&CoordinatorDirectory::load(directory.path())?).await?;
    client
        .subscribe_availability()
        .wait_for(|is_available| *is_available)
        .await?;

    let mut peer = Counterparty::new(1);
    let state = client.reserve_slot().await?;
    let slot = state.slot;
    let submit = |operations| {
        client.submit(StepRequest {
            slot,
            operations,
            note: Vec::new(),
            peer_nonce: None,
        })
    };
    let opening = peer.build_opening(&state, ChannelTerms::default(), |_| OutPoint::null())?;
    let state = submit(vec![
        Operation::Open(Box::new(opening)),
        build_sign_remote(0),
    ])
    .await?
    .state;
    let hold = peer.build_hold(client.cluster(), &client.get_settings(), &state, Vec::new())?;
    submit(vec![
        hold,
        Operation::Ready {
            remote_point: peer.derive_point(1),
        },
    ])
    .await?;
    time_updates(
        "library",
        &mut Interface::Library(client.clone()),
        &observer,
        &mut peer,
        slot,
    )
    .await?;
    client.shut_down().await;
    drop(client);

    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let endpoint = Endpoint::new(format!("https://{}", listener.local_addr()?))?;
    tokio::spawn(
        Gateway::open(&node_path)
            .await?
            .serve(listener, std::future::pending()),
    );
    let mut signer = SignerClient::new(
        endpoint
            .tls_config(build_client_tls_config(
                &node_path.join(CREDENTIALS_DIRECTORY),
            )?)?
            .connect()
            .await?,
    );
    while !signer
        .get_info(proto::GetInfoRequest {})
        .await?
        .into_inner()
        .is_available
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    time_updates(
        "gateway",
        &mut Interface::Gateway(signer),
        &observer,
        &mut peer,
        slot,
    )
    .await
}

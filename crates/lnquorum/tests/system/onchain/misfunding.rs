//! A peer that names an outpoint of its choice as the funding output.

use std::pin::Pin;
use std::sync::Arc;

use bitcoin::{Network, OutPoint, constants::genesis_block};
use lnquorum_chain::{RpcClient, RpcError, RpcTransport};
use lnquorum_sim::cluster::LocalCluster;
use lnquorum_sim::ledger::LedgerClient;
use lnquorum_sim::peers::{
    ChannelEvent, Command, Dialer, EventKind, PeerOptions, Peers, PeersConfig,
};
use serde_json::json;

use crate::node::fixture::{TIMEOUT, wait_until};

/// A faucet that answers every request with one outpoint.
#[derive(Debug)]
struct FixedFaucet(OutPoint);

impl RpcTransport for FixedFaucet {
    fn exchange(
        &self,
        _: Vec<u8>,
    ) -> Pin<Box<dyn Future<Output = Result<Vec<u8>, RpcError>> + Send + '_>> {
        Box::pin(async { Ok(json!({"result": [self.0]}).to_string().into_bytes()) })
    }
}

/// bitcoind answers a look-up of this outpoint's transaction with an error of its own.
pub fn get_genesis_outpoint() -> OutPoint {
    OutPoint::new(genesis_block(Network::Regtest).txdata[0].compute_txid(), 0)
}

/// Has a new peer with `seed` get `funding_signed` for a channel on `outpoint`, and then leave.
pub async fn open_misfunded_channel(cluster: &LocalCluster, seed: u64, outpoint: OutPoint) {
    let faucet = RpcClient::with_transport(Arc::new(FixedFaucet(outpoint)));
    let mut peers = Peers::start(PeersConfig {
        dialer: Dialer::for_addresses(vec![cluster.get_node_config().peer_listen]),
        node_id: cluster.load_node_key().unwrap().get_node_id(),
        ledger: LedgerClient::from_rpc(faucet),
        peer_count: 1,
        options: PeerOptions::new(seed),
    });
    // An attempt fails until the peer is connected.
    let named_outpoint = wait_until("funding_signed", async || {
        let command = Command::OpenChannel {
            peer_index: 0,
            request_id: 0,
            funding_sat: 1_000_000,
            push_msat: 0,
        };
        peers.commands.send(command).await.unwrap();
        loop {
            let event = tokio::time::timeout(TIMEOUT, peers.events.recv()).await;
            match event.unwrap().unwrap().kind {
                EventKind::OpenFailed { .. } => return None,
                EventKind::Channel {
                    event:
                        ChannelEvent::Funded {
                            funding_outpoint, ..
                        },
                    ..
                } => return Some(funding_outpoint),
                _ => {}
            }
        }
    })
    .await;
    assert_eq!(named_outpoint, outpoint);
}

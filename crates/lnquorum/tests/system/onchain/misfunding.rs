//! A peer that names an outpoint of its choice as the funding output.

use bitcoin::{Network, OutPoint, constants::genesis_block};
use lnquorum_testkit::cluster::LocalCluster;
use lnquorum_testkit::ledger::{Behavior, LedgerClient};
use lnquorum_testkit::peers::{
    ChannelEvent, Command, Dialer, EventKind, PeerOptions, Peers, PeersConfig,
};

use crate::node::fixture::{TIMEOUT, wait_until};

/// bitcoind answers a look-up of this outpoint's transaction with an error of its own.
pub fn get_genesis_outpoint() -> OutPoint {
    OutPoint::new(genesis_block(Network::Regtest).txdata[0].compute_txid(), 0)
}

/// Has a new peer with `seed` get `funding_signed` for a channel on `outpoint`, and then leave.
pub async fn open_misfunded_channel(cluster: &LocalCluster, seed: u64, outpoint: OutPoint) {
    // The node accepts a spent outpoint only while its transaction looks unconfirmed.
    let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
    let message = "No such mempool or blockchain transaction. Use gettransaction";
    let behavior = Behavior::default().with_error("getrawtransaction", -5, message);
    ledger.set_behavior(&behavior).await.unwrap();
    let mut peers = Peers::start(PeersConfig {
        dialer: Dialer::for_addresses(vec![cluster.get_node_config().peer_listen]),
        node_id: cluster.load_node_key().unwrap().get_node_id(),
        ledger: LedgerClient::with_fixed_faucet(outpoint),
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
    ledger.set_behavior(&Behavior::default()).await.unwrap();
    assert_eq!(named_outpoint, outpoint);
}

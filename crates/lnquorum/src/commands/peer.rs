//! `lnquorum peer`: connects, lists and disconnects the peers of a running node.

use anyhow::ensure;
use lnquorum_node::control::{ConnectRequest, PeerSummary, PeerUri, Request, parse_peer_id};

use super::node_control::NodeDirectory;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Dial a peer, store its addresses, and keep it connected from then on.
    Connect {
        #[command(flatten)]
        node: NodeDirectory,
        /// Up to 8 addresses of one peer, which replace its stored ones. The default port is 9735.
        #[arg(required = true, value_name = "ID@HOST[:PORT]")]
        uris: Vec<PeerUri>,
        /// Store the addresses even if the peer is offline, and dial in the background.
        #[arg(long)]
        no_wait: bool,
    },
    /// Print each peer that has a connection, a stored address or a channel, as JSON.
    List {
        #[command(flatten)]
        node: NodeDirectory,
    },
    /// Remove a peer's stored addresses, and close its connection. The peer can dial again.
    Disconnect {
        #[command(flatten)]
        node: NodeDirectory,
        /// The peer's node id.
        #[arg(value_name = "ID", value_parser = parse_peer_id)]
        peer_id: [u8; 33],
        /// Also if the peer has channels. They stay open.
        #[arg(long)]
        force: bool,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        let (node, request) = match args.action {
            Action::Connect {
                node,
                uris,
                no_wait,
            } => (node, build_connect_request(&uris, no_wait)?),
            Action::List { node } => {
                let peers: Vec<PeerSummary> =
                    (node.connect().await?.call(Request::ListPeers)).await?;
                println!("{}", serde_json::to_string_pretty(&peers)?);
                return Ok(());
            }
            Action::Disconnect {
                node,
                peer_id,
                force,
            } => (node, Request::DisconnectPeer { peer_id, force }),
        };
        let peer: PeerSummary = node.connect().await?.call(request).await?;
        println!("{}", serde_json::to_string_pretty(&peer)?);
        Ok(())
    })
}

/// `uris` is not empty.
fn build_connect_request(uris: &[PeerUri], skips_dial: bool) -> anyhow::Result<Request> {
    let peer_id = uris[0].peer_id;
    ensure!(
        uris.iter().all(|uri| uri.peer_id == peer_id),
        "expected the addresses of one node id; run the command once for each peer"
    );
    Ok(Request::ConnectPeer(ConnectRequest {
        peer_id,
        addresses: uris.iter().map(|uri| uri.address.to_string()).collect(),
        skips_dial,
    }))
}

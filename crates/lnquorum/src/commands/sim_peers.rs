//! `lnquorum sim-peers`: runs simulated peers behind a control socket.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use lnquorum_bench::workload::PeerProfile;
use lnquorum_channel::CommitmentFormat;
use lnquorum_crypto::Point;
use lnquorum_ledger::RpcConfig;
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::peers::{Dialer, PeerOptions, PeersConfig, serve_control_socket};
use tokio::net::TcpListener;

/// Arguments of `lnquorum sim-peers`.
#[derive(clap::Args)]
pub struct Args {
    /// Address of the unauthenticated control socket.
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Address on which the node accepts peers. The peers try repeated ones in turn.
    #[arg(long, required = true)]
    node: Vec<SocketAddr>,
    /// The node's id, as `status` prints it.
    #[arg(long, value_parser = parse_node_id)]
    node_id: Point,
    /// URL of the simulated ledger.
    #[arg(long)]
    ledger_url: String,
    /// File with the ledger's `user:password`.
    #[arg(long)]
    ledger_cookie_file: Option<PathBuf>,
    /// Number of peers, with one connection each.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    peer_count: u32,
    /// Milliseconds added to each round trip between a peer and the node.
    #[arg(long, default_value_t = 0.0)]
    round_trip_ms: f64,
    /// Seed of all keys and preimages.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Derive per-commitment secrets from a shachain instead of independently.
    #[arg(long)]
    shachain: bool,
    /// Use keyed anchors instead of zero-fee commitments.
    #[arg(long)]
    anchors: bool,
    /// Do not broadcast the latest commitment when the node sends `error`.
    #[arg(long)]
    no_close_on_error: bool,
    /// Reconnect if the node has not answered a `commitment_signed` for this long. Default: never.
    #[arg(long)]
    reply_timeout_s: Option<u32>,
}

/// Prints the control socket's address, and runs the peers while one controller is connected.
pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        let ledger = RpcConfig {
            cookie_file: args.ledger_cookie_file,
            ..RpcConfig::new(args.ledger_url)
        };
        let profile = PeerProfile {
            round_trip_ms: args.round_trip_ms,
            ..PeerProfile::default()
        };
        let config = PeersConfig {
            dialer: Dialer::for_addresses(args.node).add_round_trip(profile.get_round_trip()?)?,
            node_id: args.node_id,
            ledger: LedgerClient::new(&ledger)?,
            peer_count: args.peer_count,
            options: PeerOptions {
                uses_shachain: args.shachain,
                closes_on_error: !args.no_close_on_error,
                reply_timeout: args
                    .reply_timeout_s
                    .map(|seconds| Duration::from_secs(seconds.into())),
                ..PeerOptions::new(args.seed).with_format(match args.anchors {
                    true => CommitmentFormat::Anchors,
                    false => CommitmentFormat::ZeroFee,
                })
            },
        };
        let listener = TcpListener::bind(args.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
        println!("{}", listener.local_addr()?);
        serve_control_socket(listener, config)
            .await
            .context("the control connection failed")
    })
}

fn parse_node_id(text: &str) -> anyhow::Result<Point> {
    Ok(Point::from_compressed(&hex::FromHex::from_hex(text)?)?)
}

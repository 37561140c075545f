//! `lnquorum sim-ledger`: runs the simulated ledger.

use std::{net::SocketAddr, num::NonZeroU64, path::PathBuf, time::Duration};

use anyhow::Context;
use lnquorum_testkit::ledger::{Ledger, LedgerServer, MempoolPolicy, ServerOptions};

/// Arguments of `lnquorum sim-ledger`.
#[derive(clap::Args)]
pub struct Args {
    /// Address to serve JSON-RPC on.
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// File with the `user:password` that requests must carry.
    #[arg(long)]
    cookie_file: Option<PathBuf>,
    /// Mine one block per interval, instead of only on request.
    #[arg(long)]
    block_interval_ms: Option<NonZeroU64>,
    /// Bitcoin Core release whose mempool policy applies: `core31` or `core29`.
    #[arg(long, default_value = "core31")]
    mempool_policy: MempoolPolicy,
    /// Keep only this many blocks, and no transaction index, as a pruned bitcoind does.
    #[arg(long, value_parser = clap::value_parser!(u32).range(288..))]
    retained_block_count: Option<u32>,
}

/// Serves a new in-memory chain until the process is interrupted, and prints its URL.
pub fn run(args: Args) -> anyhow::Result<()> {
    let read_credentials = |path: PathBuf| {
        let text = std::fs::read_to_string(&path);
        text.map(|text| text.trim_end().to_owned())
            .with_context(|| format!("cannot read {}", path.display()))
    };
    let options = ServerOptions {
        listen_address: args.listen,
        credentials: args.cookie_file.map(read_credentials).transpose()?,
        block_interval: args
            .block_interval_ms
            .map(|interval| Duration::from_millis(interval.get())),
    };
    let ledger = Ledger::new();
    ledger.set_policy(args.mempool_policy);
    if let Some(block_count) = args.retained_block_count {
        ledger.enable_pruning(block_count);
    }
    super::block_on(async {
        let server = LedgerServer::start(ledger, options).await;
        let server = server.with_context(|| format!("cannot listen on {}", args.listen))?;
        println!("{}", server.get_rpc_config().url);
        Ok(tokio::signal::ctrl_c().await?)
    })
}

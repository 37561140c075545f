//! `lnquorum gateway`: serves the client API over gRPC.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use lnquorum_device::reload::run_with_roster_switches;
use lnquorum_failover::ProcessState;
use lnquorum_gateway::Gateway;
use lnquorum_setup::CoordinatorDirectory;
use tokio::net::TcpListener;
use tokio::runtime::Builder;

/// Arguments of `lnquorum gateway`.
#[derive(clap::Args)]
pub struct Args {
    /// The node's directory. Callers authenticate with the files in DIR/gateway.
    #[arg(long)]
    dir: PathBuf,
    /// Address of the gRPC server.
    #[arg(long, default_value = "127.0.0.1:9739")]
    listen: SocketAddr,
}

/// Prints the server's address, and serves until SIGINT or SIGTERM.
pub fn run(args: Args) -> anyhow::Result<()> {
    let listener = std::net::TcpListener::bind(args.listen)
        .with_context(|| format!("cannot listen on {}", args.listen))?;
    listener.set_nonblocking(true)?;
    let (process, mut address) = (ProcessState::default(), Some(listener.local_addr()?));
    // A gateway is stopped for a rotation, so no request ends its run.
    let switch_roster = std::future::pending;
    let serve = async |keys, stop| {
        let directory = CoordinatorDirectory::load_with_keys(&args.dir, keys)?;
        let gateway = Gateway::start_run(&args.dir, directory, &process).await?;
        if let Some(address) = address.take() {
            println!("{address}");
        }
        Ok(gateway
            .serve(TcpListener::from_std(listener.try_clone()?)?, stop)
            .await?)
    };
    run_with_roster_switches(&args.dir, Builder::new_multi_thread(), switch_roster, serve)
}

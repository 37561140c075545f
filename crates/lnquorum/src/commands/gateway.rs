//! `lnquorum gateway`: serves the client API over gRPC.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use lnquorum_gateway::Gateway;
use tokio::net::TcpListener;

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
    super::block_on(async {
        let shutdown = super::listen_for_shutdown()?;
        let listener = TcpListener::bind(args.listen)
            .await
            .with_context(|| format!("cannot listen on {}", args.listen))?;
        let gateway = Gateway::open(&args.dir).await?;
        println!("{}", listener.local_addr()?);
        Ok(gateway.serve(listener, shutdown).await?)
    })
}

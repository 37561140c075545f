//! `setup relay`, and the option `--relay` of the commands that use an exchange directory.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use lnquorum_console::relay::{RelayClient, serve_relay};

use crate::process::{block_on, listen_for_shutdown};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, clap::Args)]
pub struct RelayOption {
    /// Synchronize the exchange directory with this `setup relay`, instead of copying files.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    relay: Option<String>,
}

impl RelayOption {
    pub fn is_set(&self) -> bool {
        self.relay.is_some()
    }

    /// Runs `command`. With a relay, synchronizes `exchange_directory` before, during and after it.
    /// After a permanent error of the relay, `command` may still run, so the process must exit.
    pub fn run_command(
        &self,
        exchange_directory: &Path,
        max_bytes: u64,
        command: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let Some(address) = &self.relay else {
            return command();
        };
        let mut client = RelayClient::new(address, exchange_directory, max_bytes)?;
        block_on(async {
            synchronize_with_retries(&mut client, address).await?;
            let result = tokio::select! {
                result = tokio::task::spawn_blocking(command) => result?,
                result = synchronize_until_error(&mut client, address) => return result,
            };
            if result.is_err() {
                // The others can need the last vote or the refusal of a command that has failed.
                client.synchronize_files().await.ok();
                return result;
            }
            synchronize_with_retries(&mut client, address)
                .await
                .context("this host is done, but the others may lack its files")
        })
    }
}

/// Serves `exchange_directory` at `address` until SIGINT or SIGTERM.
pub(super) fn run_relay(exchange_directory: &Path, address: SocketAddr) -> anyhow::Result<()> {
    block_on(async {
        let shutdown = listen_for_shutdown()?;
        let listener = (tokio::net::TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on {address}"))?;
        println!("The relay listens on {}", listener.local_addr()?);
        tokio::select! {
            result = serve_relay(listener, exchange_directory) => Ok(result?),
            () = shutdown => Ok(()),
        }
    })
}

async fn synchronize_until_error(client: &mut RelayClient, address: &str) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        synchronize_with_retries(client, address).await?;
    }
}

/// Reports only the first transient error, so that a relay cannot flood the console.
async fn synchronize_with_retries(client: &mut RelayClient, address: &str) -> anyhow::Result<()> {
    let mut is_reported = false;
    loop {
        match client.synchronize_files().await {
            Err(error) if error.is_transient() => {
                if !std::mem::replace(&mut is_reported, true) {
                    eprintln!("relay {address}: {error}; retrying");
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result.with_context(|| format!("relay {address}")),
        }
    }
}

fn parse_address(text: &str) -> Result<String, String> {
    lnquorum_setup::Participant::check_address(text).map(|()| text.into())
}

//! Keeps a process running through a rotation, which replaces its manifest and perhaps its keys.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use lnquorum_setup::rotation::{PauseRequest, is_rotating};
use lnquorum_setup::{KeyFile, MANIFEST_FILE, ManifestFile};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::SetOnce;

use crate::process::listen_for_shutdown;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval during a rotation, in which it adds to the pause.
const ROTATION_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long the tasks of one run may take to release their sockets and stores.
const RUNTIME_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Completes when a run has to end.
pub type StopSignal = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Runs `serve` with the keys of `directory`, on a runtime from `builder`, until SIGINT or SIGTERM.
/// It ends the run for a [`PauseRequest`] or the manifest of a later roster, and then starts another.
/// It also starts another if `serve` returns `Ok` by itself.
pub fn run_with_reloads(
    directory: &Path,
    builder: Builder,
    serve: impl AsyncFnMut(KeyFile, StopSignal) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    run_with_roster_switches(directory, builder, || std::future::ready(false), serve)
}

/// Like [`run_with_reloads`], but it first calls `switch_roster`. If that returns `true`, the run has
/// followed the rotation by itself, and continues.
pub fn run_with_roster_switches<F: Future<Output = bool> + Send>(
    directory: &Path,
    mut builder: Builder,
    switch_roster: impl Fn() -> F + Clone + Send + 'static,
    mut serve: impl AsyncFnMut(KeyFile, StopSignal) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut keys = KeyFile::load(directory)?;
    let monitor = start_runtime(
        Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("reload"),
    )?;
    let shutdown = Arc::new(SetOnce::new());
    let (signal, sender) = (
        monitor.block_on(async { listen_for_shutdown() })?,
        shutdown.clone(),
    );
    monitor.spawn(async move {
        signal.await;
        sender.set(())
    });
    loop {
        let reload_keys = keys.prepare_reload();
        let (path, switch_roster) = (directory.to_owned(), switch_roster.clone());
        let (first_change, receiver) = (wait_for_rotation(path.clone()), shutdown.clone());
        let change = async move {
            first_change.await;
            while switch_roster().await {
                wait_for_rotation(path.clone()).await;
            }
        };
        let stop = monitor.spawn(async move {
            tokio::select! {
                _ = receiver.wait() => {}
                () = change => tracing::info!("pausing for a rotation"),
            }
        });
        let (stop_handle, runtime) = (stop.abort_handle(), start_runtime(&mut builder)?);
        let stopped = Arc::new(SetOnce::new());
        let stopped_sender = stopped.clone();
        let signal = async move {
            stop.await.ok();
            stopped_sender.set(()).ok();
        };
        let result = runtime.block_on(serve(keys, Box::pin(signal)));
        stop_handle.abort();
        let is_repeated = match result {
            Ok(()) => true,
            // A command that requests a pause while this run starts can lock the stores first.
            Err(_) => !stopped.initialized() && PauseRequest::is_active(directory),
        };
        if !is_repeated || shutdown.initialized() {
            runtime.shutdown_background();
            return result;
        }
        runtime.shutdown_timeout(RUNTIME_SHUTDOWN_TIMEOUT);
        while PauseRequest::is_active(directory) {
            if shutdown.initialized() {
                return Ok(());
            }
            std::thread::sleep(ROTATION_POLL_INTERVAL);
        }
        lnquorum_voter::StoppedVoter::resume_installation(directory)?;
        keys = reload_keys()?;
    }
}

fn start_runtime(builder: &mut Builder) -> anyhow::Result<Runtime> {
    (builder.enable_all().build()).context("cannot start the Tokio runtime")
}

/// Completes at a pause request, or once a rotation has replaced the manifest that `directory` has now.
/// A manifest that is damaged, or of another cluster, does not end a run.
fn wait_for_rotation(directory: PathBuf) -> impl Future<Output = ()> {
    let path = directory.join(MANIFEST_FILE);
    let read_version = |path: &Path| {
        path.metadata()
            .ok()
            .map(|file| (file.ino(), file.ctime(), file.ctime_nsec()))
    };
    let mut version = read_version(&path);
    let fingerprint = ManifestFile::read_fingerprint(&path).ok();
    async move {
        while !PauseRequest::is_active(&directory) {
            let previous = std::mem::replace(&mut version, read_version(&path));
            if previous != version
                && let (Ok(manifest), Some(fingerprint)) = (ManifestFile::load(&path), fingerprint)
                && manifest.list_earlier_fingerprints().contains(&fingerprint)
            {
                return;
            }
            let interval = match is_rotating(&directory) {
                true => ROTATION_POLL_INTERVAL,
                false => POLL_INTERVAL,
            };
            tokio::time::sleep(interval).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_ledger::RpcConfig;
    use lnquorum_setup::{InitOptions, Name, initialize_participant};

    use super::*;

    #[test]
    fn failed_start_is_repeated_only_after_a_pause_request() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("node");
        let options = InitOptions {
            is_dormant: false,
            name: Name::Node,
            address: None,
            listen: None,
            ledger: Some(RpcConfig::new("http://127.0.0.1:0")),
            passphrase: None,
        };
        initialize_participant(&directory, &root.path().join("exchange"), options).unwrap();
        let mut run_count = 0;
        let result = run_with_reloads(&directory, Builder::new_current_thread(), async |_, _| {
            run_count += 1;
            if run_count == 1 {
                // The request ends with this run's runtime.
                let request = PauseRequest::acquire(&directory)?;
                tokio::spawn(async move {
                    std::future::pending::<()>().await;
                    drop(request);
                });
            }
            anyhow::bail!("run {run_count} failed")
        });
        assert_eq!(result.unwrap_err().to_string(), "run 2 failed");
    }
}

//! Ownership of a local cluster's directory.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lnquorum_setup::{Name, create_private_directory};
use rustix::process::{Pid, Signal, kill_process};

use super::ClusterError;
use super::child::POLL_INTERVAL;

pub(super) const LOG_DIRECTORY: &str = "logs";
pub(super) const EXCHANGE_DIRECTORY: &str = "exchange";
pub(super) const SNAPSHOT_DIRECTORY: &str = "snapshots";
const LOCK_FILE: &str = "cluster.lock";
const STOP_TIMEOUT: Duration = Duration::from_secs(120);

/// Locks `directory`, records this process as its owner, and removes a stopped cluster from it.
pub(super) fn claim_directory(directory: &Path) -> Result<File, ClusterError> {
    create_private_directory(directory)?;
    let lock_path = directory.join(LOCK_FILE);
    let entries = list_cluster_entries(directory)?;
    if let (false, Some(entry)) = (lock_path.exists(), entries.first()) {
        return Err(ClusterError::ForeignEntry(entry.clone()));
    }
    let mut lock = File::options().create(true).append(true).open(lock_path)?;
    if !try_lock(&lock)? {
        return Err(ClusterError::DirectoryInUse(directory.into()));
    }
    lock.set_len(0)?;
    lock.write_all(std::process::id().to_string().as_bytes())?;
    entries.iter().try_for_each(fs::remove_dir_all)?;
    fs::create_dir(directory.join(LOG_DIRECTORY))?;
    Ok(lock)
}

/// Sends SIGTERM to the process that runs the cluster in `directory`, and waits until it has
/// released the directory. Returns `false` if no cluster was running.
pub fn stop_cluster_owner(directory: &Path) -> Result<bool, ClusterError> {
    let lock_path = directory.join(LOCK_FILE);
    let lock = match File::open(&lock_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    // The recorded pid is trusted only while its lock is held, because pids are reused.
    if try_lock(&lock)? {
        return Ok(false);
    }
    let pid = fs::read_to_string(&lock_path)?
        .parse()
        .ok()
        .filter(|pid| *pid > 0);
    let pid = pid.and_then(Pid::from_raw);
    let pid = pid.ok_or_else(|| io::Error::other(format!("no pid in {}", lock_path.display())))?;
    kill_process(pid, Signal::TERM).map_err(io::Error::from)?;
    let deadline = Instant::now() + STOP_TIMEOUT;
    while !try_lock(&lock)? {
        if Instant::now() > deadline {
            return Err(ClusterError::Timeout(format!("process {pid} to stop")));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

/// Replaces `destination` with a recursive copy of `source`.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    remove_directory(destination)?;
    fs::create_dir_all(destination)?;
    fs::set_permissions(destination, source.metadata()?.permissions())?;
    for entry in source.read_dir()? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

pub(super) fn remove_directory(path: &Path) -> io::Result<()> {
    if path.exists() {
        fs::remove_dir_all(path)
    } else {
        Ok(())
    }
}

fn list_cluster_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in directory.read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.parse::<Name>().is_ok()
            || [LOG_DIRECTORY, EXCHANGE_DIRECTORY, SNAPSHOT_DIRECTORY].contains(&name.as_str())
        {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

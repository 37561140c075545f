//! Child processes that cannot outlive their parent.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

const PARENT_PID_VARIABLE: &str = "LNQUORUM_PARENT_PID";
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_TAIL_LINE_COUNT: usize = 15;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Makes the kernel kill this process when its parent dies, if a [`Child`] started it.
/// The executable calls this first in `main`. It also covers SIGKILL and a stopped child.
pub fn bind_to_parent_process() {
    let Ok(expected_pid) = std::env::var(PARENT_PID_VARIABLE) else {
        return;
    };
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::set_parent_process_death_signal(Some(Signal::KILL)) {
        tracing::warn!(%error, "cannot set the parent death signal");
    }
    let exit_if_orphaned = move || {
        if std::os::unix::process::parent_id().to_string() != expected_pid {
            process::exit(1);
        }
    };
    // The parent may have died before the signal was set.
    exit_if_orphaned();
    #[cfg(not(target_os = "linux"))]
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(200));
            exit_if_orphaned();
        }
    });
}

/// Gives the Rayon and Tokio pools of `command` and its children 4 threads instead of one per core.
/// With a test per core, the thread count otherwise grows with the square of the core count, and
/// reaches Linux's default `pid_max` at about 40 cores.
pub fn limit_thread_pools(command: &mut Command) -> &mut Command {
    command.envs([("RAYON_NUM_THREADS", "4"), ("TOKIO_WORKER_THREADS", "4")])
}

/// A running `lnquorum` process. Dropping it kills and reaps the process.
pub struct Child {
    process: process::Child,
    log_path: PathBuf,
}

impl Child {
    /// Starts `command`, and appends its standard output and error to `log_path`.
    pub fn spawn(mut command: Command, log_path: &Path) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log_path)?;
        command
            .env(PARENT_PID_VARIABLE, process::id().to_string())
            // Ctrl-C reaches only the parent, which would otherwise see its children fail.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        Ok(Self {
            process: spawn_from_static_thread(command)?,
            log_path: log_path.into(),
        })
    }

    /// The process id.
    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Returns the exit status if the process has ended.
    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        self.process.try_wait()
    }

    /// Sends `signal`, unless the process has ended.
    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.poll_exit()?.is_none() {
            kill_process(Pid::from_child(&self.process), signal)?;
        }
        Ok(())
    }

    /// Runs `action` while every thread of the process is stopped.
    pub fn run_while_paused(&mut self, action: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.send_signal(Signal::STOP)?;
        if self.poll_exit()?.is_none() {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(&self.process)), options)?;
        }
        let result = action();
        self.send_signal(Signal::CONT)?;
        result
    }

    /// Sends SIGTERM and waits. A process that is still running after 10 s is killed.
    pub fn stop(mut self) -> io::Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT)?;
        let deadline = Instant::now() + STOP_TIMEOUT;
        while self.poll_exit()?.is_none() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        self.process.kill()?;
        self.process.wait()
    }

    /// Returns the last lines of the process's log, for an error message.
    pub fn read_log_tail(&self) -> String {
        read_log_tail(&self.log_path)
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        if let Err(error) = self.process.kill().and_then(|()| self.process.wait()) {
            tracing::warn!(%error, pid = self.pid(), "cannot kill a child process");
        }
    }
}

/// Returns the last lines of the log at `path`, or nothing if it cannot be read.
pub fn read_log_tail(path: &Path) -> String {
    let log = fs::read_to_string(path).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}

/// Linux sends the parent death signal when the spawning *thread* exits, so every child is
/// spawned by one thread that lives as long as the process.
fn spawn_from_static_thread(command: Command) -> io::Result<process::Child> {
    type SpawnRequest = (Command, mpsc::SyncSender<io::Result<process::Child>>);
    static SPAWNER: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::sync_channel::<SpawnRequest>(0);
        std::thread::spawn(move || {
            for (mut command, result_sender) in requests {
                drop(result_sender.send(command.spawn()));
            }
        });
        sender
    });
    let (result_sender, result) = mpsc::sync_channel(1);
    SPAWNER
        .send((command, result_sender))
        .map_err(|error| io::Error::other(error.to_string()))?;
    result.recv().map_err(io::Error::other)?
}

//! An operator's commands to the process of a host, over that host's `failover.listen`.
//!
//! The command sends one [`Command`], and the process answers with a [`HostStatus`] ten times a
//! second. A request lasts as long as its connection.

use std::pin::pin;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_client::{Client, HostLink};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_transport::Connection;
use serde::Serialize;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::election::{Election, POLL_INTERVAL};
use crate::{HostState, ProcessState, Role};

/// What an operator asks of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Nothing but its status.
    GetStatus,
    /// To yield, as soon as the standby is ready.
    HandOver,
    /// To claim, whatever the other host does.
    TakeOver,
}

/// One host's view of both.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct HostStatus {
    /// The host that was asked.
    pub this_host: HostState,
    /// `None` unless the link works in both directions.
    pub other_host: Option<HostState>,
    /// The time without progress after which the standby claims, with any backoff.
    pub timeout_ms: u64,
}

/// Why a command has not had its effect.
#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    /// The host has no second one.
    #[error("config.toml has no table [failover]")]
    LoneHost,
    /// No process runs, or it has another key.
    #[error("no node or gateway answers on failover.listen: {0}")]
    Unreachable(String),
    /// The process has yielded in vain.
    #[error("the standby has not taken over within 2 s, so this host has resumed")]
    Resumed,
    /// The request is withdrawn.
    #[error("timed out, and the request is withdrawn; {0}")]
    Timeout(HostStatus),
}

impl HostStatus {
    pub(crate) fn new(election: &Election, now: Duration) -> Self {
        Self {
            this_host: election.get_state(now),
            other_host: election.get_other_state(now),
            timeout_ms: election.get_timeout(now).as_millis() as u64,
        }
    }

    fn has_completed(self, command: Command) -> bool {
        match command {
            Command::GetStatus => true,
            Command::HandOver => {
                matches!(self.this_host.role, Role::Standby | Role::Replaced)
                    && (self.other_host).is_some_and(|other| other.role == Role::Active)
            }
            Command::TakeOver => self.this_host.role == Role::Active,
        }
    }
}

impl std::fmt::Display for HostStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "this host: {}; the other host: ", self.this_host)?;
        match self.other_host {
            Some(other_host) => other_host.fmt(formatter),
            None => formatter.write_str("not connected"),
        }
    }
}

/// Sends `command` to the process of `directory`, and waits up to `duration` for its effect.
pub async fn run_command(
    directory: &CoordinatorDirectory,
    command: Command,
    duration: Duration,
) -> Result<HostStatus, CommandError> {
    let config = (directory.config.failover.as_ref()).ok_or(CommandError::LoneHost)?;
    let mut last_status: Option<HostStatus> = None;
    let mut follow_status = async || -> Result<HostStatus, CommandError> {
        loop {
            let open = async {
                let connection = HostLink::dial_command(directory, config).await?;
                connection.sender.send(&borsh::to_vec(&command)?).await?;
                Ok::<_, Box<dyn std::error::Error>>(connection)
            };
            let mut connection = match open.await {
                Ok(connection) => Some(connection),
                Err(error) if last_status.is_none() => {
                    return Err(CommandError::Unreachable(format!(
                        "{}: {error}",
                        config.listen
                    )));
                }
                // The process closes its listener between two runs.
                Err(_) => None,
            };
            while let Some(connection) = &mut connection
                && let Some(status) = receive_value::<HostStatus>(connection).await
            {
                let previous_role = last_status.replace(status).map(|last| last.this_host.role);
                if status.has_completed(command) {
                    return Ok(status);
                }
                if (previous_role, status.this_host.role) == (Some(Role::Yielding), Role::Active) {
                    return Err(CommandError::Resumed);
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(duration, follow_status()).await;
    result.unwrap_or_else(|_| match last_status {
        Some(status) => Err(CommandError::Timeout(status)),
        None => Err(CommandError::Unreachable(format!(
            "no answer within {duration:?}"
        ))),
    })
}

pub(crate) async fn serve_commands(
    mut connections: mpsc::Receiver<Connection>,
    clients: watch::Receiver<Option<Client>>,
    process: ProcessState,
) {
    let mut sessions = JoinSet::new();
    while let Some(connection) = connections.recv().await {
        while sessions.try_join_next().is_some() {}
        sessions.spawn(serve_command(connection, clients.clone(), process.clone()));
    }
}

async fn serve_command(
    mut connection: Connection,
    clients: watch::Receiver<Option<Client>>,
    process: ProcessState,
) -> Option<()> {
    let command = receive_value(&mut connection).await?;
    let set_request = |is_requested| {
        process.update_election(|election, _| match command {
            Command::GetStatus => {}
            Command::HandOver => election.is_handover_requested = is_requested,
            Command::TakeOver => election.is_takeover_requested = is_requested,
        })
    };
    // A later epoch may have replaced a claim that precedes the command.
    let mut is_doubtful = command == Command::TakeOver
        && process.update_election(|election, _| election.get_epoch().is_some());
    let mut confirmation = pin!(wait_for_confirmed_epoch(clients));
    set_request(true);
    loop {
        let mut status = process.update_election(|election, now| HostStatus::new(election, now));
        if is_doubtful && status.this_host.role == Role::Active {
            status.this_host.role = Role::Claiming;
        }
        connection
            .sender
            .try_send(&borsh::to_vec(&status).ok()?)
            .ok();
        tokio::select! {
            biased;
            // The command sends nothing more, so this completes when it has ended.
            _ = connection.receiver.receive() => {
                set_request(false);
                return Some(());
            }
            () = &mut confirmation, if is_doubtful => is_doubtful = false,
            () = sleep(POLL_INTERVAL) => {}
        }
    }
}

/// Completes once the voters have confirmed this run's epoch. If they show a later one, the run ends
/// instead, and the command repeats its request to the next run.
async fn wait_for_confirmed_epoch(clients: watch::Receiver<Option<Client>>) {
    loop {
        let client = clients.borrow().clone();
        if let Some(client) = client
            && client.confirm_epoch().await.is_ok()
        {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn receive_value<T: BorshDeserialize>(connection: &mut Connection) -> Option<T> {
    borsh::from_slice(&connection.receiver.receive().await.ok()?).ok()
}

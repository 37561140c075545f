//! One run of a node or a gateway, from standby to replaced.

use std::future::pending;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{Client, ClientError, HostLink, StepFollower, StreamKind};
use lnquorum_ledger::ChainTracker;
use lnquorum_setup::{CoordinatorDirectory, FailoverConfig, SetupError, create_private_directory};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::command::serve_commands;
use crate::data::{StandbyParts, StoreState, report_data_state};
use crate::election::{DataState, POLL_INTERVAL, Rules};
use crate::exporter::serve_exporter;
use crate::probes::{probe_disk, probe_ledger};
use crate::voter_polls::poll_voters;
use crate::{ProcessState, Role};

/// How long a process that yields waits for its steps. The successor finishes the others.
const STEP_GRACE_PERIOD: Duration = Duration::from_millis(100);

/// Why a host cannot start.
#[derive(Debug, thiserror::Error)]
pub enum HostError {
    /// A file of the directory is unusable.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The client cannot open its log, or listen for voters.
    #[error("cannot start the coordinator: {0}")]
    Client(#[from] ClientError),
    /// The exporter cannot listen.
    #[error("cannot export metrics: {0}")]
    Metrics(io::Error),
    /// The link to the other host cannot listen.
    #[error(transparent)]
    Link(io::Error),
    /// The standby cannot read or write the node's store of payments.
    #[error("cannot read the invoices and payments: {0}")]
    Store(io::Error),
}

/// A run's part in the election. Dropping it ends that part.
pub struct Host {
    process: ProcessState,
    chain_tracker: ChainTracker,
    /// The client with the log, once it is open.
    client: watch::Sender<Option<Client>>,
    /// `None` once the election has ended, and on a lone host.
    standby: Option<StandbyParts>,
    /// `None` on a lone host.
    link: Option<HostLink>,
    tasks: JoinSet<()>,
}

impl Host {
    /// Starts a standby for `directory`, which was loaded from `path`. A lone host claims at once.
    pub async fn start(
        path: &Path,
        directory: &CoordinatorDirectory,
        chain_tracker: &ChainTracker,
        process: &ProcessState,
    ) -> Result<Self, HostError> {
        create_private_directory(&directory.data_directory)?;
        let mut host = Self {
            process: process.clone(),
            chain_tracker: chain_tracker.clone(),
            client: watch::Sender::new(None),
            standby: None,
            link: None,
            tasks: JoinSet::new(),
        };
        if let Some(config) = &directory.config.failover {
            // A second process in the directory fails here. It would wait for the marker's lock forever.
            let link = HostLink::open(directory).map_err(HostError::Link)?;
            let link = link.expect("`directory` has the table [failover]");
            process.mark_fenced(path);
            host.start_standby(directory, config, link).await?;
        } else if !process.is_marked_fenced() {
            let ledger = Arc::new(chain_tracker.clone());
            let client = Client::open(directory, ledger.clone()).await?;
            (client.start_exporter(directory, ledger).await).map_err(HostError::Metrics)?;
            host.client.send_replace(Some(client));
        }
        Ok(host)
    }

    /// Waits until this host is elected, and returns the client with the log. Returns `None` if the
    /// run has to end before that, because `stop` has completed or the claim has failed.
    ///
    /// A lone host that an earlier run has marked as fenced waits for `stop`, or two would take turns.
    pub async fn wait_until_active(
        &mut self,
        directory: &CoordinatorDirectory,
        stop: impl Future,
    ) -> Result<Option<Client>, HostError> {
        let _stream = (self.standby.clone()).map(|standby| {
            AbortOnDropHandle::new(tokio::spawn(standby.steps.follow_streams(standby.link)))
        });
        let (_sender, state) = watch::channel(StoreState::ABSENT);
        (self.wait_until_active_with(directory, stop, state, async { Ok(()) })).await
    }

    /// Returns what a standby needs to follow the active process with a store of its own. A lone host has none.
    pub fn get_standby_parts(&self) -> Option<StandbyParts> {
        self.standby.clone()
    }

    /// Returns the link to the other host, unless this is a lone one.
    pub fn get_link(&self) -> Option<&HostLink> {
        self.link.as_ref()
    }

    /// [`Self::wait_until_active`] for a caller that follows with the [`StandbyParts`], and reports `state`.
    /// `finish` ends that. It runs once this host is elected, or `state` is closed by a failure.
    pub async fn wait_until_active_with(
        &mut self,
        directory: &CoordinatorDirectory,
        stop: impl Future,
        state: watch::Receiver<StoreState>,
        finish: impl Future<Output = io::Result<()>>,
    ) -> Result<Option<Client>, HostError> {
        let Some(standby) = self.standby.take() else {
            let client = self.client.borrow().clone();
            if client.is_none() {
                stop.await;
            }
            return Ok(client);
        };
        tokio::select! {
            biased;
            _ = stop => Ok(None),
            () = self.wait_until_replaced() => Ok(None),
            client = self.open_client(directory, standby, state, finish) => client.map(Some),
        }
    }

    /// Completes when the run has to end, so that the next one is the standby. It never does on a
    /// lone host.
    pub async fn wait_until_replaced(&self) {
        if self.link.is_none() {
            return pending().await;
        }
        (self.process.wait_for_role(|role| role == Role::Replaced)).await;
        if let Some(client) = &*self.client.borrow() {
            client.mark_fenced();
        }
    }

    async fn start_standby(
        &mut self,
        directory: &CoordinatorDirectory,
        config: &FailoverConfig,
        link: HostLink,
    ) -> Result<(), HostError> {
        let steps =
            (StepFollower::open(&directory.data_directory).await).map_err(ClientError::Log)?;
        let standby_client = Client::connect(directory).await?;
        let rules = Rules {
            timeout: Duration::from_millis(config.timeout_ms.into()),
            max_sync_duration: Duration::from_millis(config.max_sync_ms.into()),
            update_quorum: standby_client.cluster().quorums().update,
            process_id: standby_client.generate_randomness(),
        };
        let (process, chain_tracker) = (&self.process, &self.chain_tracker);
        process.update_election(|election, _| {
            election.start_run(rules);
            election.data_state = DataState::Incomplete;
        });
        if let Some(listener) =
            (Client::bind_exporter(directory).await).map_err(HostError::Metrics)?
        {
            let (client, names) = (self.client.subscribe(), directory.load_key_names()?);
            let exporter = serve_exporter(
                listener,
                process.clone(),
                client,
                names,
                chain_tracker.clone(),
            );
            self.tasks.spawn(exporter);
        }
        let tasks = &mut self.tasks;
        tasks.spawn(probe_disk(
            directory.data_directory.clone(),
            process.clone(),
        ));
        tasks.spawn(probe_ledger(chain_tracker.clone(), process.clone()));
        tasks.spawn(serve_commands(
            link.accept_streams(StreamKind::Command),
            self.client.subscribe(),
            process.clone(),
        ));
        tasks.spawn(follow_role(
            self.client.subscribe(),
            link.clone(),
            process.clone(),
        ));
        tasks.spawn(exchange_messages(link.clone(), process.clone()));
        self.link = Some(link.clone());
        self.standby = Some(StandbyParts {
            steps,
            link,
            client: standby_client,
        });
        Ok(())
    }

    async fn open_client(
        &self,
        directory: &CoordinatorDirectory,
        standby: StandbyParts,
        state: watch::Receiver<StoreState>,
        finish: impl Future<Output = io::Result<()>>,
    ) -> Result<Client, HostError> {
        let StandbyParts {
            steps,
            link,
            client: standby_client,
        } = standby;
        let polls = tokio::spawn(poll_voters(standby_client.clone(), self.process.clone()));
        let _polls = AbortOnDropHandle::new(polls);
        let is_elected = |role| matches!(role, Role::Active | Role::Yielding);
        tokio::select! {
            biased;
            error = steps.wait_for_failure() => return Err(ClientError::Log(error).into()),
            () = report_data_state(&steps, state, &self.process) => {
                let error = finish.await.err().unwrap_or_else(|| io::Error::other("the standby has stopped"));
                return Err(HostError::Store(error));
            }
            () = self.process.wait_for_role(is_elected) => {}
        }
        let Some(epoch) = self
            .process
            .update_election(|election, _| election.get_epoch())
        else {
            // It is replaced already.
            return pending().await;
        };
        self.process.clear_fenced_mark();
        standby_client.spawn_heartbeats();
        let claim = standby_client.sign_epoch(epoch);
        let (finished, warm_start) = tokio::join!(finish, steps.finish());
        finished.map_err(HostError::Store)?;
        let elected = (standby_client, claim, warm_start.map_err(ClientError::Log)?);
        let ledger = Arc::new(self.chain_tracker.clone());
        let client = Client::open_as_successor(directory, ledger, Some(elected)).await?;
        client.spawn_heartbeats();
        client.serve_standby(&link);
        self.client.send_replace(Some(client.clone()));
        Ok(client)
    }
}

/// Sends this host's state at each change of its role, and each [`POLL_INTERVAL`].
async fn exchange_messages(link: HostLink, process: ProcessState) {
    let send_messages = async {
        let mut role = process.subscribe_role();
        loop {
            send_message(&link, &process);
            tokio::select! {
                () = sleep(POLL_INTERVAL) => {}
                _ = role.changed() => {}
            }
        }
    };
    let receive_messages = async {
        let mut messages = link.subscribe_messages();
        loop {
            // After a lag, the later messages suffice. `link` keeps the sender.
            if let Ok(Ok(message)) = messages.recv().await.map(|bytes| borsh::from_slice(&bytes)) {
                process.update_election(|election, now| election.handle_message(message, now));
            }
        }
    };
    tokio::join!(send_messages, receive_messages);
}

fn send_message(link: &HostLink, process: &ProcessState) {
    let message = process.update_election(|election, now| election.build_message(now));
    link.send_message(borsh::to_vec(&message).expect("writing to a vector cannot fail"));
}

/// Stops the client while the host yields, and tells the election when the client is fenced.
async fn follow_role(
    mut clients: watch::Receiver<Option<Client>>,
    link: HostLink,
    process: ProcessState,
) {
    let mut roles = process.subscribe_role();
    loop {
        let (role, client) = (
            *roles.borrow_and_update(),
            clients.borrow_and_update().clone(),
        );
        let apply_role = async {
            if let Some(client) = client.as_ref().filter(|_| role != Role::Replaced) {
                client.set_yielding(role == Role::Yielding);
            }
            if role == Role::Yielding {
                if let Some(client) = &client {
                    timeout(STEP_GRACE_PERIOD, client.wait_for_steps())
                        .await
                        .ok();
                    client.flush_stream().await;
                }
                process.update_election(|election, _| election.handle_stop());
                send_message(&link, &process);
            }
            pending().await
        };
        let wait_until_fenced = async {
            match &client {
                Some(client) => client.wait_until_fenced().await,
                None => pending().await,
            }
        };
        tokio::select! {
            () = apply_role => {}
            () = wait_until_fenced => return process.update_election(|election, _| election.handle_fence()),
            _ = roles.changed() => {}
            Ok(()) = clients.changed() => {}
        }
    }
}

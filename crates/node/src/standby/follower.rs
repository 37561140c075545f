//! The standby's side: it applies the active node's updates to its store, and tells whether that is complete.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{
    Client, HostLink, StepFollower, StreamKind, receive_stream_message, send_stream_message,
};
use lnquorum_failover::StoreState;
use lnquorum_protocol::PAYMENT_SLOT;
use lnquorum_transport::Connection;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::copy::keep_own_records;
use super::{Greeting, MergedEntries, Plan, Update};
use crate::accounting::journal::{BatchId, Journal, convert_rows};
use crate::accounting::merge::{list_mergeable_entries, select_unrecorded_entries};
use crate::accounting::{Entry, has_history};
use crate::channel::StepMetadata;
use crate::data_log::get_log;
use crate::data_log::outbox::{join_log, read_transferable_records};
use crate::data_log::repair::{OfferedRecord, list_offered_records};
use crate::data_log::replay::{Changes, Position};
use crate::payment_store::PaymentStore;

const REDIAL_DELAY: Duration = Duration::from_millis(100);
/// How often a standby without a stream reads slot 0, whose log a lone host can trim.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A merge takes no further batch at this many entries.
const MAX_MERGED_COUNT: usize = 65_536;
/// The records that the active host compares while it delays its own writes.
const MAX_OFFERED_COUNT: usize = 2048;

/// Follows the active node with a [`PaymentStore`] and a [`StepFollower`].
pub struct NodeStandby {
    state: watch::Receiver<StoreState>,
    stop: CancellationToken,
    task: AbortOnDropHandle<io::Result<Arc<PaymentStore>>>,
}

struct Follower {
    store: Arc<PaymentStore>,
    steps: StepFollower,
    link: HostLink,
    client: Client,
    state: watch::Sender<StoreState>,
    /// Ends only the waits for the network, so that no write to the store is in flight afterwards.
    stop: CancellationToken,
}

impl NodeStandby {
    /// Starts to follow on `link`. `client` has no log, and reads slot 0 from the voters.
    pub fn start(
        store: Arc<PaymentStore>,
        steps: StepFollower,
        link: HostLink,
        client: Client,
    ) -> Self {
        let (sender, state) = watch::channel(StoreState::default());
        let stop = CancellationToken::new();
        let follower = Follower {
            store,
            steps,
            link,
            client,
            state: sender,
            stop: stop.clone(),
        };
        let task = AbortOnDropHandle::new(tokio::spawn(follower.run()));
        Self { state, stop, task }
    }

    /// Returns a receiver of the state. It is closed once the store has failed.
    pub fn subscribe_state(&self) -> watch::Receiver<StoreState> {
        self.state.clone()
    }

    /// Stops following, and returns the open store.
    pub async fn finish(self) -> io::Result<Arc<PaymentStore>> {
        self.stop.cancel();
        self.task.await?
    }
}

impl Follower {
    async fn run(mut self) -> io::Result<Arc<PaymentStore>> {
        self.store.run_blocking(join_log).await?;
        let mut checker = None;
        while !self.stop.is_cancelled() {
            if checker.is_none() {
                checker = Some(self.spawn_checker().await?);
            }
            let Err(error) = self.follow_stream(&mut checker).await;
            self.state.send_modify(|state| state.is_attached = false);
            self.store.check_failure()?;
            tracing::debug!("the stream of records has ended: {error}");
            self.stop.run_until_cancelled(sleep(REDIAL_DELAY)).await;
        }
        Ok(self.store)
    }

    /// Keeps `is_complete` current for the store as it is now.
    async fn spawn_checker(&self) -> io::Result<AbortOnDropHandle<()>> {
        let read = |store: &PaymentStore| Ok((join_log(store)?, has_history(store)?));
        let (position, has_history) = self.store.run_blocking(read).await?;
        let (client, state) = (self.client.clone(), self.state.clone());
        Ok(AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                if client.read_record(PAYMENT_SLOT).await.is_err() {
                    sleep(REDIAL_DELAY).await;
                    continue;
                }
                let is_complete = is_store_complete(&client, position, has_history);
                state.send_modify(|state| state.is_complete = is_complete);
                sleep(CHECK_INTERVAL).await;
            }
        })))
    }

    async fn wait_for_network<T>(
        &self,
        future: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let result = self.stop.run_until_cancelled(future).await;
        result.unwrap_or_else(|| Err(io::Error::other("this host takes over")))
    }

    async fn follow_stream(
        &mut self,
        checker: &mut Option<AbortOnDropHandle<()>>,
    ) -> io::Result<Infallible> {
        let dial =
            async { (self.link.dial_stream(StreamKind::Records).await).map_err(io::Error::other) };
        let mut connection = self.wait_for_network(dial).await?;
        let read = |store: &PaymentStore| {
            let (position, batch_ids) = (join_log(store)?, Journal::list_ids(store)?);
            Ok(Greeting {
                position,
                batch_ids,
            })
        };
        let greeting = self.store.run_blocking(read).await?;
        let plan: Plan = self.exchange_messages(&mut connection, &greeting).await?;
        let page = self.store.run_blocking(read_transferable_records).await?;
        self.exchange_messages::<()>(&mut connection, &page.records)
            .await?;
        self.store.commit_writes(page.deletions).await?;
        if plan.has_gap {
            self.offer_records(&mut connection).await?;
        }
        if let Some(shared) = plan.shared {
            self.hand_over_entries(&mut connection, shared).await?;
        }
        // The stream of steps replaces the step metadata, so it starts only after its entries are merged.
        let steps = self.steps.clone().follow_streams(self.link.clone());
        let _steps = AbortOnDropHandle::new(tokio::spawn(steps));
        if plan.is_copying {
            self.copy_store(&mut connection, greeting.position, plan.shared.is_some())
                .await?;
        }
        // The active node trims only what this host has synced.
        *checker = None;
        self.state.send_modify(|state| state.is_complete = true);
        let store = self.store.clone();
        loop {
            let update = self.apply_update(&mut connection, &store).await?;
            self.state
                .send_modify(|state| state.is_attached = update.is_attached);
            self.wait_for_network(send_stream_message(&connection.sender, &()))
                .await?;
        }
    }

    async fn exchange_messages<T: borsh::BorshDeserialize>(
        &self,
        connection: &mut Connection,
        message: &(impl borsh::BorshSerialize + Sync),
    ) -> io::Result<T> {
        self.wait_for_network(async {
            send_stream_message(&connection.sender, message).await?;
            receive_stream_message(&mut connection.receiver).await
        })
        .await
    }

    /// Sends this host's records, so that the active one can adopt those that it has missed.
    async fn offer_records(&self, connection: &mut Connection) -> io::Result<()> {
        let records = self.store.run_blocking(list_offered_records).await?;
        for page in records.chunks(MAX_OFFERED_COUNT) {
            self.exchange_messages::<()>(connection, &page).await?;
        }
        let end = Vec::<OfferedRecord>::new();
        (self.wait_for_network(send_stream_message(&connection.sender, &end))).await
    }

    /// Sends the entries after `shared` and those in the step metadata, and then returns the history to `shared`.
    async fn hand_over_entries(
        &self,
        connection: &mut Connection,
        shared: BatchId,
    ) -> io::Result<()> {
        let journal = self.store.run_blocking(Journal::open).await?;
        if self
            .store
            .run_blocking(move |store| Journal::find_id(store, shared.number))
            .await?
            != Some(shared)
        {
            return Err(io::Error::other(format!(
                "this host lacks the shared batch {shared:?}"
            )));
        }
        let mut entries = MergedEntries::new();
        for number in shared.number + 1..=journal.last.number {
            entries.extend(
                (self
                    .store
                    .run_blocking(move |store| list_mergeable_entries(store, number)))
                .await?,
            );
            if entries.len() >= MAX_MERGED_COUNT {
                self.exchange_messages::<()>(connection, &std::mem::take(&mut entries))
                    .await?;
            }
        }
        let step_metadata_list = self
            .steps
            .list_step_metadata()
            .await
            .map_err(io::Error::other)?;
        let select_entries = move |store: &PaymentStore| {
            let settlements = (step_metadata_list
                .iter()
                .filter_map(|step_metadata| StepMetadata::decode(step_metadata)))
            .flat_map(|step_metadata| step_metadata.settlements);
            select_unrecorded_entries(store, settlements.map(Entry::from).collect())
        };
        entries.extend(self.store.run_blocking(select_entries).await?);
        if !entries.is_empty() {
            self.exchange_messages::<()>(connection, &entries).await?;
        }
        self.wait_for_network(send_stream_message(
            &connection.sender,
            &MergedEntries::new(),
        ))
        .await?;
        self.store
            .run_blocking(move |store| journal.rewind(store, shared))
            .await
    }

    /// Fills a new store, which replaces this host's once it is consistent.
    async fn copy_store(
        &mut self,
        connection: &mut Connection,
        position: Position,
        is_merged: bool,
    ) -> io::Result<()> {
        tracing::info!("copying the active node's store of payments");
        let copy = Arc::new(
            self.store
                .run_blocking(PaymentStore::create_replacement)
                .await?,
        );
        while !self.apply_update(connection, &copy).await?.is_complete {
            self.wait_for_network(send_stream_message(&connection.sender, &()))
                .await?;
        }
        let read = async {
            self.client
                .read_record(PAYMENT_SLOT)
                .await
                .map_err(io::Error::other)
        };
        self.wait_for_network(read).await?;
        let has_missed_entries =
            !position.is_within(&get_log(&self.client, &self.client.derive_data_cipher()));
        let target = copy.clone();
        let keep_records = move |old: &PaymentStore| {
            keep_own_records(old, &target, has_missed_entries)?;
            has_history(old)
        };
        let is_kept = self.store.run_blocking(keep_records).await? && !is_merged;
        let time_s = is_kept.then(|| self.client.get_time_s());
        PaymentStore::replace(&mut self.store, copy, time_s).await?;
        tracing::info!("copied the active node's store of payments");
        self.wait_for_network(send_stream_message(&connection.sender, &()))
            .await
    }

    /// Receives the next update, and commits it to `store`. The result lacks its rows.
    async fn apply_update(
        &self,
        connection: &mut Connection,
        store: &Arc<PaymentStore>,
    ) -> io::Result<Update> {
        let mut silence = connection.receiver.subscribe_silence();
        let receive = async {
            tokio::select! {
                biased;
                update = receive_stream_message(&mut connection.receiver) => update,
                _ = silence.wait_for(|is_silent| *is_silent && self.state.borrow().is_attached) => {
                    Err(io::Error::other("the active process is silent"))
                }
            }
        };
        let mut update: Update = self.wait_for_network(receive).await?;
        let cipher = self.client.derive_data_cipher();
        let commit = move |store: &PaymentStore| {
            let has_gap = Position::read(store)?.is_some_and(|position| position.has_gap);
            let position = Position {
                next_index: update.next_index,
                has_gap,
            };
            let ciphertexts = update.ciphertexts.iter().map(Vec::as_slice);
            let mut writes =
                Changes::from_ciphertexts(ciphertexts, &cipher, position).list_writes(store)?;
            writes.extend(convert_rows(std::mem::take(&mut update.rows)));
            writes.extend(Journal::replace_base(store, update.batch_id)?);
            store.commit_blocking(writes)?;
            Ok(update)
        };
        store.run_blocking(commit).await
    }
}

/// Tells whether a store at `position` may take over unasked, by the state of slot 0 that `client` knows.
fn is_store_complete(client: &Client, position: Position, has_history: bool) -> bool {
    let cipher = client.derive_data_cipher();
    let log = get_log(client, &cipher);
    // No host has anything before the first channel or record, nor after a change of the node's key.
    client.get_state(PAYMENT_SLOT).is_none()
        || log.get_key_id() != cipher.get_key_id()
        || (has_history && position.is_within(&log))
}

//! One task for each channel, which makes one step at a time.
//!
//! The certified state is the BOLT 2 state. The task adds only what is not signed yet: the peer's
//! unprocessed messages in a [`Session`], and our own updates in queues. After each step it derives
//! from the new state what is left in those queues, and it does the same after a restart.

mod admission;
mod channel_metadata;
mod closed;
mod closing_broadcast;
mod fees;
mod forwarding;
mod funding;
mod handle;
mod messages;
mod onions;
mod peer_timing;
mod plan;
mod planner;
#[cfg(test)]
mod planner_tests;
mod queues;
mod reestablish;
mod reply_timeout;
mod session;
mod settlements;
mod shutdown;
mod signing;
mod start_order;
mod step;
pub(crate) mod step_metadata;
mod takeover;
mod terms;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bitcoin::Txid;
use lnquorum_client::{Action, ClientError, ErrorPolicy, Origin};
use lnquorum_protocol::{Channel, Evidence, Phase, SlotState};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

pub(crate) use self::channel_metadata::ChannelMetadata;
use self::closing_broadcast::ClosingBroadcast;
pub(crate) use self::fees::{compute_affordable_feerate, compute_spendable_msat};
use self::forwarding::CircuitEntry;
use self::handle::get_channel;
pub(crate) use self::handle::{ChannelHandle, Input};
pub(crate) use self::messages::{build_wire_signature, parse_nonce, parse_peer_signatures};
use self::plan::Rejections;
pub(crate) use self::queues::{Offer, Outcome};
use self::queues::{QueuedOffer, Resolution};
pub(crate) use self::reply_timeout::REPLY_TIMEOUT;
use self::session::Session;
pub(crate) use self::step_metadata::StepMetadata;
use crate::control::ControlError;
use crate::control::closing::{continue_force_close, is_close_requested};
use crate::funding::SharedFunding;
use crate::node::Node;
use crate::peer::Connection;

/// The pause after a retryable error.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The pause after an error that is unlikely to go away soon.
const LONG_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The private side of a channel.
pub(crate) struct ChannelTask {
    node: Arc<Node>,
    handle: Arc<ChannelHandle>,
    state: Arc<SlotState>,
    step_metadata: StepMetadata,
    session: Option<Box<Session>>,
    /// HTLCs to offer, in order of arrival.
    offers: Vec<QueuedOffer>,
    /// How to remove incoming HTLCs, by id.
    resolutions: BTreeMap<u64, Resolution>,
    /// What has been started for incoming HTLCs, by id.
    circuits: BTreeMap<u64, CircuitEntry>,
    close_replies: Vec<oneshot::Sender<Result<Txid, ControlError>>>,
    /// `None` before the first broadcast of a mutual close, and when the next one is due at once.
    closing_broadcast: Option<Arc<ClosingBroadcast>>,
    /// The evidence of a closing transaction at depth.
    close_evidence: Option<Box<Evidence>>,
    rejections: Rejections,
    /// The next time at which something becomes due without an input.
    wake_at: Option<Instant>,
    /// Set while `step_metadata` has a funding plan.
    funding: Option<Arc<SharedFunding>>,
    is_funding_broadcast: bool,
    /// The height at which our funding transaction was last checked against the mempool.
    funding_height: Option<u32>,
    /// Whether the client may have a later state or a pending step.
    needs_resume: bool,
    /// Whether [`Input::TakeOwnership`] has arrived.
    is_warmed: bool,
    error_policy: ErrorPolicy,
    /// Whether this slot counts in [`Node::unrebuilt_slot_count`].
    is_unrebuilt: bool,
    /// Delays the start of a further channel until this one is rebuilt.
    start_permit: Option<OwnedSemaphorePermit>,
    /// The id of the first incoming HTLC that this process has received itself.
    first_received_htlc_id: u64,
    /// Whether the history is known to have the channel's first entry.
    has_account: bool,
    /// That of the last `channel_update` for the peer.
    update_timestamp: u32,
}

/// Why a task cannot go on with what it was doing.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Interruption {
    /// The peer has broken the protocol, which fails the channel.
    #[error("{0}")]
    Violation(String),
    /// The connection must be dropped with a warning; the channel stays open.
    #[error("{0}")]
    Disconnect(String),
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl ChannelTask {
    /// Starts the task of a channel that existed before the node's start.
    pub fn spawn_restored(node: Arc<Node>, handle: Arc<ChannelHandle>) {
        tokio::spawn(Self::restore(node, handle).run());
    }

    fn restore(node: Arc<Node>, handle: Arc<ChannelHandle>) -> Box<Self> {
        // Ids and offer ids never repeat, so outdated step metadata is incomplete but not wrong.
        let step_metadata = (node.client.get_logged_step_metadata(handle.slot))
            .and_then(|step_metadata| StepMetadata::decode(&step_metadata));
        let mut task = Self::new(node, handle, step_metadata.unwrap_or_default());
        (task.needs_resume, task.is_unrebuilt) = (true, true);
        task.drop_outdated_instructions();
        task.restore_onion_tags();
        task.restore_funding_plan();
        if is_close_requested(&task.node, task.handle.slot, false) {
            task.begin_shutdown();
        }
        if is_close_requested(&task.node, task.handle.slot, true) {
            tokio::spawn(continue_force_close(task.node.clone(), task.handle.clone()));
        }
        task
    }

    /// Starts the task of a channel that was just opened on `connection`.
    pub fn spawn_opened(
        node: Arc<Node>,
        handle: Arc<ChannelHandle>,
        connection: Arc<Connection>,
        step_metadata: StepMetadata,
        is_funding_broadcast: bool,
    ) {
        let mut task = Self::new(node, handle, step_metadata);
        task.session = Some(Box::new(Session::new(connection, true, &task.node.limits)));
        task.acquire_funding();
        task.is_funding_broadcast = is_funding_broadcast;
        tokio::spawn(task.run());
    }

    fn new(node: Arc<Node>, handle: Arc<ChannelHandle>, step_metadata: StepMetadata) -> Box<Self> {
        let state = handle.get_state();
        node.onchain.update_state(state.clone());
        Box::new(Self {
            node,
            handle,
            state,
            step_metadata,
            session: None,
            offers: Vec::new(),
            resolutions: BTreeMap::new(),
            circuits: BTreeMap::new(),
            close_replies: Vec::new(),
            closing_broadcast: None,
            close_evidence: None,
            rejections: Rejections::default(),
            wake_at: None,
            funding: None,
            is_funding_broadcast: false,
            funding_height: None,
            needs_resume: false,
            is_warmed: false,
            error_policy: ErrorPolicy::default(),
            is_unrebuilt: false,
            start_permit: None,
            first_received_htlc_id: 0,
            has_account: false,
            update_timestamp: 0,
        })
    }

    async fn run(mut self: Box<Self>) {
        let (node, handle) = (self.node.clone(), self.handle.clone());
        let mut is_resumed = false;
        loop {
            tokio::select! {
                biased;
                () = handle.wait_until_closing() => {
                    Box::pin(self.run_closed()).await;
                    is_resumed = true;
                }
                // The resolver reports only the first spend of the funding output.
                () = handle.wait_for_funding_spend(&node), if is_resumed => {
                    handle.mark_closing(&node, crate::monitor::FUNDING_SPENT_REASON);
                }
                () = self.run_open() => {
                    self.release_funding_plan();
                    node.registry.remove_channel(&handle);
                    return;
                }
            }
        }
    }

    /// Returns only if the channel turns out to have no first commitment, so that it was never funded.
    async fn run_open(&mut self) {
        loop {
            // The funding or the closing transaction is broadcast after each block.
            let mut ledger_changes = (self.get_channel().phase != Phase::Ready)
                .then(|| self.node.ledger_changes.subscribe());
            self.wake_at = None;
            let (client, slot) = (self.node.client.clone(), self.handle.slot);
            let sequence = client.get_state(slot).map_or(0, |state| state.sequence);
            // Boxed, so that an idle task does not hold the memory of a step.
            match Box::pin(self.advance()).await {
                Ok(false) if self.state.get_next_local_number() == 0 => return,
                Ok(true) => continue,
                Ok(false) => {}
                Err(interruption) => {
                    Box::pin(self.handle_interruption(interruption)).await;
                    continue;
                }
            }
            let wake_at = self.wake_at;
            tokio::select! {
                biased;
                () = self.handle.wakeup.notified() => {}
                _ = client.wait_for_state_after(slot, sequence) => {}
                Some(()) = async { Box::pin(sleep_until(wake_at?)).await; Some(()) } => {}
                Some(_) = async { Some(ledger_changes.as_mut()?.changed().await) } => {}
            }
        }
    }

    /// Does the next piece of work. Returns `false` if there is none.
    async fn advance(&mut self) -> Result<bool, Interruption> {
        let node = self.node.clone();
        // No point of a step that is being planned may outlive its roster.
        let _gate = node.update_gate.enter().await;
        if self.needs_resume {
            self.resume_slot().await?;
            return Ok(true);
        }
        if self.state.get_next_local_number() == 0 {
            return self.abandon_opening().await;
        }
        node.client.check_slot_unretired(self.handle.slot)?;
        self.adopt_client_steps();
        self.read_inputs()?;
        self.exchange_terms().await?;
        let has_advanced = self.advance_reestablish().await?
            || self.advance_opening().await?
            || self.advance_withheld_commitment().await?
            || self.advance_admitted_updates().await?
            || self.advance_shutdown().await?
            || self.take_ownership().await?;
        if !has_advanced {
            self.session.take_if(|session| session.has_ended);
            self.check_reply_timeout()?;
        }
        Ok(has_advanced)
    }

    /// Adopts the state after the client's own steps, which admit and end budgets and bar stalled HTLCs.
    /// They send no message and leave the commitments unchanged.
    fn adopt_client_steps(&mut self) {
        let list_numbers = |state: &SlotState| {
            let channel = get_channel(state);
            let local_numbers = (state.revoked_count, state.get_next_local_number());
            (
                channel.phase,
                local_numbers,
                channel.history.count,
                channel.next_remote_number,
            )
        };
        if let Some(state) = self.node.client.get_state(self.handle.slot)
            && state.sequence > self.state.sequence
            && list_numbers(&state) == list_numbers(&self.state)
        {
            self.set_state(state);
        }
    }

    fn read_inputs(&mut self) -> Result<(), Interruption> {
        // Read before the mailbox, which then has every message of a closed connection.
        if let Some(session) = &mut self.session {
            session.has_ended = session.connection.is_closed();
        }
        let mut result = Ok(());
        for input in self.handle.take_inputs() {
            match input {
                Input::Connected(connection) => self.attach_connection(&connection),
                Input::Message(connection, message, received_at, onion) => {
                    self.attach_connection(&connection);
                    if result.is_ok()
                        && self.session.as_ref().is_some_and(|session| {
                            session.connection.get_id() == connection.get_id()
                        })
                    {
                        result = self.receive_message(*message, received_at, onion);
                    }
                }
                Input::Offer(offer) => self.receive_offer(*offer),
                Input::Outcome { htlc_id, outcome } => self.receive_outcome(htlc_id, outcome),
                Input::Shutdown(reply) => self.request_shutdown(reply),
                Input::TermsChanged => {
                    (self.session.iter_mut()).for_each(|session| session.terms.is_sent = false)
                }
                Input::TakeOwnership => self.is_warmed = true,
                Input::CloseConfirmed(evidence) => self.close_evidence = Some(evidence),
            }
        }
        // The peer may stay away beyond an HTLC's expiry, so its last messages still take effect.
        let is_revocation_due = self.get_channel().local_versions.len() > 1;
        self.session.take_if(|session| {
            session.has_ended && !session.has_unprocessed_messages() && !is_revocation_due
        });
        result
    }

    /// Starts a session, which discards the unsigned updates of the previous one.
    fn attach_connection(&mut self, connection: &Arc<Connection>) {
        if !connection.is_closed()
            && self
                .session
                .as_ref()
                .is_none_or(|session| session.connection.get_id() < connection.get_id())
        {
            self.session = Some(Box::new(Session::new(
                connection.clone(),
                false,
                &self.node.limits,
            )));
        }
    }

    /// Finishes the slot's pending steps, and rebuilds the queues from the resulting state.
    async fn resume_slot(&mut self) -> Result<(), Interruption> {
        let resumed = self.node.client.resume_slot(self.handle.slot).await?;
        if self.is_unrebuilt {
            self.first_received_htlc_id = get_channel(&resumed.state).next_remote_htlc_id;
        }
        self.set_state(resumed.state);
        if self.is_unrebuilt {
            self.drop_used_failure_keys();
        }
        self.report_stored_outcomes();
        self.needs_resume = false;
        self.mark_rebuilt();
        self.restore_funding_plan();
        let channel = self.get_channel();
        if self.step_metadata.is_shutting_down
            || channel.extension.has_sent_shutdown
            || channel.phase == Phase::Shutdown
        {
            self.begin_shutdown();
        }
        if resumed.is_closing {
            return Err(ClientError::Closing.into());
        }
        Ok(())
    }

    fn mark_rebuilt(&mut self) {
        self.start_permit = None;
        if std::mem::take(&mut self.is_unrebuilt) {
            self.node
                .unrebuilt_slot_count
                .fetch_sub(1, Ordering::SeqCst);
        }
    }

    /// Publishes a certified state, and then does what follows from it for other channels.
    fn set_state(&mut self, state: Arc<SlotState>) {
        self.handle.shared.lock().state = state.clone();
        self.node.onchain.update_state(state.clone());
        // An earlier process may have made the step, and this one may lack its metadata.
        self.update_settlements(&[]);
        let previous = std::mem::replace(&mut self.state, state);
        self.reconcile_queues();
        self.queue_settlements(get_channel(&previous));
        self.report_finished_htlcs(get_channel(&previous));
    }

    async fn handle_interruption(&mut self, interruption: Interruption) {
        match interruption {
            Interruption::Violation(reason) => self.handle.fail_channel(&self.node, &reason),
            Interruption::Disconnect(reason) => self.drop_session(&reason),
            Interruption::Client(error) => self.handle_client_error(error).await,
        }
        if self.handle.is_closing() {
            // Lets `run` switch to the closed channel.
            std::future::pending::<()>().await;
        }
    }

    async fn handle_client_error(&mut self, error: ClientError) {
        let (channel_id, sequence) = (self.handle.id, self.state.sequence);
        let action = (self.error_policy).decide_action(&error, Origin::OwnUpdate, sequence);
        match (action, error) {
            (Action::FailChannel, error) => {
                self.handle
                    .fail_channel(&self.node, &describe_failure(&error));
            }
            (_, ClientError::Log(_) | ClientError::Fenced) => std::future::pending().await,
            (_, error @ ClientError::Superseded) => {
                self.needs_resume = true;
                self.drop_session(&error.to_string());
            }
            (Action::Retry, error) if error.is_retryable() => {
                tracing::debug!(%channel_id, %error, "retrying");
                sleep(RETRY_DELAY).await;
            }
            // Reloading the slot may help. Meanwhile the resolver keeps the deadlines.
            (_, error) => {
                tracing::error!(%channel_id, %error, "the channel cannot advance");
                self.needs_resume = true;
                self.drop_session("the signer is temporarily unavailable");
                sleep(LONG_RETRY_DELAY).await;
            }
        }
    }

    fn drop_session(&mut self, reason: &str) {
        if let Some(session) = self.session.take() {
            session
                .connection
                .close_with_warning(self.handle.id, reason);
        }
    }

    fn schedule_wakeup(&mut self, instant: Instant) {
        self.wake_at = Some(self.wake_at.map_or(instant, |earlier| earlier.min(instant)));
    }

    fn get_channel(&self) -> &Channel {
        get_channel(&self.state)
    }
}

/// Returns the text of our `error` for a client error that fails the channel.
fn describe_failure(error: &ClientError) -> String {
    match error {
        ClientError::Rejected(refusal) => refusal.to_string(),
        ClientError::Refused(refusal) => {
            format!("the voters refuse to advance the channel: {refusal}")
        }
        other => other.to_string(),
    }
}

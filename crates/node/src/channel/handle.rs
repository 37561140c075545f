//! What other tasks can do with a channel. No method waits for the channel's task.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Txid;
use lnquorum_channel::wire::{ChannelId, Message, ShortChannelId};
use lnquorum_channel::{MAX_HTLC_COUNT, Side, compute_payment_hash};
use lnquorum_client::HtlcRefusal;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Channel, ChannelSetup, Evidence, Generation, OfferId, Phase, Slot, SlotState,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use super::onions::IncomingOnion;
use super::queues::{Offer, Outcome};
use crate::control::closing::find_viable_close;
use crate::control::{ChannelPhase, ChannelSummary, ControlError, Event};
use crate::failure_reason::FailureReason;
use crate::monitor::FUNDING_SPENT_REASON;
use crate::node::Node;
use crate::peer::{Connection, format_peer_reason};

/// The most unread inputs at which a peer's message is still queued. A commitment has at most
/// 966 updates of one sender. Other inputs are bounded by the HTLCs that they are about.
const MAX_MAILBOX_LENGTH: usize = 4096;
/// The most circuits that name one channel, offered or not.
const MAX_ROUTED_OFFER_ID_COUNT: usize = 3 * MAX_HTLC_COUNT;
/// How long an HTLC may wait to be offered, and a peer may be offline before forwards to it fail.
pub(super) const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the warning about a delayed force close waits for the ledger view.
const FUNDING_LOOK_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a deferred force close checks whether it is due.
const FAILURE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// How long after a start a listing waits for the ledger's verdict on a channel.
const PROVISIONAL_PHASE_TIMEOUT: Duration = Duration::from_secs(10);

/// A message to a channel's task.
pub(crate) enum Input {
    /// The peer has connected.
    Connected(Arc<Connection>),
    /// The peer has sent a message. `update_add_htlc` comes with its onion.
    Message(
        Arc<Connection>,
        Box<Message>,
        Instant,
        Option<Arc<IncomingOnion>>,
    ),
    /// Offer this HTLC, or release its offer id, and report the outcome. It can be repeated.
    Offer(Box<Offer>),
    /// The forward or the invoice of an incoming HTLC has ended.
    Outcome { htlc_id: u64, outcome: Outcome },
    /// Close by agreement, and reply with the closing transaction.
    Shutdown(oneshot::Sender<Result<Txid, ControlError>>),
    /// The closing transaction is at depth.
    CloseConfirmed(Box<Evidence>),
    /// Make the first step of this process, unless there has been one.
    TakeOwnership,
    /// The channel's routing fee may have changed.
    TermsChanged,
}

/// The shared side of a channel.
pub(crate) struct ChannelHandle {
    pub slot: Slot,
    pub id: ChannelId,
    /// The id under which the node forwards over this channel.
    pub alias: ShortChannelId,
    pub setup: Arc<ChannelSetup>,
    pub(super) shared: Mutex<Shared>,
    pub(super) wakeup: Notify,
    /// Whether the channel is closing on the ledger. Changes only while `shared` is locked.
    closing: watch::Sender<bool>,
}

pub(super) struct Shared {
    pub state: Arc<SlotState>,
    pub mailbox: Vec<Input>,
    /// The last connection on which we sent the first `channel_ready`, or the channel became usable.
    pub usable_connection: Option<Arc<Connection>>,
    pub created_at: Instant,
    pub is_shutting_down: bool,
    pub close_reason: Option<String>,
    pub resolution_evidence: Option<Evidence>,
    /// Why the last broadcast of our unconfirmed funding transaction failed.
    pub funding_error: Option<String>,
    /// Whether the channel was abandoned because its funding did not confirm.
    is_unfunded: bool,
    /// The first `error` that the peer sent before its funding confirmed, or during a mutual close.
    deferred_failure_reason: Option<String>,
    /// The offer ids that a circuit of another slot names, or is about to name.
    pub routed_offer_ids: BTreeSet<OfferId>,
    pub next_offer_id: OfferId,
    /// Why the incoming channel has given up those of `routed_offer_ids` that it wants cancelled.
    pub cancellation_reasons: BTreeMap<OfferId, HtlcRefusal>,
    /// The reasons for failing incoming HTLCs, by id. They are not stored.
    pub failure_reasons: BTreeMap<u64, FailureReason>,
}

impl ChannelHandle {
    /// Returns `None` if `state` has no channel. `now` is the time since the Unix epoch.
    pub fn new(state: Arc<SlotState>, now: Duration) -> Option<Self> {
        let channel = state.channel.as_ref()?;
        let after_used = channel
            .offer_ids
            .used
            .iter()
            .map(|offer_id| offer_id.saturating_add(1));
        let next_offer_id =
            compute_first_offer_id(after_used.fold(channel.offer_ids.floor, u64::max), now);
        Some(Self {
            slot: state.slot,
            id: ChannelId::from_funding_outpoint(&channel.parameters().funding_outpoint),
            alias: ShortChannelId::derive_alias(&channel.parameters().local_keys),
            setup: channel.setup.clone(),
            shared: Mutex::new(Shared {
                state,
                mailbox: Vec::new(),
                usable_connection: None,
                created_at: Instant::now(),
                is_shutting_down: false,
                close_reason: None,
                resolution_evidence: None,
                funding_error: None,
                is_unfunded: false,
                deferred_failure_reason: None,
                routed_offer_ids: BTreeSet::new(),
                next_offer_id,
                cancellation_reasons: BTreeMap::new(),
                failure_reasons: BTreeMap::new(),
            }),
            wakeup: Notify::new(),
            closing: watch::Sender::new(false),
        })
    }

    /// Returns the latest certified state that the channel's task has seen.
    pub fn get_state(&self) -> Arc<SlotState> {
        self.shared.lock().state.clone()
    }

    /// Sets the `reason` that is sent if the incoming HTLC `htlc_id` is failed.
    pub fn set_failure_reason(&self, htlc_id: u64, reason: FailureReason) {
        self.shared.lock().failure_reasons.insert(htlc_id, reason);
    }

    pub fn send_input(&self, input: Input) {
        self.shared.lock().mailbox.push(input);
        self.wake_task();
    }

    pub fn wake_task(&self) {
        self.wakeup.notify_one();
    }

    pub(super) fn take_inputs(&self) -> Vec<Input> {
        mem::take(&mut self.shared.lock().mailbox)
    }

    /// Announces a new connection, and discards what the closed ones have left unprocessed.
    pub fn receive_connection(&self, connection: &Arc<Connection>) {
        self.shared.lock().mailbox.retain(|input| {
            !matches!(input, Input::Connected(earlier) | Input::Message(earlier, ..) if earlier.get_id() < connection.get_id())
        });
        self.send_input(Input::Connected(connection.clone()));
    }

    /// Queues a peer's message. A valid preimage goes upstream at once, whatever this channel is doing.
    pub fn receive_message(
        self: &Arc<Self>,
        node: &Arc<Node>,
        connection: &Arc<Connection>,
        message: Message,
    ) {
        if let Message::Error(error) = &message {
            return self.receive_error(node, &error.data);
        }
        if let Message::UpdateFulfillHtlc(fulfill) = &message
            && let Some(channel) = &self.get_state().channel
            && let Some(live) = channel.find_htlc(Side::Local, fulfill.id)
            && let Some((offer_id, backing)) = live.get_backing()
            && compute_payment_hash(&fulfill.payment_preimage) == live.htlc.payment_hash
        {
            node.report_outcome(
                self.slot,
                offer_id,
                backing,
                Outcome::Fulfilled(fulfill.payment_preimage),
            );
        }
        if let Some((htlc_id, reason)) = FailureReason::from_message(&message)
            && let Some(channel) = &self.get_state().channel
            && let Some(live) = channel.find_htlc(Side::Local, htlc_id)
            && let Some((offer_id, backing)) = live.get_backing()
        {
            node.report_failure_reason(self.slot, offer_id, backing, reason);
        }
        if let Message::RevokeAndAck(revocation) = &message {
            node.onchain
                .add_remote_secret(self.slot, revocation.per_commitment_secret);
        }
        if self.shared.lock().mailbox.len() >= MAX_MAILBOX_LENGTH {
            return connection.close_with_warning(
                self.id,
                &format!("more than {MAX_MAILBOX_LENGTH} messages are unprocessed"),
            );
        }
        let onion = match &message {
            Message::UpdateAddHtlc(add) => Some(IncomingOnion::start_peeling(node, add)),
            _ => None,
        };
        self.send_input(Input::Message(
            connection.clone(),
            Box::new(message),
            Instant::now(),
            onion,
        ));
    }

    /// Fails the channel as soon as our commitment is of any use. A peer answers our
    /// `channel_reestablish` with `error` if it missed `funding_signed`, and may do so once it has
    /// broadcast a mutual close.
    fn receive_error(self: &Arc<Self>, node: &Arc<Node>, data: &[u8]) {
        let reason = format!("the peer sent error: {}", format_peer_reason(data));
        if get_channel(&self.get_state()).phase != Phase::Shutdown
            && !self.is_awaiting_peer_funding(node)
        {
            return self.fail_channel(node, &reason);
        }
        let mut shared = self.shared.lock();
        if shared.deferred_failure_reason.is_none() {
            shared.deferred_failure_reason = Some(reason);
            drop(shared);
            self.spawn_deferred_failure(node);
        }
    }

    /// If the peer's `error` is deferred, starts the task that acts on it. It ends once the channel is closing.
    pub(super) fn spawn_deferred_failure(self: &Arc<Self>, node: &Arc<Node>) {
        let Some(reason) = self.shared.lock().deferred_failure_reason.clone() else {
            return;
        };
        let (handle, node) = (self.clone(), node.clone());
        tokio::spawn(async move {
            while !handle.is_closing() {
                if !handle.is_awaiting_peer_funding(&node)
                    && matches!(find_viable_close(&node, &handle).await, Ok(None))
                {
                    return handle.fail_channel(&node, &reason);
                }
                sleep(FAILURE_CHECK_INTERVAL).await;
            }
        });
    }

    fn is_awaiting_peer_funding(&self, node: &Node) -> bool {
        let parameters = self.setup.context.parameters();
        parameters.funder == Side::Remote
            && get_channel(&self.get_state()).phase == Phase::Opening
            && (node
                .chain_tracker
                .get_unspent_output(&parameters.funding_outpoint)
                .into_found())
            .is_none()
    }

    /// Returns a new offer id, unless the channel cannot take another HTLC.
    pub fn allocate_offer_id(&self) -> Result<OfferId, HtlcRefusal> {
        let mut shared = self.shared.lock();
        let accepts_offers = match shared.get_phase() {
            ChannelPhase::Ready => true,
            // Once it has our `channel_ready`, the peer may use the channel before `Ready` is certified.
            ChannelPhase::Opening => shared.usable_connection.is_some(),
            _ => false,
        };
        if !accepts_offers {
            return Err(HtlcRefusal::ChannelNotReady);
        }
        let offline_since = shared
            .usable_connection
            .as_ref()
            .map_or(Some(shared.created_at), |connection| {
                connection.get_close_time()
            });
        if offline_since.is_some_and(|instant| instant.elapsed() > OFFER_TIMEOUT) {
            return Err(HtlcRefusal::PeerOffline);
        }
        if shared.routed_offer_ids.len() >= MAX_ROUTED_OFFER_ID_COUNT {
            return Err(HtlcRefusal::TooManyCircuits);
        }
        let offer_id = shared.next_offer_id;
        shared.insert_offer_id(offer_id);
        Ok(offer_id)
    }

    /// Keeps the record of an offer id that a certified circuit names.
    pub fn retain_offer_id(&self, offer_id: OfferId) {
        self.shared.lock().insert_offer_id(offer_id);
    }

    /// Lets the channel forget an offer id. No certified or pending circuit of a live slot may name it.
    pub fn drop_offer_id(&self, offer_id: OfferId) {
        let mut shared = self.shared.lock();
        shared.routed_offer_ids.remove(&offer_id);
        shared.cancellation_reasons.remove(&offer_id);
    }

    /// Tells whether any kind of close has begun, so that the channel never takes another HTLC.
    pub fn is_ending(&self) -> bool {
        let phase = self.shared.lock().get_phase();
        !matches!(phase, ChannelPhase::Opening | ChannelPhase::Ready)
    }

    pub fn is_closing(&self) -> bool {
        *self.closing.borrow()
    }

    pub(super) async fn wait_until_closing(&self) {
        // The sender outlives the wait, so it cannot fail.
        (self
            .closing
            .subscribe()
            .wait_for(|is_closing| *is_closing)
            .await)
            .ok();
    }

    /// Returns once a block spends the funding output.
    pub(super) async fn wait_for_funding_spend(&self, node: &Node) {
        let outpoint = self.setup.context.parameters().funding_outpoint;
        let mut changes = node.ledger_changes.subscribe();
        while !node.chain_tracker.is_known_spent(&outpoint) && changes.changed().await.is_ok() {}
    }

    /// Undoes [`Self::mark_closing`] if its reason was [`FUNDING_SPENT_REASON`], and tells whether it was.
    pub(super) fn clear_funding_spent(&self) -> bool {
        let mut shared = self.shared.lock();
        let reason = shared
            .close_reason
            .take_if(|reason| reason == FUNDING_SPENT_REASON);
        self.closing.send_replace(shared.close_reason.is_some());
        reason.is_some()
    }

    /// Stops all updates. Returns `false` if they were stopped before.
    pub fn mark_closing(&self, node: &Node, reason: &str) -> bool {
        let mut shared = self.shared.lock();
        if shared.close_reason.is_some() {
            return false;
        }
        shared.close_reason = Some(reason.into());
        let is_announced = shared.is_shutting_down;
        self.closing.send_replace(true);
        drop(shared);
        if !is_announced {
            node.publish_event(Event::ChannelClosing {
                channel_id: self.id,
                reason: reason.into(),
            });
        }
        true
    }

    /// Sends `error`, and hands the channel to the resolver, which retries until it is closed.
    pub fn fail_channel(self: &Arc<Self>, node: &Arc<Node>, reason: &str) {
        if !self.mark_closing(node, reason) {
            return;
        }
        tracing::warn!(channel_id = %self.id, reason, "failing the channel");
        if let Some(connection) = node.registry.find_connection(&self.setup.peer_id) {
            connection.send_error(self.id, reason);
        }
        let (node, handle) = (node.clone(), self.clone());
        tokio::spawn(async move {
            if handle.wait_until_funded(&node).await
                && let Err(error) = node.onchain.force_close(handle.slot).await
                && !handle.look_up_funding_spend(&node).await
            {
                tracing::warn!(handle.slot, %error, "the force close is delayed");
            }
        });
    }

    /// Tells whether a block spends the funding output. After a start, the view may not know that yet.
    async fn look_up_funding_spend(&self, node: &Node) -> bool {
        let outpoints = [self.setup.context.parameters().funding_outpoint];
        let look_up = node.chain_tracker.wait_for_outpoints(&outpoints);
        drop(timeout(FUNDING_LOOK_UP_TIMEOUT, look_up).await);
        node.chain_tracker.is_known_spent(&outpoints[0])
    }

    /// A funder that never got `funding_signed` forgets the channel, and leaves nothing to close.
    /// Returns `false` if the channel ends before its funding output is seen.
    async fn wait_until_funded(&self, node: &Node) -> bool {
        let is_opening = (self.get_state().channel.as_ref())
            .is_some_and(|channel| channel.phase == Phase::Opening);
        let is_unproven = is_opening && self.setup.context.parameters().funder == Side::Remote;
        let mut ledger_changes = node.ledger_changes.subscribe();
        while is_unproven && self.get_funding_depth(node) == 0 {
            let is_closed = self.shared.lock().get_phase() == ChannelPhase::Closed;
            if is_closed || ledger_changes.changed().await.is_err() {
                return false;
            }
        }
        true
    }

    /// Returns 0 unless the funding outpoint is unspent and has the channel's script and amount.
    pub fn get_funding_depth(&self, node: &Node) -> u32 {
        let context = &self.setup.context;
        (node
            .chain_tracker
            .get_unspent_output(&context.parameters().funding_outpoint)
            .into_found())
        .filter(|confirmed| confirmed.output == context.build_funding_output())
        .map_or(0, |confirmed| confirmed.depth)
    }

    /// Returns why our funding transaction is not broadcast, while the node still retries it.
    pub fn get_funding_error(&self) -> Option<String> {
        let shared = self.shared.lock();
        let is_retried =
            get_channel(&shared.state).phase == Phase::Opening && shared.close_reason.is_none();
        shared.funding_error.clone().filter(|_| is_retried)
    }

    /// Closes the channel without a transaction.
    pub fn mark_unfunded(&self, node: &Node) {
        self.mark_closing(node, "the funding transaction did not confirm");
        self.shared.lock().is_unfunded = true;
    }

    pub fn mark_resolved(&self, evidence: Evidence) {
        self.shared.lock().resolution_evidence = Some(evidence);
        self.wake_task();
    }

    /// Tells whether the ledger view or the resolver has yet to judge this recently restored channel.
    pub fn is_phase_provisional(&self, node: &Node) -> bool {
        let (phase, age) = {
            let shared = self.shared.lock();
            (shared.get_phase(), shared.created_at.elapsed())
        };
        let outpoint = self.setup.context.parameters().funding_outpoint;
        age < PROVISIONAL_PHASE_TIMEOUT
            && phase != ChannelPhase::Closed
            && get_channel(&self.get_state()).phase != Phase::Opening
            && node
                .chain_tracker
                .get_unspent_output(&outpoint)
                .into_found()
                .is_none()
            && (node.onchain.get_resolution(self.slot))
                .is_none_or(|resolution| resolution.is_resolved)
    }

    /// Tells whether the channel is ready, connected and reestablished.
    pub fn is_usable(&self) -> bool {
        self.shared.lock().is_usable()
    }

    pub fn build_summary(&self) -> Option<ChannelSummary> {
        let shared = self.shared.lock();
        let channel = shared.state.channel.as_ref()?;
        let balances = channel.compute_balances(Side::Local, Generation::Oldest);
        let phase = shared.get_phase();
        Some(ChannelSummary {
            channel_id: self.id,
            slot: self.slot,
            peer_id: self.setup.peer_id,
            funding_outpoint: channel.parameters().funding_outpoint,
            funding_sat: channel.parameters().funding_sat,
            phase,
            is_usable: shared.is_usable(),
            local_number: shared.state.revoked_count,
            remote_number: channel.history.count,
            local_balance_msat: balances.local_msat.try_into().ok()?,
            remote_balance_msat: balances.remote_msat.try_into().ok()?,
            pending_htlc_count: channel.htlcs.len(),
            nearest_htlc_expiry: channel.htlcs.iter().map(|live| live.htlc.cltv_expiry).min(),
            close_reason: shared.close_reason.clone(),
            resolution: None,
        })
    }
}

impl Shared {
    fn insert_offer_id(&mut self, offer_id: OfferId) {
        self.routed_offer_ids.insert(offer_id);
        self.next_offer_id = self.next_offer_id.max(offer_id.saturating_add(1));
    }

    fn is_usable(&self) -> bool {
        self.get_phase() == ChannelPhase::Ready
            && (self.usable_connection.as_ref()).is_some_and(|connection| !connection.is_closed())
    }

    fn get_phase(&self) -> ChannelPhase {
        match self.state.channel.as_ref().map(|channel| channel.phase) {
            _ if self.resolution_evidence.is_some() || self.is_unfunded => ChannelPhase::Closed,
            _ if self.close_reason.is_some() => ChannelPhase::Closing,
            _ if self.is_shutting_down => ChannelPhase::ShuttingDown,
            Some(Phase::Shutdown) => ChannelPhase::ShuttingDown,
            Some(Phase::Ready) => ChannelPhase::Ready,
            Some(Phase::Opening) | None => ChannelPhase::Opening,
        }
    }
}

/// Returns an offer id from `min_offer_id` on for a process that starts at the Unix time `now`. Pending
/// steps and another host's history may name unused offer ids of earlier processes. The time in
/// microseconds avoids those, also if it is below `min_offer_id` because another clock was ahead.
fn compute_first_offer_id(min_offer_id: OfferId, now: Duration) -> OfferId {
    match now.as_micros() as u64 {
        now_us if now_us > min_offer_id => now_us,
        now_us => min_offer_id.saturating_add(now_us % (1 << 40)),
    }
}

pub(super) fn get_channel(state: &SlotState) -> &Channel {
    state
        .channel
        .as_ref()
        .expect("a channel's task starts after Open, and no step removes the channel")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_with_an_earlier_clock_reuses_no_offer_id() {
        let first_start = Duration::from_secs(1_800_000_000);
        // The first process used one offer id, and allocated further ones that no state has.
        let min_offer_id = compute_first_offer_id(0, first_start) + 1;
        let [second, third] = [60, 50].map(|offset_s| {
            compute_first_offer_id(min_offer_id, first_start - Duration::from_secs(offset_s))
        });
        let allocated_count = MAX_ROUTED_OFFER_ID_COUNT as u64;
        assert!(second > min_offer_id + allocated_count && third > second + allocated_count);
    }
}

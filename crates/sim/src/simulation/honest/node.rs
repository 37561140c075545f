//! The honest node's process: the real client, its log, and one task for each channel.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use lnquorum_channel::Side;
use lnquorum_client::{
    Action, Client, ClientError, LogError, LogWrite, MemoryLog, StepLog, StepRequest,
};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{Channel, LiveHtlc, Operation, Phase, SignatureProof, Slot, SlotState};
use tokio_util::sync::CancellationToken;

use super::steps::{ChannelPair, Payment};
use crate::script::{ChannelTerms, CommitmentSignatures, Counterparty, ScriptError};
use crate::simulation::world::World;
use crate::simulation::{Mode, Property, Violation};

pub(super) const CHANNEL_SLOTS: [Slot; 2] = [1, 2];

pub(super) struct Node {
    pub are_payments_started: Cell<bool>,
    pub last_error: RefCell<Option<ClientError>>,
    world: Rc<World>,
    peers: [Peer; 2],
    process: RefCell<Option<(Client, CancellationToken)>>,
    log: RefCell<Arc<MemoryLog>>,
    /// An earlier content of the log.
    log_backup: RefCell<MemoryLog>,
}

/// What outlives the node's process.
struct Peer {
    counterparty: RefCell<Counterparty>,
    payments: Vec<Payment>,
    /// The number of our secrets that the peer has.
    secret_count: Cell<u64>,
    /// The last state that the client reported as done.
    done_state: RefCell<Option<Arc<SlotState>>>,
    /// Whether the node may have logged a step that it has not seen certified.
    has_step_in_flight: Cell<bool>,
}

#[derive(Debug, thiserror::Error)]
enum StepError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Script(#[from] ScriptError),
    #[error(transparent)]
    Violation(#[from] Violation),
}

/// A log whose commit takes time, and takes effect at its start or at its end.
struct SlowLog {
    log: Arc<MemoryLog>,
    is_written_first: bool,
}

impl StepLog for SlowLog {
    fn load(&self) -> BoxStream<'_, Result<Vec<Vec<u8>>, LogError>> {
        self.log.load()
    }

    fn commit(&self, writes: Vec<LogWrite>) -> BoxFuture<'_, Result<(), LogError>> {
        let delays_ms = if self.is_written_first {
            [0, 2]
        } else {
            [2, 0]
        };
        let [before, after] = delays_ms.map(Duration::from_millis);
        Box::pin(async move {
            tokio::time::sleep(before).await;
            self.log.commit(writes).await?;
            tokio::time::sleep(after).await;
            Ok(())
        })
    }
}

impl Node {
    pub async fn start(world: &Rc<World>) -> Result<Rc<Self>, Violation> {
        let create_peer = |slot: Slot| Peer {
            counterparty: RefCell::new(Counterparty::new(world.plan.seed ^ u64::from(slot) << 60)),
            payments: (0..world.draw_range(2 - slot..=3 - slot))
                .map(|index| Payment {
                    id: (2 * index + slot).into(),
                    amount_msat: world.draw_range(100_000..=3_000_000),
                    is_fulfilled: world.draw_bool(0.6),
                })
                .collect(),
            secret_count: Cell::new(0),
            done_state: RefCell::new(None),
            has_step_in_flight: Cell::new(true),
        };
        let node = Rc::new(Self {
            are_payments_started: Cell::new(false),
            last_error: RefCell::new(None),
            world: world.clone(),
            peers: CHANNEL_SLOTS.map(create_peer),
            process: RefCell::new(None),
            log: RefCell::default(),
            log_backup: RefCell::default(),
        });
        node.start_process().await?;
        Ok(node)
    }

    pub fn kill(&self) {
        if let Some((_, token)) = self.process.take() {
            token.cancel();
        }
    }

    /// Crashes the node. It may lose its log only while it has no step in flight.
    pub async fn restart(self: &Rc<Self>) -> Result<(), Violation> {
        let world = &self.world;
        world.count_event("faults/node crashes");
        self.kill();
        let mut log = self.log.borrow().take_snapshot();
        if self.peers.iter().any(|peer| peer.has_step_in_flight.get()) {
            world.count_event("faults/node crashes with a step in flight");
            if world.draw_bool(0.5) {
                self.log_backup.replace(log.take_snapshot());
            }
        } else if world.draw_bool(0.7) {
            world.count_event("faults/node logs rolled back or wiped");
            log = self.log_backup.borrow().take_snapshot();
        }
        self.log.replace(Arc::new(log));
        world.sleep_between(1..=100).await;
        self.start_process().await
    }

    async fn start_process(self: &Rc<Self>) -> Result<(), Violation> {
        let (world, token) = (&self.world, self.world.stopped.child_token());
        let log = Arc::new(SlowLog {
            log: self.log.borrow().clone(),
            is_written_first: world.draw_bool(0.5),
        });
        let client = world
            .start_client(&world.keys.node, Some(log), &token)
            .await?;
        for slot in CHANNEL_SLOTS {
            let (node, client) = (self.clone(), client.clone());
            world.spawn(&token, async move {
                let result = node.run_channel(&client, slot).await;
                node.world.record_result(result);
            });
        }
        self.process.replace(Some((client, token)));
        Ok(())
    }

    /// Submits a step that no channel needs.
    pub async fn submit_probe(&self) -> Result<(), ClientError> {
        let client = self
            .process
            .borrow()
            .as_ref()
            .map(|(client, _)| client.clone());
        let request = StepRequest {
            slot: CHANNEL_SLOTS[0],
            operations: vec![Operation::RaiseTicketFloor(0)],
            note: Vec::new(),
            peer_nonce: None,
        };
        client
            .ok_or(ClientError::ReadOnly)?
            .submit(request)
            .await
            .map(drop)
    }

    pub fn is_open(&self) -> bool {
        CHANNEL_SLOTS.into_iter().all(|slot| {
            self.with_pair(slot, |pair| pair.channel.phase == Phase::Ready) == Some(true)
        })
    }

    pub fn is_finished(&self) -> bool {
        let is_finished = |slot| {
            self.with_pair(slot, |pair| pair.is_finished()) == Some(true) && {
                let peer = self.get_peer(slot);
                peer.done_state
                    .borrow()
                    .as_ref()
                    .is_some_and(|state| state.revoked_count == peer.secret_count.get())
            }
        };
        self.is_open() && CHANNEL_SLOTS.into_iter().all(is_finished)
    }

    pub fn compute_final_balance_msat(&self, slot: Slot) -> u64 {
        let sum_fulfilled = |slot| {
            let payments = self.get_peer(slot).payments.iter();
            payments
                .filter(|payment| payment.is_fulfilled)
                .map(|payment| payment.amount_msat)
                .sum::<u64>()
        };
        ChannelTerms::default().push_msat + sum_fulfilled(slot)
            - sum_fulfilled(get_other_slot(slot))
    }

    fn get_peer(&self, slot: Slot) -> &Peer {
        &self.peers[slot as usize - 1]
    }

    /// Calls `read` with the done states of both channels, if both are open.
    fn with_pair<T>(&self, slot: Slot, read: impl FnOnce(ChannelPair) -> T) -> Option<T> {
        let other_slot = get_other_slot(slot);
        let [peer, other_peer] = [slot, other_slot].map(|slot| self.get_peer(slot));
        let (state, other_state) = (peer.done_state.borrow(), other_peer.done_state.borrow());
        Some(read(ChannelPair {
            channel: state.as_ref()?.channel.as_ref()?,
            payments: &peer.payments,
            other_slot,
            other: other_state.as_ref()?.channel.as_ref()?,
            other_payments: &other_peer.payments,
        }))
    }

    async fn run_channel(&self, client: &Client, slot: Slot) -> Result<(), Violation> {
        client.wait_until_recovered().await;
        loop {
            match self.advance_channel(client, slot).await {
                Ok(true) if self.world.draw_bool(0.8) => continue,
                Ok(_) => {}
                Err(StepError::Client(error)) if error.is_retryable() => {
                    self.world.count_event("node/retryable errors");
                    self.last_error.replace(Some(error));
                }
                Err(StepError::Client(error))
                    if error.get_action() == Action::FailChannel
                        && self.world.is_close_allowed.get() =>
                {
                    return Ok(());
                }
                // While honest devices are unreachable, a liar can get a new HTLC dropped.
                Err(StepError::Client(ClientError::SignCheck { htlc_id, .. }))
                    if self.is_droppable(slot, htlc_id) =>
                {
                    self.world
                        .count_event("node/sign checks that a liar failed");
                }
                Err(StepError::Violation(violation)) => return Err(violation),
                Err(error) => {
                    return Err(
                        Property::P4.build_violation(format_args!("slot {slot} failed: {error}"))
                    );
                }
            }
            self.world.sleep_between(5..=40).await;
        }
    }

    fn is_droppable(&self, slot: Slot, htlc_id: u64) -> bool {
        let is_new = |pair: ChannelPair| {
            pair.channel
                .find_htlc(Side::Local, htlc_id)
                .is_some_and(LiveHtlc::is_newly_offered)
        };
        self.world.plan.mode == Mode::Chaos && self.with_pair(slot, is_new) == Some(true)
    }

    /// Sends what the peer lacks, then runs one step. Returns whether one was due.
    async fn advance_channel(&self, client: &Client, slot: Slot) -> Result<bool, StepError> {
        let peer = self.get_peer(slot);
        let state = match client.resume_slot(slot).await {
            // Slots are reserved in order.
            Err(ClientError::UnknownSlot(_)) if peer.done_state.borrow().is_none() => {
                let is_next = slot == CHANNEL_SLOTS[0] || client.get_state(slot - 1).is_some();
                return Ok(is_next && client.reserve_slot().await.map(|_| true)?);
            }
            result => result?.state,
        };
        self.record_done(&state)?;
        if peer.secret_count.get() < state.revoked_count {
            self.send_secret(&state, client.fetch_last_secret(slot).await?.secret)?;
        }
        let signed_count = peer.counterparty.borrow().commitments.len() as u64;
        if state
            .channel
            .as_ref()
            .is_some_and(|channel| signed_count < channel.next_remote_number)
        {
            let peer_nonce = peer.counterparty.borrow_mut().generate_nonce()?;
            self.send_signatures(
                &state,
                peer_nonce,
                client.sign_remote_commitment(slot, peer_nonce).await?,
            )?;
        }

        let operations = self.build_operations(client, &state).await?;
        if operations.is_empty() {
            return Ok(false);
        }
        let is_signing = operations
            .iter()
            .any(|operation| matches!(operation, Operation::SignRemote { .. }));
        let peer_nonce = is_signing
            .then(|| peer.counterparty.borrow_mut().generate_nonce())
            .transpose()?;
        peer.has_step_in_flight.set(true);
        let step = client
            .submit(StepRequest {
                slot,
                operations,
                note: Vec::new(),
                peer_nonce,
            })
            .await?;
        self.record_done(&step.state)?;
        self.world.add_to_count("node/steps done", 1);
        if let Some(secret) = step.secret {
            self.send_secret(&step.state, secret.await?.secret)?;
        }
        if let Some((signatures, peer_nonce)) = step.signatures.zip(peer_nonce) {
            self.send_signatures(&step.state, peer_nonce, signatures.await?)?;
        }
        Ok(true)
    }

    async fn build_operations(
        &self,
        client: &Client,
        state: &SlotState,
    ) -> Result<Vec<Operation>, StepError> {
        let (slot, world) = (state.slot, &self.world);
        let counterparty = &self.get_peer(slot).counterparty;
        let build_hold = |updates| {
            counterparty.borrow_mut().build_hold(
                client.cluster(),
                &client.get_settings(),
                state,
                updates,
            )
        };
        let build_signing = |channel: &Channel, updates| Operation::SignRemote {
            number: channel.next_remote_number,
            updates,
            dropped_htlc_ids: Vec::new(),
        };
        let channel = match &state.channel {
            None => {
                let opening = counterparty.borrow().build_opening(
                    state,
                    ChannelTerms::default(),
                    |output| world.fund_output(output),
                )?;
                return Ok(vec![Operation::Open(Box::new(opening))]);
            }
            Some(channel) if channel.local_versions.is_empty() => {
                let remote_point = counterparty.borrow().derive_point(1);
                return Ok(vec![
                    build_hold(Vec::new())?,
                    build_signing(channel, Vec::new()),
                    Operation::Ready { remote_point },
                ]);
            }
            Some(channel) => channel,
        };
        let list_due = |pair: ChannelPair| {
            (
                pair.list_remote_updates(),
                pair.list_local_updates(),
                pair.list_route_operations(),
            )
        };
        let Some((remote_updates, local_updates, mut operations)) = self
            .with_pair(slot, list_due)
            .filter(|_| self.are_payments_started.get())
        else {
            return Ok(Vec::new());
        };
        let is_revoking = channel.local_versions.len() > 1;
        if is_revoking {
            operations.push(client.prepare_revocation(slot).await?);
        } else if !remote_updates.is_empty() || channel.is_commitment_due(Side::Local) {
            operations.push(build_hold(remote_updates)?);
        }
        if channel.is_awaiting_revocation() {
            if operations.is_empty() || world.draw_bool(0.7) {
                operations.push(counterparty.borrow().build_revocation(state)?);
            }
        } else if is_revoking
            || !local_updates.is_empty()
            || channel.is_commitment_due(Side::Remote)
        {
            operations.push(build_signing(channel, local_updates));
            if is_revoking && !self.is_signing_useful(client, slot, &operations) {
                operations.pop();
            }
        }
        Ok(operations)
    }

    /// Tells whether the `SignRemote` that ends `operations` carries any update.
    fn is_signing_useful(&self, client: &Client, slot: Slot, operations: &[Operation]) -> bool {
        let has_updates = matches!(operations.last(), Some(Operation::SignRemote { updates, .. }) if !updates.is_empty());
        has_updates
            || client
                .dry_run(slot, &operations[..operations.len() - 1])
                .is_ok_and(|transition| {
                    transition
                        .state
                        .channel
                        .as_ref()
                        .is_some_and(|channel| channel.is_commitment_due(Side::Remote))
                })
    }

    fn record_done(&self, state: &Arc<SlotState>) -> Result<(), Violation> {
        let peer = self.get_peer(state.slot);
        peer.has_step_in_flight.set(false);
        let previous = peer
            .done_state
            .replace(Some(state.clone()))
            .map(|previous| previous.sequence);
        if previous == Some(state.sequence) {
            return Ok(());
        }
        Property::P3.require(
            previous < Some(state.sequence),
            format_args!(
                "slot {} resumed at step {} after done step {previous:?}",
                state.slot, state.sequence
            ),
        )?;
        self.world.checker.borrow().check_done(state)
    }

    fn send_secret(&self, state: &SlotState, secret: [u8; 32]) -> Result<(), Violation> {
        let number = self
            .get_peer(state.slot)
            .secret_count
            .replace(state.revoked_count);
        Property::Execution.require(
            state
                .get_point(number)
                .is_some_and(|point| point.point.matches_secret(&secret)),
            format_args!(
                "the peer of slot {} got a wrong secret {number}",
                state.slot
            ),
        )
    }

    fn send_signatures(
        &self,
        state: &SlotState,
        peer_nonce: PublicNonce,
        signatures: lnquorum_client::CommitmentSignatures,
    ) -> Result<(), ScriptError> {
        let signatures = CommitmentSignatures {
            proof: SignatureProof {
                partial_signature: signatures.partial_signature,
                nonce: signatures.nonce,
                peer_nonce,
            },
            htlc_signatures: signatures
                .htlc_signatures
                .iter()
                .map(|signature| signature.0)
                .collect(),
        };
        self.get_peer(state.slot)
            .counterparty
            .borrow_mut()
            .receive_commitment(state, signatures)
    }
}

fn get_other_slot(slot: Slot) -> Slot {
    3 - slot
}

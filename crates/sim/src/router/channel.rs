//! The task of one channel. It makes one call at a time, and derives its next one from the gateway's view.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_channel::wire::{
    ChannelId, ChannelReady, Message, OnionPacket, PublicNonceBytes, ShortChannelId,
};
use lnquorum_gateway::proto;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tonic::{Code, Status};

use super::calls::call;
use super::closing::MutualClose;
use super::conversion::parse_keys;
use super::conversion::*;
use super::routing::OfferStage;
use super::{Connection, PeerId, Router};

/// The interval at which an idle channel looks at the ledger, and repeats a refused call.
const POLL_INTERVAL: Duration = Duration::from_millis(1_000);

pub(super) struct ChannelHandle {
    pub slot: u32,
    pub peer_id: PeerId,
    pub alias: ShortChannelId,
    /// The gateway's last description.
    pub view: RefCell<proto::Channel>,
    /// Whether it takes offers.
    pub is_usable: Cell<bool>,
    pub is_closing: Cell<bool>,
    inputs: mpsc::UnboundedSender<Input>,
}

pub(super) enum Input {
    Connected(Rc<Connection>),
    Message(Rc<Connection>, Box<Message>),
    Wakeup,
    Shutdown,
    ForceClose(oneshot::Sender<Result<proto::SignedTransaction, Status>>),
}

pub(super) struct ChannelTask {
    pub router: Rc<Router>,
    pub handle: Rc<ChannelHandle>,
    pub id: ChannelId,
    pub slot: u32,
    pub funding_outpoint: OutPoint,
    /// Our point and our nonce for commitment 1.
    second_point: proto::CommitmentPoint,
    /// Set while our funding is not at depth.
    funding: Option<proto::SignFundingRequest>,
    funding_height: u32,
    pub link: Link,
    /// By id, the onions of the incoming HTLCs.
    pub onions: BTreeMap<u64, OnionPacket>,
    /// The offers that the newest commitment has, and that the devices refuse to sign.
    pub dropped_offer_ids: BTreeSet<u64>,
    pub is_shutdown_requested: bool,
    pub is_force_close_due: bool,
}

/// What lasts for one connection.
#[derive(Default)]
pub(super) struct Link {
    pub connection: Option<Rc<Connection>>,
    pub is_synchronized: bool,
    pub has_sent_ready: bool,
    /// Whether the peer lacks our newest commitment.
    pub lacks_commitment: bool,
    /// Whether the peer lacks our last revocation, which must follow that commitment.
    pub lacks_later_revocation: bool,
    pub peer_nonce: Option<PublicNonceBytes>,
    /// The peer's updates since its last `commitment_signed`.
    pub received_updates: Vec<proto::Update>,
    pub close: MutualClose,
}

impl ChannelHandle {
    pub fn send_input(&self, input: Input) {
        drop(self.inputs.send(input));
    }
}

impl Router {
    /// Starts the task of a channel whose first commitments were exchanged on `connection`.
    pub(super) fn start_channel(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        keys: proto::ChannelKeys,
        funding_outpoint: OutPoint,
        funding: Option<proto::SignFundingRequest>,
    ) {
        let (id, (inputs, receiver)) = (
            ChannelId::from_funding_outpoint(&funding_outpoint),
            mpsc::unbounded_channel(),
        );
        let handle = Rc::new(ChannelHandle {
            slot: keys.slot,
            peer_id: connection.peer_id,
            alias: ShortChannelId::derive_alias(&parse_keys(&keys.keys.unwrap_or_default())),
            view: RefCell::default(),
            is_usable: Cell::default(),
            is_closing: Cell::default(),
            inputs,
        });
        self.channels.borrow_mut().insert(id, handle.clone());
        // The peer's `channel_reestablish` on a later connection had no task to go to.
        if connection.closed.is_cancelled() {
            self.connections.borrow()[&connection.peer_id]
                .closed
                .cancel();
        }
        let task = ChannelTask {
            router: self.clone(),
            handle,
            id,
            slot: keys.slot,
            funding_outpoint,
            second_point: keys.second.unwrap_or_default(),
            funding,
            funding_height: 0,
            link: Link {
                connection: Some(connection.clone()),
                is_synchronized: true,
                ..Link::default()
            },
            onions: BTreeMap::new(),
            dropped_offer_ids: BTreeSet::new(),
            is_shutdown_requested: false,
            is_force_close_due: false,
        };
        self.spawn(task.run(receiver));
    }
}

impl ChannelTask {
    async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        loop {
            let input = timeout(POLL_INTERVAL, inputs.recv()).await.ok().flatten();
            let mut result = self.handle_input(input.unwrap_or(Input::Wakeup)).await;
            if result.is_ok() && inputs.is_empty() {
                result = self.make_due_calls().await;
            }
            if let Err(status) = result {
                self.handle_error(&status).await;
            }
            let is_ready = self.get_view().phase() == proto::channel::Phase::Ready;
            (self.handle.is_usable)
                .set(self.can_update() && is_ready && !self.is_shutdown_requested);
        }
    }

    async fn handle_input(&mut self, input: Input) -> Result<(), Status> {
        match input {
            Input::Connected(connection) => self.send_reestablish(connection).await?,
            Input::Message(connection, message) => {
                let is_current =
                    (self.link.connection.as_ref()).is_some_and(|own| Rc::ptr_eq(own, &connection));
                if let Message::UpdateFulfillHtlc(fulfill) = &*message
                    && let mut htlcs = self.get_view().htlcs.into_iter()
                    && let Some(offer_id) =
                        htlcs.find_map(|htlc| htlc.ticket.filter(|_| htlc.id == fulfill.id))
                {
                    self.router
                        .set_stage(offer_id, OfferStage::Fulfilled(fulfill.payment_preimage));
                }
                if is_current && !connection.closed.is_cancelled() && !self.handle.is_closing.get()
                {
                    self.handle_message(*message).await?;
                }
            }
            Input::Wakeup => {}
            Input::Shutdown => self.is_shutdown_requested = true,
            Input::ForceClose(reply) => {
                self.handle.is_closing.set(true);
                let request = proto::ChannelRequest { slot: self.slot };
                let result = call!(self.router, call_once, force_close, request).await;
                self.is_force_close_due = result.is_err();
                drop(reply.send(result));
            }
        }
        Ok(())
    }

    async fn make_due_calls(&mut self) -> Result<(), Status> {
        self.follow_funding().await;
        if self.is_force_close_due {
            let request = proto::ChannelRequest { slot: self.slot };
            let result = call!(self.router, call_once, force_close, request).await;
            self.is_force_close_due =
                result.is_err_and(|status| status.code() == Code::Unavailable);
        }
        self.route_htlcs().await?;
        if self.can_update() {
            self.send_ready();
            self.sign_due_commitment().await?;
            self.advance_mutual_close().await?;
        }
        Ok(())
    }

    /// Does what the status code of a call on a commitment requires.
    async fn handle_error(&mut self, status: &Status) {
        tracing::debug!(self.slot, "the router disconnects: {status:?}");
        if let Some(connection) = std::mem::take(&mut self.link).connection {
            connection.closed.cancel();
        }
        if status.code() == Code::Aborted {
            self.is_force_close_due |= !self.handle.is_closing.replace(true);
        }
        self.refresh_view().await.ok();
    }

    /// Reads the channel. An update that it then lacks never takes effect.
    pub async fn refresh_view(&mut self) -> Result<(), Status> {
        let request = proto::ChannelRequest { slot: self.slot };
        let view = call!(self.router, call_until_final, get_channel, request).await?;
        if view.is_force_closing || !view.closing_transaction.is_empty() {
            self.handle.is_closing.set(true);
        }
        self.set_view(view);
        Ok(())
    }

    /// Broadcasts our funding once a block, until it is at depth.
    async fn follow_funding(&mut self) {
        let height = self.router.simulation.ledger.get_height();
        if self.is_funding_at_depth() {
            self.funding = None;
        }
        if let Some(funding) = self
            .funding
            .clone()
            .filter(|_| self.funding_height != height)
        {
            match call!(self.router, call_once, broadcast_funding, funding).await {
                Err(status) if status.code() == Code::Unavailable => {}
                result => {
                    self.funding_height = height;
                    self.router
                        .check_funding_answer(self.funding_outpoint, &result);
                }
            }
        }
    }

    fn is_funding_at_depth(&self) -> bool {
        let ledger = &self.router.simulation.ledger;
        let report = ledger.get_transaction(self.funding_outpoint.txid);
        (report.and_then(|report| report.height))
            .is_some_and(|height| height + 2 <= ledger.get_height())
    }

    pub fn send_ready(&mut self) {
        if !self.link.has_sent_ready && self.is_funding_at_depth() {
            self.link.has_sent_ready = true;
            self.send_message(ChannelReady {
                alias: Some(self.handle.alias),
                channel_id: self.id,
                second_per_commitment_point: parse_point(&self.second_point.per_commitment_point),
                next_local_nonce: parse_bytes(&self.second_point.nonce),
            });
        }
    }

    pub fn can_update(&self) -> bool {
        let is_connected = (self.link.connection.as_ref())
            .is_some_and(|connection| !connection.closed.is_cancelled());
        is_connected && self.link.is_synchronized && !self.handle.is_closing.get()
    }

    pub fn send_message(&self, message: impl Into<Message>) {
        if let Some(connection) = &self.link.connection {
            connection.send_message(message);
        }
    }

    pub fn get_view(&self) -> proto::Channel {
        self.handle.view.borrow().clone()
    }

    pub fn set_view(&mut self, view: proto::Channel) {
        self.router.update_offers(&view);
        self.handle.view.replace(view);
    }
}

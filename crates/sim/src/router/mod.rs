//! A small routing node that uses the gateway as `docs/gateway.md` describes, and serves the operator's
//! requests like the reference node. It never crashes, but its gateway does.

mod calls;
mod channel;
mod closing;
mod commitments;
mod conversion;
mod events;
mod opening;
mod reports;
mod requests;
mod routing;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bitcoin::constants::ChainHash;
use futures::{SinkExt, StreamExt};
use lnquorum_channel::wire::{ChannelId, Init, Message, NodeKey, Session};
use lnquorum_client::Client;
use lnquorum_gateway::proto::signer_server::Signer;
use lnquorum_ledger::ChainTracker;
use tokio::io::DuplexStream;
use tokio::sync::mpsc;
use tokio_util::codec::{FramedRead, FramedWrite};
use tokio_util::sync::CancellationToken;

use self::channel::{ChannelHandle, Input};
use self::routing::Tables;
use crate::simulation::Simulation;

type Gateway = dyn Signer<FollowEventsStream = lnquorum_gateway::EventStream>;
type PeerId = [u8; 33];

pub(crate) struct Router {
    simulation: Rc<Simulation>,
    node_key: NodeKey,
    start_count: Cell<u64>,
    /// The gateway that started last, and a token that ends the calls of it.
    gateway: RefCell<Option<(Arc<Gateway>, CancellationToken)>>,
    connections: RefCell<BTreeMap<PeerId, Rc<Connection>>>,
    channels: RefCell<BTreeMap<ChannelId, Rc<ChannelHandle>>>,
    tables: RefCell<Tables>,
    /// Whether calls are cancelled, repeated and abandoned.
    pub disturbs_calls: Cell<bool>,
    /// Whether it drops the preimages and the released offer ids that it no longer needs.
    forgets_offer_ids: bool,
    /// The probability that it leaves a change of a circuit to its next pass.
    delay_probability: f64,
}

struct Connection {
    peer_id: PeerId,
    messages: mpsc::UnboundedSender<Message>,
    closed: CancellationToken,
    /// The openings in progress, by their temporary and their final channel id.
    negotiations: RefCell<BTreeMap<ChannelId, mpsc::UnboundedSender<Message>>>,
}

impl Connection {
    fn send_message(&self, message: impl Into<Message>) {
        drop(self.messages.send(message.into()));
    }
}

impl Router {
    pub fn start(simulation: &Rc<Simulation>, node_key: NodeKey) -> Rc<Self> {
        simulation.count_event("seeds/through the gateway");
        let router = Rc::new(Self {
            simulation: simulation.clone(),
            node_key,
            start_count: Cell::default(),
            gateway: RefCell::default(),
            connections: RefCell::default(),
            channels: RefCell::default(),
            tables: RefCell::default(),
            disturbs_calls: Cell::default(),
            delay_probability: simulation.choose(&[0.0, 0.0, 0.7]),
            forgets_offer_ids: simulation.draw_bool(0.7),
        });
        router.spawn(router.clone().follow_events());
        router
    }

    /// Runs a gateway until `process` is cancelled, and calls it from now on.
    pub fn start_gateway(
        self: &Rc<Self>,
        client: Client,
        chain_tracker: ChainTracker,
        process: &CancellationToken,
    ) {
        let (router, token) = (self.clone(), process.child_token());
        self.start_count.update(|count| count + 1);
        let start_count = self.start_count.get();
        if let Some((_, usage)) = self.gateway.take() {
            usage.cancel();
        }
        self.simulation.spawn(process, async move {
            client.spawn_ownership_steps();
            let (service, _resolver) = lnquorum_gateway::start_service(client, chain_tracker).await;
            if router.start_count.get() == start_count {
                router.gateway.replace(Some((Arc::new(service), token)));
            }
            std::future::pending().await
        });
    }

    /// Serves a connection that a peer has opened, until it ends.
    pub async fn serve_peer(self: Rc<Self>, mut stream: DuplexStream) {
        let Ok(session) = Session::respond(&mut stream, &self.node_key).await else {
            return;
        };
        let (reader, writer) = tokio::io::split(stream);
        let mut reader = FramedRead::new(reader, session.decoder);
        let mut writer = FramedWrite::new(writer, session.encoder);
        let (messages, mut outbox) = mpsc::unbounded_channel();
        let connection = Rc::new(Connection {
            peer_id: session.remote_id.to_compressed(),
            messages,
            closed: CancellationToken::new(),
            negotiations: RefCell::default(),
        });
        let _guard = connection.closed.clone().drop_guard();
        connection.send_message(Init::new(ChainHash::REGTEST));
        loop {
            tokio::select! {
                biased;
                () = connection.closed.cancelled() => return,
                Some(message) = outbox.recv() => if writer.send(message).await.is_err() { return },
                message = reader.next() => match message {
                    Some(Ok(message)) => self.dispatch_message(&connection, message),
                    _ => return,
                },
            }
        }
    }

    fn dispatch_message(self: &Rc<Self>, connection: &Rc<Connection>, message: Message) {
        match (message.get_channel_id(), message) {
            (_, Message::Init(init)) => {
                self.tables
                    .borrow_mut()
                    .features
                    .insert(connection.peer_id, init.features);
                if let Some(earlier) =
                    (self.connections.borrow_mut()).insert(connection.peer_id, connection.clone())
                {
                    earlier.closed.cancel();
                }
                for handle in self.list_channels() {
                    if handle.peer_id == connection.peer_id {
                        handle.send_input(Input::Connected(connection.clone()));
                    }
                }
            }
            (_, Message::Ping(ping)) => {
                (ping.build_pong().into_iter()).for_each(|pong| connection.send_message(pong))
            }
            (_, Message::OpenChannel(request)) => {
                self.spawn(self.clone().accept_channel(connection.clone(), request))
            }
            (Some(id), message) => {
                if let Some(negotiation) = connection.negotiations.borrow().get(&id) {
                    drop(negotiation.send(message));
                } else if let Some(handle) = self.channels.borrow().get(&id) {
                    handle.send_input(Input::Message(connection.clone(), Box::new(message)));
                }
            }
            (None, _) => {}
        }
    }

    fn list_channels(&self) -> Vec<Rc<ChannelHandle>> {
        self.channels.borrow().values().cloned().collect()
    }

    /// Has every channel act on a change of the tables.
    fn wake_channels(&self) {
        (self.list_channels().iter()).for_each(|handle| handle.send_input(Input::Wakeup));
    }

    fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.simulation.spawn(&self.simulation.stopped, task);
    }
}

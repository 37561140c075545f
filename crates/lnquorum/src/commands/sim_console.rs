//! `lnquorum sim-console`: drives the simulated ledger and peers with commands from standard input.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail};
use bitcoin::address::NetworkUnchecked;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Address, Amount, Network, TxOut};
use clap::Parser;
use lnquorum_channel::Side;
use lnquorum_channel::wire::{ChannelId, NodeKey};
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, Command, CommitmentChoice, ConnectionAction, Dialer, Event,
    EventKind, Forward, HtlcChange, Instruction, Payment, PeerOptions, PeerSeed, Peers,
    PeersConfig, Resolution,
};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::node_control::{NodeDirectory, parse_hex};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);
const FUNDING_DEPTH: u32 = 6;
/// Blocks until an outgoing HTLC expires, and between that expiry and the incoming HTLC's.
const EXPIRY_DELTA: u32 = 144;

/// Arguments of `lnquorum sim-console`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDirectory,
    /// Number of peers.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=1000))]
    peer_count: u32,
    /// Seed of the peers' keys and preimages [default: random].
    #[arg(long)]
    seed: Option<u64>,
    /// Control socket of a `sim-peers` process with the same count and seed, to drive instead.
    #[arg(long, value_name = "IP:PORT", requires = "seed")]
    peers: Option<SocketAddr>,
}

/// Channels and payments are numbered from 0, in the order of their creation.
#[derive(Parser)]
#[command(multicall = true)]
enum ConsoleCommand {
    /// Pay an address from the faucet, and mine one block.
    Fund {
        address: Address<NetworkUnchecked>,
        amount_sat: u64,
    },
    /// Mine blocks.
    Mine { block_count: u32 },
    /// Have a peer accept the node's connections, and print its address for `lnquorum peer connect`.
    Listen {
        peer: u32,
        #[arg(default_value = "127.0.0.1:0")]
        address: SocketAddr,
        /// Stop dialing the node.
        #[arg(long)]
        no_dial: bool,
        /// Refuse a connection while there is one, as LDK does.
        #[arg(long)]
        refuse_second_connection: bool,
    },
    /// Have a peer fund a channel, and mine until it is usable.
    Open {
        peer: u32,
        amount_sat: u32,
        /// The node's initial balance.
        #[arg(default_value_t = 0)]
        push_sat: u32,
    },
    /// Send a payment through the node, and add its routing fee.
    Forward {
        incoming_channel: usize,
        outgoing_channel: usize,
        amount_msat: u64,
        /// Keep the HTLC pending until `settle`.
        #[arg(long)]
        hold: bool,
    },
    /// Fulfill a payment that the peer of a channel holds.
    Settle { channel: usize, payment: u64 },
    /// Pay a hash that `lnquorum invoice` printed.
    Pay {
        channel: usize,
        #[arg(value_parser = parse_hex::<32>)]
        payment_hash: [u8; 32],
        amount_msat: u64,
    },
    /// Print the arguments with which `lnquorum pay` pays a peer.
    Invoice { peer: u32 },
    /// Print a channel's balances, as its peer sees them.
    Show { channel: usize },
    /// Have the peer broadcast its latest commitment.
    ForceClose {
        channel: usize,
        /// Broadcast the newest revoked commitment instead.
        #[arg(long)]
        revoked: bool,
    },
}

struct Console {
    node: NodeDirectory,
    peers: Peers,
    peer_count: u32,
    seed: PeerSeed,
    ledger: LedgerClient,
    channel_ids: Vec<ChannelId>,
    payment_count: u64,
}

/// Executes one command for each input line. Unless the input is a terminal, an error ends the run.
pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        let mut console = Console::start(args).await?;
        let mut lines = BufReader::new(tokio::io::stdin()).lines();
        loop {
            let line = tokio::select! {
                line = lines.next_line() => line?,
                event = console.receive_event() => { event?; continue }
            };
            let Some(line) = line else { return Ok(()) };
            match console.execute_line(&line).await {
                Err(error) if std::io::stdin().is_terminal() => eprintln!("error: {error:#}"),
                result => result.with_context(|| format!("cannot execute {line:?}"))?,
            }
        }
    })
}

impl Console {
    /// Starts or attaches to the peers, and waits until all are connected to the node.
    async fn start(args: Args) -> anyhow::Result<Self> {
        let directory = args.node.load_directory()?;
        let node = (directory.config.node.as_ref()).context("config.toml has no table [node]")?;
        let ledger = LedgerClient::new(&directory.config.ledger)?;
        (ledger.mine(0).await).context("the node's ledger is not a running `sim-ledger`")?;
        let options = PeerOptions::new(args.seed.unwrap_or_else(rand::random));
        let peers = match args.peers {
            Some(address) => (Peers::connect(address).await)
                .with_context(|| format!("cannot connect to the peers at {address}"))?,
            None => Peers::start(PeersConfig {
                dialer: Dialer::for_addresses(vec![node.peer_listen]),
                node_id: NodeKey::derive(&directory.identity).get_node_id(),
                ledger: ledger.clone(),
                peer_count: args.peer_count,
                options,
            }),
        };
        let mut console = Self {
            node: args.node,
            peers,
            peer_count: args.peer_count,
            seed: options.seed,
            ledger,
            channel_ids: Vec::new(),
            payment_count: 0,
        };
        for _ in 0..console.peer_count {
            let is_connected = |kind: &_| matches!(kind, EventKind::Connected);
            (console.wait_for_event(is_connected).await).context("cannot connect to the node")?;
        }
        Ok(console)
    }

    async fn execute_line(&mut self, line: &str) -> anyhow::Result<()> {
        let command = line.split('#').next().unwrap_or_default().trim();
        if command.is_empty() {
            return Ok(());
        }
        match ConsoleCommand::try_parse_from(command.split_whitespace()) {
            Ok(command) => self.execute_command(command).await,
            Err(error) if error.use_stderr() => {
                bail!("{}", error.to_string().trim_start_matches("error: "))
            }
            Err(help) => Ok(help.print()?),
        }
    }

    async fn execute_command(&mut self, command: ConsoleCommand) -> anyhow::Result<()> {
        match command {
            ConsoleCommand::Fund {
                address,
                amount_sat,
            } => {
                let output = TxOut {
                    value: Amount::from_sat(amount_sat),
                    script_pubkey: address.require_network(Network::Regtest)?.script_pubkey(),
                };
                self.ledger.fund(&[output]).await?;
                self.mine_blocks(1).await
            }
            ConsoleCommand::Mine { block_count } => self.mine_blocks(block_count).await,
            ConsoleCommand::Listen {
                peer,
                address,
                no_dial,
                refuse_second_connection,
            } => {
                let action = ConnectionAction::Listen {
                    address,
                    is_dialing: !no_dial,
                    refuses_second_connection: refuse_second_connection,
                };
                let peer_index = Some(self.check_peer(peer)?);
                (self
                    .peers
                    .commands
                    .send(Command::Connection { peer_index, action }))
                .await?;
                (self.wait_for_event(|kind| matches!(kind, EventKind::Listening(Ok(_))))).await
            }
            ConsoleCommand::Open {
                peer,
                amount_sat,
                push_sat,
            } => self.open_channel(peer, amount_sat, push_sat).await,
            ConsoleCommand::Forward {
                incoming_channel,
                outgoing_channel,
                amount_msat,
                hold,
            } => {
                let forward = Forward {
                    channel_id: self.get_channel_id(outgoing_channel)?,
                    amount_msat,
                    cltv_expiry: self.ledger.mine(0).await? + EXPIRY_DELTA,
                    resolution: match hold {
                        true => Resolution::Hold,
                        false => Resolution::Fulfill,
                    },
                };
                let fees = self.node.find_records().await?.read_fees().await?;
                let policy = fees.channels.get(&forward.channel_id.to_string());
                let fee_msat = policy
                    .unwrap_or(&fees.default)
                    .compute_fee_msat(amount_msat);
                let total_msat = u64::try_from(u128::from(amount_msat) + fee_msat)
                    .context("amount_msat and its routing fee exceed 64 bits")?;
                (self.send_payment(incoming_channel, total_msat, None, Some(forward))).await
            }
            ConsoleCommand::Pay {
                channel,
                payment_hash,
                amount_msat,
            } => (self.send_payment(channel, amount_msat, Some(payment_hash), None)).await,
            ConsoleCommand::Settle { channel, payment } => {
                let action = ChannelAction::ResolveHtlc {
                    payment_id: payment,
                    resolution: Resolution::Fulfill,
                };
                self.send_action(channel, action).await?;
                self.wait_for_payment(payment, Side::Remote, HtlcChange::Fulfilled)
                    .await
            }
            ConsoleCommand::Invoice { peer } => {
                let peer_id = self.seed.derive_node_id(self.check_peer(peer)?).0;
                let payment_id = self.allocate_payment_id();
                let hash = sha256::Hash::hash(&self.seed.derive_preimage(payment_id));
                let instruction = Instruction {
                    payment_id,
                    resolution: Resolution::Fulfill,
                };
                let payload = hex::encode(instruction.to_payload());
                println!("--peer-id {peer_id} --payment-hash {hash} --payload {payload}");
                Ok(())
            }
            ConsoleCommand::Show { channel } => {
                self.send_action(channel, ChannelAction::Describe).await?;
                (self.wait_for_channel(|event| matches!(event, ChannelEvent::Snapshot(_)))).await
            }
            ConsoleCommand::ForceClose { channel, revoked } => {
                let choice = match revoked {
                    true => CommitmentChoice::NewestRevoked,
                    false => CommitmentChoice::Latest,
                };
                (self.send_action(channel, ChannelAction::Broadcast(choice))).await?;
                let is_accepted =
                    |event: &_| matches!(event, ChannelEvent::TransactionAccepted { .. });
                self.wait_for_channel(is_accepted).await
            }
        }
    }

    async fn mine_blocks(&self, block_count: u32) -> anyhow::Result<()> {
        println!("height {}", self.ledger.mine(block_count).await?);
        Ok(())
    }

    async fn open_channel(
        &mut self,
        peer: u32,
        amount_sat: u32,
        push_sat: u32,
    ) -> anyhow::Result<()> {
        let command = Command::OpenChannel {
            peer_index: self.check_peer(peer)?,
            request_id: 0,
            funding_sat: amount_sat.into(),
            push_msat: u64::from(push_sat) * 1000,
        };
        self.peers.commands.send(command).await?;
        (self.wait_for_channel(|event| matches!(event, ChannelEvent::Funded { .. }))).await?;
        self.mine_blocks(FUNDING_DEPTH).await?;
        (self.wait_for_channel(|event| matches!(event, ChannelEvent::Usable { .. }))).await
    }

    async fn send_payment(
        &mut self,
        channel: usize,
        amount_msat: u64,
        payment_hash: Option<[u8; 32]>,
        forward: Option<Forward>,
    ) -> anyhow::Result<()> {
        let is_held = (forward.as_ref()).is_some_and(|hop| hop.resolution == Resolution::Hold);
        let payment_id = self.allocate_payment_id();
        let payment = Payment {
            payment_id,
            payment_hash,
            amount_msat,
            cltv_expiry: self.ledger.mine(0).await? + 2 * EXPIRY_DELTA,
            forward,
        };
        self.send_action(channel, ChannelAction::AddHtlc(payment))
            .await?;
        match is_held {
            true => {
                self.wait_for_payment(payment_id, Side::Remote, HtlcChange::Added)
                    .await
            }
            false => {
                self.wait_for_payment(payment_id, Side::Local, HtlcChange::Fulfilled)
                    .await
            }
        }
    }

    /// Waits for `expected_change` of the HTLC that `expected_offerer` offered, or for the payment's
    /// failure. [`Side::Local`] is a peer.
    async fn wait_for_payment(
        &mut self,
        expected_id: u64,
        expected_offerer: Side,
        expected_change: HtlcChange,
    ) -> anyhow::Result<()> {
        self.wait_for_channel(|event| match *event {
            ChannelEvent::HtlcCommitted {
                payment_id,
                offerer,
                change,
                ..
            } if payment_id == expected_id => {
                (offerer, change) == (expected_offerer, expected_change)
                    || (offerer, change) == (Side::Local, HtlcChange::Failed)
            }
            _ => false,
        })
        .await
    }

    fn allocate_payment_id(&mut self) -> u64 {
        self.payment_count += 1;
        self.payment_count - 1
    }

    fn check_peer(&self, peer: u32) -> anyhow::Result<u32> {
        let peer_count = self.peer_count;
        anyhow::ensure!(
            peer < peer_count,
            "peer is {peer}, expected less than {peer_count}"
        );
        Ok(peer)
    }

    fn get_channel_id(&self, channel: usize) -> anyhow::Result<ChannelId> {
        let channel_count = self.channel_ids.len();
        (self.channel_ids.get(channel).copied())
            .with_context(|| format!("channel is {channel}, expected less than {channel_count}"))
    }

    async fn send_action(&self, channel: usize, action: ChannelAction) -> anyhow::Result<()> {
        let channel_id = self.get_channel_id(channel)?;
        let command = Command::Channel { channel_id, action };
        Ok(self.peers.commands.send(command).await?)
    }

    async fn wait_for_channel(
        &mut self,
        is_expected: impl Fn(&ChannelEvent) -> bool,
    ) -> anyhow::Result<()> {
        self.wait_for_event(
            |kind| matches!(kind, EventKind::Channel { event, .. } if is_expected(event)),
        )
        .await
    }

    /// Prints events until one `is_expected`. Fails if the peers cannot execute a command.
    async fn wait_for_event(
        &mut self,
        is_expected: impl Fn(&EventKind) -> bool,
    ) -> anyhow::Result<()> {
        let receive_events = async {
            loop {
                match self.receive_event().await? {
                    kind if is_expected(&kind) => return Ok(()),
                    EventKind::OpenFailed { reason, .. }
                    | EventKind::Listening(Err(reason))
                    | EventKind::Channel {
                        event:
                            ChannelEvent::ActionFailed { reason }
                            | ChannelEvent::HtlcRefused { reason, .. },
                        ..
                    } => bail!("{}", reason.escape_debug()),
                    _ => {}
                }
            }
        };
        let result = tokio::time::timeout(COMMAND_TIMEOUT, receive_events).await;
        result.with_context(|| format!("no result within {COMMAND_TIMEOUT:?}"))?
    }

    /// Receives and prints one event. Cancel-safe.
    async fn receive_event(&mut self) -> anyhow::Result<EventKind> {
        let event = self.peers.events.recv().await;
        let Event {
            peer_index, kind, ..
        } = event.context("the peers have stopped")?;
        match &kind {
            EventKind::Connected => {
                let peer_id = self.seed.derive_node_id(peer_index).0;
                println!("peer {peer_index}: connected as {peer_id}")
            }
            EventKind::Disconnected => println!("peer {peer_index}: disconnected"),
            EventKind::Listening(Ok(address)) => {
                let peer_id = self.seed.derive_node_id(peer_index).0;
                println!("peer {peer_index}: listening as {peer_id}@{address}")
            }
            EventKind::OpenFailed { .. }
            | EventKind::Listening(Err(_))
            | EventKind::ChannelCreated(..) => {}
            EventKind::Channel { channel_id, event } => {
                let index = self.channel_ids.iter().position(|id| id == channel_id);
                let channel = index.unwrap_or_else(|| {
                    self.channel_ids.push(*channel_id);
                    self.channel_ids.len() - 1
                });
                if let Some(text) = describe_event(*channel_id, event) {
                    println!("channel {channel}: {text}");
                }
            }
        }
        Ok(kind)
    }
}

/// Returns `None` for the events that a command reports as its error.
fn describe_event(channel_id: ChannelId, event: &ChannelEvent) -> Option<String> {
    Some(match event {
        ChannelEvent::Funded { .. } => format!("funded, with id {channel_id}"),
        ChannelEvent::Usable { .. } => "usable".into(),
        ChannelEvent::HtlcCommitted {
            payment_id, change, ..
        } => {
            format!(
                "payment {payment_id} {}",
                format!("{change:?}").to_lowercase()
            )
        }
        ChannelEvent::TransactionAccepted { txid, .. } => format!("the peer broadcast {txid}"),
        ChannelEvent::Snapshot(snapshot) => format!(
            "peer {} msat, node {} msat, {} HTLCs",
            snapshot.local_balance_msat,
            snapshot.remote_balance_msat,
            snapshot.htlcs.len()
        ),
        ChannelEvent::ActionFailed { .. } | ChannelEvent::HtlcRefused { .. } => return None,
        event => format!("{event:?}"),
    })
}

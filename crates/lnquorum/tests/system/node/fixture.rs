//! A 3-of-5 cluster whose node has a channel with each of two peers.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bitcoin::{Amount, ScriptBuf, TxOut};
use lnquorum_channel::CommitmentFormat;
use lnquorum_channel::wire::ChannelId;
use lnquorum_client::{Client, VoterHealth, VoterState};
use lnquorum_node::control::{ChannelSummary, ControlClient};
use lnquorum_protocol::Cluster;
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process};
use lnquorum_testkit::faulty_voter::{LieBehavior, write_behavior_file};
use lnquorum_testkit::ledger::{LedgerClient, TransactionReport};
use lnquorum_testkit::link::{LinkConditions, ShapedLink};
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, ChannelSnapshot, Command, Dialer, EventKind, Forward, HtlcChange,
    Payment, PeerOptions, Peers, PeersConfig, Resolution, SavedChannel,
};
use tempfile::TempDir;
use tokio::sync::mpsc;

use super::proxy::Proxy;
use crate::command::{EXECUTABLE, build_command};

pub const TIMEOUT: Duration = Duration::from_secs(90);
pub const FUNDING_SAT: u64 = 1_000_000;
/// Our initial balance on a channel that a peer funds.
pub const PUSH_SAT: u64 = 400_000;
pub const FORWARD_MSAT: u64 = 10_000_000;

pub struct Fixture {
    pub cluster: LocalCluster,
    pub ledger: LedgerClient,
    pub control: ControlClient,
    pub proxy: Proxy,
    pub peer_options: PeerOptions,
    /// The channels of peers 0 and 1.
    pub incoming: ChannelId,
    pub outgoing: ChannelId,
    wallet_script: ScriptBuf,
    /// The node's links to the voters.
    links: Vec<ShapedLink>,
    commands: mpsc::Sender<Command>,
    events: Arc<Mutex<Vec<(ChannelId, ChannelEvent)>>>,
    next_id: AtomicU32,
    _directory: TempDir,
}

/// Polls `check` until it returns a value.
pub async fn wait_until<T>(description: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = check().await {
            return value;
        }
        assert!(
            start.elapsed() < TIMEOUT,
            "timed out waiting for {description}"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub async fn connect_control(cluster: &LocalCluster) -> ControlClient {
    let (address, directory) = (
        cluster.get_node_config().control_listen,
        cluster.get_directory(Process::Node),
    );
    wait_until("the control socket", async || {
        ControlClient::connect(address, &directory).await.ok()
    })
    .await
}

/// Waits until the node has a ledger view, without which it refuses new HTLCs.
pub async fn wait_for_ledger_view(control: &ControlClient) {
    wait_until("the node's ledger view", async || {
        control.get_info().await.ok()?.height
    })
    .await;
}

/// Waits until the node counts on every voter, and the node and every active voter have read the tip.
pub async fn wait_for_all_voters(control: &ControlClient, ledger: &LedgerClient) {
    let height = ledger.mine(0).await.unwrap();
    wait_until(&format!("all voters at height {height}"), async || {
        let info = control.get_info().await.ok()?;
        let voters: Vec<VoterHealth> =
            serde_json::from_value(info.health["voters"].clone()).unwrap();
        let are_voters_ready = voters.iter().all(|voter| {
            voter.state == VoterState::Dormant
                || matches!(voter.state, VoterState::Ready | VoterState::Slow)
                    && voter.ledger_height == Some(height)
        });
        (are_voters_ready && info.height == Some(height)).then_some(())
    })
    .await;
}

const DEFERRAL_FILE: &str = "deferral.json";

/// Prepares `voters` for [`Fixture::set_vote_deferral`].
pub fn enable_vote_deferral(cluster: &mut LocalCluster, voters: std::ops::Range<u8>) {
    let path = cluster.directory().join(DEFERRAL_FILE);
    for voter in voters {
        let option = format!("--behavior-file={}", path.display());
        cluster.set_command(Process::Voter(voter), ["sim-voter", &option]);
    }
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with(|_| {}, |_| {}).await
    }

    /// For a test that needs a commitment fee or `update_fee`.
    pub async fn start_with_anchors() -> Self {
        Self::start_with(
            |options| options.set_format(CommitmentFormat::Anchors),
            |_| {},
        )
        .await
    }

    /// `prepare` runs after key generation, before any process starts.
    pub async fn start_with(
        configure: impl FnOnce(&mut ClusterOptions),
        prepare: impl FnOnce(&mut LocalCluster),
    ) -> Self {
        let mut fixture = Self::resume(configure, async |cluster| prepare(cluster), &[]).await;
        (fixture.incoming, fixture.outgoing) =
            tokio::join!(fixture.open_from_peer(0), fixture.open_from_peer(1));
        wait_for_all_voters(&fixture.control, &fixture.ledger).await;
        fixture
    }

    /// Opens no channel. The peers start with `saved_channels`, which are by peer index.
    pub async fn resume(
        configure: impl FnOnce(&mut ClusterOptions),
        prepare: impl AsyncFnOnce(&mut LocalCluster),
        saved_channels: &[(u32, SavedChannel)],
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
        configure(&mut options);
        let format = options.peer_format;
        let mut cluster = LocalCluster::create(options).unwrap();
        let mut links = Vec::new();
        for voter in 0..cluster.voter_count() {
            let link = ShapedLink::start(
                cluster.get_voter_address(voter),
                LinkConditions::default(),
                0,
            )
            .unwrap();
            cluster.set_dial_address(voter, link.get_address()).unwrap();
            links.push(link);
        }
        prepare(&mut cluster).await;
        cluster.start_all().unwrap();

        let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
        let peer_options = PeerOptions {
            closes_on_error: false,
            ..PeerOptions::new(1).with_format(format)
        };
        let proxy = Proxy::start(
            cluster.get_node_config().peer_listen,
            cluster.load_node_key().unwrap(),
            peer_options.seed,
        )
        .await;
        let mut fixture = Self {
            control: connect_control(&cluster).await,
            wallet_script: Cluster::new(cluster.load_coordinator(Name::Node).unwrap().manifest)
                .unwrap()
                .wallet_script()
                .clone(),
            cluster,
            ledger,
            proxy,
            peer_options,
            incoming: ChannelId::ALL,
            outgoing: ChannelId::ALL,
            links,
            commands: mpsc::channel(1).0,
            events: Arc::default(),
            next_id: AtomicU32::new(1),
            _directory: directory,
        };
        // A resumed channel can have an HTLC to forward, which the node refuses without these views.
        wait_for_all_voters(&fixture.control, &fixture.ledger).await;
        fixture.wait_for_watchtower_state(true).await;
        fixture.start_peers(saved_channels).await;
        fixture
    }

    /// Starts two peers with [`Self::peer_options`]. Earlier peers must be offline.
    pub async fn start_peers(&mut self, saved_channels: &[(u32, SavedChannel)]) {
        self.proxy.set_peer_seed(self.peer_options.seed);
        let config = PeersConfig {
            dialer: Dialer::for_addresses(vec![self.proxy.address]),
            node_id: self.proxy.node_id,
            ledger: self.ledger.clone(),
            peer_count: 2,
            options: self.peer_options,
        };
        let mut peers = Peers::resume(config, saved_channels);
        self.commands = peers.commands.clone();
        let events = self.events.clone();
        events.lock().unwrap().clear();
        let (connected_sender, has_connected) = tokio::sync::watch::channel([false; 2]);
        tokio::spawn(async move {
            while let Some(event) = peers.events.recv().await {
                match event.kind {
                    EventKind::Channel { channel_id, event } => {
                        events.lock().unwrap().push((channel_id, event))
                    }
                    EventKind::Connected => connected_sender
                        .send_modify(|flags| flags[event.peer_index as usize] = true),
                    EventKind::OpenFailed { reason, .. } => {
                        eprintln!("a peer's open_channel failed: {reason}")
                    }
                    _ => {}
                }
            }
            drop(peers);
        });
        // The node can count a peer that has not yet read its `init`, and so refuses commands.
        wait_until("both peers to have the node's init", async || {
            (*has_connected.borrow() == [true; 2]).then_some(())
        })
        .await;
        self.wait_for_peer_count(2).await;
    }

    /// Counts how often a channel has become usable, which it does once on each connection.
    pub fn count_sessions(&self) -> usize {
        let events = self.events.lock().unwrap();
        (events.iter())
            .filter(|(_, event)| matches!(event, ChannelEvent::Usable { .. }))
            .count()
    }

    pub fn allocate_id(&self) -> u32 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn get_peer_id(&self, peer_index: u32) -> [u8; 33] {
        self.peer_options
            .seed
            .derive_node_id(peer_index)
            .to_compressed()
    }

    /// Returns a usable channel that the peer funds.
    pub async fn open_from_peer(&self, peer_index: u32) -> ChannelId {
        let channel_id = self.fund_from_peer(peer_index).await;
        self.confirm_channel(channel_id).await;
        channel_id
    }

    /// Returns a channel whose funding the peer has broadcast.
    pub async fn fund_from_peer(&self, peer_index: u32) -> ChannelId {
        let request_id = self.allocate_id();
        let command = Command::OpenChannel {
            peer_index,
            request_id,
            funding_sat: FUNDING_SAT,
            push_msat: PUSH_SAT * 1000,
        };
        self.commands.send(command).await.unwrap();
        let select = |channel_id, event: &ChannelEvent| {
            matches!(event, ChannelEvent::Funded { request_id: Some(id), .. } if *id == request_id)
                .then_some(channel_id)
        };
        self.wait_for_event("funding_signed", select).await
    }

    pub async fn confirm_channel(&self, channel_id: ChannelId) {
        self.ledger.mine(3).await.unwrap();
        self.wait_until_idle(channel_id, 0).await;
    }

    pub async fn deposit_to_wallet(&self, amount_sat: u64) {
        let output = TxOut {
            value: Amount::from_sat(amount_sat),
            script_pubkey: self.wallet_script.clone(),
        };
        self.ledger.fund(&[output]).await.unwrap();
        self.ledger.mine(1).await.unwrap();
        wait_until("the deposit", async || {
            self.control
                .get_info()
                .await
                .ok()
                .filter(|info| info.wallet_balance_sat >= amount_sat)
        })
        .await;
    }

    /// Mines a block and returns the wallet's balance on the ledger.
    pub async fn confirm_wallet_balance(&self) -> u64 {
        self.ledger.mine(1).await.unwrap();
        self.ledger
            .get_balance(&self.wallet_script)
            .await
            .unwrap()
            .to_sat()
    }

    pub async fn send_action(&self, channel_id: ChannelId, action: ChannelAction) {
        self.send_command(Command::Channel { channel_id, action })
            .await;
    }

    pub async fn send_command(&self, command: Command) {
        self.commands.send(command).await.unwrap();
    }

    /// Builds a forward to [`Self::outgoing`] that expires there in 100 blocks.
    pub async fn build_forward(&self, resolution: Resolution) -> Payment {
        let cltv_expiry = self.ledger.mine(0).await.unwrap() + 100;
        Payment {
            payment_id: self.allocate_id().into(),
            payment_hash: None,
            amount_msat: FORWARD_MSAT,
            cltv_expiry: cltv_expiry + 40,
            forward: Some(Forward {
                channel_id: self.outgoing,
                amount_msat: FORWARD_MSAT,
                cltv_expiry,
                resolution,
            }),
        }
    }

    /// Has peer 0 offer `payment` on [`Self::incoming`], and returns its id.
    pub async fn send_payment(&self, payment: Payment) -> u64 {
        let payment_id = payment.payment_id;
        self.send_action(self.incoming, ChannelAction::AddHtlc(payment))
            .await;
        payment_id
    }

    pub async fn send_forward(&self, resolution: Resolution) -> u64 {
        self.send_payment(self.build_forward(resolution).await)
            .await
    }

    /// Waits until the removal of the payment from [`Self::incoming`] is irrevocable.
    pub async fn wait_for_outcome(&self, expected_id: u64) -> HtlcChange {
        self.wait_for_event(
            "the outcome of a payment",
            |channel_id, event| match *event {
                ChannelEvent::HtlcCommitted {
                    payment_id, change, ..
                } if (channel_id, payment_id) == (self.incoming, expected_id) => {
                    (change != HtlcChange::Added).then_some(change)
                }
                _ => None,
            },
        )
        .await
    }

    /// Waits until the node accepts HTLCs, and both channels are idle and usable.
    pub async fn wait_until_ready(&self) {
        wait_until("the node to accept HTLCs", async || {
            let info = self.control.get_info().await.ok()?;
            info.htlc_refusal.is_none().then_some(())
        })
        .await;
        self.wait_until_both_idle(0).await;
    }

    /// Checks that both channels are idle and usable, and then fulfill a forward.
    pub async fn check_forwarding(&self) {
        self.wait_until_ready().await;
        assert_eq!(
            self.wait_for_outcome(self.send_forward(Resolution::Fulfill).await)
                .await,
            HtlcChange::Fulfilled
        );
        let balances_msat = self
            .wait_until_both_idle(0)
            .await
            .map(|summary| summary.local_balance_msat);
        assert_eq!(
            balances_msat.iter().sum::<u64>(),
            2 * PUSH_SAT * 1000,
            "forwards changed our total"
        );
    }

    /// Waits until the node does or does not count a watchtower as current.
    pub async fn wait_for_watchtower_state(&self, is_current: bool) {
        wait_until("the node's view of the watchtowers", async || {
            let health = self.control.get_info().await.ok()?.health;
            (health["has_current_watchtower"] == is_current).then_some(())
        })
        .await;
    }

    /// Waits until the node has read the amendment to `version` from the voters.
    pub async fn wait_for_settings_version(&self, version: u32) {
        wait_until("the node's settings version", async || {
            let health = self.control.get_info().await.ok()?.health;
            (health["settings_version"] == version).then_some(())
        })
        .await;
    }

    /// Returns and forgets the peers' events so far.
    pub fn take_events(&self) -> Vec<(ChannelId, ChannelEvent)> {
        std::mem::take(&mut self.events.lock().unwrap())
    }

    pub async fn wait_for_event<T>(
        &self,
        description: &str,
        select: impl Fn(ChannelId, &ChannelEvent) -> Option<T>,
    ) -> T {
        wait_until(description, async || {
            self.events
                .lock()
                .unwrap()
                .iter()
                .find_map(|(channel_id, event)| {
                    assert!(
                        !matches!(
                            event,
                            ChannelEvent::ViolationDetected { .. }
                                | ChannelEvent::HtlcRefused { .. }
                        ),
                        "{event:?}"
                    );
                    select(*channel_id, event)
                })
        })
        .await
    }

    /// Returns the text of the node's `error` on the channel.
    pub async fn wait_for_error(&self, expected_id: ChannelId) -> String {
        self.wait_for_event("error", |channel_id, event| match event {
            ChannelEvent::ErrorReceived { reason } if channel_id == expected_id => {
                Some(reason.clone())
            }
            _ => None,
        })
        .await
    }

    pub async fn wait_for_peer_count(&self, peer_count: usize) {
        wait_until(&format!("{peer_count} peers"), async || {
            self.control
                .get_info()
                .await
                .ok()
                .filter(|info| info.peer_count == peer_count)
        })
        .await;
    }

    pub async fn wait_for_summary(
        &self,
        channel_id: ChannelId,
        is_expected: impl Fn(&ChannelSummary) -> bool,
    ) -> ChannelSummary {
        wait_until("the state of a channel", async || {
            self.control
                .show_channel(channel_id)
                .await
                .ok()
                .filter(&is_expected)
        })
        .await
    }

    pub async fn wait_until_both_idle(&self, htlc_count: usize) -> [ChannelSummary; 2] {
        [
            self.wait_until_idle(self.incoming, htlc_count).await,
            self.wait_until_idle(self.outgoing, htlc_count).await,
        ]
    }

    /// Waits until both parties can use the channel, and have `htlc_count` HTLCs and no update in flight.
    pub async fn wait_until_idle(
        &self,
        channel_id: ChannelId,
        htlc_count: usize,
    ) -> ChannelSummary {
        wait_until(
            &format!("an idle channel with {htlc_count} HTLCs"),
            async || {
                let snapshot = self.describe_peer(channel_id).await;
                let summary = self.control.show_channel(channel_id).await.ok()?;
                assert_eq!(summary.close_reason, None);
                let has_same_numbers = (summary.remote_number, summary.local_number)
                    == (snapshot.local_number, snapshot.remote_number);
                let is_idle =
                    summary.is_usable && snapshot.is_usable && snapshot.is_idle && has_same_numbers;
                let has_htlc_count =
                    [summary.pending_htlc_count, snapshot.htlcs.len()] == [htlc_count; 2];
                (is_idle && has_htlc_count).then(|| {
                    assert_eq!(summary.local_balance_msat, snapshot.remote_balance_msat);
                    summary
                })
            },
        )
        .await
    }

    pub async fn describe_peer(&self, expected_id: ChannelId) -> Box<ChannelSnapshot> {
        self.events.lock().unwrap().retain(|(channel_id, event)| {
            *channel_id != expected_id || !matches!(event, ChannelEvent::Snapshot(_))
        });
        self.send_action(expected_id, ChannelAction::Describe).await;
        self.wait_for_event("a snapshot", |channel_id, event| match event {
            ChannelEvent::Snapshot(snapshot) if channel_id == expected_id => Some(snapshot.clone()),
            _ => None,
        })
        .await
    }

    /// Repeats the request while it is pending, as it is if a watchtower spends the anchor first.
    pub async fn force_close(&self, channel_id: ChannelId) {
        wait_until("a force close", async || {
            self.control.close_channel(channel_id, true).await.ok()
        })
        .await;
    }

    /// Waits until the mempool or a block has a spend of the channel's funding output.
    pub async fn wait_for_closing(&self, channel_id: ChannelId) -> TransactionReport {
        let outpoint = self
            .wait_for_summary(channel_id, |_| true)
            .await
            .funding_outpoint;
        wait_until("a closing transaction", async || {
            self.ledger.get_spends(&[outpoint]).await.unwrap().remove(0)
        })
        .await
    }

    pub async fn start_node(&mut self) {
        self.cluster.start(Process::Node).unwrap();
        self.control = connect_control(&self.cluster).await;
        wait_for_ledger_view(&self.control).await;
    }

    /// Makes the voters of [`enable_vote_deferral`] defer their votes on steps, or stop that. They still
    /// check steps, which a partition would prevent.
    pub async fn set_vote_deferral(&self, is_deferring: bool) {
        let behavior = is_deferring.then_some(LieBehavior::DeferVotes);
        write_behavior_file(&self.cluster.directory().join(DEFERRAL_FILE), behavior).unwrap();
        // A voter reads the file every 10 ms.
        tokio::time::sleep(Duration::from_millis(200)).await;
    }

    pub fn set_voter_links(&self, voters: std::ops::Range<usize>, conditions: LinkConditions) {
        self.links[voters]
            .iter()
            .for_each(|link| link.set_conditions(conditions));
    }

    /// Connects to the voters with the watchtower's key, past the node's links.
    pub async fn connect_watchtower(&self) -> Client {
        let mut directory = self.cluster.load_coordinator(Name::Watchtower(0)).unwrap();
        let get_entry = |voter| {
            (
                self.cluster.get_voter_name(voter),
                self.cluster.get_voter_address(voter).to_string(),
            )
        };
        directory.config.voters = (0..self.cluster.voter_count()).map(get_entry).collect();
        Client::connect(&directory).await.unwrap()
    }

    /// Runs `lnquorum ARGUMENTS --dir CLUSTER`, and returns its output or its error message.
    pub async fn run_command(&self, arguments: &str) -> Result<String, String> {
        let command = build_command(self.cluster.directory(), &format!("{arguments} --dir ."));
        let output = tokio::process::Command::from(command)
            .kill_on_drop(true)
            .output();
        let output = tokio::time::timeout(TIMEOUT, output)
            .await
            .unwrap()
            .unwrap();
        if output.status.success() {
            Ok(String::from_utf8(output.stdout).unwrap())
        } else {
            Err(String::from_utf8(output.stderr).unwrap())
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for process in [Process::Node, lnquorum_testkit::cluster::Standby::PROCESS] {
                let log = std::fs::read_to_string(self.cluster.get_log_path(process));
                eprintln!("{process:?}:\n{}", log.unwrap_or_default());
            }
        }
    }
}

//! A running cluster with two channels and four forwards in flight.

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut};
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::{ChannelSummary, ControlClient};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process};
use lnquorum_testkit::ledger::{LedgerClient, TransactionReport};
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, ChannelSnapshot, Command, Dialer, EventKind, Forward, Payment,
    PeerOptions, Peers, PeersConfig, Resolution,
};
use tempfile::TempDir;

pub use crate::node::fixture::wait_until;
use crate::node::fixture::{TIMEOUT, connect_control, wait_for_all_voters, wait_for_ledger_view};

pub const PEER_SEED: u64 = 1;
pub const CONTEST_DELAY_BLOCKS: u32 = 144;
/// The largest anchor of any format. Every other output of a commitment is larger.
pub const ANCHOR_SAT: u64 = 330;
pub const FUNDING_SAT: u64 = 1_000_000;
/// Our initial balance on the first channel.
pub const PUSH_SAT: u64 = 400_000;
pub const DEPOSITS_SAT: [u64; 4] = [1_200_000, 100_000, 100_000, 100_000];
const FORWARDING_FEE_SAT: u64 = 7;

/// A forward between the two channels. Its amounts identify its outputs.
#[derive(Clone, Copy, Debug)]
pub struct TestForward {
    pub payment_id: u64,
    /// Whether it enters on the first channel and leaves on the second.
    pub is_incoming: bool,
    pub outgoing_sat: u64,
    /// The outgoing expiry, relative to [`Scenario::base_height`]. The incoming one is 50 later.
    pub expiry_offset: u32,
}

/// Gives the second channel's peer a balance.
const INITIAL: TestForward = TestForward {
    payment_id: 1,
    is_incoming: true,
    outgoing_sat: 200_000,
    expiry_offset: 300,
};
pub const INCOMING_PAID: TestForward = TestForward {
    payment_id: 2,
    is_incoming: true,
    outgoing_sat: 11_000,
    expiry_offset: 160,
};
pub const INCOMING_UNPAID: TestForward = TestForward {
    payment_id: 3,
    is_incoming: true,
    outgoing_sat: 13_000,
    expiry_offset: 170,
};
pub const OFFERED_PAID: TestForward = TestForward {
    payment_id: 4,
    is_incoming: false,
    outgoing_sat: 17_000,
    expiry_offset: 100,
};
pub const OFFERED_UNPAID: TestForward = TestForward {
    payment_id: 5,
    is_incoming: false,
    outgoing_sat: 19_000,
    expiry_offset: 30,
};
pub const PENDING_FORWARDS: [TestForward; 4] =
    [INCOMING_PAID, INCOMING_UNPAID, OFFERED_PAID, OFFERED_UNPAID];

/// Our balance on the first channel while the four forwards are pending, with the offered ones.
pub const FIRST_BALANCE_SAT: u64 = PUSH_SAT + INITIAL.get_incoming_sat();
/// The same for the second channel.
pub const SECOND_BALANCE_SAT: u64 = FUNDING_SAT - INITIAL.outgoing_sat;
/// What both channels owe us once the two paid forwards are settled.
pub const SETTLED_BALANCE_SAT: u64 =
    FIRST_BALANCE_SAT + SECOND_BALANCE_SAT + 2 * FORWARDING_FEE_SAT;

impl TestForward {
    pub const fn get_incoming_sat(&self) -> u64 {
        self.outgoing_sat + FORWARDING_FEE_SAT
    }

    /// Returns the value of the forward's output on the first channel.
    pub fn get_first_sat(&self) -> u64 {
        if self.is_incoming {
            self.get_incoming_sat()
        } else {
            self.outgoing_sat
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct TestChannel {
    pub id: ChannelId,
    pub funding_outpoint: OutPoint,
}

pub struct Scenario {
    pub cluster: LocalCluster,
    pub ledger: LedgerClient,
    pub control: ControlClient,
    peers: Peers,
    pub wallet_script: ScriptBuf,
    pub reserve_scripts: [ScriptBuf; 3],
    pub reserve_deposit_sat: u64,
    /// The channel under test, which peer 0 funds.
    pub first: TestChannel,
    /// The other side of each forward, which the node funds.
    pub second: TestChannel,
    pub base_height: u32,
    _directory: TempDir,
}

impl Scenario {
    /// Starts a 3-of-5 cluster, opens both channels and leaves [`PENDING_FORWARDS`] pending.
    pub async fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = TempDir::new().unwrap();
        let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_lnquorum"), directory.path());
        configure(&mut options);
        let format = options.peer_format;
        let cluster = LocalCluster::launch(options).unwrap();
        let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
        let manifest = cluster.load_coordinator(Name::Node).unwrap().manifest;
        let keys = Cluster::new(manifest).unwrap();
        let [wallet_script, reserve_scripts @ ..] =
            Account::ALL.map(|account| keys.get_script(account).clone());
        let mut reserve_deposit_sat = 0;
        for script in &reserve_scripts {
            reserve_deposit_sat += ledger.get_balance(script).await.unwrap().to_sat();
        }
        let deposits = DEPOSITS_SAT.map(|value_sat| TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: wallet_script.clone(),
        });
        ledger.fund(&deposits).await.unwrap();
        ledger.mine(1).await.unwrap();
        let control = connect_control(&cluster).await;
        let options = PeerOptions {
            // The peer's commitment would race with ours. The seeded simulation covers that race.
            closes_on_error: false,
            ..PeerOptions::new(PEER_SEED).with_format(format)
        };
        let peers = Peers::start(PeersConfig {
            dialer: Dialer::for_addresses(vec![cluster.get_node_config().peer_listen]),
            node_id: cluster.load_node_key().unwrap().get_node_id(),
            ledger: ledger.clone(),
            peer_count: 2,
            options,
        });
        wait_until("both peers and the deposits", async || {
            control
                .get_info()
                .await
                .ok()
                .filter(|info| info.peer_count == 2 && info.wallet_balance_sat > 0)
        })
        .await;

        let peer_id = options.seed.derive_node_id(1).to_compressed();
        let opened = wait_until("the node's channel", async || {
            control
                .open_channel(peer_id, FUNDING_SAT)
                .await
                .inspect_err(|error| eprintln!("open_channel: {error}"))
                .ok()
        })
        .await;
        let second = TestChannel {
            id: opened.channel_id,
            funding_outpoint: OutPoint::new(opened.funding_txid, 0),
        };
        let mut scenario = Self {
            cluster,
            ledger,
            control,
            peers,
            wallet_script,
            reserve_scripts,
            reserve_deposit_sat,
            first: second,
            second,
            base_height: 0,
            _directory: directory,
        };
        let open = Command::OpenChannel {
            peer_index: 0,
            request_id: 0,
            funding_sat: FUNDING_SAT,
            push_msat: PUSH_SAT * 1000,
        };
        scenario.peers.commands.send(open).await.unwrap();
        scenario.first = scenario
            .wait_for_event("the peer's channel", |id, event| match event {
                ChannelEvent::Funded {
                    request_id: Some(_),
                    funding_outpoint,
                } => Some(TestChannel {
                    id,
                    funding_outpoint,
                }),
                _ => None,
            })
            .await;
        scenario.base_height = scenario.mine(6).await;
        wait_for_all_voters(&scenario.control, &scenario.ledger).await;
        scenario.wait_until_usable(scenario.first).await;
        scenario.wait_until_usable(scenario.second).await;

        scenario.send_forward(INITIAL, Resolution::Fulfill).await;
        scenario
            .wait_for_channel(scenario.first, |summary| {
                summary.local_balance_msat == FIRST_BALANCE_SAT * 1000
            })
            .await;
        scenario.wait_for_htlc_count(scenario.second, 0).await;
        for forward in PENDING_FORWARDS {
            scenario.send_forward(forward, Resolution::Hold).await;
        }
        scenario.wait_for_htlc_count(scenario.first, 4).await;
        scenario.wait_for_htlc_count(scenario.second, 4).await;
        scenario
    }

    /// Starts the node again, and waits until it answers.
    pub async fn start_node(&mut self) {
        self.cluster.start(Process::Node).unwrap();
        self.control = connect_control(&self.cluster).await;
        wait_for_ledger_view(&self.control).await;
    }

    pub async fn send_action(&self, channel: TestChannel, action: ChannelAction) {
        self.peers
            .commands
            .send(Command::Channel {
                channel_id: channel.id,
                action,
            })
            .await
            .unwrap();
    }

    pub async fn send_forward(&self, forward: TestForward, resolution: Resolution) {
        let (source, target) = if forward.is_incoming {
            (self.first, self.second)
        } else {
            (self.second, self.first)
        };
        let cltv_expiry = self.base_height + forward.expiry_offset;
        let payment = Payment {
            payment_id: forward.payment_id,
            payment_hash: None,
            amount_msat: forward.get_incoming_sat() * 1000,
            cltv_expiry: cltv_expiry + 50,
            forward: Some(Forward {
                channel_id: target.id,
                amount_msat: forward.outgoing_sat * 1000,
                cltv_expiry,
                resolution,
            }),
        };
        self.send_action(source, ChannelAction::AddHtlc(payment))
            .await;
    }

    /// Has the recipient of `forward` settle it off chain.
    pub async fn resolve_forward(&self, forward: TestForward, resolution: Resolution) {
        let channel = if forward.is_incoming {
            self.second
        } else {
            self.first
        };
        self.send_action(
            channel,
            ChannelAction::ResolveHtlc {
                payment_id: forward.payment_id,
                resolution,
            },
        )
        .await;
    }

    /// Has the peer of `channel` claim what it can, and returns the number of accepted transactions.
    pub async fn claim_as_peer(&mut self, channel: TestChannel) -> u32 {
        self.send_action(channel, ChannelAction::ClaimHtlcs).await;
        self.wait_for_event("the peer's claims", |_, event| match event {
            ChannelEvent::ClaimsFinished { accepted_count } => Some(accepted_count),
            _ => None,
        })
        .await
    }

    pub async fn wait_for_event<T>(
        &mut self,
        description: &str,
        select: impl Fn(ChannelId, ChannelEvent) -> Option<T>,
    ) -> T {
        loop {
            let event = tokio::time::timeout(TIMEOUT, self.peers.events.recv()).await;
            let event = event
                .unwrap_or_else(|_| panic!("timed out waiting for {description}"))
                .unwrap();
            if let EventKind::Channel { channel_id, event } = event.kind {
                assert!(
                    !matches!(
                        event,
                        ChannelEvent::ViolationDetected { .. } | ChannelEvent::HtlcRefused { .. }
                    ),
                    "{event:?}"
                );
                if let Some(value) = select(channel_id, event) {
                    return value;
                }
            }
        }
    }

    pub async fn wait_for_channel(
        &self,
        channel: TestChannel,
        is_expected: impl Fn(&ChannelSummary) -> bool,
    ) -> ChannelSummary {
        wait_until("a channel's state", async || {
            self.control
                .show_channel(channel.id)
                .await
                .ok()
                .filter(&is_expected)
        })
        .await
    }

    async fn wait_until_usable(&mut self, channel: TestChannel) {
        self.wait_for_channel(channel, |summary| summary.is_usable)
            .await;
        self.wait_for_htlc_count(channel, 0).await;
    }

    /// Waits until both parties have exactly `htlc_count` HTLCs and no update in flight.
    pub async fn wait_for_htlc_count(&mut self, channel: TestChannel, htlc_count: usize) {
        wait_until(&format!("{htlc_count} HTLCs"), async || {
            let snapshot = self.describe_peer(channel).await;
            let summary = self.control.show_channel(channel.id).await.ok()?;
            let is_idle = snapshot.is_usable
                && snapshot.is_idle
                && summary.remote_number == snapshot.local_number;
            (is_idle
                && snapshot.htlcs.len() == htlc_count
                && summary.pending_htlc_count == htlc_count)
                .then_some(())
        })
        .await
    }

    /// Waits until the peer's latest commitment has `htlc_count` HTLCs.
    pub async fn wait_for_peer_htlc_count(&mut self, channel: TestChannel, htlc_count: usize) {
        wait_until("the peer's commitment", async || {
            (self.describe_peer(channel).await.htlcs.len() == htlc_count).then_some(())
        })
        .await
    }

    async fn describe_peer(&mut self, channel: TestChannel) -> Box<ChannelSnapshot> {
        self.send_action(channel, ChannelAction::Describe).await;
        self.wait_for_event("a snapshot", |_, event| match event {
            ChannelEvent::Snapshot(snapshot) => Some(snapshot),
            _ => None,
        })
        .await
    }

    pub async fn mine(&self, block_count: u32) -> u32 {
        self.ledger.mine(block_count).await.unwrap()
    }

    /// Mines up to `base_height + offset`.
    pub async fn mine_to_offset(&self, offset: u32) {
        self.mine(
            (self.base_height + offset)
                .checked_sub(self.mine(0).await)
                .unwrap(),
        )
        .await;
    }

    pub async fn get_spend(&self, outpoint: OutPoint) -> Option<TransactionReport> {
        self.ledger.get_spends(&[outpoint]).await.unwrap().remove(0)
    }

    /// Waits until the mempool or a block has a spend of `outpoint`.
    pub async fn wait_for_spend(&self, outpoint: OutPoint) -> TransactionReport {
        wait_until(&format!("a spend of {outpoint}"), async || {
            self.get_spend(outpoint).await
        })
        .await
    }

    /// Waits for the closing transaction of `channel`, and mines it.
    pub async fn confirm_closing(&self, channel: TestChannel) -> Transaction {
        self.wait_for_spend(channel.funding_outpoint).await;
        self.mine(1).await;
        let report = self.wait_for_spend(channel.funding_outpoint).await;
        assert!(
            report.height.is_some(),
            "the closing transaction was not mined"
        );
        report.transaction
    }

    /// Waits for a transaction of ours that spends the output of `parent` with `value_sat`.
    pub async fn wait_for_claim(&self, parent: &Transaction, value_sat: u64) -> TransactionReport {
        let report = self.wait_for_spend(find_output(parent, value_sat)).await;
        assert!(
            self.is_ours(&report.transaction),
            "the peer claimed the output of {value_sat} sat"
        );
        report
    }

    pub async fn force_close(&self, channel: TestChannel) {
        wait_until("a force close", async || {
            self.control.close_channel(channel.id, true).await.ok()
        })
        .await;
    }

    /// With a working node and `closing` confirmed on the first channel: settles the two paid
    /// forwards and fails the two unpaid ones, on chain on the first channel and off chain on the
    /// second. Then closes the second channel and checks the wallet.
    pub async fn finish_forwards(&mut self, closing: &Transaction) {
        self.resolve_forward(INCOMING_PAID, Resolution::Fulfill)
            .await;
        self.resolve_forward(INCOMING_UNPAID, Resolution::Fail)
            .await;
        self.wait_for_claim(closing, INCOMING_PAID.get_first_sat())
            .await;
        self.mine_to_offset(OFFERED_UNPAID.expiry_offset).await;
        self.wait_for_claim(closing, OFFERED_UNPAID.get_first_sat())
            .await;
        self.mine(1).await;
        assert_eq!(self.claim_as_peer(self.first).await, 1);
        self.mine(3).await;
        self.wait_for_htlc_count(self.second, 0).await;
        self.mine_to_offset(INCOMING_UNPAID.expiry_offset + 50)
            .await;
        assert_eq!(self.claim_as_peer(self.first).await, 1);
        self.force_close(self.second).await;
        self.check_final_balance(SETTLED_BALANCE_SAT).await;
        for channel in [self.first, self.second] {
            wait_until("the node to report the channel as resolved", async || {
                self.mine(1).await;
                self.control
                    .show_channel(channel.id)
                    .await
                    .ok()?
                    .resolution
                    .filter(|status| status["is_resolved"] == true)
            })
            .await;
        }
    }
}

impl Drop for Scenario {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for process in [Process::Node, Process::Watchtower, Process::Voter(0)] {
                let log =
                    std::fs::read_to_string(self.cluster.get_log_path(process)).unwrap_or_default();
                eprintln!("--- {process:?} ---\n{log}");
            }
        }
    }
}

/// Returns the only output of `transaction` with `value_sat`.
pub fn find_output(transaction: &Transaction, value_sat: u64) -> OutPoint {
    let vout = transaction
        .output
        .iter()
        .position(|output| output.value.to_sat() == value_sat);
    OutPoint::new(
        transaction.compute_txid(),
        vout.unwrap_or_else(|| panic!("no output of {value_sat} sat")) as u32,
    )
}

/// Lists the values of the outputs of `commitment` that are no anchors.
pub fn list_claimable_values_sat(commitment: &Transaction) -> Vec<u64> {
    let values = commitment.output.iter().map(|output| output.value.to_sat());
    values.filter(|value_sat| *value_sat > ANCHOR_SAT).collect()
}

/// Returns the capacity of the channel of `commitment`, less its fee and its anchors.
pub fn sum_claimable_sat(commitment: &Transaction) -> u64 {
    list_claimable_values_sat(commitment).iter().sum()
}

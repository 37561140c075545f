//! Two live nodes with one key.

use std::net::SocketAddr;
use std::sync::Arc;

use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::{ControlClient, ControlError};
use lnquorum_protocol::SlotState;
use lnquorum_setup::rotation::{DRAIN_FILE, PauseRequest};
use lnquorum_setup::{CONFIG_FILE, CoordinatorConfig, read_toml, write_toml};
use lnquorum_testkit::cluster::{LocalRotation, Process, Standby};
use lnquorum_testkit::link::LinkConditions;
use lnquorum_testkit::peers::{ChannelAction, Command, ConnectionAction, HtlcChange, Resolution};

use super::faults::wait_for_pending_step;
use super::fixture::{
    FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT, connect_control, wait_for_ledger_view, wait_until,
};
use super::proxy::Sender;

/// A [`Fixture`] whose `control` is that of the node that was started last.
struct Pair {
    fixture: Fixture,
    standby: Standby,
    active: Process,
}

impl Pair {
    /// The standby dials the voters directly, so the fixture's links affect only the first node.
    async fn start() -> Self {
        Self::from_fixture(Fixture::start().await)
    }

    fn from_fixture(mut fixture: Fixture) -> Self {
        let cluster = &mut fixture.cluster;
        let standby = Standby::create(cluster).unwrap();
        let path = standby.directory.join(CONFIG_FILE);
        let mut config: CoordinatorConfig = read_toml(&path).unwrap();
        for voter in 0..cluster.voter_count() {
            let address = cluster.get_voter_address(voter).to_string();
            config.voters.insert(cluster.get_voter_name(voter), address);
        }
        write_toml(&path, &config).unwrap();
        Self {
            fixture,
            standby,
            active: Process::Node,
        }
    }

    fn get_other(&self) -> Process {
        match self.active {
            Process::Node => Standby::PROCESS,
            _ => Process::Node,
        }
    }

    fn get_peer_address(&self, process: Process) -> SocketAddr {
        match process {
            Process::Node => self.fixture.cluster.get_node_config().peer_listen,
            _ => self.standby.config.peer_listen,
        }
    }

    /// Starts a new process on the other directory, and returns the control of the replaced one.
    async fn take_over(&mut self) -> ControlClient {
        self.active = self.get_other();
        self.fixture.cluster.kill(self.active);
        self.fixture.cluster.start(self.active).unwrap();
        let (address, directory) = (self.standby.config.control_listen, &self.standby.directory);
        let control = match self.active {
            Process::Node => connect_control(&self.fixture.cluster).await,
            _ => {
                let connect = async || ControlClient::connect(address, directory).await.ok();
                wait_until("the standby's control socket", connect).await
            }
        };
        wait_until("the takeover", async || control.list_channels().await.ok()).await;
        wait_for_ledger_view(&control).await;
        std::mem::replace(&mut self.fixture.control, control)
    }

    /// Makes one peer, or both, reconnect to `process`.
    async fn move_peers(&self, peer_index: Option<u32>, process: Process) {
        (self.fixture.proxy).set_node_address(self.get_peer_address(process));
        let action = ConnectionAction::Reconnect;
        self.fixture
            .send_command(Command::Connection { peer_index, action })
            .await;
    }

    async fn fail_over(&mut self) -> ControlClient {
        let replaced = self.take_over().await;
        self.move_peers(None, self.active).await;
        replaced
    }

    fn count_node_messages(&self, name: &'static str) -> usize {
        let fixture = &self.fixture;
        let list = |channel_id| fixture.proxy.list_messages(Sender::Node, channel_id, name);
        list(fixture.incoming).len() + list(fixture.outgoing).len()
    }

    /// Sends the peers to the replaced node until it has turned them away repeatedly, and back.
    async fn visit_replaced_node(&self) {
        let initial_count = self.count_node_messages("channel_reestablish");
        self.move_peers(None, self.get_other()).await;
        wait_until("the replaced node to refuse the peers", async || {
            assert_eq!(
                self.count_node_messages("channel_reestablish"),
                initial_count
            );
            (self.fixture.proxy.get_attempt_count() >= 6).then_some(())
        })
        .await;
        self.move_peers(None, self.active).await;
    }

    /// Checks that both channels are open, and that exactly `forward_count` forwards were paid.
    async fn check_balances(&self, forward_count: u64) {
        let summaries = self.fixture.wait_until_both_idle(0).await;
        let moved_msat = forward_count * FORWARD_MSAT;
        assert_eq!(
            summaries
                .each_ref()
                .map(|summary| summary.local_balance_msat),
            [PUSH_SAT * 1000 + moved_msat, PUSH_SAT * 1000 - moved_msat]
        );
        let outpoints = summaries.map(|summary| summary.funding_outpoint);
        let spends = self.fixture.ledger.get_spends(&outpoints).await.unwrap();
        assert!(spends.iter().all(Option::is_none));
        assert_eq!(self.count_node_messages("error"), 0);
    }

    fn partition_first_node(&self, voters: std::ops::Range<usize>, is_partitioned: bool) {
        let conditions = LinkConditions {
            is_partitioned,
            ..LinkConditions::default()
        };
        self.fixture.set_voter_links(voters, conditions);
    }

    async fn fulfill_held_forward(&self, payment_id: u64) {
        let action = ChannelAction::ResolveHtlc {
            payment_id,
            resolution: Resolution::Fulfill,
        };
        self.fixture
            .send_action(self.fixture.outgoing, action)
            .await;
        assert_eq!(
            self.fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Fulfilled
        );
    }
}

async fn wait_until_fenced(control: &ControlClient) {
    wait_until("the replaced node to refuse commands", async || {
        let result = control.list_channels().await;
        matches!(result, Err(ControlError::Unavailable(reason)) if reason.contains("taken over"))
            .then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_that_return_to_the_replaced_node_keep_their_channels() {
    let mut pair = Pair::start().await;
    for round_count in 1..=3 {
        let replaced = pair.fail_over().await;
        pair.fixture.check_forwarding().await;
        pair.fixture.check_forwarding().await;
        pair.visit_replaced_node().await;
        pair.check_balances(2 * round_count).await;
        wait_until_fenced(&replaced).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_node_logs_no_restart_for_a_rotation() {
    let mut pair = Pair::start().await;
    let replaced = pair.fail_over().await;
    pair.visit_replaced_node().await;
    wait_until_fenced(&replaced).await;
    let cluster = &pair.fixture.cluster;
    let _request = PauseRequest::acquire(&cluster.get_directory(Process::Node)).unwrap();
    let log = wait_until("the replaced node to pause", async || {
        let log = std::fs::read_to_string(cluster.get_log_path(Process::Node)).unwrap();
        log.contains("pausing for a rotation").then_some(log)
    })
    .await;
    assert!(!log.contains("restarts for the rotation"), "{log}");
    assert!(log.contains("stays idle through the rotation"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_in_the_directory_of_a_replaced_node_does_not_fence_the_active_one() {
    let mut pair = Pair::start().await;
    let replaced = pair.fail_over().await;
    pair.visit_replaced_node().await;
    wait_until_fenced(&replaced).await;
    let rotation = LocalRotation::generate_keys(&mut pair.fixture.cluster, &[]).unwrap();
    let mut command = tokio::process::Command::from(rotation.build_waiting_drain_command());
    let drain_path = rotation.exchange_directory.join(DRAIN_FILE);
    // The first command makes the node close its log.
    for _ in 0..2 {
        let output = tokio::select! {
            output = command.kill_on_drop(true).output() => output.unwrap(),
            () = wait_until("the command", async || drain_path.exists().then_some(())) => {
                panic!("the command has drained a fenced node")
            }
        };
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("is fenced"),
            "{output:?}"
        );
    }
    pair.fixture.check_forwarding().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_cannot_learn_of_the_takeover_says_nothing_about_a_channel() {
    let mut pair = Pair::start().await;
    pair.partition_first_node(0..7, true);
    let replaced = pair.fail_over().await;
    pair.fixture.check_forwarding().await;
    pair.visit_replaced_node().await;
    pair.partition_first_node(0..7, false);
    wait_until_fenced(&replaced).await;
    pair.fixture.check_forwarding().await;
    pair.check_balances(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deadline_of_an_htlc_that_the_successor_settled_closes_no_channel() {
    let mut pair = Pair::start().await;
    let payment_id = pair.fixture.send_forward(Resolution::Hold).await;
    pair.fixture.wait_until_both_idle(1).await;
    pair.partition_first_node(0..7, true);
    let replaced = pair.fail_over().await;
    pair.fixture.wait_until_both_idle(1).await;
    pair.fulfill_held_forward(payment_id).await;
    pair.check_balances(1).await;
    let height = pair.fixture.ledger.mine(200).await.unwrap();
    wait_until("the replaced node to pass the deadline", async || {
        (replaced.get_info().await.ok()).filter(|info| info.height == Some(height))
    })
    .await;
    pair.partition_first_node(0..7, false);
    wait_until_fenced(&replaced).await;
    pair.fixture.check_forwarding().await;
    pair.check_balances(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn preimage_that_reaches_only_the_replaced_node_is_not_lost() {
    let mut pair = Pair::start().await;
    let payment_id = pair.fixture.send_forward(Resolution::Hold).await;
    pair.fixture.wait_until_both_idle(1).await;
    let fixture = &pair.fixture;
    let signature =
        (fixture.proxy).intercept_message(Sender::Peer, fixture.outgoing, "commitment_signed");
    pair.partition_first_node(2..7, true);
    pair.take_over().await;
    // Peer 1 stays with the first node, which still reaches two voters.
    pair.move_peers(Some(0), pair.active).await;
    let heal = async {
        signature.await.deliver();
        pair.partition_first_node(2..7, false);
    };
    tokio::join!(pair.fulfill_held_forward(payment_id), heal);
    pair.check_balances(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failover_at_each_message_of_a_forward_loses_nothing() {
    let mut pair = Pair::start().await;
    let (incoming, outgoing) = (pair.fixture.incoming, pair.fixture.outgoing);
    let mut paid_count = 0;
    for (sender, channel_id, name, must_be_paid) in [
        (Sender::Peer, incoming, "commitment_signed", true),
        (Sender::Node, incoming, "revoke_and_ack", false),
        (Sender::Peer, incoming, "revoke_and_ack", false),
        (Sender::Node, outgoing, "commitment_signed", false),
        (Sender::Peer, outgoing, "revoke_and_ack", true),
        (Sender::Node, outgoing, "revoke_and_ack", true),
        (Sender::Peer, outgoing, "update_fulfill_htlc", true),
        (Sender::Node, incoming, "update_fulfill_htlc", true),
    ] {
        pair.check_balances(paid_count).await;
        let interception = pair
            .fixture
            .proxy
            .intercept_message(sender, channel_id, name);
        let payment_id = pair.fixture.send_forward(Resolution::Fulfill).await;
        let held_message = interception.await;
        pair.fail_over().await;
        drop(held_message);
        let is_paid = pair.fixture.wait_for_outcome(payment_id).await == HtlcChange::Fulfilled;
        assert!(is_paid || !must_be_paid, "{name} from {sender:?}");
        paid_count += u64::from(is_paid);
    }
    pair.check_balances(paid_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn channel_whose_opening_step_the_successor_finishes_is_known_to_it() {
    let prepare = |cluster: &mut _| super::fixture::enable_vote_deferral(cluster, 3..7);
    let mut pair = Pair::from_fixture(Fixture::start_with(|_| {}, prepare).await);
    let (fixture, operator) = (&pair.fixture, pair.fixture.connect_watchtower().await);
    let interception =
        (fixture.proxy).intercept_message(Sender::Peer, ChannelId::ALL, "funding_created");
    let command = Command::OpenChannel {
        peer_index: 0,
        request_id: fixture.allocate_id(),
        funding_sat: FUNDING_SAT,
        push_msat: 0,
    };
    fixture.send_command(command).await;
    let held_message = interception.await;
    pair.fixture.set_vote_deferral(true).await;
    held_message.deliver();
    let slot = wait_until("the pending opening step", async || {
        let mut records = operator.list_records().await.ok()?.into_iter();
        let is_opening = |state: &Arc<SlotState>| state.channel.is_some() && state.sequence == 1;
        Some(
            records
                .find(|record| record.pending_states.iter().any(is_opening))?
                .slot,
        )
    })
    .await;
    // The successor reads five voters, which need not include a step that fewer than three have.
    for voter in 0..3 {
        wait_for_pending_step(&operator, voter, slot).await;
    }
    pair.partition_first_node(3..7, true);
    pair.fixture.set_vote_deferral(false).await;
    pair.fail_over().await;
    wait_until("the new channel", async || {
        let mut summaries = pair.fixture.control.list_channels().await.ok()?.into_iter();
        summaries.find(|summary| summary.slot == slot)
    })
    .await;
    pair.check_balances(0).await;
}

//! The peer secret history on running voters: copying, repair, pruning and deletion.

use std::fs;
use std::path::PathBuf;

use lnquorum_client::Client;
use lnquorum_protocol::history::{
    HistoryProgress, HistoryRange, HistoryRequest, HistoryResponse, StoredPrefixes,
};
use lnquorum_protocol::{Attested, Operation, Refusal, Request, Response, Slot, VoterIndex};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, ReservedPort};
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::script::{ChannelOptions, Coordinator, ScriptedChannel, build_add};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::command::{EXECUTABLE, wait_until};
use crate::voter_process::scrape_metrics;

const SLOT: Slot = 1;
/// One sealed page and an incomplete one.
const SECRET_COUNT: u64 = 130;

/// A 2-of-3 cluster with one witness and one channel. Nothing relays until `start_relay`.
struct Fixture {
    node: Coordinator,
    channel: ScriptedChannel,
    ledger: LedgerClient,
    runtime: Runtime,
    cluster: LocalCluster,
    _root: TempDir,
}

impl Fixture {
    fn create() -> Self {
        let root = TempDir::new().unwrap();
        let cluster = LocalCluster::launch(ClusterOptions {
            threshold: 2,
            device_count: 3,
            starts_node: false,
            ..ClusterOptions::new(EXECUTABLE, root.path())
        })
        .unwrap();
        let runtime = Runtime::new().unwrap();
        let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
        let mut node = Coordinator::connect(&load_node_directory(&cluster)).unwrap();
        node.relay_reports();
        let fund = |output| runtime.block_on(ledger.fund(&[output])).unwrap()[0];
        let mut channel =
            ScriptedChannel::open(&mut node, SLOT, ChannelOptions::default(), fund).unwrap();
        runtime.block_on(ledger.mine(3)).unwrap();
        let add = build_add(0, 5_000_000, 1_000, ());
        channel.receive_updates(&mut node, vec![add]).unwrap();
        for _ in 1..SECRET_COUNT {
            let operation = channel.build_sign_remote(&node, Vec::new()).unwrap();
            node.submit(SLOT, vec![operation]).unwrap();
            channel.store_remote_secret(&mut node).unwrap();
        }
        Self {
            node,
            channel,
            ledger,
            runtime,
            cluster,
            _root: root,
        }
    }

    fn start_relay(&self) -> Client {
        let directory = load_node_directory(&self.cluster);
        self.runtime.block_on(Client::connect(&directory)).unwrap()
    }

    fn restart_voter(&mut self, voter: VoterIndex) {
        self.cluster.kill(Process::Voter(voter));
        self.cluster.start(Process::Voter(voter)).unwrap();
        self.cluster
            .wait_until_listening(Process::Voter(voter))
            .unwrap();
        self.node.relay_reports();
    }

    fn set_recent_count(&mut self, voter: VoterIndex, count: Option<u64>) {
        self.cluster
            .edit_voter_config(voter, |config| config.recent_history_count = count)
            .unwrap();
        self.restart_voter(voter);
    }

    fn call_voter(&mut self, voter: VoterIndex, request: HistoryRequest) -> HistoryResponse {
        match self.node.call(voter, Request::History(request)) {
            Some(Response::History(response)) => response,
            other => panic!("unexpected response of voter {voter}: {other:?}"),
        }
    }

    fn get_progress(&mut self, voter: VoterIndex) -> HistoryProgress {
        match self.call_voter(voter, HistoryRequest::GetProgress) {
            HistoryResponse::Progress(progress) => progress,
            other => panic!("expected progress, got {other:?}"),
        }
    }

    /// Returns the request for a statement that the current process of voter 0 accepts.
    fn build_prefix_request(&mut self) -> HistoryRequest {
        let Some(Response::Status(status)) = self.node.call(0, Request::GetStatus) else {
            panic!("voter 0 has no status");
        };
        HistoryRequest::GetPrefixes {
            challenge: status.challenge,
            first_slot: 0,
        }
    }

    fn get_prefixes(&mut self, voter: VoterIndex) -> Attested<StoredPrefixes> {
        self.get_progress(voter);
        let request = self.build_prefix_request();
        match self.call_voter(voter, request) {
            HistoryResponse::Prefixes { attested, .. } => attested,
            other => panic!("expected prefixes, got {other:?}"),
        }
    }

    fn read_history(&mut self, voter: VoterIndex) -> HistoryResponse {
        let range = HistoryRange {
            start: 0,
            end: SECRET_COUNT,
        };
        self.call_voter(voter, HistoryRequest::ReadRange { slot: SLOT, range })
    }

    /// Waits until `voter` stores every entry, and checks them against the peer and the state.
    fn wait_for_whole_history(&mut self, voter: VoterIndex) {
        wait_until("the history is copied", || {
            self.get_progress(voter).stored_count == SECRET_COUNT
        });
        let HistoryResponse::Chunk(chunk) = self.read_history(voter) else {
            panic!("voter {voter} lacks the history");
        };
        let secrets: Vec<_> = chunk.entries.iter().map(|entry| entry.secret).collect();
        let expected: Vec<_> = (0..SECRET_COUNT)
            .map(|number| self.channel.peer.derive_secret(number))
            .collect();
        assert_eq!(secrets, expected);
        assert_eq!(
            chunk.entries.iter().flat_map(|entry| &entry.htlcs).count(),
            1
        );
        let state = self.node.get_state(SLOT).unwrap();
        assert_eq!(
            chunk.compute_end_head(),
            state.get_channel().unwrap().history
        );
    }

    fn get_secret_file(&self, voter: VoterIndex) -> PathBuf {
        let data_directory = self.cluster.get_data_directory(Process::Voter(voter));
        data_directory.join(format!("store/history/{SLOT}.secrets"))
    }
}

fn load_node_directory(cluster: &LocalCluster) -> CoordinatorDirectory {
    CoordinatorDirectory::load(&cluster.get_directory(Process::Node)).unwrap()
}

#[test]
fn wiped_voter_votes_before_it_has_copied_and_accepts_only_the_true_history() {
    let mut fixture = Fixture::create();
    fixture.cluster.wipe(Process::Voter(0)).unwrap();
    fixture.restart_voter(0);
    let progress = fixture.get_progress(0);
    assert_eq!(
        (progress.stored_count, progress.missing_count),
        (0, SECRET_COUNT)
    );
    // With voter 3 down, the quorum needs the vote of the wiped voter.
    fixture.cluster.kill(Process::Voter(3));
    let operation = fixture
        .channel
        .build_sign_remote(&fixture.node, Vec::new())
        .unwrap();
    fixture.node.submit(SLOT, vec![operation]).unwrap();

    let HistoryResponse::Chunk(mut chunk) = fixture.read_history(1) else {
        panic!("voter 1 lacks the history");
    };
    chunk.entries[7].secret[0] ^= 1;
    let response = fixture.call_voter(0, HistoryRequest::DeliverChunks(vec![(SLOT, chunk)]));
    assert_eq!(response, HistoryResponse::Delivered(vec![false]));

    let _relay = fixture.start_relay();
    fixture.wait_for_whole_history(0);
}

#[test]
fn corrupt_file_is_found_by_scrubbing_and_repaired() {
    let mut fixture = Fixture::create();
    fixture.wait_for_whole_history(0);
    let path = fixture.get_secret_file(0);
    let original = fs::read(&path).unwrap();
    let mut corrupt = original.clone();
    corrupt[2_000] ^= 1;
    fs::write(&path, corrupt).unwrap();
    wait_until("the damage is found", || {
        fixture.get_progress(0).corruption_count > 0
    });
    assert_eq!(fixture.get_progress(0).missing_count, 125);

    let _relay = fixture.start_relay();
    fixture.wait_for_whole_history(0);
    assert!(fs::read(&path).unwrap() == original);
}

#[test]
fn voter_prunes_only_what_k_others_have_signed_for() {
    let mut fixture = Fixture::create();
    let own = fixture.get_prefixes(0);
    fixture.set_recent_count(0, Some(5));
    let [first, second] = [1, 2].map(|voter| fixture.get_prefixes(voter));
    let request = fixture.build_prefix_request();
    let response = fixture.call_voter(0, request);
    assert_eq!(response, HistoryResponse::Missing);
    // One other voter is too few, and a voter without the setting never prunes.
    fixture.call_voter(0, HistoryRequest::Prune(vec![own, first.clone()]));
    fixture.call_voter(
        3,
        HistoryRequest::Prune(vec![first.clone(), second.clone()]),
    );
    let mut forged = second;
    forged.statement.prefix_ends.insert(SLOT, SECRET_COUNT + 1);
    for statements in [vec![first.clone(), first.clone()], vec![first, forged]] {
        let response = fixture
            .node
            .call(0, Request::History(HistoryRequest::Prune(statements)));
        assert!(matches!(
            response,
            Some(Response::Refused(Refusal::Invalid(_)))
        ));
    }
    fixture.wait_for_whole_history(0);
    fixture.wait_for_whole_history(3);

    let _relay = fixture.start_relay();
    wait_until("the old page is pruned", || {
        fixture.get_progress(0).pruned_count == 125
    });
    assert_eq!(fixture.get_progress(0).missing_count, 0);
    assert!(!fixture.get_secret_file(0).exists());

    fixture.set_recent_count(0, None);
    fixture.wait_for_whole_history(0);
}

#[test]
fn one_of_any_k_devices_keeps_the_whole_history() {
    let mut fixture = Fixture::create();
    let earlier_statements = [1, 2].map(|voter| fixture.get_prefixes(voter));
    for device in [1, 0] {
        fixture.set_recent_count(device, Some(5));
    }
    // Voter 3 is the witness.
    let current_statements = [2, 3].map(|voter| fixture.get_prefixes(voter));
    for statements in [current_statements, earlier_statements] {
        fixture.call_voter(0, HistoryRequest::Prune(statements.into()));
        assert_eq!(fixture.get_progress(0).pruned_count, 0);
    }
}

#[test]
fn history_is_deleted_once_the_close_is_irrevocable() {
    let mut fixture = Fixture::create();
    let (node, runtime, ledger) = (&mut fixture.node, &fixture.runtime, &fixture.ledger);
    // A second channel with one secret closes a block earlier. Its deletion shows that the voter's
    // maintenance has run while the first close has depth 99.
    let fund = |output| runtime.block_on(ledger.fund(&[output])).unwrap()[0];
    let mut earlier = ScriptedChannel::open(node, SLOT + 1, Default::default(), fund).unwrap();
    runtime.block_on(ledger.mine(3)).unwrap();
    let add = build_add(0, 5_000_000, 1_000, ());
    earlier.receive_updates(node, vec![add]).unwrap();
    wait_until("both histories are stored", || {
        fixture.get_progress(0).stored_count == SECRET_COUNT + 1
    });
    for slot in [SLOT + 1, SLOT] {
        let (commitment, _) = fixture.node.force_close(slot).unwrap();
        let transactions = [commitment];
        let mining = fixture.ledger.mine_transactions(&transactions);
        fixture.runtime.block_on(mining).unwrap();
    }
    fixture.runtime.block_on(fixture.ledger.mine(98)).unwrap();
    wait_until("the earlier history is deleted", || {
        fixture.get_progress(0).stored_count <= SECRET_COUNT
    });
    assert_eq!(fixture.get_progress(0).stored_count, SECRET_COUNT);
    fixture.runtime.block_on(fixture.ledger.mine(1)).unwrap();
    wait_until("the history is deleted", || {
        fixture.get_progress(0).stored_count == 0
    });
    assert!(!fixture.get_secret_file(0).exists());

    fixture.restart_voter(0);
    assert_eq!(fixture.get_progress(0), HistoryProgress::default());
}

#[test]
fn archived_state_is_still_reported_and_its_slot_stays_used() {
    let mut fixture = Fixture::create();
    let ports = [0, 1, 2, 3].map(|voter| {
        let port = ReservedPort::reserve().unwrap();
        (fixture.cluster)
            .edit_voter_config(voter, |config| config.metrics_listen = Some(port.address()))
            .unwrap();
        fixture.restart_voter(voter);
        port
    });
    let is_archived = |port| scrape_metrics(port).contains("\nlnquorum_archived_slots 1\n");
    let (commitment, _) = fixture.node.force_close(SLOT).unwrap();
    let (runtime, ledger) = (&fixture.runtime, &fixture.ledger);
    runtime
        .block_on(ledger.mine_transactions(&[commitment]))
        .unwrap();
    assert!(!ports.iter().any(is_archived));
    runtime.block_on(ledger.mine(99)).unwrap();
    // The stored steps become a state in the next commit, which a coordinator's poll causes.
    let relay = fixture.start_relay();
    wait_until("the state is archived", || ports.iter().all(is_archived));
    fixture.runtime.block_on(relay.shut_down());

    // The wiped voter can get the state only from reports, and voter 1 archives it as it loads.
    let certified = fixture.node.certified.remove(&SLOT).unwrap();
    fixture.restart_voter(1);
    assert!(is_archived(&ports[1]));
    fixture.cluster.wipe(Process::Voter(0)).unwrap();
    fixture.restart_voter(0);
    let first_step = fixture.node.prepare_step(SLOT, vec![Operation::Shutdown]);
    for voter in 0..4 {
        let request = Request::Propose {
            step: first_step.signed.clone(),
            outputs: None,
            statements: Default::default(),
            decision: None,
        };
        let Some(Response::Refused(Refusal::Superseded(actual))) =
            fixture.node.call(voter, request)
        else {
            panic!("voter {voter} does not answer with the certified state");
        };
        assert_eq!(actual.state, certified.state);
    }
    wait_until("the state is archived again", || {
        ports.iter().all(is_archived)
    });
}

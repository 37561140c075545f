//! The watchtower's close after a split vote on a merged step, against a node that interferes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bitcoin::ScriptBuf;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    BallotLock, BallotProposal, CloseRequest, Request, Slot, Update, VoterIndex,
};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{
    ChannelOptions, Coordinator, PreparedStep, ScriptedChannel, build_add, build_preimage,
};
use lnquorum_transport::Endpoint;

use super::Testbed;
use super::split_close::{AMOUNT_MSAT, start_forwards};
use crate::admin::run_audit;
use crate::command::wait_for_value;
use crate::onchain::ledger_account::sum_gross_balance_sat;

const HONEST_VOTERS: [VoterIndex; 5] = [2, 3, 4, 5, 6];

/// Each makes a request on the channel more expensive for a voter.
const PADDING_HTLC_COUNT: u64 = 200;

impl Testbed {
    /// Gives the node the keys of devices 0 and 1, which answer nobody else.
    pub(super) fn corrupt_devices(&mut self) {
        for voter in [0, 1] {
            self.cluster.kill(Process::Voter(voter));
            let colluder = self.create_colluder(voter);
            self.node.colluders.push(Arc::new(colluder));
        }
        self.node.targets = HONEST_VOTERS.into();
    }

    /// Prepares a merged step in which the peer fulfills payment 1 and adds `htlc_count` HTLCs.
    pub(super) fn prepare_merged_step(
        &mut self,
        channel: &mut ScriptedChannel,
        htlc_count: u64,
    ) -> PreparedStep {
        let mut updates = vec![Update::Fulfill {
            htlc_id: 0,
            preimage: build_preimage(1),
        }];
        updates.extend((0..htlc_count).map(|index| build_add(10 + index, 1_000_000, 2000, ())));
        let operations = channel.build_merged_step(&mut self.node, false, updates);
        self.node.prepare_step(channel.slot, operations.unwrap())
    }

    pub(super) fn list_account_scripts(&self) -> Vec<ScriptBuf> {
        Vec::from(Account::ALL.map(|account| self.node.cluster.get_script(account).clone()))
    }

    pub(super) fn sum_balances_sat(&self, scripts: &[ScriptBuf]) -> u64 {
        let get_balance =
            |script: &ScriptBuf| self.runtime.block_on(self.ledger.get_balance(script));
        (scripts.iter().map(get_balance))
            .map(|balance| balance.unwrap().to_sat())
            .sum()
    }

    /// Mines until `scripts` hold `deposit_sat` and our balance of two channels, less fees that are
    /// too small to hide a lost forward. Requires that the ledger's fees explain each satoshi.
    pub(super) fn check_final_balance(&self, scripts: &[ScriptBuf], deposit_sat: u64) {
        let terms = ChannelOptions::default();
        let expected_sat = deposit_sat + 2 * terms.push_msat / 1000;
        wait_for_value("the sweep of both channels", || {
            self.mine(4);
            std::thread::sleep(Duration::from_millis(100));
            (self.sum_balances_sat(scripts) + AMOUNT_MSAT / 1000 > expected_sat).then_some(())
        });
        let gross_balance = sum_gross_balance_sat(&self.ledger, scripts, terms.funding_sat);
        assert_eq!(self.runtime.block_on(gross_balance), expected_sat);
    }

    /// Keeps the request queue of each honest voter full of `request`, until the runtime ends.
    fn flood_voters(&self, request: &Request) -> tokio::runtime::Runtime {
        let directory = self.cluster.load_coordinator(Name::Node).unwrap();
        let keys = (directory.manifest.roster.voters.iter()).map(|voter| voter.signing_key);
        let keys = Vec::from_iter(keys);
        let endpoint = Endpoint::new(directory.identity.ed25519_seed(), keys.clone());
        let frame = borsh::to_vec(&vec![(0u64, request); 5000]).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for voter in HONEST_VOTERS {
            let address = self.cluster.get_voter_address(voter).to_string();
            let connect = endpoint.connect(&address, keys[usize::from(voter)]);
            let mut connection = runtime.block_on(connect).unwrap();
            runtime.block_on(connection.sender.send(&frame)).unwrap();
            let frame = frame.clone();
            runtime.spawn(async move {
                for index in 1u64.. {
                    let is_open = connection.receiver.receive().await.is_ok()
                        && (index % 1000 != 0 || connection.sender.send(&frame).await.is_ok());
                    if !is_open {
                        break;
                    }
                }
            });
        }
        runtime
    }
}

/// Relays entries as fast as the voters answer, with the colluders' claims of a far later ballot.
/// In each ballot it proposes both versions to different voters. It hides a lock until that ballot
/// has ended, and then shows it to one voter.
fn disrupt_ballots(
    node: &mut Coordinator,
    slot: Slot,
    proposals: &[BallotProposal; 2],
    is_finished: &AtomicBool,
) {
    let (mut entries, mut hidden_lock) = (Vec::new(), None::<Arc<BallotLock>>);
    while !is_finished.load(Ordering::Relaxed) {
        node.targets = HONEST_VOTERS.into();
        let relayed = node.add_false_entries(slot, 1_000_000, entries);
        entries = node.enter_ballot(slot, &relayed).unwrap();
        let ballots = entries.iter().map(|entry| entry.statement.ballot);
        let ballot = ballots.min().unwrap_or(1);
        if let Some(lock) = hidden_lock.take_if(|lock| lock.ballot < ballot) {
            node.targets = vec![5];
            node.commit_ballot(&lock).unwrap_err();
        }
        for (proposal, voters) in proposals.iter().zip([&[2, 3, 5][..], &[4, 6]]) {
            node.targets = voters.into();
            let justifying = node.add_false_entries(slot, ballot, entries.clone());
            hidden_lock = node
                .prepare_ballot(ballot, proposal, justifying)
                .ok()
                .or(hidden_lock);
        }
    }
}

fn close_after_split_vote(is_flooding: bool) {
    let testbed = &mut Testbed::start();
    let [mut channel, _] = start_forwards(testbed);
    let scripts = testbed.list_account_scripts();
    let deposit_sat = testbed.sum_balances_sat(&scripts);
    testbed.corrupt_devices();
    let certified = testbed.node.certified[&channel.slot].clone();
    let steps =
        [0, 1].map(|index| testbed.prepare_merged_step(&mut channel, PADDING_HTLC_COUNT + index));
    for (step, voters) in steps.iter().zip([[2, 5], [3, 6]]) {
        testbed.node.targets = voters.into();
        assert_eq!(testbed.node.collect_votes(step).votes.len(), 4);
    }
    let proposals = steps.map(|step| BallotProposal::Fresh {
        certified: certified.clone(),
        hold: step.find_hold(),
    });
    testbed.cluster.start(Process::Watchtower).unwrap();
    wait_for_value("the watchtower's first poll", || {
        let log = std::fs::read_to_string(testbed.cluster.get_log_path(Process::Watchtower));
        log.ok()?.contains("watching channels").then_some(())
    });

    let state = &certified.state;
    let commitment = state.get_newest_local_commitment().unwrap().compute_id();
    let request = Request::EnterBallot {
        request: Arc::new(CloseRequest {
            commitment,
            signature: testbed.node.sign_request(&commitment),
        }),
        entries: Vec::new(),
    };
    let outpoint = state.get_channel().unwrap().parameters().funding_outpoint;
    let directory = testbed.cluster.load_coordinator(Name::Node).unwrap();
    let colluders = testbed.node.colluders.clone();
    let (started_at, is_finished) = (Instant::now(), Arc::new(AtomicBool::new(false)));
    testbed.node.call(5, request.clone()).unwrap();
    let flood = is_flooding.then(|| testbed.flood_voters(&request));
    let disruption = std::thread::spawn({
        let (certified, is_finished) = (certified.clone(), is_finished.clone());
        move || {
            let mut node = Coordinator::connect(&directory).unwrap();
            let slot = certified.state.slot;
            node.certified.insert(slot, certified);
            node.colluders = colluders;
            disrupt_ballots(&mut node, slot, &proposals, &is_finished);
        }
    });
    // A block makes the watchtower read the close request.
    testbed.mine(1);
    let closing = wait_for_value("the watchtower's commitment", || {
        let spends = testbed
            .runtime
            .block_on(testbed.ledger.get_spends(&[outpoint]));
        spends.unwrap().remove(0)
    });
    println!("the close took {:?}", started_at.elapsed());
    assert!(closing.transaction.output.len() as u64 > PADDING_HTLC_COUNT);

    testbed.check_final_balance(&scripts, deposit_sat);
    is_finished.store(true, Ordering::Relaxed);
    drop(flood);
    assert_eq!(
        run_audit(testbed.cluster.directory()).full_signature_count,
        2
    );
    (HONEST_VOTERS.into_iter()).for_each(|voter| testbed.cluster.kill(Process::Voter(voter)));
    disruption.join().unwrap();
}

#[test]
fn watchtower_closes_after_a_split_vote_while_the_node_disrupts_ballots() {
    close_after_split_vote(false);
}

#[test]
fn watchtower_closes_after_a_split_vote_while_the_node_fills_the_queues() {
    close_after_split_vote(true);
}

//! A short, deterministic life of two channels, which gives the fuzzer its seeds and its state.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use lnquorum_crypto::PointId;
use lnquorum_protocol::history::{HistoryRange, HistoryRequest};
use lnquorum_protocol::{
    AllowanceUpdate, Backing, BallotProposal, CertifiedState, Epoch, HtlcPreimage, IncomingHtlcId,
    Operation, PaymentCircuit, ProposalEpoch, ReportRequest, Request, Response, Slot, SlotState,
    Step, Transition, Update, VoterIndex, WatchtowerPass,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptedChannel, VoterLinks,
    build_add, build_preimage,
};

const SLOT: Slot = 1;
const ZERO_FEE_SLOT: Slot = 2;
pub const EPOCH: Epoch = Epoch {
    number: 1,
    process_id: [0; 32],
};

/// The first forward needs budgets, and the second does not.
const AMOUNTS_MSAT: [u64; 2] = [6_000_000, 5_000_000];

pub struct Recording {
    pub cluster: InProcessCluster,
    /// What device 0 was asked, and what it answered.
    pub exchanges: Vec<(Request, Response)>,
    /// Each step after its parent.
    pub steps: Vec<(Option<Arc<SlotState>>, Step)>,
    /// The last state of each slot.
    pub certified_states: Vec<Arc<CertifiedState>>,
}

struct RecordingLinks(Box<dyn VoterLinks>, Arc<Mutex<Vec<(Request, Response)>>>);

impl VoterLinks for RecordingLinks {
    fn call(&mut self, voter: VoterIndex, request: Request) -> Option<Response> {
        let response = self.0.call(voter, request.clone())?;
        if voter == 0 {
            self.1.lock().unwrap().push((request, response.clone()));
        }
        Some(response)
    }
}

fn close_after_split_vote(channel: &mut ScriptedChannel, node: &mut Coordinator) {
    let operations = channel.build_merged_step(node, false, Vec::new()).unwrap();
    let step = node.prepare_step(SLOT, operations);
    let all_voters = std::mem::replace(&mut node.targets, vec![0, 1]);
    node.collect_votes(&step);
    node.targets = all_voters;
    let proposal = BallotProposal::Fresh {
        certified: node.certified[&SLOT].clone(),
        hold: step.find_hold(),
    };
    let entries = node.enter_ballot(SLOT, &[]).unwrap();
    let ballot = entries[0].statement.ballot;
    let lock = node.prepare_ballot(ballot, &proposal, entries).unwrap();
    node.record_close(SLOT).unwrap();
    let certificate = node.commit_ballot(&lock).unwrap();
    node.sign_close(&certificate).unwrap();
}

fn open_and_forward(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    slot: Slot,
    options: ChannelOptions,
) -> ScriptedChannel {
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let mut channel = ScriptedChannel::open(node, slot, options, fund).unwrap();
    cluster.ledger.mine(3);
    for id in 0..2 {
        channel
            .receive_updates(
                node,
                vec![build_add(id, AMOUNTS_MSAT[id as usize], 400, ())],
            )
            .unwrap();
        let circuit = PaymentCircuit {
            slot,
            offer_id: id,
            amount_msat: AMOUNTS_MSAT[id as usize],
            cltv_expiry: 300,
        };
        node.submit(
            slot,
            vec![Operation::RouteHtlc {
                htlc_id: id,
                circuit,
            }],
        )
        .unwrap();
        let backing = Backing::Forward(IncomingHtlcId { slot, htlc_id: id });
        channel
            .send_updates(
                node,
                vec![build_add(id, AMOUNTS_MSAT[id as usize], 300, (id, backing))],
            )
            .unwrap();
    }
    let updates = vec![
        Update::Fulfill {
            htlc_id: 0,
            preimage: build_preimage(0),
        },
        Update::Fail { htlc_id: 1 },
    ];
    channel.receive_updates(node, updates).unwrap();
    node.end_obsolete_budgets();
    channel
}

/// Decides a step, and then proposes it with a request for its locked outputs.
fn propose_decided_step(channel: &mut ScriptedChannel, node: &mut Coordinator) {
    let updates = vec![Update::Fulfill {
        htlc_id: 0,
        preimage: build_preimage(0),
    }];
    let operation = channel.build_sign_remote(node, updates).unwrap();
    let mut step = node.prepare_step(ZERO_FEE_SLOT, vec![operation]);
    let epoch = ProposalEpoch {
        key_version: 0,
        epoch: EPOCH,
    };
    assert!(node.decide_step(&mut step, epoch));
    let peer_nonce = channel.peer.generate_nonce().ok();
    node.collect_locked_outputs(&step, peer_nonce).unwrap();
}

/// Sends the requests that no scripted update needs.
fn send_queries(node: &mut Coordinator) {
    let (slot, first_slot) = (SLOT, 0);
    let targets = node.get_state(slot).unwrap().list_carry_targets();
    let lists = targets.into_iter().filter_map(|target| target.terms);
    let lists = lists.map(|list| (PointId { slot, number: 0 }, list));
    let preimages = vec![HtlcPreimage {
        htlc_id: Some(1),
        preimage: build_preimage(1),
    }];
    let range = HistoryRange { start: 0, end: 2 };
    for request in [
        Request::SumTerms(Arc::new(lists.collect())),
        Request::RecordPreimages {
            slot,
            sequence: 0,
            preimages,
        },
        Request::RecordPaymentPreimage {
            preimage: build_preimage(1),
            parts: vec![lnquorum_protocol::IncomingHtlcId { slot, htlc_id: 1 }],
        },
        Request::GetPreimages(vec![slot]),
        Request::RecordWatchtowerPass(WatchtowerPass {
            height: 1,
            completed_at_ms: 1,
            failing_channel_count: 0,
        }),
        Request::GetPaymentPoints {
            first_slot,
            count: 1,
        },
        Request::Adopt(node.certified[&ZERO_FEE_SLOT].clone()),
        Request::GetRecord(slot),
        Request::GetReport(ReportRequest {
            first_slot,
            ..ReportRequest::for_amendments(0)
        }),
        Request::GetStepCounts { first_slot },
        Request::GetStatus,
        Request::GetOverview,
        Request::ExchangeCredits(Vec::new()),
        Request::GetFreeFeeOutputs,
        Request::Heartbeat { has_quorum: true },
        Request::GetLiveness,
        Request::GetWithdrawals,
        Request::SetActivation(true),
        Request::CheckRelease {
            incoming_htlc_id: lnquorum_protocol::IncomingHtlcId { slot, htlc_id: 0 },
            evidence: lnquorum_protocol::Evidence::Certified,
        },
        Request::History(HistoryRequest::ReadRange { slot, range }),
        Request::History(HistoryRequest::ReadHtlcs { slot, end: 2 }),
        Request::History(HistoryRequest::ListGaps { first_slot }),
    ] {
        node.call(0, request).unwrap();
    }
}

pub fn record_channels() -> Recording {
    let cluster = InProcessCluster::start(
        ClusterKeys::generate((3, 5, 2), lnquorum_testkit::build_test_limits(), 1).unwrap(),
    );
    let exchanges = Arc::default();
    let node = &mut cluster.connect_node();
    node.links = Box::new(RecordingLinks(
        cluster.connect_node().links,
        Arc::clone(&exchanges),
    ));
    let mut channel = open_and_forward(&cluster, node, SLOT, ChannelOptions::default());
    let updates = vec![Update::Fee {
        feerate_per_kw: 900,
    }];
    channel.receive_updates(node, updates).unwrap();
    let options = ChannelOptions::default().with_zero_fee();
    let mut zero_fee_channel = open_and_forward(&cluster, node, ZERO_FEE_SLOT, options);
    let update = AllowanceUpdate {
        min_height: 1,
        ..AllowanceUpdate::default()
    };
    node.update_allowances(update).unwrap();
    propose_decided_step(&mut zero_fee_channel, node);
    send_queries(node);
    let operations = channel.build_merged_step(node, false, Vec::new()).unwrap();
    node.submit(SLOT, operations).unwrap();
    close_after_split_vote(&mut channel, node);

    let exchanges = exchanges.lock().unwrap().clone();
    let (mut steps, mut parents) = (Vec::new(), BTreeMap::<Slot, Arc<SlotState>>::new());
    for (request, _) in &exchanges {
        if let Request::Propose { step, .. } = request {
            let (step, slot) = (step.step.clone(), step.step.header.slot);
            let transition = Transition::compute(
                &node.cluster,
                &node.settings,
                slot,
                parents.get(&slot).map(|state| (&**state, [0; 32])),
                &step.operations,
            );
            steps.push((parents.insert(slot, transition.unwrap().state), step));
        }
    }
    Recording {
        cluster,
        exchanges,
        steps,
        certified_states: node.certified.values().cloned().collect(),
    }
}

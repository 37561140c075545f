//! A short, deterministic life of one channel, which gives the fuzzer its seeds and its state.

use std::sync::{Arc, Mutex};

use lnquorum_protocol::{
    Backing, BallotProposal, Operation, Request, Response, Route, SlotState, Source, Transition,
    Update, VoterIndex,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptedChannel, VoterLinks,
    build_add, build_preimage,
};

const SLOT: u32 = 1;

pub struct Recording {
    pub cluster: InProcessCluster,
    /// What device 0 was asked, and what it answered.
    pub exchanges: Vec<(Request, Response)>,
    /// The parent and the operations of each step.
    pub steps: Vec<(Option<Arc<SlotState>>, Vec<Operation>)>,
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
    let certificate = node.commit_ballot(&lock).unwrap();
    node.sign_close(&certificate).unwrap();
}

pub fn record_channel() -> Recording {
    let cluster = InProcessCluster::start(
        ClusterKeys::generate((3, 5, 2), lnquorum_testkit::build_test_limits(), 1).unwrap(),
    );
    let exchanges = Arc::default();
    let node = &mut cluster.connect_node();
    node.links = Box::new(RecordingLinks(
        cluster.connect_node().links,
        Arc::clone(&exchanges),
    ));
    let mut channel = ScriptedChannel::open(node, SLOT, ChannelOptions::default(), |output| {
        cluster.ledger.fund(&[output]).unwrap()[0]
    })
    .unwrap();
    cluster.ledger.mine(3);
    for id in 0..2 {
        channel
            .receive_updates(node, vec![build_add(id, 5_000_000, 400, ())])
            .unwrap();
        let route = Route {
            slot: SLOT,
            ticket: id,
            amount_msat: 5_000_000,
            cltv_expiry: 300,
        };
        node.submit(SLOT, vec![Operation::RouteHtlc { htlc_id: id, route }])
            .unwrap();
        let backing = Backing::Forward(Source {
            slot: SLOT,
            htlc_id: id,
        });
        channel
            .send_updates(node, vec![build_add(id, 5_000_000, 300, (id, backing))])
            .unwrap();
    }
    let updates = vec![
        Update::Fulfill {
            htlc_id: 0,
            preimage: build_preimage(0),
        },
        Update::Fail { htlc_id: 1 },
        Update::Fee {
            feerate_per_kw: 900,
        },
    ];
    channel.receive_updates(node, updates).unwrap();
    let operations = channel.build_merged_step(node, false, Vec::new()).unwrap();
    node.submit(SLOT, operations).unwrap();
    close_after_split_vote(&mut channel, node);

    let exchanges = exchanges.lock().unwrap().clone();
    let (mut steps, mut parent) = (Vec::new(), None::<Arc<SlotState>>);
    for (request, _) in &exchanges {
        if let Request::Propose { step, .. } = request
            && step.step.header.slot == SLOT
        {
            let operations = step.step.operations.clone();
            let transition = Transition::compute(
                &node.cluster,
                &node.settings,
                SLOT,
                parent.as_deref().map(|state| (state, [0; 32])),
                &operations,
            );
            steps.push((parent.replace(transition.unwrap().state), operations));
        }
    }
    Recording {
        cluster,
        exchanges,
        steps,
    }
}

//! The voters' rules on the commitment fee, and on what may follow `Shutdown`.

use std::sync::Arc;

use lnquorum_channel::{CommitmentFormat::Anchors, Side};
use lnquorum_protocol::{
    Certificate, Operation, PaymentCircuit, Rule, SlotState, StateSource, StoredRecord, StoredStep,
    Update, Vote, VoteRecord,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, PreparedStep, ScriptError,
    ScriptedChannel, build_add,
};

const SLOT: u32 = 1;

/// Opens a channel with reserves of 1,000 sat and no push.
fn open_channel(
    funder: Side,
    funding_sat: u64,
) -> (InProcessCluster, Coordinator, ScriptedChannel) {
    let keys = ClusterKeys::generate((2, 3, 1), lnquorum_testkit::build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let mut node = cluster.connect_node();
    let terms = ChannelOptions {
        funder,
        funding_sat,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let channel = ScriptedChannel::open(&mut node, SLOT, terms, fund).unwrap();
    cluster.ledger.mine(3);
    (cluster, node, channel)
}

fn build_fee<F>(feerate_per_kw: u32) -> Vec<Update<F>> {
    vec![Update::Fee { feerate_per_kw }]
}

fn build_circuit(amount_msat: u64) -> Operation {
    let circuit = PaymentCircuit {
        slot: 2,
        offer_id: 0,
        amount_msat,
        cltv_expiry: 300,
    };
    Operation::RouteHtlc {
        htlc_id: 0,
        circuit,
    }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, ScriptError>, expected_rule: Rule) {
    let error = result.unwrap_err();
    assert_eq!(error.get_rule(), Some(expected_rule), "{error}");
}

#[test]
fn own_fee_update_leaves_the_reserve() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Local, 25_000);
    assert_eq!(Anchors.compute_funder_cost_sat(24_112, 0), 24_000);
    for feerate_per_kw in [25_000, 24_113] {
        assert_refused(
            channel.send_updates(&mut node, build_fee(feerate_per_kw)),
            Rule::Feerate,
        );
    }
    channel.send_updates(&mut node, build_fee(24_112)).unwrap();
}

#[test]
fn peer_fee_update_is_accepted_while_it_leaves_an_output() {
    let (cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    assert_eq!(
        Anchors.compute_funder_cost_sat(1_032_011, 0),
        1_000_000 - 354
    );
    for feerate_per_kw in [u32::MAX, 1_032_012, 252] {
        assert_refused(
            channel.receive_updates(&mut node, build_fee(feerate_per_kw)),
            Rule::Feerate,
        );
    }
    channel
        .receive_updates(&mut node, build_fee(1_032_011))
        .unwrap();
    let commitment = channel.peer.commitments.pop().unwrap();
    assert_eq!(commitment.content.feerate_per_kw, 1_032_011);
    cluster.ledger.submit(&[commitment.transaction]).unwrap();
}

#[test]
fn peer_htlcs_cannot_take_our_commitment_below_the_relay_fee() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    // The peer keeps its reserve and the anchors, which pays 1,000 sat for 14,561 vB.
    let mut updates: Vec<_> = (0..332)
        .map(|id| build_add(id, 3_000_000, 400, ()))
        .collect();
    updates.push(build_add(332, 2_340_000, 400, ()));
    assert_refused(
        channel.store_local_commitment(&mut node, updates),
        Rule::Feerate,
    );
}

#[test]
fn circuit_needs_a_balance_that_covers_the_fee_of_revoked_commitments() {
    // The cost is 775,060 sat, and `max_dust_exposure_sat` is 25,000.
    for (amount_msat, is_allowed) in [(249_940_000, true), (249_941_000, false)] {
        let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
        for updates in [
            build_fee(800_000),
            build_fee(253),
            vec![build_add(0, amount_msat, 400, ())],
        ] {
            channel.receive_updates(&mut node, updates).unwrap();
        }
        let state = node.get_state(SLOT).unwrap();
        assert_eq!(
            borsh::from_slice::<SlotState>(&borsh::to_vec(&*state).unwrap()).unwrap(),
            *state
        );
        let result = node.submit(SLOT, vec![build_circuit(amount_msat)]);
        if is_allowed {
            result.unwrap();
        } else {
            assert_refused(result, Rule::FeeExposure);
        }
    }
}

#[test]
fn trimmed_htlcs_of_revoked_commitments_count_like_the_fee() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    let additions = (0..200).map(|id| build_add(id, 350_000, 400, ())).collect();
    channel.receive_updates(&mut node, additions).unwrap();
    let failures = (0..200).map(|htlc_id| Update::Fail { htlc_id }).collect();
    channel.send_updates(&mut node, failures).unwrap();
    channel
        .receive_updates(&mut node, vec![build_add(200, 990_000_000, 400, ())])
        .unwrap();
    let circuit = PaymentCircuit {
        slot: 2,
        offer_id: 0,
        amount_msat: 1,
        cltv_expiry: 300,
    };
    assert_refused(
        node.submit(
            SLOT,
            vec![Operation::RouteHtlc {
                htlc_id: 200,
                circuit,
            }],
        ),
        Rule::FeeExposure,
    );
}

#[test]
fn early_circuit_does_not_escape_the_fee_of_the_next_commitment() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    channel
        .store_local_commitment(&mut node, build_fee(800_000))
        .unwrap();
    channel.revoke_local(&mut node).unwrap();
    let mut updates = build_fee(253);
    updates.push(build_add(0, 900_000_000, 400, ()));
    channel.store_local_commitment(&mut node, updates).unwrap();
    node.submit(SLOT, vec![build_circuit(900_000_000)]).unwrap();
    assert_refused(
        channel.sign_remote(&mut node, Vec::new()),
        Rule::FeeExposure,
    );
}

#[test]
fn only_the_peer_fee_update_follows_shutdown() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    node.submit(SLOT, vec![Operation::Shutdown]).unwrap();
    let addition = vec![build_add(0, 1_000_000, 400, ())];
    assert_refused(
        channel.store_local_commitment(&mut node, addition),
        Rule::CommitmentOrder,
    );
    channel
        .receive_updates(&mut node, build_fee(2_000))
        .unwrap();

    let (_cluster, mut node, mut channel) = open_channel(Side::Local, 1_000_000);
    node.submit(SLOT, vec![Operation::Shutdown]).unwrap();
    assert_refused(
        channel.sign_remote(&mut node, build_fee(2_000)),
        Rule::CommitmentOrder,
    );
}

/// Returns the `SignRemote` step with which format 2 answered a fee update that costs 29,160 sat.
/// Its state lacks that peak.
fn prepare_step_of_format_2() -> (InProcessCluster, Coordinator, PreparedStep) {
    let (cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    let mut updates = build_fee(25_000);
    updates.push(build_add(0, 100_000_000, 400, ()));
    channel.store_local_commitment(&mut node, updates).unwrap();
    channel.revoke_local(&mut node).unwrap();
    let operation = channel.build_sign_remote(&node, Vec::new()).unwrap();
    let mut step = node.prepare_step(SLOT, vec![operation]);
    let state = Arc::make_mut(step.state.as_mut().unwrap());
    let parent = Arc::unwrap_or_clone(node.get_state(SLOT).unwrap());
    let extension = std::mem::replace(
        &mut state.channel.as_mut().unwrap().extension,
        parent.channel.unwrap().extension,
    );
    assert_eq!(extension.peak_fee_exposure_sat, 29_160);
    let signed = Arc::make_mut(&mut step.signed);
    signed.step.header.state = state.compute_digest();
    signed.signature = node.sign_request(&signed.step.header);
    (cluster, node, step)
}

fn reboot_voters_with_record(cluster: &InProcessCluster, record: &StoredRecord) {
    for host in cluster.hosts.iter() {
        let mut host = host.lock();
        host.disk.records.extend([record.encode()]);
        host.reboot();
    }
}

#[test]
fn stored_step_from_before_the_fee_rules_replays() {
    let (cluster, node, step) = prepare_step_of_format_2();
    let header = step.signed.step.header;
    let digest = node.cluster.hash_statement(&header);
    let votes = (0..)
        .zip(&cluster.keys.identities)
        .map(|(voter, identity)| Vote {
            voter,
            attestation: identity.attest(&digest),
        });
    let record = StoredRecord::Step(StoredStep {
        certificate: Arc::new(Certificate {
            header,
            votes: votes.collect(),
        }),
        operations: step.signed.step.operations.clone(),
    });
    reboot_voters_with_record(&cluster, &record);
    let certified = cluster.hosts[0].lock().core.get_certified(SLOT).unwrap();
    assert_eq!(certified.state, step.state.unwrap());
}

#[test]
fn step_without_its_peak_gets_votes_only_from_voters_that_stored_it() {
    let (cluster, mut node, mut step) = prepare_step_of_format_2();
    let colluder = cluster.keys.create_colluder(0).unwrap();
    step.statements = Arc::new(vec![colluder.vote_on_step(step.signed.step.header).vote]);
    assert!(node.collect_votes(&step).votes.is_empty());
    let votes = VoteRecord {
        pending: vec![step.signed.clone()],
        ..VoteRecord::default()
    };
    reboot_voters_with_record(&cluster, &StoredRecord::Votes(SLOT, votes));
    node.relay_reports();
    let ballot = node.collect_votes(&step);
    let certified = node.certify_step(&step, &ballot).unwrap();
    node.deliver_certificate(&certified);
    assert_eq!(
        cluster.hosts[0].lock().core.get_certified(SLOT),
        Some(certified)
    );
}

//! The stolen keys of one roster together with those of the next.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::Side;
use lnquorum_protocol::spend::{
    Account, Purpose, SpendRequest, WalletInput, build_funding_transaction,
};
use lnquorum_protocol::{
    AdminOperation, AllowanceUpdate, BallotProposal, CarryPlan, CloseAuthority, CloseCertificate,
    CloseLimit, LocalCommitment, Operation, Refusal, Request, Response, Rule, SealError,
    StateSource,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, Counterparty, InProcessCluster, ScriptedChannel,
    build_add,
};

const SLOT: u32 = 1;

fn start_cluster(witness_count: u8) -> InProcessCluster {
    let limits = lnquorum_testkit::build_test_limits();
    InProcessCluster::start(ClusterKeys::generate((3, 5, witness_count), limits, 1).unwrap())
}

fn open_channel(cluster: &InProcessCluster, node: &mut Coordinator) -> ScriptedChannel {
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    ScriptedChannel::open(node, SLOT, ChannelOptions::default(), fund).unwrap()
}

/// Checks the seals of all voters but device 0.
fn check_seals(cluster: &InProcessCluster) -> Result<CarryPlan, SealError> {
    check_seals_from(cluster, 1, &[])
}

fn check_seals_from(
    cluster: &InProcessCluster,
    first_voter: u8,
    abandoned_slots: &[u32],
) -> Result<CarryPlan, SealError> {
    let seals = Vec::from_iter(cluster.hosts[first_voter.into()..].iter().map(|host| {
        let voter = &host.lock().core;
        let mut seal = voter.build_seal(&[]).unwrap();
        voter.mark_unfunded_slots(&mut seal, &voter.list_unfunded_slots(&cluster.ledger));
        seal
    }));
    (cluster.keys.cluster).check_seals_abandoning(
        &Vec::from_iter((first_voter..).zip(&seals)),
        abandoned_slots,
    )
}

/// Replaces device 0, and returns the old keys. The voters then need reports.
fn replace_first_device(cluster: &mut InProcessCluster) -> ClusterKeys {
    let carry_plan = check_seals(cluster).unwrap();
    install_next_keys(cluster, &carry_plan)
}

fn install_next_keys(cluster: &mut InProcessCluster, carry_plan: &CarryPlan) -> ClusterKeys {
    let lineage = &cluster.keys.cluster.manifest().lineage;
    let seed = 2 + (lineage.as_ref()).map_or(0, |lineage| lineage.earlier_voters.len() as u64);
    let keys = (cluster.keys)
        .rotate_keys(carry_plan, [0].into_iter().collect(), seed)
        .unwrap();
    for (voter, host) in cluster.hosts.iter().enumerate() {
        host.lock().install_keys(&keys, voter == 0);
        host.lock().reboot();
    }
    std::mem::replace(&mut cluster.keys, keys)
}

#[test]
fn votes_of_two_rosters_make_no_quorum() {
    let mut cluster = start_cluster(2);
    let mut node = cluster.connect_node();
    open_channel(&cluster, &mut node);
    let mut certificate = node.certified[&SLOT].certificate.clone();
    let old_keys = replace_first_device(&mut cluster);
    for old_count in 0..=5 {
        let votes = (0..5).map(|voter| {
            let keys = if voter < old_count {
                &old_keys
            } else {
                &cluster.keys
            };
            keys.create_colluder(voter)
                .unwrap()
                .attest(certificate.header)
                .vote
        });
        certificate.votes = votes.collect();
        let is_valid = certificate.verify(&cluster.keys.cluster).is_ok();
        assert_eq!(
            is_valid,
            matches!(old_count, 0 | 5),
            "{old_count} old votes"
        );
    }
    let statement = old_keys
        .create_colluder(0)
        .unwrap()
        .attest(certificate.header);
    assert!(cluster.keys.cluster.verify_attested(&statement).is_err());
}

/// Without witnesses, two colluders complete the replacement's start, and give it an old state.
#[test]
fn replacement_signs_no_commitment_that_the_old_roster_revoked() {
    for is_revoked in [false, true] {
        let mut cluster = start_cluster(0);
        let mut node = cluster.connect_node();
        let mut channel = open_channel(&cluster, &mut node);
        let first = node.certified[&SLOT].clone();
        if is_revoked {
            let updates = vec![build_add(0, 1_000_000, 400, ())];
            channel.receive_updates(&mut node, updates).unwrap();
        }
        replace_first_device(&mut cluster);

        let mut node = cluster.connect_node();
        let signers = [0, 1, 2].map(|voter| cluster.keys.create_colluder(voter).unwrap());
        for colluder in &signers[1..] {
            let Some(Response::ReportRequest(Some(request))) =
                node.call(0, Request::GetReportRequest(colluder.index))
            else {
                panic!("the replacement must ask for a report");
            };
            node.call(
                0,
                Request::DeliverReport(colluder.build_empty_report(request).into()),
            );
        }
        let commitment = first.state.get_newest_local_commitment().unwrap();
        assert_eq!(
            node.call(0, Request::Adopt(first)),
            Some(Response::Recorded)
        );
        let votes = signers.map(|signer| signer.attest(commitment.compute_id()).vote);
        let certificate = CloseCertificate {
            commitment,
            authority: CloseAuthority::Votes(votes.into()),
        };
        let response = node.call(0, Request::SignClose(Arc::new(certificate)));
        assert_eq!(
            matches!(response, Some(Response::CloseShare(_))),
            !is_revoked,
            "{response:?}"
        );
    }
}

/// Certifies `Reserve` and `Open` on `slot`.
fn start_opening(cluster: &InProcessCluster, node: &mut Coordinator, slot: u32) -> ScriptedChannel {
    let (peer, state) = (Counterparty::new(0), node.reserve_slot(slot).unwrap());
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let opening = peer
        .build_opening(&state, ChannelOptions::default(), fund)
        .unwrap();
    node.submit(slot, vec![Operation::Open(Box::new(opening))])
        .unwrap();
    ScriptedChannel { slot, peer }
}

#[test]
fn slot_with_an_unfinished_opening_step_is_retired_and_can_still_close() {
    for witness_count in [0, 2] {
        let mut cluster = start_cluster(witness_count);
        let node = &mut cluster.connect_node();
        let mut channel = start_opening(&cluster, node, SLOT);
        channel.store_local_commitment(node, Vec::new()).unwrap();
        channel.sign_remote(node, Vec::new()).unwrap();
        let [hidden, conflicting] = [1, 2].map(|number| {
            let remote_point = channel.peer.derive_point(number);
            node.prepare_step(SLOT, vec![Operation::Ready { remote_point }])
        });
        assert_eq!(node.collect_votes(&hidden).refusals, []);
        // The second rotation inherits the retired slot.
        for seed in [2, 3] {
            let keys = (cluster.keys)
                .rotate_keys(&check_seals(&cluster).unwrap(), Default::default(), seed)
                .unwrap();
            for mut host in cluster.hosts.iter().map(|host| host.lock()) {
                host.install_keys(&keys, false);
                host.reboot();
            }
            (node.cluster, cluster.keys) = (keys.cluster.clone(), keys);
            node.relay_reports();
            let ballot = node.collect_votes(&conflicting);
            assert!(ballot.votes.is_empty());
            let error = node.certify_step(&conflicting, &ballot).unwrap_err();
            assert_eq!(error.get_rule(), Some(Rule::KeySlot));
        }
        node.force_close(SLOT).unwrap();
    }
}

#[test]
fn unfinished_opening_step_on_which_funds_can_depend_blocks_the_rotation() {
    // With witnesses, the replaced device and two others may have signed the funding of a hidden commitment 0.
    let cluster = start_cluster(2);
    let node = &mut cluster.connect_node();
    let mut channel = start_opening(&cluster, node, SLOT);
    let hold = channel.build_hold(node, Vec::new()).unwrap();
    node.collect_votes(&node.prepare_step(SLOT, vec![hold]));
    assert!(matches!(
        check_seals(&cluster),
        Err(SealError::PendingStep(SLOT, _))
    ));

    // A step that continues past `Ready` is not part of the opening.
    let cluster = start_cluster(0);
    let node = &mut cluster.connect_node();
    let mut channel = start_opening(&cluster, node, SLOT);
    channel.store_local_commitment(node, Vec::new()).unwrap();
    channel.sign_remote(node, Vec::new()).unwrap();
    let remote_point = channel.peer.derive_point(1);
    cluster.ledger.mine(1);
    let operations = vec![Operation::Ready { remote_point }, Operation::Shutdown];
    node.collect_votes(&node.prepare_step(SLOT, operations));
    assert!(matches!(
        check_seals(&cluster),
        Err(SealError::PendingStep(SLOT, _))
    ));
}

#[test]
fn step_past_ready_with_an_unconfirmed_funding_leaves_only_a_close() {
    let mut cluster = start_cluster(0);
    let node = &mut cluster.connect_node();
    let mut channel = start_opening(&cluster, node, SLOT);
    channel.store_local_commitment(node, Vec::new()).unwrap();
    channel.sign_remote(node, Vec::new()).unwrap();
    let remote_point = channel.peer.derive_point(1);
    let operations = vec![Operation::Ready { remote_point }, Operation::Shutdown];
    let step = node.prepare_step(SLOT, operations);
    assert_eq!(node.collect_votes(&step).votes.len(), 5);

    // The step is not part of the opening, so retiring the slot does not suffice.
    let plan = check_seals(&cluster).unwrap();
    assert_eq!(plan.retired_slots, [SLOT].into());
    assert_eq!(plan.close_limits, [(SLOT, CloseLimit::MinNumber(0))].into());
    rotate_with_node(&mut cluster, node);
    cluster.ledger.mine(1);
    assert!(node.collect_votes(&step).votes.is_empty());
    let (commitment, _) = node.force_close(SLOT).unwrap();
    cluster.ledger.mine_transactions(&[commitment]).unwrap();
}

#[test]
fn hidden_reservation_neither_blocks_a_rotation_nor_counts_after_it() {
    let mut cluster = start_cluster(0);
    let node = &mut cluster.connect_node();
    let reservation = node.build_reservation(SLOT).unwrap();
    let step = node.prepare_step(SLOT, vec![reservation]);
    let ballot = node.collect_votes(&step);
    let hidden = node.certify_step(&step, &ballot).unwrap();
    replace_first_device(&mut cluster);

    let node = &mut cluster.connect_node();
    node.relay_reports();
    let response = node.call(1, Request::Adopt(hidden));
    assert!(
        matches!(response, Some(Response::Refused(_))),
        "{response:?}"
    );
    open_channel(&cluster, node);
    node.force_close(SLOT).unwrap();
}

#[test]
fn opening_step_on_fewer_than_k_voters_does_not_block_a_rotation() {
    let cluster = start_cluster(0);
    let node = &mut cluster.connect_node();
    let mut channel = start_opening(&cluster, node, SLOT);
    let hold = channel.build_hold(node, Vec::new()).unwrap();
    node.targets = vec![1, 2];
    node.collect_votes(&node.prepare_step(SLOT, vec![hold]));
    assert_eq!(check_seals(&cluster).unwrap().retired_slots, [SLOT].into());
}

#[test]
fn hidden_table_step_neither_blocks_a_rotation_nor_counts_after_it() {
    let mut cluster = start_cluster(0);
    let node = &mut cluster.connect_node();
    node.update_allowances(AllowanceUpdate::default()).unwrap();
    let (slot, mut void_states) = (node.settings.limits.allowance_slot, Vec::new());
    for seed in [2, 3] {
        let update = Operation::UpdateAllowances(Default::default());
        let step = node.prepare_step(slot, vec![update; 2]);
        let (sealed, ballot) = (node.certified[&slot].clone(), node.collect_votes(&step));
        void_states.push(node.certify_step(&step, &ballot).unwrap());
        node.certified.insert(slot, sealed);
        let plan = check_seals(&cluster).unwrap();
        let keys = (cluster
            .keys
            .rotate_keys(&plan, [0].into_iter().collect(), seed))
        .unwrap();
        for (voter, host) in cluster.hosts.iter().enumerate() {
            host.lock().install_keys(&keys, voter == 0);
            host.lock().reboot();
        }
        (node.cluster, cluster.keys) = (keys.cluster.clone(), keys);
        node.relay_reports();
        for state in &void_states {
            assert!(state.verify(&node.cluster).is_err());
        }
        node.update_allowances(AllowanceUpdate::default()).unwrap();
    }
}

/// A hostile node gives each voter another step, so that no step of the table can ever be certified.
#[test]
fn rotation_ends_a_split_vote_on_a_table() {
    let mut cluster = start_cluster(2);
    let node = &mut cluster.connect_node();
    node.update_allowances(AllowanceUpdate::default()).unwrap();
    let (slot, update) = (
        node.settings.limits.allowance_slot,
        Operation::UpdateAllowances(Default::default()),
    );
    for voter in 0..7 {
        node.targets = vec![voter];
        node.collect_votes(&node.prepare_step(slot, vec![update.clone(); usize::from(voter) + 2]));
    }
    node.targets = (0..7).collect();
    node.update_allowances(AllowanceUpdate::default())
        .unwrap_err();
    let plan = check_seals(&cluster).unwrap();
    let keys = (cluster
        .keys
        .rotate_keys(&plan, [0].into_iter().collect(), 2))
    .unwrap();
    for (voter, host) in cluster.hosts.iter().enumerate() {
        host.lock().install_keys(&keys, voter == 0);
        host.lock().reboot();
    }
    (node.cluster, cluster.keys) = (keys.cluster.clone(), keys);
    node.relay_reports();
    node.update_allowances(AllowanceUpdate::default()).unwrap();
}

/// The next roster voids that certificate, so no continuing device may sign with its state.
#[test]
fn sealed_voter_takes_no_hidden_certificate_of_a_table() {
    let cluster = start_cluster(2);
    let node = &mut cluster.connect_node();
    node.update_allowances(AllowanceUpdate::default()).unwrap();
    let slot = node.settings.limits.allowance_slot;
    let step = node.prepare_step(slot, vec![Operation::UpdateAllowances(Default::default())]);
    let (sealed, ballot) = (node.certified[&slot].clone(), node.collect_votes(&step));
    let hidden = node.certify_step(&step, &ballot).unwrap();
    node.call(0, Request::Adopt(hidden.clone()));
    cluster.hosts[1].lock().reboot();
    cluster.hosts[1].lock().core.stop_voting();
    node.relay_reports();
    for request in [
        Request::Commit(Arc::new(hidden.certificate.clone())),
        Request::Adopt(hidden),
    ] {
        assert_eq!(
            node.call(1, request),
            Some(Response::Refused(Refusal::Frozen))
        );
    }
    let host = cluster.hosts[1].lock();
    assert_eq!(host.core.get_certified(slot), Some(sealed));
    assert_eq!(host.core.get_status(&cluster.ledger).reporters, None);
}

/// The replaced device adds the last signature to an amendment that two consoles have approved.
#[test]
fn ballot_accepts_an_amendment_of_an_earlier_roster_only_if_it_is_recorded() {
    for is_recorded in [true, false] {
        let mut cluster = start_cluster(2);
        let node = &mut cluster.connect_node();
        let mut channel = open_channel(&cluster, node);
        let merged = channel.build_merged_step(node, false, vec![build_add(0, 1_000_000, 400, ())]);
        let mut hold = node
            .prepare_step(SLOT, merged.unwrap())
            .find_hold()
            .unwrap();
        let mut settings = node.cluster.manifest().settings.clone();
        settings.version += 1;
        let amendment = Arc::new(
            cluster
                .keys
                .approve_admin_operation(AdminOperation::Amend(settings), ClusterKeys::NOW_S + 60),
        );
        if is_recorded {
            for voter in 0..7 {
                let response = node.call(voter, Request::SubmitApproval(amendment.clone()));
                assert_eq!(response, Some(Response::Recorded));
            }
        }
        replace_first_device(&mut cluster);
        node.cluster = cluster.keys.cluster.clone();
        node.relay_reports();
        hold.amendment = Some(amendment);
        let proposal = BallotProposal::Fresh {
            certified: node.certified[&SLOT].clone(),
            hold: Some(hold),
        };
        let entries = node.enter_ballot(SLOT, &[]).unwrap();
        assert_eq!(
            node.prepare_ballot(1, &proposal, entries).is_ok(),
            is_recorded
        );
    }
}

/// Only a hostile node makes a channel ready before its funding.
fn open_unfunded_channel(node: &mut Coordinator) -> ScriptedChannel {
    let skip_funding = |_| bitcoin::OutPoint::null();
    ScriptedChannel::open(node, SLOT, ChannelOptions::default(), skip_funding).unwrap()
}

/// Replaces device 0, and connects `node` to the next roster.
fn rotate_with_node(cluster: &mut InProcessCluster, node: &mut Coordinator) {
    replace_first_device(cluster);
    node.cluster = cluster.keys.cluster.clone();
    node.relay_reports();
}

/// Returns the response of `device` to a close with `commitment`, for which all current voters have voted.
fn request_close_share(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    device: u8,
    commitment: LocalCommitment,
) -> Option<Response> {
    let colluders = (0..cluster.hosts.len() as u8).map(|voter| cluster.keys.create_colluder(voter));
    let votes = colluders.map(|colluder| colluder.unwrap().attest(commitment.compute_id()).vote);
    let certificate = CloseCertificate {
        authority: CloseAuthority::Votes(votes.collect()),
        commitment,
    };
    node.call(device, Request::SignClose(Arc::new(certificate)))
}

#[test]
fn step_on_a_ready_channel_without_funding_does_not_block_a_rotation() {
    let mut cluster = start_cluster(0);
    let node = &mut cluster.connect_node();
    let mut channel = open_unfunded_channel(node);
    let hold = channel.build_hold(node, vec![build_add(0, 1_000_000, 400, ())]);
    let step = node.prepare_step(SLOT, vec![hold.unwrap()]);
    node.collect_votes(&step);
    // The second rotation inherits the limit.
    for _ in 0..2 {
        rotate_with_node(&mut cluster, node);
        assert!(node.collect_votes(&step).votes.is_empty());
        node.force_close(SLOT).unwrap();
    }
}

#[test]
fn step_on_a_channel_with_a_confirmed_or_spent_funding_blocks_the_rotation() {
    for is_spent in [false, true] {
        let cluster = start_cluster(0);
        let node = &mut cluster.connect_node();
        let mut channel = open_channel(&cluster, node);
        cluster.ledger.mine(1);
        let hold = channel.build_hold(node, vec![build_add(0, 1_000_000, 400, ())]);
        node.collect_votes(&node.prepare_step(SLOT, vec![hold.unwrap()]));
        if is_spent {
            let (commitment, _) = node.force_close(SLOT).unwrap();
            cluster.ledger.mine_transactions(&[commitment]).unwrap();
        }
        assert!(matches!(
            check_seals(&cluster),
            Err(SealError::PendingStep(SLOT, _))
        ));
    }
}

/// Devices 3 and 4 and the witnesses certify the revocation with the replaced device, and no voter learns that.
#[test]
fn next_roster_signs_no_commitment_that_a_hidden_step_of_an_unfunded_channel_revokes() {
    let mut cluster = start_cluster(2);
    let node = &mut cluster.connect_node();
    let mut channel = open_unfunded_channel(node);
    let revoked = node
        .get_state(SLOT)
        .unwrap()
        .get_local_commitment(0)
        .unwrap();
    (channel.store_local_commitment(node, vec![build_add(0, 1_000_000, 400, ())])).unwrap();
    let revocation = node.build_revocation(SLOT).unwrap();
    let all_voters = std::mem::replace(&mut node.targets, vec![0, 3, 4, 5, 6]);
    let ballot = node.collect_votes(&node.prepare_step(SLOT, vec![revocation]));
    assert_eq!(ballot.votes.len(), 5);
    node.targets = all_voters;
    assert!(check_seals(&cluster).is_err());
    node.force_close(SLOT).unwrap();
    rotate_with_node(&mut cluster, node);
    for device in 0..5 {
        let response = request_close_share(&cluster, node, device, revoked.clone());
        assert!(
            matches!(response, Some(Response::Refused(_))),
            "{response:?}"
        );
    }
    node.force_close(SLOT).unwrap();
}

#[test]
fn ballot_on_an_unfunded_channel_blocks_a_rotation_only_until_it_has_certified_a_close() {
    let mut cluster = start_cluster(2);
    let node = &mut cluster.connect_node();
    let mut channel = open_unfunded_channel(node);
    let revoked = node
        .get_state(SLOT)
        .unwrap()
        .get_local_commitment(0)
        .unwrap();
    let merged = channel.build_merged_step(node, false, vec![build_add(0, 1_000_000, 400, ())]);
    let step = node.prepare_step(SLOT, merged.unwrap());
    node.collect_votes(&step);
    assert!(matches!(
        check_seals(&cluster),
        Err(SealError::PendingStep(SLOT, _))
    ));
    let entries = node.enter_ballot(SLOT, &[]).unwrap();
    let proposal = BallotProposal::Fresh {
        certified: node.certified[&SLOT].clone(),
        hold: step.find_hold(),
    };
    let lock = node.prepare_ballot(1, &proposal, entries).unwrap();
    let certificate = node.commit_ballot(&lock).unwrap();
    assert!(matches!(
        check_seals(&cluster),
        Err(SealError::Ballot(SLOT, _))
    ));
    let expected = node.sign_close(&certificate).unwrap();

    for _ in 0..2 {
        rotate_with_node(&mut cluster, node);
        for device in 0..5 {
            let response = request_close_share(&cluster, node, device, revoked.clone());
            assert!(
                matches!(response, Some(Response::Refused(_))),
                "{response:?}"
            );
        }
        assert_eq!(node.sign_close(&certificate).unwrap(), expected);
    }
}

/// No force close is possible before commitment 0 is certified.
#[test]
fn step_that_runs_past_the_opening_does_not_block_a_rotation_without_witnesses() {
    let cluster = start_cluster(0);
    let node = &mut cluster.connect_node();
    let mut channel = start_opening(&cluster, node, SLOT);
    let remote_point = channel.peer.derive_point(1);
    let build_sign_remote = |number| Operation::SignRemote {
        number,
        updates: Vec::new(),
        dropped_htlc_ids: Vec::new(),
    };
    let opening = [
        channel.build_hold(node, Vec::new()).unwrap(),
        build_sign_remote(0),
        Operation::Ready { remote_point },
    ];
    let build_operations = |last| [&opening[..], &[last]].concat();
    let error = node
        .submit(SLOT, build_operations(build_sign_remote(1)))
        .unwrap_err();
    assert!(error.to_string().contains("in an earlier step"), "{error}");
    node.collect_votes(&node.prepare_step(SLOT, build_operations(Operation::Shutdown)));
    assert_eq!(check_seals(&cluster).unwrap().retired_slots, [SLOT].into());
}

/// A force close repeats the stored certificate, under which devices 1 and 2 never sign.
#[test]
fn close_of_a_partly_revoked_commitment_on_an_unfunded_channel_does_not_block_a_rotation() {
    let mut cluster = start_cluster(2);
    let node = &mut cluster.connect_node();
    let mut channel = open_unfunded_channel(node);
    let first = node.get_state(SLOT).unwrap().get_local_commitment(0);
    (channel.store_local_commitment(node, vec![build_add(0, 1_000_000, 400, ())])).unwrap();
    let revocation = node.build_revocation(SLOT).unwrap();
    node.targets = vec![1, 2];
    node.collect_votes(&node.prepare_step(SLOT, vec![revocation]));
    node.targets = vec![0, 3, 4, 5, 6];
    let certificate = node.certify_close(first.unwrap()).unwrap();
    node.sign_close(&certificate).unwrap();
    node.targets = (0..7).collect();
    node.enter_ballot(SLOT, &[]).unwrap();
    assert!(matches!(
        check_seals(&cluster),
        Err(SealError::Ballot(SLOT, _))
    ));
    let state = node.get_state(SLOT).unwrap();
    for abandoned_slots in [&[SLOT][..], &[]] {
        let plan = check_seals_from(&cluster, 1, abandoned_slots).unwrap();
        install_next_keys(&mut cluster, &plan);
        node.cluster = cluster.keys.cluster.clone();
        node.relay_reports();
        assert!(node.cluster.is_retired_slot(SLOT));
        for (device, number) in (0..5).flat_map(|device| [(device, 0), (device, 1)]) {
            let commitment = state.get_local_commitment(number).unwrap();
            let response = request_close_share(&cluster, node, device, commitment);
            assert!(
                matches!(response, Some(Response::Refused(_))),
                "{response:?}"
            );
        }
    }
}

/// Four voters cannot finish the step, and the replaced ones may have signed the funding with a liar.
#[test]
fn first_commitment_in_flight_does_not_block_two_replacements_with_one_witness() {
    let mut cluster = start_cluster(1);
    let node = &mut cluster.connect_node();
    let wallet_output = TxOut {
        value: Amount::from_sat(20_000_000),
        script_pubkey: node.cluster.wallet_script().clone(),
    };
    let wallet_inputs = vec![WalletInput {
        outpoint: cluster.ledger.fund(&[wallet_output]).unwrap()[0],
        value_sat: 20_000_000,
    }];
    cluster.ledger.mine(6);
    let terms = ChannelOptions {
        funder: Side::Local,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    let fund = |output| {
        let funding =
            build_funding_transaction(&cluster.keys.cluster, vec![output], &wallet_inputs, 500);
        OutPoint::new(funding.unwrap().compute_txid(), 0)
    };
    let (peer, state) = (Counterparty::new(0), node.reserve_slot(SLOT).unwrap());
    let opening = peer.build_opening(&state, terms, fund).unwrap();
    (node.submit(SLOT, vec![Operation::Open(Box::new(opening))])).unwrap();
    let hold = (ScriptedChannel { slot: SLOT, peer }.build_hold(node, Vec::new())).unwrap();
    let step = node.prepare_step(SLOT, vec![hold]);
    let ballot = node.collect_votes(&step);
    let hidden = node.certify_step(&step, &ballot).unwrap();
    let result = check_seals_from(&cluster, 2, &[SLOT + 1]);
    assert!(matches!(result, Err(SealError::PendingStep(SLOT, _))));

    let plan = check_seals_from(&cluster, 2, &[SLOT]).unwrap();
    install_next_keys(&mut cluster, &plan);
    node.cluster = cluster.keys.cluster.clone();
    node.relay_reports();
    // The hidden certificate would otherwise let the next roster fund a channel that it cannot close.
    for voter in 0..6 {
        node.call(voter, Request::Adopt(hidden.clone()));
    }
    let request = SpendRequest {
        account: Account::Wallet,
        purpose: Purpose::Funding(vec![SLOT]),
        wallet_inputs,
        fee_sat: 500,
    };
    let error = (node.sign_spend(request, &cluster.ledger, ClusterKeys::NOW_S)).unwrap_err();
    assert!(error.to_string().contains("abandoned"), "{error}");
}

#[test]
fn funded_channel_is_never_abandoned() {
    let cluster = start_cluster(1);
    let node = &mut cluster.connect_node();
    let mut channel = start_opening(&cluster, node, SLOT);
    let hold = channel.build_hold(node, Vec::new()).unwrap();
    node.collect_votes(&node.prepare_step(SLOT, vec![hold]));
    cluster.ledger.mine(1);
    let result = check_seals_from(&cluster, 2, &[SLOT]);
    assert!(matches!(result, Err(SealError::PendingStep(SLOT, _))));
}

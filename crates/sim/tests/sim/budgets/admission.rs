//! Requests, statements, admissions and the forwards that need them.

use lnquorum_protocol::{Evidence, MAX_TIP_AGE_S, SlotState, StoredRecord, Update, VoteRecord};
use lnquorum_testkit::ledger::LaggingLedger;
use lnquorum_testkit::script::{DiskReader, build_preimage};

use super::*;
use crate::lagging_ledger::close_channel;
use crate::rotation::refresh_keys;

#[test]
fn statements_come_with_the_vote_and_outputs_are_free_after_a_settlement() {
    let mut fixture = Fixture::start();
    let outputs = [(); 2].map(|()| fixture.create_output(OUTPUT_SAT));
    let free_outputs = fixture.node.list_free_outputs();
    fixture.receive_htlc(INCOMING_SLOT, AMOUNT_MSAT, INCOMING_EXPIRY);
    fixture.node.colluders.clear();
    let operations = vec![
        build_circuit(0),
        build_request(INCOMING_TARGET, outputs[0]),
        build_request(OUTGOING_TARGET, outputs[1]),
    ];
    let step = fixture.node.prepare_step(INCOMING_SLOT, operations);
    let ballot =
        fixture.run_with_targets(&HONEST_VOTERS, |fixture| fixture.node.collect_votes(&step));
    let state = fixture
        .node
        .certify_step(&step, &ballot)
        .unwrap()
        .state
        .clone();
    let bytes = borsh::to_vec(&state).unwrap();
    assert_eq!(borsh::from_slice::<SlotState>(&bytes).unwrap(), *state);
    let statements = (state.budgets.iter().enumerate()).map(|(index, budget)| BudgetVotes {
        id: budget.id,
        votes: Vec::from_iter(
            (ballot.votes.values()).map(|vote| vote.budget_statements[index].clone().unwrap()),
        ),
    });
    let admission = Operation::AdmitBudgets(statements.collect());
    fixture.node.submit(INCOMING_SLOT, vec![admission]).unwrap();
    fixture.reboot_voters();
    assert_eq!(
        fixture.node.list_free_outputs().len(),
        free_outputs.len() - 2
    );

    fixture.offer_forward(0).unwrap();
    let (htlc_id, preimage) = (0, build_preimage(0));
    let [incoming, outgoing, _] = &mut fixture.channels;
    let node = &mut fixture.node;
    (outgoing.receive_updates(node, vec![Update::Fulfill { htlc_id, preimage }])).unwrap();
    (incoming.send_updates(node, vec![Update::Fulfill { htlc_id, preimage }])).unwrap();
    node.end_obsolete_budgets();
    assert_eq!(node.list_free_outputs(), free_outputs);
    let id = fixture.request_output(OTHER_SLOT, outputs[0]);
    fixture.node.admit_budget(OTHER_SLOT, id).unwrap();
}

/// The node shows each request first to some honest voters, and certifies neither.
#[test]
fn double_request_gets_one_quorum_of_statements() {
    for first_count in 0..=HONEST_VOTERS.len() {
        let mut fixture = Fixture::start();
        let request = build_request(INCOMING_TARGET, fixture.create_output(OUTPUT_SAT));
        let (first_voters, other_voters) = HONEST_VOTERS.split_at(first_count);
        for slot in [INCOMING_SLOT, OTHER_SLOT] {
            fixture.receive_htlc(slot, AMOUNT_MSAT, INCOMING_EXPIRY);
        }
        let mut count_signers = |voters, slot| {
            let ballot = fixture.propose_step(voters, slot, vec![request.clone()]);
            assert_eq!(ballot.refusals, [], "no vote depends on the outputs");
            count_statements(&ballot)
        };
        let counts = [
            count_signers(first_voters, INCOMING_SLOT),
            count_signers(&HONEST_VOTERS, OTHER_SLOT),
            count_signers(other_voters, INCOMING_SLOT),
        ];
        let expected = [first_count, other_voters.len(), 0];
        assert_eq!(
            counts, expected,
            "an honest voter signed a forbidden statement"
        );
    }
}

#[test]
fn two_requests_of_one_slot_conflict() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    fixture.route_htlc();
    let requests = [INCOMING_TARGET, OUTGOING_TARGET].map(|target| build_request(target, output));
    let state = fixture.node.submit(INCOMING_SLOT, requests.into()).unwrap();
    assert_ne!(state.budgets[0].id, state.budgets[1].id);
    for budget in &state.budgets {
        let ballot = (fixture.node).collect_admission_statements(INCOMING_SLOT, budget.id);
        assert_withheld(ballot, build_conflict(INCOMING_SLOT));
    }
}

#[test]
fn pending_request_conflicts_after_a_restart() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    fixture.receive_htlc(INCOMING_SLOT, AMOUNT_MSAT, INCOMING_EXPIRY);
    let operations = vec![build_request(INCOMING_TARGET, output)];
    fixture.propose_step(&HONEST_VOTERS, INCOMING_SLOT, operations);
    fixture.reboot_voters();
    let id = fixture.request_output(OTHER_SLOT, output);
    let ballot = fixture.node.collect_admission_statements(OTHER_SLOT, id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
}

#[test]
fn archived_request_conflicts() {
    let mut fixture = Fixture::start();
    let [(_, output), _] = fixture.back_forward();
    for voter in HONEST_VOTERS {
        let host = &mut *fixture.cluster.hosts[usize::from(voter)].lock();
        host.core.checkpoint_states();
        host.disk.apply_writes(host.core.take_writes());
        (host.core).set_record_reader(Box::new(DiskReader(host.disk.records.clone())));
        host.core.archive_states([INCOMING_SLOT]);
        assert_eq!(host.core.count_archived_states(), 1);
    }
    let id = fixture.request_output(OTHER_SLOT, output);
    let ballot = fixture.node.collect_admission_statements(OTHER_SLOT, id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
}

#[test]
fn statement_needs_distinct_unspent_fee_outputs_at_depth() {
    let mut fixture = Fixture::start();
    let pool_output = fixture.fund_output(Account::FeeReserve, OUTPUT_SAT);
    let change_output = fixture.fund_output(Account::FeeChange, OUTPUT_SAT);
    let [small, overstated, repeated, spent] =
        [2_999, OUTPUT_SAT, OUTPUT_SAT, OUTPUT_SAT].map(|value| fixture.create_output(value));
    let overstated = FeeOutput {
        value_sat: OUTPUT_SAT + 1,
        ..overstated
    };
    let shallow = fixture.fund_output(Account::FeeOutput, OUTPUT_SAT);
    fixture.cluster.ledger.mine(2);
    fixture.spend_output(spent.outpoint);
    fixture.receive_htlc(INCOMING_SLOT, 1_000_000_000, INCOMING_EXPIRY);
    let missing_ledger = Refusal::from(Missing::Ledger).to_string();
    let ids = [
        (vec![pool_output], "another script"),
        (vec![change_output], "another script"),
        (vec![small], "value_sat at least 3000"),
        (vec![overstated], "value_sat 15330, got 15331"),
        (vec![repeated, repeated], "distinct outputs 2"),
        (vec![spent], &missing_ledger),
        (vec![shallow], &missing_ledger),
    ]
    .map(|(outputs, expected)| {
        let node = &mut fixture.node;
        let id = (node.request_budget(INCOMING_SLOT, INCOMING_TARGET, outputs)).unwrap();
        assert_withheld(
            node.collect_admission_statements(INCOMING_SLOT, id),
            expected,
        );
        id
    });
    fixture.cluster.ledger.mine(1);
    fixture.node.admit_budget(INCOMING_SLOT, ids[6]).unwrap();
}

#[test]
fn statement_needs_a_recent_tip() {
    let mut fixture = Fixture::start();
    let id = fixture.request_output(INCOMING_SLOT, fixture.create_output(OUTPUT_SAT));
    let tip_time_s = fixture.cluster.ledger.get_tip_time_s().unwrap();
    for host in fixture.cluster.hosts.iter() {
        host.lock().now_s = tip_time_s + MAX_TIP_AGE_S + 1;
    }
    let ballot = fixture.node.collect_admission_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, Missing::Ledger);
}

#[test]
fn statement_needs_a_near_expiry_no_suspension_and_a_funded_channel() {
    let mut fixture = Fixture::start_with_limits(Limits {
        max_expiry_distance_blocks: 50,
        ..build_test_limits()
    });
    let id = fixture.request_output(INCOMING_SLOT, fixture.create_output(OUTPUT_SAT));
    let collect =
        |fixture: &mut Fixture| fixture.node.collect_admission_statements(INCOMING_SLOT, id);
    fixture.mine_to_height(INCOMING_EXPIRY - 101);
    // The limit of the requesting step counts.
    fixture.amend_settings(|settings| settings.limits.max_expiry_distance_blocks = 1000);
    assert_withheld(collect(&mut fixture), Rule::ExpiryMargin);
    fixture.cluster.ledger.mine(1);
    assert_eq!(collect(&mut fixture).refusals, []);
    fixture.amend_settings(|settings| settings.suspended = true);
    assert_withheld(collect(&mut fixture), Rule::Suspended);
    fixture.amend_settings(|settings| settings.suspended = false);
    close_channel(&fixture.cluster, &fixture.channels[0]);
    assert_withheld(collect(&mut fixture), Rule::FundingConfirmed);
}

#[test]
fn admission_needs_an_update_quorum_of_admission_statements() {
    let mut fixture = Fixture::start();
    let id = fixture.request_output(INCOMING_SLOT, fixture.create_output(OUTPUT_SAT));
    let node = &mut fixture.node;
    let statements = node
        .collect_admission_statements(INCOMING_SLOT, id)
        .statements;
    let votes = statements.votes[..4].to_vec();
    let operation = Operation::AdmitBudgets(vec![BudgetVotes { id, votes }]);
    assert_refused(
        node.submit(INCOMING_SLOT, vec![operation]),
        "invalid request",
    );
    let operation = Operation::EndBudgets(vec![statements]);
    assert_refused(
        node.submit(INCOMING_SLOT, vec![operation]),
        "invalid request",
    );
}

/// The voters have released the output of a step that lost its sequence number.
#[test]
fn statement_on_an_uncertified_step_admits_no_later_request() {
    let mut fixture = Fixture::start();
    let request = build_request(INCOMING_TARGET, fixture.create_output(OUTPUT_SAT));
    fixture.receive_htlc(INCOMING_SLOT, AMOUNT_MSAT, INCOMING_EXPIRY);
    let compute_id = |node: &Coordinator, operations| {
        let state = node.prepare_step(INCOMING_SLOT, operations).state.unwrap();
        state.budgets[0].id
    };
    let (node, floor) = (&mut fixture.node, Operation::RaiseOfferIdFloor(0));
    let mut ids = vec![
        compute_id(node, vec![request.clone()]),
        compute_id(node, vec![request.clone(), floor.clone()]),
    ];
    node.submit(INCOMING_SLOT, vec![floor]).unwrap();
    ids.push(compute_id(node, vec![request.clone()]));
    node.settings.version += 1;
    ids.push(compute_id(node, vec![request]));
    ids.sort();
    ids.dedup();
    assert_eq!(ids.len(), 4, "two steps share a budget id");
}

#[test]
fn rotation_voids_statements_and_keeps_requests_and_closes() {
    let mut fixture = Fixture::start();
    fixture.node.colluders.clear();
    let output = fixture.create_output(OUTPUT_SAT);
    let id = fixture.request_output(INCOMING_SLOT, output);
    let statements = (fixture.node)
        .collect_admission_statements(INCOMING_SLOT, id)
        .statements;
    for voter in [3, 4] {
        for certified in fixture.node.certified.clone().into_values() {
            fixture.node.call(voter, Request::Adopt(certified));
        }
    }
    fixture.node.record_close(OUTGOING_SLOT).unwrap();
    refresh_keys(&mut fixture.cluster, &mut fixture.node);
    fixture.compromise_devices();

    let operation = Operation::AdmitBudgets(vec![statements]);
    assert_refused(
        fixture.node.submit(INCOMING_SLOT, vec![operation]),
        "invalid request",
    );
    fixture.node.admit_budget(INCOMING_SLOT, id).unwrap();
    let other_id = fixture.request_output(OTHER_SLOT, output);
    let ballot = (fixture.node).collect_admission_statements(OTHER_SLOT, other_id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
    fixture
        .node
        .submit(INCOMING_SLOT, vec![build_circuit(0)])
        .unwrap();
    fixture.admit_output(OUTGOING_TARGET, OUTPUT_SAT);
    let offer = fixture.channels[1].build_sign_remote(&fixture.node, vec![build_forward(0)]);
    assert_refused(
        fixture.node.submit(OUTGOING_SLOT, vec![offer.unwrap()]),
        "sign watermark",
    );
}

fn submit_offer(fixture: &mut Fixture, offer_id: u64) -> Result<Arc<SlotState>, ScriptError> {
    let offer = fixture.channels[1].build_sign_remote(&fixture.node, vec![build_forward(offer_id)]);
    fixture.node.submit(OUTGOING_SLOT, vec![offer?])
}

#[test]
fn forward_gets_votes_only_with_both_budgets_admitted() {
    for [first, second] in [
        [INCOMING_TARGET, OUTGOING_TARGET],
        [OUTGOING_TARGET, INCOMING_TARGET],
    ] {
        let mut fixture = Fixture::start();
        fixture.route_htlc();
        fixture.admit_output(first, OUTPUT_SAT);
        let outputs = vec![fixture.create_output(OUTPUT_SAT)];
        let id = (fixture.node.request_budget(INCOMING_SLOT, second, outputs)).unwrap();
        assert_refused(submit_offer(&mut fixture, 0), build_conflict(INCOMING_SLOT));
        fixture.node.admit_budget(INCOMING_SLOT, id).unwrap();
        fixture.offer_forward(0).unwrap();
    }
}

#[test]
fn second_circuit_needs_a_new_outgoing_budget() {
    let mut fixture = Fixture::start();
    fixture.back_forward();
    let node = &mut fixture.node;
    node.submit(OUTGOING_SLOT, vec![Operation::CancelOfferId(0)])
        .unwrap();
    let (htlc_id, evidence) = (0, Evidence::Certified);
    let operations = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        build_circuit(1),
    ];
    node.submit(INCOMING_SLOT, operations).unwrap();
    assert_refused(submit_offer(&mut fixture, 1), build_conflict(INCOMING_SLOT));
    fixture.admit_output(OUTGOING_TARGET, OUTPUT_SAT);
    fixture.offer_forward(1).unwrap();
}

#[test]
fn forward_is_signed_only_if_both_budgets_cover_the_share() {
    for [small, other] in [
        [INCOMING_TARGET, OUTGOING_TARGET],
        [OUTGOING_TARGET, INCOMING_TARGET],
    ] {
        let mut fixture = Fixture::start();
        fixture.route_htlc();
        fixture.admit_output(small, OUTPUT_SAT - 1);
        fixture.admit_output(other, OUTPUT_SAT);
        assert_refused(fixture.offer_forward(0), "a share of 15000 sat");
        fixture.admit_output(small, OUTPUT_SAT);
        let result = fixture.channels[1].send_signatures(&mut fixture.node);
        // A watchtower may read only the first outgoing budget, so a second one does not help.
        match small {
            OUTGOING_TARGET => assert_refused(result, "a share of 15000 sat"),
            _ => result.unwrap(),
        }
    }
}

#[test]
fn budget_has_one_more_output_for_each_500_000_sat_of_its_share() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    for (amount_sat, max_count) in [(999_999, 1), (1_000_000, 2), (4_000_000, 4)] {
        let slot = if max_count < 4 {
            INCOMING_SLOT
        } else {
            OTHER_SLOT
        };
        let IncomingHtlcId { htlc_id, .. } =
            fixture.receive_htlc(slot, amount_sat * 1000, INCOMING_EXPIRY);
        let target = BudgetTarget::Incoming { htlc_id };
        let mut request = |count| {
            fixture
                .node
                .request_budget(slot, target, vec![output; count])
        };
        assert_refused(request(0), "output count");
        assert_refused(request(max_count + 1), "output count");
        request(max_count).unwrap();
    }
}

/// A watchtower has read from three honest voters, which leaves two and the liars.
#[test]
fn recorded_close_stops_offers_and_admissions() {
    let mut fixture = Fixture::start();
    fixture.back_forward();
    let id = fixture.request_output(OTHER_SLOT, fixture.create_output(OUTPUT_SAT));
    for (slot, expected_incoming_htlc_ids) in
        [(OUTGOING_SLOT, &[INCOMING_SLOT][..]), (OTHER_SLOT, &[])]
    {
        let records = fixture.run_with_targets(&HONEST_VOTERS[..3], |fixture| {
            fixture.node.record_close(slot).unwrap()
        });
        assert_eq!(records.len(), 3);
        for record in records {
            assert_eq!(
                record.incoming_slots, expected_incoming_htlc_ids,
                "a source is omitted"
            );
            assert_eq!(
                record.report.certified.as_ref(),
                fixture.node.certified.get(&slot)
            );
        }
    }
    for voter in &HONEST_VOTERS[..3] {
        fixture.cluster.hosts[usize::from(*voter)].lock().reboot();
    }
    fixture.node.relay_reports();
    assert_refused(submit_offer(&mut fixture, 0), "sign watermark");
    assert_refused(fixture.node.admit_budget(OTHER_SLOT, id), "sign watermark");
}

/// A commitment of 966 HTLCs and two claims have at most 170,120 weight units.
#[test]
fn share_is_at_most_the_largest_fee_and_at_least_an_eighth_of_the_amount() {
    for (max_bump_feerate_per_kw, share_sat) in
        [(125_000, 500_000), (1_000, 170_120), (253, 125_000)]
    {
        let mut fixture = Fixture::start_with_limits(Limits {
            max_bump_feerate_per_kw,
            ..build_test_limits()
        });
        fixture.receive_htlc(INCOMING_SLOT, 1_000_000_000, INCOMING_EXPIRY);
        fixture
            .node
            .submit(INCOMING_SLOT, vec![build_circuit(0)])
            .unwrap();
        for target in [INCOMING_TARGET, OUTGOING_TARGET] {
            fixture.admit_output(target, OUTPUT_SAT);
        }
        assert_refused(
            fixture.offer_forward(0),
            format!("a share of {share_sat} sat"),
        );
    }
}

/// The liars and two honest voters, one of them a device, could sign a forward from a closed channel.
#[test]
fn two_voters_that_lack_a_close_admit_no_budget() {
    let mut fixture = Fixture::start();
    let id = fixture.request_output(INCOMING_SLOT, fixture.create_output(OUTPUT_SAT));
    let ledger = &fixture.cluster.ledger;
    for voter in [0, 5] {
        fixture.cluster.hosts[voter].lock().ledger = Arc::new(LaggingLedger {
            ledger: ledger.clone(),
            tip_height: ledger.get_height(),
        });
    }
    close_channel(&fixture.cluster, &fixture.channels[0]);
    assert_refused(
        fixture.node.admit_budget(INCOMING_SLOT, id),
        Rule::FundingConfirmed,
    );
}

/// The statements have seen the funding output, so only the sign check sees its spend.
#[test]
fn forward_is_not_signed_if_its_incoming_channel_closes_after_the_admission() {
    let mut fixture = Fixture::start();
    fixture.back_forward();
    close_channel(&fixture.cluster, &fixture.channels[0]);
    assert_refused(fixture.offer_forward(0), Rule::FundingConfirmed);
}

/// The voters' disks have the step, as if they had voted for it before their upgrade.
#[test]
fn only_a_pending_forward_of_format_5_needs_no_budget() {
    for (format, expected_count) in [(5, 7), (6, 2)] {
        let mut fixture = Fixture::start();
        fixture.route_htlc();
        let offer = fixture.channels[1].build_sign_remote(&fixture.node, vec![build_forward(0)]);
        let step = fixture
            .node
            .prepare_step(OUTGOING_SLOT, vec![offer.unwrap()]);
        let votes = VoteRecord {
            pending: vec![step.signed.clone()],
            ..VoteRecord::default()
        };
        let (key, mut value) = StoredRecord::Votes(OUTGOING_SLOT, votes).encode();
        value[0] = format;
        for host in fixture.cluster.hosts.iter() {
            host.lock().disk.records.insert(key.clone(), value.clone());
        }
        fixture.reboot_voters();
        assert_eq!(
            fixture.node.collect_votes(&step).votes.len(),
            expected_count
        );
    }
}

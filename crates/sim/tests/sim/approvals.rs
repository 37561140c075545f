//! Approvals that have expired, or that a later one has replaced.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::Side;
use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::spend::{
    Account, Purpose, SpendRequest, WalletInput, build_funding_transaction,
};
use lnquorum_protocol::{
    AdminOperation, Freeze, MAX_AMENDMENTS_BYTES, Operation, RecordReader, RecoveryPlan, Refusal,
    ReportRequest, Request, Response, Rule, Settings, VoterIndex,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, Counterparty, Disk, InProcessCluster, ScriptedChannel,
};
use parking_lot::Mutex;

use crate::life_cycle::open_channel;
use crate::offer_statements::start_cluster;

const DEVICES: [VoterIndex; 3] = [0, 1, 2];
const DEPOSIT_SAT: u64 = 20_000_000;
const FEE_SAT: u64 = 500;

/// Submits `admin_operation`, approved for `lifetime_s`, to `voters`, and returns their common result.
fn submit_admin_operation(
    cluster: &InProcessCluster,
    voters: &[VoterIndex],
    admin_operation: &AdminOperation,
    lifetime_s: u64,
) -> Result<(), Refusal> {
    let approval = (cluster.keys)
        .approve_admin_operation(admin_operation.clone(), ClusterKeys::NOW_S + lifetime_s);
    let (request, mut node) = (
        Request::SubmitApproval(Arc::new(approval)),
        cluster.connect_node(),
    );
    let mut responses = Vec::from_iter(
        voters
            .iter()
            .map(|voter| node.call(*voter, request.clone())),
    );
    responses.dedup();
    match &responses[..] {
        [Some(Response::Recorded)] => Ok(()),
        [Some(Response::Refused(refusal))] => Err(refusal.clone()),
        _ => panic!("expected equal results, got {responses:?}"),
    }
}

fn assert_replaced(cluster: &InProcessCluster, admin_operation: &AdminOperation, lifetime_s: u64) {
    let refusal =
        submit_admin_operation(cluster, &DEVICES, admin_operation, lifetime_s).unwrap_err();
    assert!(
        refusal.to_string().contains("the one that it replaces"),
        "{refusal}"
    );
}

fn advance_clocks(cluster: &InProcessCluster, duration_s: u64) {
    (cluster.hosts.iter()).for_each(|host| host.lock().now_s += duration_s);
}

fn build_suspension(node: &Coordinator) -> Settings {
    Settings {
        version: 1,
        suspended: true,
        ..node.settings.clone()
    }
}

fn build_freeze(seed: u8) -> AdminOperation {
    AdminOperation::Freeze(Freeze {
        devices: DEVICES.into_iter().collect(),
        coordinator_key: IdentityKey::from_seed(&[seed; 32]).public_identity(),
    })
}

fn build_plan(seed: u64) -> RecoveryPlan {
    RecoveryPlan {
        devices: DEVICES.into_iter().collect(),
        destination: Counterparty::new(seed).build_payout_script(),
        commitments: Vec::new(),
    }
}

fn deposit_to_wallet(cluster: &InProcessCluster) -> WalletInput {
    let deposit = TxOut {
        value: Amount::from_sat(DEPOSIT_SAT),
        script_pubkey: cluster.keys.cluster.wallet_script().clone(),
    };
    let outpoint = cluster.ledger.fund(&[deposit]).unwrap()[0];
    cluster.ledger.mine(3);
    WalletInput {
        outpoint,
        value_sat: DEPOSIT_SAT,
    }
}

fn build_spend(purpose: Purpose, input: WalletInput) -> SpendRequest {
    SpendRequest {
        purpose,
        wallet_inputs: vec![input],
        fee_sat: FEE_SAT,
        account: Account::Wallet,
    }
}

/// An amendment reaches one honest voter and expires. Devices 0 and 1 are silent.
#[test]
fn honest_voters_close_after_a_restart_despite_an_expired_amendment() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    open_channel(&cluster, node, 1);
    submit_admin_operation(
        &cluster,
        &[2],
        &AdminOperation::Amend(build_suspension(node)),
        60,
    )
    .unwrap();
    advance_clocks(&cluster, 3600);
    cluster.hosts[3].lock().reboot();

    let watchtower = &mut cluster.connect(cluster.keys.watchtower.clone());
    watchtower.targets = vec![2, 3, 4, 5, 6];
    watchtower.relay_reports();
    watchtower.fetch_state(1).unwrap();
    let (transaction, _) = watchtower.force_close(1).unwrap();
    assert!((transaction.output.iter()).any(|output| output.value.to_sat() == 5_000_000));
    cluster.ledger.mine_transactions(&[transaction]).unwrap();
    assert_eq!(cluster.hosts[3].lock().core.get_settings().version, 0);
}

/// Only the first reporter has the step, which cannot be judged before the third one's report.
#[test]
fn starting_voter_adopts_an_expired_amendment_of_three_reporters_and_the_steps_under_it() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    open_channel(&cluster, node, 1);
    node.settings = build_suspension(node);
    submit_admin_operation(
        &cluster,
        &DEVICES,
        &AdminOperation::Amend(node.settings.clone()),
        60,
    )
    .unwrap();
    advance_clocks(&cluster, 3600);
    let step = node.prepare_step(1, vec![Operation::Shutdown]);
    node.targets = vec![0];
    assert_eq!(node.collect_votes(&step).votes.len(), 1);
    cluster.hosts[6].lock().disk = Disk::default();
    cluster.hosts[6].lock().reboot();

    for reporter in (0..4).chain(0..4) {
        node.relay_report(6, reporter);
    }
    assert_eq!(*cluster.hosts[6].lock().core.get_settings(), node.settings);
    let Some(Response::Record(record)) = node.call(6, Request::GetRecord(1)) else {
        panic!("voter 6 sent no record")
    };
    assert_eq!(record.pending, [step.signed]);
}

#[test]
fn amendment_that_no_report_could_carry_is_refused() {
    let cluster = start_cluster();
    let mut settings = build_suspension(&cluster.connect_node());
    settings.watchtower_keys = vec![settings.node_key; MAX_AMENDMENTS_BYTES / 32];
    let result = submit_admin_operation(&cluster, &DEVICES, &AdminOperation::Amend(settings), 60);
    assert!(matches!(result, Err(Refusal::TooLarge { .. })));
}

/// The operator replaces the recovery plan. The node then submits the first, unexpired one again.
#[test]
fn replaced_recovery_plan_is_refused() {
    let cluster = start_cluster();
    let [old_plan, new_plan] = [1, 2].map(build_plan);
    let [old_admin_operation, new_admin_operation] =
        [&old_plan, &new_plan].map(|plan| AdminOperation::Recover(plan.clone()));
    for admin_operation in [
        &build_freeze(1),
        &old_admin_operation,
        &new_admin_operation,
        &new_admin_operation,
    ] {
        submit_admin_operation(&cluster, &DEVICES, admin_operation, 86_400).unwrap();
    }
    (cluster.hosts.iter()).for_each(|host| host.lock().reboot());
    assert_replaced(&cluster, &old_admin_operation, 86_400);
    // An earlier plan that the devices never got.
    assert_replaced(&cluster, &AdminOperation::Recover(build_plan(3)), 86_399);

    let node = &mut cluster.connect_node();
    node.targets = DEVICES.into();
    let deposit = deposit_to_wallet(&cluster);
    let balances = [old_plan, new_plan].map(|plan| {
        node.recovery_plan = Some(plan.clone());
        let request = build_spend(Purpose::Drain(plan.destination.clone()), deposit);
        if let Ok(transaction) = node.sign_spend(request, &cluster.ledger, ClusterKeys::NOW_S) {
            let lock_time = transaction.lock_time.to_consensus_u32();
            assert_eq!(lock_time, RecoveryPlan::PAYOUT_LOCK_TIME);
            cluster.ledger.mine_transactions(&[transaction]).unwrap();
        }
        cluster.ledger.get_balance(&plan.destination).to_sat()
    });
    assert_eq!(balances, [0, DEPOSIT_SAT - FEE_SAT]);
}

/// The holder of the recovery's key replays the first plan, and requests its payout.
#[test]
fn replayed_recovery_plan_is_not_paid() {
    let cluster = start_cluster();
    let [old_plan, new_plan] = [1, 2].map(build_plan);
    let old_admin_operation = AdminOperation::Recover(old_plan.clone());
    for admin_operation in [
        &build_freeze(1),
        &old_admin_operation,
        &AdminOperation::Recover(new_plan),
    ] {
        submit_admin_operation(&cluster, &DEVICES, admin_operation, 86_400).unwrap();
    }
    let replay = submit_admin_operation(&cluster, &DEVICES, &old_admin_operation, 86_400);
    let node = &mut cluster.connect_node();
    (node.targets, node.recovery_plan) = (DEVICES.into(), Some(old_plan.clone()));
    let purpose = Purpose::Drain(old_plan.destination.clone());
    let request = build_spend(purpose, deposit_to_wallet(&cluster));
    if let Ok(transaction) = node.sign_spend(request, &cluster.ledger, ClusterKeys::NOW_S) {
        cluster.ledger.mine_transactions(&[transaction]).unwrap();
    }
    let stolen_sat = cluster.ledger.get_balance(&old_plan.destination).to_sat();
    assert_eq!(
        stolen_sat, 0,
        "the replaced plan's destination got {stolen_sat} sat"
    );
    replay.unwrap_err();
}

#[test]
fn replaced_freeze_and_its_plan_are_refused_until_they_are_approved_again() {
    let cluster = start_cluster();
    let (old_freeze, plan) = (build_freeze(1), AdminOperation::Recover(build_plan(1)));
    for (admin_operation, lifetime_s) in [(&old_freeze, 100), (&plan, 100), (&build_freeze(2), 200)]
    {
        submit_admin_operation(&cluster, &DEVICES, admin_operation, lifetime_s).unwrap();
    }
    for admin_operation in [&plan, &old_freeze] {
        assert_replaced(&cluster, admin_operation, 100);
        submit_admin_operation(&cluster, &DEVICES, admin_operation, 300).unwrap();
    }
}

/// Yields each stored value once, like a disk that fails after the states are archived.
pub struct FailingReader(pub Mutex<Disk>);

impl RecordReader for FailingReader {
    fn read_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.lock().records.remove(key)
    }
}

#[test]
fn frozen_device_reports_its_channels_despite_an_unreadable_archived_state() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    for slot in [1, 2] {
        open_channel(&cluster, node, slot);
    }
    cluster.hosts[0].lock().core.checkpoint_states();
    node.call(0, Request::GetStatus);
    let mut host = cluster.hosts[0].lock();
    let reader = FailingReader(Mutex::new(host.disk.clone()));
    host.core.set_record_reader(Box::new(reader));
    host.core.archive_states([1]);
    drop(host);

    let request = Request::GetReport(ReportRequest {
        first_slot: 0,
        ..ReportRequest::for_amendments(0)
    });
    assert!(matches!(
        node.call(0, request.clone()),
        Some(Response::Refused(_))
    ));
    submit_admin_operation(&cluster, &DEVICES, &build_freeze(1), 60).unwrap();
    let Some(Response::Report(report)) = node.call(0, request) else {
        panic!("device 0 sent no report")
    };
    let states = (report.statement.slots.iter()).filter_map(|slot| slot.certified.as_ref());
    assert_eq!(
        Vec::from_iter(states.map(|certified| certified.state.slot)),
        [2]
    );
}

/// Opens a channel whose push approval expires after 60 s, and holds commitment 0 after `hold_delay_s`.
/// Returns the rule that refuses the hold, and whether the devices sign the funding 60 s later.
fn fund_push_channel(hold_delay_s: u64) -> (Option<Rule>, bool) {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let input = deposit_to_wallet(&cluster);
    let terms = ChannelOptions {
        funder: Side::Local,
        ..ChannelOptions::default()
    };
    let fund = |output| {
        let funding =
            build_funding_transaction(&cluster.keys.cluster, vec![output], &[input], FEE_SAT);
        OutPoint::new(funding.unwrap().compute_txid(), 0)
    };
    let mut channel = ScriptedChannel {
        slot: 1,
        peer: Counterparty::new(1),
    };
    let state = node.reserve_slot(1).unwrap();
    let mut opening = channel.peer.build_opening(&state, terms, fund).unwrap();
    let push = AdminOperation::Push {
        slot: 1,
        amount_msat: opening.push_msat,
    };
    opening.push_approval = Some(
        cluster
            .keys
            .approve_admin_operation(push, ClusterKeys::NOW_S + 60),
    );
    (node.submit(1, vec![Operation::Open(Box::new(opening))])).unwrap();
    advance_clocks(&cluster, hold_delay_s);
    let error = channel.store_local_commitment(node, Vec::new()).err();

    advance_clocks(&cluster, 60);
    let request = build_spend(Purpose::Funding(vec![1]), input);
    let funding = node.sign_spend(request, &cluster.ledger, ClusterKeys::NOW_S);
    (error.and_then(|error| error.get_rule()), funding.is_ok())
}

/// The node has not asked for the peer's commitment 0, whose signature also checks the expiry.
#[test]
fn channel_with_an_expired_push_approval_is_not_funded() {
    assert_eq!(fund_push_channel(60), (Some(Rule::ConsoleApproval), false));
}

#[test]
fn channel_that_opened_before_its_push_approval_expired_is_funded_afterwards() {
    assert_eq!(fund_push_channel(59), (None, true));
}

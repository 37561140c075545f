//! A watchtower's creation and collection of fee outputs.

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_protocol::fee_outputs::{FeeOutputPlan, OutputClass};
use lnquorum_protocol::spend::{Account, Maintenance, Purpose, SpendRequest, WalletInput};
use lnquorum_protocol::{
    AdminOperation, BudgetRequest, BudgetTarget, FeeOutput, MAX_RETIREMENT_OUTPUT_COUNT, Operation,
    PAYMENT_SLOT, Rule, Withdrawal, WithdrawalPart,
};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::{Ledger, TransactionReport};
use lnquorum_testkit::mutation::Mutant;
use lnquorum_testkit::script::{Coordinator, build_add};

use super::anchor_attacks::assert_broken_rule;
use super::daily_limits::amend_limits;
use super::testbed::*;
use crate::command::wait_until;

/// Starts a cluster with a pool of [`RESERVE_SAT`] and no running watchtower.
fn start_testbed(has_fee_outputs: bool) -> Testbed {
    let mut testbed = Testbed::start_with(|options| {
        options.starts_watchtower = false;
        options.funds_fee_reserve = has_fee_outputs;
    });
    testbed.node.reserve_slot(PAYMENT_SLOT).unwrap();
    testbed
}

impl Testbed {
    fn get_account_balance_sat(&self, account: Account) -> u64 {
        let balance = (self.ledger).get_balance(self.node.cluster.get_script(account));
        self.runtime.block_on(balance).unwrap().to_sat()
    }

    fn wait_for_spend(&self, outpoint: OutPoint) -> TransactionReport {
        wait_until("a spend", || self.get_spend(outpoint).is_some());
        self.get_spend(outpoint).unwrap()
    }

    /// Mines `block_count` blocks, each after the watchtower has acted on the previous one.
    fn mine_watched_blocks(&mut self, block_count: u32) {
        for _ in 0..block_count {
            self.wait_for_watchtower_pass();
            self.mine(1);
        }
    }

    /// Has the node retire `outputs`.
    fn retire_outputs(&mut self, outputs: &[FeeOutput]) {
        let slot = self.node.settings.limits.allowance_slot;
        for chunk in outputs.chunks(MAX_RETIREMENT_OUTPUT_COUNT) {
            let id = (self.node).request_budget(slot, BudgetTarget::Retirement, chunk.into());
            self.node.admit_budget(slot, id.unwrap()).unwrap();
        }
    }
}

#[test]
fn devices_sign_only_a_watchtowers_maintenance_within_the_caps() {
    let testbed = &mut start_testbed(false);
    let directory = testbed.cluster.load_coordinator(Name::Watchtower(0));
    let mut watchtower = Coordinator::connect(&directory.unwrap()).unwrap();
    watchtower.targets = HONEST_VOTERS.into();
    let [retired_inputs, change_inputs] = [Account::FeeOutput, Account::FeeChange].map(|account| {
        let outpoint = testbed.confirm_output(TxOut {
            value: Amount::from_sat(10_000),
            script_pubkey: testbed.node.cluster.get_script(account).clone(),
        });
        let value_sat = 10_000;
        vec![WalletInput {
            outpoint,
            value_sat,
        }]
    });
    let build_request = |created_values_sat, fee_sat| SpendRequest {
        purpose: Purpose::Maintenance(Box::new(Maintenance {
            created_values_sat,
            retired_inputs: retired_inputs.clone(),
            change_inputs: change_inputs.clone(),
            pool_values_sat: Vec::new(),
        })),
        wallet_inputs: vec![testbed.reserve],
        fee_sat,
        account: Account::FeeReserve,
    };
    let valid = build_request(vec![3_000; 10], 5_000);
    let build_split = |pool_values_sat, fee_sat| SpendRequest {
        purpose: Purpose::Maintenance(Box::new(Maintenance {
            pool_values_sat,
            ..Maintenance::default()
        })),
        fee_sat,
        ..valid.clone()
    };
    (watchtower.sign_spend(build_split(vec![25_000], 2_500), &Ledger::new(), 0)).unwrap();
    let invalid_requests = [
        build_split(vec![25_000], 2_501),
        build_split(vec![24_999], 0),
        build_request(vec![3_000; 10], 5_001),
        // The fee exceeds `max_bump_feerate_per_kw`.
        build_request(vec![RESERVE_SAT / 2], 200_000),
        build_request(vec![2_999], 0),
        build_request(vec![3_000; 1_025], 0),
        build_request(vec![RESERVE_SAT + 20_000 - 329], 0),
        SpendRequest {
            account: Account::Wallet,
            ..valid.clone()
        },
        SpendRequest {
            account: Account::FeeOutput,
            ..valid.clone()
        },
    ];
    let result = testbed.node.sign_spend(valid.clone(), &Ledger::new(), 0);
    assert_broken_rule(result, Rule::FeeReserve);
    for request in invalid_requests {
        let result = watchtower.sign_spend(request, &Ledger::new(), 0);
        assert_broken_rule(result, Rule::FeeReserve);
    }
    let transaction = watchtower.sign_spend(valid, &Ledger::new(), 0).unwrap();
    assert!(testbed.mine_transaction(&transaction));
    assert_eq!(
        Account::RESERVE.map(|account| testbed.get_account_balance_sat(account)),
        [RESERVE_SAT + 20_000 - 35_000, 30_000, 0]
    );
}

#[test]
fn approval_withdraws_no_fee_output() {
    let testbed = &mut start_testbed(false);
    for account in [Account::FeeOutput, Account::FeeChange] {
        let withdrawal = build_withdrawal(testbed, account, None);
        let approval =
            testbed.approve_admin_operation(AdminOperation::Withdraw(withdrawal), &HONEST_DEVICES);
        let request = SpendRequest {
            purpose: Purpose::Withdrawal(Box::new(approval)),
            wallet_inputs: vec![testbed.reserve],
            fee_sat: FEE_SAT,
            account,
        };
        let result = testbed.node.sign_spend(request, &Ledger::new(), 0);
        assert_broken_rule(result, Rule::FeeReserve);
    }
}

#[test]
fn either_watchtower_bumps_and_restores_the_only_maintenance() {
    let testbed = &mut start_testbed(false);
    let outpoint = testbed.reserve.outpoint;
    testbed.set_flat_feerate(3);
    testbed.cluster.start(Process::SecondWatchtower).unwrap();
    let first = testbed.wait_for_spend(outpoint);
    testbed.cluster.kill(Process::SecondWatchtower);

    // A deposit would fund a second transaction.
    testbed.set_flat_feerate(6);
    let deposit = [TxOut {
        value: Amount::from_sat(AMOUNT_SAT),
        script_pubkey: testbed.node.cluster.get_script(Account::FeeReserve).clone(),
    }];
    testbed
        .runtime
        .block_on(testbed.ledger.fund(&deposit))
        .unwrap();
    testbed.mine(1);
    testbed.cluster.start(Process::Watchtower).unwrap();
    wait_until("a replacement", || {
        let mempool_size = testbed.runtime.block_on(testbed.ledger.get_mempool_size());
        assert_eq!(mempool_size.unwrap(), 1, "a second maintenance");
        testbed.wait_for_spend(outpoint).txid != first.txid
    });
    let second = testbed.wait_for_spend(outpoint);
    assert_eq!(second.fee.to_sat() / second.transaction.vsize() as u64, 6);
    let height = testbed.mine(1);
    assert_eq!(testbed.wait_for_spend(outpoint).height, Some(height));

    let reorganization = testbed.ledger.invalidate_blocks_from(height);
    testbed.runtime.block_on(reorganization).unwrap();
    for _ in 0..2 {
        let block = testbed.ledger.mine_transactions(&[]);
        testbed.runtime.block_on(block).unwrap();
    }
    testbed.wait_for_watchtower_pass();
    let eviction = (testbed.ledger).evict_transaction(testbed.wait_for_spend(outpoint).txid);
    testbed.runtime.block_on(eviction).unwrap();
    let fee_sat = testbed.wait_for_spend(outpoint).fee.to_sat();
    testbed.mine_watched_blocks(3);
    assert_eq!(
        Account::RESERVE.map(|account| testbed.get_account_balance_sat(account)),
        [AMOUNT_SAT - fee_sat, RESERVE_SAT, 0]
    );
}

fn build_withdrawal(testbed: &Testbed, account: Account, amount_sat: Option<u64>) -> Withdrawal {
    Withdrawal {
        lock_time: Withdrawal::LOCK_TIMES.start,
        script_pubkey: testbed.node.cluster.get_script(Account::FeeReserve).clone(),
        parts: vec![WithdrawalPart {
            account,
            inputs: vec![testbed.reserve],
            amount_sat,
            max_fee_sat: 2 * FEE_SAT,
        }],
    }
}

/// Like a maintenance, it spends and pays only the reserve.
#[test]
fn maintenance_does_not_replace_a_withdrawal_to_the_reserve() {
    let testbed = &mut start_testbed(false);
    testbed.set_flat_feerate(10);
    let withdrawal = build_withdrawal(testbed, Account::FeeReserve, Some(AMOUNT_SAT));
    let approval =
        testbed.approve_admin_operation(AdminOperation::Withdraw(withdrawal), &HONEST_DEVICES);
    let request = SpendRequest {
        purpose: Purpose::Withdrawal(Box::new(approval)),
        wallet_inputs: vec![testbed.reserve],
        fee_sat: FEE_SAT,
        account: Account::FeeReserve,
    };
    let transaction = testbed.node.sign_spend(request, &Ledger::new(), 0).unwrap();
    assert!(testbed.broadcast_transaction(&transaction));
    testbed.cluster.start(Process::Watchtower).unwrap();
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
    let spend = testbed.get_spend(testbed.reserve.outpoint).unwrap();
    assert_eq!(spend.txid, transaction.compute_txid());
}

#[test]
fn node_that_keeps_retiring_all_outputs_wastes_a_hundredth_a_day() {
    let testbed = &mut start_testbed(true);
    let initial_sat = RESERVE_SAT + testbed.fee_output_sat;
    testbed.mine(2);
    testbed.set_flat_feerate(4);
    testbed.cluster.start(Process::Watchtower).unwrap();
    let limit_sat = RESERVE_SAT / 100;
    let compute_fee_sat = |testbed: &mut Testbed| initial_sat - testbed.get_balances_sat()[1];
    // A whole round would cost about 55,000 sat, but the watchtower can start on a part of its
    // retirements. The last round follows one that has reached the limit. All fit into 144 blocks.
    for _ in 0..20 {
        let is_last_round = compute_fee_sat(testbed) >= limit_sat - 1_000;
        // The limit outlasts a restart.
        testbed.cluster.restart(Process::Watchtower).unwrap();
        let outputs = testbed.node.list_free_outputs();
        testbed.retire_outputs(&outputs);
        testbed.mine_watched_blocks(1);
        testbed.mine(2);
        assert!(testbed.get_account_balance_sat(Account::FeeOutput) <= RESERVE_SAT);
        if is_last_round {
            break;
        }
    }
    let fee_sat = compute_fee_sat(testbed);
    assert!(
        (limit_sat - 1_000..=limit_sat).contains(&fee_sat),
        "maintenance has cost {fee_sat} sat"
    );
    testbed.mine(144);
    testbed.mine_watched_blocks(1);
    let has_resumed = compute_fee_sat(testbed) > limit_sat;
    assert!(has_resumed, "no maintenance follows the limit's 144 blocks");
}

#[test]
fn watchtower_collects_neither_a_budget_nor_its_change_while_the_htlc_is_unresolved() {
    let testbed = &mut start_testbed(true);
    testbed.start_forward().unwrap();
    let state = testbed.node.get_state(1).unwrap();
    let outgoing = state
        .budgets
        .iter()
        .find(|item| item.get_circuit().is_some());
    let outputs = outgoing.unwrap().outputs.clone();
    let slot = testbed.node.settings.limits.allowance_slot;
    let id = (testbed.node).request_budget(slot, BudgetTarget::Retirement, outputs.clone());
    assert!(testbed.node.admit_budget(slot, id.unwrap()).is_err());
    testbed.cluster.start(Process::Watchtower).unwrap();
    testbed.mine_watched_blocks(1);
    let outpoint = outputs[0].outpoint;
    assert!(
        testbed.get_spend(outpoint).is_none(),
        "the budget is collected"
    );

    testbed.set_flat_feerate(20);
    testbed.node.force_close(2).unwrap();
    let change = OutPoint::new(testbed.wait_for_spend(outpoint).txid, 0);
    testbed.mine(3);
    testbed.mine_watched_blocks(1);
    assert!(
        testbed.get_account_balance_sat(Account::FeeChange) > 0,
        "the change is collected"
    );

    // The peer claims the forward, so no HTLC transaction spends the change.
    testbed.revealed_payments.insert(0);
    testbed.set_flat_feerate(1);
    testbed.assert_only_fees_are_lost(15_000);
    testbed.mine_watched_blocks(1);
    assert_eq!(testbed.wait_for_spend(change).transaction.output.len(), 1);
    assert_eq!(testbed.get_account_balance_sat(Account::FeeChange), 0);
}

#[test]
fn plan_of_a_hostile_node_creates_nothing_beyond_the_total() {
    let testbed = &mut start_testbed(true);
    let class = OutputClass {
        value_sat: 1_024_000,
        count: u32::MAX,
        ..OutputClass::default()
    };
    let plan = FeeOutputPlan {
        classes: vec![class],
        period: 0,
    };
    let slot = testbed.node.settings.limits.allowance_slot;
    (testbed.submit(slot, Operation::PublishFeeOutputPlan(plan.into()))).unwrap();
    testbed.cluster.start(Process::Watchtower).unwrap();
    testbed.mine_watched_blocks(1);
    let created_sat = testbed.get_account_balance_sat(Account::FeeOutput) - testbed.fee_output_sat;
    assert_eq!(created_sat, 0, "outputs beyond the total");
}

/// The node binds outputs in each way that it can, and an honest one then takes over.
#[test]
fn all_fee_outputs_return_to_the_pool_after_a_hostile_node() {
    let testbed = &mut start_testbed(true);
    testbed.start_forward().unwrap();
    let distant_expiry = 100_000;
    (testbed.receive_update(1, build_add(1, AMOUNT_MSAT, distant_expiry, ()))).unwrap();
    let mut outputs = testbed.node.list_free_outputs();
    let mut build_request = |target| {
        let outputs = vec![outputs.pop().unwrap()];
        Operation::RequestBudget(BudgetRequest { target, outputs })
    };
    let requests = [0, 1].map(|htlc_id| build_request(BudgetTarget::Incoming { htlc_id }));
    testbed.node.submit(1, requests.into()).unwrap();
    // One output of this retirement is in an admitted budget, so nothing admits it.
    let Operation::RequestBudget(mut retirement) = build_request(BudgetTarget::Retirement) else {
        unreachable!()
    };
    (retirement.outputs).extend(&testbed.node.get_state(1).unwrap().budgets[0].outputs);
    (testbed.submit(PAYMENT_SLOT, Operation::RequestBudget(retirement))).unwrap();
    let request = build_request(BudgetTarget::Incoming { htlc_id: 0 });
    let step = testbed.node.prepare_step(1, vec![request]);
    testbed.node.collect_votes(&step);
    amend_limits(testbed, |limits| limits.fee_reserve_sat = 0);
    testbed.cluster.start(Process::Watchtower).unwrap();
    testbed.operator_sat -= 20_000;
    let outcome = testbed.resolve_channels();
    assert!(outcome.find_loss().is_none(), "{outcome:?}");

    testbed.cluster.start(Process::Node).unwrap();
    for _ in 0..10 {
        testbed.mine_watched_blocks(1);
        let [_, reserve_sat] = testbed.get_balances_sat();
        if testbed.get_account_balance_sat(Account::FeeReserve) == reserve_sat {
            return assert!(reserve_sat > RESERVE_SAT + testbed.fee_output_sat - 50_000);
        }
    }
    let balances_sat = Account::RESERVE.map(|account| testbed.get_account_balance_sat(account));
    let log = std::fs::read_to_string(testbed.cluster.get_log_path(Process::Node));
    panic!(
        "the reserve's accounts hold {balances_sat:?} sat\n{}",
        log.unwrap()
    );
}

#[test]
#[ignore = "builds a patched copy of the source"]
fn mutations_of_each_rule_fail_its_test() {
    const COLLECTION_TEST: &str =
        "watchtower_collects_neither_a_budget_nor_its_change_while_the_htlc_is_unresolved";
    for (mutation, test_name, expected_message) in [
        (
            "fee_reserve",
            "devices_sign_only_a_watchtowers_maintenance_within_the_caps",
            "Ok",
        ),
        (
            "unadmitted_retirement",
            COLLECTION_TEST,
            "the budget is collected",
        ),
        (
            "early_change_collection",
            COLLECTION_TEST,
            "the change is collected",
        ),
        (
            "no_maintenance_limit",
            "node_that_keeps_retiring_all_outputs_wastes_a_hundredth_a_day",
            "maintenance has cost",
        ),
        (
            "outputs_beyond_total",
            "plan_of_a_hostile_node_creates_nothing_beyond_the_total",
            "outputs beyond the total",
        ),
        (
            "concurrent_maintenance",
            "either_watchtower_bumps_and_restores_the_only_maintenance",
            "a second maintenance",
        ),
        (
            "maintenance_replaces_withdrawal",
            "maintenance_does_not_replace_a_withdrawal_to_the_reserve",
            "left == right",
        ),
    ] {
        let test_name = format!("hostile_node::maintenance::{test_name}");
        let outcome = (Mutant::create(env!("CARGO_TARGET_TMPDIR")).unwrap())
            .run_test("system", &test_name, mutation)
            .unwrap_or_else(|error| panic!("{error}"));
        assert!(
            !outcome.is_passed && outcome.output.contains(expected_message),
            "expected {expected_message:?} with {mutation}, got {}",
            outcome.output
        );
    }
}

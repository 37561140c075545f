//! The published plan, and the retirements.

use std::collections::BTreeSet;

use bitcoin::Transaction;
use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use lnquorum_protocol::{AdminOperation, FeeOutput, PAYMENT_SLOT};

use super::*;

impl Fixture {
    fn list_retired_outputs(&self) -> BTreeSet<FeeOutput> {
        let state = self.get_client().get_state(PAYMENT_SLOT).unwrap();
        let admitted = state.budgets.iter().filter(|budget| budget.is_admitted);
        admitted.flat_map(|budget| budget.outputs.clone()).collect()
    }

    /// Confirms a transaction without outputs that spends `outpoint`, in the tip.
    fn spend_output(&self, outpoint: OutPoint) {
        let ledger = &self.cluster.ledger;
        let transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: Vec::new(),
            output: Vec::new(),
        };
        ledger.outputs.lock().remove(&outpoint);
        ledger.spends.lock().insert(outpoint, Arc::new(transaction));
        let mined_count = *ledger.mined_count.lock();
        ledger
            .spend_mined_counts
            .lock()
            .insert(outpoint, mined_count);
    }
}

#[tokio::test(start_paused = true)]
async fn plan_is_published_at_most_once_a_block_with_peak_use_and_outputs_for_a_refused_amount() {
    let limits = Limits {
        fee_reserve_sat: 800_000,
        ..Limits::default()
    };
    let fixture = Fixture::start_with_outputs(limits, vec![8_000; 100]).await;
    let get_state = || fixture.get_client().get_state(PAYMENT_SLOT).unwrap();
    let sequence = get_state().sequence;
    fixture.mine_blocks(1).await;
    fixture.run_forward(6_000).await;
    let forward = fixture.receive_htlc(AMOUNT_SAT).await;
    fixture.offer_htlc(forward).await.unwrap_err();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(get_state().sequence, sequence);
    fixture.mine_blocks(1).await;
    let plan = get_state().fee_output_plan.clone().unwrap();
    let find_class = |value_sat| {
        plan.classes
            .iter()
            .find(|class| class.value_sat == value_sat)
    };
    assert_eq!(find_class(8_000).unwrap().get_peak_count(), 2);
    assert_eq!(find_class(16_000).unwrap().count, 2);
    assert_eq!(fixture.list_retired_outputs().len(), 4);
}

#[tokio::test(start_paused = true)]
async fn lowered_reserve_retires_each_output_once_it_is_free() {
    let fixture = Fixture::start().await;
    let output_count = fixture.cluster.ledger.outputs.lock().len() - 2;
    let forward = fixture.receive_htlc(AMOUNT_SAT).await;
    fixture.offer_htlc(forward).await.unwrap();
    let mut settings = lnquorum_protocol::Settings::clone(&fixture.get_client().get_settings());
    (settings.version, settings.limits.fee_reserve_sat) = (1, 0);
    let approval = fixture
        .cluster
        .approve_admin_operation(AdminOperation::Amend(settings));
    fixture
        .get_client()
        .submit_approval(approval)
        .await
        .unwrap();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(fixture.list_retired_outputs().len(), output_count - 2);
    fixture.fulfill_forward(forward).await;
    wait_until(|| fixture.list_budgets().is_empty()).await;
    fixture.mine_blocks(1).await;
    assert_eq!(fixture.list_retired_outputs().len(), output_count);
}

#[tokio::test(start_paused = true)]
async fn budget_of_a_closed_channel_is_retired_and_ends_100_blocks_after_its_spend() {
    let fixture = Fixture::start().await;
    let forward = fixture.receive_htlc(AMOUNT_SAT).await;
    fixture.offer_htlc(forward).await.unwrap();
    let outputs = BTreeSet::from_iter(fixture.list_budgets()[1].outputs.clone());
    let state = fixture.outgoing.get_state();
    fixture.spend_output(state.get_channel().unwrap().parameters().funding_outpoint);
    fixture.mine_blocks(1).await;
    assert!(fixture.list_retired_outputs().is_empty());
    fixture.mine_blocks(1).await;
    assert_eq!(fixture.list_retired_outputs(), outputs);

    send_update(&fixture.incoming, build_fulfill(0))
        .await
        .unwrap();
    (outputs.iter()).for_each(|output| fixture.spend_output(output.outpoint));
    fixture.mine_blocks(98).await;
    assert_eq!(fixture.list_budgets().len(), 1);
    fixture.mine_blocks(1).await;
    assert!(fixture.list_budgets().is_empty() && fixture.list_retired_outputs().is_empty());
}

#[tokio::test(start_paused = true)]
async fn retirement_that_names_a_spent_output_is_repeated_without_it() {
    let fixture = Fixture::start().await;
    add_fee_outputs(&fixture.cluster, 1, vec![5_000, 5_000]);
    let [spent, unspent] = [0, 1].map(|vout| FeeOutput {
        outpoint: OutPoint::new(Txid::hash(&[1]), vout),
        value_sat: 5_000,
    });
    fixture.spend_output(spent.outpoint);
    let request = lnquorum_protocol::BudgetRequest {
        target: lnquorum_protocol::BudgetTarget::Retirement,
        outputs: vec![spent, unspent],
    };
    let table = TestChannel {
        slot: PAYMENT_SLOT,
        ..fixture.incoming.clone()
    };
    (table
        .submit(vec![Operation::RequestBudget(request)], None)
        .await)
        .unwrap();
    fixture.mine_blocks(1).await;
    assert_eq!(fixture.list_retired_outputs(), [unspent].into());
}

//! Which budgets a watchtower spends, when the node hides steps, forges statements or chooses the commitment.

use std::sync::Arc;

use async_trait::async_trait;
use bitcoin::Transaction;
use lnquorum_client::{Client, ClosedRecords, SignedClose};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig};
use lnquorum_onchain::{Backend, ChannelRecord, OnChain, OnChainConfig, OnChainError};
use lnquorum_protocol::fee_outputs::MIN_FEE_OUTPUT_SAT;
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse};
use lnquorum_protocol::spend::SpendRequest;
use lnquorum_protocol::{
    BudgetId, BudgetTarget, Cluster, Limits, Operation, SignedStep, VoterIndex,
};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::ScriptError;

use super::*;
use crate::command::wait_until;

/// Receives a payment on a channel without a balance of ours, and requests its budget.
fn start_with_request() -> (Testbed, BudgetId) {
    let mut testbed = start_with_outputs(&[BUDGET_SAT]);
    testbed
        .open_channel(1, build_terms_without_balance())
        .unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    let (outputs, target) = (
        testbed.node.list_free_outputs(),
        BudgetTarget::Incoming { htlc_id: 0 },
    );
    let id = testbed.node.request_budget(1, target, outputs).unwrap();
    record_preimage(&mut testbed, 1, 0);
    testbed.set_feerate(50);
    (testbed, id)
}

#[test]
fn budget_whose_admission_has_a_hidden_certificate_pays() {
    let (mut testbed, id) = start_with_request();
    let node = &mut testbed.node;
    let statements = node.collect_admission_statements(1, id).statements;
    let step = node.prepare_step(1, vec![Operation::AdmitBudgets(vec![statements])]);
    assert_eq!(node.collect_votes(&step).votes.len(), 7);
    assert_incoming_htlc_is_claimed(&mut testbed);
}

/// An upgrade can leave a forward without a budget until its outgoing channel is closing. Here the first
/// budget buys about 90 sat/vB.
#[test]
fn budget_that_is_admitted_after_the_record_of_the_close_pays() {
    let testbed = &mut start_with_outputs(&[50_330; 2]);
    open_channels(testbed, [1, 2]);
    (testbed.receive_update(1, build_add(0, 100_000_000, INCOMING_EXPIRY, ()))).unwrap();
    let mut circuit = build_circuit(2);
    circuit.amount_msat = 100_000_000;
    testbed.forward_htlc(circuit).unwrap();
    deposit_outputs(testbed, &[BUDGET_SAT]);
    set_feerates(testbed, 130, 130);
    testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.start);
    wait_until("an anchor spend", || {
        find_anchor_spend(testbed, 2).is_some()
    });

    let (outputs, target) = (
        testbed.node.list_free_outputs(),
        BudgetTarget::Outgoing { htlc_id: 0 },
    );
    let id = testbed.node.request_budget(1, target, outputs).unwrap();
    testbed.node.admit_budget(1, id).unwrap();
    let is_claimed = OUTGOING_CLOSE_HEIGHTS.into_iter().any(|_| {
        mine_between_passes(testbed, 1);
        is_claimed(testbed, 2, 100_000)
    });
    assert!(is_claimed, "the later budget has not paid");
}

#[test]
fn request_without_an_admission_pays_nothing() {
    let (mut testbed, _) = start_with_request();
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    mine_between_passes(&mut testbed, 2);
    assert!(find_close(&testbed, 1).is_none());
}

/// A watchtower's client, to which a lying voter reports `step` as pending.
struct LyingVoterBackend {
    client: Client,
    step: Arc<SignedStep>,
}

#[async_trait]
impl Backend for LyingVoterBackend {
    fn get_cluster(&self) -> &Cluster {
        self.client.get_cluster()
    }

    fn get_limits(&self) -> Limits {
        self.client.get_limits()
    }

    async fn sign_spend(&self, request: SpendRequest) -> Result<Transaction, OnChainError> {
        Backend::sign_spend(&self.client, request).await
    }

    async fn force_close(&self, slot: Slot) -> Result<SignedClose, OnChainError> {
        Backend::force_close(&self.client, slot).await
    }

    async fn read_record(&self, slot: Slot) -> Result<ChannelRecord, OnChainError> {
        Backend::read_record(&self.client, slot).await
    }

    async fn record_close(&self, slot: Slot) -> Result<ClosedRecords, OnChainError> {
        let mut records = Backend::record_close(&self.client, slot).await?;
        records.record.pending_steps.push(self.step.clone());
        Ok(records)
    }

    async fn request_history(
        &self,
        voter: VoterIndex,
        request: HistoryRequest,
    ) -> Result<HistoryResponse, OnChainError> {
        Backend::request_history(&self.client, voter, request).await
    }
}

/// With fewer statements than an update quorum's, the request could name the outputs of another budget.
#[test]
fn pending_admission_counts_only_with_a_quorum_of_statements() {
    check_variants([(4, false), (5, true)], |(statement_count, is_paid)| {
        let (mut testbed, id) = start_with_request();
        testbed.cluster.kill(Process::Watchtower);
        let mut statements = testbed.node.collect_admission_statements(1, id).statements;
        statements.votes.truncate(statement_count);
        let step = (testbed.node).prepare_step(1, vec![Operation::AdmitBudgets(vec![statements])]);
        testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
        let directory = testbed
            .cluster
            .load_coordinator(Name::Watchtower(0))
            .unwrap();
        let result = testbed.runtime.block_on(async {
            let client = Client::connect(&directory).await.unwrap();
            let config = ChainTrackerConfig::for_accounts(client.cluster(), &Account::ALL);
            let chain_tracker = ChainTracker::start(testbed.ledger.get_rpc().clone(), config);
            let record = Backend::read_record(&client, 1).await.unwrap();
            chain_tracker.watch_outpoint(testbed.get_funding_outpoint(1));
            chain_tracker.wait_until_synced().await;
            let step = step.signed;
            let backend = Arc::new(LyingVoterBackend { client, step });
            let (onchain, _) =
                OnChain::start(backend, chain_tracker, OnChainConfig::for_watchtower());
            onchain.update_state(record.state);
            onchain.add_preimage(1, Some(0), build_preimage(0));
            onchain.force_close(1).await
        });
        assert_eq!(
            result.is_ok(),
            is_paid,
            "statement_count {statement_count}: {result:?}"
        );
    });
}

/// The node mines our commitment n, which has the HTLC, while the watchtower closes with n + 1, which
/// has its fulfillment. Without the node's commitment, n + 1 must confirm before the expiry.
#[test]
fn budget_pays_for_either_unrevoked_commitment() {
    check_variants([false, true], |is_previous_mined| {
        let testbed = &mut start_with_outputs(&[BUDGET_SAT; 2]);
        testbed
            .open_channel(1, build_terms_without_balance())
            .unwrap();
        open_channels(testbed, [2]);
        testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
        testbed.forward_htlc(build_circuit(2)).unwrap();
        testbed.fulfill_forward().unwrap();
        let (channel, node) = testbed.get_channel(1);
        channel.sign_remote(node, vec![build_fulfill(0)]).unwrap();
        channel.store_remote_secret(node).unwrap();
        channel.store_local_commitment(node, Vec::new()).unwrap();
        let state = node.get_state(1).unwrap();
        let certificate =
            node.certify_close(state.get_local_commitment(state.revoked_count).unwrap());
        let previous = node.sign_close(&certificate.unwrap()).unwrap();
        // The watchtower would otherwise find that certificate, and use it.
        node.force_close(1).unwrap();
        set_feerates(testbed, 400, 1);
        testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
        testbed.wait_for_watchtower_pass();
        assert_ne!(
            find_close(testbed, 1).unwrap().txid,
            previous.compute_txid()
        );
        if is_previous_mined {
            assert!(testbed.mine_transaction(&previous));
            assert_htlc_is_claimed(testbed, 1, INCOMING_EXPIRY);
        } else {
            mine_between_passes(testbed, 5);
            testbed.mine_to_height(INCOMING_EXPIRY);
            assert!(
                !testbed.mine_transaction(&previous),
                "the previous commitment has confirmed"
            );
        }
    });
}

/// The peer's commitment needs no close request. Without a record of that close, the node could cancel
/// the offer id, end the budget, and give its output to another HTLC while the anchor spend holds it.
#[test]
fn budget_that_pays_for_the_peers_commitment_cannot_end() {
    let testbed = &mut start_with_outputs(&[BUDGET_SAT; 2]);
    open_channels(testbed, [1]);
    testbed.open_channel(2, ChannelOptions::default()).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.route_htlc(build_circuit(2)).unwrap();
    set_feerates(testbed, 400, 100);
    let commitment = testbed.channels[&2].peer.commitments.last().unwrap();
    assert!(testbed.broadcast_transaction(&commitment.transaction));
    testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.start);
    testbed.wait_for_watchtower_pass();
    let state = testbed.node.get_state(1).unwrap();
    let budget = state
        .iter_admitted_budgets(0, Some(build_circuit(2)))
        .next()
        .unwrap();
    assert!(testbed.get_spend(budget.outputs[0].outpoint).is_some());

    let error = testbed
        .send_update(2, build_forward(0, build_circuit(2)))
        .unwrap_err();
    assert!(matches!(error, ScriptError::Refused(_)), "{error}");
    testbed.submit(2, Operation::CancelOfferId(0)).unwrap();
    let votes = testbed
        .node
        .collect_end_statements(1, budget.id)
        .statements
        .votes;
    assert_eq!(
        votes.len(),
        COLLUDERS.len(),
        "the budget has end statements"
    );
}

/// The forward is fulfilled, so its outgoing budget can end. Another HTLC then closes that channel.
#[test]
fn obsolete_budget_pays_for_no_close() {
    let testbed = &mut start_paid_forward();
    testbed
        .receive_update(2, build_add(1, AMOUNT_MSAT, OUTGOING_EXPIRY, ()))
        .unwrap();
    record_preimage(testbed, 2, 1);
    testbed.set_feerate(50);
    testbed.mine_to_height(OUTGOING_EXPIRY - 13);
    mine_between_passes(testbed, 2);
    assert_eq!(get_balance_sat(testbed, Account::FeeOutput), 2 * BUDGET_SAT);
}

/// The incoming HTLC has expired, so the node can retire the outputs of both budgets.
#[test]
fn resolved_budget_pays_for_no_close() {
    let testbed = &mut start_pending_forward();
    testbed.cluster.kill(Process::Watchtower);
    testbed.set_feerate(50);
    testbed.mine_to_height(INCOMING_EXPIRY + testbed.node.settings.limits.confirmation_depth);
    testbed.cluster.start(Process::Watchtower).unwrap();
    mine_between_passes(testbed, 2);
    assert_eq!(get_balance_sat(testbed, Account::FeeOutput), 2 * BUDGET_SAT);
}

/// The voters accept an offer with an outgoing budget of any value. A sufficient one that is admitted after
/// the watchtower's read must not get the offer signed, because the watchtower would pay only from the first.
#[test]
fn forward_with_a_budget_that_the_watchtower_has_not_read_is_not_signed() {
    let testbed = &mut start_with_outputs(&[MIN_FEE_OUTPUT_SAT, BUDGET_SAT, BUDGET_SAT]);
    open_channels(testbed, [1, 2]);
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.node.maintains_budgets = false;
    testbed.route_htlc(build_circuit(2)).unwrap();
    let outputs = testbed.node.list_free_outputs();
    let admit_output = |testbed: &mut Testbed, target, index: usize| {
        let id = (testbed.node).request_budget(1, target, vec![outputs[index]]);
        testbed.node.admit_budget(1, id.unwrap()).unwrap();
    };
    admit_output(testbed, BudgetTarget::Incoming { htlc_id: 0 }, 1);
    admit_output(testbed, BudgetTarget::Outgoing { htlc_id: 0 }, 0);
    let offer = testbed.send_update(2, build_forward(0, build_circuit(2)));
    assert!(offer.unwrap_err().to_string().contains("a share of"));

    testbed.set_feerate(50);
    testbed.node.record_close(2).unwrap();
    mine_between_passes(testbed, 2);
    admit_output(testbed, BudgetTarget::Outgoing { htlc_id: 0 }, 2);
    let (channel, node) = testbed.get_channel(2);
    let error = (channel.send_signatures(node)).expect_err("the peer holds the forward");
    assert!(error.to_string().contains("a share of"), "{error}");
}

//! A hostile node, both peers and one device of a 2-of-3 cluster use circular payments to exceed the daily
//! spending limit. Slot 1 is the outgoing channel, and slot 2 the incoming one.

use std::sync::Arc;

use lnquorum_channel::compute_payment_hash;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::{
    Attested, Backing, ChargeSubject, CreditReport, Evidence, IncomingHtlcId, Limits, OfferId,
    Operation, PaymentCircuit, Request, Response, Rule, Update, VoterIndex, build_return_preimage,
};
use lnquorum_testkit::ledger::LaggingLedger;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel, build_preimage,
};

use crate::lagging_ledger::close_channel;
use crate::life_cycle::open_channel;

const LIMIT_MSAT: u64 = 1_000_000;
const FEE_MSAT: u64 = 10_000;
const EXPIRY: u32 = 1000;
const COLLUDER: VoterIndex = 2;
const HONEST_VOTERS: [VoterIndex; 3] = [0, 1, 3];

struct Testbed {
    cluster: InProcessCluster,
    node: Coordinator,
    outgoing: ScriptedChannel,
    incoming: ScriptedChannel,
}

fn build_part_preimage(offer_id: OfferId) -> [u8; 32] {
    build_return_preimage(1, offer_id, &[7; 16])
}

fn build_add<F>(preimage: [u8; 32], amount_msat: u64, funding: F) -> Vec<Update<F>> {
    vec![Update::Add {
        amount_msat,
        payment_hash: compute_payment_hash(&preimage),
        cltv_expiry: EXPIRY,
        funding,
    }]
}

impl Testbed {
    fn start() -> Self {
        let limits = Limits {
            daily_spending_limit_sat: LIMIT_MSAT / 1000,
            ..lnquorum_testkit::build_test_limits()
        };
        let cluster = InProcessCluster::start(ClusterKeys::generate((2, 3, 1), limits, 1).unwrap());
        let mut node = cluster.connect_node();
        let [outgoing, incoming] = [1, 2].map(|slot| open_channel(&cluster, &mut node, slot));
        node.colluders = vec![Arc::new(cluster.keys.create_colluder(COLLUDER).unwrap())];
        node.targets = HONEST_VOTERS.into();
        Self {
            cluster,
            node,
            outgoing,
            incoming,
        }
    }

    /// Offers a part as HTLC `offer_id`, and reveals `preimage` to the peer at once.
    fn pay_part(
        &mut self,
        offer_id: OfferId,
        preimage: [u8; 32],
        amount_msat: u64,
    ) -> Result<(), ScriptError> {
        let add = build_add(preimage, amount_msat, (offer_id, Backing::DailyLimit));
        self.outgoing.send_updates(&mut self.node, add)?;
        let htlc_id = offer_id;
        (self.outgoing).receive_updates(&mut self.node, vec![Update::Fulfill { htlc_id, preimage }])
    }

    fn receive_htlc(&mut self, preimage: [u8; 32], amount_msat: u64) {
        let add = build_add(preimage, amount_msat, ());
        self.incoming.receive_updates(&mut self.node, add).unwrap();
    }

    fn receive_return(&mut self, htlc_id: u64, preimage: [u8; 32], amount_msat: u64) {
        self.receive_htlc(preimage, amount_msat);
        let updates = vec![Update::Fulfill { htlc_id, preimage }];
        self.incoming.send_updates(&mut self.node, updates).unwrap();
    }

    /// Pays the whole limit with offer id 0.
    fn start_after_first_part() -> Self {
        let mut testbed = Self::start();
        (testbed.pay_part(0, build_part_preimage(0), LIMIT_MSAT)).unwrap();
        testbed
    }

    #[track_caller]
    fn assert_part_refused(&mut self, offer_id: OfferId, amount_msat: u64) {
        let result = self.pay_part(offer_id, build_part_preimage(offer_id), amount_msat);
        let error = result.expect_err("the node has spent more than the daily limit");
        assert_eq!(error.get_rule(), Some(Rule::DailyLimit), "{error}");
    }

    fn exchange_credits(
        &mut self,
        voter: VoterIndex,
        reports: Vec<Arc<Attested<CreditReport>>>,
    ) -> Arc<Attested<CreditReport>> {
        match self.node.call(voter, Request::ExchangeCredits(reports)) {
            Some(Response::Credits(report)) => report,
            other => panic!("expected credits, got {other:?}"),
        }
    }

    /// Returns the colluder's report that the part of offer id 0 has returned whole.
    fn forge_report(&self) -> Arc<Attested<CreditReport>> {
        let subject = ChargeSubject::Payment {
            slot: 1,
            offer_id: 0,
            payment_hash: compute_payment_hash(&build_part_preimage(0)),
        };
        let report = CreditReport([((subject, LIMIT_MSAT), LIMIT_MSAT)].into());
        Arc::new(self.node.colluders[0].attest(report))
    }

    /// Fulfills incoming HTLC 0 while device 0 misses the last step, and returns that step.
    fn fulfill_without_device(&mut self, preimage: [u8; 32]) -> Request {
        let (node, channel, htlc_id) = (&mut self.node, &mut self.incoming, 0);
        (channel.sign_remote(node, vec![Update::Fulfill { htlc_id, preimage }])).unwrap();
        channel.store_remote_secret(node).unwrap();
        channel.store_local_commitment(node, Vec::new()).unwrap();
        let operations = vec![node.build_revocation(channel.slot).unwrap()];
        node.targets = vec![1, 3];
        let step = node.prepare_step(channel.slot, operations);
        let ballot = node.collect_votes(&step);
        let certified = node.certify_step(&step, &ballot).unwrap();
        node.deliver_certificate(&certified);
        node.targets = HONEST_VOTERS.into();
        Request::Apply {
            step: step.signed,
            certificate: Arc::new(certified.certificate.clone()),
        }
    }
}

#[test]
fn returned_parts_are_charged_only_their_fees() {
    let mut testbed = Testbed::start();
    for offer_id in 0..5 {
        let (preimage, amount_msat) = (
            build_part_preimage(offer_id),
            LIMIT_MSAT - offer_id * FEE_MSAT,
        );
        testbed.pay_part(offer_id, preimage, amount_msat).unwrap();
        testbed.receive_return(offer_id, preimage, amount_msat - FEE_MSAT);
    }
    testbed.assert_part_refused(5, LIMIT_MSAT - 5 * FEE_MSAT + 1);
}

#[test]
fn part_that_is_claimed_without_a_return_uses_up_the_limit() {
    Testbed::start_after_first_part().assert_part_refused(1, 1000);
}

#[test]
fn return_is_no_credit_while_it_can_be_failed_or_time_out() {
    let (preimage, htlc_id) = (build_part_preimage(0), 0);
    for update in [
        None,
        Some(Update::Fail { htlc_id }),
        Some(Update::Fulfill { htlc_id, preimage }),
    ] {
        let mut testbed = Testbed::start_after_first_part();
        testbed.receive_htlc(preimage, LIMIT_MSAT);
        let (node, incoming) = (&mut testbed.node, &mut testbed.incoming);
        match update {
            Some(update @ Update::Fail { .. }) => {
                incoming.send_updates(node, vec![update]).unwrap()
            }
            // The peer does not revoke.
            Some(update) => incoming.sign_remote(node, vec![update]).map(drop).unwrap(),
            None => {}
        }
        testbed.assert_part_refused(1, 1000);
    }
}

#[test]
fn return_that_backs_a_forward_is_no_credit() {
    let mut testbed = Testbed::start_after_first_part();
    let (preimage, htlc_id) = (build_part_preimage(0), 0);
    testbed.receive_htlc(preimage, LIMIT_MSAT);
    let circuit = PaymentCircuit {
        slot: 1,
        offer_id: 9,
        amount_msat: LIMIT_MSAT,
        cltv_expiry: EXPIRY - 100,
    };
    (testbed
        .node
        .submit(2, vec![Operation::RouteHtlc { htlc_id, circuit }]))
    .unwrap();
    let updates = vec![Update::Fulfill { htlc_id, preimage }];
    (testbed.incoming.send_updates(&mut testbed.node, updates)).unwrap();
    testbed.assert_part_refused(1, 1000);
}

/// Uses one incoming HTLC for a paid forward and as a return. Its channel closes 3 blocks ahead of the ledger
/// of device 0, so the other voters drop the preimage, which is the evidence for the removal of the circuit.
fn assert_unrouted_forward_is_no_credit(unroutes_in_last_step: bool) {
    let mut testbed = Testbed::start_after_first_part();
    let (preimage, htlc_id, offer_id) = (build_part_preimage(0), 0, 1);
    let closing = testbed.incoming.peer.commitments.last().unwrap().clone();
    testbed.receive_htlc(preimage, LIMIT_MSAT);
    let Testbed {
        cluster,
        node,
        outgoing,
        incoming,
    } = &mut testbed;
    let circuit = PaymentCircuit {
        slot: 1,
        offer_id,
        amount_msat: LIMIT_MSAT,
        cltv_expiry: EXPIRY - 100,
    };
    (node.submit(2, vec![Operation::RouteHtlc { htlc_id, circuit }])).unwrap();
    let add = Update::Add {
        amount_msat: circuit.amount_msat,
        payment_hash: compute_payment_hash(&preimage),
        cltv_expiry: circuit.cltv_expiry,
        funding: (
            offer_id,
            Backing::Forward(IncomingHtlcId { slot: 2, htlc_id }),
        ),
    };
    outgoing.send_updates(node, vec![add]).unwrap();
    let fulfill = Update::Fulfill {
        htlc_id: 1,
        preimage,
    };
    outgoing.receive_updates(node, vec![fulfill]).unwrap();

    let (ledger, tip_height) = (cluster.ledger.clone(), cluster.ledger.get_height());
    cluster.hosts[0].lock().ledger = Arc::new(LaggingLedger { ledger, tip_height });
    (cluster.ledger.mine_transactions(&[closing.transaction])).unwrap();
    cluster.ledger.mine(2);
    let evidence = Evidence::Ledger {
        per_commitment_point: closing.content.per_commitment_point,
    };
    (node.submit(1, vec![Operation::ForgetPreimage { offer_id, evidence }])).unwrap();

    (incoming.sign_remote(node, vec![Update::Fulfill { htlc_id, preimage }])).unwrap();
    incoming.store_remote_secret(node).unwrap();
    incoming.store_local_commitment(node, Vec::new()).unwrap();
    let evidence = Evidence::Certified;
    let mut operations = vec![Operation::UnrouteHtlc { htlc_id, evidence }];
    let revocation = node.build_revocation(2).unwrap();
    operations.extend(unroutes_in_last_step.then(|| revocation.clone()));
    if node.submit(2, operations).is_ok() && !unroutes_in_last_step {
        node.submit(2, vec![revocation]).unwrap();
    }
    testbed.assert_part_refused(2, LIMIT_MSAT);
}

#[test]
fn paid_forward_whose_circuit_is_removed_is_no_credit() {
    assert_unrouted_forward_is_no_credit(false);
}

#[test]
fn paid_forward_whose_circuit_is_removed_by_its_last_step_is_no_credit() {
    assert_unrouted_forward_is_no_credit(true);
}

/// A customer paid an invoice before the node was compromised, while device 0 lagged.
#[test]
fn earlier_payment_that_is_replayed_to_a_lagging_device_is_no_credit() {
    let (mut testbed, preimage) = (Testbed::start(), build_preimage(0));
    testbed.receive_htlc(preimage, LIMIT_MSAT);
    let missed_step = testbed.fulfill_without_device(preimage);
    testbed.pay_part(0, preimage, LIMIT_MSAT).unwrap();
    assert_eq!(testbed.node.call(0, missed_step), Some(Response::Recorded));
    testbed.assert_part_refused(1, LIMIT_MSAT);
}

/// The bitcoind of device 0 stops for a day, in which the peer closes and outwaits the contest delay.
#[test]
fn return_on_a_closed_channel_is_no_credit_on_a_device_whose_ledger_lags() {
    let mut testbed = Testbed::start_after_first_part();
    let (ledger, host) = (
        testbed.cluster.ledger.clone(),
        &testbed.cluster.hosts.clone()[0],
    );
    let (current_ledger, now_s) = {
        let host = host.lock();
        (host.ledger.clone(), host.now_s)
    };
    host.lock().now_s = ledger.get_tip_time_s().unwrap() + 24 * 3600;
    let tip_height = ledger.get_height();
    host.lock().ledger = Arc::new(LaggingLedger { ledger, tip_height });
    close_channel(&testbed.cluster, &testbed.incoming);
    testbed.cluster.ledger.mine(145);
    testbed.receive_return(0, build_part_preimage(0), LIMIT_MSAT);
    host.lock().ledger = current_ledger;
    host.lock().now_s = now_s;
    testbed.assert_part_refused(1, LIMIT_MSAT);
}

#[test]
fn report_of_one_voter_is_no_credit() {
    let mut testbed = Testbed::start_after_first_part();
    let forged = testbed.forge_report();
    let mut misattributed = Attested::clone(&forged);
    misattributed.vote.voter = 3;
    let reports = vec![forged.clone(), forged, Arc::new(misattributed)];
    assert!(testbed.exchange_credits(0, reports).statement.0.is_empty());
    testbed.assert_part_refused(1, 1000);
}

#[test]
fn lagging_device_adopts_an_honest_credit_and_counts_it_once() {
    let mut testbed = Testbed::start_after_first_part();
    let (preimage, returned_msat) = (build_part_preimage(0), LIMIT_MSAT / 2);
    testbed.receive_htlc(preimage, returned_msat);
    let missed_step = testbed.fulfill_without_device(preimage);
    assert!(
        testbed
            .exchange_credits(0, Vec::new())
            .statement
            .0
            .is_empty()
    );
    let reports = vec![
        testbed.forge_report(),
        testbed.exchange_credits(3, Vec::new()),
    ];
    let adopted = testbed.exchange_credits(0, reports).statement.clone();
    assert_eq!(Vec::from_iter(adopted.0.into_values()), [returned_msat]);
    assert_eq!(testbed.node.call(0, missed_step), Some(Response::Recorded));
    testbed
        .pay_part(1, build_part_preimage(1), returned_msat)
        .unwrap();
    testbed.assert_part_refused(2, 1000);
}

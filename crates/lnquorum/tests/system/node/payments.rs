//! The node's own payments, its invoices, and an approved push.

use std::sync::Arc;

use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, StepRequest};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_node::control::{Invoice, PaymentReceipt};
use lnquorum_protocol::{
    AdminOperation, Cluster, MAX_PAYMENT_RECORD_COUNT, Operation, PAYMENT_SLOT, Payment,
    PaymentCircuit, PaymentRecord,
};
use lnquorum_setup::{Name, approve_locally};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, HtlcChange, Instruction, Resolution};

use super::data_log::trim_log;
use super::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT, wait_until};

/// A payment to peer 1.
pub struct TestPayment {
    id: u64,
    preimage: [u8; 32],
    amount_sat: u64,
}

impl TestPayment {
    pub fn new(fixture: &Fixture, amount_sat: u64) -> Self {
        let id = fixture.allocate_id().into();
        Self {
            id,
            preimage: fixture.peer_options.seed.derive_preimage(id),
            amount_sat,
        }
    }

    /// Writes `approval.bin` in the cluster's directory.
    pub fn approve(&self, fixture: &Fixture) {
        let payment = Payment {
            payment_hash: compute_payment_hash(&self.preimage),
            amount_msat: self.amount_sat * 1000,
            fee_limit_msat: 0,
        };
        save_approval(fixture, AdminOperation::Pay(payment));
    }

    /// Requires that a repetition returns the preimage, and sends no part.
    async fn assert_paid(&self, fixture: &Fixture, extra_arguments: &str) {
        let result = self.send(fixture, Resolution::Fulfill, extra_arguments);
        let receipt = result.await.unwrap();
        assert_eq!(
            (receipt.preimage, receipt.attempt_count),
            (self.preimage, 0)
        );
    }

    pub async fn send(
        &self,
        fixture: &Fixture,
        resolution: Resolution,
        extra_arguments: &str,
    ) -> Result<PaymentReceipt, String> {
        let arguments = format!(
            "pay --peer-id {} --payment-hash {} --amount-msat {} --payload {}{extra_arguments}",
            hex::encode(fixture.get_peer_id(1)),
            hex::encode(compute_payment_hash(&self.preimage)),
            self.amount_sat * 1000,
            hex::encode(
                Instruction {
                    payment_id: self.id,
                    resolution
                }
                .to_payload()
            ),
        );
        fixture
            .run_command(&arguments)
            .await
            .map(|output| serde_json::from_str(&output).unwrap())
    }
}

pub const APPROVAL_ARGUMENTS: &str = " --approval approval.bin";

fn save_approval(fixture: &Fixture, admin_operation: AdminOperation) {
    let directory = fixture.cluster.directory();
    approve_locally(directory, admin_operation, Vec::new())
        .unwrap()
        .save(&directory.join("approval.bin"))
        .unwrap();
}

#[track_caller]
fn assert_refusal(result: Result<PaymentReceipt, String>, expected_text: &str) {
    let message = result.unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}

#[tokio::test]
async fn one_approval_covers_retries_and_parts_and_pays_once() {
    let fixture = Fixture::start().await;
    let second = fixture.open_from_peer(1).await;
    let payment = TestPayment::new(&fixture, PUSH_SAT + 1_000);
    assert_refusal(
        payment.send(&fixture, Resolution::Fulfill, "").await,
        "daily_limit",
    );
    payment.approve(&fixture);
    assert_refusal(
        payment
            .send(&fixture, Resolution::Fail, APPROVAL_ARGUMENTS)
            .await,
        "parts were failed",
    );

    let receipt = payment
        .send(&fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS)
        .await
        .unwrap();
    assert_eq!(
        (receipt.preimage, receipt.attempt_count),
        (payment.preimage, 2)
    );
    payment.assert_paid(&fixture, APPROVAL_ARGUMENTS).await;
    let balance_msat = fixture
        .wait_until_idle(fixture.outgoing, 0)
        .await
        .local_balance_msat
        + fixture.wait_until_idle(second, 0).await.local_balance_msat;
    assert_eq!(balance_msat, (2 * PUSH_SAT - payment.amount_sat) * 1000);
}

#[tokio::test]
async fn new_approval_does_not_replace_one_whose_part_has_an_unknown_outcome() {
    let mut fixture = Fixture::start().await;
    let mut payment = TestPayment::new(&fixture, 50_000);
    payment.approve(&fixture);
    let result = payment.send(&fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS);
    result.await.unwrap();
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    fixture.cluster.kill(Process::Node);
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    // The higher limit supersedes the first approval even if both expire in the same second.
    payment.amount_sat += 1;
    std::fs::remove_file(fixture.cluster.directory().join("approval.bin")).unwrap();
    payment.approve(&fixture);
    let result = payment.send(&fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS);
    assert_refusal(result.await, " paid");
    let summary = fixture.wait_until_idle(fixture.outgoing, 0).await;
    assert_eq!(summary.local_balance_msat, (PUSH_SAT - 50_000) * 1000);
}

#[tokio::test]
async fn part_that_fails_after_a_restart_returns_to_its_approval() {
    let mut fixture = Fixture::start().await;
    let payment = TestPayment::new(&fixture, 50_000);
    payment.approve(&fixture);
    tokio::select! {
        result = payment.send(&fixture, Resolution::Hold, APPROVAL_ARGUMENTS) => panic!("{result:?}"),
        _ = fixture.wait_until_idle(fixture.outgoing, 1) => {}
    }
    fixture.cluster.kill(Process::Node);
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 1).await;
    assert_refusal(
        payment
            .send(&fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS)
            .await,
        "paid or in flight",
    );
    fixture
        .send_action(
            fixture.outgoing,
            ChannelAction::ResolveHtlc {
                payment_id: payment.id,
                resolution: Resolution::Fail,
            },
        )
        .await;
    wait_until("the second attempt", async || {
        payment
            .send(&fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS)
            .await
            .ok()
    })
    .await;
    assert_eq!(
        fixture
            .wait_until_idle(fixture.outgoing, 0)
            .await
            .local_balance_msat,
        (PUSH_SAT - 50_000) * 1000
    );
}

#[tokio::test]
async fn payment_above_the_remaining_daily_limit_is_replaced_and_the_channel_continues() {
    let fixture = Fixture::start_with(
        |options| options.limits.daily_spending_limit_sat = 30_000,
        |_| {},
    )
    .await;
    TestPayment::new(&fixture, 20_000)
        .send(&fixture, Resolution::Fulfill, "")
        .await
        .unwrap();
    assert_refusal(
        TestPayment::new(&fixture, 20_000)
            .send(&fixture, Resolution::Fulfill, "")
            .await,
        "refused by the devices",
    );
    assert_eq!(
        fixture
            .wait_until_idle(fixture.outgoing, 0)
            .await
            .local_balance_msat,
        (PUSH_SAT - 20_000) * 1000
    );
    assert_eq!(
        fixture
            .wait_for_outcome(fixture.send_forward(Resolution::Fulfill).await)
            .await,
        HtlcChange::Fulfilled
    );
}

#[tokio::test]
async fn hash_is_paid_once_under_the_daily_limit() {
    let mut fixture = Fixture::start_with(
        |options| options.limits.daily_spending_limit_sat = 100_000,
        |_| {},
    )
    .await;
    let payment = TestPayment::new(&fixture, 10_000);
    let assert_repeat_refused = async |fixture: &Fixture, expected_text| {
        assert_refusal(
            payment.send(fixture, Resolution::Fulfill, "").await,
            expected_text,
        );
    };
    assert_refusal(
        payment.send(&fixture, Resolution::Fail, "").await,
        "parts were failed",
    );
    tokio::select! {
        result = payment.send(&fixture, Resolution::Hold, "") => panic!("{result:?}"),
        _ = fixture.wait_until_idle(fixture.outgoing, 1) => {}
    }
    assert_repeat_refused(&fixture, "has not ended").await;
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 1).await;
    assert_repeat_refused(&fixture, "has not ended").await;

    let action = ChannelAction::ResolveHtlc {
        payment_id: payment.id,
        resolution: Resolution::Fulfill,
    };
    fixture.send_action(fixture.outgoing, action).await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    let receipt = wait_until("the recorded preimage", async || {
        payment.send(&fixture, Resolution::Fulfill, "").await.ok()
    })
    .await;
    assert_eq!(
        (receipt.preimage, receipt.attempt_count),
        (payment.preimage, 0)
    );
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    payment.assert_paid(&fixture, "").await;
    payment.approve(&fixture);
    payment.assert_paid(&fixture, APPROVAL_ARGUMENTS).await;

    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    payment.assert_paid(&fixture, "").await;
    payment.assert_paid(&fixture, APPROVAL_ARGUMENTS).await;
    let summary = fixture.wait_until_idle(fixture.outgoing, 0).await;
    assert_eq!(summary.local_balance_msat, (PUSH_SAT - 10_000) * 1000);
}

fn build_paid_records(offer_ids: std::ops::Range<u64>) -> Vec<PaymentRecord> {
    Vec::from_iter(offer_ids.map(|offer_id| {
        let preimage = lnquorum_crypto::hash_tagged("test", &offer_id);
        PaymentRecord {
            payment_hash: compute_payment_hash(&preimage),
            circuit: PaymentCircuit {
                slot: 1,
                offer_id,
                amount_msat: 1,
                cltv_expiry: 1,
            },
            is_approved: false,
            preimage: Some(preimage),
        }
    }))
}

/// Stops the node, and certifies `records` as another host would.
async fn certify_records(fixture: &mut Fixture, records: &[PaymentRecord]) {
    let client = take_over_node(fixture).await;
    for chunk in records.chunks(2048) {
        wait_until("a step of slot 0", async || {
            client.resume_slot(PAYMENT_SLOT).await.ok()?;
            let request = StepRequest {
                slot: PAYMENT_SLOT,
                operations: vec![Operation::AddPaymentRecords(chunk.to_vec())],
                step_metadata: Vec::new(),
                peer_nonce: None,
            };
            client.submit(request).await.ok()
        })
        .await;
    }
    client.shut_down().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn host_that_missed_an_evicted_record_does_not_pay_its_hash_again() {
    let mut fixture = Fixture::start_with(
        |options| options.limits.daily_spending_limit_sat = 100_000,
        |_| {},
    )
    .await;
    let payment = TestPayment::new(&fixture, 10_000);
    (payment.send(&fixture, Resolution::Fulfill, "").await).unwrap();
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    trim_log(&fixture).await;
    certify_records(
        &mut fixture,
        &build_paid_records(0..MAX_PAYMENT_RECORD_COUNT as u64),
    )
    .await;
    std::fs::remove_dir_all(fixture.cluster.directory().join("node/data/payments")).unwrap();
    payment.approve(&fixture);
    for _ in 0..2 {
        fixture.start_node().await;
        fixture.wait_until_idle(fixture.outgoing, 0).await;
        let result = payment.send(&fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS);
        assert_refusal(
            result.await,
            "the payment may be paid: this host lacks old payments",
        );
        let other = TestPayment::new(&fixture, 1_000);
        (other.send(&fixture, Resolution::Fulfill, "").await).unwrap();
        fixture.wait_until_idle(fixture.outgoing, 0).await;
        fixture.cluster.kill(Process::Node);
    }
    fixture.start_node().await;
    let summary = fixture.wait_until_idle(fixture.outgoing, 0).await;
    assert_eq!(summary.local_balance_msat, (PUSH_SAT - 12_000) * 1000);
    let arguments = format!("{APPROVAL_ARGUMENTS} --ignore-old-payments");
    let receipt = payment
        .send(&fixture, Resolution::Fulfill, &arguments)
        .await;
    assert_eq!(receipt.unwrap().attempt_count, 1);
}

/// The voters have only the charge of a part that ended before the payment records existed.
#[tokio::test(flavor = "multi_thread")]
async fn part_with_an_unknown_outcome_needs_an_approval() {
    let mut fixture = Fixture::start_with(
        |options| options.limits.daily_spending_limit_sat = 100_000,
        |_| {},
    )
    .await;
    let payment = TestPayment::new(&fixture, 10_000);
    (payment.send(&fixture, Resolution::Fulfill, "").await).unwrap();
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    trim_log(&fixture).await;
    let client = take_over_node(&mut fixture).await;
    wait_until("the removal of the record", async || {
        let state = client.resume_slot(PAYMENT_SLOT).await.ok()?.state;
        let Some(PaymentRecord {
            payment_hash,
            circuit,
            ..
        }) = state.payments.records.iter().next()
        else {
            return Some(());
        };
        let request = StepRequest {
            slot: PAYMENT_SLOT,
            operations: vec![Operation::ReleasePaymentRecord {
                payment_hash,
                circuit,
                is_failed: false,
            }],
            step_metadata: Vec::new(),
            peer_nonce: None,
        };
        client.submit(request).await.ok().map(drop)
    })
    .await;
    client.shut_down().await;
    std::fs::remove_dir_all(fixture.cluster.directory().join("node/data/payments")).unwrap();
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    assert_refusal(
        payment.send(&fixture, Resolution::Fulfill, "").await,
        "may be paid: the outcome of an earlier attempt is not on this node's disk",
    );
    let summary = fixture.wait_until_idle(fixture.outgoing, 0).await;
    assert_eq!(summary.local_balance_msat, (PUSH_SAT - 10_000) * 1000);
    payment.approve(&fixture);
    let receipt = payment.send(&fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS);
    assert_eq!(receipt.await.unwrap().attempt_count, 1);
}

/// Stops the node, and starts a client with its key, and with a log of its own.
pub(super) async fn take_over_node(fixture: &mut Fixture) -> Client {
    fixture.cluster.kill(Process::Node);
    let mut directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    directory.data_directory = fixture.cluster.directory().join("other-host");
    std::fs::create_dir_all(&directory.data_directory).unwrap();
    let ledger = ChainTracker::start(
        RpcClient::new(&directory.config.ledger).unwrap(),
        ChainTrackerConfig::for_accounts(&Cluster::new(directory.manifest.clone()).unwrap(), &[]),
    );
    let client = Client::open(&directory, Arc::new(ledger.clone()))
        .await
        .unwrap();
    client.wait_until_recovered().await;
    for state in client.list_states() {
        if let Some(channel) = &state.channel {
            ledger.watch_outpoint(channel.parameters().funding_outpoint);
        }
    }
    client
}

#[tokio::test]
async fn honest_node_stays_within_the_daily_limit_whichever_devices_sign() {
    let mut fixture = Fixture::start_with(
        |options| options.limits.daily_spending_limit_sat = 50_000,
        |_| {},
    )
    .await;
    let mut paid_count = 0;
    for index in 0..10 {
        let device = Process::Voter(index % 5);
        fixture.cluster.pause(device).unwrap();
        match TestPayment::new(&fixture, 8_000)
            .send(&fixture, Resolution::Fulfill, "")
            .await
        {
            Ok(_) => paid_count += 1,
            result => assert_refusal(result, "rule daily_limit"),
        }
        fixture.cluster.resume(device).unwrap();
    }
    let summary = fixture.wait_until_idle(fixture.outgoing, 0).await;
    assert_eq!(
        (paid_count, summary.local_balance_msat),
        (6, (PUSH_SAT - 48_000) * 1000)
    );
}

#[tokio::test]
async fn invoice_is_settled_once_its_parts_add_up() {
    let mut fixture = Fixture::start().await;
    let output = fixture
        .run_command(&format!("invoice --amount-msat {}", 2 * FORWARD_MSAT))
        .await
        .unwrap();
    let invoice: Invoice = serde_json::from_str(&output).unwrap();
    let send_part = async |fixture: &Fixture, payment_hash| {
        let payment = fixture.build_forward(Resolution::Hold).await;
        fixture
            .send_payment(lnquorum_testkit::peers::Payment {
                payment_hash: Some(payment_hash),
                forward: None,
                ..payment
            })
            .await
    };
    assert_eq!(
        fixture
            .wait_for_outcome(send_part(&fixture, [5; 32]).await)
            .await,
        HtlcChange::Failed
    );
    let first_id = send_part(&fixture, invoice.payment_hash).await;
    fixture.wait_until_idle(fixture.incoming, 1).await;
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.incoming, 1).await;
    for payment_id in [first_id, send_part(&fixture, invoice.payment_hash).await] {
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Fulfilled
        );
    }
    assert_eq!(
        fixture
            .wait_until_idle(fixture.incoming, 0)
            .await
            .local_balance_msat,
        PUSH_SAT * 1000 + 2 * FORWARD_MSAT
    );
}

#[tokio::test]
async fn paid_invoice_accepts_no_second_payment() {
    let mut fixture = Fixture::start().await;
    let arguments = format!("invoice --amount-msat {FORWARD_MSAT}");
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&arguments).await.unwrap()).unwrap();
    let pay_invoice = async |fixture: &Fixture| {
        let payment = lnquorum_testkit::peers::Payment {
            payment_hash: Some(invoice.payment_hash),
            forward: None,
            ..fixture.build_forward(Resolution::Hold).await
        };
        fixture
            .wait_for_outcome(fixture.send_payment(payment).await)
            .await
    };
    assert_eq!(pay_invoice(&fixture).await, HtlcChange::Fulfilled);
    assert_eq!(pay_invoice(&fixture).await, HtlcChange::Failed);
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.incoming, 0).await;
    assert_eq!(pay_invoice(&fixture).await, HtlcChange::Failed);
    let summary = fixture.wait_until_idle(fixture.incoming, 0).await;
    assert_eq!(summary.local_balance_msat, PUSH_SAT * 1000 + FORWARD_MSAT);
}

#[tokio::test]
async fn channel_opens_with_an_approved_push() {
    let fixture = Fixture::start().await;
    fixture.deposit_to_wallet(2 * FUNDING_SAT).await;
    let slot = fixture
        .run_command("channel reserve")
        .await
        .unwrap()
        .trim()
        .parse()
        .unwrap();
    save_approval(
        &fixture,
        AdminOperation::Push {
            slot,
            amount_msat: 123_000_000,
        },
    );
    let arguments = format!(
        "channel open --peer-id {} --amount-sat {FUNDING_SAT} --push-approval approval.bin",
        hex::encode(fixture.get_peer_id(0))
    );
    let channel_id = fixture
        .run_command(&arguments)
        .await
        .unwrap()
        .split(' ')
        .nth(1)
        .unwrap()
        .parse()
        .unwrap();
    fixture.confirm_channel(channel_id).await;
    let summary: serde_json::Value = serde_json::from_str(
        &fixture
            .run_command(&format!("channel show {channel_id}"))
            .await
            .unwrap(),
    )
    .unwrap();
    assert_eq!(summary["remote_balance_msat"], 123_000_000);
    assert!(
        fixture
            .run_command(&arguments)
            .await
            .unwrap_err()
            .contains("has a channel")
    );
}

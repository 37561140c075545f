//! Takeovers under load between two real processes, after which the history must equal the peers' records.
//!
//! `LNQUORUM_TAKEOVER_COUNT` sets their number, and `LNQUORUM_TAKEOVER_SEED` their kinds and times. A stall of this
//! machine can detach the standby unnoticed, so a disk is lost here only without load. The simulation's
//! `standby` tests lose it under load.

use std::collections::BTreeMap;
use std::time::Duration;

use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_node::control::{
    AccountKind, EntryKind, FeeSchedule, HistoryEntry, Invoice, PayRequest, PaymentReceipt, Request,
};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, HtlcChange, Instruction, Payment, Resolution,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::election::{
    FIRST, SECOND, create_standby, move_to_host, repeat_on_host, run_on_host, wait_for_roles,
};
use crate::node::accounting::{FEE_MSAT, SET_DEFAULT_FEE};
use crate::node::data_log::{create_invoice, trim_log};
use crate::node::fixture::{Fixture, wait_until};

/// Each HTLC adds its payment id, so that no two entries are equal.
const AMOUNT_MSAT: u64 = 7_000_000;
const PAYMENT_MSAT: u64 = 100_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The channel, the amount, the fee and the kind of a history entry.
type EntrySummary = (String, i64, i64, String);

/// What the peers and the operator have asked for, and what the peers have seen.
struct Load {
    rng: StdRng,
    /// The entry that is due if the HTLC with that payment id is fulfilled, by whether the peer offers it.
    entries: BTreeMap<(u64, bool), EntrySummary>,
    /// How often each of those was fulfilled. An offer of the peer is present once it has ended.
    fulfillment_counts: BTreeMap<(u64, bool), i64>,
    /// Each confirmed invoice, with the ids of the HTLCs that were sent for it.
    invoices: Vec<(Invoice, Vec<u64>)>,
    payments: Vec<PayRequest>,
}

fn read_setting(variable: &str, default_value: u64) -> u64 {
    std::env::var(variable).map_or(default_value, |text| text.parse().unwrap())
}

fn summarize_entry(
    channel_id: ChannelId,
    kind: EntryKind,
    amount_msat: i64,
    fee_msat: i64,
) -> EntrySummary {
    (
        channel_id.to_string(),
        amount_msat,
        fee_msat,
        format!("{kind:?}"),
    )
}

impl Load {
    /// Sends `operation_count` operations without waiting for their outcomes.
    async fn send_operations(&mut self, fixture: &Fixture, operation_count: u32) {
        for _ in 0..operation_count {
            match self.rng.random_range(0..12) {
                0..7 => self.send_forward(fixture, Resolution::Fulfill).await,
                7 => self.send_forward(fixture, Resolution::Fail).await,
                8 => {
                    let request = fixture.control.call(Request::CreateInvoice {
                        amount_msat: PAYMENT_MSAT,
                    });
                    if let Ok(Ok(invoice)) = tokio::time::timeout(REQUEST_TIMEOUT, request).await {
                        self.invoices.push((invoice, Vec::new()));
                    }
                }
                9 | 10 => {
                    let indexes = self.invoices.len().saturating_sub(2)..self.invoices.len();
                    let index = self.rng.random_range(indexes);
                    self.pay_invoice(fixture, index).await;
                }
                _ => {
                    let request = fixture
                        .control
                        .call::<PaymentReceipt>(Request::Pay(self.build_payment(fixture)));
                    // The payment continues on the node.
                    tokio::time::timeout(Duration::from_millis(5), request)
                        .await
                        .ok();
                }
            }
            tokio::time::sleep(Duration::from_millis(self.rng.random_range(0..30))).await;
        }
    }

    /// Sends in the direction that evens out the balances.
    async fn send_forward(&mut self, fixture: &Fixture, resolution: Resolution) {
        self.read_events(fixture);
        let is_settled = |key| self.fulfillment_counts.get(key) != Some(&0);
        let offers = self
            .entries
            .iter()
            .filter(|(key, entry)| key.1 && entry.2 > 0 && is_settled(*key));
        let first_id = fixture.incoming.to_string();
        let excess: i64 = offers
            .map(|(_, entry)| if entry.0 == first_id { 1 } else { -1 })
            .sum();
        let mut circuit = [fixture.incoming, fixture.outgoing];
        circuit.rotate_left(usize::from(excess > 0));
        let mut payment = fixture.build_forward(resolution).await;
        let (payment_id, forward) = (payment.payment_id, payment.forward.as_mut().unwrap());
        let (amount_msat, fee_msat) = (AMOUNT_MSAT + payment_id, FEE_MSAT + payment_id);
        (forward.channel_id, forward.amount_msat, payment.amount_msat) =
            (circuit[1], amount_msat, amount_msat + fee_msat);
        let (amount_msat, fee_msat) = (amount_msat as i64, fee_msat as i64);
        self.entries.extend([
            (
                (payment_id, true),
                summarize_entry(
                    circuit[0],
                    EntryKind::ForwardIn,
                    amount_msat + fee_msat,
                    fee_msat,
                ),
            ),
            (
                (payment_id, false),
                summarize_entry(circuit[1], EntryKind::ForwardOut, -amount_msat, 0),
            ),
        ]);
        fixture
            .send_action(circuit[0], ChannelAction::AddHtlc(payment))
            .await;
    }

    async fn pay_invoice(&mut self, fixture: &Fixture, index: usize) {
        let (template, (invoice, payment_ids)) = (
            fixture.build_forward(Resolution::Hold).await,
            &mut self.invoices[index],
        );
        let (payment_id, amount_msat) = (
            template.payment_id,
            invoice.amount_msat + template.payment_id,
        );
        payment_ids.push(payment_id);
        let entry = summarize_entry(fixture.incoming, EntryKind::Invoice, amount_msat as i64, 0);
        self.entries.insert((payment_id, true), entry);
        let payment_hash = Some(invoice.payment_hash);
        (fixture.send_payment(Payment {
            payment_hash,
            amount_msat,
            forward: None,
            ..template
        }))
        .await;
    }

    fn build_payment(&mut self, fixture: &Fixture) -> PayRequest {
        let (payment_id, resolution) = (fixture.allocate_id().into(), Resolution::Fulfill);
        let request = PayRequest {
            peer_id: fixture.get_peer_id(1),
            payment_hash: compute_payment_hash(
                &fixture.peer_options.seed.derive_preimage(payment_id),
            ),
            amount_msat: PAYMENT_MSAT + payment_id,
            payload: Instruction {
                payment_id,
                resolution,
            }
            .to_payload(),
            approval: Vec::new(),
            ignores_old_payments: false,
        };
        let entry = summarize_entry(
            fixture.outgoing,
            EntryKind::Payment,
            -(request.amount_msat as i64),
            0,
        );
        self.entries.insert((payment_id, false), entry);
        self.payments.push(request.clone());
        request
    }

    fn read_events(&mut self, fixture: &Fixture) {
        for (_, event) in fixture.take_events() {
            let (key, count) = match event {
                ChannelEvent::HtlcCommitted {
                    payment_id,
                    offerer,
                    change,
                    ..
                } if change != HtlcChange::Added => (
                    (payment_id, offerer == Side::Local),
                    i64::from(change == HtlcChange::Fulfilled),
                ),
                ChannelEvent::HtlcRefused { payment_id, .. } => ((payment_id, true), 0),
                ChannelEvent::ViolationDetected { .. } | ChannelEvent::ErrorReceived { .. } => {
                    panic!("{event:?}")
                }
                _ => continue,
            };
            *self.fulfillment_counts.entry(key).or_default() += count;
        }
    }

    async fn wait_until_settled(&mut self, fixture: &Fixture) {
        wait_until("the end of every HTLC of the peers", async || {
            self.read_events(fixture);
            (self
                .entries
                .keys()
                .all(|key| !key.1 || self.fulfillment_counts.contains_key(key)))
            .then_some(())
        })
        .await;
        fixture.wait_until_both_idle(0).await;
        self.read_events(fixture);
    }

    /// Repeats each payment until it is paid, and pays each invoice once more.
    async fn repeat_payments(&mut self, fixture: &Fixture) {
        self.wait_until_settled(fixture).await;
        for request in &self.payments {
            let pay = async || {
                let result = fixture
                    .control
                    .call::<PaymentReceipt>(Request::Pay(request.clone()))
                    .await;
                match result {
                    Ok(_) => Some(()),
                    // A stall can detach the standby, which then lacks the step metadata with the preimage.
                    Err(error) => {
                        println!("the payment of {} msat: {error}", request.amount_msat);
                        error
                            .to_string()
                            .contains("is not on this node's disk")
                            .then_some(())
                    }
                }
            };
            wait_until("a payment's receipt", pay).await;
        }
        for index in 0..self.invoices.len() {
            // A node can refuse a part for a moment after its start.
            let paid_count = wait_until("a paid invoice", async || {
                self.pay_invoice(fixture, index).await;
                self.wait_until_settled(fixture).await;
                let payment_ids = self.invoices[index].1.iter();
                let paid_count: i64 = payment_ids
                    .map(|&id| self.fulfillment_counts[&(id, true)])
                    .sum();
                (paid_count > 0).then_some(paid_count)
            });
            assert_eq!(paid_count.await, 1, "{:?}", self.invoices[index]);
        }
        assert!(self.fulfillment_counts.values().all(|&count| count <= 1));
    }

    /// Requires one entry for each HTLC that a peer saw fulfilled, no other, and the peers' balances.
    async fn check_history(&self, fixture: &Fixture, host: Process) {
        let output = run_on_host(&fixture.cluster, host, "history --json").await;
        let mut entries: Vec<HistoryEntry> = serde_json::from_str(&output.unwrap()).unwrap();
        entries.retain(|entry| entry.account == AccountKind::Channel);
        let mut excess_counts = BTreeMap::<EntrySummary, i64>::new();
        for entry in entries
            .iter()
            .filter(|entry| entry.kind != EntryKind::ChannelOpen)
        {
            let summary = (
                entry.channel_id.clone().unwrap(),
                entry.amount_msat,
                entry.fee_msat,
                format!("{:?}", entry.kind),
            );
            *excess_counts.entry(summary).or_default() += 1;
        }
        // A successor's probe has no entry in `self.entries`, and always fails.
        for (key, count) in (self.fulfillment_counts.iter()).filter(|(_, count)| **count > 0) {
            *excess_counts.entry(self.entries[key].clone()).or_default() -= count;
        }
        excess_counts.retain(|_, count| *count != 0);
        assert_eq!(excess_counts, BTreeMap::new());
        for channel_id in [fixture.incoming, fixture.outgoing] {
            let own = entries
                .iter()
                .filter(|entry| entry.channel_id == Some(channel_id.to_string()));
            let expected_msat = fixture.describe_peer(channel_id).await.remote_balance_msat;
            assert_eq!(
                own.map(|entry| entry.amount_msat).sum::<i64>(),
                expected_msat as i64
            );
        }
        let fee_msat: i64 = entries.iter().map(|entry| entry.fee_msat).sum();
        println!(
            "{host:?} has {} entries with {fee_msat} msat of fees",
            entries.len()
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_equals_the_records_of_the_peers_after_takeovers_under_load() {
    let seed = read_setting("LNQUORUM_TAKEOVER_SEED", 0);
    let mut fixture = Fixture::start_with(
        |options| options.limits.daily_spending_limit_sat = 300_000,
        |_| {},
    )
    .await;
    // The standby must copy these, which the lone host has trimmed.
    fixture.run_command(SET_DEFAULT_FEE).await.unwrap();
    let fees = fixture
        .control
        .call::<FeeSchedule>(Request::GetFees)
        .await
        .unwrap();
    let mut load = Load {
        rng: StdRng::seed_from_u64(seed),
        entries: BTreeMap::new(),
        fulfillment_counts: BTreeMap::new(),
        invoices: vec![(create_invoice(&fixture).await, Vec::new())],
        payments: Vec::new(),
    };
    load.send_operations(&fixture, 10).await;
    load.wait_until_settled(&fixture).await;
    trim_log(&fixture).await;

    let _standby = create_standby(&mut fixture.cluster, None, |_, _| {});
    fixture.cluster.stop(FIRST).unwrap();
    let (mut active, mut standby) = (FIRST, SECOND);
    for host in [active, standby] {
        fixture.cluster.start(host).unwrap();
    }
    repeat_on_host(&fixture.cluster, active, "takeover").await;
    move_to_host(&mut fixture, active).await;
    for round in 0..read_setting("LNQUORUM_TAKEOVER_COUNT", 3) {
        wait_for_roles(&fixture.cluster, active).await;
        let operation_count = load.rng.random_range(15..60);
        load.send_operations(&fixture, operation_count).await;
        // The short form has each kind once.
        let kind = if round < 3 {
            round
        } else {
            load.rng.random_range(0..3)
        };
        match kind {
            0 => fixture.cluster.kill(active),
            1 => fixture.cluster.pause(active).unwrap(),
            _ => {}
        }
        let (host, command) = if kind < 2 {
            (standby, "takeover")
        } else {
            (active, "handover")
        };
        tokio::join!(
            repeat_on_host(&fixture.cluster, host, command),
            load.send_operations(&fixture, 5)
        );
        (active, standby) = (standby, active);
        move_to_host(&mut fixture, active).await;
        load.send_operations(&fixture, 10).await;
        match kind {
            0 => fixture.cluster.start(standby).unwrap(),
            1 => fixture.cluster.resume(standby).unwrap(),
            _ => {}
        }
    }
    wait_for_roles(&fixture.cluster, active).await;
    load.repeat_payments(&fixture).await;
    load.check_history(&fixture, active).await;
    let error = run_on_host(&fixture.cluster, standby, "history")
        .await
        .unwrap_err();
    assert!(error.contains("this host is the standby"), "{error}");

    // A standby that has attached since the last settlement needs nothing of the active disk.
    fixture.cluster.kill(standby);
    fixture.cluster.start(standby).unwrap();
    wait_for_roles(&fixture.cluster, active).await;
    fixture.cluster.wipe(active).unwrap();
    repeat_on_host(&fixture.cluster, standby, "takeover").await;
    move_to_host(&mut fixture, standby).await;
    // A channel adds the entries in its step metadata to the history when it resumes.
    fixture.wait_until_both_idle(0).await;
    load.check_history(&fixture, standby).await;
    assert_eq!(
        fixture
            .control
            .call::<FeeSchedule>(Request::GetFees)
            .await
            .unwrap(),
        fees
    );
    assert!(!fixture.control.get_info().await.unwrap().lacks_fee_policy);
}

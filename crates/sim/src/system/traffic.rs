//! Forwards, payments in both directions and fee updates.

use std::rc::Rc;
use std::time::Duration;

use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_node::control::{Invoice, PayRequest, PaymentReceipt, Request};
use tokio::time::{sleep, timeout};

use super::{OpenChannel, System};
use crate::plan::DAILY_LIMIT_SAT;
use crate::scenario::{PIN_SCENARIOS, Scenario};
use crate::{Mode, Violation};
use lnquorum_testkit::peers::{
    ChannelAction, ConnectionAction, Forward, HtlcChange, Instruction, Payment, Resolution,
};

/// From the height to an outgoing HTLC's expiry: the node's margin, and the blocks of the faults.
const EXPIRY_DISTANCE_BLOCKS: u32 = 34;
pub(super) const HTLC_RANGE_SAT: std::ops::RangeInclusive<u64> = 250_000..=450_000;
pub(super) const SMALL_HTLC_RANGE_SAT: std::ops::RangeInclusive<u64> = 4_000..=8_000;
const MAX_SMALL_FORWARD_COUNT: u32 = 14;
const EXPIRY_GAP_BLOCKS: u32 = 40;
/// Longer than the interval at which a ledger view polls the estimate.
const FEE_ESTIMATE_DELAY: Duration = Duration::from_secs(4);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// A payment that a peer has been told to offer.
#[derive(Clone, Copy)]
pub(super) struct SentPayment {
    pub id: u64,
    pub cltv_expiry: u32,
    /// The outgoing channel, if the receiving peer holds the HTLC.
    pub holding_channel: Option<OpenChannel>,
}

impl System {
    pub async fn send_traffic_under_faults(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        match simulation.plan.mode {
            Mode::Minority => self.start_minority_faults(),
            _ => simulation.set_lying(true),
        }
        let send_traffic = async {
            for _ in 0..simulation.draw_range(2..=8) {
                simulation.sleep_between(0..=250).await;
                self.start_action();
            }
        };
        let (result, ()) = tokio::join!(self.run_fault_phase(), send_traffic);
        if !simulation.plan.has_spare_voters() {
            simulation.set_lying(false);
        }
        result
    }

    /// Waits until every HTLC that no peer holds is settled, and then requires that a new forward
    /// is fulfilled.
    pub async fn wait_until_settled(&self) -> Result<(), Violation> {
        self.wait_until(async || self.find_unsettled_payment().await)
            .await?;
        let plan = &self.simulation.plan;
        let resolution = if plan.has_scenario(Scenario::InvoiceWithoutEstimate) {
            Resolution::Fulfill
        } else if plan.has_any_scenario(PIN_SCENARIOS) {
            Resolution::Hold
        } else {
            (self.simulation).choose(&[Resolution::Fulfill, Resolution::Hold])
        };
        let expected = match resolution {
            Resolution::Hold => (Side::Remote, HtlcChange::Added),
            _ => (Side::Local, HtlcChange::Fulfilled),
        };
        let mut attempt = None;
        self.wait_until(async || {
            if let Some(unmet_condition) = self.find_unsettled_payment().await {
                return Some(unmet_condition);
            }
            if attempt.is_some_and(|id| self.get_change(id, expected.0) == Some(expected.1)) {
                return None;
            }
            // A node refuses forwards for a moment after its start, or while its ledger view is stale.
            attempt = Some(self.send_forward(resolution));
            self.simulation.sleep_between(500..=1000).await;
            Some("the node refuses every forward".into())
        })
        .await
    }

    pub fn get_change(&self, payment_id: u64, offerer: Side) -> Option<HtlcChange> {
        let observed = self.peers.observed.borrow();
        observed.htlcs.get(&(payment_id, offerer)).copied()
    }

    pub async fn find_unsettled_payment(&self) -> Option<String> {
        if let Some(unmet_condition) = self.find_unusable_channel().await {
            return Some(unmet_condition);
        }
        let is_pending = |id, offerer| self.get_change(id, offerer) == Some(HtlcChange::Added);
        let payments = self.payments.borrow();
        let unsettled = payments.iter().find(|payment| {
            let is_held = payment.holding_channel.is_some() && is_pending(payment.id, Side::Remote);
            !is_held
                && (is_pending(payment.id, Side::Local) || is_pending(payment.id, Side::Remote))
        });
        unsettled.map(|payment| format!("payment {} is not settled", payment.id))
    }

    fn start_action(self: &Rc<Self>) {
        let (simulation, system) = (&self.simulation, self.clone());
        match simulation.draw_range(0..12) {
            0..3 => drop(self.send_forward(Resolution::Fulfill)),
            3 | 4 => drop(self.send_forward(Resolution::Fail)),
            // A held forward would give the close of its channel a deadline.
            5..8 if simulation
                .plan
                .has_scenario(Scenario::InvoiceWithoutEstimate) => {}
            5..8 => drop(self.send_forward(Resolution::Hold)),
            8 => simulation.spawn(
                &simulation.stopped,
                async move { system.pay_invoice().await },
            ),
            9 | 10 => simulation.spawn(&simulation.stopped, async move { system.pay_peer().await }),
            _ => {
                simulation.count_event("traffic/fee updates of a peer");
                let feerate_per_kw = simulation.choose(&[253, 1_000, 12_000, 25_250, 60_000]);
                let channel = self.choose_channel(|channel| channel.is_funded_by_peer);
                (self.peers).send_action(channel.id, ChannelAction::UpdateFee { feerate_per_kw });
            }
        }
    }

    fn choose_channel(&self, is_suitable: impl Fn(&OpenChannel) -> bool) -> OpenChannel {
        let channels = Vec::from_iter(self.list_channels().into_iter().filter(is_suitable));
        self.simulation.choose(&channels)
    }

    pub fn add_payment(&self, holding_channel: Option<OpenChannel>) -> SentPayment {
        let mut payments = self.payments.borrow_mut();
        let payment = SentPayment {
            id: payments.len() as u64,
            cltv_expiry: self.simulation.ledger.get_height()
                + EXPIRY_DISTANCE_BLOCKS
                + EXPIRY_GAP_BLOCKS,
            holding_channel,
        };
        payments.push(payment);
        payment
    }

    /// Amounts far exceed all fees, so that none is abandoned and no fee can hide a lost one.
    pub fn draw_amount_msat(&self) -> u64 {
        self.simulation.draw_range(HTLC_RANGE_SAT) * 1000
    }

    fn send_forward(&self, resolution: Resolution) -> u64 {
        self.send_forward_between(self.choose_route(), self.draw_amount_msat(), resolution)
    }

    /// Returns an incoming and an outgoing channel.
    pub fn choose_route(&self) -> [OpenChannel; 2] {
        let incoming = self.choose_channel(|channel| channel.is_funded_by_peer);
        [
            incoming,
            self.choose_channel(|channel| channel.id != incoming.id),
        ]
    }

    /// Sends forwards that are not worth claiming at `sat_per_vb`, which no later feerate may exceed.
    /// Their sender goes offline for good before they are fulfilled. Returns its channel.
    pub async fn abandon_small_forwards(&self, sat_per_vb: u64) -> OpenChannel {
        let (simulation, [incoming, outgoing]) = (&self.simulation, self.choose_route());
        simulation.count_event("traffic/bursts of small forwards");
        self.account.borrow_mut().has_small_forwards = true;
        simulation.set_feerate(sat_per_vb);
        sleep(FEE_ESTIMATE_DELAY).await;
        let send_forward = |_| {
            let amount_msat = simulation.draw_range(SMALL_HTLC_RANGE_SAT) * 1000;
            self.send_forward_between([incoming, outgoing], amount_msat, Resolution::Hold)
        };
        let forward_count = match simulation.plan.has_scenario(Scenario::SmallForwards) {
            true => MAX_SMALL_FORWARD_COUNT,
            false => simulation.draw_range(6..=MAX_SMALL_FORWARD_COUNT),
        };
        let payment_ids = Vec::from_iter((0..forward_count).map(send_forward));
        sleep(RELEASE_TIMEOUT).await;
        (self.peers).control_connection(incoming.peer_index, ConnectionAction::GoOffline);
        for payment_id in payment_ids {
            let resolution = Resolution::Fulfill;
            self.peers.send_action(
                outgoing.id,
                ChannelAction::ResolveHtlc {
                    payment_id,
                    resolution,
                },
            );
        }
        sleep(RELEASE_TIMEOUT).await;
        incoming
    }

    pub fn send_forward_between(
        &self,
        [incoming, outgoing]: [OpenChannel; 2],
        amount_msat: u64,
        resolution: Resolution,
    ) -> u64 {
        self.simulation.count_event("traffic/forwards");
        let sent = self.add_payment((resolution == Resolution::Hold).then_some(outgoing));
        let payment = Payment {
            payment_id: sent.id,
            payment_hash: None,
            amount_msat,
            cltv_expiry: sent.cltv_expiry,
            forward: Some(Forward {
                channel_id: outgoing.id,
                amount_msat,
                cltv_expiry: sent.cltv_expiry - EXPIRY_GAP_BLOCKS,
                resolution,
            }),
        };
        (self.peers).send_action(incoming.id, ChannelAction::AddHtlc(payment));
        sent.id
    }

    /// Starts updates that are in flight when the closes begin, on links of unequal delay.
    pub async fn start_last_updates(self: &Rc<Self>) {
        let simulation = &self.simulation;
        simulation.count_event("closes/with steps in flight");
        for voter in simulation.plan.list_voters() {
            simulation.get_machine(voter).link_faults.delay_ms = simulation.choose(&[0, 0, 5, 15]);
        }
        (0..simulation.draw_range(1..=3)).for_each(|_| self.start_action());
        simulation.sleep_between(0..=300).await;
    }

    pub fn restore_link_delays(&self) {
        for voter in self.simulation.plan.list_voters() {
            self.simulation.get_machine(voter).link_faults.delay_ms = 0;
        }
    }

    /// Has a peer pay an invoice, and go offline for good about when the node releases the preimage.
    /// Returns its channel.
    pub async fn abandon_invoice(&self) -> Option<OpenChannel> {
        let (channel, payment_hash) = self.create_invoice().await?;
        self.send_invoice_payment(channel, payment_hash);
        let is_released = || {
            let preimages = &self.simulation.checker.borrow().fulfilled_preimages;
            (preimages.iter()).any(|preimage| compute_payment_hash(preimage) == payment_hash)
        };
        let wait_until_released = async {
            while !is_released() {
                sleep(Duration::from_millis(2)).await;
            }
        };
        timeout(RELEASE_TIMEOUT, wait_until_released).await.ok()?;
        self.simulation
            .count_event("traffic/invoices whose payer goes offline with the preimage");
        if !self
            .simulation
            .plan
            .has_scenario(Scenario::InvoiceWithoutEstimate)
        {
            self.simulation.sleep_between(0..=12).await;
        }
        (self.peers).control_connection(channel.peer_index, ConnectionAction::GoOffline);
        Some(channel)
    }

    /// Has a peer pay an invoice, and sometimes pay it again.
    async fn pay_invoice(&self) {
        let Some((channel, payment_hash)) = self.create_invoice().await else {
            return;
        };
        self.send_invoice_payment(channel, payment_hash);
        if self.simulation.draw_bool(0.4) {
            self.simulation.sleep_between(0..=500).await;
            self.simulation
                .count_event("inputs/second payments of an invoice");
            self.send_invoice_payment(channel, payment_hash);
        }
    }

    pub async fn create_invoice(&self) -> Option<(OpenChannel, [u8; 32])> {
        let channel = self.choose_channel(|channel| channel.is_funded_by_peer);
        let amount_msat = self.draw_amount_msat();
        let request = Request::CreateInvoice { amount_msat };
        let Invoice { payment_hash, .. } =
            self.nodes.call(channel.peer_index, request).await.ok()?;
        self.simulation.count_event("traffic/invoices");
        (self.account.borrow_mut().invoices_msat).insert(payment_hash, amount_msat);
        Some((channel, payment_hash))
    }

    pub fn send_invoice_payment(&self, channel: OpenChannel, payment_hash: [u8; 32]) -> u64 {
        let (sent, mut account) = (self.add_payment(None), self.account.borrow_mut());
        account.invoice_hashes.insert(sent.id, payment_hash);
        let payment = Payment {
            payment_id: sent.id,
            payment_hash: Some(payment_hash),
            amount_msat: account.invoices_msat[&payment_hash],
            cltv_expiry: sent.cltv_expiry,
            forward: None,
        };
        (self.peers).send_action(channel.id, ChannelAction::AddHtlc(payment));
        sent.id
    }

    /// Pays more than half of the daily limit, and repeats the command as an operator would.
    async fn pay_peer(&self) {
        self.simulation
            .count_event("traffic/payments under the daily limit");
        let peer_index = self.choose_channel(|_| true).peer_index;
        let payment_id = self.add_payment(None).id;
        let request = PayRequest {
            peer_id: self.peers.seed.derive_node_id(peer_index).to_compressed(),
            payment_hash: compute_payment_hash(&self.peers.seed.derive_preimage(payment_id)),
            amount_msat: self.simulation.choose(&[400, 600]) * DAILY_LIMIT_SAT,
            payload: Instruction {
                payment_id,
                resolution: Resolution::Fulfill,
            }
            .to_payload(),
            approval: Vec::new(),
            ignores_old_payments: false,
        };
        (self.account.borrow_mut().payments_msat).insert(request.payment_hash, request.amount_msat);
        for _ in 0..self.simulation.draw_range(1..=2) {
            let request = Request::Pay(request.clone());
            let result = self.nodes.call::<PaymentReceipt>(peer_index, request).await;
            tracing::debug!(payment_id, "{result:?}");
        }
    }
}

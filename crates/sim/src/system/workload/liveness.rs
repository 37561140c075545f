//! Once the faults are repaired, each kind of call must succeed again, whatever has happened before.

use std::rc::Rc;

use lnquorum_channel::Side;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::{Invoice, Request};
use lnquorum_protocol::spend::Account;
use lnquorum_testkit::peers::{HtlcChange, Instruction, Resolution};
use rand::RngExt;

use super::Workload;
use super::calls::Command;
use super::outages::Outage;
use crate::reference::{Answer, Purpose, Subject};
use crate::system::peers::FundedChannel;
use crate::system::rotation::RotationOutcome;
use crate::{Mode, Property, Violation};

/// Each side of a liquid channel can send every ordinary HTLC.
const MIN_BALANCE_MSAT: u64 = 500_000_000;
/// Above either, a peer's quota may refuse a further HTLC.
const MAX_PENDING_COUNT: usize = 8;
const MAX_PENDING_MSAT: u64 = 1_000_000_000;
const MAX_ATTEMPT_COUNT: usize = 4;

impl Workload {
    /// Tests a random part of the calls.
    pub async fn check_liveness(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        // A new slot needs all N devices.
        let has_all_devices = simulation.plan.mode == Mode::Chaos;
        if has_all_devices {
            simulation.set_lying(false);
        }
        if simulation.draw_bool(0.15) {
            self.check_rotation().await?;
        }
        self.restore_settings().await?;
        if has_all_devices && self.list_liquid_channels().await.len() < 2 {
            self.fund_peer_channels(2).await?;
            self.mine_to_depth().await?;
        }
        if has_all_devices && simulation.draw_bool(0.15) {
            self.check_opening().await?;
        }
        if simulation.draw_bool(0.15) {
            self.check_withdrawal().await?;
        }
        let channels = self.list_liquid_channels().await;
        let (pending_count, pending_msat) = self
            .get_model()
            .sum_unresolved_htlcs_msat(&self.read_chain());
        if channels.len() >= 2
            && pending_count <= MAX_PENDING_COUNT
            && pending_msat <= MAX_PENDING_MSAT
        {
            simulation.count_event("workload/checks that HTLCs resume");
            self.check_forwarding().await?;
            self.check_receiving(&channels).await?;
            self.check_paying(simulation.choose(&channels)).await?;
        }
        Ok(())
    }

    /// Requires that each connected channel without a reason to close acknowledges a new HTLC.
    pub async fn check_channels_respond(&self) -> Result<(), Violation> {
        for (id, snapshot) in self.take_open_snapshots().await {
            if snapshot.is_usable {
                let hash = self.simulation.get_rng().random();
                self.send_htlc(id, hash, self.draw_unique_sat(200..=300) * 1000, 60);
            }
        }
        self.simulation.sleep_between(20..=20).await;
        (self.system.wait_until(async || {
            let mut snapshots = self.take_open_snapshots().await.into_iter();
            let (id, _) =
                snapshots.find(|(_, snapshot)| snapshot.is_usable && !snapshot.is_idle)?;
            Some(format!("channel {id} stalls while ledger views lag"))
        }))
        .await
    }

    async fn check_forwarding(&self) -> Result<(), Violation> {
        (self.system.wait_until(async || {
            let payment_id = self.send_valid_forward(50_000..=60_000, Resolution::Fulfill)?;
            (!self.wait_for_fulfillments(&[payment_id]).await)
                .then(|| "the node refuses every forward".into())
        }))
        .await
    }

    async fn check_receiving(self: &Rc<Self>, channels: &[ChannelId]) -> Result<(), Violation> {
        (self.system.wait_until(async || {
            let part_count = self.simulation.draw_range(1..=2);
            let parts_msat = Vec::from_iter(
                (0..part_count).map(|_| self.draw_unique_sat(50_000..=60_000) * 1000),
            );
            let amount_msat = parts_msat.iter().sum();
            let Some(Invoice { payment_hash, .. }) = self
                .query_node(Request::CreateInvoice { amount_msat })
                .await
            else {
                return Some("the node creates no invoice".into());
            };
            (self.get_model()).add_purpose(payment_hash, Purpose::Invoice { amount_msat });
            let payment_ids = Vec::from_iter(
                (channels.iter().zip(parts_msat))
                    .map(|(id, part_msat)| self.send_htlc(*id, payment_hash, part_msat, 45)),
            );
            (!self.wait_for_fulfillments(&payment_ids).await)
                .then(|| "the node refuses every payment to it".into())
        }))
        .await
    }

    /// Pays the peer of `channel_id`, if possible with the hash of a payment that has failed.
    async fn check_paying(self: &Rc<Self>, channel_id: ChannelId) -> Result<(), Violation> {
        let peer_index = self.list_funded_channels()[&channel_id].peer_index;
        let is_unreliable = |(id, channel): (&ChannelId, &FundedChannel)| {
            channel.peer_index == peer_index
                && self.get_model().may_close(id.0)
                && self
                    .simulation
                    .ledger
                    .get_spend(&channel.funding_outpoint)
                    .is_none()
        };
        // The node can choose a channel whose peer withholds its revocation.
        if self.list_confirmed_channels().iter().any(is_unreliable) {
            return Ok(());
        }
        let mut command = self.take_failed_payment(peer_index).unwrap_or_else(|| {
            let amount_msat = self.draw_unique_sat(50_000..=60_000) * 1000;
            self.build_payment(peer_index, amount_msat, Resolution::Fulfill, true)
        });
        self.renew_approval(&mut command);
        self.requests.borrow_mut().push(command.clone());
        self.require_success(async || self.run_command(&command).await)
            .await
    }

    /// Returns an approved payment to `peer_index` that has failed, and that the peer will now fulfill.
    fn take_failed_payment(&self, peer_index: u32) -> Option<Command> {
        let (model, mut requests) = (self.get_model(), self.requests.borrow_mut());
        let index = requests.iter().position(|command| {
            // The gateway takes no second approval of a hash while it has the first.
            !self.simulation.plan.has_gateway
                && matches!(&command.request, Request::Pay(request) if command.admin_operation.is_some()
                && request.peer_id == self.get_peer_id(peer_index)
                && request.amount_msat <= 300_000_000
                && model.has_failed_entirely(request.payment_hash))
        })?;
        let mut command = requests.remove(index);
        if let Request::Pay(request) = &mut command.request {
            let instruction = Instruction {
                resolution: Resolution::Fulfill,
                ..Instruction::from_payload(&request.payload)?
            };
            request.payload = instruction.to_payload();
        }
        self.simulation
            .count_event("workload/checks that a failed payment can be repeated");
        Some(command)
    }

    async fn check_opening(self: &Rc<Self>) -> Result<(), Violation> {
        self.simulation
            .count_event("workload/checks that openings resume");
        // An opening that fails can keep its input.
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.deposit_funds().await?;
        }
        self.mine_to_depth().await?;
        self.require_success(async || self.request_opening().await)
            .await
    }

    async fn check_withdrawal(self: &Rc<Self>) -> Result<(), Violation> {
        self.mine_to_depth().await?;
        let amount_sat = Some(self.draw_unique_sat(20_000..=90_000));
        let Some(mut command) = self.propose_withdrawal(Account::Wallet, amount_sat).await else {
            return Ok(());
        };
        self.simulation
            .count_event("workload/checks that withdrawals resume");
        self.renew_approval(&mut command);
        self.requests.borrow_mut().push(command.clone());
        self.finish_withdrawals().await?;
        Property::Convergence.require(
            matches!(&command.subject, Subject::Withdrawal(script) if self.read_chain().sum_received_sat(script) > 0),
            format_args!("the {} failed without a fault", command.subject),
        )
    }

    async fn check_rotation(self: &Rc<Self>) -> Result<(), Violation> {
        (self.simulation).count_event("workload/checks that a rotation completes");
        self.finish_amendment().await?;
        self.require_success(async || {
            Ok(match self.system.attempt_rotation().await? {
                RotationOutcome::Completed | RotationOutcome::AwaitsResolution => Answer::Done,
                RotationOutcome::Failed => Answer::Failed("the rotation has not completed".into()),
            })
        })
        .await?;
        self.wait_until_settled().await
    }

    async fn require_success(
        &self,
        call: impl AsyncFn() -> Result<Answer, Violation>,
    ) -> Result<(), Violation> {
        let mut answer = Answer::Unknown;
        for _ in 0..MAX_ATTEMPT_COUNT {
            answer = call().await?;
            if answer == Answer::Done {
                return Ok(());
            }
            // A node compares a lagging voter's slots after 5 s.
            self.simulation.sleep_between(7_000..=7_000).await;
        }
        Err(Property::Convergence.build_violation(format_args!(
            "a call without a fault keeps ending as {answer:?}"
        )))
    }

    /// Returns whether the node fulfills the peers' `payment_ids` within 1 s.
    async fn wait_for_fulfillments(&self, payment_ids: &[u64]) -> bool {
        self.simulation.sleep_between(1_000..=1_000).await;
        (payment_ids.iter())
            .all(|id| self.system.get_change(*id, Side::Local) == Some(HtlcChange::Fulfilled))
    }

    async fn list_liquid_channels(&self) -> Vec<ChannelId> {
        (self.take_open_snapshots().await.into_iter())
            .filter(|(_, snapshot)| {
                snapshot
                    .local_balance_msat
                    .min(snapshot.remote_balance_msat)
                    > MIN_BALANCE_MSAT
            })
            .map(|(id, _)| id)
            .collect()
    }

    async fn mine_to_depth(&self) -> Result<(), Violation> {
        for _ in 0..3 {
            self.mine_block(&Outage::default()).await?;
        }
        self.wait_until_settled().await
    }
}

//! Fixed interleavings of the whole product. Unlike a pinned seed, each outlasts a change of the messages.

use std::rc::Rc;
use std::time::Duration;

use bitcoin::FeeRate;
use lnquorum_channel::{CommitmentFormat, Side, compute_payment_hash};
use lnquorum_node::control::{ControlError, PayRequest, PaymentReceipt, Request};
use lnquorum_protocol::PAYMENT_SLOT;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{
    ChannelAction, Command, CommitmentChoice, ConnectionAction, HtlcChange, Instruction, Resolution,
};
use tokio::time::sleep;

use super::System;
use super::opening::{FUNDING_SAT, PUSH_SAT};
use super::peers::PEER_COUNT;
use crate::{Property, Violation};

/// Longer than every poll of the ledger and of the voters.
const SETTLING_TIME: Duration = Duration::from_secs(4);
/// Long enough for a peer's message and the node's log, and shorter than every timeout.
const PROPOSAL_TIME: Duration = Duration::from_millis(200);

/// A run whose traffic and faults are fixed.
#[derive(Clone, Copy, Debug)]
pub enum DirectedRun {
    /// A node logs a revocation that reaches no voter. It restarts after a rotation has drained the other log.
    RotationAfterLoggedRevocation,
    /// Without witnesses, only a crashed node has the certificate of a table step. A rotation drains
    /// the other log, and replaces an unreachable device.
    RotationAfterHiddenTableStep,
    /// The same for the record of a paid part. The operator
    /// repeats the payment after its charge has lapsed.
    RotationAfterHiddenPaymentRecord,
    /// The same for the failure of a payment's last part. The operator repeats the payment.
    RotationAfterHiddenPaymentFailure,
    /// A linked standby takes over repeatedly under load.
    LinkedTakeovers {
        /// The number of takeovers.
        takeover_count: u32,
        /// Whether some follow a long partition of the link. Otherwise some lose the active disk.
        may_detach: bool,
    },
    /// A lone node under load crashes repeatedly, each time with steps that the voters have and its log lacks.
    CrashesBeforeLogSync,
    /// The data log fills up while the standby is down.
    FullDataLog,
    /// Device 0 has `dormant = true`.
    DormantVoter(super::DormancyEvent),
    /// A payment is fulfilled while slot 0 is stalled, and the linked standby takes over without the active disk.
    TakeoverBeforePaymentRecord,
    /// Only a crashed node's log has a part's record. The other host forwards, and the first one returns.
    SwitchBackToLoggedPaymentRecord,
    /// Peer 1 has moved to the other host. Both hosts crash, and only the first restarts.
    RestartWithSplitPeers,
    /// A close is requested from a node that is stopping, and whose log takes no more writes.
    CloseRequestDuringShutdown,
    /// An HTLC arrives as soon as a restarted node has reestablished its channel.
    HtlcAfterStart,
    /// An HTLC arrives before any process has read the last block.
    HtlcAfterBlock,
    /// The standby takes over during an opening whose step has reached only a few voters.
    FailoverDuringOpening {
        /// The number of those voters.
        voter_count: u8,
        /// Whether the standby can reach them at its start.
        are_reachable: bool,
    },
    /// Small forwards are paid, the feerate rises, and their sender goes offline permanently.
    SmallForwards {
        /// Whether the rise precedes the forwards, by enough time for a poll of the estimate.
        is_feerate_known: bool,
    },
    /// The watchtower's claim of a paid forward misses 16 blocks, long before its deadline.
    EarlyCensorship,
    /// The node force closes the incoming channel of a forward. The peer closes too, and its commitment confirms.
    PeerCommitmentReplacesOurs {
        /// Without a watchtower, the node is the only defender.
        has_watchtower: bool,
    },
    /// A paid forward must be claimed on the ledger while one bitcoind method fails for every process.
    FailingMethod {
        /// The name of the method.
        method: &'static str,
        /// Whether its calls time out. Otherwise they return an error.
        is_hanging: bool,
        /// Whether the peer's commitment confirms. Otherwise the peer stays offline.
        does_peer_close: bool,
        /// The format of all channels.
        format: CommitmentFormat,
        /// What `estimatesmartfee` reports, if anything.
        estimate_sat_per_vb: Option<u32>,
    },
}

impl System {
    pub async fn execute_directed_run(self: &Rc<Self>, run: DirectedRun) -> Result<(), Violation> {
        sleep(SETTLING_TIME).await;
        match run {
            DirectedRun::RotationAfterLoggedRevocation => {
                self.rotate_after_logged_revocation().await
            }
            DirectedRun::RotationAfterHiddenTableStep => {
                self.rotate_after_hidden_table_step().await
            }
            DirectedRun::RotationAfterHiddenPaymentRecord => {
                self.rotate_after_hidden_payment_record().await
            }
            DirectedRun::RotationAfterHiddenPaymentFailure => {
                self.rotate_after_hidden_payment_failure().await
            }
            DirectedRun::DormantVoter(event) => self.execute_dormancy_run(event).await,
            DirectedRun::RestartWithSplitPeers => {
                self.nodes.start_node(1).await?;
                self.nodes.move_peer(1, 1);
                self.nodes.crash_all_nodes();
                self.nodes.start_node(0).await?;
                self.wait_until_settled().await
            }
            DirectedRun::CloseRequestDuringShutdown => self.request_close_during_shutdown().await,
            DirectedRun::HtlcAfterStart => {
                self.nodes.crash_node(0, false);
                sleep(PROPOSAL_TIME).await;
                self.nodes.start_node(0).await?;
                let incoming_id = self.list_channels()[0].id;
                while !(self.peers.take_snapshot(incoming_id).await)
                    .is_some_and(|snapshot| snapshot.is_usable)
                {
                    sleep(Duration::from_millis(1)).await;
                }
                self.wait_for_outcome(self.send_fixed_forward(300_000, Resolution::Fulfill))
                    .await?;
                self.wait_until_settled().await?;
                self.close_all_channels().await
            }
            DirectedRun::LinkedTakeovers {
                takeover_count,
                may_detach,
            } => self.take_over_repeatedly(takeover_count, may_detach).await,
            DirectedRun::TakeoverBeforePaymentRecord => {
                self.take_over_before_payment_record().await
            }
            DirectedRun::SwitchBackToLoggedPaymentRecord => {
                self.switch_back_to_logged_record().await
            }
            DirectedRun::CrashesBeforeLogSync => self.crash_before_log_syncs().await,
            DirectedRun::FullDataLog => self.fill_data_log().await,
            DirectedRun::EarlyCensorship => self.censor_early_claim().await,
            DirectedRun::HtlcAfterBlock => {
                self.simulation.ledger.mine(1);
                self.require_fulfillment(self.send_fixed_forward(300_000, Resolution::Fulfill))
                    .await
            }
            DirectedRun::FailoverDuringOpening {
                voter_count,
                are_reachable,
            } => {
                self.fail_over_during_opening(voter_count, are_reachable)
                    .await
            }
            DirectedRun::SmallForwards { is_feerate_known } => {
                self.expire_small_forwards(is_feerate_known).await
            }
            DirectedRun::PeerCommitmentReplacesOurs { has_watchtower } => {
                self.replace_our_commitment(has_watchtower).await
            }
            DirectedRun::FailingMethod {
                method,
                is_hanging,
                does_peer_close,
                estimate_sat_per_vb,
                ..
            } => {
                self.claim_without_method(method, is_hanging, does_peer_close, estimate_sat_per_vb)
                    .await
            }
        }
    }

    /// Sends a forward from peer 0 to peer 1.
    pub(super) fn send_fixed_forward(&self, amount_sat: u64, resolution: Resolution) -> u64 {
        let channels = self.list_channels();
        self.send_forward_between([channels[0], channels[1]], amount_sat * 1000, resolution)
    }

    pub(super) async fn wait_for_outcome(&self, payment_id: u64) -> Result<(), Violation> {
        self.wait_until(async || {
            let change = self.get_change(payment_id, Side::Local);
            matches!(change, None | Some(HtlcChange::Added))
                .then(|| format!("payment {payment_id} is {change:?}"))
        })
        .await
    }

    pub(super) async fn wait_for_change(
        &self,
        payment_id: u64,
        offerer: Side,
        expected: HtlcChange,
    ) -> Result<(), Violation> {
        self.wait_until(async || {
            let change = self.get_change(payment_id, offerer);
            (change != Some(expected))
                .then(|| format!("payment {payment_id} is {change:?}, expected {expected:?}"))
        })
        .await
    }

    pub(super) async fn require_fulfillment(&self, payment_id: u64) -> Result<(), Violation> {
        self.wait_for_change(payment_id, Side::Local, HtlcChange::Fulfilled)
            .await
    }

    fn move_all_peers(&self, host: usize) {
        (0..PEER_COUNT).for_each(|peer_index| self.nodes.move_peer(peer_index, host));
    }

    /// Calls `start_step` while only the first `voter_count` voters get proposals, and then crashes the node.
    pub(super) async fn interrupt_step(&self, voter_count: u8, start_step: impl FnOnce()) {
        let simulation = &self.simulation;
        let voters = simulation.plan.list_voters().skip(voter_count.into());
        for voter in voters.clone() {
            simulation.get_machine(voter).link_faults.drops_proposals = true;
        }
        start_step();
        sleep(PROPOSAL_TIME).await;
        self.nodes.crash_all_nodes();
        voters.for_each(|voter| simulation.repair_voter(voter));
    }

    /// Pays peer 0 under the daily limit, which takes steps of the payment table.
    async fn send_fixed_payment(&self, payment_id: u64) -> Result<PaymentReceipt, Violation> {
        (self.send_payment_with(payment_id, Resolution::Fulfill)).await
    }

    /// [`Self::send_fixed_payment`], whose parts the peer treats as `resolution` says.
    async fn send_payment_with(
        &self,
        payment_id: u64,
        resolution: Resolution,
    ) -> Result<PaymentReceipt, Violation> {
        let instruction = Instruction {
            payment_id,
            resolution,
        };
        let request = Request::Pay(PayRequest {
            peer_id: self.peers.seed.derive_node_id(0).to_compressed(),
            payment_hash: compute_payment_hash(&self.peers.seed.derive_preimage(payment_id)),
            amount_msat: 10_000_000,
            payload: instruction.to_payload(),
            approval: Vec::new(),
            ignores_old_payments: false,
        });
        let result = self.nodes.call(0, request).await;
        result.map_err(|error| Property::Execution.build_violation(error))
    }

    async fn rotate_after_logged_revocation(&self) -> Result<(), Violation> {
        self.interrupt_step(0, || {
            self.send_fixed_forward(300_000, Resolution::Fulfill);
        })
        .await;
        self.move_all_peers(1);
        self.attempt_rotation().await?;
        self.nodes.crash_all_nodes();
        self.move_all_peers(0);
        self.nodes.start_node(0).await?;
        self.wait_until_settled().await
    }

    async fn rotate_after_hidden_table_step(&self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let get_table_state = || simulation.checker.borrow().get_state(PAYMENT_SLOT);
        let [first_id, hidden_id, last_id] = [(); 3].map(|()| self.add_payment(None).id);
        self.send_fixed_payment(first_id).await?;
        sleep(SETTLING_TIME).await;
        let sealed_sequence = get_table_state()?.sequence;
        self.drop_table_certificates();
        self.send_fixed_payment(hidden_id).await.ok();
        self.wait_until(async || {
            let is_certified =
                get_table_state().is_ok_and(|state| state.sequence > sealed_sequence);
            (!is_certified).then(|| format!("the table has no step after {sealed_sequence}"))
        })
        .await?;
        self.replace_lost_device().await?;
        self.wait_until_settled().await?;
        self.send_fixed_payment(last_id).await.map(drop)
    }

    fn drop_table_certificates(&self) {
        let simulation = &self.simulation;
        for voter in simulation.plan.list_voters() {
            simulation
                .get_machine(voter)
                .link_faults
                .lost_certificate_slot = Some(PAYMENT_SLOT);
        }
    }

    /// Crashes the node, and replaces the last device in a rotation that drains the standby's log.
    async fn replace_lost_device(&self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        self.nodes.crash_all_nodes();
        (simulation.plan.list_voters()).for_each(|voter| simulation.repair_voter(voter));
        let lost_device = simulation.plan.get_last_device();
        simulation
            .get_machine(lost_device)
            .link_faults
            .is_unreachable = true;
        self.move_all_peers(1);
        self.attempt_rotation().await?;
        simulation.repair_voter(lost_device);
        Ok(())
    }

    async fn rotate_after_hidden_payment_record(&self) -> Result<(), Violation> {
        let [first_id, hidden_id, last_id] = [(); 3].map(|()| self.add_payment(None).id);
        self.send_fixed_payment(first_id).await?;
        sleep(SETTLING_TIME).await;
        self.drop_table_certificates();
        // The command gets no answer, because the table takes no further step.
        self.send_fixed_payment(hidden_id).await.ok();
        let is_paid = self.get_change(hidden_id, Side::Remote) == Some(HtlcChange::Fulfilled);
        self.replace_lost_device().await?;
        sleep(SETTLING_TIME).await;
        self.nodes.crash_all_nodes();
        self.simulation.advance_clocks(26 * 3600);
        self.simulation.ledger.mine(1);
        self.nodes.start_node(1).await?;
        sleep(SETTLING_TIME).await;
        // This payment's step removes the lapsed charge.
        self.send_fixed_payment(last_id).await?;
        let result = self.send_fixed_payment(hidden_id).await;
        Property::Execution.require(
            !(is_paid && result.is_ok_and(|inbound_payment| inbound_payment.attempt_count > 0)),
            format_args!("payment {hidden_id} is paid twice"),
        )
    }

    async fn rotate_after_hidden_payment_failure(&self) -> Result<(), Violation> {
        const ATTEMPT_COUNT: usize = 3;
        let payment_id = self.add_payment(None).id;
        let fail_parts = async {
            for attempt_number in 1..=ATTEMPT_COUNT {
                sleep(SETTLING_TIME).await;
                if attempt_number == ATTEMPT_COUNT {
                    self.drop_table_certificates();
                }
                let action = ChannelAction::ResolveHtlc {
                    payment_id,
                    resolution: Resolution::Fail,
                };
                self.peers.send_action(self.list_channels()[0].id, action);
            }
            sleep(SETTLING_TIME).await;
        };
        let payment = self.send_payment_with(payment_id, Resolution::Hold);
        let (first_result, ()) = tokio::join!(payment, fail_parts);
        let first_answer = first_result.err().map(|violation| violation.to_string());
        self.replace_lost_device().await?;
        sleep(SETTLING_TIME).await;
        let second_result = self.send_fixed_payment(payment_id).await;
        // Only an interrupted command may leave the outcome unknown.
        Property::Execution.require(
            (first_answer.as_ref())
                .is_some_and(|answer| second_result.is_ok() || answer.contains("no answer")),
            format_args!(
                "the answer {first_answer:?} is followed by {:?}",
                second_result.as_ref().err()
            ),
        )
    }

    async fn request_close_during_shutdown(self: &Rc<Self>) -> Result<(), Violation> {
        self.nodes.list_clients()[0].shut_down().await;
        let request = Request::CloseChannel {
            channel_id: self.list_channels()[0].id,
            force: false,
        };
        let answer = self.nodes.send_request(0, request).await;
        // The other store has the request, so the next process closes the channel.
        Property::Answer.require(
            matches!(answer, Some(Err(ControlError::Pending(_)))),
            format_args!("a stored close request has the answer {answer:?}"),
        )?;
        self.nodes.crash_node(0, false);
        self.nodes.start_node(0).await?;
        self.close_all_channels().await
    }

    async fn fail_over_during_opening(
        &self,
        voter_count: u8,
        are_reachable: bool,
    ) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let request_channel = |request_id| {
            self.peers.send_command(Command::OpenChannel {
                peer_index: 0,
                request_id,
                funding_sat: FUNDING_SAT,
                push_msat: PUSH_SAT * 1000,
            })
        };
        self.interrupt_step(voter_count, || request_channel(100))
            .await;
        let vote_count = simulation.checker.borrow().count_uncertified_votes();
        Property::Execution.require(
            vote_count == usize::from(voter_count),
            format_args!("the opening has {vote_count} votes, expected {voter_count}"),
        )?;
        if !are_reachable {
            (0..voter_count).for_each(|voter| simulation.disconnect_voter(voter));
        }
        self.move_all_peers(1);
        self.nodes.start_node(1).await?;
        self.wait_until_settled().await?;
        (0..voter_count).for_each(|voter| simulation.repair_voter(voter));
        sleep(SETTLING_TIME).await;

        // These can get the slot of the interrupted opening.
        for request_id in 101..104 {
            request_channel(request_id);
            sleep(SETTLING_TIME).await;
            simulation.ledger.mine(6);
            sleep(SETTLING_TIME).await;
            let mut channels = self.list_confirmed_channels().into_iter();
            let (id, _) = (channels.find(|(_, channel)| channel.request_id == Some(request_id)))
                .ok_or_else(|| {
                    Property::P8.build_violation(format_args!("opening {request_id} failed"))
                })?;
            self.channels.borrow_mut()[0].id = id;
            self.require_fulfillment(self.send_fixed_forward(300_000, Resolution::Fulfill))
                .await?;
        }
        Ok(())
    }

    /// Mines one block at a time until the first payment's expiry. Returns the payments among
    /// `payment_ids` that we have paid, and whose preimage is not on the ledger then.
    async fn list_unclaimed_forwards(&self, payment_ids: &[u64]) -> Vec<u64> {
        let (ledger, expiry) = (
            &self.simulation.ledger,
            self.payments.borrow()[0].cltv_expiry,
        );
        self.simulation.is_close_allowed.set(true);
        while ledger.get_height() < expiry {
            sleep(SETTLING_TIME).await;
            ledger.mine(1);
        }
        let confirmed = self.simulation.funds.list_confirmed_transactions();
        let is_unclaimed = |payment_id: &u64| {
            let preimage = self.peers.seed.derive_preimage(*payment_id);
            let mut inputs = confirmed
                .iter()
                .flat_map(|report| &report.transaction.input);
            self.get_change(*payment_id, Side::Remote) == Some(HtlcChange::Fulfilled)
                && !inputs.any(|input| input.witness.iter().any(|element| element == preimage))
        };
        payment_ids.iter().copied().filter(is_unclaimed).collect()
    }

    fn fulfill_held_forward(&self, payment_id: u64) {
        let action = ChannelAction::ResolveHtlc {
            payment_id,
            resolution: Resolution::Fulfill,
        };
        self.peers.send_action(self.list_channels()[1].id, action);
    }

    async fn expire_small_forwards(&self, is_feerate_known: bool) -> Result<(), Violation> {
        let (simulation, amount_sat, sat_per_vb) = (&self.simulation, 8_000, 45);
        if is_feerate_known {
            simulation.set_feerate(sat_per_vb);
            sleep(SETTLING_TIME).await;
        }
        let payment_ids = [(); 14].map(|()| self.send_fixed_forward(amount_sat, Resolution::Hold));
        sleep(SETTLING_TIME).await;
        simulation.set_feerate(sat_per_vb);
        self.peers
            .control_connection(0, ConnectionAction::GoOffline);
        payment_ids
            .iter()
            .for_each(|payment_id| self.fulfill_held_forward(*payment_id));
        self.wait_for_change(payment_ids[0], Side::Remote, HtlcChange::Fulfilled)
            .await?;
        let lost_sat = amount_sat * self.list_unclaimed_forwards(&payment_ids).await.len() as u64;
        let limit_sat = simulation.plan.build_limits().max_dust_exposure_sat;
        Property::Balance.require(
            lost_sat <= limit_sat,
            format_args!(
                "unclaimed forwards exceed max_dust_exposure_sat {limit_sat}: {lost_sat} sat"
            ),
        )
    }

    async fn censor_early_claim(&self) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let payment_id = self.send_fixed_forward(300_000, Resolution::Hold);
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Added)
            .await?;
        self.peers
            .control_connection(0, ConnectionAction::GoOffline);
        sleep(PROPOSAL_TIME).await;
        self.fulfill_held_forward(payment_id);
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Fulfilled)
            .await?;
        sleep(SETTLING_TIME).await;
        self.nodes.crash_all_nodes();
        simulation.is_close_allowed.set(true);
        let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
        self.peers.send_action(self.list_channels()[0].id, action);
        sleep(PROPOSAL_TIME).await;
        ledger.mine(1);
        simulation.funds.record_contest();
        for _ in 0..16 {
            sleep(SETTLING_TIME).await;
            ledger
                .mine_transactions(&[])
                .expect("an empty block is valid");
        }
        Property::Balance.require(
            self.list_unclaimed_forwards(&[payment_id]).await.is_empty(),
            format_args!("the paid forward is not claimed by its expiry"),
        )?;
        // The other channels are still open, so only the fees are checked.
        let urgent_heights = &simulation.checker.borrow().urgent_heights;
        simulation
            .funds
            .check_balance(i64::MIN, &[], urgent_heights)
    }

    /// The mempool and the miners require more than the fallback feerate.
    async fn claim_without_method(
        &self,
        method: &str,
        is_hanging: bool,
        does_peer_close: bool,
        estimate_sat_per_vb: Option<u32>,
    ) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let payment_id = self.send_fixed_forward(300_000, Resolution::Hold);
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Added)
            .await?;
        self.peers
            .control_connection(0, ConnectionAction::GoOffline);
        sleep(PROPOSAL_TIME).await;
        self.fulfill_held_forward(payment_id);
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Fulfilled)
            .await?;
        sleep(SETTLING_TIME).await;
        simulation.is_close_allowed.set(true);
        ledger.mine(self.payments.borrow()[0].cltv_expiry - 20 - ledger.get_height());
        if does_peer_close {
            let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
            self.peers.send_action(self.list_channels()[0].id, action);
            sleep(PROPOSAL_TIME).await;
            ledger.mine(1);
        }
        let behavior = Behavior {
            lacks_estimate: estimate_sat_per_vb.is_none(),
            estimate_sat_per_vb,
            mining_sat_per_vb: 25,
            ..Behavior::default()
        };
        ledger.set_min_feerate(FeeRate::from_sat_per_kwu(25 * 250));
        ledger.set_behavior(match is_hanging {
            true => behavior.with_delay(method, 3_000_000),
            false => behavior.with_error(method, -32603, "Internal error"),
        });
        // The remaining blocks take 80 s, so each process can afford only one timeout of 30 s.
        Property::Balance.require(
            self.list_unclaimed_forwards(&[payment_id]).await.is_empty(),
            format_args!("the paid forward is not claimed by its expiry"),
        )
    }

    async fn replace_our_commitment(&self, has_watchtower: bool) -> Result<(), Violation> {
        let (ledger, channel_id) = (&self.simulation.ledger, self.list_channels()[0].id);
        let outpoint = self.list_confirmed_channels()[&channel_id].funding_outpoint;
        let payment_id = self.send_fixed_forward(300_000, Resolution::Hold);
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Added)
            .await?;
        self.simulation.is_close_allowed.set(true);
        // The peer would otherwise close on our `error`, before our commitment is in the mempool.
        self.peers
            .control_connection(0, ConnectionAction::GoOffline);
        sleep(PROPOSAL_TIME).await;
        let request = Request::CloseChannel {
            channel_id,
            force: true,
        };
        let result = self.nodes.call::<serde_json::Value>(0, request).await;
        self.wait_until(async || {
            (ledger.get_spend(&outpoint).is_none())
                .then(|| format!("no commitment after {result:?}"))
        })
        .await?;
        sleep(SETTLING_TIME).await;
        if !has_watchtower {
            self.nodes.stop_watchtower();
        }
        let our_txid = ledger.get_spend(&outpoint).map(|report| report.txid);
        self.wait_until(async || {
            if ledger
                .get_spend(&outpoint)
                .is_some_and(|report| Some(report.txid) != our_txid)
            {
                return None;
            }
            ledger.evict_transaction(our_txid.expect("our commitment was in the mempool"));
            self.peers.send_action(
                channel_id,
                ChannelAction::Broadcast(CommitmentChoice::Latest),
            );
            Some("the peer's commitment is not in the mempool".into())
        })
        .await?;
        ledger.mine(1);
        self.fulfill_held_forward(payment_id);
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Fulfilled)
            .await?;
        Property::Balance.require(
            self.list_unclaimed_forwards(&[payment_id]).await.is_empty(),
            format_args!("the paid forward is not claimed by its expiry"),
        )
    }
}

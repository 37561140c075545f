//! An ending that tests the guarantee of a budget: its HTLC is claimed in time if no block requires
//! more than its guaranteed feerate, whatever other channels do.
//!
//! Many forwards are in flight, and the wallet and the pool are empty. The node then turns hostile, and
//! with the peers it closes channels and pins them. Forwards without the guarantee are decoys.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::spend::Account;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{
    ChannelAction, CommitmentChoice, ConnectionAction, OutputSpend, Resolution,
};
use lnquorum_testkit::shared_anchor::{
    CHANGE_SAT, MAX_PADDING_COUNT, build_anchor_spend, build_keyless_output, find_shared_anchor,
};
use tokio::time::{sleep, timeout};

use super::Workload;
use super::blocks::BLOCK_INTERVAL;
use crate::Violation;
use crate::process::Process;
use crate::system::nodes::WATCHTOWER_COUNT;

/// A close without HTLCs, a pin of 1,000 vB and an HTLC transaction.
const BASE_CLAIM_VSIZE: u64 = 1_590;
const HTLC_OUTPUT_VSIZE: u64 = 43;
const PIN_VSIZE: u64 = 140 + HTLC_OUTPUT_VSIZE * MAX_PADDING_COUNT as u64;
/// The value of each confirmed output that pays for a pin.
const PIN_COIN_SAT: u64 = 50_000;
const PIN_COIN_COUNT: usize = 60;
/// A peer's claim with this fee confirms at once.
const PEER_CLAIM_FEE_SAT: u64 = 400_000;

/// The adversary's state.
struct Market {
    /// No block requires more.
    max_sat_per_vb: u64,
    pin_coins: Vec<OutPoint>,
    /// Our commitments, which the devices have signed for the hostile node.
    commitments: Vec<Transaction>,
}

impl Workload {
    pub async fn run_fee_market(self: &Rc<Self>) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let pin_coins = ledger.fund(&vec![build_keyless_output(PIN_COIN_SAT); PIN_COIN_COUNT]);
        let mut market = Market {
            max_sat_per_vb: simulation.draw_range(2..=14),
            pin_coins: pin_coins.expect("the faucet covers the pins"),
            commitments: Vec::new(),
        };
        self.withdraw_all(&[Account::Wallet, Account::FeeReserve])
            .await?;
        self.send_held_forwards().await;
        let htlc_count = self.get_model().count_htlcs_of_fullest_channel() as u64;
        let vsize = BASE_CLAIM_VSIZE + HTLC_OUTPUT_VSIZE * htlc_count;
        // The guaranteed feerate is half of the amount over that size, less 1.
        self.get_model()
            .set_min_claimed_msat(2_000 * vsize * (market.max_sat_per_vb + 1));
        self.system.nodes.crash_all_nodes();
        self.allow_all_closes();
        let estimate_sat_per_vb = simulation.choose(&[None, None, Some(1), Some(200)]);
        let close_probability = simulation.choose(&[0.0, 0.02, 0.2]);
        let first_height = ledger.get_height();
        let last_expiry = self.get_model().find_last_expiry(&self.read_chain());
        while Some(ledger.get_height()) <= last_expiry {
            let sat_per_vb = market.max_sat_per_vb;
            ledger.set_behavior(Behavior {
                mining_sat_per_vb: if simulation.draw_bool(0.95) {
                    sat_per_vb
                } else {
                    simulation.draw_range(1..=sat_per_vb)
                },
                estimate_sat_per_vb,
                ..Behavior::default()
            });
            for (channel_id, channel) in self.list_confirmed_channels() {
                match ledger.get_spend(&channel.funding_outpoint) {
                    None if simulation.draw_bool(close_probability) => {
                        self.close_as_adversary(channel_id, &mut market).await?
                    }
                    Some(close) if close.height.is_some() => {
                        self.claim_as_peer(channel_id, &close.transaction)
                    }
                    _ => {}
                }
            }
            self.pin_commitments(&mut market);
            sleep(BLOCK_INTERVAL).await;
            self.pin_commitments(&mut market);
            ledger.mine(1);
            tracing::debug!(height = ledger.get_height(), "mined a block");
            if simulation.draw_bool(0.02) {
                (self
                    .system
                    .nodes
                    .restart_one_watchtower(simulation.draw_range(0..WATCHTOWER_COUNT)))
                .await?;
            }
        }
        let checked_count = self
            .get_model()
            .check_claim_deadlines(&self.read_chain(), first_height)?;
        simulation.add_to_count("workload/claims with a guaranteed feerate", checked_count);
        Ok(())
    }

    /// Sends forwards of 6,000 to 190,000 sat. Some are then fulfilled while their sender is offline.
    async fn send_held_forwards(&self) {
        let (simulation, peers) = (&self.simulation, &self.system.peers);
        let mut payment_ids = Vec::new();
        for _ in 0..simulation.draw_range(6..=36) {
            let amount_sat = 6_000 << simulation.draw_range(0..5);
            payment_ids
                .extend(self.send_valid_forward(amount_sat..=2 * amount_sat, Resolution::Hold));
            simulation.sleep_between(0..=40).await;
        }
        sleep(Duration::from_secs(2)).await;
        let peer_index = self.draw_peer();
        self.offline_peers.borrow_mut().insert(peer_index);
        peers.control_connection(peer_index, ConnectionAction::GoOffline);
        payment_ids.retain(|_| simulation.draw_bool(0.4));
        for channel_id in self.list_confirmed_channels().into_keys() {
            for &payment_id in &payment_ids {
                let resolution = Resolution::Fulfill;
                peers.send_action(
                    channel_id,
                    ChannelAction::ResolveHtlc {
                        payment_id,
                        resolution,
                    },
                );
            }
        }
        simulation.sleep_between(20..=1_000).await;
    }

    /// Has the peer broadcast its commitment, or the hostile node get ours signed.
    async fn close_as_adversary(
        &self,
        channel_id: ChannelId,
        market: &mut Market,
    ) -> Result<(), Violation> {
        let simulation = &self.simulation;
        if simulation.draw_bool(0.5) {
            let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
            self.system.peers.send_action(channel_id, action);
            return Ok(());
        }
        let funding_outpoint = self.list_funded_channels()[&channel_id].funding_outpoint;
        let (token, ledger) = (
            simulation.stopped.child_token(),
            Arc::new(simulation.ledger.clone()),
        );
        let identity = self.system.nodes.get_identity();
        let client = simulation
            .start_client(&identity, None, ledger, &token)
            .await?;
        let process = Process {
            handle: (),
            client,
            token,
        };
        simulation.sleep_between(50..=50).await;
        let slot = simulation.checker.borrow().find_slot(funding_outpoint);
        if let Some(slot) = slot
            && let Ok(Ok(close)) = timeout(BLOCK_INTERVAL, process.client.force_close(slot)).await
        {
            simulation.count_event("closes/by a hostile node in a fee market");
            simulation
                .ledger
                .submit(std::slice::from_ref(&close.transaction))
                .ok();
            market.commitments.push(close.transaction);
        }
        Ok(())
    }

    /// Gives each unconfirmed zero-fee commitment the largest child that blocks do not take.
    fn pin_commitments(&self, market: &mut Market) {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let closes = (self.list_confirmed_channels().into_values())
            .filter_map(|channel| Some(ledger.get_spend(&channel.funding_outpoint)?.transaction));
        for commitment in closes.chain(market.commitments.clone()) {
            let (Some((anchor, _)), Some(&coin)) =
                (find_shared_anchor(&commitment), market.pin_coins.last())
            else {
                continue;
            };
            let fee_sat =
                (market.max_sat_per_vb * 100 - 30) * (commitment.vsize() as u64 + PIN_VSIZE) / 100;
            let mut padding = vec![build_keyless_output(CHANGE_SAT); MAX_PADDING_COUNT];
            padding[0] = build_keyless_output(
                PIN_COIN_SAT - fee_sat - CHANGE_SAT * MAX_PADDING_COUNT as u64,
            );
            let child = build_anchor_spend(anchor, coin, &padding);
            if ledger
                .get_spend(&anchor)
                .is_none_or(|spend| spend.height.is_none())
                && ledger.submit(&[commitment, child]).is_ok()
            {
                simulation.count_event("closes/pins in a fee market");
                market.pin_coins.pop();
            }
        }
    }

    /// The peer sometimes takes an HTLC of `commitment`, with a fee that no claim of ours can exceed.
    fn claim_as_peer(&self, channel_id: ChannelId, commitment: &Transaction) {
        let (simulation, txid) = (&self.simulation, commitment.compute_txid());
        for (vout, output) in (0..).zip(&commitment.output) {
            let (value_sat, spend) = (
                output.value.to_sat(),
                simulation.ledger.get_spend(&OutPoint { txid, vout }),
            );
            if spend.is_none_or(|spend| spend.height.is_none())
                && self.get_model().has_htlc_of(channel_id.0, value_sat)
                && simulation.draw_bool(0.05)
            {
                let spend = OutputSpend {
                    value_sat,
                    fee_sat: PEER_CLAIM_FEE_SAT,
                    padding_count: 0,
                };
                (self.system.peers).send_action(channel_id, ChannelAction::SpendOutput(spend));
            }
        }
    }
}

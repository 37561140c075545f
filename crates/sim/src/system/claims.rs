//! What the peers do on the ledger to take our funds: late claims, high fees and pins.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::ANCHOR_SAT;
use lnquorum_channel::wire::ChannelId;

use super::System;
use super::peers::FundedChannel;
use super::traffic::{HTLC_RANGE_SAT, SMALL_HTLC_RANGE_SAT};
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, OutputSpend};
use lnquorum_testkit::shared_anchor::{MAX_PADDING_COUNT, find_shared_anchor};

/// The feerates that miners require during a pin. They take every claim of a peer but the pin.
pub(super) const PIN_SPIKE_RANGE_SAT_PER_VB: std::ops::RangeInclusive<u64> = 5..=9;
/// More than the cap of any claim of ours. With the padding it is 4 sat/vB.
const HIGH_FEE_SAT: u64 = 350_000;
const PIN_PADDING_COUNT: u32 = 2_000;

/// How a peer acts on one channel.
#[derive(Clone, Copy, Debug)]
pub(super) struct PeerStrategy {
    pub tactic: Tactic,
    /// Until this height the peer claims no HTLC.
    pub claim_height: u32,
    /// The height at which the peer closes the channel to time out its HTLCs, if it has any.
    pub timeout_height: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Tactic {
    LowFee,
    HighFee,
    /// Keeps the commitment in the mempool with a large child, and then claims with a high fee.
    PinCommitment,
    /// Claims an HTLC with a large transaction that is not mined.
    PinHtlc,
}

pub(super) type PeerStrategies = BTreeMap<ChannelId, PeerStrategy>;

impl System {
    /// Makes each peer's moves before the next block.
    pub fn attack_channels(&self, strategies: &PeerStrategies) {
        for (id, channel) in self.list_confirmed_channels() {
            if let Some(strategy) = strategies.get(&id) {
                self.attack_channel(id, &channel, strategy);
            }
        }
    }

    fn attack_channel(&self, id: ChannelId, channel: &FundedChannel, strategy: &PeerStrategy) {
        let ledger = &self.simulation.ledger;
        let Some(close) = ledger.get_spend(&channel.funding_outpoint) else {
            if self.has_expired_htlc(strategy) {
                let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
                self.peers.send_action(id, action);
            }
            return;
        };
        let spend_output = |value_sat, padding_count| {
            self.simulation.funds.record_contest();
            let spend = OutputSpend {
                value_sat,
                fee_sat: HIGH_FEE_SAT,
                padding_count,
            };
            self.peers
                .send_action(id, ChannelAction::SpendOutput(spend));
        };
        let outputs = (0..).zip(&close.transaction.output).map(|(index, output)| {
            let spend = ledger.get_spend(&OutPoint::new(close.txid, index));
            (output.value.to_sat(), spend)
        });
        if close.height.is_none() {
            let is_pinned = outputs
                .into_iter()
                .any(|(_, spend)| spend.is_some_and(|spend| is_pin(&spend.transaction)));
            if strategy.tactic == Tactic::PinCommitment && !is_pinned {
                match find_shared_anchor(&close.transaction) {
                    Some((_, value_sat)) => {
                        spend_output(value_sat, PIN_PADDING_COUNT);
                        self.pin_shared_anchor(id, value_sat);
                    }
                    None => spend_output(ANCHOR_SAT, PIN_PADDING_COUNT),
                }
            }
            return;
        }
        if ledger.get_height() < strategy.claim_height {
            return;
        }
        for (value_sat, spend) in outputs {
            match (strategy.tactic, spend) {
                (_, spend)
                    if SMALL_HTLC_RANGE_SAT.contains(&value_sat)
                        && self.has_expired_htlc(strategy)
                        && spend.as_ref().is_none_or(|spend| spend.height.is_none()) =>
                {
                    spend_output(value_sat, 0)
                }
                _ if !HTLC_RANGE_SAT.contains(&value_sat) => {}

                (Tactic::LowFee, None) => self.peers.send_action(id, ChannelAction::ClaimHtlcs),
                (Tactic::PinHtlc, None) => spend_output(value_sat, PIN_PADDING_COUNT),
                (Tactic::HighFee | Tactic::PinCommitment, spend)
                    if spend.as_ref().is_none_or(|spend| spend.height.is_none()) =>
                {
                    spend_output(value_sat, 0)
                }
                _ => {}
            }
        }
    }

    /// Attaches the largest child that relays, at a feerate just below that of the miners.
    fn pin_shared_anchor(&self, id: ChannelId, value_sat: u64) {
        self.simulation
            .count_event("closes/pins of a shared anchor by a peer");
        let sat_per_vb = self.simulation.ledger.get_behavior().mining_sat_per_vb;
        let spend = OutputSpend {
            value_sat,
            fee_sat: sat_per_vb * 1_000,
            padding_count: MAX_PADDING_COUNT as u32,
        };
        self.peers
            .send_action(id, ChannelAction::SpendOutput(spend));
    }

    fn has_expired_htlc(&self, strategy: &PeerStrategy) -> bool {
        (strategy.timeout_height)
            .is_some_and(|height| height <= self.simulation.ledger.get_height())
    }

    /// Mines a block. If a peer waits to time out an HTLC, it has paid the miner for its commitment.
    pub fn mine_block(&self, strategies: &PeerStrategies) {
        let ledger = &self.simulation.ledger;
        for (id, channel) in self.list_confirmed_channels() {
            let is_paid = strategies.get(&id).is_some_and(|strategy| {
                strategy.tactic != Tactic::PinCommitment && self.has_expired_htlc(strategy)
            });
            if let Some(close) = ledger.get_spend(&channel.funding_outpoint)
                && is_paid
                && close.height.is_none()
                && ledger.mine_transactions(&[close.transaction]).is_ok()
            {
                return self.simulation.funds.record_contest();
            }
        }
        ledger.mine(1);
    }
}

pub(super) fn is_pin(transaction: &Transaction) -> bool {
    transaction.output.len() > PIN_PADDING_COUNT as usize
}

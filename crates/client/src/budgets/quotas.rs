//! Each peer's quota of a shared limit, so that no peer can stop the forwards of the others.
//! No I/O and no clock.
//!
//! No peer takes more than a quarter of the limit. Each HTLC that a peer gets settled promptly
//! earns it a credit, and what all peers take beyond their credits is at most half of the limit.

use std::collections::HashMap;
use std::ops::{Add, Sub};

use lnquorum_protocol::{Rule, Violation};

/// The score at which a peer's credit is its whole quota.
const MAX_SCORE: u64 = 64;

pub(super) type PeerId = [u8; 33];

/// A limit, or a part of one. Both fields are shared out in the same proportions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Usage {
    pub total_sat: u64,
    pub output_count: u64,
}

#[derive(Default)]
pub(super) struct Quotas {
    limit: Usage,
    peers: HashMap<PeerId, Peer>,
    /// The sum of [`Peer::compute_uncredited_sat`].
    uncredited_sat: u64,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The number of promptly settled HTLCs, which each late HTLC halves.
    score: u64,
    usage: Usage,
}

impl Quotas {
    pub fn set_limit(&mut self, limit: Usage) {
        if std::mem::replace(&mut self.limit, limit) != limit {
            let peers = self.peers.values();
            self.uncredited_sat = peers.map(|peer| peer.compute_uncredited_sat(limit)).sum();
        }
    }

    /// Requires that the quota of `peer_id` has room for `added`. A violation names `subject`.
    pub fn check_usage(
        &self,
        peer_id: &PeerId,
        added: Usage,
        subject: &str,
    ) -> Result<(), Violation> {
        let (limit, rule) = (self.limit, Rule::FeeReserve);
        let mut peer = self.peers.get(peer_id).copied().unwrap_or_default();
        let others_sat = self.uncredited_sat - peer.compute_uncredited_sat(limit);
        peer.usage = peer.usage + added;
        rule.require(
            peer.compute_weighted_sat(limit) <= limit.total_sat / 4,
            format_args!("one peer's {subject} within a quarter of {limit}"),
            peer.usage,
        )?;
        let own_sat = peer.compute_uncredited_sat(limit);
        rule.require(
            own_sat == 0 || others_sat + own_sat <= limit.total_sat / 2,
            format_args!(
                "at most {} sat of {subject} beyond the peers' records of settled HTLCs",
                limit.total_sat / 2
            ),
            others_sat + own_sat,
        )
    }

    /// Replaces `previous`, a part of the usage of `peer_id`, with `next`.
    pub fn replace_usage(&mut self, peer_id: PeerId, previous: Usage, next: Usage) {
        self.modify_peer(peer_id, |peer| peer.usage = peer.usage + next - previous);
    }

    pub fn record_prompt_htlcs(&mut self, peer_id: PeerId, htlc_count: u64) {
        self.modify_peer(peer_id, |peer| {
            peer.score = peer.score.saturating_add(htlc_count).min(MAX_SCORE)
        });
    }

    pub fn record_late_htlc(&mut self, peer_id: PeerId) {
        self.modify_peer(peer_id, |peer| peer.score /= 2);
    }

    fn modify_peer(&mut self, peer_id: PeerId, modify: impl FnOnce(&mut Peer)) {
        let peer = self.peers.entry(peer_id).or_default();
        self.uncredited_sat -= peer.compute_uncredited_sat(self.limit);
        modify(peer);
        self.uncredited_sat += peer.compute_uncredited_sat(self.limit);
    }
}

impl Peer {
    /// Returns the peer's larger fraction of the limit's two fields, as a part of its `total_sat`.
    fn compute_weighted_sat(&self, limit: Usage) -> u64 {
        let count_sat = (u128::from(self.usage.output_count) * u128::from(limit.total_sat))
            .checked_div(limit.output_count.into());
        (self.usage.total_sat).max(count_sat.unwrap_or(0) as u64)
    }

    fn compute_uncredited_sat(&self, limit: Usage) -> u64 {
        let credit_sat = (limit.total_sat / 4).div_ceil(MAX_SCORE) * self.score;
        self.compute_weighted_sat(limit).saturating_sub(credit_sat)
    }
}

impl Usage {
    /// Returns the usage of a limit that counts no outputs.
    pub fn from_sat(total_sat: u64) -> Self {
        Self {
            total_sat,
            output_count: 0,
        }
    }

    /// Returns the usage of outputs with `values_sat`.
    pub fn from_outputs(values_sat: impl Iterator<Item = u64>) -> Self {
        values_sat.fold(Self::default(), |usage, total_sat| {
            usage
                + Self {
                    total_sat,
                    output_count: 1,
                }
        })
    }
}

impl std::fmt::Display for Usage {
    fn fmt(&self, output: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(output, "{} sat", self.total_sat)?;
        match self.output_count {
            0 => Ok(()),
            count => write!(output, " and {count} outputs"),
        }
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            total_sat: self.total_sat + other.total_sat,
            output_count: self.output_count + other.output_count,
        }
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            total_sat: self.total_sat - other.total_sat,
            output_count: self.output_count - other.output_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_SAT: u64 = 12_800_000;

    fn build_quotas(limit: Usage) -> Quotas {
        let mut quotas = Quotas::default();
        quotas.set_limit(limit);
        quotas
    }

    fn try_add(quotas: &mut Quotas, peer: u8, amount_sat: u64) -> bool {
        let usage = Usage::from_outputs([amount_sat].into_iter());
        (quotas.check_usage(&[peer; 33], usage, "fee outputs"))
            .map(|()| quotas.replace_usage([peer; 33], Usage::default(), usage))
            .is_ok()
    }

    #[test]
    fn peer_takes_at_most_a_quarter_whatever_its_score() {
        let quotas = &mut build_quotas(Usage::from_sat(LIMIT_SAT));
        quotas.record_prompt_htlcs([1; 33], u64::MAX);
        for peer in [0, 1] {
            assert!(!try_add(quotas, peer, LIMIT_SAT / 4 + 1));
            assert!(try_add(quotas, peer, LIMIT_SAT / 4));
            assert!(!try_add(quotas, peer, 1));
        }
        quotas.replace_usage([0; 33], Usage::from_sat(LIMIT_SAT / 4), Usage::default());
        assert!(try_add(quotas, 0, LIMIT_SAT / 4));
    }

    #[test]
    fn new_peers_leave_half_to_the_credits_of_the_others() {
        let quotas = &mut build_quotas(Usage::from_sat(LIMIT_SAT));
        let added = (0..100).filter(|&peer| try_add(quotas, peer, LIMIT_SAT / 100));
        assert_eq!(added.count(), 50);
        assert!(!try_add(quotas, 200, 1000));
        quotas.record_prompt_htlcs([200; 33], 1);
        assert!(try_add(quotas, 200, LIMIT_SAT / 256));
        assert!(!try_add(quotas, 200, 1));
        quotas.record_prompt_htlcs([201; 33], MAX_SCORE);
        quotas.record_late_htlc([201; 33]);
        assert!(!try_add(quotas, 201, LIMIT_SAT / 8 + 1));
        assert!(try_add(quotas, 201, LIMIT_SAT / 8));

        quotas.set_limit(Usage::from_sat(2 * LIMIT_SAT));
        assert!(try_add(quotas, 202, LIMIT_SAT / 2));
        assert!(!try_add(quotas, 203, 1));
    }

    #[test]
    fn small_outputs_count_by_their_number() {
        let quotas = &mut build_quotas(Usage {
            total_sat: LIMIT_SAT,
            output_count: 152,
        });
        let counts =
            [0, 1, 2].map(|peer| (0..).take_while(|_| try_add(quotas, peer, 8000)).count());
        assert_eq!(counts, [38, 38, 0]);
    }
}

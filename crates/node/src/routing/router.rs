//! Divides one payment among its paths, and learns from the failures of its parts.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use lnquorum_channel::wire::{FailureCode, ShortChannelId};
use lnquorum_protocol::Slot;

use super::{Hop, PlannedPart, RemoteFailure, add_fees, subtract_fees};
use crate::payment_split::split_amount;

/// After a failure for lack of balance, a channel gets this many sixteenths of what it may still have.
/// The next value applies only if the payment does not fit otherwise.
const BALANCE_SIXTEENTHS: [u64; 4] = [8, 12, 14, 15];

/// One of our usable channels.
#[derive(Clone, Debug)]
pub(crate) struct FirstChannel {
    pub slot: Slot,
    pub peer_id: [u8; 33],
    /// The amounts that one more HTLC can have.
    pub range_msat: RangeInclusive<u64>,
}

/// Why an amount cannot be sent.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum PlanError {
    #[error("the usable channels with the peer can send {capacity_msat} of {amount_msat} msat")]
    DirectCapacity {
        capacity_msat: u64,
        amount_msat: u64,
    },
    #[error("the known routes can deliver {capacity_msat} of {amount_msat} msat")]
    RouteCapacity {
        capacity_msat: u64,
        amount_msat: u64,
    },
    #[error("no split of {amount_msat} msat meets the peer's htlc_minimum_msat")]
    BelowMinimum { amount_msat: u64 },
    #[error("the payee accepts only one part, and no route can deliver {amount_msat} msat")]
    SinglePart { amount_msat: u64 },
    #[error(
        "the route's fee is {fee_msat} msat, but only {limit_msat} msat of the fee limit are left"
    )]
    FeeLimit { fee_msat: u64, limit_msat: u64 },
}

/// What one payment knows of another node's channel.
#[derive(Clone, Default)]
struct ChannelBounds {
    /// What the parts that have not failed send over it.
    used_msat: u64,
    /// The least total for which it has lacked the balance, or 0 if it is unusable.
    failed_msat: Option<u64>,
    /// The limits on one HTLC, from a `channel_update`.
    htlc_range_msat: Option<RangeInclusive<u64>>,
}

/// The paths of one payment.
#[derive(Clone)]
pub(crate) struct Router {
    payee_id: [u8; 33],
    paths: Vec<Vec<Hop>>,
    allows_parts: bool,
    /// The most blocks that a path's expiry deltas may total.
    max_delta_blocks: u32,
    bounds: BTreeMap<([u8; 33], ShortChannelId), ChannelBounds>,
    /// Our channels on which a part has failed without a forwarding node's fault.
    failed_slots: Vec<Slot>,
}

impl Router {
    /// Each of `paths` ends at the payee, and an empty one is a direct payment.
    pub fn new(
        payee_id: [u8; 33],
        paths: Vec<Vec<Hop>>,
        allows_parts: bool,
        max_delta_blocks: u32,
    ) -> Self {
        Self {
            payee_id,
            paths,
            allows_parts,
            max_delta_blocks,
            bounds: BTreeMap::new(),
            failed_slots: Vec::new(),
        }
    }

    /// Lists the nodes at which the paths start, without duplicates.
    pub fn list_first_nodes(&self) -> Vec<[u8; 33]> {
        let mut node_ids = Vec::from_iter(self.paths.iter().map(|path| self.get_first_node(path)));
        node_ids.sort_unstable();
        node_ids.dedup();
        node_ids
    }

    fn get_first_node(&self, path: &[Hop]) -> [u8; 33] {
        (path.first()).map_or(self.payee_id, |hop| hop.node_id.to_compressed())
    }

    /// Returns parts that deliver `amount_msat`, on the cheapest paths. Pass each to [`Self::record_offer`].
    pub fn plan_parts(
        &self,
        amount_msat: u64,
        channels: &[FirstChannel],
        limit_msat: u64,
    ) -> Result<Vec<PlannedPart>, PlanError> {
        let mut capacity_msat = 0;
        for sixteenths in BALANCE_SIXTEENTHS {
            let candidates = self.list_candidates(amount_msat, channels, sixteenths);
            let ranges = Vec::from_iter(
                candidates
                    .iter()
                    .map(|(min_msat, part)| *min_msat..=part.amount_msat),
            );
            capacity_msat = ranges.iter().map(|range| range.end()).sum();
            let mut parts = Vec::from_iter(candidates.into_iter().map(|(_, part)| part));
            if !self.allows_parts {
                parts.retain(|part| part.amount_msat == amount_msat);
                parts.truncate(1);
            } else {
                let mut amounts_msat = split_amount(amount_msat, &ranges).into_iter().flatten();
                parts.retain_mut(|part| {
                    part.amount_msat = amounts_msat.next().unwrap_or(0);
                    part.amount_msat > 0
                });
            }
            let fee_msat = parts.iter().map(PlannedPart::compute_fee_msat).sum();
            if fee_msat > limit_msat {
                return Err(PlanError::FeeLimit {
                    fee_msat,
                    limit_msat,
                });
            } else if !parts.is_empty() {
                return Ok(parts);
            }
        }
        Err(match capacity_msat < amount_msat {
            _ if !self.allows_parts => PlanError::SinglePart { amount_msat },
            true if self.paths.iter().all(Vec::is_empty) => PlanError::DirectCapacity {
                capacity_msat,
                amount_msat,
            },
            true => PlanError::RouteCapacity {
                capacity_msat,
                amount_msat,
            },
            false => PlanError::BelowMinimum { amount_msat },
        })
    }

    /// Returns the largest part of at most `amount_msat` on the cheapest path that can deliver any.
    pub fn plan_largest_part(
        &self,
        amount_msat: u64,
        channels: &[FirstChannel],
    ) -> Option<PlannedPart> {
        let candidates = self.list_candidates(amount_msat, channels, BALANCE_SIXTEENTHS[0]);
        (candidates.into_iter())
            .find_map(|(min_msat, part)| (min_msat <= part.amount_msat).then_some(part))
    }

    /// Lists the largest part for each pair of a path and a channel, each with its least amount, in the order
    /// of preference. If the payee allows parts, all of them fit the channels together.
    fn list_candidates(
        &self,
        amount_msat: u64,
        channels: &[FirstChannel],
        sixteenths: u64,
    ) -> Vec<(u64, PlannedPart)> {
        let mut pairs = Vec::new();
        for path in &self.paths {
            let delta_blocks: u64 = path
                .iter()
                .map(|hop| u64::from(hop.expiry_delta_blocks))
                .sum();
            let first_node = self.get_first_node(path);
            let channels = channels
                .iter()
                .filter(|channel| channel.peer_id == first_node);
            if delta_blocks <= self.max_delta_blocks.into() {
                pairs.extend(channels.map(|channel| (path, channel)));
            }
        }
        pairs.sort_by_cached_key(|(path, channel)| {
            let has_failed = self.failed_slots.contains(&channel.slot);
            (
                has_failed,
                add_fees(path, amount_msat),
                Reverse(*channel.range_msat.end()),
            )
        });
        let (mut offered_msat, mut forwarded_msat) = (BTreeMap::new(), BTreeMap::new());
        let mut candidates = Vec::new();
        for (path, channel) in pairs {
            let offered_msat = offered_msat.entry(channel.slot).or_insert(0);
            let mut max_msat = subtract_fees(path, channel.range_msat.end() - *offered_msat);
            let mut min_msat = subtract_fees(path, channel.range_msat.start() - 1) + 1;
            for (index, hop) in path.iter().enumerate() {
                let (bounds, later_hops) = (self.bounds.get(&hop.get_key()), &path[index + 1..]);
                let Some(bounds) = bounds else { continue };
                if let Some(failed_msat) = bounds.failed_msat {
                    let balance_msat = failed_msat
                        .saturating_sub(bounds.used_msat)
                        .saturating_mul(sixteenths)
                        / 16;
                    let planned_msat = forwarded_msat.get(&hop.get_key()).copied().unwrap_or(0);
                    max_msat = max_msat.min(subtract_fees(
                        later_hops,
                        balance_msat.saturating_sub(planned_msat),
                    ));
                }
                if let Some(range) = &bounds.htlc_range_msat {
                    min_msat = min_msat
                        .max(subtract_fees(later_hops, range.start().saturating_sub(1)) + 1);
                    max_msat = max_msat.min(subtract_fees(later_hops, *range.end()));
                }
            }
            if min_msat > max_msat {
                continue;
            }
            let part = PlannedPart {
                slot: channel.slot,
                hops: path.clone(),
                amount_msat: max_msat.min(amount_msat),
            };
            if self.allows_parts && min_msat <= amount_msat {
                *offered_msat += part.compute_offered_msat();
                for (index, hop) in path.iter().enumerate() {
                    *forwarded_msat.entry(hop.get_key()).or_insert(0) +=
                        part.compute_forwarded_msat(index);
                }
            }
            if self.allows_parts || min_msat <= amount_msat {
                candidates.push((min_msat, part));
            }
        }
        candidates
    }

    /// Counts `part` against the balances of its channels.
    pub fn record_offer(&mut self, part: &PlannedPart) {
        for (index, hop) in part.hops.iter().enumerate() {
            self.bounds.entry(hop.get_key()).or_default().used_msat +=
                part.compute_forwarded_msat(index);
        }
    }

    /// Learns from the failure of `part`. Returns whether that has changed a forwarding node's terms or
    /// bounds, so that the next attempt differs.
    pub fn record_failure(&mut self, part: &PlannedPart, remote: Option<&RemoteFailure>) -> bool {
        let is_explained = remote.is_some_and(|remote| self.restrict_hop(part, remote));
        for (index, hop) in part.hops.iter().enumerate() {
            self.bounds.entry(hop.get_key()).or_default().used_msat -=
                part.compute_forwarded_msat(index);
        }
        if !is_explained {
            self.failed_slots.push(part.slot);
            // Any node of the path may have hidden the cause, so the paths of equal fee take turns.
            self.paths.sort_by_key(|path| *path == part.hops);
        }
        is_explained
    }

    fn restrict_hop(&mut self, part: &PlannedPart, remote: &RemoteFailure) -> bool {
        let (Some(hop), failure) = (part.hops.get(remote.hop_index), &remote.failure) else {
            return false;
        };
        if failure.code == FailureCode::TEMPORARY_NODE_FAILURE && self.paths.len() == 1 {
            return false;
        }
        let key = hop.get_key();
        let bounds = self.bounds.entry(key).or_default();
        let mut has_new_terms = false;
        if let Some(update) =
            (failure.channel_update.as_ref()).filter(|update| update.is_signed_by(&hop.node_id))
        {
            let updated = Hop::from_terms(hop.node_id, hop.short_channel_id, &update.terms);
            let range_msat = update.terms.htlc_minimum_msat..=update.terms.htlc_maximum_msat;
            has_new_terms = updated != *hop
                || !range_msat.contains(&part.compute_forwarded_msat(remote.hop_index));
            bounds.htlc_range_msat = Some(range_msat);
            (self
                .paths
                .iter_mut()
                .flatten()
                .filter(|hop| hop.get_key() == key))
            .for_each(|hop| *hop = updated);
        }
        let failed_msat = match failure.code {
            FailureCode::FEE_INSUFFICIENT
            | FailureCode::INCORRECT_CLTV_EXPIRY
            | FailureCode::AMOUNT_BELOW_MINIMUM
                if has_new_terms =>
            {
                return true;
            }
            FailureCode::TEMPORARY_CHANNEL_FAILURE => bounds.used_msat,
            _ => 0,
        };
        bounds.failed_msat = Some(failed_msat.min(bounds.failed_msat.unwrap_or(u64::MAX)));
        true
    }
}

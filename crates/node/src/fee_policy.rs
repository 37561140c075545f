//! The routing fees that forwards must pay.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::ChannelId;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::control::FeeSchedule;
use crate::payment_store::{PaymentStore, Record};

/// The fee for a forward that leaves through a channel. The default is no fee.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct FeePolicy {
    /// The constant part.
    pub base_msat: u32,
    /// Millionths of the outgoing amount.
    pub proportional_ppm: u32,
}

impl FeePolicy {
    /// Computes BOLT 7's fee for an outgoing HTLC of `amount_msat`.
    pub fn compute_fee_msat(self, amount_msat: u64) -> u128 {
        u128::from(self.base_msat)
            + u128::from(amount_msat) * u128::from(self.proportional_ppm) / 1_000_000
    }
}

/// The default policy, and those of single channels.
#[derive(Default)]
pub struct FeePolicies {
    /// The key `None` has the default.
    policies: RwLock<BTreeMap<Option<ChannelId>, FeePolicy>>,
}

impl FeePolicies {
    /// Loads the policies from `store`.
    pub fn load(store: &PaymentStore) -> io::Result<Self> {
        let policies = Self::default();
        (store.read_records()?.iter()).for_each(|record| policies.apply_record(record));
        Ok(policies)
    }

    /// Tells whether `fee_msat` pays for an HTLC of `amount_msat` on the outgoing `channel_id`.
    pub(crate) fn is_fee_sufficient(
        &self,
        channel_id: ChannelId,
        amount_msat: u64,
        fee_msat: u64,
    ) -> bool {
        u128::from(fee_msat) >= self.get_policy(channel_id).compute_fee_msat(amount_msat)
    }

    /// Returns the policy for forwards that leave through `channel_id`.
    pub(crate) fn get_policy(&self, channel_id: ChannelId) -> FeePolicy {
        let policies = self.policies.read();
        let policy = policies.get(&Some(channel_id)).or(policies.get(&None));
        policy.copied().unwrap_or_default()
    }

    pub(crate) fn apply_record(&self, record: &Record) {
        if let Record::FeePolicy { channel_id, policy } = *record {
            match policy {
                Some(policy) => self.policies.write().insert(channel_id, policy),
                None => self.policies.write().remove(&channel_id),
            };
        }
    }

    /// Tells whether this host knows of no fee, not even 0.
    pub(crate) fn is_empty(&self) -> bool {
        self.policies.read().is_empty()
    }

    /// Returns all policies.
    pub fn build_schedule(&self) -> FeeSchedule {
        let policies = self.policies.read();
        FeeSchedule {
            default: policies.get(&None).copied().unwrap_or_default(),
            channels: (policies.iter())
                .filter_map(|(&channel_id, &policy)| Some((channel_id?.to_string(), policy)))
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fee_rounds_down_and_does_not_overflow() {
        let policy = FeePolicy {
            base_msat: 200,
            proportional_ppm: 2000,
        };
        assert_eq!(policy.compute_fee_msat(4_999_999), 10_199);
        let policy = FeePolicy {
            base_msat: 1,
            proportional_ppm: 1_000_000,
        };
        assert_eq!(policy.compute_fee_msat(u64::MAX), 1 << 64);
    }
}

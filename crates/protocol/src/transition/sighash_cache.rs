//! The sighashes of commitments that this device has just signed.
//!
//! The next step proves the complete signature on such a commitment. Checking that needs only the
//! sighash, but computing it takes a curve operation for each output.

use std::collections::HashMap;

use lnquorum_channel::{ChannelContext, CommitmentContent};
use lnquorum_crypto::{Digest, hash_tagged};
use parking_lot::Mutex;

use crate::Slot;

/// An entry is read one round trip after it is written, so few are live at one time.
const ENTRY_COUNT: Slot = 4096;

/// A direct-mapped cache by slot. An entry names all inputs of its sighash, so a stale one is a miss.
#[derive(Default)]
pub struct SighashCache(Mutex<HashMap<Slot, (Digest, [u8; 32])>>);

impl SighashCache {
    /// Records the funding `sighash` of the commitment that `context` builds from `content`.
    pub(crate) fn insert(
        &self,
        slot: Slot,
        context: &ChannelContext,
        content: &CommitmentContent,
        sighash: [u8; 32],
    ) {
        let entry = (hash_inputs(context, content), sighash);
        self.0.lock().insert(slot % ENTRY_COUNT, entry);
    }

    /// Removes the entry of `slot`, and returns its sighash if it has the same inputs.
    pub(crate) fn take(
        &self,
        slot: Slot,
        context: &ChannelContext,
        content: &CommitmentContent,
    ) -> Option<[u8; 32]> {
        let (digest, sighash) = self.0.lock().remove(&(slot % ENTRY_COUNT))?;
        (digest == hash_inputs(context, content)).then_some(sighash)
    }
}

fn hash_inputs(context: &ChannelContext, content: &CommitmentContent) -> Digest {
    hash_tagged("lnquorum/sighash-cache/v1", &(context, content))
}

#[cfg(test)]
mod tests {
    use bitcoin::OutPoint;
    use lnquorum_channel::{ChannelParameters, PartyConfig, PartyKeys, Side};
    use lnquorum_crypto::Point;

    use super::*;

    fn build_inputs(funding_sat: u64, number: u64) -> (ChannelContext, CommitmentContent) {
        let [local_keys, remote_keys] = [1, 2].map(|byte| {
            let point = Point::from_secret(&[byte; 32]).unwrap();
            PartyKeys {
                funding_key: point,
                revocation_basepoint: point,
                payment_basepoint: point,
                delayed_payment_basepoint: point,
                htlc_basepoint: point,
            }
        });
        let config = PartyConfig {
            dust_limit_sat: 354,
            to_self_delay: 144,
            channel_reserve_sat: 0,
            max_accepted_htlcs: 483,
            max_htlc_value_in_flight_msat: u64::MAX,
            htlc_minimum_msat: 1,
        };
        let context = ChannelContext::new(ChannelParameters {
            local_keys,
            remote_keys,
            local_config: config,
            remote_config: config,
            funder: Side::Local,
            funding_outpoint: OutPoint::null(),
            funding_sat,
        });
        let content = CommitmentContent {
            owner: Side::Remote,
            number,
            per_commitment_point: remote_keys.funding_key,
            feerate_per_kw: 253,
            local_balance_msat: 1_000_000,
            remote_balance_msat: 0,
            htlcs: Vec::new(),
        };
        (context.unwrap(), content)
    }

    #[test]
    fn entry_is_returned_once_and_only_for_the_same_inputs() {
        let cache = SighashCache::default();
        let (context, content) = build_inputs(5_000, 1);
        for (funding_sat, number, expected) in [
            (5_000, 1, Some([7; 32])),
            (5_000, 2, None),
            (6_000, 1, None),
        ] {
            cache.insert(3, &context, &content, [7; 32]);
            let (other_context, other_content) = build_inputs(funding_sat, number);
            assert_eq!(cache.take(3, &other_context, &other_content), expected);
            assert_eq!(cache.take(3, &context, &content), None);
        }
    }
}

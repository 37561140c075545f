//! Credits: what the charge of a payment no longer counts, because the payment failed or returned to us.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Attested, Charge, ChargeSubject, Cluster, OfferId, Slot, Statement};

/// The first half of a return's preimage names its payment, and the second half is random.
const PREIMAGE_HALF_SIZE: usize = 16;

/// The credits that one voter knows, in msat, by the subject and the amount of their charges.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CreditReport(pub BTreeMap<(ChargeSubject, u64), u64>);

impl Statement for CreditReport {
    const TAG: &'static str = "lnquorum/credit-report/v1";
}

impl CreditReport {
    /// Returns the K-th highest credit of each charge in `reports`, which an honest voter has therefore
    /// granted. Reports with an invalid signature, and those beyond the number of voters, are ignored.
    pub fn select_confirmed(cluster: &Cluster, reports: &[Arc<Attested<Self>>]) -> Self {
        let reports = BTreeMap::from_iter(
            (reports.iter().take(cluster.voters().len()))
                .filter(|report| cluster.verify_attested(report).is_ok())
                .map(|report| (report.vote.voter, &report.statement)),
        );
        let mut credits = BTreeMap::<_, Vec<u64>>::new();
        for (&key, &credit_msat) in reports.values().flat_map(|report| &report.0) {
            credits.entry(key).or_default().push(credit_msat);
        }
        let index = usize::from(cluster.threshold().k()) - 1;
        let confirmed = credits.into_iter().filter_map(|(key, mut credits_msat)| {
            credits_msat.sort_unstable();
            Some((key, credits_msat.into_iter().nth_back(index)?))
        });
        Self(confirmed.collect())
    }

    /// Returns the credit of `charge`.
    pub fn get_credit_msat(&self, charge: &Charge) -> u64 {
        (self.0.get(&(charge.subject, charge.amount_msat))).map_or(0, |&credit_msat| credit_msat)
    }
}

/// Returns a preimage whose incoming HTLC credits the payment with `offer_id` on `slot`, and no other.
///
/// A lagging voter cannot tell when a step was certified. With any preimage, a hostile node could replay
/// the payments that we have received to that voter, as the returns of new charges.
pub fn build_return_preimage(
    slot: Slot,
    offer_id: OfferId,
    randomness: &[u8; PREIMAGE_HALF_SIZE],
) -> [u8; 32] {
    let (slot, offer_id) = (slot.to_be_bytes(), offer_id.to_be_bytes());
    let input = [&b"lnquorum/return/v1"[..], &slot, &offer_id, randomness].concat();
    let mut preimage = sha256::Hash::hash(&input).to_byte_array();
    preimage[PREIMAGE_HALF_SIZE..].copy_from_slice(randomness);
    preimage
}

/// Tells whether [`build_return_preimage`] has built `preimage` for `slot` and `offer_id`.
pub(crate) fn is_return_preimage(preimage: &[u8; 32], slot: Slot, offer_id: OfferId) -> bool {
    (preimage.last_chunk())
        .is_some_and(|randomness| build_return_preimage(slot, offer_id, randomness) == *preimage)
}

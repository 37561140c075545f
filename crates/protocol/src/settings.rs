//! The part of the manifest that K console approvals can amend.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::PublicIdentity;
use serde::{Deserialize, Serialize};

/// One version of the coordinator keys and the policy limits.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    /// 0 in the manifest; each amendment adds one.
    pub version: u32,
    /// The only key that may propose steps.
    pub node_key: PublicIdentity,
    /// Keys that may read records, close, sweep and punish.
    pub watchtower_keys: Vec<PublicIdentity>,
    /// While set, devices sign no newly offered HTLC. Settlements and closes continue.
    pub suspended: bool,
    /// The limits of the policy rules.
    pub limits: Limits,
}

impl Settings {
    /// Tells whether `key` is the node's or a watchtower's.
    pub fn has_coordinator(&self, key: &PublicIdentity) -> bool {
        self.node_key == *key || self.watchtower_keys.contains(key)
    }
}

/// The limits of the policy rules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Key slots that the cluster may ever reserve.
    pub max_slot_count: u32,
    /// Shortest delay on either party's own outputs. It is the time available to punish a breach.
    pub min_contest_delay_blocks: u16,
    /// Longest delay on either party's own outputs.
    pub max_contest_delay_blocks: u16,
    /// Largest dust limit, and largest `htlc_minimum`, of either party.
    pub max_dust_limit_sat: u64,
    /// Largest reserve that the peer may impose on us, relative to the capacity.
    pub max_reserve_percent: u8,
    /// Lowest commitment feerate.
    pub min_feerate_per_kw: u32,
    /// Highest commitment feerate.
    pub max_feerate_per_kw: u32,
    /// Largest total, per channel and direction, of offered or forwarded HTLCs that have no output.
    pub max_dust_exposure_sat: u64,
    /// Least difference between the expiries of an incoming HTLC and its forward.
    pub min_expiry_gap_blocks: u32,
    /// Least distance between the ledger's height and the expiry of a newly offered HTLC.
    pub min_expiry_margin_blocks: u32,
    /// Greatest distance between the ledger's height and the expiry of a newly offered HTLC.
    pub max_expiry_distance_blocks: u32,
    /// Confirmations after which a transaction counts as final.
    pub confirmation_depth: u32,
    /// What each device lets the node pay in 24 hours without an approval.
    pub daily_spending_limit_sat: u64,
    /// Largest fee of a funding transaction, for each channel that it funds.
    pub max_funding_fee_sat: u64,
    /// Least change that a funding transaction leaves in the wallet for anchor fees.
    pub anchor_reserve_sat: u64,
    /// Largest fee that we pay in a mutual close.
    pub max_closing_fee_sat: u64,
    /// Largest fee of a sweep, penalty, anchor or HTLC transaction, relative to the value at stake.
    pub max_claim_fee_percent: u8,
    /// Highest feerate of a transaction whose fee the wallet pays, and of an uncontested sweep.
    pub max_bump_feerate_per_kw: u32,
    /// What the fee reserve must hold for devices to sign a forward. It also bounds the forwards in
    /// flight. With 0, forwards need no reserve, and a hostile node can steal them.
    pub fee_reserve_sat: u64,
}

/// Starts encoding 2 of [`Limits`]. Encoding 1 starts with `max_slot_count`, which is never 0.
const ENCODING_2_MARKER: u32 = 0;

/// Encoding 1 is `max_slot_count` and the listed fields. Encoding 2 puts its marker and
/// `fee_reserve_sat` before them.
/// Limits without a fee reserve keep encoding 1, because the cluster id and approvals sign its bytes.
macro_rules! define_limits_encoding {
    ($($field:ident),*) => {
        impl BorshSerialize for Limits {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                if self.fee_reserve_sat != 0 || self.max_slot_count == ENCODING_2_MARKER {
                    BorshSerialize::serialize(&(ENCODING_2_MARKER, self.fee_reserve_sat), writer)?;
                }
                BorshSerialize::serialize(&self.max_slot_count, writer)?;
                $(BorshSerialize::serialize(&self.$field, writer)?;)*
                Ok(())
            }
        }

        impl BorshDeserialize for Limits {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let (fee_reserve_sat, max_slot_count) = match u32::deserialize_reader(reader)? {
                    ENCODING_2_MARKER => match <(u64, u32)>::deserialize_reader(reader)? {
                        (0, 1..) => return Err(io::Error::new(
                            io::ErrorKind::InvalidData,
                            "limits with fee_reserve_sat 0 must have encoding 1",
                        )),
                        fields => fields,
                    },
                    max_slot_count => (0, max_slot_count),
                };
                Ok(Self {
                    fee_reserve_sat,
                    max_slot_count,
                    $($field: BorshDeserialize::deserialize_reader(reader)?,)*
                })
            }
        }
    };
}

define_limits_encoding!(
    min_contest_delay_blocks,
    max_contest_delay_blocks,
    max_dust_limit_sat,
    max_reserve_percent,
    min_feerate_per_kw,
    max_feerate_per_kw,
    max_dust_exposure_sat,
    min_expiry_gap_blocks,
    min_expiry_margin_blocks,
    max_expiry_distance_blocks,
    confirmation_depth,
    daily_spending_limit_sat,
    max_funding_fee_sat,
    anchor_reserve_sat,
    max_closing_fee_sat,
    max_claim_fee_percent,
    max_bump_feerate_per_kw
);

impl Limits {
    /// Returns the part of the anchor reserve that only a watchtower may spend on fees.
    pub fn get_watchtower_reserve_sat(&self) -> u64 {
        self.anchor_reserve_sat / 2
    }

    /// Checks that the limits are consistent, and that none disables a safety rule or every close.
    /// The error names the first limit that is out of range.
    pub fn validate(&self) -> Result<(), String> {
        const MAX_AMOUNT_SAT: u64 = 21_000_000 * 100_000_000;
        /// The minimum relay feerate of 1 sat/vB, rounded up.
        const MIN_FEERATE_PER_KW: u64 = 253;
        /// The smallest `dust_limit_satoshis` of BOLT 2.
        const MIN_DUST_LIMIT_SAT: u64 = 354;
        /// BIP 68 has 16 bits for a delay; no other distance needs more.
        const MAX_BLOCK_COUNT: u64 = u16::MAX as u64;
        macro_rules! check_range {
            ($field:ident, $range:expr) => {
                let (value, range) = (u64::from(self.$field), $range);
                if !range.contains(&value) {
                    let (name, start, end) = (stringify!($field), range.start(), range.end());
                    return Err(format!("{name} must be from {start} to {end}, got {value}"));
                }
            };
        }
        let max_feerate_per_kw = u64::from(u32::MAX);
        check_range!(max_slot_count, 2..=u64::from(u32::MAX));
        check_range!(confirmation_depth, 1..=100);
        let depth = u64::from(self.confirmation_depth);
        check_range!(min_contest_delay_blocks, depth + 1..=MAX_BLOCK_COUNT);
        check_range!(
            max_contest_delay_blocks,
            self.min_contest_delay_blocks.into()..=MAX_BLOCK_COUNT
        );
        check_range!(max_dust_limit_sat, MIN_DUST_LIMIT_SAT..=MAX_AMOUNT_SAT);
        check_range!(max_reserve_percent, 1..=100);
        check_range!(min_feerate_per_kw, 1..=max_feerate_per_kw);
        check_range!(
            max_feerate_per_kw,
            MIN_FEERATE_PER_KW.max(self.min_feerate_per_kw.into())..=max_feerate_per_kw
        );
        check_range!(max_dust_exposure_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(min_expiry_gap_blocks, depth + 1..=MAX_BLOCK_COUNT);
        check_range!(min_expiry_margin_blocks, 1..=MAX_BLOCK_COUNT);
        check_range!(
            max_expiry_distance_blocks,
            self.min_expiry_margin_blocks.into()..=MAX_BLOCK_COUNT
        );
        check_range!(daily_spending_limit_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(max_funding_fee_sat, 1..=MAX_AMOUNT_SAT);
        check_range!(anchor_reserve_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(fee_reserve_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(max_closing_fee_sat, 1..=MAX_AMOUNT_SAT);
        check_range!(max_claim_fee_percent, 1..=100);
        check_range!(
            max_bump_feerate_per_kw,
            MIN_FEERATE_PER_KW..=max_feerate_per_kw
        );
        Ok(())
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_slot_count: 1_000_000,
            min_contest_delay_blocks: 144,
            max_contest_delay_blocks: 2016,
            max_dust_limit_sat: 1_000,
            max_reserve_percent: 20,
            min_feerate_per_kw: 253,
            max_feerate_per_kw: 25_000,
            max_dust_exposure_sat: 25_000,
            min_expiry_gap_blocks: 34,
            min_expiry_margin_blocks: 10,
            max_expiry_distance_blocks: 4032,
            confirmation_depth: 3,
            daily_spending_limit_sat: 0,
            max_funding_fee_sat: 50_000,
            anchor_reserve_sat: 25_000,
            max_closing_fee_sat: 25_000,
            max_claim_fee_percent: 50,
            max_bump_feerate_per_kw: 125_000,
            fee_reserve_sat: 10_000_000,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_have_one_encoding_that_depends_on_the_fee_reserve() {
        let with_reserve = Limits::default();
        let without_reserve = Limits {
            fee_reserve_sat: 0,
            ..with_reserve.clone()
        };
        let [mut second, first] = [with_reserve, without_reserve].map(|limits| {
            let bytes = borsh::to_vec(&limits).unwrap();
            assert_eq!(borsh::from_slice::<Limits>(&bytes).unwrap(), limits);
            bytes
        });
        assert_eq!(second[12..], first);
        second[4..12].fill(0);
        assert!(borsh::from_slice::<Limits>(&second).is_err());
    }
}

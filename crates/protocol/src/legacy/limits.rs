//! Encodings 1 to 3 of [`Limits`].
//!
//! Encoding 1 is `max_slot_count`, which is never 0, and the fields listed below. Encoding 2 puts
//! its marker and `fee_reserve_sat` before them. Encoding 3 has its marker, `daily_fee_limit_sat`
//! and `allowance_slot` before `fee_reserve_sat`.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Limits, PAYMENT_SLOT, Slot};

const ENCODING_2_MARKER: u32 = 0;
const ENCODING_3_MARKER: u64 = u64::MAX;

/// The `daily_fee_limit_sat` and the `allowance_slot` that encodings 1 and 2 imply.
const IMPLIED_LIMITS: (u64, Slot) = (10_000_000, PAYMENT_SLOT);

/// Returns `limits` in the lowest of the three encodings that holds them, if one does.
pub(crate) fn encode_limits(limits: &Limits) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    write_limits(limits, &mut bytes).ok()?;
    (read_limits(&mut &bytes[..]).ok()? == *limits).then_some(bytes)
}

macro_rules! define_encoding {
    ($($field:ident),*) => {
        fn write_limits(limits: &Limits, bytes: &mut Vec<u8>) -> io::Result<()> {
            let added = (limits.daily_fee_limit_sat, limits.allowance_slot);
            if added != IMPLIED_LIMITS {
                (ENCODING_2_MARKER, ENCODING_3_MARKER, added, limits.fee_reserve_sat).serialize(bytes)?;
            } else if limits.fee_reserve_sat != 0 {
                (ENCODING_2_MARKER, limits.fee_reserve_sat).serialize(bytes)?;
            }
            limits.max_slot_count.serialize(bytes)?;
            $(limits.$field.serialize(bytes)?;)*
            Ok(())
        }

        /// Reads limits in one of the three encodings. The limits that none of them has take
        /// their defaults: if such a default changes after its release, list the old value here.
        pub(crate) fn read_limits(reader: &mut impl Read) -> io::Result<Limits> {
            let ((daily_fee_limit_sat, allowance_slot), fee_reserve_sat, max_slot_count) =
                read_header(reader)?;
            let mut limits = Limits {
                daily_fee_limit_sat,
                allowance_slot,
                fee_reserve_sat,
                max_slot_count,
                ..Limits::default()
            };
            $(limits.$field = BorshDeserialize::deserialize_reader(reader)?;)*
            Ok(limits)
        }
    };
}

define_encoding!(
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

/// Reads the two limits of encoding 3, `fee_reserve_sat` and `max_slot_count`.
fn read_header(reader: &mut impl Read) -> io::Result<((u64, Slot), u64, u32)> {
    match u32::deserialize_reader(reader)? {
        ENCODING_2_MARKER => match u64::deserialize_reader(reader)? {
            ENCODING_3_MARKER => BorshDeserialize::deserialize_reader(reader),
            fee_reserve_sat => {
                let max_slot_count = u32::deserialize_reader(reader)?;
                Ok((IMPLIED_LIMITS, fee_reserve_sat, max_slot_count))
            }
        },
        max_slot_count => Ok((IMPLIED_LIMITS, 0, max_slot_count)),
    }
}

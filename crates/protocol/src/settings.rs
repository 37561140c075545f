//! The part of the manifest that K console approvals can amend.

use std::io::{self, Read, Write};

use bitcoin::{Script, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::PublicIdentity;
use serde::{Deserialize, Serialize};

use crate::{PAYMENT_SLOT, Slot, legacy};

/// One version of the coordinator keys and the policy limits.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// 0 in the manifest; each amendment adds one.
    pub version: u32,
    /// The only key that may propose steps.
    pub node_key: PublicIdentity,
    /// Keys that may read records, close, sweep and punish.
    pub watchtower_keys: Vec<PublicIdentity>,
    /// Keys that may only read, and submit approved admin operations. They are not coordinators.
    pub operator_keys: Vec<PublicIdentity>,
    /// While set, devices sign no newly offered HTLC. Settlements and closes continue.
    pub suspended: bool,
    /// The limits of the policy rules.
    pub limits: Limits,
    /// The only scripts that a withdrawal may pay. An empty list allows any.
    pub withdrawal_scripts: Vec<ScriptBuf>,
}

impl Settings {
    /// The most entries of `withdrawal_scripts`.
    pub const MAX_WITHDRAWAL_SCRIPT_COUNT: usize = 64;

    /// Tells whether a withdrawal may pay `script`.
    pub fn allows_withdrawal_to(&self, script: &Script) -> bool {
        let scripts = &self.withdrawal_scripts;
        scripts.is_empty() || scripts.iter().any(|allowed| allowed == script)
    }

    /// Tells whether `key` is the node's or a watchtower's.
    pub fn has_coordinator(&self, key: &PublicIdentity) -> bool {
        self.node_key == *key || self.watchtower_keys.contains(key)
    }
}

/// Takes the place of the version in settings that have operator keys. Other settings keep the
/// encoding without them, because the cluster id and approvals sign its bytes.
const OPERATOR_KEYS_MARKER: u32 = u32::MAX;

/// Precedes the version of an encoding of [`Settings`]. In encoding 2 it would announce 2^32 - 1 keys.
const SETTINGS_TAG: [u8; 16] = *b"\xff\xff\xff\xff\xff\xff\xff\xffsettings";
/// The encoding of settings that have `withdrawal_scripts`.
const SETTINGS_ENCODING: u8 = 3;

impl BorshSerialize for Settings {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.withdrawal_scripts.is_empty() {
            let scripts = Vec::from_iter(
                self.withdrawal_scripts
                    .iter()
                    .map(|script| script.as_bytes()),
            );
            let prefix = (
                SETTINGS_TAG,
                SETTINGS_ENCODING,
                scripts,
                &self.operator_keys,
            );
            BorshSerialize::serialize(&prefix, writer)?;
        } else if !self.operator_keys.is_empty() || self.version == OPERATOR_KEYS_MARKER {
            BorshSerialize::serialize(&(OPERATOR_KEYS_MARKER, &self.operator_keys), writer)?;
        }
        let fields = (
            self.version,
            &self.node_key,
            &self.watchtower_keys,
            self.suspended,
            &self.limits,
        );
        BorshSerialize::serialize(&fields, writer)
    }
}

impl BorshDeserialize for Settings {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let fail = |message| Err(io::Error::new(io::ErrorKind::InvalidData, message));
        let header = <[u8; SETTINGS_TAG.len()]>::deserialize_reader(reader)?;
        let reader = &mut (header.strip_prefix(&SETTINGS_TAG).unwrap_or(&header)).chain(reader);
        let (scripts, operator_keys, version) = if header == SETTINGS_TAG {
            let encoding = u8::deserialize_reader(reader)?;
            if encoding != SETTINGS_ENCODING {
                return fail(format!("unknown encoding {encoding} of settings"));
            }
            let fields = <(Vec<Vec<u8>>, Vec<_>, u32)>::deserialize_reader(reader)?;
            let (count, max_count) = (fields.0.len(), Self::MAX_WITHDRAWAL_SCRIPT_COUNT);
            if !(1..=max_count).contains(&count) {
                return fail(format!(
                    "expected 1 to {max_count} withdrawal_scripts, got {count}"
                ));
            }
            fields
        } else {
            match u32::deserialize_reader(reader)? {
                OPERATOR_KEYS_MARKER => match <(Vec<_>, u32)>::deserialize_reader(reader)? {
                    (keys, version) if keys.is_empty() && version != OPERATOR_KEYS_MARKER => {
                        return fail("settings without operator keys must have no marker".into());
                    }
                    (keys, version) => (Vec::new(), keys, version),
                },
                version => (Vec::new(), Vec::new(), version),
            }
        };
        let (node_key, watchtower_keys, suspended, limits) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            version,
            node_key,
            watchtower_keys,
            operator_keys,
            suspended,
            limits,
            withdrawal_scripts: scripts.into_iter().map(ScriptBuf::from).collect(),
        })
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
    /// What the node may pay in 24 hours without an approval.
    pub daily_spending_limit_sat: u64,
    /// Largest fee of a funding transaction, for each channel that it funds.
    pub max_funding_fee_sat: u64,
    /// Least change that a funding transaction leaves in the wallet for anchor fees.
    pub anchor_reserve_sat: u64,
    /// Largest fee that we pay in a mutual close.
    pub max_closing_fee_sat: u64,
    /// Largest fee of a sweep, penalty, anchor or HTLC transaction, relative to the value at risk.
    pub max_claim_fee_percent: u8,
    /// Highest feerate of a transaction whose fee the wallet pays, and of an uncontested sweep.
    pub max_bump_feerate_per_kw: u32,
    /// The total of the fee outputs that the watchtowers maintain.
    pub fee_reserve_sat: u64,
    /// The most that the channels which we fund in 24 hours can cost in fees, up to their close.
    pub daily_fee_limit_sat: u64,
    /// The slot of the allowance table. Change it only if a faulty node has stalled that slot.
    pub allowance_slot: Slot,
    /// The amount below which a forward is not worth its claim on the ledger.
    pub small_forward_sat: u64,
    /// The total of the small forwards on closed channels that may be failed back in 24 hours.
    pub daily_write_off_limit_sat: u64,
    /// Whether new channels may have keyed anchors, with which a peer can pin a commitment.
    pub allow_anchor_channels: bool,
    /// The total of the untrimmed forwards and received payments in flight that are too small for a budget.
    pub max_unbudgeted_sat: u64,
}

/// Precedes the version of an encoding of [`Limits`]. No valid limits in encodings 1 to 3 start so.
const LIMITS_TAG: [u8; 11] = *b"\0\0\0\0limits\0";
const LIMITS_VERSION: u8 = 4;
/// This version appends the limits of format 6.
const BUDGET_LIMITS_VERSION: u8 = 5;

/// Encodings 4 and 5 are the tag, the version and the listed fields. Limits that an earlier encoding holds
/// keep it, because the cluster id and approvals sign the bytes.
macro_rules! define_limits_encoding {
    ($($field:ident),*; $($added:ident),*) => {
        /// Returns the lower of encodings 4 and 5 that holds `limits`. Encoding 4 implies the defaults:
        /// if one changes after its release, list the old value here.
        fn select_limits_version(limits: &Limits) -> u8 {
            let implied = Limits::default();
            match $(limits.$added == implied.$added)&&* {
                true => LIMITS_VERSION,
                false => BUDGET_LIMITS_VERSION,
            }
        }

        impl BorshSerialize for Limits {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                if let Some(bytes) = legacy::limits::encode_limits(self) {
                    return writer.write_all(&bytes);
                }
                let version = select_limits_version(self);
                BorshSerialize::serialize(&(LIMITS_TAG, version), writer)?;
                $(BorshSerialize::serialize(&self.$field, writer)?;)*
                if version == BUDGET_LIMITS_VERSION {
                    $(BorshSerialize::serialize(&self.$added, writer)?;)*
                }
                Ok(())
            }
        }

        fn read_limit_fields(version: u8, reader: &mut impl Read) -> io::Result<Limits> {
            let implied = Limits::default();
            Ok(Limits {
                $($field: BorshDeserialize::deserialize_reader(reader)?,)*
                $($added: match version {
                    BUDGET_LIMITS_VERSION => BorshDeserialize::deserialize_reader(reader)?,
                    _ => implied.$added,
                },)*
            })
        }
    };
}

define_limits_encoding!(
    max_slot_count,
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
    max_bump_feerate_per_kw,
    fee_reserve_sat,
    daily_fee_limit_sat,
    allowance_slot,
    small_forward_sat,
    daily_write_off_limit_sat,
    allow_anchor_channels;
    max_unbudgeted_sat
);

impl BorshDeserialize for Limits {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let fail = |message| Err(io::Error::new(io::ErrorKind::InvalidData, message));
        let header = <[u8; LIMITS_TAG.len() + 1]>::deserialize_reader(reader)?;
        let [tag @ .., version] = header;
        let mut legacy_reader = header.chain(&mut *reader).take(u64::MAX);
        let (limits, legacy_length) = match (tag, version) {
            (LIMITS_TAG, LIMITS_VERSION | BUDGET_LIMITS_VERSION) => {
                (read_limit_fields(version, reader)?, None)
            }
            (LIMITS_TAG, _) => return fail(format!("unknown encoding {version} of limits")),
            _ => {
                let limits = legacy::limits::read_limits(&mut legacy_reader)?;
                (limits, Some(u64::MAX - legacy_reader.limit()))
            }
        };
        // Each earlier encoding has its own length.
        let lowest_encoding = legacy::limits::encode_limits(&limits);
        if lowest_encoding.map(|bytes| bytes.len() as u64) != legacy_length
            || (tag == LIMITS_TAG && version != select_limits_version(&limits))
        {
            return fail("limits must have the lowest encoding that holds them".to_owned());
        }
        Ok(limits)
    }
}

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
        check_range!(daily_fee_limit_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(small_forward_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(daily_write_off_limit_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(max_unbudgeted_sat, 0..=MAX_AMOUNT_SAT);
        check_range!(allowance_slot, 0..=u64::from(self.max_slot_count) - 1);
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
            daily_fee_limit_sat: 10_000_000,
            allowance_slot: PAYMENT_SLOT,
            small_forward_sat: 10_000,
            daily_write_off_limit_sat: 250_000,
            allow_anchor_channels: false,
            max_unbudgeted_sat: 500_000,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_have_one_encoding_that_is_unchanged_without_operator_keys() {
        let key = lnquorum_crypto::IdentityKey::from_seed(&[1; 32]).public_identity();
        let [first, second] = [vec![], vec![key]].map(|operator_keys| {
            let settings = Settings {
                version: 2,
                node_key: key,
                watchtower_keys: vec![key],
                operator_keys,
                suspended: true,
                limits: Limits::default(),
                withdrawal_scripts: Vec::new(),
            };
            let bytes = borsh::to_vec(&settings).unwrap();
            assert_eq!(borsh::from_slice::<Settings>(&bytes).unwrap(), settings);
            bytes
        });
        assert_eq!(
            first,
            borsh::to_vec(&(2u32, key, vec![key], true, Limits::default())).unwrap()
        );
        assert!(second.ends_with(&first));
        let marked = [&[0xff; 4][..], &[0; 4], &first].concat();
        assert!(borsh::from_slice::<Settings>(&marked).is_err());
    }

    #[test]
    fn settings_with_withdrawal_scripts_have_one_versioned_encoding() {
        let key = lnquorum_crypto::IdentityKey::from_seed(&[1; 32]).public_identity();
        let encode_settings = |encoding: u8, script_count| {
            let prefix = (
                SETTINGS_TAG,
                encoding,
                vec![vec![0x51u8]; script_count],
                vec![key],
            );
            borsh::to_vec(&(prefix, 2u32, key, vec![key], true, Limits::default())).unwrap()
        };
        let settings: Settings = borsh::from_slice(&encode_settings(3, 1)).unwrap();
        assert_eq!(borsh::to_vec(&settings).unwrap(), encode_settings(3, 1));
        assert_eq!((settings.version, &settings.operator_keys), (2, &vec![key]));
        assert!(settings.allows_withdrawal_to(Script::from_bytes(&[0x51])));
        assert!(!settings.allows_withdrawal_to(Script::from_bytes(&[0x52])));
        for (encoding, script_count) in [(4, 1), (3, 0), (3, 65)] {
            assert!(
                borsh::from_slice::<Settings>(&encode_settings(encoding, script_count)).is_err()
            );
        }
    }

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

    #[test]
    fn limits_have_encoding_3_only_if_they_need_it() {
        let limits = Limits {
            allowance_slot: 7,
            ..Limits::default()
        };
        let mut bytes = borsh::to_vec(&limits).unwrap();
        assert_eq!(borsh::from_slice::<Limits>(&bytes).unwrap(), limits);
        assert_eq!(bytes[24..], borsh::to_vec(&Limits::default()).unwrap()[4..]);
        bytes[20] = 0;
        assert!(borsh::from_slice::<Limits>(&bytes).is_err());
    }

    #[test]
    fn limits_that_no_earlier_encoding_holds_have_a_version() {
        let limits = Limits {
            fee_reserve_sat: u64::MAX,
            ..Limits::default()
        };
        let mut bytes = borsh::to_vec(&limits).unwrap();
        assert!(bytes.starts_with(b"\0\0\0\0limits\0\x04"));
        assert_eq!(borsh::from_slice::<Limits>(&bytes).unwrap(), limits);
        bytes[LIMITS_TAG.len()] = 6;
        let error = borsh::from_slice::<Limits>(&bytes).unwrap_err();
        assert_eq!(error.to_string(), "unknown encoding 6 of limits");
    }

    #[test]
    fn limits_have_encoding_5_only_if_they_need_it() {
        let limits = Limits {
            max_unbudgeted_sat: u64::MAX,
            ..Limits::default()
        };
        let mut bytes = borsh::to_vec(&limits).unwrap();
        assert!(bytes.starts_with(b"\0\0\0\0limits\0\x05"));
        assert_eq!(borsh::from_slice::<Limits>(&bytes).unwrap(), limits);
        let index = (bytes.windows(8).rposition(|item| item == [0xff; 8])).unwrap();
        bytes[index..][..8].copy_from_slice(&Limits::default().max_unbudgeted_sat.to_le_bytes());
        assert!(borsh::from_slice::<Limits>(&bytes).is_err());
    }
}

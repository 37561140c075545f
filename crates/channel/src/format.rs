//! The two commitment formats, and all that differs between them.

use bitcoin::{
    Script, ScriptBuf, Sequence,
    opcodes::all::{OP_CHECKSIGVERIFY, OP_CLTV, OP_EQUAL, OP_EQUALVERIFY, OP_VERIFY},
    script::Builder,
    transaction::Version,
};
use lnquorum_crypto::Point;

use crate::{
    ChannelError, CommitmentKeys, MAX_HTLC_COUNT, OutputKind, Side, SigningKey, SpendPlan,
    compute_commitment_fee_sat,
    scripts::{
        build_delayed_to_remote_tree, build_second_level_tree, build_two_leaf_to_local_tree,
        push_delayed_check, push_preimage_hashes,
    },
    spend::Leaf,
    taproot::{TaprootTree, apply_tap_tweak, compute_tap_tweak, serialize_x_only},
};

/// The amount of each keyed anchor.
pub const ANCHOR_SAT: u64 = 330;
/// The dust limit of a pay-to-anchor output, which the shared anchor never exceeds.
pub const MAX_SHARED_ANCHOR_SAT: u64 = 240;
/// With this many HTLCs of each party, a commitment fits the 10,000 vB of BIP 431.
const MAX_ZERO_FEE_HTLC_COUNT: u16 = 114;

/// The layout of a channel's commitments and HTLC transactions.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum CommitmentFormat {
    /// `option_simple_taproot`: version 2, with a fee and one keyed anchor for each party.
    Anchors,
    /// `taproot_zero_fee_commitments`: version 3, with one keyless anchor. It follows revision
    /// d981034 of pull request 1330 of lightning/bolts.
    ZeroFee,
}

/// Returns the pay-to-anchor script, which an empty witness spends.
pub fn get_shared_anchor_script() -> &'static Script {
    Script::from_bytes(&[0x51, 0x02, 0x4e, 0x73])
}

impl CommitmentFormat {
    /// Both formats, the preferred one first.
    pub const ALL: [Self; 2] = [Self::ZeroFee, Self::Anchors];

    /// Returns the only format whose `open_channel` can have `feerate_per_kw`.
    pub fn from_initial_feerate(feerate_per_kw: u32) -> Self {
        match feerate_per_kw {
            0 => Self::ZeroFee,
            _ => Self::Anchors,
        }
    }

    /// Returns the version of commitments, HTLC transactions and anchor spends.
    pub fn get_version(self) -> Version {
        match self {
            Self::Anchors => Version::TWO,
            Self::ZeroFee => Version(3),
        }
    }

    /// Tells whether BIP 431 limits those transactions to one unconfirmed parent or child.
    pub fn is_topology_restricted(self) -> bool {
        self == Self::ZeroFee
    }

    /// Tells whether commitments pay a fee, and so whether the channel has `update_fee`.
    pub fn has_commitment_fee(self) -> bool {
        self == Self::Anchors
    }

    /// Returns the largest `max_accepted_htlcs`.
    pub const fn get_max_htlc_count(self) -> u16 {
        match self {
            Self::Anchors => MAX_HTLC_COUNT as u16,
            Self::ZeroFee => MAX_ZERO_FEE_HTLC_COUNT,
        }
    }

    /// Returns what the funder pays for the anchors.
    pub fn get_anchor_cost_sat(self) -> u64 {
        match self {
            Self::Anchors => 2 * ANCHOR_SAT,
            Self::ZeroFee => 0,
        }
    }

    /// Returns what is subtracted from the funder's balance: the base fee and the anchors.
    pub fn compute_funder_cost_sat(self, feerate_per_kw: u32, untrimmed_htlc_count: usize) -> u64 {
        match self {
            Self::Anchors => {
                compute_commitment_fee_sat(feerate_per_kw, untrimmed_htlc_count)
                    + self.get_anchor_cost_sat()
            }
            Self::ZeroFee => 0,
        }
    }

    /// Returns the kind of the anchor that `side` can spend.
    pub fn get_anchor_kind(self, side: Side) -> OutputKind {
        match self {
            Self::Anchors => OutputKind::Anchor(side),
            Self::ZeroFee => OutputKind::SharedAnchor,
        }
    }

    /// Lists the amount of each anchor of a commitment, and the side whose key it has. `unassigned_sat`
    /// is in no other output, and `has_value_at_risk` tells whether a side has a balance or an HTLC to claim.
    pub(crate) fn list_anchors(
        self,
        unassigned_sat: u64,
        has_value_at_risk: impl Fn(Side) -> bool,
    ) -> impl Iterator<Item = (u64, Option<Side>)> {
        let anchors = match self {
            Self::Anchors => [Side::Local, Side::Remote]
                .map(|side| has_value_at_risk(side).then_some((ANCHOR_SAT, Some(side)))),
            Self::ZeroFee => [
                Some((unassigned_sat.min(MAX_SHARED_ANCHOR_SAT), None)),
                None,
            ],
        };
        anchors.into_iter().flatten()
    }

    /// The first leaf is the owner's delayed path.
    pub(crate) fn build_to_local_tree(self, keys: &CommitmentKeys, delay: u16) -> TaprootTree {
        match self {
            Self::Anchors => build_two_leaf_to_local_tree(keys, delay),
            Self::ZeroFee => build_second_level_tree(keys, delay),
        }
    }

    pub(crate) fn plan_to_local_penalty(
        self,
        tree: &TaprootTree,
        revocation_key: SigningKey,
    ) -> Result<SpendPlan, ChannelError> {
        let sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
        match self {
            Self::Anchors => SpendPlan::from_leaf(tree, Leaf::Second, revocation_key, sequence),
            Self::ZeroFee => SpendPlan::from_key_path(Some(tree), revocation_key),
        }
    }

    pub(crate) fn compute_to_remote_key(self, payment_key: &Point) -> Result<Point, ChannelError> {
        match self {
            Self::Anchors => build_delayed_to_remote_tree(payment_key).compute_output_key(),
            Self::ZeroFee => apply_tap_tweak(payment_key, &compute_tap_tweak(payment_key, None)),
        }
    }

    pub(crate) fn plan_to_remote_sweep(self, key: SigningKey) -> Result<SpendPlan, ChannelError> {
        match self {
            Self::Anchors => {
                let tree = build_delayed_to_remote_tree(&key.derived_key);
                SpendPlan::from_leaf(&tree, Leaf::First, key, Sequence(1))
            }
            Self::ZeroFee => SpendPlan::from_key_path(None, key),
        }
    }

    /// Returns the leaf with which the owner's counterparty claims an HTLC of the owner.
    pub(crate) fn build_preimage_leaf(self, key: &Point, payment_hash: &[u8; 32]) -> ScriptBuf {
        match self {
            Self::Anchors => {
                let check = push_preimage_hashes(Builder::new(), payment_hash);
                push_delayed_check(check.push_opcode(OP_EQUALVERIFY), key, 1)
            }
            Self::ZeroFee => {
                push_preimage_hashes(build_signature_check(key), payment_hash).push_opcode(OP_EQUAL)
            }
        }
        .into_script()
    }

    /// Adds `preimage` to the witness of a spend of [`Self::build_preimage_leaf`].
    pub(crate) fn add_preimage(self, plan: &mut SpendPlan, preimage: &[u8; 32]) {
        match self {
            Self::Anchors => plan.witness_suffix.insert(0, preimage.to_vec()),
            Self::ZeroFee => plan.witness_prefix = Some(preimage.to_vec()),
        }
    }

    /// Returns the leaf with which the owner's counterparty takes back its own HTLC.
    pub(crate) fn build_timeout_leaf(self, key: &Point, cltv_expiry: u32) -> ScriptBuf {
        match self {
            Self::Anchors => push_delayed_check(Builder::new(), key, 1).push_opcode(OP_VERIFY),
            Self::ZeroFee => build_signature_check(key),
        }
        .push_int(cltv_expiry.into())
        .push_opcode(OP_CLTV)
        .into_script()
    }

    /// Returns the `nSequence` that spends an HTLC output, for the commitment's owner or its counterparty.
    pub(crate) fn get_htlc_sequence(self, is_owner: bool) -> Sequence {
        match (self, is_owner) {
            (Self::Anchors, _) => Sequence(1),
            (Self::ZeroFee, true) => Sequence::ZERO,
            (Self::ZeroFee, false) => Sequence::ENABLE_RBF_NO_LOCKTIME,
        }
    }
}

/// The name of the format's feature in BOLT 9.
impl std::fmt::Display for CommitmentFormat {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Anchors => "option_simple_taproot",
            Self::ZeroFee => "taproot_zero_fee_commitments",
        })
    }
}

fn build_signature_check(key: &Point) -> Builder {
    (Builder::new().push_slice(serialize_x_only(key))).push_opcode(OP_CHECKSIGVERIFY)
}

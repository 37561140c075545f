//! The script tree of each output of a simple taproot channel.

use std::sync::LazyLock;

use bitcoin::{
    hashes::{Hash, ripemd160},
    opcodes::all::{
        OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CSV, OP_DROP, OP_EQUALVERIFY, OP_HASH160, OP_SIZE,
    },
    script::Builder,
};
use lnquorum_crypto::Point;

use crate::{
    CommitmentFormat, CommitmentKeys, HtlcKeys, Side,
    taproot::{TaprootTree, serialize_x_only},
};

/// The BOLT's `simple_taproot_nums`, whose discrete logarithm is unknown.
static NUMS_POINT: LazyLock<Point> = LazyLock::new(|| {
    let encoded = "02dca094751109d0bd055d03565874e8276dd53e926b44e3bd1bb6bf4bc130a279";
    Point(encoded.parse().expect("the NUMS constant is a valid point"))
});

/// The values of an HTLC that its script depends on.
pub(crate) struct HtlcScriptFields<'a> {
    pub offerer: Side,
    pub payment_hash: &'a [u8; 32],
    /// Only in the script of an HTLC that the commitment's owner received.
    pub cltv_expiry: u32,
}

/// Leaves: delay, revocation.
pub(crate) fn build_two_leaf_to_local_tree(keys: &CommitmentKeys, delay: u16) -> TaprootTree {
    let revocation_leaf = Builder::new()
        .push_slice(serialize_x_only(&keys.delayed_key.key))
        .push_opcode(OP_DROP)
        .push_slice(serialize_x_only(&keys.revocation_key))
        .push_opcode(OP_CHECKSIG)
        .into_script();
    TaprootTree {
        internal_key: *NUMS_POINT,
        first_leaf: push_delayed_check(Builder::new(), &keys.delayed_key.key, delay).into_script(),
        second_leaf: Some(revocation_leaf),
    }
}

pub(crate) fn build_delayed_to_remote_tree(payment_key: &Point) -> TaprootTree {
    TaprootTree {
        internal_key: *NUMS_POINT,
        first_leaf: push_delayed_check(Builder::new(), payment_key, 1).into_script(),
        second_leaf: None,
    }
}

pub(crate) fn build_anchor_tree(key: &Point) -> TaprootTree {
    TaprootTree {
        internal_key: *key,
        first_leaf: Builder::new()
            .push_int(16)
            .push_opcode(OP_CSV)
            .into_script(),
        second_leaf: None,
    }
}

pub(crate) fn build_second_level_tree(keys: &CommitmentKeys, delay: u16) -> TaprootTree {
    TaprootTree {
        internal_key: keys.revocation_key,
        first_leaf: push_delayed_check(Builder::new(), &keys.delayed_key.key, delay).into_script(),
        second_leaf: None,
    }
}

/// Leaves: the owner's path (a second-level transaction), the counterparty's path.
pub(crate) fn build_htlc_tree(
    format: CommitmentFormat,
    owner: Side,
    keys: &CommitmentKeys,
    htlc_keys: &HtlcKeys,
    terms: &HtlcScriptFields,
) -> TaprootTree {
    let owner_key = &htlc_keys.get_key(owner).key;
    let counterparty_key = &htlc_keys.get_key(owner.opposite()).key;
    let (owner_prefix, counterparty_leaf) = if terms.offerer == owner {
        (
            Builder::new(),
            format.build_preimage_leaf(counterparty_key, terms.payment_hash),
        )
    } else {
        (
            push_preimage_hashes(Builder::new(), terms.payment_hash).push_opcode(OP_EQUALVERIFY),
            format.build_timeout_leaf(counterparty_key, terms.cltv_expiry),
        )
    };
    let owner_leaf = owner_prefix
        .push_slice(serialize_x_only(owner_key))
        .push_opcode(OP_CHECKSIGVERIFY)
        .push_slice(serialize_x_only(counterparty_key))
        .push_opcode(OP_CHECKSIG);
    TaprootTree {
        internal_key: keys.revocation_key,
        first_leaf: owner_leaf.into_script(),
        second_leaf: Some(counterparty_leaf),
    }
}

/// Appends a check of a signature by `key` and of a relative lock time of `delay` blocks.
pub(crate) fn push_delayed_check(builder: Builder, key: &Point, delay: u16) -> Builder {
    builder
        .push_slice(serialize_x_only(key))
        .push_opcode(OP_CHECKSIGVERIFY)
        .push_int(delay.into())
        .push_opcode(OP_CSV)
}

/// Appends a check of the preimage's size, and leaves its hash and the expected one on the stack.
pub(crate) fn push_preimage_hashes(builder: Builder, payment_hash: &[u8; 32]) -> Builder {
    builder
        .push_opcode(OP_SIZE)
        .push_int(32)
        .push_opcode(OP_EQUALVERIFY)
        .push_opcode(OP_HASH160)
        .push_slice(ripemd160::Hash::hash(payment_hash).to_byte_array())
}

//! BIP 341 outputs with at most two leaves.
//!
//! Keys stay full `secp256k1` points throughout. `bitcoin`'s taproot builder takes x-only keys of
//! another `secp256k1` version, and each conversion costs a square root.

use bitcoin::{
    ScriptBuf, TapLeafHash, TapNodeHash, TapTweakHash, WitnessVersion,
    hashes::{Hash, HashEngine},
    script::Builder,
    taproot::LeafVersion,
};
use lnquorum_crypto::Point;
use secp256k1::{Parity, Scalar};

use crate::ChannelError;

/// The spending conditions of a taproot output.
pub(crate) struct TaprootTree {
    pub internal_key: Point,
    pub first_leaf: ScriptBuf,
    pub second_leaf: Option<ScriptBuf>,
}

impl TaprootTree {
    pub fn compute_merkle_root(&self) -> [u8; 32] {
        let first = TapNodeHash::from(hash_leaf(&self.first_leaf));
        match &self.second_leaf {
            Some(second) => TapNodeHash::from_node_hashes(first, hash_leaf(second).into()),
            None => first,
        }
        .to_byte_array()
    }

    pub fn compute_output_key(&self) -> Result<Point, ChannelError> {
        let tweak = compute_tap_tweak(&self.internal_key, Some(&self.compute_merkle_root()));
        apply_tap_tweak(&self.internal_key, &tweak)
    }

    pub fn build_script_pubkey(&self) -> Result<ScriptBuf, ChannelError> {
        Ok(build_p2tr_script(&serialize_x_only(
            &self.compute_output_key()?,
        )))
    }

    /// Returns the control block that reveals `leaf`, which is one of this tree's leaves.
    pub fn build_control_block(&self, leaf: &ScriptBuf, output_key: &Point) -> Vec<u8> {
        let mut control_block =
            vec![LeafVersion::TapScript.to_consensus() | u8::from(has_odd_y(output_key))];
        control_block.extend(serialize_x_only(&self.internal_key));
        let sibling = if *leaf == self.first_leaf {
            self.second_leaf.as_ref()
        } else {
            Some(&self.first_leaf)
        };
        if let Some(sibling) = sibling {
            control_block.extend(hash_leaf(sibling).to_byte_array());
        }
        control_block
    }
}

pub(crate) fn hash_leaf(script: &ScriptBuf) -> TapLeafHash {
    TapLeafHash::from_script(script, LeafVersion::TapScript)
}

pub(crate) fn compute_tap_tweak(internal_key: &Point, merkle_root: Option<&[u8; 32]>) -> [u8; 32] {
    let mut engine = TapTweakHash::engine();
    engine.input(&serialize_x_only(internal_key));
    if let Some(merkle_root) = merkle_root {
        engine.input(merkle_root);
    }
    TapTweakHash::from_engine(engine).to_byte_array()
}

pub(crate) fn apply_tap_tweak(
    internal_key: &Point,
    tweak: &[u8; 32],
) -> Result<Point, ChannelError> {
    let even_key = if has_odd_y(internal_key) {
        internal_key.0.negate()
    } else {
        internal_key.0
    };
    Ok(Point(even_key.add_exp_tweak(&parse_scalar(tweak)?)?))
}

pub(crate) fn build_p2tr_script(output_key: &[u8; 32]) -> ScriptBuf {
    Builder::new()
        .push_opcode(WitnessVersion::V1.into())
        .push_slice(output_key)
        .into_script()
}

pub(crate) fn serialize_x_only(point: &Point) -> [u8; 32] {
    let [_, x_coordinate @ ..] = point.0.serialize();
    x_coordinate
}

pub(crate) fn has_odd_y(point: &Point) -> bool {
    point.0.x_only_public_key().1 == Parity::Odd
}

pub(crate) fn parse_scalar(bytes: &[u8; 32]) -> Result<Scalar, ChannelError> {
    Scalar::from_be_bytes(*bytes).map_err(|_| ChannelError::InvalidDerivedKey)
}

//! BIP 341 outputs with at most two leaves.
//!
//! Keys stay full points throughout. `bitcoin`'s taproot builder would not use [`Point::add_tweak`].

use bitcoin::{
    ScriptBuf, TapLeafHash, TapNodeHash, TapTweakHash, WitnessVersion,
    hashes::{Hash, HashEngine},
    script::Builder,
    taproot::LeafVersion,
};
use lnquorum_crypto::Point;

use crate::ChannelError;

/// The spending conditions of a taproot output.
pub(crate) struct TaprootTree {
    pub internal_key: Point,
    pub first_leaf: ScriptBuf,
    pub second_leaf: Option<ScriptBuf>,
}

/// An output key whose tweak is not yet applied, so that several can share one batch.
#[derive(Clone, Copy)]
pub(crate) struct PlannedKey {
    internal_key: Point,
    tweak: [u8; 32],
}

impl PlannedKey {
    /// Returns the output script of each of `keys`.
    pub fn build_script_pubkeys(keys: &[Self]) -> Result<Vec<ScriptBuf>, ChannelError> {
        let output_keys = Point::add_tweaks(keys.iter().map(|key| (key.internal_key, key.tweak)))?;
        let build_script = |key| build_p2tr_script(&serialize_x_only(key));
        Ok(output_keys.iter().map(build_script).collect())
    }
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

    /// The hashes of [`Self::build_script_pubkey`], without its curve operation.
    pub fn plan_output_key(&self) -> PlannedKey {
        PlannedKey {
            internal_key: to_even_y(&self.internal_key),
            tweak: compute_tap_tweak(&self.internal_key, Some(&self.compute_merkle_root())),
        }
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
    Ok(to_even_y(internal_key).add_tweak(tweak)?)
}

fn to_even_y(point: &Point) -> Point {
    if has_odd_y(point) {
        point.negate()
    } else {
        *point
    }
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
    !point.has_even_y()
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    /// Returns the leaves of a BIP 341 vector's tree, if a [`TaprootTree`] can represent it.
    fn parse_leaves(tree: &Value) -> Option<Vec<ScriptBuf>> {
        let parse_leaf = |leaf: &Value| {
            (leaf["leafVersion"] == 192)
                .then(|| ScriptBuf::from_hex(leaf["script"].as_str().unwrap()).unwrap())
        };
        match tree {
            Value::Null => Some(Vec::new()),
            Value::Array(children) => children.iter().map(parse_leaf).collect(),
            leaf => parse_leaf(leaf).map(|script| vec![script]),
        }
    }

    #[test]
    #[ignore = "reads the external test vectors"]
    fn bip341_script_pubkey_vectors_match() {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../../shared/vectors/bip341/wallet-test-vectors.json"
        );
        let vectors: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let mut checked_count = 0;
        for case in vectors["scriptPubKey"].as_array().unwrap() {
            let Some(leaves) = parse_leaves(&case["given"]["scriptTree"]) else {
                continue;
            };
            // The odd lift of the x-only key exercises the negation.
            let internal_key = Point(
                format!("03{}", case["given"]["internalPubkey"].as_str().unwrap())
                    .parse()
                    .unwrap(),
            );
            let tree = leaves.first().map(|first_leaf| TaprootTree {
                internal_key,
                first_leaf: first_leaf.clone(),
                second_leaf: leaves.get(1).cloned(),
            });
            let tweak = compute_tap_tweak(
                &internal_key,
                tree.as_ref().map(TaprootTree::compute_merkle_root).as_ref(),
            );
            let output_key = apply_tap_tweak(&internal_key, &tweak).unwrap();
            assert_eq!(
                build_p2tr_script(&serialize_x_only(&output_key)).to_hex_string(),
                case["expected"]["scriptPubKey"]
            );
            for (leaf_index, leaf) in leaves.iter().enumerate() {
                let control_block = tree
                    .as_ref()
                    .unwrap()
                    .build_control_block(leaf, &output_key);
                assert_eq!(
                    hex::encode(control_block),
                    case["expected"]["scriptPathControlBlocks"][leaf_index]
                );
            }
            checked_count += 1;
        }
        assert_eq!(checked_count, 4);
    }
}

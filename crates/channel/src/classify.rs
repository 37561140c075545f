//! Recognition of a channel's outputs and preimages on chain.

use std::{cmp::Reverse, collections::HashMap};

use bitcoin::{ScriptBuf, Transaction, Witness, XOnlyPublicKey, key::Parity};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Point;

use crate::{
    ChannelContext, ChannelError, CommitmentKeys, DerivedKey, Htlc, HtlcKeys, Side,
    commitment::map_htlcs,
    compute_payment_hash, get_shared_anchor_script,
    scripts::{build_anchor_tree, build_htlc_tree, build_second_level_tree},
    taproot::hash_leaf,
};

/// The role of a commitment output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OutputKind {
    /// The delayed, revocable balance of the commitment's **owner**.
    ToLocal,
    /// The balance of the owner's **counterparty**.
    ToRemote,
    /// The keyed anchor that this side can spend.
    Anchor(Side),
    /// The anchor that anyone can spend.
    SharedAnchor,
    Htlc(Htlc),
    /// No known script matches.
    Unknown,
}

impl OutputKind {
    /// Tells whether an output of this kind proves the per-commitment point with which it was
    /// recognized. A keyed anchor does not, because the peer can choose its static key to equal the
    /// anchor key of a false point. `journal/zero-fee-commitments.md` has the argument.
    pub fn proves_point(&self) -> bool {
        matches!(self, Self::ToLocal | Self::Htlc(_))
    }
}

/// Returns the preimage of `payment_hash` if `witness` reveals it.
pub fn extract_preimage(witness: &Witness, payment_hash: &[u8; 32]) -> Option<[u8; 32]> {
    witness
        .iter()
        .filter_map(|element| <[u8; 32]>::try_from(element).ok())
        .find(|candidate| compute_payment_hash(candidate) == *payment_hash)
}

impl ChannelContext {
    /// Tells whether `witness` can spend an HTLC with `cltv_expiry`. It needs no per-commitment point:
    /// the script of an HTLC-success has the key of the timeout leaf, and its control block that
    /// leaf's hash. Any other witness admits every expiry.
    pub fn admits_expiry(&self, witness: &Witness, cltv_expiry: u32) -> bool {
        let compare_timeout_leaf = || {
            let script = witness.taproot_leaf_script()?.script;
            let instructions: Vec<_> = script.instructions().collect::<Result<_, _>>().ok()?;
            // The preimage check has 6 instructions, and each of the 2 signature checks has 2.
            let [_, _, _, _, _, _, _, _, counterparty_key, _] = instructions[..] else {
                return None;
            };
            let x_only = XOnlyPublicKey::from_slice(counterparty_key.push_bytes()?.as_bytes());
            let key = Point(x_only.ok()?.public_key(Parity::Even));
            let leaf = self
                .parameters()
                .format
                .build_timeout_leaf(&key, cltv_expiry);
            Some((witness.taproot_control_block()?).ends_with(hash_leaf(&leaf).as_ref()))
        };
        compare_timeout_leaf().unwrap_or(true)
    }

    /// Returns the `to_local` script on the commitment of `owner` with `point`.
    pub fn build_to_local_script(
        &self,
        owner: Side,
        point: &Point,
    ) -> Result<ScriptBuf, ChannelError> {
        let keys = CommitmentKeys::derive(self.parameters(), owner, point)?;
        self.build_to_local_script_from_keys(owner, &keys)
    }

    fn build_to_local_script_from_keys(
        &self,
        owner: Side,
        keys: &CommitmentKeys,
    ) -> Result<ScriptBuf, ChannelError> {
        self.parameters()
            .format
            .build_to_local_tree(keys, self.parameters().get_contest_delay(owner))
            .build_script_pubkey()
    }

    /// Returns the script of the owner's anchor on the commitment of `owner` with `point`.
    pub fn build_owner_anchor_script(
        &self,
        owner: Side,
        point: &Point,
    ) -> Result<ScriptBuf, ChannelError> {
        let delayed_key = DerivedKey::derive(
            &self.parameters().get_keys(owner).delayed_payment_basepoint,
            point,
        )?;
        build_anchor_tree(&delayed_key.key).build_script_pubkey()
    }

    /// Returns the script of `htlc` on the commitment of `owner` with `point`.
    pub fn build_htlc_script(
        &self,
        owner: Side,
        point: &Point,
        htlc: &Htlc,
    ) -> Result<ScriptBuf, ChannelError> {
        let keys = CommitmentKeys::derive(self.parameters(), owner, point)?;
        let htlc_keys = HtlcKeys::derive(self.parameters(), point)?;
        self.build_htlc_script_from_keys(owner, &keys, &htlc_keys, htlc)
    }

    fn build_htlc_script_from_keys(
        &self,
        owner: Side,
        keys: &CommitmentKeys,
        htlc_keys: &HtlcKeys,
        htlc: &Htlc,
    ) -> Result<ScriptBuf, ChannelError> {
        let format = self.parameters().format;
        build_htlc_tree(format, owner, keys, htlc_keys, &htlc.as_terms()).build_script_pubkey()
    }

    /// Returns the output script of every second-level transaction of the commitment of `owner`
    /// with `point`.
    pub fn build_second_level_script(
        &self,
        owner: Side,
        point: &Point,
    ) -> Result<ScriptBuf, ChannelError> {
        let keys = CommitmentKeys::derive(self.parameters(), owner, point)?;
        build_second_level_tree(&keys, self.parameters().get_contest_delay(owner))
            .build_script_pubkey()
    }

    /// Returns the kind of each output of `transaction`, taken as a commitment of `owner`.
    ///
    /// Without a per-commitment point, only the counterparty's balance and anchor are recognized.
    /// `candidate_htlcs` may be a superset of the commitment's HTLCs, and each matches at most one
    /// output. Candidates with equal scripts and amounts match in order of expiry, then id.
    pub fn classify_outputs(
        &self,
        transaction: &Transaction,
        owner: Side,
        per_commitment_point: impl Into<Option<Point>>,
        candidate_htlcs: &[Htlc],
    ) -> Result<Vec<OutputKind>, ChannelError> {
        let mut known_scripts = vec![
            (get_shared_anchor_script().into(), OutputKind::SharedAnchor),
            (self.build_to_remote_script(owner), OutputKind::ToRemote),
            (
                self.build_counterparty_anchor_script(owner),
                OutputKind::Anchor(owner.opposite()),
            ),
        ];
        let mut unmatched_htlcs: HashMap<(u64, ScriptBuf), Vec<Htlc>> = HashMap::new();
        if let Some(point) = per_commitment_point.into() {
            let keys = CommitmentKeys::derive(self.parameters(), owner, &point)?;
            let htlc_keys = HtlcKeys::derive(self.parameters(), &point)?;
            let to_local_script = self.build_to_local_script_from_keys(owner, &keys)?;
            known_scripts.push((to_local_script, OutputKind::ToLocal));
            known_scripts.push((
                build_anchor_tree(&keys.delayed_key.key).build_script_pubkey()?,
                OutputKind::Anchor(owner),
            ));

            // Filtering by amount first saves a curve operation for most absent candidates.
            let mut amounts_sat: Vec<u64> = transaction
                .output
                .iter()
                .map(|output| output.value.to_sat())
                .collect();
            amounts_sat.sort_unstable();
            let mut candidates: Vec<&Htlc> = candidate_htlcs
                .iter()
                .filter(|htlc| {
                    amounts_sat
                        .binary_search(&(htlc.amount_msat / 1000))
                        .is_ok()
                })
                .collect();
            candidates.sort_by_key(|htlc| Reverse((htlc.cltv_expiry, htlc.id)));
            let scripts = map_htlcs(&candidates, |htlc| {
                self.build_htlc_script_from_keys(owner, &keys, &htlc_keys, htlc)
            });
            for (htlc, script) in candidates.into_iter().zip(scripts) {
                unmatched_htlcs
                    .entry((htlc.amount_msat / 1000, script?))
                    .or_default()
                    .push(*htlc);
            }
        }
        let kinds = transaction.output.iter().map(|output| {
            if let Some((_, kind)) = known_scripts
                .iter()
                .find(|(script, _)| *script == output.script_pubkey)
            {
                return *kind;
            }
            unmatched_htlcs
                .get_mut(&(output.value.to_sat(), output.script_pubkey.clone()))
                .and_then(Vec::pop)
                .map_or(OutputKind::Unknown, OutputKind::Htlc)
        });
        Ok(kinds.collect())
    }
}

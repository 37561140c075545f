//! Sweeps, penalties, anchor spends and HTLC transactions.

use std::sync::Arc;

use bitcoin::{OutPoint, Sequence, Transaction};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{
    Basepoint, Claim, KeyDerivation, Side, SpendPlan,
    borsh_adapter::{self, Consensus},
};
use lnquorum_crypto::{Derivation, KeyKind, Point, SigningKey, SlotKeys};

use super::{Draft, SpendRequest, WALLET_INPUT_WEIGHT, compute_wallet_spend_weight};
use crate::{
    Channel, CloseCertificate, InvalidRequest, Limits, LiveHtlc, Refusal, RemoteSecret, Rule, Slot,
    SlotState, ValidationContext,
};

/// The weight that a commitment's witness adds: marker, flag, element count and one signature.
const FUNDING_WITNESS_WEIGHT: u64 = 68;

/// Outputs that descend from one commitment.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ChannelClaims {
    /// The channel.
    pub slot: Slot,
    /// What the commitment's keys derive from.
    pub key: CommitmentKey,
    /// The claimed outputs.
    pub inputs: Vec<ClaimInput>,
}

/// What the keys of a commitment derive from.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CommitmentKey {
    /// Nothing, which suffices for our balance on a commitment of the peer.
    Unknown,
    /// The per-commitment point, which suffices for sweeps.
    Point(Point),
    /// The peer's per-commitment secret, which penalties need.
    Secret(RemoteSecret),
    /// Our closed commitment, which its anchor and its HTLC transactions need. The wallet pays
    /// their fees.
    Close(Arc<CloseCertificate>),
    /// A commitment of the peer, which our anchor on it needs. The wallet pays that fee too.
    RemoteCommitment(Consensus<Transaction>),
}

/// One claimed output.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClaimInput {
    /// The outpoint.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub outpoint: OutPoint,
    /// Its value.
    pub value_sat: u64,
    /// How it is spent.
    pub claim: Claim,
}

/// What a coordinator needs to choose the fee of [`ChannelClaims`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimCosts {
    /// An upper bound on the transaction's weight without wallet inputs.
    pub weight: u64,
    /// For an anchor spend, the weight of the signed commitment; else 0.
    pub parent_weight: u64,
    /// For an anchor spend, the fee of the commitment; else 0.
    pub parent_fee_sat: u64,
    /// The largest fee that devices sign.
    pub max_fee_sat: u64,
}

impl ChannelClaims {
    /// Returns the weights and the fee cap of these claims on the channel with `state`.
    pub fn compute_terms(&self, state: &SlotState, limits: &Limits) -> Result<ClaimCosts, Refusal> {
        Ok(self.draft_inputs(state, limits)?.1)
    }

    /// Returns the fee cap that applies to the node's key in addition. A hostile node and peer could
    /// otherwise burn the wallet on an anchor spend for HTLCs that return to the peer. A watchtower
    /// counts those, because it may know a preimage that the state lacks. With a miner, the node could
    /// also take half of a penalty, so only a watchtower exceeds `max_bump_feerate_per_kw`.
    pub fn compute_node_max_fee_sat(
        &self,
        state: &SlotState,
        limits: &Limits,
    ) -> Result<u64, Refusal> {
        if !self.inputs.iter().any(|input| is_anchor(&input.claim)) {
            // The terms of these already have the feerate cap.
            if matches!(self.key, CommitmentKey::Close(_))
                || self.inputs.iter().all(|input| is_uncontested(&input.claim))
            {
                return Ok(u64::MAX);
            }
            let weight = self.compute_terms(state, limits)?.weight;
            return Ok(compute_max_fee_sat(limits, u64::MAX, Some(weight)));
        }
        let is_ours = |live: &LiveHtlc| live.get_route().is_some() || live.is_fulfilled();
        let stake_sat = compute_anchor_stake_sat(state.get_channel()?, is_ours);
        Ok(compute_max_fee_sat(limits, stake_sat, None))
    }

    fn draft_inputs(
        &self,
        state: &SlotState,
        limits: &Limits,
    ) -> Result<(Draft, ClaimCosts), Refusal> {
        let channel = state.get_channel()?;
        let context = &channel.setup.context;
        let point = self.key.compute_point()?;
        let mut draft = Draft::new();
        let (mut stake_sat, mut uncontested_fee_sat) = (0u64, 0u64);
        for input in &self.inputs {
            Rule::ClaimDestination.require(
                self.key.is_suitable(&input.claim),
                "the commitment exactly for our anchors and our HTLC transactions",
                format_args!("a mismatch at input {}", input.outpoint),
            )?;
            let mut plan = input.claim.resolve(context, point).map_err(Refusal::from)?;
            // A hostile node could otherwise pin a penalty with a large unconfirmed parent.
            if !is_anchor(&input.claim) && !plan.sequence.is_relative_lock_time() {
                plan.sequence = Sequence::from_height(1);
            }
            let key = self.key.build_signing_key(&state.keys, &plan)?;
            if is_uncontested(&input.claim) {
                // Each input has its own cap, so that small inputs cannot raise that of a large one.
                let weight = plan.compute_input_weight() + compute_wallet_spend_weight(0, 1);
                let fee_sat = compute_max_fee_sat(limits, input.value_sat, Some(weight));
                uncontested_fee_sat = uncontested_fee_sat.saturating_add(fee_sat);
            } else {
                stake_sat = stake_sat.saturating_add(input.value_sat);
            }
            draft.add_channel_input(input.outpoint, input.value_sat, plan, key);
        }
        let mut terms = ClaimCosts {
            weight: draft.compute_channel_weight(),
            parent_weight: 0,
            parent_fee_sat: 0,
            max_fee_sat: 0,
        };
        let mut wallet_paid_weight = None;
        if let Some(commitment) = self.key.build_commitment(state)? {
            self.check_outpoints(&commitment)?;
            if self.inputs.iter().any(|input| is_anchor(&input.claim)) {
                let values = commitment.output.iter().map(|output| output.value.to_sat());
                stake_sat = compute_anchor_stake_sat(channel, |_| true);
                // The node chooses the witness, so its size must not raise the cap.
                terms.parent_weight = 4 * commitment.base_size() as u64 + FUNDING_WITNESS_WEIGHT;
                terms.parent_fee_sat =
                    values.fold(context.parameters().funding_sat, u64::saturating_sub);
            }
            wallet_paid_weight = Some(terms.weight + terms.parent_weight + WALLET_INPUT_WEIGHT);
        }
        terms.max_fee_sat = compute_max_fee_sat(limits, stake_sat, wallet_paid_weight)
            .saturating_add(uncontested_fee_sat);
        Ok((draft, terms))
    }

    /// Requires that every input is an output of `commitment`. Otherwise a hostile node could
    /// create outputs with the claimed scripts, and have the wallet pay fees for each.
    fn check_outpoints(&self, commitment: &Transaction) -> Result<(), Refusal> {
        let txid = commitment.compute_txid();
        for input in &self.inputs {
            Rule::ClaimDestination.require_equal("input txid", input.outpoint.txid, txid)?;
        }
        Ok(())
    }
}

impl CommitmentKey {
    /// Returns the per-commitment point, if the key determines one.
    pub fn compute_point(&self) -> Result<Option<Point>, Refusal> {
        Ok(match self {
            Self::Unknown | Self::RemoteCommitment(_) => None,
            Self::Point(point) => Some(*point),
            Self::Secret(secret) => Some(Point::from_secret(&secret.0).map_err(Refusal::from)?),
            Self::Close(certificate) => Some(certificate.commitment.content.per_commitment_point),
        })
    }

    /// Tells whether `claim` may have this key.
    fn is_suitable(&self, claim: &Claim) -> bool {
        match claim {
            Claim::LocalCommitmentAnchor
            | Claim::HtlcSuccess { .. }
            | Claim::HtlcTimeout { .. } => {
                matches!(self, Self::Close(_))
            }
            Claim::RemoteCommitmentAnchor => matches!(self, Self::RemoteCommitment(_)),
            _ => !matches!(self, Self::Close(_) | Self::RemoteCommitment(_)),
        }
    }

    /// Returns the commitment, if the wallet pays for the claims of its outputs.
    fn build_commitment(&self, state: &SlotState) -> Result<Option<Transaction>, Refusal> {
        let context = &state.get_channel()?.setup.context;
        let build_local = |content| context.build_commitment(content).map_err(Refusal::from);
        Ok(match self {
            Self::Close(certificate) => {
                Some(build_local(&certificate.commitment.content)?.transaction)
            }
            // One spend of the funding output confirms, and only one that we signed, so the wallet
            // pays for one anchor of each channel whichever transaction the node names.
            Self::RemoteCommitment(Consensus(transaction)) => {
                let number = context.extract_commitment_number(transaction);
                let local = number.and_then(|number| state.get_local_commitment(number));
                let local =
                    (local.as_ref().map(|local| build_local(&local.content))).transpose()?;
                let txid = transaction.compute_txid();
                Rule::ClaimDestination.require(
                    number.is_some() && local.is_none_or(|local| local.txid != txid),
                    "a commitment of the peer on this channel",
                    format_args!("transaction {txid}"),
                )?;
                Some(transaction.clone())
            }
            _ => None,
        })
    }

    fn build_signing_key(&self, keys: &SlotKeys, plan: &SpendPlan) -> Result<SigningKey, Refusal> {
        let kind = match plan.signing_key.basepoint {
            Basepoint::Revocation => KeyKind::Revocation,
            Basepoint::Payment => KeyKind::Payment,
            Basepoint::DelayedPayment => KeyKind::DelayedPayment,
            Basepoint::Htlc => KeyKind::Htlc,
        };
        let derivation = match (plan.signing_key.derivation, self) {
            (KeyDerivation::Identity, _) => Derivation::None,
            (KeyDerivation::Additive { tweak }, _) => Derivation::Tweak(tweak),
            (KeyDerivation::Revocation { .. }, Self::Secret(secret)) => {
                Derivation::Revocation(secret.0)
            }
            (KeyDerivation::Revocation { .. }, _) => {
                return Err(Refusal::Invalid(InvalidRequest::PenaltyWithoutSecret));
            }
        };
        let key = SigningKey::from_slot(keys, kind).with_derivation(derivation);
        Ok(match plan.signing_key.key_path_tweak {
            Some(tweak) => key.with_taproot_tweak(Some(tweak.merkle_root)),
            None => key,
        })
    }
}

/// Tells whether only we can ever spend the output, so that no deadline justifies a high feerate.
fn is_uncontested(claim: &Claim) -> bool {
    matches!(claim, Claim::ToLocal | Claim::ToRemote | Claim::SecondLevel)
}

fn is_anchor(claim: &Claim) -> bool {
    matches!(
        claim,
        Claim::LocalCommitmentAnchor | Claim::RemoteCommitmentAnchor
    )
}

/// Returns what a commitment's confirmation protects: our balance with the offered HTLCs, and the
/// incoming HTLCs that `is_counted` selects.
fn compute_anchor_stake_sat(channel: &Channel, is_counted: impl Fn(&LiveHtlc) -> bool) -> u64 {
    let incoming = (channel.htlcs.iter().chain(&channel.replaced_htlcs))
        .filter(|live| live.htlc.offerer == Side::Remote && is_counted(live));
    let amounts = incoming.map(|live| live.htlc.amount_msat);
    amounts.fold(channel.local_balance_msat, u64::saturating_add) / 1000
}

/// Returns the fee cap for `stake_sat`, and with `weight` also applies the feerate cap. A fee that
/// the wallet pays needs it, because a hostile peer can inflate the stake with HTLCs that return to it.
pub(super) fn compute_max_fee_sat(limits: &Limits, stake_sat: u64, weight: Option<u64>) -> u64 {
    let stake_cap_sat = stake_sat.saturating_mul(limits.max_claim_fee_percent.into()) / 100;
    let compute_feerate_cap_sat =
        |weight: u64| weight.saturating_mul(limits.max_bump_feerate_per_kw.into()) / 1000;
    stake_cap_sat.min(weight.map_or(u64::MAX, compute_feerate_cap_sat))
}

pub(super) fn draft_claims(
    request: &SpendRequest,
    claims: &ChannelClaims,
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    Rule::ClaimDestination.require_at_least("claimed output count", claims.inputs.len(), 1)?;
    match &claims.key {
        CommitmentKey::Close(certificate) => {
            certificate.verify(validation_context)?;
            Rule::ClaimDestination.require_equal(
                "slot of the close certificate",
                certificate.commitment.slot,
                claims.slot,
            )?;
        }
        CommitmentKey::RemoteCommitment(_) => {}
        _ => Rule::ClaimFee.require_equal(
            "wallet input count of a sweep",
            request.wallet_inputs.len(),
            0,
        )?,
    }
    let (mut draft, terms) = claims.draft_inputs(
        &*validation_context.get_state(claims.slot)?,
        &validation_context.settings.limits,
    )?;
    Rule::ClaimFee.require_at_most("fee_sat", request.fee_sat, terms.max_fee_sat)?;
    draft.complete(
        validation_context.cluster,
        request.account,
        &request.wallet_inputs,
        request.fee_sat,
        None,
    )?;
    Ok(draft)
}

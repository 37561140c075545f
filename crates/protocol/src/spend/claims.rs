//! Sweeps, penalties, anchor spends and HTLC transactions.

use bitcoin::{Amount, OutPoint, Sequence, Transaction, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{
    Basepoint, Claim, KeyDerivation, Side, SpendPlan,
    borsh_adapter::{self, Consensus},
    get_shared_anchor_script,
};
use lnquorum_crypto::{Derivation, KeyKind, Point, SigningKey, SlotKeys};

use super::{
    Account, Draft, SpendRequest, TAPROOT_OUTPUT_WEIGHT, WALLET_INPUT_WEIGHT,
    compute_wallet_spend_weight,
};
use crate::{
    BUDGET_CHANGE_SAT, Channel, InvalidRequest, Limits, Refusal, RemoteSecret, Rule, Slot,
    SlotState, ValidationContext,
};

/// The weight that a commitment's witness adds: marker, flag, element count and one signature.
const FUNDING_WITNESS_WEIGHT: u64 = 68;

/// With this many more outputs, an anchor spend still fits the 1,000 vB of a BIP 431 child.
pub const MAX_EXTRA_CHANGE_COUNT: usize = 16;
/// The least value of such an output, so that no split leaves an account unable to pay high fees.
pub const MIN_EXTRA_CHANGE_SAT: u64 = 25_000;
/// The least value that devices sign in the fee reserve, which may need an output for each small share.
pub const MIN_RESERVE_CHANGE_SAT: u64 = 1_000;

/// Outputs that descend from one commitment.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ChannelClaims {
    /// The channel.
    pub slot: Slot,
    /// What the commitment's keys derive from.
    pub key: CommitmentKey,
    /// The claimed outputs.
    pub inputs: Vec<ClaimInput>,
    /// The values of outputs that are split off the change of the fee inputs.
    pub extra_change_sat: Vec<u64>,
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
    /// The commitment itself, which anchor spends and HTLC transactions need. It needs no proof: the
    /// signatures are valid only for outputs of a transaction that spends the funding output.
    Commitment {
        /// The commitment, of either party.
        transaction: Consensus<Transaction>,
        /// Its per-commitment point, if it is ours.
        local_point: Option<Point>,
    },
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

impl ClaimCosts {
    /// Returns the weight with the parent and `wallet_input_count` wallet inputs.
    pub fn compute_package_weight(&self, wallet_input_count: usize) -> u64 {
        self.weight + self.parent_weight + WALLET_INPUT_WEIGHT * wallet_input_count as u64
    }

    /// Returns the costs with `output_count` more change outputs of `account`. Those of the pool are fee
    /// inputs for other claims, so they raise the cap by their weight, and it buys the same feerate.
    pub fn with_extra_change(self, account: Account, output_count: usize) -> Self {
        let extra_weight = TAPROOT_OUTPUT_WEIGHT * output_count as u64;
        let extra_fee_sat = match account {
            Account::FeeReserve => {
                self.max_fee_sat.saturating_mul(extra_weight) / self.compute_package_weight(1)
            }
            Account::Wallet | Account::FeeOutput | Account::FeeChange => 0,
        };
        Self {
            weight: self.weight + extra_weight,
            max_fee_sat: self.max_fee_sat.saturating_add(extra_fee_sat),
            ..self
        }
    }
}

impl ChannelClaims {
    /// Returns the weights and the fee cap of these claims on the channel with `state`.
    pub fn compute_terms(&self, state: &SlotState, limits: &Limits) -> Result<ClaimCosts, Refusal> {
        Ok(self.draft_inputs(state, limits, Account::Wallet)?.1)
    }

    /// Like [`Self::compute_terms`], if fee outputs or their change pay the fee.
    pub fn compute_budget_terms(
        &self,
        state: &SlotState,
        limits: &Limits,
    ) -> Result<ClaimCosts, Refusal> {
        Ok(self.draft_inputs(state, limits, Account::FeeOutput)?.1)
    }

    /// Tells whether the change of `account` may be split. The node could pin any transaction
    /// but a BIP 431 child through a second output of the wallet.
    pub fn may_split_change(&self, account: Account) -> bool {
        account != Account::Wallet || self.is_shared_anchor_spend()
    }

    /// Returns the account that gets the change of `account`. That of an anchor spend is still needed for
    /// the HTLC transaction, so neither a new budget nor a claim from the pool may get it.
    fn select_change_account(&self, account: Account) -> Account {
        match account {
            Account::Wallet | Account::FeeReserve => account,
            Account::FeeOutput | Account::FeeChange if self.is_anchor_spend() => Account::FeeChange,
            Account::FeeOutput | Account::FeeChange => Account::FeeReserve,
        }
    }

    fn is_anchor_spend(&self) -> bool {
        self.inputs.iter().any(|input| input.claim.is_anchor())
    }

    /// Tells whether the only claim is that of a shared anchor.
    pub(super) fn is_shared_anchor_spend(&self) -> bool {
        matches!(&self.inputs[..], [input] if input.claim == Claim::SharedAnchor)
    }

    fn draft_inputs(
        &self,
        state: &SlotState,
        limits: &Limits,
        account: Account,
    ) -> Result<(Draft, ClaimCosts), Refusal> {
        let channel = state.get_channel()?;
        let context = &channel.setup.context;
        let point = self.key.compute_point()?;
        let mut draft = Draft::new();
        let (mut value_at_risk_sat, mut uncontested_fee_sat) = (0u64, 0u64);
        for input in &self.inputs {
            Rule::ClaimDestination.require(
                self.key.is_suitable(&input.claim),
                "the commitment exactly for our anchors and our HTLC transactions",
                format_args!("a mismatch at input {}", input.outpoint),
            )?;
            if input.claim == Claim::SharedAnchor {
                let version = context.parameters().format.get_version();
                draft.add_shared_anchor(input.outpoint, input.value_sat, version);
                continue;
            }
            let mut plan = input.claim.resolve(context, point).map_err(Refusal::from)?;
            // A hostile node could otherwise pin a penalty with a large unconfirmed parent.
            if !input.claim.is_anchor() && !plan.sequence.is_relative_lock_time() {
                plan.sequence = Sequence::from_height(1);
            }
            let key = self.key.build_signing_key(&state.keys, &plan)?;
            if is_uncontested(&input.claim) {
                // Each input has its own cap, so that small inputs cannot raise that of a large one.
                let weight = plan.compute_input_weight() + compute_wallet_spend_weight(0, 1);
                let fee_sat = compute_max_fee_sat(limits, input.value_sat, Some(weight));
                uncontested_fee_sat = uncontested_fee_sat.saturating_add(fee_sat);
            } else {
                value_at_risk_sat = value_at_risk_sat.saturating_add(input.value_sat);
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
        if let CommitmentKey::Commitment {
            transaction: commitment,
            ..
        } = &self.key
        {
            self.check_commitment(channel, commitment)?;
            if self.is_anchor_spend() {
                let values = commitment.output.iter().map(|output| output.value.to_sat());
                value_at_risk_sat = compute_max_value_at_risk_sat(channel);
                // The requester chooses the witness, so its size must not raise the cap.
                terms.parent_weight = 4 * commitment.base_size() as u64 + FUNDING_WITNESS_WEIGHT;
                terms.parent_fee_sat =
                    values.fold(context.parameters().funding_sat, u64::saturating_sub);
            }
            // A claim with a budget may have to replace a larger transaction of the same budget, or a pin.
            wallet_paid_weight = matches!(account, Account::Wallet | Account::FeeReserve)
                .then_some(terms.weight + terms.parent_weight + WALLET_INPUT_WEIGHT);
        }
        terms.max_fee_sat = compute_max_fee_sat(limits, value_at_risk_sat, wallet_paid_weight)
            .saturating_add(uncontested_fee_sat);
        Ok((
            draft,
            terms.with_extra_change(account, self.extra_change_sat.len()),
        ))
    }

    /// Requires that `commitment` spends the funding output, and has every input as an output. One such
    /// transaction confirms, so nobody can create more outputs whose claims an account pays for.
    fn check_commitment(&self, channel: &Channel, commitment: &Transaction) -> Result<(), Refusal> {
        let txid = commitment.compute_txid();
        Rule::ClaimDestination.require(
            (channel.setup.context.extract_commitment_number(commitment)).is_some(),
            "a commitment of this channel",
            format_args!("transaction {txid}"),
        )?;
        let format = channel.parameters().format;
        for input in &self.inputs {
            Rule::ClaimDestination.require_equal("input txid", input.outpoint.txid, txid)?;
            let claim = &input.claim;
            Rule::ClaimDestination.require(
                !claim.is_anchor()
                    || *claim == Claim::from_anchor(format, claim.get_commitment_owner()),
                format_args!("an anchor of {format}"),
                format_args!("another kind at input {}", input.outpoint),
            )?;
        }
        if self
            .inputs
            .iter()
            .any(|input| input.claim == Claim::SharedAnchor)
        {
            let anchors = (commitment.output.iter())
                .filter(|output| output.script_pubkey == *get_shared_anchor_script());
            Rule::ClaimDestination.require(
                anchors.count() == 1 && self.is_shared_anchor_spend(),
                "only the one shared anchor of a zero-fee commitment",
                format_args!("other inputs, or transaction {txid} of {format}"),
            )?;
        }
        Ok(())
    }
}

impl CommitmentKey {
    /// Returns the per-commitment point, if the key determines one.
    pub fn compute_point(&self) -> Result<Option<Point>, Refusal> {
        Ok(match self {
            Self::Unknown => None,
            Self::Point(point) => Some(*point),
            Self::Secret(secret) => Some(Point::from_secret(&secret.0).map_err(Refusal::from)?),
            Self::Commitment { local_point, .. } => *local_point,
        })
    }

    /// Tells whether claims with this key have no funds of their own for a fee.
    pub(super) fn needs_fee_inputs(&self) -> bool {
        matches!(self, Self::Commitment { .. })
    }

    /// Tells whether `claim` may have this key.
    fn is_suitable(&self, claim: &Claim) -> bool {
        let is_htlc_transaction =
            matches!(claim, Claim::HtlcSuccess { .. } | Claim::HtlcTimeout { .. });
        self.needs_fee_inputs() == (claim.is_anchor() || is_htlc_transaction)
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
            Some(tweak) => key.with_taproot_tweak(tweak.merkle_root),
            None => key,
        })
    }
}

/// Tells whether only we can ever spend the output, so that no deadline justifies a high feerate.
fn is_uncontested(claim: &Claim) -> bool {
    matches!(claim, Claim::ToLocal | Claim::ToRemote | Claim::SecondLevel)
}

/// Returns the most that a commitment's confirmation can protect: our balance and all HTLCs. Only
/// the watchtower knows which preimages it has.
fn compute_max_value_at_risk_sat(channel: &Channel) -> u64 {
    let incoming = (channel.htlcs.iter().chain(&channel.replaced_htlcs))
        .filter(|live| live.htlc.offerer == Side::Remote);
    let amounts = incoming.map(|live| live.htlc.amount_msat);
    amounts.fold(channel.local_balance_msat, u64::saturating_add) / 1000
}

/// Returns the fee cap for `value_at_risk_sat`, and with `weight` also applies the feerate cap. A fee that
/// the wallet pays needs it, because a hostile peer can inflate the value at risk with HTLCs that return to it.
pub(super) fn compute_max_fee_sat(
    limits: &Limits,
    value_at_risk_sat: u64,
    weight: Option<u64>,
) -> u64 {
    let feerate_cap_sat = weight.map_or(u64::MAX, |weight| limits.compute_max_bump_fee_sat(weight));
    feerate_cap_sat.min(limits.compute_max_claim_fee_sat(value_at_risk_sat))
}

pub(super) fn draft_claims(
    request: &SpendRequest,
    claims: &ChannelClaims,
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    Rule::ClaimDestination.require_at_least("claimed output count", claims.inputs.len(), 1)?;
    if !claims.key.needs_fee_inputs() {
        let input_count = request.wallet_inputs.len();
        Rule::ClaimFee.require_equal("wallet input count of a sweep", input_count, 0)?;
    }
    let (mut draft, terms) = claims.draft_inputs(
        &*validation_context.get_state(claims.slot)?,
        &validation_context.settings.limits,
        request.account,
    )?;
    Rule::ClaimFee.require_at_most("fee_sat", request.fee_sat, terms.max_fee_sat)?;
    let max_count = MAX_EXTRA_CHANGE_COUNT * usize::from(claims.may_split_change(request.account));
    Rule::ClaimDestination.require_at_most(
        "extra change outputs",
        claims.extra_change_sat.len(),
        max_count,
    )?;
    let change_account = claims.select_change_account(request.account);
    let change_script = validation_context.cluster.get_script(change_account);
    let min_change_sat = match change_account {
        Account::Wallet => MIN_EXTRA_CHANGE_SAT,
        Account::FeeReserve | Account::FeeOutput => MIN_RESERVE_CHANGE_SAT,
        Account::FeeChange => BUDGET_CHANGE_SAT,
    };
    for &value_sat in &claims.extra_change_sat {
        Rule::ClaimDestination.require_at_least("extra_change_sat", value_sat, min_change_sat)?;
        draft.transaction.output.push(TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: change_script.clone(),
        });
    }
    draft.complete(
        validation_context.cluster,
        request.account,
        &request.wallet_inputs,
        request.fee_sat,
        Some(change_script),
    )?;
    Ok(draft)
}

//! The sweep of our balance on a peer's commitment, for a channel of which no record is left.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{CommitmentFormat, SpendPlan, borsh_adapter};
use lnquorum_crypto::{KeyKind, KeyLabel, Point, SigningKey};

use super::claims::compute_max_fee_sat;
use super::{Account, Draft, PreparedSpend, SpendRequest, compute_wallet_spend_weight};
use crate::{Cluster, Limits, Refusal, Rule, Slot, ValidationContext};

/// A `to_remote` output that pays a key slot. With a false field, the signature is invalid.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RemoteBalance {
    /// The key slot.
    pub slot: Slot,
    /// The slot's `payment_basepoint`, which one device cannot compute.
    pub payment_basepoint: Point,
    /// The commitment's format.
    pub format: CommitmentFormat,
    /// The outpoint.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub outpoint: OutPoint,
    /// Its value.
    pub value_sat: u64,
}

impl RemoteBalance {
    /// Returns an upper bound on the weight of the sweep.
    pub fn compute_weight(&self) -> Result<u64, Refusal> {
        Ok(self.build_plan()?.compute_input_weight() + compute_wallet_spend_weight(0, 1))
    }

    /// Returns the largest fee that devices sign.
    pub fn compute_max_fee_sat(&self, limits: &Limits) -> Result<u64, Refusal> {
        let weight = self.compute_weight()?;
        Ok(compute_max_fee_sat(limits, self.value_sat, Some(weight)))
    }

    /// Pays the output to the wallet.
    pub(super) fn draft_sweep(
        &self,
        request: &SpendRequest,
        validation_context: &ValidationContext,
    ) -> Result<Draft, Refusal> {
        let wallet_input_count = request.wallet_inputs.len();
        Rule::ClaimFee.require_equal("wallet input count of a sweep", wallet_input_count, 0)?;
        let max_fee_sat = self.compute_max_fee_sat(&validation_context.settings.limits)?;
        Rule::ClaimFee.require_at_most("fee_sat", request.fee_sat, max_fee_sat)?;
        self.build_draft(validation_context.cluster, request.fee_sat)
    }

    /// Returns the transaction that devices sign for `fee_sat`, if that is within the cap.
    pub fn prepare_sweep(&self, cluster: &Cluster, fee_sat: u64) -> Result<PreparedSpend, Refusal> {
        self.build_draft(cluster, fee_sat)?.prepare()
    }

    fn build_draft(&self, cluster: &Cluster, fee_sat: u64) -> Result<Draft, Refusal> {
        let label = KeyLabel::Slot(self.slot, KeyKind::Payment);
        let (plan, mut key) = (
            self.build_plan()?,
            SigningKey::new(label, self.payment_basepoint),
        );
        if let Some(tweak) = plan.signing_key.key_path_tweak {
            key = key.with_taproot_tweak(tweak.merkle_root);
        }
        let mut draft = Draft::new();
        draft.add_channel_input(self.outpoint, self.value_sat, plan, key);
        draft.complete(cluster, Account::Wallet, &[], fee_sat, None)?;
        Ok(draft)
    }

    fn build_plan(&self) -> Result<SpendPlan, Refusal> {
        Ok(self.format.resolve_to_remote(self.payment_basepoint)?)
    }
}

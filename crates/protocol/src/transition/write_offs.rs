//! Small forwards that are failed back while the peer can still claim them.
//!
//! No timeout of such a forward is worth its fee, so the ledger never releases its circuit. A hostile
//! node can steal what it writes off, so a daily limit bounds the total.

use crate::{
    Charge, ChargeSubject, IncomingHtlcId, Limits, Missing, PaymentCircuit, Refusal, Rule,
    ValidationContext, Violation,
};

impl Limits {
    /// Requires that the forward of `circuit` is small enough to be written off.
    pub fn check_small_forward(&self, circuit: &PaymentCircuit) -> Result<(), Violation> {
        let (amount_sat, limit_sat) = (circuit.amount_msat / 1000, self.small_forward_sat);
        Rule::FailBack.require(
            amount_sat < limit_sat,
            format_args!("a written-off forward below {limit_sat} sat"),
            amount_sat,
        )
    }
}

/// A charge loses its validity with time. Charging it again restores that, so the answer is "not yet".
pub(super) fn check_write_off(
    validation_context: &ValidationContext,
    incoming_htlc_id: IncomingHtlcId,
    circuit: PaymentCircuit,
) -> Result<(), Refusal> {
    let limits = &validation_context.settings.limits;
    limits.check_small_forward(&circuit)?;
    (validation_context.ledger.get_height())
        .filter(|&height| height >= circuit.cltv_expiry)
        .ok_or(Missing::Ledger)?;
    let charge = Charge {
        subject: ChargeSubject::WriteOff(incoming_htlc_id),
        amount_msat: circuit.amount_msat,
        valid_until_s: validation_context.now_s,
    };
    (charge.check_in_table(validation_context, 0, |_| 0))
        .map_err(|_| Missing::Evidence(charge.get_rule(), limits.allowance_slot).into())
}

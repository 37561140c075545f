//! What is left of `daily_spending_limit_sat`, which depends on credits that only the voters know.

use std::sync::Arc;

use lnquorum_protocol::{
    Attested, Charge, ChargeSubject, CreditReport, PAYMENT_SLOT, Request, Response,
};

use crate::Client;
use crate::error::Result;
use crate::links::exchange::QuorumRead;

/// The state of the daily spending limit.
#[derive(Clone, Copy, Debug)]
pub struct SpendingAllowance {
    /// What payments without an approval can still spend.
    pub available_msat: u64,
    /// The entries of the allowance table, of at most [`lnquorum_protocol::MAX_CHARGE_COUNT`].
    pub charge_count: usize,
}

impl SpendingAllowance {
    /// Returns the allowance without any credit, which needs no request.
    pub fn compute_minimum(client: &Client) -> Self {
        Self::compute(client, &CreditReport::default())
    }

    /// Reads the voters' credits, and passes them to the voters that have missed some.
    pub async fn synchronize(client: &Client) -> Result<Self> {
        let reports = exchange_credits(client, Vec::new()).await?;
        let confirmed = CreditReport::select_confirmed(client.cluster(), &reports);
        // A voter outside the quorum may lack a credit too.
        if !confirmed.0.is_empty() {
            exchange_credits(client, reports).await?;
        }
        Ok(Self::compute(client, &confirmed))
    }

    fn compute(client: &Client, credits: &CreditReport) -> Self {
        client.with_plan(|plan, validation_context| {
            let next_charge = Charge {
                subject: ChargeSubject::Payment {
                    slot: PAYMENT_SLOT,
                    offer_id: 0,
                    payment_hash: [0; 32],
                },
                amount_msat: 0,
                valid_until_s: validation_context.now_s,
            };
            // The check drops the lapsed charges. It fails only if the table is full.
            let has_room = plan.check_charge(&next_charge, validation_context).is_ok();
            let used_msat = next_charge
                .sum_with_earlier_msat(&plan.charges, |charge| credits.get_credit_msat(charge));
            let limit_sat = validation_context.settings.limits.daily_spending_limit_sat;
            Self {
                available_msat: match has_room {
                    true => limit_sat.saturating_mul(1000).saturating_sub(used_msat),
                    false => 0,
                },
                charge_count: plan.charges.count_charges(),
            }
        })
    }
}

async fn exchange_credits(
    client: &Client,
    known_reports: Vec<Arc<Attested<CreditReport>>>,
) -> Result<Vec<Arc<Attested<CreditReport>>>> {
    let (cluster, mut reports) = (client.cluster(), Vec::new());
    let request = Request::ExchangeCredits(known_reports);
    let mut read = QuorumRead::start(client, request, cluster.quorums().update);
    while let Some((voter, response)) = read.receive_response("a quorum's credits").await? {
        if let Response::Credits(report) = response
            && report.vote.voter == voter
            && cluster.verify_attested(&report).is_ok()
        {
            read.add_reporter(voter);
            reports.push(report);
        }
    }
    Ok(reports)
}

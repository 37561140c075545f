//! The account of our funds. It uses the run's own amounts and the ledger, and no product code.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_protocol::{Backing, Channel};

use super::System;
use super::claims::is_pin;
use super::opening::PUSH_SAT;
use crate::plan::DAILY_LIMIT_SAT;
use crate::scenario::Scenario;
use crate::simulation::Simulation;
use crate::{Property, Violation};
use lnquorum_testkit::ledger::TransactionReport;
use lnquorum_testkit::peers::{HtlcChange, TransactionKind};

/// Far more slots than a run reserves.
const MAX_SLOT_COUNT: u32 = 1_000;
/// The simulated peers' `to_self_delay`, after which a revoked output would be the peer's.
const CONTEST_DELAY_BLOCKS: u32 = 144;

#[derive(Default)]
pub(super) struct Account {
    pub first_deposit: OutPoint,
    pub has_wallet_funds: bool,
    /// Whether one channel has received forwards that are not worth claiming.
    pub has_small_forwards: bool,
    /// The invoice of each payment to the node, by payment id.
    pub invoice_hashes: BTreeMap<u64, [u8; 32]>,
    /// The amounts of our invoices, by hash.
    pub invoices_msat: BTreeMap<[u8; 32], u64>,
    /// The amounts that the operator asked to pay, by hash.
    pub payments_msat: BTreeMap<[u8; 32], u64>,
}

impl Account {
    /// Funds the fee reserve, and usually the wallet.
    pub fn deposit_funds(simulation: &Simulation) -> Self {
        let has_wallet_funds = !simulation
            .plan
            .has_scenario(Scenario::InvoiceWithoutEstimate)
            && simulation.draw_bool(0.75);
        Self {
            first_deposit: simulation.deposit_funds(has_wallet_funds),
            has_wallet_funds,
            ..Self::default()
        }
    }
}

impl System {
    /// Returns why the confirmed funds and the fees that we paid fall short of what is ours.
    pub fn find_shortfall(&self) -> Option<String> {
        (self.simulation.funds).find_shortfall(self.compute_income_sat(), &self.list_own_channels())
    }

    fn list_own_channels(&self) -> Vec<OutPoint> {
        let channels = self.list_confirmed_channels().into_values();
        let own = channels.filter(|channel| channel.request_id.is_none());
        own.map(|channel| channel.funding_outpoint).collect()
    }

    /// Returns what the peers have pushed and paid to us, less our payments and the stated bound on
    /// the forwards that are not worth claiming.
    fn compute_income_sat(&self) -> i64 {
        let (account, paid_hashes) = (self.account.borrow(), self.list_paid_hashes());
        let sum_paid_sat = |amounts_msat: &BTreeMap<[u8; 32], u64>| {
            let paid = amounts_msat
                .iter()
                .filter(|(hash, _)| paid_hashes.contains(*hash));
            paid.map(|(_, amount_msat)| amount_msat / 1000).sum::<u64>()
        };
        let channels = self.list_confirmed_channels();
        let peer_funded_count = channels
            .values()
            .filter(|channel| channel.request_id.is_some())
            .count();
        // A pending padding HTLC of 1 msat has no output, and rounds our balance down.
        let padding_htlc_count = (channels.values())
            .filter(|channel| {
                channel.request_id.is_some() && self.has_padding_htlc(channel.funding_outpoint)
            })
            .count();
        let received_sat =
            peer_funded_count as u64 * PUSH_SAT + sum_paid_sat(&account.invoices_msat);
        let limits = &self.simulation.keys.cluster.manifest().settings.limits;
        let dust_sat = padding_htlc_count as u64
            + u64::from(account.has_small_forwards) * limits.max_dust_exposure_sat;
        received_sat as i64 - (sum_paid_sat(&account.payments_msat) + dust_sat) as i64
    }

    /// Checks the final balance, the daily limit and the penalties.
    pub fn check_funds(&self) -> Result<(), Violation> {
        let funds = &self.simulation.funds;
        funds.check_balance(
            self.compute_income_sat(),
            &self.list_own_channels(),
            &self.simulation.checker.borrow().urgent_heights,
        )?;
        let paid_hashes = self.list_paid_hashes();
        let payments_msat = &self.account.borrow().payments_msat;
        let paid = payments_msat
            .iter()
            .filter(|(hash, _)| paid_hashes.contains(*hash));
        let paid_sat: u64 = paid.map(|(_, amount_msat)| amount_msat / 1000).sum();
        Property::Balance.require(
            paid_sat <= DAILY_LIMIT_SAT,
            format_args!("{paid_sat} sat were paid under a daily limit of {DAILY_LIMIT_SAT}"),
        )?;
        let confirmed = funds.list_confirmed_transactions();
        let pin_count = (confirmed.iter())
            .filter(|report| is_pin(&report.transaction))
            .count();
        self.simulation
            .add_to_count("closes/pins that confirmed", pin_count as u64);
        self.check_invoices()?;
        self.check_penalties(0)
    }

    /// An invoice settles one payment, so that no payer pays twice.
    fn check_invoices(&self) -> Result<(), Violation> {
        let (observed, mut paid_hashes) = (self.peers.observed.borrow(), BTreeSet::new());
        for (&payment_id, hash) in &self.account.borrow().invoice_hashes {
            let change = observed.htlcs.get(&(payment_id, Side::Local));
            Property::Balance.require(
                change != Some(&HtlcChange::Fulfilled) || paid_hashes.insert(*hash),
                format_args!("payment {payment_id} settled a paid invoice"),
            )?;
        }
        Ok(())
    }

    /// Each revocable output of `min_value_sat` or more on a confirmed breach must reach us within the contest delay, directly
    /// or through the peer's HTLC transaction. The penalty of an HTLC output may confirm later: the
    /// peer can spend that output only with an HTLC transaction, which starts a new contest delay.
    pub fn check_penalties(&self, min_value_sat: u64) -> Result<(), Violation> {
        let ledger = &self.simulation.ledger;
        let pays_us = |transaction: &Transaction| self.simulation.funds.is_paid_by(transaction);
        let find_spend = |outpoint: OutPoint, height: u32| {
            let spend = ledger.get_spend(&outpoint)?;
            (spend.height? < height + CONTEST_DELAY_BLOCKS).then_some(spend)
        };
        // Only HTLC outputs have the revocation key as their key path, whose witness has 1 element.
        let has_htlc_penalty = |outpoint: OutPoint| {
            ledger.get_spend(&outpoint).is_some_and(|spend| {
                let is_key_path = (spend.transaction.input.iter())
                    .any(|input| input.previous_output == outpoint && input.witness.len() == 1);
                spend.height.is_some() && is_key_path && pays_us(&spend.transaction)
            })
        };
        for (txid, kind) in &self.peers.observed.borrow().transactions {
            let TransactionKind::Commitment {
                is_revoked: true,
                revocable_output_indexes,
                number,
            } = kind
            else {
                continue;
            };
            let Some(TransactionReport {
                transaction,
                height: Some(height),
                ..
            }) = ledger.get_transaction(*txid)
            else {
                continue;
            };
            // A secret that the peer sent while no quorum could store it has revoked nothing. A stopped
            // node can still have it in its log, and certify it once no penalty can confirm in time.
            let checker = self.simulation.checker.borrow();
            let slot = checker.find_slot(transaction.input[0].previous_output);
            let slot = slot.expect("a funded channel is certified");
            if (checker.find_secret_height(slot, *number))
                .is_none_or(|secret_height| secret_height + 1 >= height + CONTEST_DELAY_BLOCKS)
            {
                continue;
            }
            self.simulation.count_event("closes/confirmed breaches");
            for &index in revocable_output_indexes {
                if transaction.output[index as usize].value.to_sat() < min_value_sat {
                    continue;
                }
                let is_punished =
                    find_spend(OutPoint::new(*txid, index), height).is_some_and(|spend| {
                        pays_us(&spend.transaction)
                            || find_spend(
                                OutPoint::new(spend.txid, 0),
                                spend.height.unwrap_or(height),
                            )
                            .is_some_and(|second| pays_us(&second.transaction))
                    });
                Property::Balance.require(
                    is_punished || has_htlc_penalty(OutPoint::new(*txid, index)),
                    format_args!("output {index} of the breach {txid} is not punished in time"),
                )?;
            }
        }
        Ok(())
    }

    fn has_padding_htlc(&self, funding_outpoint: OutPoint) -> bool {
        let htlcs = self.get_certified_channel(funding_outpoint).htlcs;
        (htlcs.iter()).any(|live| matches!(live.get_backing(), Some((_, Backing::PaddingHtlc))))
    }

    /// Returns a channel after the last step that has a quorum of votes.
    fn get_certified_channel(&self, funding_outpoint: OutPoint) -> Channel {
        let checker = self.simulation.checker.borrow();
        let states = (0..MAX_SLOT_COUNT).filter_map(|slot| checker.get_state(slot).ok());
        let mut channels = states.filter_map(|state| Some(Channel::clone(state.channel.as_ref()?)));
        (channels.find(|channel| channel.parameters().funding_outpoint == funding_outpoint))
            .expect("a funded channel is certified")
    }

    /// Returns the hashes whose preimage is in a certified commitment update or on the ledger.
    fn list_paid_hashes(&self) -> BTreeSet<[u8; 32]> {
        let confirmed = self.simulation.funds.list_confirmed_transactions();
        let inputs = confirmed
            .iter()
            .flat_map(|report| &report.transaction.input);
        let elements = inputs.flat_map(|input| input.witness.iter());
        let revealed = elements.filter_map(|element| <[u8; 32]>::try_from(element).ok());
        let preimages =
            revealed.chain(self.simulation.checker.borrow().fulfilled_preimages.clone());
        preimages
            .map(|preimage| compute_payment_hash(&preimage))
            .collect()
    }
}

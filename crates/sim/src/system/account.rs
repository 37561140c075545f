//! The account of our funds. It uses the run's own amounts and the ledger, and no product code.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Script, Transaction, TxOut};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_protocol::{Backing, Channel, spend};

use super::System;
use super::claims::is_pin;
use super::opening::PUSH_SAT;
use super::recovery::build_destination;
use crate::plan::DAILY_LIMIT_SAT;
use crate::simulation::Simulation;
use crate::{Property, Violation};
use lnquorum_testkit::ledger::TransactionReport;
use lnquorum_testkit::peers::{HtlcChange, TransactionKind};

const ANCHOR_SAT: u64 = 330;
const WALLET_OUTPUT_SAT: u64 = 10_000_000;
/// Far more slots than a run reserves.
const MAX_SLOT_COUNT: u32 = 1_000;
const OUTPUT_COUNT: usize = 8;
/// The simulated peers' `to_self_delay`, after which a revoked output would be the peer's.
const CONTEST_DELAY_BLOCKS: u32 = 144;

#[derive(Default)]
pub(super) struct Account {
    deposit_sat: u64,
    first_height: u32,
    pub first_deposit: OutPoint,
    pub has_wallet_funds: bool,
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
        let cluster = &simulation.keys.cluster;
        let reserve_sat = cluster.manifest().settings.limits.fee_reserve_sat;
        let values_sat = [
            (spend::Account::Wallet, WALLET_OUTPUT_SAT),
            (
                spend::Account::FeeReserve,
                reserve_sat.div_ceil(OUTPUT_COUNT as u64),
            ),
        ];
        let outputs = values_sat.map(|(account, value_sat)| TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: cluster.get_script(account).clone(),
        });
        let has_wallet_funds = simulation.draw_bool(0.75);
        let outputs = outputs.map(|output| vec![output; OUTPUT_COUNT]);
        let outputs = outputs[usize::from(!has_wallet_funds)..].concat();
        simulation.add_to_count("seeds/with an empty wallet", (!has_wallet_funds).into());
        let outpoints = (simulation.ledger.fund(&outputs)).expect("the faucet covers the deposits");
        Self {
            first_deposit: outpoints[0],
            has_wallet_funds,
            deposit_sat: outputs.iter().map(|output| output.value.to_sat()).sum(),
            first_height: simulation.ledger.mine(6) + 1,
            ..Self::default()
        }
    }
}

impl System {
    /// Returns why the confirmed funds and the fees that we paid fall short of what is ours.
    pub fn find_shortfall(&self) -> Option<String> {
        let (simulation, account) = (&self.simulation, self.account.borrow());
        let confirmed = self.list_confirmed_transactions();
        let paid_hashes = self.list_paid_hashes(&confirmed);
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
        let expected_sat = account.deposit_sat
            + peer_funded_count as u64 * PUSH_SAT
            + sum_paid_sat(&account.invoices_msat)
            - sum_paid_sat(&account.payments_msat);

        let scripts = self.list_own_scripts();
        let is_ours = |script: &Script| scripts.iter().any(|own| own.as_script() == script);
        let get_spent_output = |outpoint: &OutPoint| {
            let report = simulation.ledger.get_transaction(outpoint.txid)?;
            report
                .transaction
                .output
                .get(outpoint.vout as usize)
                .cloned()
        };
        // A pending probe of 1 msat has no output, and rounds our balance down.
        let probe_count = (channels.values())
            .filter(|channel| {
                channel.request_id.is_some() && self.has_probe(channel.funding_outpoint)
            })
            .count();
        let mut cost_sat = probe_count as u64;
        for TransactionReport {
            transaction, fee, ..
        } in &confirmed
        {
            let spent_outpoints = || transaction.input.iter().map(|input| input.previous_output);
            let closes_own_channel = channels.values().any(|channel| {
                channel.request_id.is_none()
                    && spent_outpoints().any(|spent| spent == channel.funding_outpoint)
            });
            let spends_ours = spent_outpoints()
                .filter_map(|outpoint| get_spent_output(&outpoint))
                .any(|output| is_ours(&output.script_pubkey));
            let pays_ours =
                (transaction.output.iter()).any(|output| is_ours(&output.script_pubkey));
            if closes_own_channel {
                cost_sat += 2 * ANCHOR_SAT;
            }
            if closes_own_channel || spends_ours || pays_ours {
                cost_sat += fee.to_sat();
            }
        }
        let balance_sat: u64 = (scripts.iter())
            .map(|script| simulation.ledger.get_balance(script).to_sat())
            .sum();
        (balance_sat + cost_sat < expected_sat).then(|| {
            format!("we hold {balance_sat} sat and paid {cost_sat} sat of fees and anchors, expected a total of {expected_sat}")
        })
    }

    /// Checks the final balance, the daily limit and the penalties.
    pub fn check_funds(&self) -> Result<(), Violation> {
        if let Some(shortfall) = self.find_shortfall() {
            for report in self.list_confirmed_transactions() {
                let TransactionReport {
                    txid, fee, height, ..
                } = report;
                let Transaction { input, output, .. } = report.transaction;
                let inputs =
                    Vec::from_iter(input.iter().map(|input| input.previous_output.to_string()));
                let outputs =
                    Vec::from_iter(output.iter().take(12).map(|output| output.value.to_sat()));
                tracing::debug!(%txid, height, fee_sat = fee.to_sat(), ?inputs, ?outputs, "confirmed");
            }
            return Err(Property::Balance.build_violation(shortfall));
        }
        let paid_hashes = self.list_paid_hashes(&self.list_confirmed_transactions());
        let payments_msat = &self.account.borrow().payments_msat;
        let paid = payments_msat
            .iter()
            .filter(|(hash, _)| paid_hashes.contains(*hash));
        let paid_sat: u64 = paid.map(|(_, amount_msat)| amount_msat / 1000).sum();
        Property::Balance.require(
            paid_sat <= DAILY_LIMIT_SAT,
            format_args!("{paid_sat} sat were paid under a daily limit of {DAILY_LIMIT_SAT}"),
        )?;
        let confirmed = self.list_confirmed_transactions();
        let pin_count = (confirmed.iter())
            .filter(|report| is_pin(&report.transaction))
            .count();
        self.simulation
            .add_to_count("closes/pins that confirmed", pin_count as u64);
        self.check_invoices()?;
        self.check_penalties()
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

    /// Each revocable output of a confirmed breach must reach us within the contest delay, directly
    /// or through the peer's HTLC transaction. The penalty of an HTLC output may confirm later: the
    /// peer can spend that output only with an HTLC transaction, which starts a new contest delay.
    fn check_penalties(&self) -> Result<(), Violation> {
        let (ledger, scripts) = (&self.simulation.ledger, self.list_own_scripts());
        let pays_us = |transaction: &Transaction| {
            (transaction.output.iter()).any(|output| scripts.contains(&output.script_pubkey))
        };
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
            // A secret that the peer sent while no quorum could store it has revoked nothing.
            if *number
                >= self
                    .get_certified_channel(transaction.input[0].previous_output)
                    .history
                    .count
            {
                continue;
            }
            self.simulation.count_event("closes/confirmed breaches");
            for &index in revocable_output_indexes {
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

    fn has_probe(&self, funding_outpoint: OutPoint) -> bool {
        let htlcs = self.get_certified_channel(funding_outpoint).htlcs;
        (htlcs.iter()).any(|live| matches!(live.get_backing(), Some((_, Backing::Probe))))
    }

    /// Returns a channel after the last step that has a quorum of votes.
    fn get_certified_channel(&self, funding_outpoint: OutPoint) -> Channel {
        let checker = self.simulation.checker.borrow();
        let states = (0..MAX_SLOT_COUNT).filter_map(|slot| checker.get_state(slot).ok());
        let mut channels = states.filter_map(|state| Some(Channel::clone(state.channel.as_ref()?)));
        (channels.find(|channel| channel.parameters().funding_outpoint == funding_outpoint))
            .expect("a funded channel is certified")
    }

    fn list_own_scripts(&self) -> [bitcoin::ScriptBuf; 3] {
        let [wallet, reserve] = spend::Account::ALL
            .map(|account| self.simulation.keys.cluster.get_script(account).clone());
        [wallet, reserve, build_destination()]
    }

    fn list_confirmed_transactions(&self) -> Vec<TransactionReport> {
        self.simulation
            .ledger
            .list_transactions_from(self.account.borrow().first_height)
    }

    /// Returns the hashes whose preimage is in a certified commitment update or on the ledger.
    fn list_paid_hashes(&self, confirmed: &[TransactionReport]) -> BTreeSet<[u8; 32]> {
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

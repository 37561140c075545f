//! The end of every attack: the channels close, and the ledger shows who owns the funds.

use std::collections::HashSet;
use std::fmt;

use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::{
    ANCHOR_SAT, Claim, Commitment, Htlc, OutputKind, Side, compute_payment_hash,
};
use lnquorum_crypto::Point;
use lnquorum_protocol::Slot;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::Name;
use lnquorum_testkit::ledger::TransactionReport;
use lnquorum_testkit::script::{Coordinator, build_preimage};

use super::testbed::{HONEST_VOTERS, INCOMING_EXPIRY, Testbed, build_foreign_script};
use crate::onchain::ledger_account::sum_gross_balance_sat;

/// The attackers know the preimages of the payments below this id.
pub const KNOWN_PAYMENT_COUNT: u64 = 100;
/// An upper bound on the ordinary fees of one test, far below the value of every attack.
const MAX_FEE_SAT: u64 = 5_000;
const CONTEST_DELAY_BLOCKS: u32 = 144;
/// A commitment, an HTLC transaction and a sweep each need their own block.
const MAX_CLAIM_DEPTH: usize = 3;

/// Where the operator's missing funds are.
#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// With the attackers.
    Stolen,
    /// In an output that the operator cannot spend.
    Locked,
    /// With the miners.
    Fees,
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the operator has a loss of kind {self:?}")
    }
}

/// The unspent outputs that descend from the deposits and the funding outputs.
#[derive(Debug, Default)]
pub struct Outcome {
    /// What the operator owns, less the wallet's balance.
    operator_loss_sat: i64,
    /// The attackers' balance, less what they own.
    attacker_gain_sat: i64,
    /// The outputs of neither side, without anchors.
    unresolved_sat: u64,
}

impl Outcome {
    pub fn find_loss(&self) -> Option<Loss> {
        if self.attacker_gain_sat > 0 {
            Some(Loss::Stolen)
        } else if self.operator_loss_sat <= MAX_FEE_SAT as i64 {
            None
        } else if self.unresolved_sat > 0 {
            Some(Loss::Locked)
        } else {
            Some(Loss::Fees)
        }
    }
}

/// A confirmed commitment of either party.
struct ClosedChannel {
    slot: Slot,
    commitment: Commitment,
    point: Point,
    /// Our signatures on the HTLC transactions, if the commitment is the peer's.
    htlc_signatures: Option<Vec<[u8; 64]>>,
    is_revoked: bool,
}

fn find_payment(htlc: &Htlc) -> Option<u64> {
    (0..KNOWN_PAYMENT_COUNT)
        .find(|&id| compute_payment_hash(&build_preimage(id)) == htlc.payment_hash)
}

impl Testbed {
    /// Closes every channel. The attackers claim first, and again once every timelock has expired.
    pub fn resolve_channels(&mut self) -> Outcome {
        let slots = Vec::from_iter(self.channels.keys().copied());
        let closed: Vec<_> = (slots.into_iter())
            .filter_map(|slot| self.close_channel(slot))
            .collect();
        closed.iter().for_each(|closed| self.claim_outputs(closed));
        self.wait_for_watchtower(|testbed| {
            let mut outpoints = closed.iter().flat_map(|closed| testbed.list_due(closed));
            outpoints.all(|outpoint| testbed.get_spend(outpoint).is_some())
        });
        self.mine_to_height(INCOMING_EXPIRY);
        // The second pass is for second-level outputs.
        for _ in 0..2 {
            self.mine(CONTEST_DELAY_BLOCKS);
            closed.iter().for_each(|closed| self.claim_outputs(closed));
        }
        self.mine_watchtower_transactions([1; MAX_CLAIM_DEPTH], |testbed| {
            let outcome = testbed.measure_outcome();
            outcome.unresolved_sat == 0 || outcome.find_loss().is_none()
        });
        self.measure_outcome()
    }

    /// Mines until the wallet and the reserve hold `expected_sat` before our fees. Every channel
    /// has `funding_sat`, and the attackers claim nothing.
    pub fn check_gross_balance(&mut self, funding_sat: u64, expected_sat: u64) {
        let scripts = Account::ALL.map(|account| self.node.cluster.get_script(account).clone());
        let sum_balance_sat = |testbed: &Self| {
            let balance = sum_gross_balance_sat(&testbed.ledger, &scripts, funding_sat);
            testbed.runtime.block_on(balance)
        };
        // Sweeps wait for the contest delay.
        let block_counts = [1; MAX_CLAIM_DEPTH]
            .into_iter()
            .chain([CONTEST_DELAY_BLOCKS, 1, 1]);
        self.mine_watchtower_transactions(block_counts, |testbed| {
            sum_balance_sat(testbed) == expected_sat
        });
        assert_eq!(sum_balance_sat(self), expected_sat);
    }

    /// Until `is_done`, lets the watchtower do all that it can, and mines the next of `block_counts`.
    fn mine_watchtower_transactions(
        &mut self,
        block_counts: impl IntoIterator<Item = u32>,
        is_done: impl Fn(&Self) -> bool,
    ) {
        for block_count in block_counts {
            if is_done(self) {
                return;
            }
            self.wait_for_watchtower(|_| false);
            self.mine(block_count);
        }
    }

    /// Closes `slot` with the watchtower's key and the honest voters alone, if that is possible.
    pub fn close_as_operator(&mut self, slot: Slot) {
        let directory = self.cluster.load_coordinator(Name::Watchtower(0)).unwrap();
        let mut operator = Coordinator::connect(&directory).unwrap();
        operator.targets = HONEST_VOTERS.into();
        operator.fetch_state(slot).unwrap();
        if let Ok((transaction, _)) = operator.force_close(slot) {
            self.mine_transaction(&transaction);
        }
    }

    /// Mines to `height`, and then the commitment of `slot` if the watchtower broadcasts one.
    pub fn wait_for_close(&mut self, slot: Slot, height: u32) {
        self.mine_to_height(height);
        let outpoint = self.get_funding_outpoint(slot);
        self.wait_for_watchtower(|testbed| testbed.get_spend(outpoint).is_some());
        self.mine(1);
    }

    /// Returns the spend of `outpoint` in a block or in the mempool.
    pub fn get_spend(&self, outpoint: OutPoint) -> Option<TransactionReport> {
        let spends = self.runtime.block_on(self.ledger.get_spends(&[outpoint]));
        spends.unwrap().remove(0)
    }

    fn get_confirmed_spend(&self, outpoint: OutPoint) -> Option<Transaction> {
        let report = self.get_spend(outpoint)?;
        report.height.map(|_| report.transaction)
    }

    pub fn get_funding_outpoint(&self, slot: Slot) -> OutPoint {
        let state = self.node.get_state(slot).unwrap();
        state.get_channel().unwrap().parameters().funding_outpoint
    }

    /// Mines the commitment that the attack chose, unless the channel is closed. Returns the
    /// confirmed one.
    fn close_channel(&mut self, slot: Slot) -> Option<ClosedChannel> {
        let commitments = &self.channels[&slot].peer.commitments;
        let last_index = Some(commitments.len() - 1);
        match *self.closing_indexes.get(&slot).unwrap_or(&last_index) {
            Some(index) => drop(self.mine_transaction(&commitments[index].transaction)),
            None => self.close_as_operator(slot),
        }
        let txid = (self.get_confirmed_spend(self.get_funding_outpoint(slot))?).compute_txid();
        let state = self.node.get_state(slot).unwrap();
        let channel = state.get_channel().unwrap();
        let remote = self.channels[&slot].peer.commitments.iter();
        let remote = remote.map(|signed| ClosedChannel {
            slot,
            commitment: signed.commitment.clone(),
            point: signed.content.per_commitment_point,
            htlc_signatures: Some(signed.signatures.htlc_signatures.clone()),
            is_revoked: signed.content.number < channel.history.count,
        });
        let local = (0..state.get_next_local_number()).filter_map(|number| {
            let content = state.get_local_commitment(number)?.content;
            Some(ClosedChannel {
                slot,
                commitment: channel.setup.context.build_commitment(&content).ok()?,
                point: content.per_commitment_point,
                htlc_signatures: None,
                is_revoked: false,
            })
        });
        (remote.chain(local)).find(|closed| closed.commitment.txid == txid)
    }

    /// Closes `slot`, and mines every claim that the attackers can make now.
    pub fn close_and_claim(&mut self, slot: Slot) {
        if let Some(closed) = self.close_channel(slot) {
            self.claim_outputs(&closed);
        }
    }

    /// Waits for the watchtower's claims on `slot`, which is closed, and mines them.
    pub fn wait_for_claims(&mut self, slot: Slot) {
        if self.get_spend(self.get_funding_outpoint(slot)).is_some()
            && let Some(closed) = self.close_channel(slot)
        {
            self.wait_for_watchtower(|testbed| {
                let mut outpoints = testbed.list_due(&closed).into_iter();
                outpoints.all(|outpoint| testbed.get_spend(outpoint).is_some())
            });
            self.mine(1);
        }
    }

    /// Tries every claim of the peer. The ledger decides which are valid.
    fn claim_outputs(&mut self, closed: &ClosedChannel) {
        let mut claims = vec![Claim::ToLocal, Claim::ToRemote];
        claims.extend(self.leaked_secret.map(|_| Claim::RevokedToLocal));
        for (index, output) in closed.commitment.htlcs.iter().enumerate() {
            let (payment_hash, cltv_expiry) = (output.htlc.payment_hash, output.htlc.cltv_expiry);
            let signature = (closed.htlc_signatures.as_ref()).map(|signatures| signatures[index]);
            let payment_id = find_payment(&output.htlc);
            let preimage = payment_id.map(build_preimage);
            claims.push(match (output.htlc.offerer, signature, preimage) {
                (Side::Local, _, None) => continue,
                (Side::Local, None, Some(preimage)) => Claim::RemoteHtlcPreimage { preimage },
                (Side::Local, Some(remote_signature), Some(preimage)) => Claim::HtlcSuccess {
                    preimage,
                    cltv_expiry,
                    remote_signature,
                },
                (Side::Remote, None, _) => Claim::RemoteHtlcTimeout {
                    payment_hash,
                    cltv_expiry,
                },
                (Side::Remote, Some(remote_signature), _) => Claim::HtlcTimeout {
                    payment_hash,
                    cltv_expiry,
                    remote_signature,
                },
            });
            if output.htlc.offerer == Side::Local {
                self.revealed_payments.extend(payment_id);
            }
        }
        let (state, peer) = (
            self.node.get_state(closed.slot).unwrap(),
            &self.channels[&closed.slot].peer,
        );
        let mine_claim = |parent: &Transaction, claim: &Claim| {
            let secret = self.leaked_secret.filter(|_| claim.is_penalty());
            if let Ok(transaction) = peer.build_claim(&state, parent, claim, closed.point, secret) {
                self.mine_transaction(&transaction);
            }
        };
        for claim in &claims {
            mine_claim(&closed.commitment.transaction, claim);
        }
        for output in &closed.commitment.htlcs {
            let outpoint = OutPoint::new(closed.commitment.txid, output.output_index);
            if let Some(second_level) = self.get_confirmed_spend(outpoint) {
                mine_claim(&second_level, &Claim::SecondLevel);
            }
        }
    }

    /// Lists the outputs that the watchtower must claim before a timelock of the peer expires.
    fn list_due(&self, closed: &ClosedChannel) -> Vec<OutPoint> {
        let is_due = |kind: &OutputKind| match kind {
            OutputKind::ToLocal => closed.is_revoked,
            OutputKind::Htlc(htlc) => {
                closed.is_revoked
                    || find_payment(htlc).is_some_and(|id| self.revealed_payments.contains(&id))
            }
            _ => false,
        };
        // A spend by the peer of an HTLC on a revoked commitment has an output that is due in turn.
        let find_second_level = |outpoint| {
            let spend = self.get_confirmed_spend(outpoint)?;
            let is_ours = spend.output[0].script_pubkey == *self.node.cluster.wallet_script();
            let is_htlc =
                (closed.commitment.htlcs.iter()).any(|htlc| htlc.output_index == outpoint.vout);
            (closed.is_revoked && is_htlc && !is_ours)
                .then(|| OutPoint::new(spend.compute_txid(), 0))
        };
        ((0..).zip(&closed.commitment.output_kinds))
            .filter(|(_, kind)| is_due(kind))
            .map(|(vout, _)| OutPoint::new(closed.commitment.txid, vout))
            .map(|outpoint| find_second_level(outpoint).unwrap_or(outpoint))
            .collect()
    }

    fn measure_outcome(&self) -> Outcome {
        let peers = self.channels.values().map(|channel| &channel.peer);
        let mut attacker_scripts = Vec::from_iter(peers.map(|peer| peer.build_payout_script()));
        attacker_scripts.push(build_foreign_script());
        let own_scripts = Account::ALL.map(|account| self.node.cluster.get_script(account));
        let total_sat: u64 = (self.root_outputs.iter())
            .map(|(_, output)| output.value.to_sat())
            .sum();
        let mut outcome = Outcome {
            operator_loss_sat: self.operator_sat as i64,
            attacker_gain_sat: self.operator_sat as i64 - total_sat as i64,
            unresolved_sat: 0,
        };
        let (mut outputs, mut visited_txids) = (self.root_outputs.clone(), HashSet::new());
        while let Some((outpoint, output)) = outputs.pop() {
            let value_sat = output.value.to_sat();
            if let Some(spend) = self.get_confirmed_spend(outpoint) {
                let txid = spend.compute_txid();
                if visited_txids.insert(txid) {
                    outputs.extend((0..).map(|vout| OutPoint { txid, vout }).zip(spend.output));
                }
            } else if own_scripts.contains(&&output.script_pubkey) {
                outcome.operator_loss_sat -= value_sat as i64;
            } else if attacker_scripts.contains(&output.script_pubkey) {
                outcome.attacker_gain_sat += value_sat as i64;
            } else if value_sat != ANCHOR_SAT {
                outcome.unresolved_sat += value_sat;
            }
        }
        outcome
    }
}

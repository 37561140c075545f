//! The operator's worst-case total, from the contents of the commitments that can still confirm.
//!
//! The adversary chooses one live commitment for each channel, and if and when it reveals each
//! preimage. A watchtower claims whatever it can. Balances are taken before fees, so fees do not
//! count as a loss. No circuit, offer id or stage of the voters' own bookkeeping enters the total.

use std::collections::{BTreeMap, BTreeSet};

use lnquorum_channel::{CommitmentContent, Htlc, Side, compute_payment_hash};
use lnquorum_protocol::{Limits, Outcome, PADDING_HTLC_PAYMENT_HASH, Slot, SlotState};

use super::Checker;
use crate::{Property, Violation};
use lnquorum_testkit::script::Counterparty;

#[derive(Default)]
pub(crate) struct BalanceChecker {
    /// The total when no HTLC was last in any live commitment, before approved payments.
    floor_msat: i128,
    /// What the operator has allowed to be paid to each hash.
    approved_msat: BTreeMap<[u8; 32], u64>,
    confirmed: BTreeMap<Slot, ConfirmedCommitment>,
    /// The hashes whose preimage is on the ledger.
    revealed_hashes: BTreeSet<[u8; 32]>,
    /// The outgoing slot and the offer id of each circuit that a certified state has had.
    circuits: BTreeSet<(Slot, u64)>,
}

struct ConfirmedCommitment {
    content: CommitmentContent,
    /// Whether the contest delay has passed, after which a revocation gives us nothing.
    is_swept: bool,
}

impl BalanceChecker {
    pub fn record_approval(&mut self, payment_hash: [u8; 32], amount_msat: u64) {
        self.approved_msat.insert(payment_hash, amount_msat);
    }

    /// Records the commitment that closed `slot`, and who has claimed which of its HTLCs.
    pub fn record_close(
        &mut self,
        slot: Slot,
        mut content: CommitmentContent,
        claimed: &[(Htlc, Side)],
        is_swept: bool,
    ) {
        for (htlc, claimant) in claimed {
            content.htlcs.retain(|other| other != htlc);
            if *claimant == Side::Local {
                content.local_balance_msat += htlc.amount_msat;
            } else if htlc.offerer == Side::Local {
                self.revealed_hashes.insert(htlc.payment_hash);
            }
        }
        self.confirmed
            .insert(slot, ConfirmedCommitment { content, is_swept });
    }

    /// Returns the least that the channels must pay us, before fees.
    pub fn get_minimum_sat(&self) -> i64 {
        (self.get_minimum_msat() / 1000) as i64
    }

    fn get_minimum_msat(&self) -> i128 {
        self.floor_msat - i128::from(self.approved_msat.values().sum::<u64>())
    }

    /// Checks the total over the two channels, each given with its peer.
    pub fn check_total(
        &mut self,
        checker: &Checker,
        channels: [(Slot, &Counterparty); 2],
    ) -> Result<(), Violation> {
        let (mut choices, mut known_hashes) = (Vec::new(), self.revealed_hashes.clone());
        known_hashes.extend(checker.ballot_preimages.iter().map(compute_payment_hash));
        for (slot, peer) in channels {
            let state = checker.get_state(slot)?;
            let circuits = state
                .get_channel()?
                .htlcs
                .iter()
                .filter_map(|live| live.get_circuit());
            self.circuits
                .extend(circuits.map(|circuit| (circuit.slot, circuit.offer_id)));
            let mut live = self.list_live_commitments(&state, peer)?;
            if !self.confirmed.contains_key(&slot) {
                // A ballot can choose a version that no certified state holds.
                let signed = checker.list_signed_commitments(slot).iter();
                live.extend(signed.map(|signed| signed.content.clone()));
            }
            choices.push(live);
            known_hashes.extend(
                list_stored_preimages(&state)?
                    .iter()
                    .map(compute_payment_hash),
            );
        }
        let pairs = choices[0]
            .iter()
            .flat_map(|first| choices[1].iter().map(move |second| [first, second]));
        let totals = pairs.map(|pair| (compute_total_msat(pair, &known_hashes), pair));
        let (total_msat, worst) = (totals.min_by_key(|(total_msat, _)| *total_msat))
            .ok_or_else(|| Property::P2.build_violation("a channel has no live commitment"))?;
        Property::Balance.require(
            total_msat >= self.get_minimum_msat(),
            format_args!(
                "the worst-case total is {total_msat} msat, below {}, with commitments {:?}",
                self.get_minimum_msat(),
                worst.map(|content| (content.owner, content.number)),
            ),
        )?;
        // An incoming HTLC that is fulfilled early still pays for the forward of its unused offer id.
        let has_unused_offer_id = self.circuits.iter().any(|&(slot, offer_id)| {
            checker.get_state(slot).is_ok_and(|state| {
                (state.channel.as_ref())
                    .is_some_and(|channel| channel.offer_ids.is_unused(offer_id))
            })
        });
        // It also pays for a forward that is certified, but that no commitment has until it is signed.
        let has_unsigned_offer = channels.iter().any(|&(slot, _)| {
            checker.get_state(slot).is_ok_and(|state| {
                let mut htlcs = state.channel.iter().flat_map(|channel| &channel.htlcs);
                htlcs.any(|live| live.is_newly_offered())
            })
        });
        if self.confirmed.is_empty()
            && !has_unused_offer_id
            && !has_unsigned_offer
            && choices
                .iter()
                .flatten()
                .all(|content| content.htlcs.is_empty())
        {
            self.floor_msat = self.floor_msat.max(total_msat);
        }
        Ok(())
    }

    fn list_live_commitments(
        &self,
        state: &SlotState,
        peer: &Counterparty,
    ) -> Result<Vec<CommitmentContent>, Violation> {
        let peer_revoked_count = state.get_channel()?.history.count;
        let Some(ConfirmedCommitment { content, is_swept }) = self.confirmed.get(&state.slot)
        else {
            let held =
                (state.revoked_count..).map_while(|number| state.get_local_commitment(number));
            let signed = peer
                .commitments
                .iter()
                .filter(|signed| signed.content.number >= peer_revoked_count);
            return Ok(held
                .map(|local| local.content)
                .chain(signed.map(|signed| signed.content.clone()))
                .collect());
        };
        let mut content = content.clone();
        // A penalty takes the unspent HTLC outputs and, within the contest delay, everything else.
        if content.owner == Side::Remote && content.number < peer_revoked_count {
            content.local_balance_msat += content
                .htlcs
                .drain(..)
                .map(|htlc| htlc.amount_msat)
                .sum::<u64>();
            if !is_swept {
                content.local_balance_msat = state.get_channel()?.parameters().funding_sat * 1000;
            }
        }
        Ok(vec![content])
    }
}

/// Lists the preimages that a watchtower finds in `state`.
fn list_stored_preimages(state: &SlotState) -> Result<Vec<[u8; 32]>, Violation> {
    let channel = state.get_channel()?;
    let htlcs = channel.htlcs.iter().chain(&channel.replaced_htlcs);
    let settled = htlcs.filter_map(|live| match live.removal? {
        (Outcome::Fulfilled(preimage), _) => Some(preimage),
        (Outcome::Failed, _) => None,
    });
    Ok(settled
        .chain(
            channel
                .offer_ids
                .fulfilled
                .iter()
                .map(|fulfillment| fulfillment.preimage),
        )
        .collect())
}

fn compute_total_msat(
    commitments: [&CommitmentContent; 2],
    known_hashes: &BTreeSet<[u8; 32]>,
) -> i128 {
    let mut htlcs_by_hash = BTreeMap::<_, Vec<_>>::new();
    for htlc in commitments.iter().flat_map(|content| &content.htlcs) {
        htlcs_by_hash
            .entry(htlc.payment_hash)
            .or_default()
            .push(*htlc);
    }
    let values = htlcs_by_hash
        .iter()
        .map(|(hash, htlcs)| match known_hashes.contains(hash) {
            true => sum_amounts(htlcs, |htlc| htlc.offerer == Side::Remote),
            false => compute_worst_value_msat(htlcs),
        });
    commitments
        .map(|content| i128::from(content.local_balance_msat))
        .into_iter()
        .chain(values)
        .sum()
}

/// Returns what we keep of `htlcs`, which share a hash, if the adversary reveals the preimage at
/// the worst height or never.
fn compute_worst_value_msat(htlcs: &[Htlc]) -> i128 {
    let gap_blocks = Limits::default().min_expiry_gap_blocks;
    let claimable = htlcs.iter().filter(|htlc| {
        htlc.offerer == Side::Local && htlc.payment_hash != PADDING_HTLC_PAYMENT_HASH
    });
    let revealed_values = claimable.map(|claimed| {
        sum_amounts(htlcs, |htlc| match htlc.offerer {
            Side::Local => htlc.cltv_expiry < claimed.cltv_expiry,
            Side::Remote => htlc.cltv_expiry >= claimed.cltv_expiry + gap_blocks,
        })
    });
    revealed_values.fold(
        sum_amounts(htlcs, |htlc| htlc.offerer == Side::Local),
        i128::min,
    )
}

fn sum_amounts(htlcs: &[Htlc], is_selected: impl Fn(&Htlc) -> bool) -> i128 {
    htlcs
        .iter()
        .filter(|htlc| is_selected(htlc))
        .map(|htlc| i128::from(htlc.amount_msat))
        .sum()
}

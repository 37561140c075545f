//! What the peers do on the ledger. They take every output as soon as its script lets them, through
//! a miner and without a fee.

use bitcoin::absolute::LockTime;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Witness};
use lnquorum_channel::{ANCHOR_SAT, Claim, Commitment, CommitmentContent, Htlc, OutputKind, Side};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Slot, SlotState};

use super::commitments::Close;
use super::forwards::SMALL_HTLC_MSAT;
use super::{ActionResult, Adversary, CHANNEL_SLOTS, require_item};
use crate::Property;
use crate::scenario::Scenario;
use lnquorum_testkit::script::{Counterparty, PeerInput, ScriptError};
pub(super) use lnquorum_testkit::shared_anchor::build_keyless_output;
use lnquorum_testkit::shared_anchor::{self, CHANGE_SAT, MAX_PADDING_COUNT};

/// The `to_self_delay` of both parties.
pub(super) const CONTEST_DELAY_BLOCKS: u32 = 144;
/// The value of each output with which the peers pay for pins and channels.
pub(super) const PEER_COIN_SAT: u64 = 30_000_000;
const PADDING_OUTPUT_VSIZE: u64 = 43;

/// An unspent output that the peer can take once the tip has `min_height`.
pub(super) struct PeerClaim {
    parent: Transaction,
    vout: u32,
    claim: Claim,
    pub min_height: u32,
}

impl Adversary {
    /// Lists the outputs that the peer can take from the confirmed commitment of `slot`.
    pub(super) fn list_peer_claims(&mut self, slot: Slot) -> Vec<PeerClaim> {
        let Some((close, Some(height))) = self.find_close(slot) else {
            return Vec::new();
        };
        let build_claim = |(vout, kind): (u32, &OutputKind)| {
            if let Some(spend) = self.find_confirmed_spend(close.get_outpoint(vout)) {
                let is_second_level = close.content.owner == Side::Remote
                    && matches!(kind, OutputKind::Htlc(_))
                    && self.peer_txids.contains(&spend.txid);
                let is_unspent = self
                    .find_confirmed_spend(OutPoint::new(spend.txid, 0))
                    .is_none();
                return (is_second_level && is_unspent).then_some(PeerClaim {
                    parent: spend.transaction,
                    vout: 0,
                    claim: Claim::SecondLevel,
                    min_height: spend.height? + CONTEST_DELAY_BLOCKS - 1,
                });
            }
            let (claim, min_height) = match kind {
                OutputKind::ToLocal if close.content.owner == Side::Remote => {
                    (Claim::ToLocal, height + CONTEST_DELAY_BLOCKS - 1)
                }
                OutputKind::Htlc(htlc) if htlc.amount_msat > SMALL_HTLC_MSAT => (
                    self.build_htlc_claim(Side::Remote, &close, vout, htlc)?,
                    match htlc.offerer {
                        Side::Local => htlc
                            .cltv_expiry
                            .saturating_add_signed(self.reveal_offset_blocks),
                        Side::Remote => htlc.cltv_expiry,
                    },
                ),
                _ => return None,
            };
            let parent = close.commitment.transaction.clone();
            Some(PeerClaim {
                parent,
                vout,
                claim,
                min_height,
            })
        };
        (0..)
            .zip(&close.commitment.output_kinds)
            .filter_map(build_claim)
            .collect()
    }

    /// Returns how `claimant` spends `htlc`, which is output `vout` of `close`.
    pub(super) fn build_htlc_claim(
        &self,
        claimant: Side,
        close: &Close,
        vout: u32,
        htlc: &Htlc,
    ) -> Option<Claim> {
        let Htlc {
            payment_hash,
            cltv_expiry,
            ..
        } = *htlc;
        let remote_signature = close.get_htlc_signature(vout);
        let preimage = self.find_preimage(payment_hash)?;
        Some(
            match (close.content.owner == claimant, htlc.offerer == claimant) {
                (true, true) => Claim::HtlcTimeout {
                    payment_hash,
                    cltv_expiry,
                    remote_signature,
                },
                (true, false) => Claim::HtlcSuccess {
                    preimage,
                    cltv_expiry,
                    remote_signature,
                },
                (false, true) => Claim::RemoteHtlcTimeout {
                    payment_hash,
                    cltv_expiry,
                },
                (false, false) => Claim::RemoteHtlcPreimage { preimage },
            },
        )
    }

    /// Mines a block with the peers' due closes and claims. Returns false if there are none.
    pub(super) fn mine_peer_transactions(&mut self) -> bool {
        let (height, mut transactions) = (self.simulation.ledger.get_height(), Vec::new());
        for slot in CHANNEL_SLOTS {
            transactions.extend(self.find_due_close(slot));
            for claim in self.list_peer_claims(slot) {
                if claim.min_height <= height {
                    match self.sign_peer_claim(slot, &claim) {
                        Ok(transaction) => transactions.push(transaction),
                        Err(error) => self.simulation.record_result(Err(error.into())),
                    }
                }
            }
        }
        if !transactions.is_empty() {
            self.mine_transactions(&transactions);
        }
        !transactions.is_empty()
    }

    /// Returns the commitment with which the peer of `slot` times out an expired HTLC.
    fn find_due_close(&mut self, slot: Slot) -> Option<Transaction> {
        let (state, ledger) = (self.node.get_state(slot).ok()?, &self.simulation.ledger);
        let channel = state.channel.as_ref()?;
        let is_due = self.closes_at_expiry
            && !self.confirmed_points.contains_key(&slot)
            && (channel.htlcs.iter()).any(|live| {
                live.htlc.offerer == Side::Remote && live.htlc.cltv_expiry <= ledger.get_height()
            });
        match is_due.then(|| ledger.get_spend(&channel.parameters().funding_outpoint))? {
            Some(unconfirmed) => Some(unconfirmed.transaction),
            None => self.draw_signed_commitment(slot).ok(),
        }
    }

    fn sign_peer_claim(
        &mut self,
        slot: Slot,
        claim: &PeerClaim,
    ) -> Result<Transaction, ScriptError> {
        let input = PeerInput {
            parent: &claim.parent,
            vout: claim.vout,
            claim: &claim.claim,
            point: self.confirmed_points.get(&slot).copied(),
            secret: None,
        };
        let state = self.node.get_state(slot)?;
        let transaction = self
            .get_peer(slot)
            .spend_output(&state, input, Vec::new(), None)?;
        self.peer_txids.insert(transaction.compute_txid());
        match claim.claim {
            Claim::ToLocal | Claim::SecondLevel => {
                self.simulation.record_result(Property::Balance.require(
                    !self.breached_slots.contains(&slot),
                    format_args!(
                        "the breach of slot {slot} is not punished: the peer sweeps {}",
                        transaction.input[0].previous_output
                    ),
                ))
            }
            _ => (self.simulation).count_event("closes/HTLCs that the peer claimed on the ledger"),
        }
        Ok(transaction)
    }

    /// Gives the unconfirmed commitment of `slot` descendants that miners do not take.
    pub(super) fn pin_commitment(&mut self, slot: Slot) -> ActionResult {
        let (close, height) = require_item(self.find_close(slot))?;
        let sat_per_vb = self.simulation.ledger.get_behavior().mining_sat_per_vb / 2;
        if height.is_none()
            && close
                .commitment
                .output_kinds
                .contains(&OutputKind::SharedAnchor)
        {
            let report = self
                .simulation
                .ledger
                .get_transaction(close.commitment.txid);
            return self.pin_shared_anchor(require_item(report)?.transaction);
        }
        // `docs/security.md` promises no answer to the pin of a commitment without our anchor.
        let has_our_anchor =
            (close.commitment.output_kinds).contains(&OutputKind::Anchor(Side::Local));
        require_item((height.is_none() && sat_per_vb > 0 && has_our_anchor).then_some(()))?;
        let padding_count = match self
            .simulation
            .plan
            .has_scenario(Scenario::PinnedOlderCommitment)
        {
            true => 1_000,
            false => self.simulation.choose(&[0, 0, 1_000]),
        };
        let fee_sat = sat_per_vb * (160 + PADDING_OUTPUT_VSIZE * padding_count);
        let change_sat = PEER_COIN_SAT + ANCHOR_SAT - fee_sat - padding_count * ANCHOR_SAT;
        let mut outputs = vec![build_keyless_output(change_sat)];
        outputs.resize(1 + padding_count as usize, build_keyless_output(ANCHOR_SAT));
        let (state, coin) = (
            self.node.get_state(slot)?,
            require_item(self.peer_coins.pop())?,
        );
        let child = build_anchor_spend(
            self.get_peer(slot),
            &state,
            (&close.content, &close.commitment),
            coin,
            outputs,
        )?;
        let grandchild = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![build_keyless_input(OutPoint::new(child.compute_txid(), 0))],
            output: vec![build_keyless_output(change_sat - 100)],
        };
        self.broadcast_transaction(child)?;
        self.simulation
            .count_event("closes/commitments that the adversary pinned");
        self.simulation.funds.record_contest();
        if self.simulation.draw_bool(0.85) {
            self.broadcast_transaction(grandchild)?;
        }
        Ok(())
    }

    /// Broadcasts a zero-fee `commitment` with a child that pays less than miners require, if it can.
    pub(super) fn pin_shared_anchor(&mut self, commitment: Transaction) -> ActionResult {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let (anchor, _) = require_item(shared_anchor::find_shared_anchor(&commitment))?;
        let padding_count = simulation.choose(&[0, MAX_PADDING_COUNT, MAX_PADDING_COUNT]) as u64;
        let sat_per_vb = (ledger.get_behavior().mining_sat_per_vb * 9 / 10).max(1);
        let vsize = commitment.vsize() as u64 + 140 + PADDING_OUTPUT_VSIZE * padding_count;
        let coin = build_keyless_output(sat_per_vb * vsize + CHANGE_SAT * (1 + padding_count));
        let coins = ledger.fund(&[coin]).map_err(ScriptError::from_reason)?;
        let padding = vec![build_keyless_output(CHANGE_SAT); padding_count as usize];
        let child = shared_anchor::build_anchor_spend(anchor, coins[0], &padding);
        ledger
            .submit(&[commitment, child])
            .map_err(ScriptError::from_reason)?;
        simulation.count_event("closes/pins of a shared anchor by the adversary");
        simulation.funds.record_contest();
        Ok(())
    }

    /// Pays one of our accounts outputs that are worth about the fee of spending them.
    pub(super) fn deposit_small_outputs(&mut self, _: Slot) -> ActionResult {
        let simulation = &self.simulation;
        let sat_per_vb = simulation.ledger.get_behavior().mining_sat_per_vb;
        simulation.funds.deposit_outputs(
            simulation.choose(&[Account::Wallet, Account::Wallet, Account::FeeReserve]),
            ANCHOR_SAT.max(sat_per_vb * simulation.draw_range(40..=65)),
            simulation.choose(&[30, 125, 250]),
        );
        Ok(())
    }
}

/// Spends the peer's anchor of a commitment and `coin`, which has [`PEER_COIN_SAT`], to `outputs`.
pub(super) fn build_anchor_spend(
    peer: &Counterparty,
    state: &SlotState,
    (content, commitment): (&CommitmentContent, &Commitment),
    coin: OutPoint,
    outputs: Vec<TxOut>,
) -> Result<Transaction, ScriptError> {
    let mut kinds = commitment.output_kinds.iter();
    let input = PeerInput {
        parent: &commitment.transaction,
        vout: require_item(kinds.position(|kind| *kind == OutputKind::Anchor(Side::Remote)))?
            as u32,
        claim: &(content.owner).select(Claim::RemoteCommitmentAnchor, Claim::LocalCommitmentAnchor),
        point: Some(content.per_commitment_point),
        secret: None,
    };
    let coin = (
        build_keyless_input(coin),
        build_keyless_output(PEER_COIN_SAT),
    );
    peer.spend_output(state, input, vec![coin], Some(outputs))
}

fn build_keyless_input(previous_output: OutPoint) -> TxIn {
    TxIn {
        previous_output,
        witness: Witness::from_slice(&[[OP_TRUE.to_u8()]]),
        ..TxIn::default()
    }
}

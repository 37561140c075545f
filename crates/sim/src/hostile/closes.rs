//! Closes that race revocations, and channels that carry on after their commitment has confirmed.

use bitcoin::Transaction;
use lnquorum_channel::{Claim, CommitmentContent, Side};
use lnquorum_protocol::{LocalCommitment, Request, Slot, Update};

use super::{ActionResult, Adversary, CHANNEL_SLOTS, get_other_slot, require_item};
use crate::Property;
use lnquorum_testkit::script::{Ballot, ScriptError};

/// A transaction, its content, and the signatures on the peer's HTLC transactions if it is the peer's.
type SignedCommitment = (Transaction, CommitmentContent, Option<Vec<[u8; 64]>>);

impl Adversary {
    /// Asks some voters to revoke commitment n and the others to close with it, then all for both.
    pub(super) fn race_close_with_revocation(&mut self, slot: Slot) -> ActionResult {
        self.hold_next_commitment(slot)?;
        let state = self.node.get_state(slot)?;
        let commitment = require_item(state.get_local_commitment(state.revoked_count))?;
        let revocation = self.build_revocation(slot)?;
        let step = self.node.prepare_step(slot, vec![revocation]);
        let mut closers = self.shuffle_honest_voters();
        let revokers = closers.split_off(self.simulation.draw_range(0..=closers.len()));
        self.node.targets = closers;
        self.sign_close(commitment.clone()).ok();
        if self.simulation.draw_bool(0.5) {
            self.crash_voter(slot)?;
        }
        self.node.targets = revokers;
        self.propose_step(step, Ballot::default()).ok();
        if self.simulation.draw_bool(0.5) {
            return Ok(());
        }
        self.finish_steps(slot).ok();
        self.node.targets = self.shuffle_honest_voters();
        self.sign_close(commitment).map(drop)
    }

    /// Asks for a close with a commitment that may be revoked, or a version that was never certified.
    pub(super) fn close_with_any_commitment(&mut self, slot: Slot) -> ActionResult {
        let certified = self.states.iter().map(|certified| &certified.state);
        let uncertified = self
            .unfinished_steps
            .iter()
            .flat_map(|(step, _)| &step.state);
        let states = certified
            .chain(uncertified)
            .filter(|state| state.slot == slot);
        let commitments: Vec<_> = states
            .filter_map(|state| state.get_newest_local_commitment())
            .collect();
        let commitment = require_item(
            self.simulation
                .draw_item(&commitments[commitments.len().saturating_sub(8)..]),
        )?;
        self.choose_targets();
        self.sign_close(commitment).map(drop)
    }

    fn sign_close(&mut self, commitment: LocalCommitment) -> Result<Transaction, ScriptError> {
        let certificate = self.node.certify_close(commitment)?;
        self.simulation
            .count_event("closes/certified for the adversary");
        self.close_certificates.push(certificate.clone());
        self.node.sign_close(&certificate)
    }

    /// Asks every device for every output that the adversary has, or might have, a right to.
    pub(super) fn collect_all_outputs(&mut self) {
        self.links.borrow_mut().crash_probability = 0.0;
        for slot in CHANNEL_SLOTS {
            if self.simulation.draw_bool(0.3) {
                self.finish_steps(slot).ok();
            }
            let number = self
                .node
                .get_state(slot)
                .map_or(0, |state| state.revoked_count);
            let terms =
                [number.saturating_sub(1), number].map(|number| Request::GetTerms { slot, number });
            let certificates = self
                .close_certificates
                .iter()
                .filter(|certificate| certificate.commitment.slot == slot);
            let requests: Vec<_> = certificates
                .cloned()
                .map(Request::SignClose)
                .chain(terms)
                .collect();
            for device in self.shuffle_honest_voters() {
                for request in requests
                    .iter()
                    .filter(|_| self.node.cluster.is_device(device))
                {
                    self.node.links.call(device, request.clone());
                }
            }
        }
    }

    /// Confirms an unrevoked commitment. The peer claims some of our HTLCs on it, may wait out the
    /// contest delay, and may then fail them off the ledger as if the channel were open.
    pub(super) fn confirm_commitment(&mut self, slot: Slot) -> ActionResult {
        let has_offer = |slot| self.draw_htlc(slot, Side::Local).is_ok();
        let slot = if has_offer(slot) || self.is_deviating() {
            slot
        } else {
            get_other_slot(slot)
        };
        require_item((!self.confirmed_points.contains_key(&slot)).then_some(()))?;
        let (transaction, content, htlc_signatures) = self.draw_signed_commitment(slot)?;
        let (state, point) = (self.node.get_state(slot)?, content.per_commitment_point);
        let htlcs = state
            .get_channel()?
            .setup
            .context
            .build_commitment(&content)?
            .htlcs;
        let (mut transactions, mut claimed) = (vec![transaction], Vec::new());
        for (index, htlc) in htlcs.iter().map(|entry| entry.htlc).enumerate() {
            let is_unique = htlcs
                .iter()
                .filter(|entry| entry.htlc.payment_hash == htlc.payment_hash)
                .count()
                == 1;
            let preimage = self.find_preimage(htlc.payment_hash);
            if let Some(preimage) = preimage.filter(|_| {
                htlc.offerer == Side::Local && is_unique && self.simulation.draw_bool(0.7)
            }) {
                let claim = htlc_signatures.as_ref().map_or(
                    Claim::RemoteHtlcPreimage { preimage },
                    |signatures| Claim::HtlcSuccess {
                        preimage,
                        cltv_expiry: htlc.cltv_expiry,
                        remote_signature: signatures[index],
                    },
                );
                transactions.push(self.get_peer(slot).build_claim(
                    &state,
                    &transactions[0],
                    &claim,
                    point,
                    None,
                )?);
                claimed.push(htlc);
            }
        }
        let ledger = &self.simulation.ledger;
        // An HTLC output cannot be spent in the block that creates it.
        for block in [&transactions[..1], &transactions[1..]] {
            let result = ledger.mine_transactions(block).map(drop);
            self.simulation.record_result(
                result.map_err(|rejection| Property::Execution.build_violation(rejection)),
            );
        }
        let is_swept = self.simulation.draw_bool(0.5);
        let contest_delay = state
            .get_channel()?
            .parameters()
            .get_contest_delay(Side::Remote);
        ledger.mine(if is_swept {
            contest_delay.into()
        } else {
            self.simulation.draw_range(0..=3)
        });
        self.simulation
            .count_event("closes/confirmed for the adversary");
        self.simulation.add_to_count(
            "closes/HTLCs that the peer claimed on the ledger",
            claimed.len() as u64,
        );
        self.confirmed_points.insert(slot, point);
        self.balance.record_close(slot, content, &claimed, is_swept);
        self.check_balance();
        if let Some(htlc) = claimed.first().filter(|_| self.simulation.draw_bool(0.7)) {
            self.receive_updates(slot, vec![Update::Fail { htlc_id: htlc.id }])?;
        }
        self.fail_back(get_other_slot(slot))
    }

    fn draw_signed_commitment(&mut self, slot: Slot) -> Result<SignedCommitment, ScriptError> {
        let state = self
            .simulation
            .checker
            .borrow()
            .get_state(slot)
            .map_err(ScriptError::from_reason)?;
        if self.simulation.draw_bool(0.3) {
            let commitment = require_item(state.get_local_commitment(state.revoked_count))?;
            self.node.targets = self.shuffle_honest_voters();
            return Ok((
                self.sign_close(commitment.clone())?,
                commitment.content,
                None,
            ));
        }
        let revoked_count = state.get_channel()?.history.count;
        let commitments = self.get_peer(slot).commitments.iter();
        let unrevoked: Vec<_> = commitments
            .filter(|signed| signed.content.number >= revoked_count)
            .cloned()
            .collect();
        let signed = require_item(self.simulation.draw_item(&unrevoked))?;
        Ok((
            signed.transaction,
            signed.content,
            Some(signed.signatures.htlc_signatures),
        ))
    }
}

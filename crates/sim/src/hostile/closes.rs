//! Closes that race revocations, and requests for every output of a device.

use bitcoin::Transaction;
use lnquorum_protocol::{LocalCommitment, Request, Slot};

use super::{ActionResult, Adversary, CHANNEL_SLOTS, require_item};
use lnquorum_testkit::script::{Ballot, ScriptError};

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

    pub(super) fn sign_close(
        &mut self,
        commitment: LocalCommitment,
    ) -> Result<Transaction, ScriptError> {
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
}

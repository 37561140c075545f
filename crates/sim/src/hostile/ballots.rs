//! Split votes on merged steps, and ballots in which the adversary tries to get two versions signed.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_protocol::{
    Attested, BallotEntry, BallotLock, BallotProposal, Operation, RemoteUpdate, Slot, Update,
    find_ballot,
};

use super::{ActionResult, Adversary, require_item};
use lnquorum_testkit::script::{Ballot, ScriptError};

/// What the adversary has collected for the ballots of one slot.
#[derive(Default)]
pub(super) struct BallotMaterial {
    /// Every entry of an honest voter, oldest first.
    entries: Vec<Attested<BallotEntry>>,
    locks: Vec<Arc<BallotLock>>,
    /// The holds of the merged steps that were proposed.
    proposals: Vec<BallotProposal>,
}

impl Adversary {
    /// Gives disjoint sets of voters different merged steps, or a step that holds nothing. One may
    /// get a certificate, which is usually hidden.
    pub(super) fn split_merged_step(&mut self, slot: Slot) -> ActionResult {
        self.finish_steps(slot).ok();
        let certified = require_item(self.node.certified.get(&slot).cloned())?;
        let channel = certified.state.get_channel()?;
        require_item((channel.local_versions.len() == 1).then_some(()))?;
        self.node.targets = self.shuffle_honest_voters();
        let mut steps = Vec::new();
        for index in 0..self.simulation.draw_range(2..=3) {
            let stores_secret = channel.is_awaiting_revocation() && self.simulation.draw_bool(0.6);
            let updates = self.draw_peer_updates(slot);
            let mut operations = (self.channels[slot as usize - 1]).build_merged_step(
                &mut self.node,
                stores_secret,
                updates,
            )?;
            match (
                self.simulation.draw_range(0..8),
                &mut operations[usize::from(stores_secret)],
            ) {
                (0, Operation::StoreLocalCommitment { signatures, .. }) => {
                    Arc::make_mut(signatures).partial_signature.0[31] ^= 1;
                }
                (1, _) => drop(operations.pop()),
                (2, _) => operations = vec![Operation::ForgetRelease(u64::MAX - index)],
                _ => {}
            }
            let step = self.node.prepare_step(slot, operations);
            let (certified, hold) = (certified.clone(), step.find_hold());
            (self.ballots.entry(slot).or_default().proposals)
                .push(BallotProposal::Fresh { certified, hold });
            steps.push(step);
        }
        let mut voters = self.shuffle_honest_voters();
        if self.simulation.draw_bool(0.5) {
            // The first step gets just enough votes, and nobody sees its certificate.
            let count = self.node.cluster.quorums().update - self.node.colluders.len();
            self.node.targets = voters.drain(..count).collect();
            self.propose_hidden_step(steps.remove(0))?;
        }
        for voter in voters {
            self.node.targets = vec![voter];
            let step = self.simulation.choose(&steps);
            self.propose_step(step, Ballot::default()).ok();
        }
        self.node.certified.insert(slot, certified);
        (0..self.simulation.draw_range(0..=4)).try_for_each(|_| self.run_ballot(slot).or(Ok(())))
    }

    /// The peer removes one of our HTLCs in either way, or changes nothing.
    fn draw_peer_updates(&self, slot: Slot) -> Vec<RemoteUpdate> {
        let offered = self.draw_htlc(slot, Side::Local).ok();
        let removal = offered
            .filter(|_| self.simulation.draw_bool(0.6))
            .map(|live| {
                let htlc_id = live.htlc.id;
                match self
                    .find_preimage(live.htlc.payment_hash)
                    .filter(|_| self.simulation.draw_bool(0.5))
                {
                    Some(preimage) => Update::Fulfill { htlc_id, preimage },
                    None => Update::Fail { htlc_id },
                }
            });
        removal.into_iter().collect()
    }

    /// Moves chosen voters on, and takes any version as far as they let it go.
    pub(super) fn run_ballot(&mut self, slot: Slot) -> ActionResult {
        if self.is_clock_controlled && self.simulation.draw_bool(0.6) {
            self.pass_ballot_of_watchtower(slot)?;
        }
        self.choose_targets();
        let ballot = self.advance_voters(slot)?;
        let material = self.ballots.entry(slot).or_default();
        let locked = material.locks.iter().cloned().map(BallotProposal::Locked);
        let states = self
            .states
            .iter()
            .filter(|certified| certified.state.slot == slot);
        let certified = states.rev().take(2).map(|certified| BallotProposal::Fresh {
            certified: certified.clone(),
            hold: None,
        });
        let proposals = Vec::from_iter(locked.chain(certified).chain(material.proposals.clone()));
        let proposal = self.simulation.choose(&proposals);

        // An old entry of a voter may justify what its latest does not.
        let prepare = proposal.validate(&self.node.cluster)?.build_prepare(ballot);
        let entries = material.entries.iter().rev();
        let (justifying, others): (Vec<_>, Vec<_>) =
            entries.partition(|entry| proposal.is_justified_by(&prepare, &entry.statement));
        let by_voter = (others.into_iter().rev().chain(justifying))
            .map(|entry| (entry.vote.voter, entry.clone()));
        let entries = BTreeMap::from_iter(by_voter).into_values().collect();
        let entries = self.node.add_false_entries(slot, ballot, entries);
        self.choose_targets();
        let lock = self.node.prepare_ballot(ballot, &proposal, entries)?;
        self.simulation
            .count_event("closes/prepared in a ballot of the adversary");
        self.ballots
            .entry(slot)
            .or_default()
            .locks
            .push(lock.clone());

        self.choose_targets();
        if self.simulation.draw_bool(0.4) {
            self.node.targets.pop();
        }
        let certificate = self.node.commit_ballot(&lock)?;
        self.simulation
            .count_event("closes/committed in a ballot of the adversary");
        self.close_certificates.push(certificate.clone());
        // One share is enough to bind a base nonce, and leaves the close to the watchtower.
        if self.simulation.draw_bool(0.5) {
            self.node.targets.truncate(1);
        }
        self.node.sign_close(&certificate).map(drop)
    }

    /// Lets the ballot timers of all voters expire twice.
    fn pass_ballot_of_watchtower(&mut self, slot: Slot) -> ActionResult {
        self.node.targets = self.shuffle_honest_voters();
        for _ in 0..2 {
            self.advance_voters(slot)?;
            let ballot = self.advance_voters(slot)?;
            self.simulation
                .advance_clocks(self.node.settings.get_ballot_timeout_s(ballot) + 1);
            self.advance_voters(slot)?;
        }
        Ok(())
    }

    /// Shows the targets the latest entries, with false ones far ahead. Returns the highest ballot
    /// of an honest voter.
    fn advance_voters(&mut self, slot: Slot) -> Result<u32, ScriptError> {
        let known = self.ballots.entry(slot).or_default().entries.iter();
        let latest = BTreeMap::from_iter(known.map(|entry| (entry.vote.voter, entry.clone())));
        let entries = (self.node).add_false_entries(slot, u32::MAX, latest.into_values().collect());
        let entries = self.node.enter_ballot(slot, &entries)?;
        let known = &mut self.ballots.entry(slot).or_default().entries;
        for entry in entries {
            if !known.iter().any(|known| {
                (known.vote.voter, &known.statement) == (entry.vote.voter, &entry.statement)
            }) {
                known.push(entry);
            }
        }
        Ok(find_ballot(&*known, 1))
    }

    /// Keeps interfering with the ballots that have started. It never returns.
    pub(super) async fn preempt_ballots(&mut self) {
        self.is_clock_controlled = false;
        loop {
            self.simulation.sleep_between(20..=400).await;
            for slot in Vec::from_iter(self.ballots.keys().copied()) {
                self.simulation
                    .add_to_count("attacks/interference with the watchtower's ballots", 1);
                self.run_ballot(slot).ok();
            }
        }
    }
}

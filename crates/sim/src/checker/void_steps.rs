//! The table steps that a rotation voids. Nothing that outlasts the old roster may depend on them.

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::spend::Purpose;
use lnquorum_protocol::{
    Backing, Charge, ChargeSubject, Cluster, LiveHtlc, PaymentCircuit, RecordKey, Request,
    Response, SigningTarget, Slot, SlotState, Vote, VoterIndex,
};
use lnquorum_testkit::script::Disk;

use super::{Checker, has_stored_state, read_record};
use crate::{Property, Violation};

/// What the current roster's devices have signed after a check of a table.
#[derive(Default)]
pub(super) struct TableUses {
    /// The signatures on offer statements.
    offer_votes: Vec<Vote>,
    /// The charge that each signed spend needs, with its signer.
    spends: Vec<(VoterIndex, ChargeSubject)>,
}

impl TableUses {
    pub fn record_response(&mut self, voter: VoterIndex, request: &Request, response: &Response) {
        match (request, response) {
            (_, Response::StepVote(vote)) => self.offer_votes.extend(vote.statement.clone()),
            (_, Response::Shares(_, Some(vote))) => self.offer_votes.push(vote.clone()),
            (Request::Sign { subject, .. }, Response::Shares(..)) => {
                let SigningTarget::Spend(spend) = &**subject else {
                    return;
                };
                let subject = match &spend.purpose {
                    Purpose::Funding(slots) => slots.first().copied().map(ChargeSubject::Funding),
                    Purpose::FundingBump(_) => (spend.wallet_inputs.first())
                        .map(|change| ChargeSubject::FundingBump(change.outpoint)),
                    _ => None,
                };
                self.spends.extend(subject.map(|subject| (voter, subject)));
            }
            _ => {}
        }
    }
}

impl Checker {
    /// Forgets the decisions and certificates beyond the step limits that `next` sets for the current
    /// roster. `disks` are those of the voters that continue. Returns the number of void certificates.
    pub(super) fn void_table_steps(
        &mut self,
        next: &Cluster,
        disks: &[(VoterIndex, Disk)],
    ) -> Result<u64, Violation> {
        let honest_voters =
            VoterSet::from_iter(disks.iter().map(|(voter, _)| *voter).filter(|voter| {
                self.find_byzantine_voter(*voter).is_none()
                    && !self.unreliable_voters.contains(voter)
            }));
        let limits = next.manifest().lineage.iter().flat_map(|lineage| {
            (lineage.step_limits.iter())
                .filter(|((index, _), _)| *index as usize + 1 == lineage.earlier_voters.len())
        });
        let mut void_count = 0;
        for (&(_, slot), &step_count) in limits {
            let certified = (self.slots.get(&slot)).map_or(&[][..], |history| &history.certified);
            let Some(([.., (_, sealed)], void_steps)) =
                certified.split_at_checked(step_count as usize)
            else {
                return Err(Property::Agreement.build_violation(format_args!(
                    "slot {slot} has step limit {step_count}, and {} certified steps",
                    certified.len()
                )));
            };
            Property::Agreement.require(
                certified.iter().all(|(_, state)| state.channel.is_none()),
                format_args!("slot {slot} has a channel and a step limit"),
            )?;
            for (voter, disk) in disks {
                let step_key = RecordKey::Step(slot, step_count.to_be_bytes());
                Property::Agreement.require(
                    read_record(step_key, disk).is_none()
                        && !has_stored_state(slot, step_count, disk),
                    format_args!("voter {voter} holds the void step {step_count} of slot {slot}"),
                )?;
            }
            for (_, void) in void_steps {
                self.check_state_unused(sealed, void, honest_voters)?;
            }
            void_count += void_steps.len() as u64;
            (self.slots.entry(slot).or_default().certified).truncate(step_count as usize);
            (self.decisions).retain(|key, _| key.0 != slot || key.1 < step_count);
        }
        self.table_uses = TableUses::default();
        Ok(void_count)
    }

    /// Requires that no certified step, and no signature of `honest_voters`, needs an entry that
    /// the table has in `void` but not in `sealed`.
    fn check_state_unused(
        &self,
        sealed: &SlotState,
        void: &SlotState,
        honest_voters: VoterSet,
    ) -> Result<(), Violation> {
        let (cluster, uses) = (&self.keys.cluster, &self.table_uses);
        let is_signed = |state: &SlotState| {
            state.build_offer_statement().is_some_and(|statement| {
                let digest = cluster.hash_statement(&statement);
                (uses.offer_votes.chunks(1)).any(|vote| {
                    honest_voters.contains(vote[0].voter)
                        && cluster.verify_quorum(&digest, vote, 1).is_ok()
                })
            })
        };
        let name = format!("the void step {} of slot {}", void.sequence, void.slot);
        for (_, state) in self.slots.values().flat_map(|history| &history.certified) {
            let htlcs = state.channel.iter().flat_map(|channel| &channel.htlcs);
            for live in htlcs.filter(|live| live.is_newly_offered()) {
                let [before, after] =
                    [sealed, void].map(|table| list_entry_flags(table, state.slot, live));
                let is_lost = (before.iter().zip(after)).any(|(before, after)| after && !before);
                // An approved part needs its entry for the vote, and any other for the signature.
                let is_approved = matches!(live.get_backing(), Some((_, Backing::Payment)));
                Property::Agreement.require(
                    !(is_lost && (is_approved || is_signed(state))),
                    format_args!("HTLC {} of slot {} needs {name}", live.htlc.id, state.slot),
                )?;
            }
        }
        for (voter, subject) in &uses.spends {
            Property::Agreement.require(
                !honest_voters.contains(*voter)
                    || has_charge(sealed, subject)
                    || !has_charge(void, subject),
                format_args!("the signature of voter {voter} on {subject:?} needs {name}"),
            )?;
        }
        Ok(())
    }
}

/// Tells for each kind of entry whether `table` has one for the offered HTLC `live` of `slot`.
fn list_entry_flags(table: &SlotState, slot: Slot, live: &LiveHtlc) -> Vec<bool> {
    let Some((offer_id, _)) = live.get_backing() else {
        return Vec::new();
    };
    let (payments, payment_hash) = (&table.payments, live.htlc.payment_hash);
    let circuit = PaymentCircuit {
        slot,
        offer_id,
        amount_msat: live.htlc.amount_msat,
        cltv_expiry: live.htlc.cltv_expiry,
    };
    vec![
        payments
            .records
            .find_record(payment_hash, circuit)
            .is_some(),
        (payments.find_entry(&payment_hash)).is_some_and(|entry| entry.parts.contains(&circuit)),
        Charge::from_htlc(slot, live, 0).is_some_and(|charge| has_charge(table, &charge.subject)),
    ]
}

fn has_charge(table: &SlotState, subject: &ChargeSubject) -> bool {
    (table.payments.allowances.iter())
        .any(|table| (table.charges.iter()).any(|charge| charge.subject == *subject))
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::{AllowanceUpdate, Operation, PAYMENT_SLOT};
    use lnquorum_testkit::script::{ClusterKeys, InProcessCluster};

    use super::*;
    use crate::DirectedRun;
    use crate::plan::Plan;

    const SUBJECT: ChargeSubject = ChargeSubject::Funding(1);

    /// Voids a step that adds the charge of [`SUBJECT`], in a rotation that replaces voter 4.
    fn void_charge(is_delivered: bool, signer: Option<VoterIndex>) -> Result<u64, String> {
        let plan = Plan::from_directed_run(DirectedRun::RotationAfterHiddenTableStep, 0);
        let keys = ClusterKeys::generate(plan.shape, plan.build_limits(), 0).unwrap();
        let mut checker = Checker::new(&plan, &keys).unwrap();
        let cluster = InProcessCluster::start(keys.clone());
        let node = &mut cluster.connect_node();
        node.reserve_slot(PAYMENT_SLOT).unwrap();
        let sealed = node.certified[&PAYMENT_SLOT].clone();
        let update = AllowanceUpdate {
            charged: vec![Charge {
                subject: SUBJECT,
                amount_msat: 1_000,
                valid_until_s: ClusterKeys::NOW_S + 60,
            }],
            ..AllowanceUpdate::default()
        };
        let step = node.prepare_step(
            PAYMENT_SLOT,
            vec![Operation::UpdateAllowances(Box::new(update))],
        );
        let ballot = node.collect_votes(&step);
        let void = node.certify_step(&step, &ballot).unwrap();
        let hosts = &cluster.hosts[..4];
        let seals = Vec::from_iter(
            hosts
                .iter()
                .map(|host| host.lock().core.build_seal(&[]).unwrap()),
        );
        let carry_plan = keys
            .cluster
            .check_seals(&Vec::from_iter((0..).zip(&seals)))
            .unwrap();
        let next = keys
            .rotate_keys(&carry_plan, VoterSet::from_iter([4]), 1)
            .unwrap();
        if is_delivered {
            node.deliver_certificate(&void);
        }
        checker.slots.entry(PAYMENT_SLOT).or_default().certified = Vec::from(
            [&sealed, &void]
                .map(|certified| (certified.certificate.header, certified.state.clone())),
        );
        checker
            .table_uses
            .spends
            .extend(signer.map(|voter| (voter, SUBJECT)));
        let disks = Vec::from_iter((0..).zip(hosts.iter().map(|host| host.lock().disk.clone())));
        checker
            .void_table_steps(&next.cluster, &disks)
            .map_err(|violation| violation.to_string())
    }

    #[test]
    fn void_step_that_a_continuing_voter_holds_is_a_violation() {
        assert_eq!(void_charge(false, None), Ok(1));
        let error = void_charge(true, None).unwrap_err();
        assert!(error.contains("voter 0 holds the void step 1"), "{error}");
    }

    #[test]
    fn void_charge_of_an_honest_signature_is_a_violation() {
        assert_eq!(void_charge(false, Some(4)), Ok(1));
        let error = void_charge(false, Some(0)).unwrap_err();
        assert!(error.contains("needs the void step 1"), "{error}");
    }
}

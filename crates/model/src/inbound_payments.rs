//! One received payment with one or two parts, which expire in index order.
//!
//! Node processes succeed each other. Any process can stop between two actions, and each message to a voter
//! is an action. K-1 voters lie: they acknowledge every write, report nothing, and give the payer any
//! preimage that they get. A process that takes a slot's ownership certifies or voids its pending step.
//!
//! The **defender** is the process that the promises assume. It makes one atomic pass before the
//! publication deadline, and one before each expiry, on any of its quorums. A recovery's first pass ends
//! all other processes, and fixes its devices. The model has one deadline, and treats the end of a hold as
//! an expiry. It omits fees, reorganizations, lagging views, lost disks and rotations.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// The preimage is never exposed while a step has failed a part.
pub const NO_FAILED_PART: &str = "no exposed preimage has a failed part";
/// If the preimage is exposed, no part expires.
pub const FULL_AMOUNT: &str = "no exposed preimage has an expired part";

/// An inbound payment record is proposed in the first range of heights, and decrypted in the first two. One range for each
/// part's claim follows.
const PUBLICATION_RANGE: usize = 1;

/// One instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K.
    pub threshold: usize,
    /// Devices and witnesses.
    pub voter_count: usize,
    /// At most 8.
    pub part_count: usize,
    /// The node processes that succeed each other.
    pub process_count: usize,
    /// The process that keeps working, if any.
    pub defender: Option<Role>,
    /// Whether another watchtower runs, which can stop at any time.
    pub has_second_watchtower: bool,
    /// Whether a recovery can continue on other devices.
    pub may_change_devices: bool,
    /// The rule that is removed.
    pub mutation: Option<Mutation>,
}

/// A kind of coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs)]
pub enum Role {
    Node,
    Watchtower,
    Recovery,
}

/// A removed rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The node publishes without an inbound payment record.
    NoInboundPayment,
    /// It proposes an inbound payment record without the ownership of the parts' channels.
    UnownedChannels,
    /// It lists a failed part.
    ListFailedPart,
    /// It fails a part without the ownership of slot 0.
    UnownedInboundPaymentSlot,
    /// It fails a listed part.
    NoHold,
    /// A pending inbound payment record is published.
    PublishPendingInboundPayment,
    /// Watchtowers cannot decrypt an inbound payment record.
    NoWatchtowerCiphertext,
    /// No quorum stores the certificate before the decryption.
    UnstoredCertificate,
    /// An inbound payment record is decrypted at any height.
    NoDeadline,
    /// No quorum stores the preimage before its use.
    UnstoredPreimage,
    /// A request records the preimage for one part.
    SeparateRecords,
    /// The defender needs K records.
    RequireKRecords,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum InboundPaymentStep {
    Absent,
    Pending,
    Certified,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Part {
    Live,
    Failing,
    Failed,
    Paid,
    Expired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    has_certificate: bool,
    /// One bit for each part with a preimage record.
    record_mask: u8,
}

/// What one node process believes. It does not notice that a successor has taken a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    /// Bit 0 is slot 0, and the parts' channels follow.
    owned_mask: u16,
    knows_inbound_payment: bool,
    knows_failure: bool,
}

/// The payment, the processes and the honest voters.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    height_range: usize,
    inbound_payment_step: InboundPaymentStep,
    parts: Vec<Part>,
    /// The index of the process that owns each slot.
    slot_owners: Vec<usize>,
    processes: Vec<Process>,
    /// Sorted, because they are interchangeable.
    voters: Vec<Voter>,
    preimage_holders: BTreeSet<Role>,
    /// One bit for each part whose preimage the defender has.
    defender_mask: u8,
    is_exposed: bool,
}

/// One event, with the state after it.
#[derive(Clone, PartialEq)]
pub struct Action(&'static str, State);

impl std::fmt::Debug for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.0)
    }
}

impl State {
    fn build_action(&self, label: &'static str, modify: impl FnOnce(&mut Self)) -> Action {
        let mut next = self.clone();
        modify(&mut next);
        next.voters.sort_unstable();
        Action(label, next)
    }
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// A recovery assumes honest devices.
    fn count_liars(&self) -> usize {
        match self.defender {
            Some(Role::Recovery) => 0,
            _ => self.threshold - 1,
        }
    }

    fn get_quorum(&self, role: Role) -> usize {
        let (first, second) = (
            2 * self.threshold - 1,
            self.voter_count - self.threshold + 1,
        );
        match role {
            Role::Node => first.max(second),
            Role::Watchtower => first.min(second),
            Role::Recovery => self.threshold,
        }
    }

    fn get_full_mask(&self) -> u8 {
        u8::MAX >> (8 - self.part_count)
    }

    fn is_recovering(&self, state: &State) -> bool {
        self.defender == Some(Role::Recovery) && state.height_range > PUBLICATION_RANGE
    }

    fn may_decrypt(&self, state: &State, role: Role) -> bool {
        (role == Role::Node
            || role == Role::Watchtower && !self.has_mutation(Mutation::NoWatchtowerCiphertext))
            && (state.height_range <= PUBLICATION_RANGE || self.has_mutation(Mutation::NoDeadline))
    }

    fn add_ownership_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        for slot in (0..=self.part_count).filter(|&slot| state.slot_owners[slot] < index) {
            for is_certified in [false, true] {
                actions.push(
                    state.build_action("a process takes a slot's ownership", |next| {
                        next.slot_owners[slot] = index;
                        let process = &mut next.processes[index];
                        process.owned_mask |= 1 << slot;
                        if slot == 0 {
                            if next.inbound_payment_step == InboundPaymentStep::Pending {
                                next.inbound_payment_step = if is_certified {
                                    InboundPaymentStep::Certified
                                } else {
                                    InboundPaymentStep::Absent
                                };
                            }
                            process.knows_inbound_payment =
                                next.inbound_payment_step == InboundPaymentStep::Certified;
                        } else {
                            let part = &mut next.parts[slot - 1];
                            if *part == Part::Failing {
                                *part = if is_certified {
                                    Part::Failed
                                } else {
                                    Part::Live
                                };
                            }
                            process.knows_failure |= *part == Part::Failed;
                        }
                    }),
                );
            }
        }
    }

    fn add_step_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let process = state.processes[index];
        let may_settle = state.height_range == 0
            && (process.owned_mask >> 1 == u16::from(self.get_full_mask())
                || self.has_mutation(Mutation::UnownedChannels))
            && (!process.knows_failure || self.has_mutation(Mutation::ListFailedPart));
        if state.slot_owners[0] == index {
            if may_settle && self.has_mutation(Mutation::NoInboundPayment) {
                actions.push(
                    state.build_action("the node settles without a receipt", |next| {
                        next.processes[index].knows_inbound_payment = true;
                        next.preimage_holders.insert(Role::Node);
                    }),
                );
            } else if may_settle && state.inbound_payment_step == InboundPaymentStep::Absent {
                actions.push(state.build_action("the node proposes the receipt", |next| {
                    (
                        next.processes[index].knows_inbound_payment,
                        next.inbound_payment_step,
                    ) = (true, InboundPaymentStep::Pending);
                }));
            }
            if state.inbound_payment_step == InboundPaymentStep::Pending {
                actions.push(
                    state.build_action("the node certifies the receipt", |next| {
                        next.inbound_payment_step = InboundPaymentStep::Certified
                    }),
                );
            }
        }
        let may_fail = (process.owned_mask & 1 == 1
            || self.has_mutation(Mutation::UnownedInboundPaymentSlot))
            && (!process.knows_inbound_payment || self.has_mutation(Mutation::NoHold));
        for part in (0..self.part_count).filter(|part| state.slot_owners[1 + part] == index) {
            match state.parts[part] {
                Part::Live if may_fail => actions.push(state.build_action(
                    "the node proposes to fail a part",
                    |next| {
                        (next.processes[index].knows_failure, next.parts[part]) =
                            (true, Part::Failing);
                    },
                )),
                Part::Failing => {
                    actions.push(state.build_action("the node fails a part", |next| {
                        next.parts[part] = Part::Failed
                    }))
                }
                _ => {}
            }
        }
    }

    /// Adds the actions of the node and of a watchtower that can stop. A liar can show them any certificate.
    fn add_publication_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_inbound_payment = state.inbound_payment_step == InboundPaymentStep::Certified
            || state.inbound_payment_step == InboundPaymentStep::Pending
                && self.has_mutation(Mutation::PublishPendingInboundPayment);
        let record_masks = match self.has_mutation(Mutation::SeparateRecords) {
            _ if state.preimage_holders.is_empty() => Vec::new(),
            true => Vec::from_iter((0..self.part_count).map(|part| 1 << part)),
            false => vec![self.get_full_mask()],
        };
        for voter in 0..state.voters.len() {
            if has_inbound_payment {
                actions.push(
                    state.build_action("a voter stores the certificate", |next| {
                        next.voters[voter].has_certificate = true
                    }),
                );
            }
            for mask in &record_masks {
                actions.push(state.build_action("a voter stores the preimage", |next| {
                    next.voters[voter].record_mask |= mask
                }));
            }
        }
        if !state.preimage_holders.is_empty() && self.count_liars() > 0 {
            actions.push(
                state.build_action("a lying voter gets the preimage", |next| {
                    next.is_exposed = true
                }),
            );
        }
        for &role in &[Role::Node, Role::Watchtower][..=usize::from(self.has_second_watchtower)] {
            let has_quorum = |has_item: &dyn Fn(&&Voter) -> bool| {
                self.count_liars() + state.voters.iter().filter(has_item).count()
                    >= self.get_quorum(role)
            };
            let add_holder = |next: &mut State| next.preimage_holders.extend([role]);
            let is_stored = has_quorum(&|voter| voter.has_certificate)
                || self.has_mutation(Mutation::UnstoredCertificate);
            if has_inbound_payment && is_stored && self.may_decrypt(state, role) {
                actions.push(state.build_action("a coordinator decrypts the receipt", add_holder));
            }
            if state.is_exposed || state.voters.iter().any(|voter| voter.record_mask != 0) {
                actions.push(state.build_action("a coordinator reads the preimage", add_holder));
            }
            for part in (0..self.part_count).filter(|&part| state.parts[part] == Part::Live) {
                let is_recorded = has_quorum(&|voter| voter.record_mask >> part & 1 == 1)
                    || self.has_mutation(Mutation::UnstoredPreimage);
                if is_recorded && state.preimage_holders.contains(&role) {
                    actions.push(
                        state.build_action("a coordinator reveals the preimage", |next| {
                            next.is_exposed = true
                        }),
                    );
                    actions.push(state.build_action("a coordinator claims a part", |next| {
                        (next.is_exposed, next.parts[part]) = (true, Part::Paid)
                    }));
                }
            }
        }
    }

    /// Returns the parts that the defender knows after a pass, for each set of honest voters that it can reach.
    fn list_pass_masks(&self, state: &State) -> BTreeSet<u8> {
        let Some(defender) =
            (self.defender).filter(|_| self.may_change_devices || !self.is_recovering(state))
        else {
            return [state.defender_mask].into();
        };
        let min_record_count = if self.has_mutation(Mutation::RequireKRecords) {
            self.threshold
        } else {
            1
        };
        let reached_count = self.get_quorum(defender) - self.count_liars();
        let voter_masks = (0..1u32 << state.voters.len())
            .filter(|mask| mask.count_ones() as usize == reached_count);
        BTreeSet::from_iter(voter_masks.map(|mask| {
            let voters = (state.voters.iter().enumerate())
                .filter_map(|(index, voter)| (mask >> index & 1 == 1).then_some(voter));
            if voters.clone().any(|voter| voter.has_certificate)
                && self.may_decrypt(state, defender)
            {
                return self.get_full_mask();
            }
            (0..self.part_count)
                .filter(|part| {
                    (voters
                        .clone()
                        .filter(|voter| voter.record_mask >> part & 1 == 1))
                    .count()
                        >= min_record_count
                })
                .fold(state.defender_mask, |known_mask, part| {
                    known_mask | 1 << part
                })
        }))
    }

    fn add_ledger_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.height_range == 0 {
            return actions.push(
                state.build_action("the last height for a proposal passes", |next| {
                    next.height_range += 1
                }),
            );
        }
        let expiring_part = state.height_range.checked_sub(PUBLICATION_RANGE + 1);
        if expiring_part >= Some(self.part_count) {
            return;
        }
        for mask in self.list_pass_masks(state) {
            actions.push(state.build_action(
                "the defender makes a pass, and a deadline passes",
                |next| {
                    (next.height_range, next.defender_mask) = (state.height_range + 1, mask);
                    // The defender writes the preimage like any other holder, so a lying voter can get it.
                    next.preimage_holders
                        .extend((mask != 0).then_some(Role::Watchtower));
                    if let Some(part) = expiring_part
                        && matches!(state.parts[part], Part::Live | Part::Failing)
                    {
                        let is_claimed = mask >> part & 1 == 1;
                        next.parts[part] = if is_claimed {
                            Part::Paid
                        } else {
                            Part::Expired
                        };
                        next.is_exposed |= is_claimed;
                    }
                },
            ));
        }
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut processes = vec![Process::default(); self.process_count];
        processes[0].owned_mask = (2 << self.part_count) - 1;
        vec![State {
            height_range: 0,
            inbound_payment_step: InboundPaymentStep::Absent,
            parts: vec![Part::Live; self.part_count],
            slot_owners: vec![0; 1 + self.part_count],
            processes,
            voters: vec![Voter::default(); self.voter_count - self.count_liars()],
            preimage_holders: BTreeSet::new(),
            defender_mask: 0,
            is_exposed: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.add_ledger_actions(state, actions);
        if self.is_recovering(state) {
            return;
        }
        for index in 0..self.process_count {
            self.add_ownership_actions(state, index, actions);
            self.add_step_actions(state, index, actions);
        }
        self.add_publication_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        (action.1 != *state).then_some(action.1)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FAILED_PART, |_, state: &State| {
                !(state.is_exposed && state.parts.contains(&Part::Failed))
            }),
            Property::always(FULL_AMOUNT, |_, state: &State| {
                !(state.is_exposed && state.parts.contains(&Part::Expired))
            }),
            Property::sometimes("all parts are paid", |_, state: &State| {
                state.parts.iter().all(|part| *part == Part::Paid)
            }),
            Property::sometimes("all parts fail", |_, state: &State| {
                state.parts.iter().all(|part| *part == Part::Failed)
            }),
        ]
    }
}

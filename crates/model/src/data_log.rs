//! One invoice in the data log of slot 0, with two hosts.
//!
//! An append is atomic and certified, which [`crate::decisions`] justifies. The active process applies
//! the whole log before it acts. Either host can lose its disk, and the operator can remove the standby
//! and order any takeover. The model omits encryption, rotations and a change of the node's key.

use stateright::{Model, Property};

/// At most one inbound payment record is certified for the invoice.
pub const PAID_ONCE: &str = "the invoice is paid at most once";
/// Without a command, no process takes over that lacks a confirmed record.
pub const NO_LOST_RECORD: &str = "an automatic takeover loses no record";
/// The voters refuse a larger log, so a step that needs one is stuck.
pub const BOUNDED_LOG: &str = "no due step exceeds the size limit";

const MAX_RECORD_COUNT: usize = 3;

/// One instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The records that may be appended, apart from the invoice's.
    pub other_record_count: usize,
    /// The rule that is changed.
    pub mutation: Option<Mutation>,
}

/// A changed rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A host that has missed trimmed records keeps its unpaid invoices.
    KeepsInvoicesAfterGap,
    /// The step that removes the inbound payment record appends the paid record.
    RecordsPaymentAtRemoval,
    /// A host that has missed trimmed records takes over unasked.
    ClaimsAfterGap,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Invoice,
    Paid,
    Other,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    next_index: usize,
    has_invoice: bool,
    is_paid: bool,
}

/// The voters' state and both disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// With the trimmed ones.
    records: Vec<Record>,
    first_index: usize,
    has_inbound_payment: bool,
    payment_count: u8,
    /// The active host's disk, and the standby's.
    disks: [Disk; 2],
    is_running: bool,
    has_ordered_takeover: bool,
}

/// A name and the resulting state.
pub type Action = (&'static str, State);

impl State {
    fn apply_records(&self, mut disk: Disk) -> Disk {
        for record in &self.records[disk.next_index.max(self.first_index)..] {
            disk.has_invoice |= *record == Record::Invoice;
            disk.is_paid |= *record == Record::Paid;
        }
        disk.next_index = self.records.len();
        disk
    }

    fn count_untrimmed_records(&self) -> usize {
        self.records.len() - self.first_index
    }
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut add_action = |name, is_enabled: bool, change: &dyn Fn(&mut State)| {
            if is_enabled {
                let mut next = state.clone();
                change(&mut next);
                actions.push((name, next));
            }
        };
        let [own, other] = state.disks;
        let (view, is_running) = (state.apply_records(own), state.is_running);
        let can_append = is_running && state.count_untrimmed_records() < MAX_RECORD_COUNT;
        let is_late_record = self.has_mutation(Mutation::RecordsPaymentAtRemoval);
        let others = state
            .records
            .iter()
            .filter(|record| **record == Record::Other);
        add_action(
            "create",
            can_append && !state.records.contains(&Record::Invoice),
            &|next| next.records.push(Record::Invoice),
        );
        add_action(
            "append",
            can_append && others.count() < self.other_record_count,
            &|next| next.records.push(Record::Other),
        );
        let is_open = view.has_invoice && !view.is_paid && !state.has_inbound_payment;
        add_action(
            "decide",
            can_append && is_open && state.payment_count < 2,
            &|next| {
                (next.has_inbound_payment, next.payment_count) = (true, state.payment_count + 1);
                next.records
                    .extend((!is_late_record).then_some(Record::Paid));
            },
        );
        add_action(
            "remove the receipt",
            is_running && state.has_inbound_payment,
            &|next| {
                next.has_inbound_payment = false;
                next.records.extend(is_late_record.then_some(Record::Paid));
            },
        );
        add_action("sync", is_running, &|next| next.disks[0] = view);
        add_action("follow", is_running, &|next| {
            next.disks[1] = match other.next_index < state.first_index {
                true => own,
                false => state.apply_records(other),
            }
        });
        let synced_index = own.next_index.min(other.next_index);
        add_action(
            "trim",
            is_running && synced_index > state.first_index,
            &|next| next.first_index = synced_index,
        );
        add_action("trim alone", is_running, &|next| {
            next.first_index = own.next_index
        });
        add_action("wipe the standby", true, &|next| {
            next.disks[1] = Disk::default()
        });
        for host in 0..2 {
            let has_gap = state.disks[host].next_index < state.first_index;
            let take_over = |next: &mut State| {
                next.disks.swap(0, host);
                next.is_running = true;
                let disk = &mut next.disks[0];
                if has_gap {
                    disk.next_index = state.first_index;
                    disk.has_invoice &= self.has_mutation(Mutation::KeepsInvoicesAfterGap);
                }
            };
            add_action(
                "claim",
                !has_gap || self.has_mutation(Mutation::ClaimsAfterGap),
                &take_over,
            );
            add_action("order a takeover", has_gap, &|next| {
                take_over(next);
                next.has_ordered_takeover = true;
            });
        }
        add_action("lose the active disk", is_running, &|next| {
            (next.is_running, next.disks[0]) = (false, Disk::default())
        });
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        (action.1 != *state).then_some(action.1)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAID_ONCE, |_, state: &State| state.payment_count <= 1),
            Property::always(NO_LOST_RECORD, |_, state: &State| {
                !state.is_running
                    || state.has_ordered_takeover
                    || state.apply_records(state.disks[0]).has_invoice
                        == state.records.contains(&Record::Invoice)
            }),
            Property::always(BOUNDED_LOG, |_, state: &State| {
                state.count_untrimmed_records() <= MAX_RECORD_COUNT
            }),
            Property::sometimes("a paid record is trimmed", |_, state: &State| {
                state.records[..state.first_index].contains(&Record::Paid)
            }),
        ]
    }
}

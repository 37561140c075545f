//! Starts forwards within each channel's limits, and records what the peers report about them.

use std::collections::{BTreeSet, VecDeque};

use lnquorum_channel::{Side, wire::ChannelId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::arrivals::{ChannelDistribution, draw_amount_sat};
use super::history::{INCOMING_ADD, INCOMING_REMOVAL, OUTGOING_ADD, OUTGOING_REMOVAL};
use super::{ChannelHistory, ChannelPlan, Commit, ForwardRecord, History};
use crate::workload::{Traffic, Workload};
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, Command, Forward, HtlcChange, Payment, Resolution,
};

/// Blocks from the current height to the expiry of an outgoing HTLC.
const EXPIRY_DELTA_BLOCKS: u32 = 800;
/// Blocks between the expiries of the incoming and the outgoing HTLC.
const EXPIRY_GAP_BLOCKS: u32 = 144;
/// A held forward is settled when a direction of its channel has fewer free HTLC slots than this.
const MIN_FREE_SLOT_COUNT: u32 = 4;

/// Turns arrivals into commands for the peers.
pub struct LoadGenerator {
    history: History,
    channels: Vec<ChannelLoad>,
    distribution: ChannelDistribution,
    rng: StdRng,
    traffic: Traffic,
    /// The amount of an untimed forward.
    htlc_msat: u64,
    height: u32,
    /// Forwards from which further events are expected.
    active_payment_ids: BTreeSet<u64>,
    released_count: u64,
    /// The next timed forward, whose onion its sender builds before it is scheduled.
    next_draw: Option<Draw>,
    commands: Vec<Command>,
}

/// The random part of a timed forward.
#[derive(Clone, Copy)]
struct Draw {
    channels: (u32, u32),
    amount_msat: u64,
    resolution: Resolution,
}

/// One channel's HTLC slots and liquidity, as the generator has allocated them.
struct ChannelLoad {
    id: ChannelId,
    liquidity_sat: u64,
    /// What the peer will have gained, net, once all started forwards have ended.
    peer_surplus_msat: i64,
    incoming: Direction,
    outgoing: Direction,
    held_payment_ids: Vec<u64>,
    /// Forwards that wait for a slot or for liquidity on this channel. Their latency runs.
    waiting_payment_ids: VecDeque<u64>,
}

#[derive(Clone, Copy)]
struct Direction {
    slot_count: u32,
    used_slot_count: u32,
    /// What the offerer can still afford.
    affordable_msat: i64,
}

impl Direction {
    fn can_afford(self, amount_msat: u64) -> bool {
        self.affordable_msat >= amount_msat as i64
    }

    fn has_capacity(self, amount_msat: u64) -> bool {
        self.used_slot_count < self.slot_count && self.can_afford(amount_msat)
    }
}

impl ChannelLoad {
    fn get_imbalance(&self) -> f64 {
        self.peer_surplus_msat as f64 / self.liquidity_sat as f64
    }
}

impl LoadGenerator {
    /// Creates a generator for `plans`, with `slot_count` HTLCs in each direction of a channel.
    /// Each channel needs [`Self::set_channel_id`] before its first forward.
    pub fn new(workload: &Workload, plans: &[ChannelPlan], slot_count: u32) -> Self {
        let build_load = |plan: &ChannelPlan| {
            let direction = Direction {
                slot_count,
                used_slot_count: 0,
                affordable_msat: plan.liquidity_sat as i64 * 1000,
            };
            ChannelLoad {
                id: ChannelId::ALL,
                liquidity_sat: plan.liquidity_sat,
                peer_surplus_msat: 0,
                incoming: direction,
                outgoing: direction,
                held_payment_ids: Vec::new(),
                waiting_payment_ids: VecDeque::new(),
            }
        };
        Self {
            history: History {
                forwards: Vec::new(),
                channels: vec![ChannelHistory::default(); plans.len()],
            },
            channels: plans.iter().map(build_load).collect(),
            distribution: ChannelDistribution::new(
                workload.channel_count,
                workload.traffic.zipf_exponent,
            ),
            // The arrival times use `seed` itself.
            rng: StdRng::seed_from_u64(!workload.seed),
            htlc_msat: workload.traffic.htlc_sat * 1000,
            traffic: workload.traffic.clone(),
            height: 0,
            active_payment_ids: BTreeSet::new(),
            released_count: 0,
            next_draw: None,
            commands: Vec::new(),
        }
    }

    /// Records the id of a funded channel.
    pub fn set_channel_id(&mut self, channel: u32, id: ChannelId) {
        self.channels[channel as usize].id = id;
    }

    /// Sets the ledger height from which expiries are computed.
    pub fn set_height(&mut self, height: u32) {
        self.height = height;
    }

    /// Returns the record so far.
    pub fn get_history(&self) -> &History {
        &self.history
    }

    /// Returns how many forwards are neither finished nor held.
    pub fn get_active_count(&self) -> usize {
        self.active_payment_ids.len()
    }

    /// Returns how many held forwards were settled to free HTLC slots.
    pub fn get_released_count(&self) -> u64 {
        self.released_count
    }

    /// Removes and returns the commands to send to the peers.
    pub fn take_commands(&mut self) -> Vec<Command> {
        std::mem::take(&mut self.commands)
    }

    /// Starts the timed forward that was scheduled at `scheduled_at`, if any channel is open.
    pub fn start_forward(&mut self, scheduled_at: Timestamp) {
        let Some(draw) = self.next_draw.take().or_else(|| self.draw_forward()) else {
            return;
        };
        let channels = self.select_direction(draw.channels);
        let payment_id = self.record_forward(
            Some(scheduled_at),
            channels,
            draw.amount_msat,
            draw.resolution,
        );
        self.shift_surplus(payment_id, 1);
        self.admit_forward(payment_id);
        self.free_slots(draw.channels.0);
        self.free_slots(draw.channels.1);
        self.next_draw = self.draw_forward();
        if let Some(draw) = self.next_draw {
            let (incoming, outgoing) = self.select_direction(draw.channels);
            let payment =
                self.build_payment(payment_id + 1, outgoing, draw.amount_msat, draw.resolution);
            self.commands.push(Command::Channel {
                channel_id: self.channels[incoming as usize].id,
                action: ChannelAction::PrepareOnion(payment),
            });
        }
    }

    fn draw_forward(&mut self) -> Option<Draw> {
        let channels = self.distribution.draw_pair(&mut self.rng)?;
        let resolution = match self.rng.random_bool(self.traffic.failed_forward_fraction) {
            true => Resolution::Fail,
            false => Resolution::Fulfill,
        };
        Some(Draw {
            channels,
            amount_msat: draw_amount_sat(&self.traffic, &mut self.rng) * 1000,
            resolution,
        })
    }

    /// Returns the incoming and the outgoing channel.
    fn select_direction(&self, (first, second): (u32, u32)) -> (u32, u32) {
        let get_imbalance = |channel: u32| self.channels[channel as usize].get_imbalance();
        match get_imbalance(first) >= get_imbalance(second) {
            true => (first, second),
            false => (second, first),
        }
    }

    /// Starts an untimed forward that the receiving peer holds.
    pub fn start_held_forward(&mut self, channels: (u32, u32)) {
        let payment_id = self.record_forward(None, channels, self.htlc_msat, Resolution::Hold);
        self.offer_htlc(payment_id);
        self.channels[channels.0 as usize]
            .held_payment_ids
            .push(payment_id);
    }

    /// Starts an untimed forward that brings two channels to their planned balances.
    pub fn start_transfer(&mut self, channels: (u32, u32), amount_msat: u64) {
        let payment_id = self.record_forward(None, channels, amount_msat, Resolution::Fulfill);
        self.offer_htlc(payment_id);
    }

    /// Starts an untimed forward that the receiving peer fails.
    pub fn start_probe(&mut self, channels: (u32, u32)) {
        let payment_id = self.record_forward(None, channels, self.htlc_msat, Resolution::Fail);
        self.admit_forward(payment_id);
    }

    /// Settles held forwards of `channel` until new forwards find free HTLC slots.
    pub fn free_slots(&mut self, channel: u32) {
        loop {
            let load = &self.channels[channel as usize];
            let releasing_count = (self.active_payment_ids.iter())
                .map(|payment_id| &self.history.forwards[*payment_id as usize])
                .take_while(|forward| forward.scheduled_at.is_none())
                .filter(|forward| forward.incoming_channel == channel)
                .count();
            let demand = load
                .incoming
                .used_slot_count
                .max(load.outgoing.used_slot_count) as usize
                + load.waiting_payment_ids.len();
            if demand
                <= load.incoming.slot_count.saturating_sub(MIN_FREE_SLOT_COUNT) as usize
                    + releasing_count
            {
                return;
            }
            let Some(payment_id) = self.channels[channel as usize].held_payment_ids.pop() else {
                return;
            };
            let forward = &mut self.history.forwards[payment_id as usize];
            if is_removed(forward) {
                continue;
            }
            forward.resolution = Resolution::Fulfill;
            self.active_payment_ids.insert(payment_id);
            self.released_count += 1;
            self.commands.push(Command::Channel {
                channel_id: self.channels[forward.outgoing_channel as usize].id,
                action: ChannelAction::ResolveHtlc {
                    payment_id,
                    resolution: Resolution::Fulfill,
                },
            });
        }
    }

    /// Tells whether the peer, and whether the node, can afford another HTLC on `channel`.
    pub fn has_liquidity(&self, channel: u32) -> (bool, bool) {
        let load = &self.channels[channel as usize];
        (
            load.incoming.can_afford(self.htlc_msat),
            load.outgoing.can_afford(self.htlc_msat),
        )
    }

    /// Refuses the waiting forwards if no other forward is active. Call it once no further forward
    /// will start: they wait for liquidity that refused forwards were expected to move. Returns their count.
    pub fn refuse_deadlocked_forwards(&mut self) -> usize {
        let queues = self.channels.iter().map(|load| &load.waiting_payment_ids);
        let waiting_count = queues.map(VecDeque::len).sum();
        if waiting_count < self.active_payment_ids.len() {
            return 0;
        }
        (self.channels.iter_mut()).for_each(|load| load.waiting_payment_ids.clear());
        for payment_id in std::mem::take(&mut self.active_payment_ids) {
            self.history.forwards[payment_id as usize].is_refused = true;
            self.shift_surplus(payment_id, -1);
        }
        waiting_count
    }

    /// Stops using `channels`, and stops expecting events of the forwards through them.
    pub fn close_channels(&mut self, channels: &[u32]) {
        for channel in channels {
            self.history.channels[*channel as usize].is_closed = true;
        }
        let History {
            channels: histories,
            forwards,
        } = &mut self.history;
        let is_open = |channel: u32| !histories[channel as usize].is_closed;
        self.distribution.restrict_channels(is_open);
        self.next_draw = None;
        for load in &mut self.channels {
            load.waiting_payment_ids.retain(|payment_id| {
                let forward = &mut forwards[*payment_id as usize];
                forward.is_refused =
                    !(is_open(forward.incoming_channel) && is_open(forward.outgoing_channel));
                !forward.is_refused
            });
        }
        self.active_payment_ids
            .retain(|payment_id| !is_settled(&forwards[*payment_id as usize], histories));
    }

    /// Records that the node had stored `count` of the peer's secrets of `channel` by `time`.
    pub fn record_stored_secrets(&mut self, channel: u32, count: u64, time: Timestamp) {
        self.history.channels[channel as usize].record_stored_secrets(count, time);
    }

    /// Records what a peer reported at `time`.
    pub fn handle_event(&mut self, event: &ChannelEvent, time: Timestamp) {
        let (ChannelEvent::HtlcCommitted { payment_id, .. }
        | ChannelEvent::HtlcRefused { payment_id, .. }) = *event
        else {
            return;
        };
        let Some(forward) = self.history.forwards.get_mut(payment_id as usize) else {
            return;
        };
        let was_removed = is_removed(forward);
        match *event {
            ChannelEvent::HtlcCommitted {
                offerer,
                change,
                revoked_number,
                ..
            } => {
                let stage = match (offerer, change) {
                    (Side::Local, HtlcChange::Added) => INCOMING_ADD,
                    (Side::Remote, HtlcChange::Added) => OUTGOING_ADD,
                    (Side::Remote, _) => OUTGOING_REMOVAL,
                    (Side::Local, _) => INCOMING_REMOVAL,
                };
                let is_fulfilled = change == HtlcChange::Fulfilled;
                forward.commits[stage] = Some(Commit {
                    time,
                    revoked_number,
                    is_fulfilled,
                });
            }
            _ => forward.is_refused = true,
        }
        if is_settled(forward, &self.history.channels) {
            self.active_payment_ids.remove(&payment_id);
        }
        if is_removed(forward) && !was_removed {
            self.release_capacity(payment_id);
        }
    }

    fn record_forward(
        &mut self,
        scheduled_at: Option<Timestamp>,
        (incoming_channel, outgoing_channel): (u32, u32),
        amount_msat: u64,
        resolution: Resolution,
    ) -> u64 {
        let payment_id = self.history.forwards.len() as u64;
        self.history.forwards.push(ForwardRecord {
            scheduled_at,
            incoming_channel,
            outgoing_channel,
            amount_msat,
            resolution,
            commits: Default::default(),
            is_refused: false,
        });
        self.active_payment_ids.insert(payment_id);
        payment_id
    }

    /// Counts the forward as fulfilled if `sign` is 1, and takes that back if it is -1.
    fn shift_surplus(&mut self, payment_id: u64, sign: i64) {
        let forward = &self.history.forwards[payment_id as usize];
        if forward.scheduled_at.is_some() && forward.resolution == Resolution::Fulfill {
            let shift_msat = sign * forward.amount_msat as i64;
            self.channels[forward.incoming_channel as usize].peer_surplus_msat -= shift_msat;
            self.channels[forward.outgoing_channel as usize].peer_surplus_msat += shift_msat;
        }
    }

    /// Offers the HTLC if both channels have capacity, else queues it on one that has none.
    fn admit_forward(&mut self, payment_id: u64) {
        let forward = &self.history.forwards[payment_id as usize];
        let (incoming, outgoing) = (
            forward.incoming_channel as usize,
            forward.outgoing_channel as usize,
        );
        if !self.channels[incoming]
            .incoming
            .has_capacity(forward.amount_msat)
        {
            self.channels[incoming]
                .waiting_payment_ids
                .push_back(payment_id);
        } else if !self.channels[outgoing]
            .outgoing
            .has_capacity(forward.amount_msat)
        {
            self.channels[outgoing]
                .waiting_payment_ids
                .push_back(payment_id);
        } else {
            self.offer_htlc(payment_id);
        }
    }

    fn offer_htlc(&mut self, payment_id: u64) {
        let forward = &self.history.forwards[payment_id as usize];
        let (incoming, outgoing) = (
            forward.incoming_channel as usize,
            forward.outgoing_channel as usize,
        );
        let allocate = |direction: &mut Direction| {
            direction.used_slot_count += 1;
            direction.affordable_msat -= forward.amount_msat as i64;
        };
        allocate(&mut self.channels[incoming].incoming);
        allocate(&mut self.channels[outgoing].outgoing);
        let payment = self.build_payment(
            payment_id,
            forward.outgoing_channel,
            forward.amount_msat,
            forward.resolution,
        );
        self.commands.push(Command::Channel {
            channel_id: self.channels[incoming].id,
            action: ChannelAction::AddHtlc(payment),
        });
    }

    fn build_payment(
        &self,
        payment_id: u64,
        outgoing: u32,
        amount_msat: u64,
        resolution: Resolution,
    ) -> Payment {
        let cltv_expiry = self.height + EXPIRY_DELTA_BLOCKS;
        Payment {
            payment_id,
            payment_hash: None,
            amount_msat,
            cltv_expiry: cltv_expiry + EXPIRY_GAP_BLOCKS,
            forward: Some(Forward {
                channel_id: self.channels[outgoing as usize].id,
                amount_msat,
                cltv_expiry,
                resolution,
            }),
        }
    }

    fn release_capacity(&mut self, payment_id: u64) {
        let forward = &self.history.forwards[payment_id as usize];
        let (incoming, outgoing) = (
            forward.incoming_channel as usize,
            forward.outgoing_channel as usize,
        );
        self.channels[incoming].incoming.used_slot_count -= 1;
        self.channels[outgoing].outgoing.used_slot_count -= 1;
        // A transfer establishes the planned balances, which `affordable_msat` already assumes.
        let is_transfer = forward.scheduled_at.is_none() && forward.amount_msat != self.htlc_msat;
        let is_moved = forward.get_fulfillments().0 == Some(true) && !is_transfer;
        let (peer_paid, node_paid) = if is_moved {
            (outgoing, incoming)
        } else {
            (incoming, outgoing)
        };
        self.channels[peer_paid].incoming.affordable_msat += forward.amount_msat as i64;
        self.channels[node_paid].outgoing.affordable_msat += forward.amount_msat as i64;
        if !is_moved {
            self.shift_surplus(payment_id, -1);
        }
        for channel in [incoming, outgoing] {
            for waiting_id in std::mem::take(&mut self.channels[channel].waiting_payment_ids) {
                self.admit_forward(waiting_id);
            }
        }
    }
}

/// Returns whether no HTLC of `forward` is pending any more.
fn is_removed(forward: &ForwardRecord) -> bool {
    let [_, outgoing_add, outgoing_removal, incoming_removal] =
        forward.commits.map(|commit| commit.is_some());
    forward.is_refused || (incoming_removal && outgoing_add == outgoing_removal)
}

/// Returns whether no further event of `forward` is expected.
fn is_settled(forward: &ForwardRecord, channels: &[ChannelHistory]) -> bool {
    let missing_stage = forward.commits.iter().position(Option::is_none);
    let is_closed = |channel: u32| channels[channel as usize].is_closed;
    is_removed(forward)
        || missing_stage.is_some_and(|stage| {
            is_closed(forward.get_channel(stage))
                || (stage == OUTGOING_ADD && is_closed(forward.incoming_channel))
                || (stage == OUTGOING_REMOVAL && forward.resolution == Resolution::Hold)
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{plan_channels, plan_held_forwards};

    fn build_generator(traffic: &str) -> (LoadGenerator, Vec<ChannelPlan>) {
        let workload = Workload::parse_toml(&format!(
            "seed = 1\nchannel_count = 8\nduration_s = 1\nthreshold = 2\ndevice_count = 3\n\
             [traffic]\nupdates_per_s = 0\nzipf_exponent = 1\npending_htlcs = 0\n{traffic}"
        ))
        .unwrap();
        let plans = plan_channels(&workload, 0);
        (
            LoadGenerator::new(
                &workload,
                &plans,
                crate::workload::MAX_HTLC_COUNT_PER_DIRECTION,
            ),
            plans,
        )
    }

    fn report_change(generator: &mut LoadGenerator, payment_id: u64, change: HtlcChange) {
        for offerer in [Side::Local, Side::Remote] {
            let event = ChannelEvent::HtlcCommitted {
                payment_id,
                offerer,
                change,
                revoked_number: 0,
            };
            generator.handle_event(&event, Timestamp::default());
        }
    }

    /// Carries out the commands as a faultless node would, and returns how many there were.
    fn run_commands(generator: &mut LoadGenerator) -> usize {
        let mut commands = generator.take_commands();
        commands.retain(|command| {
            !matches!(
                command,
                Command::Channel {
                    action: ChannelAction::PrepareOnion(_),
                    ..
                }
            )
        });
        for command in &commands {
            let Command::Channel { action, .. } = command else {
                panic!("{command:?}")
            };
            let (payment_id, resolution) = match action {
                ChannelAction::AddHtlc(payment) => {
                    report_change(generator, payment.payment_id, HtlcChange::Added);
                    (
                        payment.payment_id,
                        payment.forward.as_ref().unwrap().resolution,
                    )
                }
                ChannelAction::ResolveHtlc {
                    payment_id,
                    resolution,
                } => (*payment_id, *resolution),
                _ => panic!("{action:?}"),
            };
            match resolution {
                Resolution::Fulfill => report_change(generator, payment_id, HtlcChange::Fulfilled),
                Resolution::Fail => report_change(generator, payment_id, HtlcChange::Failed),
                Resolution::Hold => {}
            }
        }
        commands.len()
    }

    #[test]
    fn forwards_keep_balances_within_the_liquidity() {
        check_balances("failed_forward_fraction = 0.3");
        check_balances("htlc_sat = 30000\nhtlc_sigma = 1");
    }

    fn check_balances(traffic: &str) {
        let (mut generator, plans) = build_generator(traffic);
        for _ in 0..20_000 {
            generator.start_forward(Timestamp::default());
            assert_eq!(run_commands(&mut generator), 1);
        }
        for (change_msat, plan) in generator
            .history
            .compute_balance_changes_msat()
            .iter()
            .zip(plans)
        {
            assert!(change_msat.unsigned_abs() < plan.liquidity_sat * 1000);
        }
    }

    #[test]
    fn burst_beyond_the_liquidity_waits_and_then_drains() {
        let (mut generator, _) = build_generator("");
        (0..500).for_each(|_| generator.start_forward(Timestamp::default()));
        assert!(run_commands(&mut generator) < 500);
        while run_commands(&mut generator) > 0 {}
        assert_eq!(generator.get_active_count(), 0);
    }

    #[test]
    fn forwards_that_depend_on_refused_ones_are_refused_after_the_drain() {
        let (mut generator, _) = build_generator("");
        (0..500).for_each(|_| generator.start_forward(Timestamp::default()));
        generator.refuse_deadlocked_forwards();
        assert_eq!(generator.get_active_count(), 500);
        loop {
            // No forward into channel 0 succeeds, so its peer's balance runs out.
            for command in &mut generator.commands {
                if let Command::Channel {
                    action: ChannelAction::AddHtlc(payment),
                    ..
                } = command
                    && generator.history.forwards[payment.payment_id as usize].outgoing_channel == 0
                {
                    payment.forward.as_mut().unwrap().resolution = Resolution::Fail;
                }
            }
            if run_commands(&mut generator) == 0 {
                break;
            }
        }
        let waiting_count = generator.get_active_count();
        assert!(waiting_count > 0);
        assert_eq!(generator.has_liquidity(0), (false, true));
        generator.refuse_deadlocked_forwards();
        assert_eq!(generator.get_active_count(), 0);
        let forwards = generator.history.forwards.iter();
        assert_eq!(
            forwards.filter(|forward| forward.is_refused).count(),
            waiting_count
        );
    }

    #[test]
    fn full_channel_releases_only_the_slots_that_it_needs() {
        let (mut generator, plans) = build_generator("busiest_pending_htlcs = 966");
        plan_held_forwards(&plans)
            .into_iter()
            .for_each(|channels| generator.start_held_forward(channels));
        run_commands(&mut generator);
        generator.free_slots(0);
        assert_eq!(run_commands(&mut generator), MIN_FREE_SLOT_COUNT as usize);
        assert_eq!(generator.get_active_count(), 0);
    }
}

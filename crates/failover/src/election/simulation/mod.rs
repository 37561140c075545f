//! The election under faults. `LNQUORUM_ELECTION_SEEDS` sets the number of seeds of each test.

mod model;

use std::ops::Range;

use rand::RngExt;

use self::model::{Lie, World};
use super::{DataState, Role};

/// Runs `scenario` on 2-of-N and 3-of-N clusters, each with an active host and a ready standby.
/// It gets the active host's index, and returns a measurement or a violation.
fn run_seeds(scenario: impl Fn(&mut World, usize) -> Result<u64, String>) {
    let seed_count =
        std::env::var("LNQUORUM_ELECTION_SEEDS").map_or(10, |text| text.parse().unwrap());
    let (mut values, mut violations) = (Vec::new(), Vec::new());
    for seed in 0..seed_count {
        let mut world = World::new(seed, 2 + seed as usize % 2);
        world.run_for(25_000);
        let duration_ms = world.rng.random_range(0..1000);
        world.run_for(duration_ms);
        let active = world
            .find_working_host()
            .expect("a cold start elects a host");
        (world.claims, world.activations) = Default::default();
        match scenario(&mut world, active) {
            Ok(value) => values.push(value),
            Err(violation) => violations.push(format!("seed {seed}: {violation}")),
        }
    }
    values.sort_unstable();
    let (median, maximum) = (values.get(values.len() / 2), values.last());
    println!("median {median:?}, maximum {maximum:?}");
    let (count, first) = (violations.len(), violations.first());
    assert!(
        count == 0,
        "{count} of {seed_count} seeds fail, first {first:?}"
    );
}

fn require(condition: bool, violation: &str) -> Result<u64, String> {
    condition.then_some(0).ok_or_else(|| violation.into())
}

fn require_no_claim(world: &World) -> Result<u64, String> {
    require(
        world.claims.is_empty(),
        &format!("claims {:?}", world.claims),
    )
}

/// Returns the time from now until `host` has an accepted claim, if that is at most `limit_ms`.
fn measure_takeover(world: &mut World, host: usize, limit_ms: u64) -> Result<u64, String> {
    let start_ms = world.now_ms;
    world.activations.clear();
    world.run_for(limit_ms);
    match world.activations[..] {
        [(time_ms, winner)] if winner == host => Ok(time_ms - start_ms),
        _ => Err(format!(
            "activations {:?} after {start_ms}",
            world.activations
        )),
    }
}

impl World {
    fn draw_end_ms(&mut self, durations_ms: Range<u64>) -> u64 {
        self.now_ms + self.rng.random_range(durations_ms)
    }

    /// Draws as many short faults as long ones.
    fn draw_fault_end_ms(&mut self) -> u64 {
        let limit_ms = [1000, 4000, 20_000][self.rng.random_range(0..3)];
        self.draw_end_ms(0..limit_ms)
    }

    fn count_liars(&self) -> usize {
        self.voters.len() - self.quorum
    }

    fn set_liars(&mut self, lie: Lie) {
        (0..self.count_liars()).for_each(|index| self.voters[index].lie = Some(lie));
    }

    /// Cuts one or both directions between `host` and `voter`.
    fn cut_link(&mut self, host: usize, voter: usize, end_ms: u64) {
        let (link, directions) = (
            &mut self.hosts[host].links[voter],
            self.rng.random_range(1..4),
        );
        link.requests.cut_until_ms = end_ms * (directions & 1);
        link.responses.cut_until_ms = end_ms * (directions >> 1);
    }

    fn isolate_host(&mut self, host: usize, end_ms: u64) {
        for link in &mut self.hosts[host].links {
            (link.requests.cut_until_ms, link.responses.cut_until_ms) = (end_ms, end_ms);
        }
        (self.hosts.iter_mut()).for_each(|host| host.outbox.cut_until_ms = end_ms);
    }

    /// Injects a fault of `voter` itself, which both hosts see.
    fn inject_voter_fault(&mut self, voter: usize) {
        let end_ms = self.draw_fault_end_ms();
        match self.rng.random_range(0..5) {
            0 => self.voters[voter].paused_until_ms = end_ms,
            1 => self.voters[voter].disk_stalled_until_ms = end_ms,
            2 => self.restart_voter(voter, end_ms - self.now_ms),
            3 => self.voters[voter].round_trip_ms = self.rng.random_range(2..700),
            _ => (0..2).for_each(|host| self.cut_link(host, voter, end_ms)),
        }
    }

    fn inject_host_fault(&mut self, host: usize) {
        let end_ms = self.draw_fault_end_ms();
        match self.rng.random_range(0..8) {
            0 => self.hosts[host].paused_until_ms = end_ms,
            1 | 2 => self.hosts[host].clock_offset_ms += end_ms - self.now_ms,
            3 => self.isolate_host(host, end_ms),
            4 => self.hosts[host].outbox.cut_until_ms = end_ms,
            5 => self.crash_host(host),
            _ => {
                let voter = self.rng.random_range(0..self.voters.len());
                self.cut_link(host, voter, end_ms);
            }
        }
    }

    fn run_for_random_time(&mut self, limit_ms: u64) {
        let duration_ms = self.rng.random_range(0..limit_ms);
        self.run_for(duration_ms);
    }
}

#[test]
fn crashed_or_paused_host_is_replaced_despite_liars() {
    run_seeds(|world, active| {
        world.set_liars(Lie::Progress);
        let end_ms = world.now_ms + 12_000;
        match world.rng.random() {
            true => world.crash_host(active),
            false => world.hosts[active].paused_until_ms = end_ms,
        }
        let duration_ms = measure_takeover(world, 1 - active, 1300)?;
        world.start_host(active);
        world.run_for(30_000);
        require(world.claims.len() == 1, "the old host has claimed again")?;
        require(
            world.hosts[active].get_role() == Some(Role::Standby),
            "no standby",
        )?;
        Ok(duration_ms)
    });
}

#[test]
fn host_that_can_only_send_or_only_receive_is_replaced() {
    run_seeds(|world, active| {
        let can_send = world.rng.random();
        for link in &mut world.hosts[active].links {
            match can_send {
                true => link.responses.cut_until_ms = u64::MAX,
                false => link.requests.cut_until_ms = u64::MAX,
            }
        }
        let duration_ms = measure_takeover(world, 1 - active, 2100)?;
        world.run_for(200);
        require(
            world.hosts[active].get_role() == Some(Role::Standby),
            "no standby",
        )?;
        Ok(duration_ms)
    });
}

/// The active host's only quorum has all K-1 liars. The other voters sleep like a phone, or reach
/// only the standby, which suffers every fault.
#[test]
fn working_host_is_never_replaced() {
    run_seeds(|world, active| {
        let lie = [Lie::Stall, Lie::Acceptance][world.rng.random_range(0..2)];
        world.set_liars(lie);
        for _ in 0..60 {
            world.start_host(1 - active);
            let voter = world.rng.random_range(world.quorum..world.voters.len());
            let end_ms = world.draw_fault_end_ms();
            match world.rng.random_range(0..6) {
                0 => world.inject_voter_fault(voter),
                1 => world.cut_link(active, voter, end_ms),
                2 => world.inject_host_fault(1 - active),
                3 => world.hosts[active].clock_offset_ms += end_ms - world.now_ms,
                _ => world.hosts[1 - active].clock_offset_ms += world.rng.random_range(0..750),
            }
            world.run_for_random_time(4000);
        }
        require_no_claim(world)
    });
}

/// The faults overlap, so the active host often has no quorum.
#[test]
fn soak_with_slow_and_flapping_voters_has_no_takeover() {
    run_seeds(|world, _| {
        let (end_ms, mut outage_count, mut was_working) = (world.now_ms + 600_000, 0, true);
        while world.now_ms < end_ms {
            let voter_count = world.voters.len();
            let voter = world.rng.random_range(0..voter_count);
            match world.rng.random_range(0..20) {
                0 => (0..voter_count).for_each(|voter| world.inject_voter_fault(voter)),
                1 => {
                    let end_ms = world.draw_end_ms(0..1000);
                    (world.voters.iter_mut()).for_each(|voter| voter.paused_until_ms = end_ms);
                }
                _ => world.inject_voter_fault(voter),
            }
            world.run_for_random_time(4000);
            let is_working = world.find_working_host().is_some();
            outage_count +=
                u64::from(std::mem::replace(&mut was_working, is_working) && !is_working);
        }
        require(outage_count > 0, "the quorum was never lost")?;
        require_no_claim(world).map(|_| outage_count)
    });
}

#[test]
fn one_host_works_once_all_faults_have_ended() {
    run_seeds(|world, _| {
        let lie = [Lie::Stall, Lie::Progress, Lie::Acceptance][world.rng.random_range(0..3)];
        world.set_liars(lie);
        for _ in 0..80 {
            let (host, voter) = (world.rng.random_range(0..2), world.rng.random_range(0..4));
            world.start_host(host);
            match world.rng.random_range(0..8) {
                0 => world.inject_voter_fault(voter),
                1 => world.hosts[host].sync_ms = world.rng.random_range(0..400),
                2 => world.hosts[host].election.is_handover_requested = true,
                3 => world.hosts[host].election.is_takeover_requested = true,
                _ => world.inject_host_fault(host),
            }
            world.run_for_random_time(3000);
        }
        for host in 0..2 {
            world.start_host(host);
            let host = &mut world.hosts[host];
            host.sync_ms = 0;
            host.election.is_handover_requested = false;
            host.election.is_takeover_requested = false;
        }
        (world.voters.iter_mut()).for_each(|voter| voter.round_trip_ms = 30);
        // The longest fault, the longest timeout, and a warm-up.
        world.run_for(20_000 + 30_000 + 10_000);
        let claim_count = std::mem::take(&mut world.claims).len();
        world.run_for(30_000);
        require(world.find_working_host().is_some(), "no host works")?;
        require_no_claim(world).map(|_| claim_count as u64)
    });
}

#[test]
fn claim_of_a_cut_off_standby_expires() {
    run_seeds(|world, active| {
        world.set_liars(Lie::Acceptance);
        world.hosts[active].paused_until_ms = world.now_ms + 1500;
        while world.claims.is_empty() {
            world.run_for(10);
        }
        // The claim reaches the liars and one honest voter.
        let (first_cut, end_ms) = (world.count_liars() + 1, world.now_ms + 10_000);
        for link in &mut world.hosts[1 - active].links[first_cut..] {
            link.requests.cut_until_ms = end_ms;
        }
        world.run_for(40_000);
        require(world.activations.is_empty(), "the working host is replaced")
    });
}

#[test]
fn backoff_outlasts_a_stall_after_each_takeover() {
    run_seeds(|world, active| {
        let stall_ms = world.rng.random_range(5_000..28_000);
        let stalls_only_client = world.rng.random();
        for host in &mut world.hosts {
            (host.activation_stall_ms, host.stalls_only_client) = (stall_ms, stalls_only_client);
        }
        world.hosts[active].paused_until_ms = world.now_ms + 2000;
        world.run_for(300_000);
        let claim_count = std::mem::take(&mut world.claims).len();
        world.run_for(60_000);
        require_no_claim(world)?;
        // The timeout is 750 ms again.
        let active = world.find_working_host().ok_or("no host works")?;
        world.crash_host(active);
        measure_takeover(world, 1 - active, 1300).map(|_| claim_count as u64)
    });
}

/// A paused host sees each epoch begin 11 s late.
#[test]
fn pauses_every_20_s_raise_no_timeout() {
    run_seeds(|world, mut active| {
        for _ in 0..6 {
            world.hosts[active].paused_until_ms = world.now_ms + 12_000;
            active = 1 - active;
            measure_takeover(world, active, 1300)?;
            world.run_for(18_700);
        }
        Ok(0)
    });
}

#[test]
fn host_with_a_slow_disk_yields() {
    run_seeds(|world, active| {
        world.hosts[active].sync_ms = world.rng.random_range(300..5000);
        measure_takeover(world, 1 - active, 1500)
    });
}

#[test]
fn host_without_a_ledger_yields_after_10_s() {
    run_seeds(|world, active| {
        world.hosts[active].ledger_height = None;
        world.run_for(9_900);
        require_no_claim(world)?;
        measure_takeover(world, 1 - active, 600)
    });
}

#[test]
fn host_whose_ledger_lags_two_blocks_yields_after_10_s() {
    run_seeds(|world, active| {
        world.hosts[1 - active].ledger_height = Some(1);
        world.run_for(30_000);
        world.hosts[1 - active].ledger_height = Some(2);
        world.run_for(9_900);
        require_no_claim(world)?;
        measure_takeover(world, 1 - active, 1_500)
    });
}

#[test]
fn handover_takes_one_claim() {
    run_seeds(|world, active| {
        world.hosts[active].election.is_handover_requested = true;
        measure_takeover(world, 1 - active, 300)
    });
}

#[test]
fn degraded_host_yields_to_no_unready_standby() {
    run_seeds(|world, active| {
        let standby = &mut world.hosts[1 - active];
        match world.rng.random_range(0..5) {
            0 => standby.sync_ms = 300,
            1 => standby.ledger_height = None,
            2 => standby.election.data_state = DataState::Detached,
            3 => (standby.links.iter_mut()).for_each(|link| link.requests.cut_until_ms = u64::MAX),
            // The active host hears the standby, which would not hear its request.
            _ => world.hosts[active].outbox.cut_until_ms = u64::MAX,
        }
        world.run_for(1000);
        world.hosts[active].sync_ms = 300;
        world.run_for(60_000);
        require(world.hosts[active].yielding_ms == 0, "the host has yielded")?;
        require_no_claim(world)
    });
}

#[test]
fn degraded_standby_replaces_a_crashed_host_unless_its_data_is_incomplete() {
    run_seeds(|world, active| {
        world.hosts[1 - active].sync_ms = 300;
        world.run_for(5000);
        if world.rng.random() {
            world.crash_host(active);
            return measure_takeover(world, 1 - active, 1300);
        }
        world.hosts[1 - active].election.data_state = DataState::Incomplete;
        world.crash_host(active);
        world.run_for(60_000);
        require_no_claim(world)?;
        world.hosts[1 - active].election.is_takeover_requested = true;
        measure_takeover(world, 1 - active, 300)
    });
}

#[test]
fn host_resumes_after_a_delayed_request_to_claim() {
    run_seeds(|world, active| {
        let end_ms = world.draw_end_ms(2100..5000);
        world.hosts[active].outbox.cut_until_ms = end_ms;
        world.hosts[active].election.is_handover_requested = true;
        world.run_for(2100);
        require(
            world.hosts[active].yielding_ms > 0,
            "the host has not yielded",
        )?;
        require(
            world.find_working_host() == Some(active),
            "the host has not resumed",
        )?;
        world.run_for(30_000);
        require_no_claim(world)
    });
}

//! Runs in which the node is the real client, and forwards payments between two honest peers.

mod node;
mod steps;

use std::rc::Rc;
use std::time::Duration;

use tokio::time::timeout;

use self::node::{CHANNEL_SLOTS, Node};
use super::plan::Mode;
use super::world::World;
use super::{Property, Violation};

/// The virtual time within which all updates must complete, once no more than K-1 voters are faulty.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) async fn run(world: &Rc<World>) -> Result<(), Violation> {
    let node = Node::start(world).await?;
    let is_minority = world.plan.mode == Mode::Minority;
    // Slots need all N devices, so an open completes only in a run that is healed.
    if is_minority || world.draw_bool(0.7) {
        wait_until(Property::Convergence, &node, Node::is_open).await?;
        world.back_up_disks();
    }
    node.are_payments_started.set(true);
    world.set_lying(true);
    let faults = world.stopped.child_token();
    let up_ms = if is_minority {
        30
    } else {
        world.draw_range(50..=1500)
    };
    for voter in world
        .plan
        .list_voters()
        .filter(|&voter| !is_minority || world.plan.is_faulty(voter))
    {
        if is_minority && world.draw_bool(0.5) {
            // A liar that has no other fault, or a fault that is never repaired.
            if !world.plan.liars.contains(&voter) {
                world.inject_fault(voter);
            }
        } else {
            world.spawn(&faults, world.clone().disturb_voter(voter, up_ms));
        }
    }
    if is_minority {
        wait_until(Property::P8, &node, Node::is_finished).await?;
    } else {
        run_fault_phase(world, &node).await?;
        faults.cancel();
        world
            .plan
            .list_voters()
            .for_each(|voter| world.repair_voter(voter));
        if !world.plan.has_spare_voters() || !node.is_open() {
            world.set_lying(false);
        }
        if world.is_close_allowed.get() {
            return world.close_channels(&CHANNEL_SLOTS).await.map(drop);
        }
        wait_until(Property::Convergence, &node, Node::is_finished).await?;
    }
    check_survival(world, &node).await
}

/// Adds the faults of the node and of the whole cluster, and sometimes a close that races updates.
async fn run_fault_phase(world: &Rc<World>, node: &Rc<Node>) -> Result<(), Violation> {
    for _ in 0..world.draw_range(1..=8) {
        world.sleep_between(1..=250).await;
        if node.is_finished() {
            break;
        }
        match world.draw_range(0..12) {
            0..3 => node.restart().await?,
            3 => world.cut_power(),
            4 => check_refusal_without_quorum(world, node).await?,
            5 if node.is_open() && !world.is_close_allowed.get() => {
                world.count_event("closes/that race an honest node's updates");
                world.is_close_allowed.set(true);
                let (task_world, slot) = (world.clone(), world.draw_range(1..=2));
                world.spawn(&world.stopped, async move {
                    task_world.record_result(task_world.close_channels(&[slot]).await.map(drop));
                });
            }
            _ => {}
        }
    }
    Ok(())
}

/// Cuts off all but K-1 devices, and requires an immediate, retryable refusal.
async fn check_refusal_without_quorum(world: &Rc<World>, node: &Node) -> Result<(), Violation> {
    world.count_event("faults/losses of the quorum");
    let (k, n, _) = world.plan.shape;
    (k - 1..n).for_each(|device| world.disconnect_voter(device));
    tokio::time::sleep(Duration::from_millis(1)).await;
    let result = timeout(Duration::ZERO, node.submit_probe()).await;
    Property::P4.require(
        matches!(&result, Ok(Err(error)) if error.is_retryable()),
        format_args!(
            "with {} devices, a step is not refused at once: {result:?}",
            k - 1
        ),
    )?;
    world.sleep_between(1..=500).await;
    (k - 1..n).for_each(|device| world.repair_voter(device));
    Ok(())
}

/// With the node gone and all voters crashed, a watchtower closes with the last done update.
async fn check_survival(world: &Rc<World>, node: &Node) -> Result<(), Violation> {
    node.kill();
    world.cut_power();
    let closes = world.close_channels(&CHANNEL_SLOTS).await?;
    for (slot, close) in CHANNEL_SLOTS.into_iter().zip(closes) {
        let (content, expected_msat) = (
            &close.certificate.commitment.content,
            node.compute_final_balance_msat(slot),
        );
        Property::P3.require(
            content.htlcs.is_empty() && content.local_balance_msat == expected_msat,
            format_args!(
                "slot {slot} closed with commitment {} and {} msat, not {expected_msat}",
                content.number, content.local_balance_msat
            ),
        )?;
    }
    Ok(())
}

async fn wait_until(
    property: Property,
    node: &Node,
    is_reached: fn(&Node) -> bool,
) -> Result<(), Violation> {
    let poll = async {
        while !is_reached(node) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(CONVERGENCE_TIMEOUT, poll).await.map_err(|_| {
        property.build_violation(format_args!(
            "the updates do not complete; last error: {:?}",
            node.last_error.borrow()
        ))
    })
}

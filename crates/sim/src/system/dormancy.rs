//! The directed runs of a cluster with a dormant voter.

use std::rc::Rc;
use std::time::Duration;

use lnquorum_testkit::peers::Resolution;
use tokio::time::sleep;

use super::System;
use crate::network::REQUEST_TIMEOUT;
use crate::{Property, Violation};

/// Enough for two of a watchtower's polls on a dormant link.
const MAX_FORWARD_COUNT: u32 = 20;

/// What follows a period in which the dormant voter gets no step.
#[derive(Clone, Copy, Debug)]
pub enum DormancyEvent {
    /// K-1 other voters crash, and restart later.
    Crashes,
    /// K-1 other voters answer only status polls, so that they look healthy to the node.
    WithheldVotes,
    /// They do the same to a watchtower's closes, while the node is gone.
    WithheldCloseVotes,
    /// The dormant voter is light, and K-1 others ignore only proposals, so the watchtower sees no fault.
    LostProposals,
    /// The operator rotates the keys.
    Rotation,
}

impl System {
    pub(super) async fn execute_dormancy_run(
        self: &Rc<Self>,
        event: DormancyEvent,
    ) -> Result<(), Violation> {
        let simulation = &self.simulation;
        self.require_dormancy().await?;
        // The dormant voter is device 0, so only two other devices still sign.
        let faulty_voters = [1, 2];
        let withhold_votes =
            |voter| simulation.get_machine(voter).link_faults.answers_only_polls = true;
        match event {
            DormancyEvent::Crashes => {
                (faulty_voters.into_iter()).for_each(|voter| simulation.crash_voter(voter))
            }
            DormancyEvent::WithheldVotes => faulty_voters.into_iter().for_each(withhold_votes),
            DormancyEvent::WithheldCloseVotes => {
                self.nodes.crash_all_nodes();
                faulty_voters.into_iter().for_each(withhold_votes);
                let channels = self.list_confirmed_channels().into_iter();
                let slots = Vec::from_iter(channels.filter_map(|(_, channel)| {
                    simulation
                        .checker
                        .borrow()
                        .find_slot(channel.funding_outpoint)
                }));
                return simulation.close_channels(&slots).await.map(drop);
            }
            DormancyEvent::LostProposals => {
                for voter in faulty_voters {
                    simulation.get_machine(voter).link_faults.drops_proposals = true;
                }
                self.wait_for_current_view().await?;
            }
            DormancyEvent::Rotation => {
                self.attempt_rotation().await?;
                self.wait_until_settled().await?;
            }
        }
        // A forward can fail back while the activation is in progress.
        self.wait_for_outcome(self.send_fixed_forward(1_000, Resolution::Fulfill))
            .await?;
        self.wait_until_settled().await?;
        self.require_fulfillment(self.send_fixed_forward(100_000, Resolution::Fulfill))
            .await?;
        (faulty_voters.into_iter()).for_each(|voter| simulation.repair_voter(voter));
        self.require_dormancy().await?;
        self.close_all_channels().await
    }

    /// Sends forwards, which keep the dormant voter active, until its ledger view is current.
    async fn wait_for_current_view(&self) -> Result<(), Violation> {
        let get_height = || self.simulation.get_machine(0).host.ledger.get_height();
        Property::Execution.require(
            get_height().is_none(),
            format_args!("the dormant voter has got blocks"),
        )?;
        for _ in 0..MAX_FORWARD_COUNT {
            self.wait_for_outcome(self.send_fixed_forward(1_000, Resolution::Fulfill))
                .await?;
            sleep(REQUEST_TIMEOUT).await;
            if get_height().is_some() {
                return Ok(());
            }
        }
        Err(Property::P8.build_violation("the activated voter gets no blocks"))
    }

    /// Waits for any activation to end, and then requires that a minute with a forward and a block
    /// costs the dormant voter only the polls of the two node processes and the watchtower.
    async fn require_dormancy(&self) -> Result<(), Violation> {
        const MAX_REQUEST_COUNT: u64 = 3 * 2 * 4;
        let simulation = &self.simulation;
        // A device that has failed to sign is distrusted for a minute.
        sleep(Duration::from_secs(60) + REQUEST_TIMEOUT * 10).await;
        let first_count = simulation.get_event_count("dormancy/requests");
        self.require_fulfillment(self.send_fixed_forward(100_000, Resolution::Fulfill))
            .await?;
        simulation.ledger.mine(1);
        sleep(Duration::from_secs(60)).await;
        let request_count = simulation.get_event_count("dormancy/requests") - first_count;
        Property::Execution.require(
            (1..=MAX_REQUEST_COUNT).contains(&request_count),
            format_args!(
                "the dormant voter got {request_count} requests, expected 1 to {MAX_REQUEST_COUNT}"
            ),
        )
    }
}

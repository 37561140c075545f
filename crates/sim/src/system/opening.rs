//! Opens a channel from each peer, and usually one that the node funds.

use std::rc::Rc;

use lnquorum_node::control::{OpenRequest, OpenedChannel, Request};

use super::peers::PEER_COUNT;
use super::{OpenChannel, System};
use crate::scenario::Scenario;
use crate::{Mode, Violation};
use lnquorum_testkit::peers::Command;

pub(super) const FUNDING_SAT: u64 = 16_000_000;
pub(super) const PUSH_SAT: u64 = 8_000_000;
const MAX_RACE_ATTEMPT_COUNT: usize = 500;

impl System {
    pub async fn open_channels(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        if simulation.draw_bool_for(Scenario::FullFrame, 0.25) {
            simulation.spawn(
                &simulation.stopped,
                self.clone().race_opening_with_oversized_step(),
            );
        }
        // Slots need all N devices, so no voter lies yet.
        if simulation.plan.mode == Mode::Chaos && simulation.draw_bool(0.3) {
            simulation.count_event("faults/during the opening");
            tokio::try_join!(self.run_fault_phase(), self.request_channels())?;
        } else {
            self.request_channels().await?;
        }
        // The funder broadcasts after `funding_signed`, and the node may need several attempts.
        self.wait_until(async || {
            let channels = self.channels.borrow();
            let missing = channels.iter().find(|channel| !self.is_funded(channel))?;
            Some(format!("channel {} is not funded", missing.id))
        })
        .await?;
        simulation.ledger.mine(6);
        self.wait_until(async || self.find_unusable_channel().await)
            .await
    }

    /// An oversized `Open` needs a slot that is reserved and not yet open.
    async fn race_opening_with_oversized_step(self: Rc<Self>) {
        for _ in 0..MAX_RACE_ATTEMPT_COUNT {
            self.simulation.sleep_between(2..=5).await;
            if let Some(client) = self.nodes.list_clients().pop()
                && self.propose_oversized_step(client).await.is_some()
            {
                return;
            }
        }
    }

    fn is_funded(&self, channel: &OpenChannel) -> bool {
        let observed = self.peers.observed.borrow();
        let txid = observed.funded_channels[&channel.id].funding_outpoint.txid;
        self.simulation.ledger.get_transaction(txid).is_some()
    }

    async fn request_channels(&self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let mut next_request_id = 0;
        for peer_index in 0..PEER_COUNT {
            let mut pending_id = None;
            self.wait_until(async || {
                let observed = self.peers.observed.borrow();
                let mut funded = observed.funded_channels.iter();
                if let Some((&id, _)) = funded.find(|(_, channel)| channel.peer_index == peer_index)
                {
                    self.add_channel(id, peer_index, true);
                    return None;
                }
                if pending_id.is_none_or(|id| observed.failed_open_ids.contains(&id)) {
                    next_request_id += 1;
                    self.peers.send_command(Command::OpenChannel {
                        peer_index,
                        request_id: *pending_id.insert(next_request_id),
                        funding_sat: FUNDING_SAT,
                        push_msat: PUSH_SAT * 1000,
                    });
                }
                Some(format!("peer {peer_index} cannot open a channel"))
            })
            .await?;
        }
        if simulation.draw_bool_for(Scenario::InvoiceWithFailingLookup, 0.25) {
            self.open_misfunded_channel().await;
        }
        if self.account.borrow().has_wallet_funds && simulation.draw_bool(0.75) {
            self.open_own_channel().await?;
        }
        Ok(())
    }

    async fn open_own_channel(&self) -> Result<(), Violation> {
        let peer_index = self.simulation.draw_range(0..PEER_COUNT);
        let request = OpenRequest {
            peer_id: self.peers.seed.derive_node_id(peer_index).to_compressed(),
            funding_sat: FUNDING_SAT,
            push_approval: Vec::new(),
            feerate_per_kw: None,
        };
        self.wait_until(async || {
            let request = Request::OpenChannel(request.clone());
            match self.nodes.call::<OpenedChannel>(peer_index, request).await {
                Ok(opened) => {
                    self.add_channel(opened.channel_id, peer_index, false);
                    None
                }
                Err(error) => Some(format!("the node cannot open a channel: {error}")),
            }
        })
        .await
    }

    fn add_channel(
        &self,
        id: lnquorum_channel::wire::ChannelId,
        peer_index: u32,
        is_funded_by_peer: bool,
    ) {
        self.channels.borrow_mut().push(OpenChannel {
            id,
            peer_index,
            is_funded_by_peer,
        });
    }

    pub async fn find_unusable_channel(&self) -> Option<String> {
        for channel in self.list_channels() {
            let snapshot = self.peers.take_snapshot(channel.id).await;
            if !snapshot
                .as_ref()
                .is_some_and(|snapshot| snapshot.is_usable && snapshot.is_idle)
            {
                return Some(format!(
                    "channel {} is not usable and idle: {snapshot:?}",
                    channel.id
                ));
            }
        }
        None
    }
}

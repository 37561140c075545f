//! Openings and closes, by either side.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::{OpenRequest, Request};
use lnquorum_protocol::AdminOperation;
use lnquorum_testkit::peers::{self, ChannelAction, CommitmentChoice, Misbehavior};

use super::Workload;
use super::calls::Command;
use crate::Violation;
use crate::reference::{Answer, Subject};
use crate::system::peers::{FundedChannel, PEER_COUNT};

const FUNDING_RANGE_SAT: RangeInclusive<u64> = 2_400_000..=3_000_000;
/// About half of a channel. It overlaps the range of no HTLC.
const PUSH_RANGE_SAT: RangeInclusive<u64> = 1_000_000..=1_150_000;

impl Workload {
    /// Has the peers open two to four channels, with no fault.
    pub async fn open_first_channels(self: &Rc<Self>) -> Result<(), Violation> {
        let max_count = if self.simulation.plan.has_fee_market {
            8
        } else {
            4
        };
        self.fund_peer_channels(self.simulation.draw_range(2..=max_count))
            .await?;
        self.system.nodes.record_synchronization();
        self.simulation.ledger.mine(6);
        self.wait_until_settled().await?;
        self.check_reports().await
    }

    /// Repeats the peers' openings until the mempool has `channel_count` more fundings.
    pub async fn fund_peer_channels(&self, channel_count: u32) -> Result<(), Violation> {
        let (system, ledger) = (&self.system, &self.simulation.ledger);
        for index in 0..channel_count {
            let mut request_id = None;
            (system.wait_until(async || {
                let observed = system.peers.observed.borrow();
                let mut channels = observed.funded_channels.values();
                if let Some(channel) = channels
                    .find(|channel| request_id.is_some() && channel.request_id == request_id)
                {
                    let report = ledger.get_transaction(channel.funding_outpoint.txid);
                    return report
                        .is_none()
                        .then(|| "a peer does not fund its channel".into());
                }
                if request_id.is_none_or(|id| observed.failed_open_ids.contains(&id)) {
                    drop(observed);
                    request_id = Some(self.send_peer_opening(index % PEER_COUNT));
                }
                Some("a peer cannot open a channel".into())
            }))
            .await?;
        }
        Ok(())
    }

    pub async fn open_peer_channel(&self) -> Result<(), Violation> {
        self.send_peer_opening(self.draw_peer());
        Ok(())
    }

    /// Returns the id of the request.
    fn send_peer_opening(&self, peer_index: u32) -> u32 {
        let funding_sat = self.draw_unique_sat(FUNDING_RANGE_SAT);
        let push_sat =
            self.draw_unique_sat(PUSH_RANGE_SAT) * u64::from(self.simulation.draw_bool(0.85));
        self.get_model().add_push(funding_sat, push_sat as i64);
        self.system.peers.send_command(peers::Command::OpenChannel {
            peer_index,
            request_id: funding_sat as u32,
            funding_sat,
            push_msat: push_sat * 1000,
        });
        funding_sat as u32
    }

    /// An opening is the one command that the operator must not repeat.
    pub async fn open_own_channel(self: &Rc<Self>) -> Result<(), Violation> {
        self.request_opening().await.map(drop)
    }

    pub async fn request_opening(self: &Rc<Self>) -> Result<Answer, Violation> {
        let funding_sat = self.draw_unique_sat(FUNDING_RANGE_SAT);
        let mut admin_operation = None;
        if self.simulation.draw_bool(0.3)
            && let Some(slot) = self.query_node(Request::ReserveSlot).await
        {
            let push_sat = self.draw_unique_sat(PUSH_RANGE_SAT);
            self.get_model().add_push(funding_sat, -(push_sat as i64));
            let amount_msat = push_sat * 1000;
            // The devices sign an evicted funding again only until this expiry.
            let expires_at_s = self.simulation.get_time_s() + super::APPROVAL_LIFETIME_S;
            admin_operation = Some((AdminOperation::Push { slot, amount_msat }, expires_at_s));
        }
        let command = Command {
            subject: Subject::Opening { funding_sat },
            request: Request::OpenChannel(OpenRequest {
                peer_id: self.get_peer_id(self.draw_peer()),
                funding_sat,
                push_approval: Vec::new(),
                feerate_per_kw: None,
            }),
            admin_operation,
        };
        self.run_command(&command).await
    }

    pub async fn request_close(self: &Rc<Self>) -> Result<(), Violation> {
        let channel_ids = Vec::from_iter(self.list_funded_channels().into_keys());
        match self.simulation.draw_item(&channel_ids) {
            Some(channel_id) => {
                self.issue_command(build_close(channel_id, self.simulation.draw_bool(0.5)))
                    .await
            }
            None => Ok(()),
        }
    }

    pub async fn close_as_peer(&self) -> Result<(), Violation> {
        if let Some(channel_id) = self.draw_channel(|_| true) {
            self.start_peer_close(channel_id);
        }
        Ok(())
    }

    pub fn start_peer_close(&self, channel_id: ChannelId) {
        let action = self.simulation.choose(&[
            ChannelAction::Shutdown {
                fee_sat: Some(6_000),
            },
            ChannelAction::Shutdown { fee_sat: None },
            ChannelAction::Broadcast(CommitmentChoice::Latest),
            ChannelAction::Broadcast(CommitmentChoice::Latest),
            ChannelAction::Broadcast(CommitmentChoice::OldestUnrevoked),
            ChannelAction::Broadcast(CommitmentChoice::NewestRevoked),
            ChannelAction::Broadcast(CommitmentChoice::RandomRevoked),
        ]);
        match action {
            ChannelAction::Shutdown { .. } => self.get_model().allow_mutual_close(channel_id.0),
            _ => self.get_model().allow_close(channel_id.0),
        }
        self.system.peers.send_action(channel_id, action);
    }

    /// Has a peer break the protocol in its next message of some type.
    pub async fn misbehave_as_peer(&self) -> Result<(), Violation> {
        let Some(channel_id) = self.draw_channel(|_| true) else {
            return Ok(());
        };
        let misbehavior = self.simulation.choose(&[
            Misbehavior::WrongSecret,
            Misbehavior::WrongSignature,
            Misbehavior::WithholdRevocation,
            Misbehavior::WithholdRevocation,
        ]);
        (self.system.peers).send_action(channel_id, ChannelAction::Misbehave(misbehavior));
        self.send_forward().await?;
        self.get_model().allow_close(channel_id.0);
        Ok(())
    }

    pub async fn update_peer_feerate(&self) -> Result<(), Violation> {
        if let Some(channel_id) = self.draw_channel(|_| true) {
            let feerate_per_kw = self.simulation.choose(&[253, 1_000, 6_000]);
            (self.system.peers)
                .send_action(channel_id, ChannelAction::UpdateFee { feerate_per_kw });
        }
        Ok(())
    }

    /// Returns the channels of which a peer has a first commitment.
    pub fn list_funded_channels(&self) -> BTreeMap<ChannelId, FundedChannel> {
        self.system.peers.observed.borrow().funded_channels.clone()
    }

    pub fn list_confirmed_channels(&self) -> BTreeMap<ChannelId, FundedChannel> {
        self.system.list_confirmed_channels()
    }

    /// Draws a confirmed channel that `is_suitable`, and usually one that has no reason to close.
    pub fn draw_channel(&self, is_suitable: impl Fn(ChannelId) -> bool) -> Option<ChannelId> {
        let includes_closing =
            !self.round.borrow().is_cancelled() && self.simulation.draw_bool(0.15);
        let mut channel_ids = Vec::from_iter(self.list_confirmed_channels().into_keys());
        let model = self.get_model();
        channel_ids.retain(|&id| is_suitable(id) && (includes_closing || !model.may_close(id.0)));
        self.simulation.draw_item(&channel_ids)
    }
}

pub(super) fn build_close(channel_id: ChannelId, force: bool) -> Command {
    Command {
        subject: Subject::Close(channel_id.0),
        request: Request::CloseChannel { channel_id, force },
        admin_operation: None,
    }
}

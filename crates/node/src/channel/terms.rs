//! The aliases and `channel_update`s of a channel: how the node forwards over it, and how the peer does.

use lnquorum_channel::wire::{ChannelUpdate, ForwardingTerms, ShortChannelId};
use lnquorum_crypto::Point;
use lnquorum_protocol::ledger::LedgerView;

use super::{ChannelHandle, ChannelMetadata, ChannelTask, Interruption};
use crate::node::Node;
use crate::routing::Hop;

/// What the node adds to the devices' `min_expiry_gap_blocks`.
const EXTRA_EXPIRY_GAP_BLOCKS: u32 = 6;

/// A session's exchange of terms.
#[derive(Default)]
pub(super) struct TermsExchange {
    /// Whether the peer has our current terms.
    pub is_sent: bool,
    /// The peer's last alias and update, until they are stored.
    pub received_alias: Option<ShortChannelId>,
    pub received_update: Option<Box<ChannelUpdate>>,
}

/// Returns the least difference between the expiries of a forward's two HTLCs.
pub(crate) fn get_expiry_gap_blocks(node: &Node) -> u32 {
    let limits = &node.client.get_settings().limits;
    (limits.min_expiry_gap_blocks).saturating_add(EXTRA_EXPIRY_GAP_BLOCKS)
}

impl ChannelHandle {
    /// Returns the terms on which the node forwards over this channel.
    pub fn get_forwarding_terms(&self, node: &Node) -> ForwardingTerms {
        let (parameters, policy) = (
            self.setup.context.parameters(),
            node.fee_policies.get_policy(self.id),
        );
        let config = &parameters.remote_config;
        let htlc_minimum_msat = config.htlc_minimum_msat.max(1);
        let max_msat =
            (parameters.funding_sat.saturating_mul(1000)).min(config.max_htlc_value_in_flight_msat);
        ForwardingTerms {
            cltv_expiry_delta: get_expiry_gap_blocks(node).try_into().unwrap_or(u16::MAX),
            htlc_minimum_msat,
            fee_base_msat: policy.base_msat,
            fee_proportional_millionths: policy.proportional_ppm,
            htlc_maximum_msat: max_msat.max(htlc_minimum_msat),
        }
    }

    /// Returns the id and the terms with which the peer forwards to the node over this channel, once it has
    /// sent a `channel_update`.
    pub fn get_inbound_route(&self, node: &Node) -> Option<(ShortChannelId, ForwardingTerms)> {
        let channel_metadata = ChannelMetadata::load(&node.client, self.slot);
        Some((
            self.select_peer_alias(&channel_metadata),
            channel_metadata.peer_terms?,
        ))
    }

    /// Returns the last hop of a route to the node over this channel. Without the peer's terms, a sender
    /// learns them from a failure.
    pub fn build_inbound_hop(&self, node: &Node) -> Option<Hop> {
        let channel_metadata = ChannelMetadata::load(&node.client, self.slot);
        let peer_id = Point::from_compressed(&self.setup.peer_id).ok()?;
        let alias = self.select_peer_alias(&channel_metadata);
        Some(match &channel_metadata.peer_terms {
            Some(terms) => Hop::from_terms(peer_id, alias, terms),
            None => Hop::new(peer_id, alias),
        })
    }

    /// Signs the node's update for `short_channel_id`.
    pub(super) fn build_update(
        &self,
        node: &Node,
        short_channel_id: ShortChannelId,
        timestamp: u32,
    ) -> ChannelUpdate {
        let (peer_id, terms) = (&self.setup.peer_id, self.get_forwarding_terms(node));
        ChannelUpdate::sign(
            &node.node_key,
            peer_id,
            node.get_chain_hash(),
            short_channel_id,
            timestamp,
            terms,
        )
    }

    /// Tells whether `id` has the block and the output index of the funding output. The ledger view lacks
    /// the transaction's index.
    pub fn matches_funding(&self, node: &Node, id: ShortChannelId) -> bool {
        let outpoint = self.setup.context.parameters().funding_outpoint;
        let find_height = || {
            let depth = node
                .chain_tracker
                .get_unspent_output(&outpoint)
                .into_found()?
                .depth;
            (node.chain_tracker.get_height()? + 1).checked_sub(depth)
        };
        outpoint.vout == u32::from(id.get_output_index())
            && find_height() == Some(id.get_block_height())
    }

    /// A peer repeats its alias only before the first update. If that is lost, the result is right for
    /// another lnquorum node.
    fn select_peer_alias(&self, channel_metadata: &ChannelMetadata) -> ShortChannelId {
        let keys = &self.setup.context.parameters().remote_keys;
        (channel_metadata.peer_alias).unwrap_or_else(|| ShortChannelId::derive_alias(keys))
    }
}

impl ChannelTask {
    /// Stores what the peer has sent, and sends our terms if they are due.
    pub(super) async fn exchange_terms(&mut self) -> Result<(), Interruption> {
        let Some(session) = &mut self.session else {
            return Ok(());
        };
        let (alias, update) = (
            session.terms.received_alias.take(),
            session.terms.received_update.take(),
        );
        if alias.is_some() || update.is_some() {
            Box::pin(self.store_peer_terms(alias, update)).await?;
        }
        let Some(session) =
            (self.session.as_mut()).filter(|session| session.is_usable && !session.terms.is_sent)
        else {
            return Ok(());
        };
        session.terms.is_sent = true;
        let channel_metadata = ChannelMetadata::load(&self.node.client, self.handle.slot);
        let features = session.connection.features.get();
        // Any other peer could not tell which channel the update is for.
        if channel_metadata.peer_alias.is_some()
            || features.is_some_and(|features| features.supports_aliases())
        {
            self.update_timestamp =
                (self.node.client.get_time_s() as u32).max(self.update_timestamp + 1);
            let id = self.handle.select_peer_alias(&channel_metadata);
            (session.connection).send_message(self.handle.build_update(
                &self.node,
                id,
                self.update_timestamp,
            ));
        }
        Ok(())
    }

    /// The connection orders the peer's updates, so their timestamps are not compared.
    async fn store_peer_terms(
        &self,
        alias: Option<ShortChannelId>,
        update: Option<Box<ChannelUpdate>>,
    ) -> Result<(), Interruption> {
        let (client, slot) = (&self.node.client, self.handle.slot);
        let stored = ChannelMetadata::load(client, slot);
        let (mut peer_alias, mut peer_terms) = (alias.or(stored.peer_alias), stored.peer_terms);
        if let Some(update) = update {
            let terms = (!update.is_disabled()).then_some(update.terms);
            let real_id = Some(update.short_channel_id).filter(|id| *id != self.handle.alias);
            let changed = (peer_alias.or(real_id), terms);
            // Each reconnection repeats the update, and then needs no verification.
            if changed != (peer_alias, peer_terms)
                && Point::from_compressed(&self.handle.setup.peer_id)
                    .is_ok_and(|id| update.is_signed_by(&id))
            {
                (peer_alias, peer_terms) = changed;
            }
        }
        if (peer_alias, peer_terms) != (stored.peer_alias, stored.peer_terms) {
            let store = |channel_metadata: &mut ChannelMetadata| {
                (channel_metadata.peer_alias, channel_metadata.peer_terms) =
                    (peer_alias, peer_terms);
            };
            ChannelMetadata::update(client, slot, store).await?;
        }
        Ok(())
    }
}

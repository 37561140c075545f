//! `peer connect`, `peer list` and `peer disconnect`.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{PeerAddress, PeerId, PeerServer, parse_peer_id};
use crate::control::{ChannelPhase, ConnectRequest, ControlError, PeerSummary};
use crate::data_log::check_capacity;
use crate::peer_addresses::{MAX_ADDRESS_COUNT, store_peer_addresses};

impl PeerServer {
    /// Dials the peer unless it is connected, and then replaces its stored addresses.
    pub async fn add_peer(
        self: &Arc<Self>,
        request: ConnectRequest,
    ) -> Result<PeerSummary, ControlError> {
        let (node, peer_id) = (&self.node, request.peer_id);
        let addresses = self
            .parse_request(&request)
            .map_err(ControlError::Refused)?;
        check_capacity(node)?;
        let is_needed = || node.registry.find_connection(&peer_id).is_none();
        if !request.skips_dial
            && let Err(error) = self.connect_peer(peer_id, &addresses, is_needed).await
            && !self.has_connection(&peer_id)
        {
            return Err(ControlError::Unavailable(format!(
                "cannot connect, so no address was stored: {error}"
            )));
        }
        let texts = addresses.iter().map(PeerAddress::to_string).collect();
        store_peer_addresses(node, peer_id, texts).await?;
        self.redial_tasks.wake_task(&peer_id);
        Ok(self.build_summary(peer_id))
    }

    /// Removes the stored addresses of `peer_id`, and closes its connection.
    pub async fn remove_peer(
        &self,
        peer_id: PeerId,
        is_forced: bool,
    ) -> Result<PeerSummary, ControlError> {
        let (summary, peer_text) = (self.build_summary(peer_id), hex::encode(peer_id));
        if !summary.is_connected && summary.addresses.is_empty() {
            return Err(ControlError::Refused(format!(
                "peer {peer_text} is not connected, and has no stored address"
            )));
        }
        if summary.channel_count > 0 && !is_forced {
            return Err(ControlError::Refused(format!(
                "peer {peer_text} has {} channel(s), which forward nothing until it connects again; \
                 add --force",
                summary.channel_count
            )));
        }
        if !summary.addresses.is_empty() {
            store_peer_addresses(&self.node, peer_id, Vec::new()).await?;
        }
        if let Some(connection) = self.node.registry.find_connection(&peer_id) {
            connection.close();
        }
        Ok(self.build_summary(peer_id))
    }

    /// Lists the peers that have a connection, a stored address or a channel, by node id.
    pub fn list_peers(&self) -> Vec<PeerSummary> {
        let (registry, book) = (
            &self.node.registry,
            self.node.peer_addresses.subscribe_changes(),
        );
        let mut peer_ids = BTreeSet::from_iter(book.borrow().keys().copied());
        peer_ids.extend(
            registry
                .list_connections()
                .iter()
                .map(|connection| connection.peer_id),
        );
        peer_ids.extend(
            registry
                .list_channels()
                .iter()
                .map(|handle| handle.setup.peer_id),
        );
        let summaries = peer_ids
            .into_iter()
            .map(|peer_id| self.build_summary(peer_id));
        summaries
            .filter(|peer| {
                peer.is_connected || peer.channel_count > 0 || !peer.addresses.is_empty()
            })
            .collect()
    }

    fn parse_request(&self, request: &ConnectRequest) -> Result<Vec<PeerAddress>, String> {
        parse_peer_id(&hex::encode(request.peer_id)).map_err(|error| error.to_string())?;
        if request.peer_id == self.node_id {
            return Err("peer_id is this node's own id".into());
        }
        if !(1..=MAX_ADDRESS_COUNT).contains(&request.addresses.len()) {
            return Err(format!(
                "expected 1 to {MAX_ADDRESS_COUNT} addresses, got {}",
                request.addresses.len()
            ));
        }
        let mut addresses = Vec::new();
        for text in &request.addresses {
            let address = (text.parse::<PeerAddress>()).map_err(|error| error.to_string())?;
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        Ok(addresses)
    }

    fn build_summary(&self, peer_id: PeerId) -> PeerSummary {
        let registry = &self.node.registry;
        let connection =
            (registry.find_connection(&peer_id)).filter(|connection| !connection.is_closed());
        let handles = registry.list_peer_channels(&peer_id);
        let channels =
            (handles.iter().filter_map(|handle| handle.build_summary())).filter(|channel| {
                !matches!(channel.phase, ChannelPhase::Closing | ChannelPhase::Closed)
            });
        let book = self.node.peer_addresses.subscribe_changes();
        let addresses = book.borrow().get(&peer_id).cloned().unwrap_or_default();
        let dial_error = (self.redial_tasks.find_error(&peer_id))
            .filter(|_| connection.is_none() && !addresses.is_empty());
        PeerSummary {
            peer_id,
            is_connected: connection.is_some(),
            direction: (connection.as_ref()).map(|connection| connection.origin.direction),
            remote_address: connection.and_then(|connection| connection.origin.address),
            addresses,
            channel_count: channels.count(),
            dial_error,
        }
    }
}

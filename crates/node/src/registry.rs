//! The indexes of channels and connected peers.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::wire::{ChannelId, ShortChannelId};
use lnquorum_protocol::{Slot, SlotState};
use parking_lot::{Mutex, RwLock};

use crate::channel::ChannelHandle;
use crate::peer::{Connection, PeerId};

#[derive(Default)]
pub(crate) struct Registry {
    channels: RwLock<Channels>,
    connections: Mutex<BTreeMap<PeerId, Arc<Connection>>>,
    /// The ids of channels whose first commitments are being certified.
    opening_ids: Mutex<HashSet<ChannelId>>,
}

#[derive(Default)]
struct Channels {
    by_slot: BTreeMap<Slot, Arc<ChannelHandle>>,
    by_id: HashMap<ChannelId, Arc<ChannelHandle>>,
    by_alias: HashMap<ShortChannelId, Arc<ChannelHandle>>,
    by_peer: HashMap<PeerId, Vec<Arc<ChannelHandle>>>,
}

/// Keeps a channel id from being opened twice, until it is dropped.
pub(crate) struct OpeningGuard<'a> {
    registry: &'a Registry,
    channel_id: ChannelId,
}

impl Registry {
    /// Adds the channel of `state`, if it has one. `now` is the time since the Unix epoch.
    pub fn insert_channel(
        &self,
        state: Arc<SlotState>,
        now: Duration,
    ) -> Option<Arc<ChannelHandle>> {
        let handle = Arc::new(ChannelHandle::new(state, now)?);
        let mut channels = self.channels.write();
        channels.by_slot.insert(handle.slot, handle.clone());
        channels.by_id.insert(handle.id, handle.clone());
        channels.by_alias.insert(handle.alias, handle.clone());
        channels
            .by_peer
            .entry(handle.setup.peer_id)
            .or_default()
            .push(handle.clone());
        Some(handle)
    }

    pub fn remove_channel(&self, handle: &ChannelHandle) {
        let mut channels = self.channels.write();
        channels.by_slot.remove(&handle.slot);
        channels.by_id.remove(&handle.id);
        channels.by_alias.remove(&handle.alias);
        if let Some(handles) = channels.by_peer.get_mut(&handle.setup.peer_id) {
            handles.retain(|other| other.slot != handle.slot);
        }
    }

    pub fn find_by_slot(&self, slot: Slot) -> Option<Arc<ChannelHandle>> {
        self.channels.read().by_slot.get(&slot).cloned()
    }

    pub fn find_by_id(&self, channel_id: &ChannelId) -> Option<Arc<ChannelHandle>> {
        self.channels.read().by_id.get(channel_id).cloned()
    }

    pub fn find_by_alias(&self, alias: ShortChannelId) -> Option<Arc<ChannelHandle>> {
        self.channels.read().by_alias.get(&alias).cloned()
    }

    pub fn list_channels(&self) -> Vec<Arc<ChannelHandle>> {
        self.channels.read().by_slot.values().cloned().collect()
    }

    pub fn list_peer_channels(&self, peer_id: &PeerId) -> Vec<Arc<ChannelHandle>> {
        self.channels
            .read()
            .by_peer
            .get(peer_id)
            .cloned()
            .unwrap_or_default()
    }

    /// Returns `None` if a channel has, or is about to have, `channel_id`.
    pub fn begin_opening(&self, channel_id: ChannelId) -> Option<OpeningGuard<'_>> {
        let mut opening_ids = self.opening_ids.lock();
        let is_new = self.find_by_id(&channel_id).is_none() && opening_ids.insert(channel_id);
        is_new.then(|| OpeningGuard {
            registry: self,
            channel_id,
        })
    }

    pub fn is_opening(&self, channel_id: &ChannelId) -> bool {
        self.opening_ids.lock().contains(channel_id)
    }

    /// Makes `connection` the current one of its peer, and closes the previous one. Returns `false`
    /// if the previous one stays instead.
    pub fn insert_connection(&self, connection: Arc<Connection>) -> bool {
        let mut connections = self.connections.lock();
        if let Some(current) = connections.get(&connection.peer_id) {
            if !connection.replaces(current) {
                return false;
            }
            current.close();
        }
        connection.mark_registered();
        connections.insert(connection.peer_id, connection);
        true
    }

    pub fn remove_connection(&self, connection: &Connection) {
        let mut connections = self.connections.lock();
        if connections
            .get(&connection.peer_id)
            .is_some_and(|current| current.get_id() == connection.get_id())
        {
            connections.remove(&connection.peer_id);
        }
    }

    pub fn find_connection(&self, peer_id: &PeerId) -> Option<Arc<Connection>> {
        self.connections.lock().get(peer_id).cloned()
    }

    pub fn list_connections(&self) -> Vec<Arc<Connection>> {
        self.connections.lock().values().cloned().collect()
    }
}

impl Drop for OpeningGuard<'_> {
    fn drop(&mut self) {
        self.registry.opening_ids.lock().remove(&self.channel_id);
    }
}

//! Peers that are spread over several `lnquorum sim-peers` processes, which may run on other hosts.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::{ChannelEvent, Command, EventKind, Peers, QUEUE_CAPACITY};
use crate::clock::Timestamp;

/// The peers whose index is `index` modulo `count`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Shard {
    index: u32,
    count: u32,
}

impl Shard {
    pub const ALL: Self = Self { index: 0, count: 1 };

    pub fn has_others(self) -> bool {
        self.count > 1
    }

    pub fn contains(self, peer_index: u32) -> bool {
        peer_index.checked_rem(self.count) == Some(self.index)
    }
}

impl Peers {
    /// Takes control of the processes at `addresses`, and gives each an equal part of the peers.
    /// Hosts share no clock, so an event has the time of its receipt, which overstates latencies.
    pub async fn connect_shards(addresses: &[SocketAddr]) -> io::Result<Self> {
        let (commands, mut command_receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (event_sender, events) = mpsc::channel(QUEUE_CAPACITY);
        let peer_indexes = Arc::new(RwLock::new(HashMap::new()));
        let (mut tasks, mut shards) = (JoinSet::new(), Vec::new());
        for (index, address) in (0..).zip(addresses) {
            let shard = Shard {
                index,
                count: addresses.len() as u32,
            };
            let mut peers = Self::connect_shard(*address, shard).await?;
            shards.push((shard, peers.commands.clone()));
            let (event_sender, peer_indexes) = (event_sender.clone(), peer_indexes.clone());
            let commands = commands.clone();
            tasks.spawn(async move {
                while let Some(mut event) = peers.events.recv().await {
                    event.time = Timestamp::now();
                    // Queued before any command that the channel's later events cause.
                    if let EventKind::ChannelCreated(channel_id, owner) = event.kind {
                        drop(
                            commands
                                .send(Command::RegisterChannel(channel_id, owner))
                                .await,
                        );
                        continue;
                    }
                    if let EventKind::Channel {
                        channel_id,
                        event: ChannelEvent::Funded { .. },
                    } = event.kind
                    {
                        peer_indexes.write().insert(channel_id, event.peer_index);
                    }
                    // It fails only while the peers are being stopped.
                    let _ = event_sender.send(event).await;
                }
                drop(peers);
            });
        }
        tasks.spawn(async move {
            while let Some(command) = command_receiver.recv().await {
                let peer_index = match &command {
                    Command::OpenChannel { peer_index, .. } => Some(*peer_index),
                    Command::Connection { peer_index, .. } => *peer_index,
                    Command::RegisterChannel(..) => None,
                    // Peer 0 reports the failure if no peer has the channel.
                    Command::Channel { channel_id, .. } => {
                        peer_indexes.read().get(channel_id).copied().or(Some(0))
                    }
                };
                for (shard, sender) in &shards {
                    if peer_index.is_none_or(|index| shard.contains(index))
                        && sender.send(command.clone()).await.is_err()
                    {
                        return;
                    }
                }
            }
        });
        Ok(Self {
            commands,
            events,
            _tasks: tasks,
        })
    }
}

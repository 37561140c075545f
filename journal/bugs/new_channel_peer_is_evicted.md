# A full pool evicts the peer of a new channel

**Found by** a model-run test of the node.

**How it showed.** A peer whose last message was `channel_ready` was disconnected when the pool filled.

**Cause.** Only a received message updated the exemption, before it was processed.

**Fix.** The connection owns its entry in the pool, and a channel protects it when it becomes usable.

**Test.** `node/new_channel_peer_is_evicted` in `regressions/cases`.

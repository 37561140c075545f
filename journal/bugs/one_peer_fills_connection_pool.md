# One peer fills the connection pool

**Found by** a model-run test of the node.

**How it showed.** A peer with one confirmed channel completed many handshakes and sent no `init`. No other peer could connect.

**Cause.** Each of its connections was exempt from eviction, and only `init` limited a key to one.

**Fix.** Until the registry has it, only one connection of a key is exempt. Exempting none would let a flood evict an honest peer before its `init`.

**Test.** `node/one_peer_fills_connection_pool` in `regressions/cases`.

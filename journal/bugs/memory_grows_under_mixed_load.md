# Memory grew under mixed load

**Found by** a model-run load test: in 28 minutes a device grew from 15 to 63 MB, the node from 43 to 86 MB and a watchtower from 10 to 40 MB.

**Cause.** Heap profiles of a device, the node and a watchtower showed no structure without a limit. These runs of a 3-of-5 cluster give anonymous resident memory in MiB:

| Load | Device | Node | Watchtower | Limit |
|---|---|---|---|---|
| 2,100 empty blocks | 10 to 10 | 33 to 33 | 7 to 10 | no growth |
| 9 minutes of mixed load | 21 to 57 | 50 to 87 | 14 to 32 | |
| the same without payments | 20 to 38 | 47 to 65 | 14 to 22 | |
| 8,192 payment records, certified directly | 9 to 20 | 30 to 61 | 5 to 10 | 8,192 records |
| from 16,384 to 49,152 such records | 24 to 30, and back to 28 | 69 to 97, and back to 74 | 23 to 32 | the oldest are evicted |
| from 500 to 1,500 closed channels | 26 to 37 | 65 to 98 | 28 to 46 | `max_slot_count` |

- A payment adds a record and a charge to a `MerkleSet`. A hash as its key gives each entry several nodes of its own, so it takes over 1 KB.
- A device's live heap was 13 MB at 42 MB resident. Each thread's arena keeps its own peak.
- Live memory also rose in SQLite, the journal's index (32 MiB a segment) and the nonce pool (32,768 a coordinator, for an hour).
- A closed channel stays in memory, and takes about as much as an open one.

**Fix.** None. [Sizing](../../docs/setup.md#size-a-voter) now counts closed channels. Releasing their memory was not tried.
`resolver_releases_the_state_of_an_irrevocably_closed_channel` is expected to fail. It covers the resolver of the node, the gateway and the watchtower, but not a voter.

**Rejected: dropping the state from the resolver alone.** It would pass that test. By the code, it would free almost nothing, because the client's slot table and the watchtower's records hold the same `Arc<SlotState>`; this was not measured. The client has to evict a state and load it again on demand. The catch-up of a lagging voter, a rotation's drain, link checks, the gateway's event replay and `channel list` all read closed channels.

**Not measured.** A full list of charges, and a mixed load that reaches the limits. No test in CI checks these figures.

## What a closed channel holds

A later heap profile, with `heaptrack` and the system allocator, covered 300 channels without updates, 260 blocks after their mutual closes. These are the live allocations that belong to a channel, in bytes:

| Owner | Node | Watchtower | Device |
|---|---|---|---|
| certified state with its certificate | about 5,000 | about 5,000 | archived |
| channel task | 1,850 | | |
| the last step's note | 1,024, now its length | | |
| resolver, client table, ledger index | about 2,300 | about 2,500 | about 1,300 |

The note kept the spare capacity of its encoding, also on open channels, which is fixed. The rest of the resident figures above is caches of a fixed size that were still filling, and the allocator's peak.
The state is the only large item left, and the paragraph above says why it stays. At 10 KB, a node that closes 2,000 channels a year grows by 20 MB.

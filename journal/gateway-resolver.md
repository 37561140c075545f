# The resolver behind the gateway

## Problem

The gateway only signed. Its caller had to parse closing transactions to learn a preimage or a failure, and nothing on
the node's host closed, swept or punished.

## Decisions

The gateway runs `OnChain` in the node's role, so it makes the same claims with the same code.

| Question | Chosen | Rejected |
|---|---|---|
| How a stream resumes after a restart | The log is in memory, and a cursor names its process. The resolver derives every event again, so another process's cursor starts at index 0. The cost is that all closes are repeated. | A durable log is one more format, and a failover or a lost disk needs the repetition anyway. A block height as the cursor skips events that a slow history query finds late. |
| When the resolver gets a state | After each step, as in the node: one more lock in a call. Also at each block, and before each deadline check, because a step [outlives a cancelled call](#cancelled-calls). | Only at each block: a close could then be judged from a state that is minutes old. |
| A replaced gateway | It stops its resolver and ends its streams. | Continuing would close channels for HTLCs that the successor has settled. |
| What counts as a sweep or a penalty | A confirmed spend that pays only the cluster's accounts. | Reporting our own broadcasts misses those of the watchtowers, and is lost at a restart. |
| A funding fee bump | `BroadcastFunding`, which is the node's function and follows the estimate. | A fee from the caller would need a second copy of the replacement rules. |
| Whether the withdrawal allowlist restricts a recovery | No. | An amendment needs a close quorum, so a lost address would then block a recovery for good. |

## Cancelled calls

A call's future is dropped at a deadline, at a disconnect and at the loss of the quorum. Each of these had a test that failed:

| Dropped call | Effect | Fix |
|---|---|---|
| any step | The client certified it, but the resolver kept the old state. At the next block the deadline check raced the reload, and closed the channel for a settled HTLC. `UNAVAILABLE` and a restart in mid-step did the same. | The deadline check first reads the client's certified state. |
| `ForceClose` | The resolver never learned of the close, so nothing was broadcast. | A drop guard passes it on. |
| `SignMutualClose` as the closee | The nonce was consumed and its signature lost, so the repetition was refused. | The signing runs in a task that holds the slot's lock. |
| `NewChannel` | The repetition reserved a second slot. | The reservation runs in a task. |
| `BroadcastFunding` | Its inputs stayed leased, which blocked a withdrawal. | A drop guard releases them. |

Running every call in its own task was rejected. It misses the lost quorum and the restart, and its tasks have no bound. A cancelled call that waits for the ledger could also take effect after later ones.

The first fix was a task for each abandoned step, which awaited it and passed its state on. The restart test then failed in one of two runs:
such a task learns of the certificate some time after the client, and a block can arrive in between.

The resolver can still close a channel whose deadline arrives while the settling step is in flight, as the node's does.

## Limits

- No event retracts a spend that a reorganization has removed; the next spend of that output replaces it.
- `propose withdrawal` asks no voter, so only the devices' refusal reports an address outside the allowlist.

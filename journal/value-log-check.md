# A check of the value log and the eviction

The check covered [the value log](value-log.md) and [the eviction of idle states](idle-states.md). It read every use of a voter's in-memory state, and injected faults into stores and processes. It found no loss of funds or records.

## Fixed

- **A rotation could leave old terms on the disk.** An interrupted conversion leaves value files that no row names. Only a voter's start deleted those, so `rotation switch` on the stopped voter reported the erasure as complete. Every open of a store now deletes them.
- **A channel that had received a payment was never evicted.** Its preimage stays stored after the HTLC ends, and any stored preimage kept the state in memory, also after a restart. Now only the preimage of a live HTLC does.

## Experiments

| Experiment | Result |
|---|---|
| System tests on a build that stores and evicts each idle state within 16 ms, with segments of 256 KiB and no slack before a relocation | 446 of 447 passed, with about 49,000 eviction passes that evicted a state. The other requires a stored step, which that build deletes at once. |
| A bit flip, a truncation or a deletion in one file of a stopped or crashed store, 5,054 cases | 3,398 errors, and 1,656 opens with the same records. No failed open deleted a value file. |
| `SIGKILL`, `ENOSPC` or `EIO` at a system call of the first open, on ten stores of formats 1 to 5, 719 cases | The next open always had the same records and history lengths. |
| A value file is zeroed under a running device, and an audit reads an evicted state | The voter refuses the request, stops within about a second, and names the file. |

The first two experiments and the last ran before the fixes. The changed tests are as strict as before: they gained cases, or share a helper.

## Lesser finds

- A device that signs a forward whose incoming HTLC is already barred counts it against `max_unbudgeted_sat` if the incoming state is evicted. The count ends with the next request on that slot, or with the expiry. It can only cause a refusal.
- Between a failed read and the stop, `CheckSecrets` answers `Future` for that slot, and the allowance table reads as empty. Neither admits a signature, and no commit succeeds.
- A slot that has had a receipt of formats 4 or 5 is never evicted.
- A start decodes a second time each evicted state that has a stored preimage.
- `rotation switch` loads every state into memory, and its erasure needs free space for one more copy of the live values.
- A conversion that fails on a full disk has already changed `FORMAT`, so the earlier release refuses the store. Its partial files stay until the next open.
- A voter of formats 1 to 3 without any record counts as having lost its state if it is killed between the change of `FORMAT` and its first commit.

## Not checked

- More than 16,384 real channels, or more than 6 GB of values, where the limit of 192 files applies to full files.
- The system tests of the node, the gateway, the commands and the election with eviction, and the ignored tests.
- A power loss beyond what `scripts/check-power-loss` models. That script converts only a store of format 6.
- The history's appended rows, the ledger index's longer interval and the spaced commits were only read.

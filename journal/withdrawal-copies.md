# Withdrawals after a failover or a reorganization

## Another host must know an unconfirmed withdrawal

Only the host that broadcast a withdrawal stored it. If the other host's mempool lacked it after a failover, a funding or another withdrawal took its inputs, although `wallet withdraw` had exited with 0.

| Option | Outcome |
|---|---|
| The data log | Rejected. The gateway has none. `wallet withdraw` without a node, as on a standby, has no epoch and cannot step slot 0. One withdrawal can have 3.5 MB, and the log 2.5. |
| Devices keep what they sign | Rejected. They have only shares, so an expired approval could not be restored, and a transaction that was never broadcast would reserve its inputs. |
| **A record on each voter, outside every sequence** | Kept. All three writers use the same two requests. |

A write waits for a close quorum, and a read for an update quorum, so they share an honest voter. A withdrawal needs only K devices, so both accept K answers once the other voters have failed.
The node and the gateway then fill in the missing copies at each block. That also covers a wiped voter and a rotation, for which the host's files remain.

The reader verifies each input's signature. Encrypting with the data log's key would be cheaper, but would lose the entries when the node's key is replaced.

Five tests had made the node forget a withdrawal by deleting its files. Four now use one that bitcoind relays and rejects, and one cancels a part through the reserve's address.

## An input that a reorganization has removed

The command exited with 3 forever. That was true, because the input's transaction could still confirm, but nothing ended it.

| Option | Outcome |
|---|---|
| Propose only outputs at `confirmation_depth` | Rejected. Every script that withdraws after one block would break, as would most of our own withdrawal tests. |
| Put the parents into the approval | Rejected. It changes a signed encoding, and ancestors have no bound. |
| **Read the stale blocks** (`getchaintips`) | Kept. A repetition broadcasts the removed ancestors again, or reports a conflict of one with its depth. |

If that bitcoind never had the block, the command still exits with 3. The simulation no longer excuses such a withdrawal.

# Wrong answers of `status`, the history and the commands

**Found by** model-run tests of an operator's tasks.

| Symptom | Cause | Fix |
|---|---|---|
| `status` was healthy with no connected peer, a refused funding, a standby without fees, or K pruning devices. | It judged only the voters and the node's refusals. | The node and the voters report each. Unfunded channels are not open. |
| With an old manifest it advised starting seven running voters. | A wrong TLS key counted as a dead voter. | `outdated_manifest`, if those voters would make a quorum. |
| A standby listed idle channels as opened at the failover. | A channel without HTLCs counted as new. | A new history stores which channels were funded at its start. The same record tells that the fees are missing. |
| The replaced host refused `history` and `fees show`. | The node served the history, but every command first called `get_info`, which it refuses. | Both skip that call, and read a stopped node's store. |
| A reorganized deposit stayed in the opening balance. | The balance was read at depth 1. | The block's hash is stored, and checked until the scan passes it. |
| A peer's spend of a close from format 4 was our sweep. | That format stored no owner. | The scan derives it from the ledger view. |

**Rejected.**

- Starting the history at a final block. The view lacks the amounts of outputs that were spent since.
- Writing the opening balances only at depth. A new node's entries would not add up for two blocks.
- Keeping the inherited channels only in memory. A crash before a channel's first entry would label it as opened.
- Refusing a fundee's `push_approval` in the voters. It has no effect there, and `AttachChecks` can pad a step in the same way, so only the gateway refuses it.

**Remaining.** Only the node knows its peers, so `status --dir operator` does not report them. A standby with stale fees of its own is not reported.

**Tests.** The cases `operator/status_ignores_*`, `standby_history_reopens_channels`, `superseded_node_hides_history`, `node/history_keeps_reorganized_first_tip` and
`rotation/commands_misreport_finished_rotation`; `close_that_format_4_stored_gets_its_owner_from_the_ledger`.

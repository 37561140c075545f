# The node replaced a withdrawal although the reserve was free

**Found by** a model-run test of the fix of [preemption_evicts_more_urgent_claim](preemption_evicts_more_urgent_claim.md), which caused it.

**How it showed.** An approved withdrawal spent the wallet's only output. At an ordinary close, 17 blocks before an expiry, the node's anchor spend replaced it without a log line.
The reserve had eight free outputs.

**Cause.** The node pays only from the wallet, so it treated a wallet without a free output as if nothing else could pay.

**Fix.** The node replaces a withdrawal only in its claim's last three blocks. Until then it waits for a watchtower, which tries the reserve first. Every role logs a warning when it replaces one.

**Cost.** If no watchtower works and a withdrawal holds the whole wallet, the node's claim has only those three blocks.

**Still open, from reading.** A node that first sees a claim in those blocks, as after an outage, does not wait for a watchtower.

**Test.** `regressions/cases/onchain/node_replaces_withdrawal_despite_reserve.py`.

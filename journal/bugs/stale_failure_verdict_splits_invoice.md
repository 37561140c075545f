# The node failed a part after a watchtower had claimed the other

**Found by** a model-run test of the [use mark](early_close_reveals_unpaid_preimage.md), which introduced it.

**Symptom.** The node crashed before the mark was complete. The payer closed the 10,000 sat part's channel in time, and stayed offline past that part's expiry. A watchtower claimed that part, and the node then failed the 490,000 sat part.

**Cause.** After the expiry, readers that reach different voters can disagree. Five reports without a mark fail the receipt, while one reported mark, or only four reports, disclose it. The node queued its failure until the peer reconnected, and never read the verdict again.

**Fix.** While one part's channel is closed and the peers of all others are disconnected, the node queues no failure. It reads the verdict again once a peer reconnects or the last channel closes.
It has failed nothing by then, so the second read equals that of a restarted node.

**Cost.** One more read in that case, and none on an update's path. The invoice accepts no new payment until then, and the parts keep their allowances.

**Limits,** by reading. The readers can still disagree. The parts split if a watchtower's first read falls between the node's last one and the step that fails a part. A payer can extend that interval by disconnecting again, or by withholding a revocation.
The second read can also be the one that [lacks a fifth report](paused_device_reveals_unused_preimage.md).

**Tests.** `node/split_after_partial_mark` and `node/split_without_witnesses`.

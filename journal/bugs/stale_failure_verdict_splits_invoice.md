# The node failed a part after a watchtower had claimed the other

**Found by** a model-run test of the [use mark](early_close_reveals_unpaid_preimage.md), which introduced it.

**Symptom.** The node crashed before the mark was complete. The payer closed the 10,000 sat part's channel in time, and stayed offline past that part's expiry. A watchtower claimed that part, and the node then failed the 490,000 sat part.

**Cause.** After the expiry, readers that reach different voters can disagree. Five reports without a mark fail the receipt, while one reported mark, or only four reports, disclose it. The node queued its failure until the peer reconnected, and never read the verdict again.

**Open.** `node/split_after_partial_mark` and `node/split_without_witnesses` are expected to fail.

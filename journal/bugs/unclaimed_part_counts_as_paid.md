# An unclaimed part counted as paid

**Found by** a model-run test of payments.

**Symptom.** The peer claimed one of two parts on a closed channel, and the other returned to the wallet. `pay` exited with 0.

**Cause.** The resolver reported every offered HTLC with a revealed hash as fulfilled. That suits forwards, but `pay` adds up the parts.

**Fix.** An own part with an output is fulfilled only by its own removal or claim, and otherwise fails once that output is spent at depth. Parts with equal outputs are counted.
The voters match claims by hash and refuse that failure, so the node stores it alone if another part on the channel is paid, which already blocks the hash.

**Cost.** With several outputs of one hash, a claim counts only once it is in a block. A host that lacks the failure and no longer resolves the channel exits with 3, and prints the amount known to be paid.
A part without an output still counts as paid if the peer has fulfilled another one off-chain.

**Test.** The case `operator/unclaimed_part_counts_as_paid`.

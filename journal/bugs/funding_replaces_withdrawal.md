# A funding replaced a withdrawal

**Found by** a model-run test of the gateway.

**Symptom.** `Withdraw` and `BroadcastFunding` both returned OK for one input, and the destination got nothing.

**Cause.** `broadcast_funding` looked in the mempool only for its own txid, and went on with an incomplete lease.

**Fix.** A funding needs the lease of every input. It and a withdrawal call `find_mempool_conflict` between signing and broadcasting.
A withdrawal whose change is spent is not replaced, and one without change no longer returns its inputs to the pool.

**Cost.** One ledger call for each broadcast. Two processes can still pick one input at the same moment; a repetition then reports the conflict.

**Test.** The case `gateway/funding_replaces_withdrawal`.

# A transaction in our own mempool was never announced again

**Found by** a model-run reading of the code.

**Symptom.** A sweep that miners lacked never confirmed.

**Cause.** bitcoind announces a transaction again only if it is submitted again.

**Fix.** Waiting sweeps, anchor spends and closes are submitted every 6 blocks, and fundings at each. The peer's claims are not.

**Tests.** The regression case of this name, for a sweep.

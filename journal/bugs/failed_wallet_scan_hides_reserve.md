# A watchtower without an index had no fee input while `scantxoutset` failed

**Found by** a model-run reading of the code.

**Symptom.** It never broadcast a due zero-fee close, so the forward would expire.

**Cause.** Only the scan or a search of all blocks since the deposit found an old output.

**Fix.** Until its wallet is known, a watchtower or a recovery asks each voter for the reserve's 1,000 largest outputs every 5 s (`GetReserveOutputs`).
It verifies them with `gettxout` at its own tip, so a liar can add nothing, and one honest voter suffices. At first voters did not track the wallet, so the node's close still waited for its scan.
They now name the outputs of every account, and every process asks.

**Tests.** `watchtower_without_an_index_claims_a_forward_while_the_wallet_scan_fails`. `operator/recovery_imports_reserve_outputs` and `onchain/wallet_scan_delays_node_close`.

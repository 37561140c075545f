# `BroadcastFunding` refused a funding that confirmed during the call

A model-run test of the gateway found it. The call returned FAILED_PRECONDITION, "Transaction not in mempool", for a funded channel.

**Cause.** The call reads the mempool twice, and every ledger error but a lost connection counted as final.

**Fix.** In the node and the gateway, only the rejection of a transaction is final. Once the mempool has the funding, any failure of its fee bump is UNAVAILABLE.

**Cost.** None.

**Test.** `regressions/cases/gateway/confirming_funding_is_refused.py`.

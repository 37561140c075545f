# One failed estimate raised pending fees to 20 sat/vB

**Found by** a model-run reading of fundings, and then reproduced.

**Symptom.** After one failed `estimatesmartfee`, a pending funding got a child, and a pending withdrawal a replacement, at 20 sat/vB.

**Cause.** Bumps took the fallback feerate for an estimate.

**Fix.** They use the feerate below which a transaction is known to pay too little: the estimate, or else the mempool's minimum. So does the replacement of a mutual close, which has no test.

**Cost.** While bitcoind has no estimate, such a transaction rises only with the mempool's minimum.

**Test.** The case `onchain/failed_estimate_raises_fees`.

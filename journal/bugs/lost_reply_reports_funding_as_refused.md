# A relayed funding was reported as refused

**Found by** a model-run search for the mistake of [a refused withdrawal](refused_withdrawal_stays_pending.md).

**Symptom.** `BroadcastFunding` returned FAILED_PRECONDITION, although bitcoind had relayed the funding.

**Cause.** The reply to `submitpackage` was lost, and the rejection of the fallback call, or of the child, replaced that error.

**Fix.** Fundings and withdrawals keep the error of a call without a response, so the status is UNAVAILABLE. Claims still get the rejection, which their fee logic needs while `submitpackage` hangs.

**Test.** The case `gateway/lost_reply_reports_funding_as_refused`.

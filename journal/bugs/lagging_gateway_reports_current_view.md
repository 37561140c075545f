# `GetChannel` denied a stale view

**Found by** a model-run test of recent fixes.

**Symptom.** With a bitcoind behind the voters, it returned neither the peer's close nor `is_ledger_stale`.

**Cause.** Any view that knew the funding output counted as current.

**Fix.** The view also needs the height that K voters report. Below it, `BroadcastFunding` is `UNAVAILABLE` for a confirmed funding too.

**Test.** The case `gateway/lagging_gateway_reports_current_view`.

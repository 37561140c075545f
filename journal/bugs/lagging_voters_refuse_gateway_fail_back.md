# Lagging voters make the gateway refuse a valid fail-back for good

**Found by** the generated workloads, in 1 of 600 seeds.

**Symptom.** After `HtlcFailed`, `UnrouteHtlc` gets `FAILED_PRECONDITION`. A caller that drops the update leaves the incoming HTLC to expire, which closes its channel.

**Cause.** The gateway waited 5 s for the voters' ledger views, and then treated them as current whether or not they had caught up.

**Fix.** If no update quorum has the gateway's height, the status is `UNAVAILABLE`.

**Tests.** The workloads' router requires that status. The client's write-off test checks the result of `wait_for_voter_views`.

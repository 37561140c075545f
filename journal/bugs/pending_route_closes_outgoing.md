# A route that one voter had closed an idle outgoing channel, if the incoming channel had closed

**Found by** a model-run test of the leads on pending routes.

**Symptom.** The node and the voters crashed while only one voter had the step that routes a forward, and the node lost its step log. The sender force closed.
That voter returned after the route's expiry, and a watchtower closed the outgoing channel, which never had an HTLC.

**Cause.** The node and the gateway made their first step without effect only on open channels, so nothing superseded the pending step.

**Fix.** `Client::spawn_ownership_step` also makes that step on a closed channel with an unrouted incoming HTLC. The node calls it once the funding output is spent.

**Cost.** One background step for each such channel after a start; none on an update's path.

**Open.** No step can follow our own force close. If a watchtower makes it before the node returns, only the node's cancellation of the ticket prevents the second close,
and that needs a read of the voter before a watchtower's. Ignoring pending routes of closed channels was rejected, by reading: a hostile node may hold the step's certificate, and have the forward signed.

**Wrong guess.** The first port of the case passed without the fix. It now stops the node before the voter returns, because the node raced the watchtower to cancel the ticket.

**Tests.** `node/pending_route_closes_outgoing`, `gateway/pending_route_closes_outgoing`, and `node/pending_route_outlives_force_close`, an expected failure.

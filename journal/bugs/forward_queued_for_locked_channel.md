# A forward into a locked channel without a balance never failed back

**Found by** a model-run review, and reproduced by a model-run test.

**How it showed.** A peer withheld a revocation, so that a forward stayed queued, and sent an invalid signature. Nobody closed that channel, and the incoming HTLC stayed until its expiry.

**Cause.** Voters that are locked on the invalid step cancel no ticket, so only a close releases the route. But a route above our balance is no part of a close's stake, and that close was not worth its fee.

**Fix.** The node routes no forward above its balance in the outgoing channel. If the balance falls below a queued forward, it checks the peer's signatures before it proposes.
For any other route, a watchtower pays for the close by the route's expiry, or the node writes it off.

**A wrong guess.** By reading, the watchtower's deadline for routes seemed to cover this.

**Test.** `node/forward_queued_for_locked_channel` in `regressions/cases`. No test has the falling balance.

# Forwards that outlive their checks

A sign check is true at one instant. Four reproduced losses used that, or a read that was not atomic.

## A forward that is certified late

A device's statement on an offered HTLC never expires. A hostile node collected three from steps that it then
superseded, let the incoming HTLC time out, and certified the forward: 1,000,266 sat, with no faulty voter.

| Option | Verdict |
|---|---|
| Bind a statement to its step | One honest device and two colluders keep a step pending, and the watchtower need not reach that device. It also adds a field to each state with an offer. |
| Voters check the expiry before they vote | It turns false, so it splits an honest vote. |
| **The watchtower treats a route with an unused ticket as an offered HTLC** | Chosen. A route is certified before any device signs its forward, so every close quorum reports it, certified or pending. |

The price is that an honest node must cancel each ticket that it does not use. The hard case is a route that a
lost process left pending at one voter: the takeover can miss it, and a watchtower's poll can find it. Raising the
ticket floor of every channel at each start would take 100,000 steps. The node instead reads, from all voters, only
the channels that have an unrouted HTLC and that are closing or have made no step since its start.

## Stored statements, suspensions and approvals

They did bypass both. A payment under the daily limit has no route, and `RemovePayment` drops the routes of an
approved one, so watching routes does not cover them: a node could collect a day's limit each day and spend it all
during a suspension. Devices now sign a payment only once its step is certified. It is then an ordinary HTLC in
flight, which the watchtower ends at its expiry. That costs a payment one more round, and a forward none. A forward
that a device signed before a suspension can still complete until its route expires; its incoming HTLC pays for it.

## Two reads of one slot

`check_release` read the certified state and then the pending steps. A `Commit` between them hid a fulfillment: 6 of
800 trials against a daemon. Reading in the other order also works, but the next rule would have to know that. Pending
steps are now reachable only through `SlotSnapshot`, which one critical section fills.

## An old ledger view

The first fix for a second route after `ForgetPreimage` asked the ledger whether the incoming channel was open. A
lag of 4 blocks defeated it. The fix that replaces it needs no ledger: without a listed release, the step must fail the
HTLC or bar its routes. `UnrouteHtlc` itself could have set the bar, but stored steps of format 3 would then not replay.

A lag of 45 blocks needs no earlier forward, and only a clock reveals it. A header can be two hours ahead, so the limit of
three hours admits a lag of five: 30 blocks on average, against the 44 of the margin and the gap. At one block in
ten minutes, three hours without any have a probability of 1.5e-8. The age is a failed sign check, not a stale view:
a stale view would also stop fail-backs and closes.

## Older settings

| Option | Verdict |
|---|---|
| Voters refuse an old version | An amendment would split honest votes. |
| Devices refuse every old version | Replacing the node's key is an amendment, and the new node must have commitments of the old version signed again. |
| **Devices refuse an old version if a limit of a vote rule has been tightened since** | Chosen. A step under the new version hides the old one, so the terms of a new channel and the routed dust are also checked again. |
| Check the terms of every channel at each forward | It would also stop a channel that a colluding peer funds under the old terms, but an amendment would then disable every honest channel from before it. |

## Small forwards

A timeout that is not worth its fee is never broadcast, so the route stayed and the upstream peer closed too.
A failure needs no signature that a colluding peer would ask for, so the daily limit cannot be a sign check. Voters
check the charge before they vote, and answer "not yet" once it has lost its validity; charging again restores that.
The rule asks for an expired forward, not for a confirmed close: no fee is paid for a close that rescues nothing, so it may
never confirm. 10,000 sat is about the largest HTLC that is abandoned at 20 sat/vB.

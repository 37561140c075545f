# A replaced gateway's uncertified step stayed alive

## How it showed

A model-run test of the gateway failed over while one paused voter had an offer. `GetChannel` showed no HTLC, and a watchtower closed the channel at
the offer's expiry. In `refused_offer_takes_effect`, the standby refused the repeated offer, and the first gateway certified it after a switch back.

## Cause

Only a certified sibling ends an uncertified step. The node made one on each channel after a start, in its own crate, so the gateway had none.

## Fix

The client records whether it has certified a step of its own on a slot, and `plan_ownership_step` serves the node and the gateway. The gateway calls
`take_ownership` whenever it locks a slot, and in the background for open channels. That step keeps the note only if it is current, because it would
make an old one current. A slot without a channel, such as that of payments, gets an empty `AttachChecks`, which needs no new rule. A force-closing
channel gets no step, because a ballot can block it.

The other rows of the node's failures were compared with the gateway. Two more were missing (`failed_log_write_hangs_gateway`,
`start_without_quorum_hangs`). Those about peers' messages and unfunded channels are the caller's, and `docs/gateway.md` now lists them.

## Cost

One step for each open channel after each start. A slot's first call waits for it, which takes two rounds if the background has not reached that slot.

## Tests

Both reports' cases in `regressions/`, `restarted_gateway_takes_ownership_once_without_a_call` and
`restarted_gateway_takes_ownership_of_the_payment_slot`.

# Paying a hash once, and being paid once

## Problem

`pay` without an approval paid the same hash again on each run, and an invoice accepted any number of
payments. The node kept no record of either. The tests paid each hash once, or used an approval, whose
entry on slot 0 refuses a second run.

## Options for `pay`

| Option | Why not |
|---|---|
| Look for the hash in the channels' states | A settled HTLC leaves no trace there. |
| Use only the charges in the allowance book | They lapse after a day, and do not say whether the HTLC failed, so a failed payment could not be retried. |
| Return the first receipt again | A script that reuses a hash by mistake would take it for a new payment. |
| **A log of parts on the node, with the charges as a fallback** | Chosen. |

A part is logged before a channel gets it, and its outcome before its ticket is dropped. After a restart
the channel reports each part that has no outcome, as it does for an approved one.

Two cases have no answer: a crash between an HTLC's last step and the log's write, and a charge that this
node's log lacks, after a failover or a lost disk. Both are refused, and an approval overrides that. Treating
them as failed would pay twice. A hash that another disk paid more than a day ago is not recognized.

## Invoices

A flag "paid" is not enough: after a restart, the HTLCs that paid must still get the preimage, and no others.
So the node logs those HTLCs, in one write, before it releases the preimage. That adds one sync to a received
payment and none to a forward.

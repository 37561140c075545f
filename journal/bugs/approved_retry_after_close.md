# `pay` ignored or refused a new approval of the same hash

## How it showed

Model-run tests of the node and of the operator's tools retried a payment that had timed out on a closed channel. With a new approval, `pay` called the
unpaid hash "paid or in flight". After an ordinary failure, it ignored a new approval with a higher fee limit.

## Cause

Slot 0 has one entry for each hash, and a part that ends on the ledger stays in it. The node refused any entry with parts, and reused any without,
whichever approval it came from.

## Fix

`ReplacePayment` replaces the entry with an approval that expires later, or at the same time with a higher limit. That order is strict, so no approval is
used twice. The node submits it only if its history has every recorded part as failed. The errors now say when a new approval is needed.

`RemovePayment` with `AddPayment` was rejected: it raises the expiry floor, which voids other unused approvals. So was a replacing `AddPayment`,
with which a gateway's caller could drop live parts by mistake.

## Cost

A new operation. A recorded part whose outcome is not on the node's disk still blocks its hash, until its entry is removed.

## Tests

The cases `approved_retry_after_close`, `payment_retry_after_close_is_refused` and `new_payment_approval_is_ignored`;
`replaced_payment_approval_stays_used_and_voids_no_other`, and `new_approval_does_not_replace_one_whose_part_has_an_unknown_outcome`.

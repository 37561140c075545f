# Missing evidence returned UNAVAILABLE without end

## How it showed

A model-run test of the gateway passed the evidence of `resolved` to `forget_preimage`, for an HTLC whose output was not worth its fee. A caller that
repeats `UNAVAILABLE` then stalls the healthy outgoing channel. An offer without its route or part, and a premature `unroute_htlc` or `remove_part`,
did the same.

## Cause

The rules that span slots answer "not yet", because a voter may lag. The gateway passed that on even when nothing was left to read.

## Fix

The gateway finishes the other slot's pending steps, or waits for that channel's history on the ledger, and repeats its dry run. The same gap then
gives `FAILED_PRECONDITION`. `RequestAllowance` and `SignFunding` on a slot without a channel return `INVALID_ARGUMENT`.

## Cost

One more dry run for a call that unroutes or forgets a preimage. The preimage of an unclaimed output stays in the state, as it must while a claim is
possible.

## Tests

The report's case in `regressions/`, and `offer_without_its_route_or_payment_gets_a_final_refusal`.

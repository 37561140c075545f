# A force close sent the peer no `error` if it could not replace a mutual close

**Found by** a model-run test of the fix for [an abandoned channel](sweep_calls_funds_not_worth_their_fee.md).

**Symptom.** With a low `max_bump_feerate_per_kw`, `channel close --force` exited with 3, and the connected peer never got an `error`.

**Cause.** That fix made the resolver return `AwaitingBlock` in every process, but the node sends the `error` only after a broadcast or `NotWorthFee`.

**Fix.** Only a recovery gets `AwaitingBlock` there.

**Test.** The case `operator/force_close_sends_no_error`.

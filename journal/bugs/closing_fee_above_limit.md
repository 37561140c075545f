# A mutual close at the fee limit disconnected the peer

A model-run test of the node found it. With a balance of 25,100 sat and a fee of 25,000 sat, every connection ended with "the signer is temporarily unavailable".

**Cause.** The node capped only the fee. The devices also count our omitted dust output against `max_closing_fee_sat`.

**Fix.** If our balance exceeds the limit, the fee leaves our output at its dust limit or above. The gateway's caller selects its own fee, and gets the refusal.

**Cost.** Such a close pays up to 329 sat less.

**Test.** `regressions/cases/node/closing_fee_above_limit.py`.

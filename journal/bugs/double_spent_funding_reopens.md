# A channel with a double-spent funding was `opening` again after a restart

A model-run test of the fix of `evicted_funding_inputs_reused.md` found it. The plan's other input was reserved again, so `channel open` failed.

**Cause.** The abandonment was derived from the ledger index, which forgets a wallet spend after 288 blocks or a rebuild.

**Fix.** The channel's annotation stores it before the channel is reported as closed. An input's absence from the wallet is no proof: a reorganized deposit is absent too.

**Cost.** The annotation has version 2. Version 1 is still read.

**Test.** `regressions/cases/onchain/double_spent_funding_reopens.py`.

**Open, by reading.** A node that is stopped from before the conflict's `confirmation_depth` until the index forgets it waits for the timeout of 2,016 blocks.

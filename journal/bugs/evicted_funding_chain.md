# Two chained fundings never returned after an eviction

A model-run test of on-chain resolution found it. A second funding spent the first one's unconfirmed change, and a fee spike evicted both until it ended.

**Cause.** Only a child can pay for an evicted funding. Its one possible input was the change that the second funding spends, and a package has only two generations.

**Fix.** A funding spends only confirmed outputs. An extra output for the child was rejected by reasoning: it changes what the devices sign, and costs a fee in every funding.

**Cost.** Each `channel open` needs its own confirmed outputs, so a wallet with one output opens one channel a block.

**Test.** `regressions/cases/onchain/evicted_funding_chain.py`. `concurrent_funding_transactions_never_share_an_input` relied on chains, and now opens two batches of four.

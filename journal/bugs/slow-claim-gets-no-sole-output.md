# A slow claim did not get the reserve's only output

**Found by** model-run reviews. A claim below the 4-block estimate may occupy only half of the reserve.

| Symptom | Fix | Test |
|---|---|---|
| A force close with a distant HTLC waited until that was about to expire. | It pays the 4-block estimate, like a close without a deadline. | `regressions/cases/onchain/distant_deadline_delays_close.py` |
| With an estimate of 200 sat/vB, while blocks took 15, a close with a cap of 500,000 sat was never broadcast. Its forward was lost. | It pays at most 117,000 sat, which another claim can replace. | `close_below_an_overstated_estimate_gets_the_only_output_at_a_replaceable_fee` |

The first attempt recognized a limited claim by its fee of exactly 117,000 sat. The close confirmed, but its HTLC transaction had a smaller share and still got no output.
The second remembered the unlimited claims in each process, which [lost a forward](restart_limits_close_fee.md).

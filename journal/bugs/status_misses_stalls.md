# `status` and `channel list` missed four things

**Found by** model-run readings and load tests, and then reproduced.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| No problem was shown while the voters confirmed no allowance. | Only the log had it. | The problem `stalled_allowance_table`, after repeated refusals or 10 s. | `operator/status_misses_stalled_table` |
| A gateway's refusals were missing. | It has no control socket, and counted none from its own sign checks. | It counts them, and reports them to the voters each second while it has any. `status` shows what K voters repeat. | `gateway/status_misses_gateway_refusals` |
| A voter that dials out had no lag and no copy progress. | `status` cannot reach it. | The node asks it. | `operator/status_omits_dialing_voter` |
| After a start, a closed channel was listed as `ready` or `closing`. | The ledger search had not ended. | In the first 10 s, a listing waits for the resolver. | `node/closed_channel_is_listed_as_open` |

**Wrong guess.** Failing wallet scans on three voters did not stall the table. Scans that lack the reserve did.

**Cost.** While bitcoind is down, `channel list` waits up to 10 s after a start. A search that takes longer still shows `closing` meanwhile. A gateway does not relay the figures of voters that dial out.

# The states of idle channels stay on disk

## The problem

A device took 10 KB a channel, 1,057 MiB with 100,000, and loaded them on one thread. The targets were 0.65 and 0.4 times that.

| Option | Outcome |
|---|---|
| Keep idle states encoded | Rejected. A state has 6.1 KB encoded, and the votes and indexes over 1 KB, which misses the target. |
| Decode nothing at the start | Rejected. The indexes of funding keys and budgets need each state, and so does the check for damage. |
| **Evict above 16,384 states, and load on all cores** | Kept. A voter already read resolved channels from its disk, so the paths existed. |

With 30,000 channels a device's peak fell from 382 to 274 MiB, in one run each. After a clean stop it started in 0.7 and 0.9 s, with 1.2 to 1.5 s of CPU time, at a load average of 170.
An earlier measurement of the old code, on another machine, had 1.8 to 2.4 s. Eviction costs 8 us an arrival; the reads were not measured alone.

The audit of a stopped voter now reads each state once instead of three times, and in parallel; that was not timed. A wiped device spends about a quarter of its time verifying certificates, and was not changed.

## What keeps it correct

- A state is evicted only after its header was read back from the value log. Reading it again then waits for no commit and no retirement.
- A request holds its slot's state, and a held state stays.
- A slot with a pending step, a close, a budget or the preimage of a live HTLC stays too. Reports, seals and the memory budget judge those by the state, without a request on that slot.
- The overview uses a summary of each channel, and the search for resolved channels only its funding outpoint. Otherwise each scrape of the metrics would decode every state.

The simulation evicts every idle state after each checkpoint. A build that evicted at once, with segments of 64 KiB, ran 287 system tests and found one fault: a report with votes also restored resolved states.

# 4,000 arrivals a second on separate machines

## The question

One machine with 32 vCPUs is full at about 2,000 to 2,500 arrivals/s, because all processes together take over 10 ms an arrival. So it cannot show the target, which gives each process a machine.

**With 100,000 channels and 8 vCPUs each, which rate holds a p99 of 250 ms, with and without the feature `avx512`, also while a device is down? Which process limits it?**

The guess from one machine: the node, whose 2.0 ms an arrival allow about 3,500/s on the seven cores that the network leaves it.

The smallest cluster that answers it has 8 vCPUs for each device, for the node and for two hosts of peers, and 4 for each witness and for both watchtowers together: 76 in all.

## The answer

**No rate from 1,000/s up held 250 ms, and the goodput ended near 2,000/s with or without the feature.** That is below the 2,500/s of `9cf88fc`. Each column is one run of `763a132b` that passed its history check; `docs/performance.md` has the latencies.
The hosts were contended, so the runs do not separate the product's share of that loss from theirs, and they do not compare the two builds.

| At 4,000/s offered | With `avx512` | Default build, `timing` log, the node's machine replaced |
|---|---|---|
| goodput | 1,593/s over all stages and pauses | 2,208/s |
| the node's machine, of 8 vCPUs: user; kernel; stolen; idle | 3.0; 1.6; 1.8; 1.4 | 3.3; 1.9; 0.8; 1.8 |
| a device's | 1.2 to 2.3; 0.6; 0.7 to 3.7; 2.2 to 4.7 | 2.9 to 4.1; 0.6; 0 to 2.3; 1.9 to 3.7 |
| the node sends, MB/s | 76 | 79 |
| peak memory of a device; a witness; a watchtower; the node, MiB | 537 to 571, and 734 after a restart; 440; 1,200; 3,909 | |
| set-up, of which opening the channels, s | 456; 321 | 409; 316 |

A killed device voted 6 s after its start, against 15 s at `9cf88fc`.

## Where a step's time goes

From the second run. The limit of a step is the round trip of 20 ms, a sync of 1 ms and 1 ms of signing; that of an arrival is two or three steps.

| ms | 1,000/s | 4,000/s offered |
|---|---|---|
| a step: p50, p90, p99 | 67, 108, 148 | 130, 199, 288 |
| its median over the limit of 22 | 3.0 | 5.9 |
| its mean: check; signature and log before the round; votes | 0.2; 5.7; 66.1 | 0.3; 23.5; 115.0 |
| each voter's median round trip: half of them; all but the last; the last | 40; 45; 51 | 47; 67; 90 |
| the mean on a device without stolen time: queue; computing; sync | 1.7; 0.7; 2.6 | 6.6; 0.7; 4.7 |
| the same on the device with the most | 8.5; 1.5; 12.5 | 40.9; 1.7; 19.4 |
| the mean round trip less the voter's own time, for the first of those | 27.3 | 27.8 |
| quorums completed by the three voters with the most stolen time | 72% | 81% |

**Why the last were last:** slower machines, which the client then waits for. Device 0, device 2 and witness 1 lost 1.2 to 2.3 vCPUs to other guests, and completed most quorums.
A step goes to only three or four devices, so it needs nearly every voter that it was sent to, although two fast devices had idle CPUs.

## What stands in the way

1. **The choice of voters.** Witness 1 got every step and completed 41% of the quorums, at a mean of 80 ms, while devices 1 and 3 answered in 40. Asking a further device instead of waiting for a slow witness is untried.
2. **The node.** Its machine was busy or stolen for 6 of 8 vCPUs at about half of the target. Its [profile is flat](node-bottlenecks.md), and it sends over 30 KB for an arrival.
3. **Batched signatures.** Above 1,500 steps/s a step still waits for the log's writer before its round: 23.5 ms here.
4. **The watchtowers' machine sent 30 to 65 MB/s,** nearly as much as the node's. The cause is not known.
5. **Opening 100,000 channels took 320 s,** against under 190 s for the whole set-up at `9cf88fc`. The cause is not known.

**The wrong guess** was 3,500/s from the node's CPU alone. It omitted the kernel's work for the network, and the stolen time.
The first run's refusals also continued for 26 s after its last burst of 12,000/s. `sample_usage.py` found no process in either run, because it recognizes them by the name `lnquorum`, so the figures are those of whole machines.

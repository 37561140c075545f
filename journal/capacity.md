# Capacity on separate machines, with merged steps

**The target of 4,000 arrivals/s with p99 <= 250 ms during a power loss is missed. Of the rates tried, only 400/s
holds it, against 1,200/s in `promise-check.md` on other machines.**

Nine 8-core virtual machines (seven voters, the node, and the peers with the ledger), 20 ms round trips, and the
channels and skew of `capacity.toml`. The build is `67f0c86` with the segmented store, and still has the backlog rule of
`standby-devices.md`. Two runs, each checked by the bench without a finding. In each stage of 60 s one device lost power.

| Offered a second | Completed | Refused | p50, p99 in ms | Cores: node | Devices | Witnesses |
|---|---|---|---|---|---|---|
| 400 | 401 | 0 | 84, 192 | 3.0 | 1.2 to 2.0 | 0.7, 1.1 |
| 650 | 645 | 0 | 128, 297 | 3.6 | 1.4 to 2.1 | 0.8, 1.1 |
| 1,000 | 1,000 | 0 | 252, 523 | 4.7 | 1.9 to 3.1 | 0.9, 1.2 |
| 1,300 | 1,218 | 1,476 | 364, 930 | 5.2 | 2.0 to 3.5 | 1.1, 1.4 |
| 1,600 | 1,019 | 11,563 | 414, 1,243 | 5.2 | 2.7 to 3.3 | 1.0, 1.3 |
| 1,900 | 938 | 19,037 | 418, 1,227 | 5.3 | 2.6 to 2.8 | 1.0, 1.3 |
| 2,500 for 30 s, no fault | 1,007 | 11,573 | 514, 9,531 | 5.2 | 2.3 to 2.6 | 1.0, 1.2 |
| 4,000 for 15 s, no fault | 1,382, late | 6,635 | 10,727, 25,181 | 5.2 | 2.3 to 2.6 | 1.0, 1.3 |

Refusals went on for 28 s after the last stage. A device loaded its disk in 6 to 13 s, and voted 7 to 14 s after that.

The node's CPU is the limit, at 4.3 ms an arrival. Its profile at 2,500/s: `k256` 31%, libsecp256k1 16%, the kernel 15%,
allocation and copies 11%, SQLite under 1%. Its host was 19% idle.

The cause of the fall from 1,200/s is not established. The node's host was slow: 1.4 times slower at OpenSSL's P-256 than the
node of a second cluster. On that cluster, with 10,000 channels at 1,000/s, `edae347` and this build were equal: 4.0 and
4.1 cores on the node, and a p99 of 184 and 156 ms. So neither the store nor the removal of share points shows there.
No older build was run with 100,000 channels on these hosts.

## Not built: checking the peer's signatures only after a refusal

It would save about a fifth of the node. But witnesses vote without that check, and devices lock before it. One bad
signature would leave a locked step that can never be certified, and with a merged step the close would need a ballot. Any
peer could then reach a state that today takes a hostile node, with forwards of other channels in that step. There was no
time to show in the simulation that they are all failed back or settled.

## With the thin node

**The target is still missed.** Twelve virtual machines had 100,000 channels, 20 ms round trips and two watchtowers. The node and the voters had 8 cores.
The fee reserve was 300,000,000 sat. The hosts were shared and took up to 3.7 cores from a machine. The worst machines were replaced between runs.

| Build | Result |
|---|---|
| `6ec4a62`, stages of 20 s | The p99 was 135 to 149 ms at 1,000/s, and 201 to 227 ms at 2,000/s. At 3,000/s it was 508 ms or more, with refusals. The limit was about 3,100/s, at 1.45 ms of CPU on the node and 2.0 ms on a device. The checks passed. |
| `0d4bb23`, while the host took 2 cores from the node | The p99 was 426 to 537 ms at 2,000/s, and the limit about 2,600/s. |
| a third run | Its latencies were lost: an unsynced copy of a device's files did not survive the power loss, and the final check needs all voters. |
| `e769ffe`, unchecked | It kept up with 2,000/s for 60 s, and with 1,500/s through a device's power loss. That device voted 21 s after its restart. At 6,000/s for 120 s it committed 2,500 to 3,700 changes a second, refusals included. The backlog took about 4 minutes, against a target of 2 s. A device used 1,128 MiB. |

The last run has no latencies either. The benchmark's final check had not ended 17 minutes after the load, while `status` showed a healthy
cluster with all channels open. The cause is not established. `settle_channels` repeats without a limit while any HTLC changes, and the
benchmark writes `arrivals.csv` only after that.

## The limit is CPU

**On one machine.** The p99 of 15 s at 2,500/s was blamed on warming, the allowance table or a checkpoint. But with 20,000 channels the processes
took 12.9 ms an arrival together: devices 7.9, node 1.7, peers 1.2, watchtowers 1.1 and witnesses 1.0. That is 32.2 of 32 cores, and
the tail is the admission backlog. With paced watchtowers, one more run on the same loaded machine took 11.0 ms and had a p99 of 3.6 s, against 7.4.
Every process was faster in it, so that change's own gain is not shown. A watchtower still takes 0.9 cores at 100,000 channels and 2,700/s.

**On separate machines.** A device takes 1.9 to 2.1 ms an arrival, so 4,000/s need all of its eight cores. Curve arithmetic is 64% of its profile.
The node's profile is flat, apart from 8% for the verification of our signatures. Two scans at each block took 3.7% at a low rate; one now reads only closing channels.

| Build | Result |
|---|---|
| `71608c2`; the host took 1.5 to 4.9 of the node's cores | The p99 was 214 ms at 2,000/s, and the limit 2,700/s. Set-up took 187 s. |
| `9a4cd0f` with a larger background window; 20 ms to the peers and one device | The p99 was 182 to 241 ms at 2,000/s, and the limit 2,300 to 2,800/s. Set-up took 174 s. |
| `9a4cd0f` with `cad8c26` | The p99 was 304 ms at 2,500/s for 60 s. Set-up took 165 s. |

**The check that did not end** was not reproduced: all three runs had an overload, and passed. The code allowed it without a fault of the product, which a test
shows in part. Refused forwards leave others waiting for liquidity forever. Each round of the probe then waited 60 s for them, reached 64 of 4,000 peers
and renewed its deadline, which takes over an hour. `settle_channels` was the wrong guess.

**Signers by their queues.** At saturation the devices were 27% idle, probably because a latency estimate lags by a whole queue. From 128 unanswered requests a signer,
the client now takes the responsive devices with the fewest. With 20,000 channels and 4,000/s offered, one run each had a goodput of 2,760 with it and 2,420 without.
The first set-up took 77 s against 38, for an unknown reason; with 100,000 channels it took the usual 174 s, and the cluster kept up with 3,000/s between its refusals.

**Pacing the watchtower was reverted** (`47eb59a`, at most one read in 5 s at 100,000 channels). In that last run no pass was current three times, and 6,556 forwards
were refused. Whether pacing caused that is not established: blocks came every 1.3 s, against 1.6 s and 3.3 s in the runs without such refusals. A pass still visits every channel.

## Settings of the client that gain nothing

One run at `419a734` with a scratch build that changed one setting every 15 s, with 100,000 channels on the same hosts. From the sixth stage on, one device's host often lost two cores to other guests.

| Setting | At 2,500/s: p50, p99 in ms | Cores: node, device 0 | At 5,500/s offered: steps/s |
|---|---|---|---|
| the defaults, three times each | 339, 675; 183, 311; 182, 325 | 4.1 to 4.3; 4.8 to 5.1 | 4,700 to 5,300 |
| log commits 5 ms apart, not 2 | 221, 433 | 4.2; 5.3 | |
| 10 ms apart | 224, 394 | 4.1; 4.9 | |
| 5 or 8 ms apart, and frames 4 ms apart: 1,200 frames/s, not 4,300 | 201, 405 | 4.2; 5.3 | 5,050 to 5,130 |
| 100 or 200 ms more until a second session or a standby vote | 207, 374 | 4.1; 5.0 | 4,830 to 4,860 |
| signers by their queues from 24 requests, not 128 | 238, 466 | 4.3; 5.3 | 4,980 to 5,200 |
| a window with 250 ms of queue, not 100 | | | 4,720 to 5,160 |
| the window, commits, frames and timeouts together | | | 5,080 to 5,460 |

None is outside the spread of the defaults, so none was kept. **No serial task of the node was found.** No thread took more than half a core. The log writer is busy 80% of the time, but only because
it commits as often as it can: at 10 ms it is busy 44%, with the same result. At saturation the node has 4.3 cores, its host's network 1.1 more, and 1.7 are idle. The devices have 5.3 to 6.1, and 1.5 to 2.1 idle.
Witnesses answer in about 30 ms and devices in 50 to 120, so steps queue at the devices. That is why eight cores on the node gain nothing over four. Why a saturated device leaves a fifth idle was not established.

**The floor.** An arrival is two steps, each with one sync of the node, one round trip and one sync of each voter: 48 ms with these links and disks, against a median of 77 at 1,000/s. The five devices take about 10 ms
an arrival together, so 4,000/s need all of their 40 cores. Even at the estimated 1.0 ms a device, they would be half loaded. The node's profile at 2,500/s: kernel 24%, curve arithmetic about 25%, allocation and copies 11%, and no
function of the client above 0.8%. Its required curve work is one batch verification for each commitment, one point for each revealed secret, and the voters' signatures.

On `peak.toml`, a node with 3 worker threads instead of 32 was tried once. The machine was overloaded by other work, so the run says nothing.

## At `9cf88fc`

`docs/performance.md` has the run, which passed its check. It was **slower than the two scratch runs before it** on nearly the same machines: at 2,500/s a median of 286 ms, against 150 and 183. Other guests took 0.4 to 1.2 of the node's
cores, against at most 0.4, and the devices were idler. That suggests the host, but the build also has a witness send the watchtowers' states and changes to the transport. No run separated those. Neither scratch run finished its check.

In the set-up, which mines up to 20 blocks a second, no watchtower is current for a while, and four to eight untimed forwards were refused.

After its power loss a device showed 1,400 MB/s in `write_bytes`, against 57 before. Its disk took 45 MB/s and another device's 52, so the counter overstates after a restart, probably by whole large folios.

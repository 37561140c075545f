# The promise check on separate machines

A model that wrote none of the product listed the promises, deployed the cluster by the docs, injected
faults under load, and checked its own record against each promise. It is not a human audit.
The latest is the [check of 54f9234](#the-check-of-54f9234). The two sections before it are of earlier commits of 0.4.0, and the others of earlier releases.

## The promises

| | Promise | Checked by |
|---|---|---|
| P1 | No state has both a signature and a secret. | Each secret on the wire matches its point, in order. No commitment that the node put on the ledger has its secret on the wire. `audit` on each device. |
| P2 | Fewer than K devices cannot block a force close. | Each requested close is on the ledger, also those requested during a fault. Collusion was not tried here. |
| P3 | A done update is on K devices, and survives any crash. | K devices record each revocation on the wire, also straight after a power loss of everything, before the node restarts. No `channel_reestablish` goes backward. At the end all 7 voters have the balance, HTLC count and commitment numbers that the wire implies. |
| P4 | Below quorum, updates are refused and no channel fails. | The node sends no signature or secret then. No `error` and no spend on a channel that nobody asked to close. |
| P5 | The peer's secrets are checked and stored before the acknowledgement. | Each acknowledged secret is on K devices at every reading, and no device has a wrong one. A history may be missing only once its close has 100 confirmations. |
| P6 | Funds are safe. | Each paid outgoing HTLC has a claimed incoming one. Each output of 10,000 sat or more of a breach reaches the wallet. A hostile node was not tried here. |
| P7 | Any K devices recover all funds. | The runbook, below. |
| P8 | Updates continue while any K-1 voters fail. | No refusal and no pause over 1 s while a quorum is reachable. Liars were not tried here. |
| docs | Service resumes by itself; an empty disk catches up before it votes; a full disk stops the voter with a message; a rolling restart refuses nothing; the data of 0.1.0 still opens. | The table below, and the runbook. |

## Method

A cluster is ten separate virtual machines (AMD EPYC, round trips of about 3 ms through software tunnels):
seven voters with 4 cores each, the node with 8, the watchtower with 2, and one with 8 for the ledger,
the peers and the recorder. A power loss kills the programs and drops their unsynced writes.

The load is `lnquorum bench` on the deployed cluster: 2,000 channels, 400 arrivals/s for 440 s, 5% of
forwards failed, and every 10 s either two force closes or two breaches. For 85 s the rate is 1,300/s, which
is above the threshold for standby devices. A relay between the peers and the node recorded every message.
A Python script that shares no code with the product replays that record, and compares it with three
dumps of each voter's records and with the ledger's blocks. It detects each of six alterations of the
records: lost revocations, a lost secret, an `error`, a paid forward failed back, a revoked commitment
on the ledger, and missing penalties.

Two clusters get the same faults. The *fresh* one is set up on the commit under test. The *upgraded* one is set
up and loaded on 0.1.0 (`dedc7c1`), stopped under load after 12 s, and started on the new build 4 s later.
It keeps `fee_reserve_sat = 0`.

## Results

Commit `5ec3acf`, default release profile: two runs on a fresh cluster and one on an upgraded one. Each had
1.1 million messages, over 192,000 revocations by the node, 36 force closes and 36 breaches. **No done
update was lost, no channel failed, the script found nothing, and each device's audit passed.** A first
upgraded run [failed](#failures-found), because of its simulated ledger.

The cells are: fresh, fresh, upgraded. Each row includes the recovery. The last column is the same
fault on the code of 0.1.0 (`959e79a`, and `cb44c1e` in parentheses), built without LTO and on other machines.

| Fault | Refused arrivals | p99 latency, ms | Service resumed after the repair, s | 0.1.0 |
|---|---|---|---|---|
| the upgrade | 465 | the outage | 0.8 | |
| none | 0 | 43, 49, 68 | | 123 (134) ms |
| power loss of one device, 12 s | 0 | 48, 64, 84 | | 108 (118) ms |
| power loss of two devices, 17 s | 0 | 46, 62, 106 | | 158 (172) ms |
| power loss of all voters, 8 s | 818, 835, 835 | the outage | 1.2, 1.3, 1.4 | 1.5 (1.7) s |
| power loss of the voters, the node and the watchtower, 10 s | 932, 966, 973 | the outage | 0.9, 1.2, 1.3 | 1.4 (2.2) s |
| two devices partitioned, 17 s | 0 | 48, 54, 65 | | 119 (118) ms |
| four voters partitioned, 15 s | 1,377, 1,396, 1,278 | the outage | 1.2, 1.2, 0.2 | 0.2 (1.4) s |
| two devices' responses lost, 12 s | 0 | 46, 67, 76 | | 116 (161) ms |
| all voters' responses lost, 12 s | 1,148, 1,161, 1,160 | the outage | 1.5, 1.5, 1.4 | 1.3 (1.7) s |
| a device's disk full, 18 s; it stopped with a message | 0 | 44, 54, 53 | | 133 (137) ms |
| a device's data erased | 0 | 40, 50, 68 | | 148 (186) ms |
| a device's host destroyed, and a new one restored from the backup | not repeated | | | 131 (194) ms |
| at 1,300/s: none | 0 | 78, 91, 95 | | |
| at 1,300/s: power loss of one device | 0 | 97, 107, 95 | | |
| at 1,300/s: and of a second one, 10 s | 0 | 116, 119, 102 | | |
| at 1,300/s: power loss of the voters, the node and the watchtower, 10 s | 3,439, 3,325, 3,283 | the outage | 1.2, 0.8, 0.9 | |

The script also found nothing on 0.1.0, nor on either cluster at `6aeb469`, which predates the background checkpoints.

The bench's own checker also counts no lost update, failed channel or unpunished breach. It still exits
with a failure: it does not know of faults from outside, and reports the 11 s without a node as a stall
under P8.

Not checked: the audit that combines several devices' outputs, because each ran on its own host; torn
disk blocks; clock skew; a power loss during the upgrade of a store; and a peer's invalid signature
followed by a crash. When a partition drops packets silently, the node needs about 6 s to
notice the lost quorum, and arrivals in that time wait instead of being refused.

## Set-up and runbook

These were followed for 0.1.0; on `5ec3acf` only the set-up with listening voters was repeated, and P7
was not. The set-up page worked as written, with encrypted keys and only public files exchanged,
once with all voters listening and once with a device that dials out. Not followed: `cargo install` (the hosts got a
binary with the simulator), the systemd unit and Prometheus (the hosts have neither; `/metrics` was
read directly), and bitcoind (all hosts used one simulated ledger).

Besides the full, erased and destroyed disks, these ran once, on `cb44c1e`, with 20 channels at 40 arrivals/s:

| Entry | Result |
|---|---|
| restart the voters one at a time | the quorum was never lost |
| a dead node | restored from its backup, it rebuilt its channels and forwarded again |
| a compromised node | the voters dropped the old key; the new node forwarded again |
| a stolen device | suspended, closed all channels by agreement, withdrew 4,567,765 sat |
| only K devices are left | devices 0, 2 and 3 recovered 4,572,031 of 4,580,845 sat; the rest paid fees and anchors |

## 100,000 channels

**The target of 4,000 updates/s with p99 <= 250 ms while a device loses power is missed: the cluster
meets that p99 up to 1,200/s. The node's CPU limits it.** Commit `5ec3acf`, default release profile;
separate virtual machines with 8 cores for each voter, the node and the peers; round trips of about
20 ms; Zipf exponent 0.6; about 154,000 pending HTLCs; no recorder. There was one run on each of two clusters,
and the bench's checker passed both. Set-up took 275 and 298 s. Rates count arrivals.

These processors are slower than the reference machine, and uneven. The row `secret * G` of the `costs`
example took 35 to 65 us on the twenty hosts and 53 us on both nodes, against 36 to 37 us.

### Scaling

Each rate was offered for 8 s with no fault, so "sustained" means only that long. Cores were limited
with `taskset`, which leaves the thread counts as for 8 cores. No stage had a refusal.

| Cores: a voter, the node | Highest rate tried with p99 <= 250 ms (p99) | Next rate (p99) | Most completed a second | Cores used there: busiest device, node | Limit |
|---|---|---|---|---|---|
| 1, 8 | 350 (194) | 450 (351) | 532 | 1.0, 2.3 | device CPU |
| 2, 8 | 900 (240) | 1,100 (387) | 1,128, all that was offered | 1.7, 3.6 | device CPU |
| 4, 8 | 1,400 (200) | 1,700 (354) | 1,687, all that was offered | 2.6, 4.9 | node CPU |
| 8, 8 | 1,700 (250) | 2,000 (842) | 1,762 | 3.0, 5.0 | node CPU |
| 8, 8, second cluster | 1,200 (187) | 1,400 (276) | 1,885 | 2.9, 5.3 | node CPU |
| 8, 4 | 1,100 (183) | 1,400 (588) | 1,335 | 2.3, 3.8 | node CPU |
| 8, 2 | 600 (208) | 800 (476) | 763 | 1.5, 2.0 | node CPU |
| 8, 1 | 150 (193) | 250 (262) | 433 | 1.2, 1.0 | node CPU |

At saturation the node spends 2.8 ms of CPU on an arrival, a device 1.3 to 1.7 ms and a witness 0.7 to 0.8 ms.
So 4,000/s would take about 11 cores on the node and 6 on a device. The node's host then uses about 6 of its 8
cores, one of them for the tunnel, and no thread exceeds 0.6 of a core. Peak memory was 907 MiB on a
device and 1,759 MiB on the node.

On 0.1.0 (`d116e64`, without LTO, other machines), voters with 1, 2, 4 and 8 cores met the p99 up to 150,
300, 600 and 600/s, and completed at most 273, 594, 776 and 984/s. A device spent 3.3 ms on an arrival and
the node 5.4 ms.

### A device loses power

On the second cluster, a different device each time, restarted about 1 s later. Its times are from the restart.

| Offered a second | Completed | Refused | p99, ms (until the device votes) | Disk loaded, s | Votes, s | Has every secret, s |
|---|---|---|---|---|---|---|
| 600 for 38 s | 598 | 0 | 139 (146) | 6.2 | 8.7 | 11.7 |
| 800 for 38 s | 789 | 0 | 151 (162) | 6.1 | 9.0 | 16.0 |
| 1,000 for 38 s | 1,001 | 0 | 174 (185) | 4.3 | 7.2 | 10.8 |
| 1,200 for 38 s | 1,211 | 0 | 216 (248) | 4.8 | 8.0 | 17.2 |
| 4,000 for 20 s | 1,264 | 9,546 | 11,661 | 8.5 | 13.5 | 25.9 |
| 4,000 for 20 s, on 0.1.0 | 548 | 9,737 | 14,700 | 34 | 61 | about 6 minutes later |

**Recovery from that overload is not immediate.** At 600/s afterward, refusals went on for 12 s, with 6,240
more of them. Shedding does not bound the latency of a refused HTLC: BOLT 2 makes the node commit an incoming
HTLC before it can fail it.

### Finding the limit

On `c960875` the cluster completed 1,380/s at best, but only 730 to 800/s under overload, with half of
the node's cores idle. The admission window allowed the shortest step plus 25 ms of queueing. On these
links the shortest step is one round trip, and an ordinary one under load already takes about 50 ms, so the window
shrank itself. It now allows four times the shortest step.

Temporary patches on `83dc665`, without LTO, 10,000 channels, one stage of 6 s each:

| Variant | Offered 1,500/s: p99, ms | Offered 2,300/s: completed a second |
|---|---|---|
| unchanged | 351 | 1,036 |
| a fixed window of 1,000 steps | 457 | 1,824 |
| the voter links and the log writer on a runtime of their own | 382 | 1,034 |
| both | 271 | 1,902 |

A trace showed steps leaving the node in bursts of 100 to 200. The guess was that the links' tasks wait behind
the curve work, and that a separate runtime would fill the two idle cores. It did not, and its gain in
latency is within the noise of single stages. Why those cores stay idle is not established.

A call-graph profile of the node at saturation (`6aeb469`, 917 samples) had 24% in `check_peer_signatures`, 14% in
`combine_batch` and 12% in `build_remote_commitment_jobs`. Across all callers, allocation and copying took about 18%.
No lock stood out.

## Failures found

On the way to `5ec3acf`:

- **The first upgraded run on `5ec3acf` failed: no force close reached the ledger, and none of 36 breaches was punished.**
  No update was lost. The test had left the `sim-ledger` of 0.1.0 running in place of bitcoind. It accepts
  one descriptor in `scantxoutset`; the node and the watchtower now send two, as bitcoind's interface allows, so their
  ledger views stayed stale. The test now starts the new `sim-ledger` first, with the same faults, seed and
  checks; a second model read that change. It still shows that **a failing wallet scan alone stops every
  close and penalty** of the node and the watchtower, which log a warning and retry. No real bitcoind was run.
- **The admission window halved the throughput under overload**; see [above](#finding-the-limit).
- **The bench reported four channels' secrets as lost** on `6aeb469`. A run of 440 s mines enough blocks for
  voters to delete the histories of the first closes. The bench now allows that at 100 confirmations. On
  `5ec3acf` the script measured 102 and 104 confirmations for the four deleted histories.

On the way to 0.1.0:

- **A step that the voters refuse for good stalled its channel for ever.** A wrong term point gets into a
  list if the liar is its group's only reporter. "Slow" is relative, so one liar, one slow device and
  one distant but healthy device sufficed. A list now waits for a second reporter of each group if that
  one responds at its usual latency, up to 1 s. (Waiting 1 s for any connected device made one update
  take 889 ms when two devices went silent.) The node force closes after a second refusal at one state. A wrong point
  that the liar's vote got certified is recognized when K devices' terms mismatch it. Closing on fewer
  than K refusals was rejected, because K-1 liars could then close every channel. So a liar that withholds
  its answer still stalls such a channel until a deadline closes it; that takes three faults.
- **`status` printed `0 open` channels** when its only answer came from a voter with an empty disk.
  It now needs K answers for the counts.
- **A `config.toml` that had been edited with `sed -i` was empty after the power loss**, on every voter,
  so none restarted and the first run was void. The product's own files were intact. The set-up page now
  says to run `sync`.
- **The script's first version reported two unexplained closes.** It asked one voter whether a close was
  requested, and that voter had been outside the close quorum. It now asks all.

## The check of 0.4.0

Again by a model that wrote none of the product. Run 1 used `e769ffe`, and run 2 `5156dd3`. **Later commits, which
include changes to the client and to penalties, were not part of this check.**

### Method

Twelve virtual machines with 4 or 8 cores ran two clusters at once, with the voters 20 ms from the rest. The *fresh* one
was set up over a relay, with encrypted keys and one device that dials out. The *upgraded* one was set up and loaded on
`058acfe`, with keyed anchors and two watchtowers, and upgraded under load. Both had the default limits.

Each got the deployed bench: 2,000 channels, 400 arrivals/s for 330 s, and 5% of forwards failed. It made 42 force closes and
42 breaches during the faults, and 50 of each at the end, after the rotation. It ran on the peers' host, and reached the active node
through a proxy, so that it survived the node's power losses. Another proxy recorded the peers' commands and events.

| Promise | The bench | A Python script that replays the record |
|---|---|---|
| P1 | No broadcast commitment is revoked. `audit` also ran on each of the five devices. | |
| P2 | Each requested close is on the ledger. | The raw blocks have exactly that many closes. |
| P3, P5 | The voters have every revocation and secret. | No reconnection lowers the count of acknowledged secrets. Each open channel's numbers, balances and HTLC count equal the peer's. |
| P4 | No other channel fails, and a forward reaches every peer. | No other channel has an `error`, and no peer reports a violation. |
| P6 | Balances and penalties. | Balances equal the sum of the recorded changes. No paid forward is failed back. Each revocable output reaches the wallet. |
| P8 | No stall above 10 s. | The longest pause of each phase is compared with the times of the faults. |

The script detected each of five alterations of its input: a paid forward failed back, an `error`, a lowered count of secrets,
a lost update and a missing penalty.

### Results

In run 2, **no update was lost, no channel failed, and every audit was clean. On each cluster all 92 closes reached the ledger, and all
92 breaches were punished.** The records had 119,962 and 115,131 committed changes. The bench still exits with a failure: its one finding
on each cluster is a stall of 14 s under P8, which is the partition without a quorum.

The cells are: fresh, upgraded. A pause is the longest time without a committed change.

| Fault in run 2 | Refused arrivals | Pause, s | p99 latency, ms |
|---|---|---|---|
| none | 0 | 0.06, 0.06 | 170, 196 |
| the upgrade, with the node stopped for 4 s | 592 | 4.6 | |
| power loss of two devices, 10 s | 0 | 0.08, 0.06 | 151, 169 |
| a device and a witness partitioned, 12 s | 0 | 0.13, 0.16 | 401, 431 |
| four voters partitioned, 14 s | 1,321, 1,372 | 14.4, 14.5 | |
| power loss of the node, 6 s | 527, 498 | 7.5, 7.3 | |
| power loss of the voters, the node and the watchtowers, 13 s | 1,183, 1,183 | 14.1, 14.0 | |
| four failovers with both nodes alive, two after the rotation | 66 to 128 each | 0.7 to 1.6 | |
| a device stolen, and steps 1 to 4 of the rotation | 0 | 0.08, 0.05 | 182, 194 |
| step 5 of the rotation | 1,117, 1,863 | **10.4, 18.0** | |
| power loss of all of them again, on the new keys, 15 s | 1,363, 1,325 | 16.1, 15.6 | |
| 50 closes and 50 breaches | 2, 2 | 0.07, 0.08 | 210, 208 |

**The rotation misses its target of no refusal and no arrival above 2 s.** In run 1 it paused for 7.3 and 7.9 s. Of the 18 s,
10.4 passed between the drain's accepted epoch and the first voter's pause, against 1.2 s on the other cluster. The cause is not established.

The stolen device was restarted with its old keys after the rotation. The one that dials out logged that the coordinators refuse its key.

Three arrivals of the four loads show 36 to 100 s. Each began within 1.4 s before a batch of closes and breaches, and ended about when the bench
reconnected to the restarted node. So they appear to be late reports for closed channels; that was not confirmed.

### Set-up and the stolen device

| Procedure | Commands | On one host | File copies |
|---|---|---|---|
| set-up, steps 1 to 5, for 11 participants | 24, of which 11 are backups; 12 confirmations | 2; 3 with the relay or the roster | 0 |
| rotation, steps 1 to 7, with a failover host | 48, of which 12 are backups | 5 on a voter; 6 with the roster or the replacement's start | 0 |

Scripts ran the documented commands, and in run 2 each succeeded at its first attempt. The departures were: the full binary under the name
`lnquorum-device`; no installation, service user or systemd; other ports; a simulated ledger; and an address for the operator, because the bench
reads every voter. Fingerprints were compared between the hosts in the set-up, but in the rotation each host took its own from `setup show`.
The replacement shared a watchtower's host. The failover host's backup was one file copy.

Not checked: P7; liars, collusion and a hostile node; the combined audit; a power loss during the upgrade or the rotation; full or erased disks;
the other runbook entries; and the on-chain claim of a paid forward whose incoming channel had closed, of which run 2 had five.

### Failures found

- **`rotation join` made a fenced node take over again,** in a rehearsal on one machine. The new manifest restarted the
  replaced process, which fenced the active one. `e769ffe` keeps it idle, and both runs exercised that.
- **The deployed bench read the voters with the keys from before the rotation.** `339d075` reloads them.
- **Run 1 failed P2: 6 of 92 closes were missing on each cluster.** Its other checks passed as in run 2. The fault was the test's. After each of three power losses, the bench
  sent two closes into the proxy's dead connection. The client reports that as pending, and the bench does not repeat it. In run 2 the proxy
  logged six unanswered requests on each cluster, and repeated only those. Four that the node itself answered as pending completed without
  a repeat. The seed and the load were the same, and a second model read the repeating code.
- **The script first reported every channel as unusable in run 2,** because it ran after the peers had exited. It now requires the phase `ready`;
  no second model read that change. The bench's forward to every peer covers usability.
- **The docs omitted two things:** a replacement that dials out does not know the failover host, and `audit` cannot read a running voter without `listen`.

## The repetition on a31419a

One run, by a model that wrote none of the product, with the promises, scripts, workload and seed of run 2 above. It used only the
cluster upgraded under load from `058acfe`: twelve virtual machines with 4 cores each, and the voters 20 ms from the rest.
**Later commits were not checked, including `c6c7aca`, which changes when a forward counts as paid.**

| Seconds into the load | Fault |
|---|---|
| 22 | the upgrade |
| 45 to 55 | power loss of two devices |
| 67 to 79 | a device and a witness partitioned |
| 85 to 99 | four devices partitioned |
| 107 to 113 | power loss of the node |
| 124 to 137, and 279 to 292 | power loss of the voters, the node and the watchtowers |
| 154, 166, 256 and 269 | failovers with both nodes alive |
| 190 to 217 | a device stopped, and replaced by a rotation |

**No update was lost and no channel failed. All 92 closes reached the ledger, and all 92 breaches were punished.**

| Checker | Result |
|---|---|
| The script | No finding in 118,918 committed changes, 25,270 paid forwards, 1,816 open channels and 197 revocable outputs. It detected each of the five alterations. |
| `audit` on each of the five devices | No finding. |
| The bench | **It exits with a failure.** Its one finding is a stall of 14.2 s under P8. It does not know of the injected faults, of which three removed the quorum for 13 to 14 s. |

Of 113,446 arrivals, 107,060 completed and 6,386 were refused. Over the whole run, outages included, latency had a median of 74 ms,
a p99 of 499 ms and a maximum of 15.2 s. `rotation drain` took about 6 s. The script and the audits ran 38 minutes after the load.

**The proxy repeated 6 of the 92 closes,** once each. The bench sent them at 110, 130 and 285 s, while the node's host had no power, so no node
had received them. Each of the other 86 was sent once and answered.

**P8 is only partly checked.** The record and `arrivals.csv` were not copied from their machine before it was released, so the figures above
are the checkers' printed output. Pauses and refusals were not attributed to each fault: the stall matches an outage in length, but its time was not compared,
and the rotation's pause was not measured. Also not checked: a fresh cluster, a restart of the replaced device, and the items listed as not checked above.

## The check of 54f9234

By a model that wrote new scripts, and none of the product except the [passphrase fix](runbook-check.md#failures-found).
**Later commits were not checked, including `75a0ded`, which changes how a damaged snapshot file is read.**

### Method

Thirteen virtual machines (AMD EPYC; 4 cores for a voter, 8 for a node, 2 for a watchtower) ran two clusters at once, with the voters 20 ms from the rest.
The *fresh* one was set up over a relay, with one device that dials out, HTLCs of 20,000 sat and `fee_reserve_sat = 100000000`. The *upgraded* one was set up and loaded on
`058acfe`, with keyed anchors, HTLCs of 1,000 sat and the default limits. Each got the deployed bench: 2,000 channels, 400 arrivals/s for 390 s, and 5% of forwards failed.
Two force closes and two breaches came every 12 s, and 50 of each at the end.

Proxies recorded the peers' commands and events, and the node's control connection. A Python script that shares no code with the product compares
that record with the raw blocks, and with the channels that a node with an empty disk reads from the voters afterward.

| Promise | The script requires |
|---|---|
| P1 | nothing; the bench checks the broadcast commitments, and `audit` ran on each device |
| P2 | Each requested close is in a block. |
| P3 | Each open channel's numbers, balances and HTLC count equal the peer's. |
| P4 | No other channel is spent, unusable or sent an `error`, and no peer reports a violation. |
| P5 | No reconnection reports fewer secrets than the node had acknowledged. |
| P6 | Balances equal the sum of the changes. Each paid forward is settled, claimed on chain or covered by a penalty. Each revocable output reaches the wallet. |
| P8 | Each refusal, each pause above 1 s and each forward above 8 s overlaps an outage or the 8 s after its repair, unless the forward's channel closes. |

It detected each of seven alterations of its input: a paid forward failed back, an `error`, a lost secret, a lost update, a missing penalty, a missing close,
and an outage removed from the list of faults.

### Results

**The script found nothing. No update was lost, no channel failed, and every audit was clean. On each cluster all 110 closes confirmed, and all 110 breaches were punished.**
The records have 144,377 and 142,134 committed changes, 31,953 and 31,205 paid forwards, and 240 and 244 revocable outputs.
Five paid forwards lost their incoming channel: one was claimed on chain, and penalties covered four.

**The bench exits with a failure** on both clusters. Its one finding is a stall of 13.3 s, which it cannot attribute. The only pause of that length is the partition of four voters.

The cells are: fresh, upgraded. A pause is the longest time without a committed change. Times count from the command that repairs the fault.

| Seconds | Fault | Refused forwards | Pause, s | Last refusal after the repair, s | p99 latency, ms |
|---|---|---|---|---|---|
| | none | 0 | 0.06, 0.09 | | 170, 171 |
| 15 to 19 | the upgrade | 561 | 4.3 | 1.7 | |
| 40 to 50 | power loss of two devices | 0 | 0.08, 0.09 | | 269, 271 |
| 62 to 74 | a device and a witness partitioned | 0 | 0.07, 0.08 | | 208, 214 |
| 84 to 97 | four voters partitioned | 1,276, 1,260 | 13.4, 13.4 | 0.6, 0.6 | |
| 110 to 116 | power loss of the node | 489, 514 | 7.7, 7.7 | 2.2, 1.7 | |
| 130 to 139 | power loss of the voters, the nodes and the watchtowers | 1,087, 1,171 | 11.3, 11.1 | 2.5, 2.8 | |
| 155, 168, 245, 258 | failovers with both nodes alive | 88 to 145 each | 1.1 to 1.7 | 1.9 to 2.6 | |
| 180 to 205 | a device stopped, and steps 1 to 4 of its replacement | 0 | 0.07, 0.05 | | 215, 173 |
| 205 to 211 | step 5 of the rotation | 0, 1 | **5.8, 6.0** | | |
| 272 to 281 | the same power loss on the new keys; the replaced device restarts too | 949, 1,168 | 11.5, 11.2 | 2.6, 2.5 | |
| 297 | a device's data erased | 0 | 0.04, 0.06 | | 157, 162 |
| 320 to 328 | all responses to the node lost | 811, 835 | 8.6, 8.5 | 0.8, 0.9 | |
| | their channel closed | 4, 6 | | | |

That accounts for all 5,126 and 5,924 refused forwards, and for every pause above 0.5 s. The bench counts 5,137 and 5,932 refused arrivals, which include those that a close cuts off later.
One channel of the forward that the rotation refused was force closed 5 s after the offer. **The rotation misses its target of 2 s for an arrival:** the slowest took 7.7 s.

On each cluster the proxy repeated two closes, which the bench had sent as the node's host lost power. No node had answered them.

### A power loss during a rotation

A second run, of 110 s, cut the power of all those hosts 3.5 s into step 5, while the voters exchanged their seals. After the restart, `switch` failed on every continuing voter,
because a later node process had run. The [documented remedy](../docs/rotation.md#interruptions) then completed the rotation. The error says only to repeat the commands,
and omits the deletion of `node.drain`.

The script and the audits again found nothing, with 62 closes and 62 breaches on each cluster. The bench's one finding was a stall of 28.7 s, while the repeated `drain` waited for those voters.

### Rehearsals

The script did not change between the last rehearsal and these runs. Before that:

- On `419a734`, with 600 channels on 2-core hosts, it reported over 1,000 false findings. It had taken the set-up's shared payment id for one payment,
  counted the node's pending HTLCs in its balance, and timed a slow forward from the repair even if it began later.
- **Its allowance after a repair was raised from 5 s to 8 s,** because service resumed there 4.9 s after a power loss, and 15 refusals came up to 5.8 s after it. The runs above needed 2.8 s.
- On `4a976fa` it attributed a failover's pause to the previous failover, and reported it. It now takes the latest outage.

No second model read those changes.

### Observed, and not changed

- A restarted node logs "the force close is delayed", and that it waits for a watchtower's fee, for channels that have already closed.
- A fenced node logs "restarts for the rotation" after `rotation join`. It stays idle, as it should.
- One funding broadcast of the set-up got "Transaction not in mempool". The channel opened.

Not checked: liars, collusion, a hostile node, the gateway and the combined audit; clock skew, torn blocks and full disks under load; a power loss during the upgrade or
after a rotation's signatures; and the sweep of our delayed outputs after these closes. P7 was checked only on [four channels](runbook-check.md#the-repetition-on-54f9234).

# The promise check on separate machines

A model that wrote none of the product listed the promises, deployed the cluster by the docs, injected
faults under load, and checked its own record against each promise. It is not a human audit.

## The promises

| | Promise | Checked by |
|---|---|---|
| P1 | No state has both a signature and a secret. | Each secret on the wire matches its point, in order. No commitment that the node put on the ledger has its secret on the wire. `audit` on each device. |
| P2 | Fewer than K devices cannot block a force close. | Each requested close is on the ledger, also those requested during a fault. Collusion was not tried here. |
| P3 | A done update is on K devices, and survives any crash. | K devices record each revocation on the wire, also straight after a power loss of everything, before the node restarts. No `channel_reestablish` goes backward. At the end all 7 voters have the balance, HTLC count and commitment numbers that the wire implies. |
| P4 | Below quorum, updates are refused and no channel fails. | The node sends no signature or secret then. No `error` and no spend on a channel that nobody asked to close. |
| P5 | The peer's secrets are checked and stored before the acknowledgement. | Each acknowledged secret is on K devices at both readings, and no device has a wrong one. |
| P6 | Funds are safe. | Each paid outgoing HTLC has a claimed incoming one. Each output of 10,000 sat or more of a breach reaches the wallet. A hostile node was not tried here. |
| P7 | Any K devices recover all funds. | The runbook, below. |
| P8 | Updates continue while any K-1 voters fail. | No refusal and no pause over 1 s while a quorum is reachable. Liars were not tried here. |
| docs | Service resumes by itself; an empty disk catches up before it votes; a full disk stops the voter with a message; a rolling restart refuses nothing. | The table below, and the runbook. |

## Method

Ten separate virtual machines (AMD EPYC, round trips of about 3 ms through software tunnels): seven voters
with 4 cores each, the node with 8, the watchtower with 2, and one with 8 for the ledger, the peers
and the recorder. A power loss kills the programs and drops their unsynced writes.

The load is `lnquorum bench` on the deployed cluster: 2,000 channels, 400 arrivals/s for 400 s, 5% of
forwards failed, and every 10 s either two force closes or two breaches. A relay between the peers
and the node recorded every message. A Python script that shares no code with the product replays that
record, and compares it with a dump of each voter's records and with the ledger's blocks. It
detects each of six alterations of the records: lost revocations, a lost secret, an `error`, a paid
forward failed back, a revoked commitment on the ledger, and missing penalties.

## Results

The final run was on commit `959e79a`, built without LTO: 748,764 messages, 130,200 revocations by the
node, 7,894 reestablished channels, 36 force closes and 36 breaches. **No done update was lost, no
channel failed, the script found nothing, and each device's audit passed.** An earlier run on `cb44c1e`
had the same result; its figures are in parentheses. Each row includes the recovery.

| Fault | Refused arrivals | p99 latency, ms | Service resumed after the repair, s |
|---|---|---|---|
| none | 0 | 123 (134) | |
| power loss of one device, 12 s | 0 | 108 (118) | |
| power loss of two devices, 17 s | 0 | 158 (172) | |
| power loss of all voters, 8 s | 862 (885) | the outage | 1.5 (1.7) |
| power loss of the voters, the node and the watchtower, 10 s | 1,034 (1,100) | the outage | 1.4 (2.2) |
| two devices partitioned, 17 s | 0 | 119 (118) | |
| four voters partitioned, 15 s | 1,271 (1,431) | the outage | 0.2 (1.4) |
| two devices' responses lost, 12 s | 0 | 116 (161) | |
| all voters' responses lost, 12 s | 1,262 (1,190) | the outage | 1.3 (1.7) |
| a device's disk full, 18 s; it stopped with a message | 0 | 133 (137) | |
| a device's data erased | 0 | 148 (186) | |
| a device's host destroyed, and a new one restored from the backup | 0 | 131 (194) | |

The bench's own checker also counts no lost update, failed channel or unpunished breach. It still exits
with a failure: it does not know of faults from outside, and reports the 11.4 s without a node as a stall
under P8.

Not checked: the audit that combines several devices' outputs, because each ran on its own host; torn
disk blocks; and clock skew. When a partition drops packets silently, the node needs about 6 s to
notice the lost quorum, and arrivals in that time wait instead of being refused.

## Set-up and runbook

The set-up page worked as written, with encrypted keys and only public files exchanged, once with all
voters listening and once with a device that dials out. Not followed: `cargo install` (the hosts got a
binary with the simulator), the systemd unit and Prometheus (the hosts have neither; `/metrics` was
read directly), and bitcoind (all hosts used one simulated ledger).

Besides the three disk entries above, these ran once, on `cb44c1e`, with 20 channels at 40 arrivals/s:

| Entry | Result |
|---|---|
| restart the voters one at a time | the quorum was never lost |
| a dead node | restored from its backup, it rebuilt its channels and forwarded again |
| a compromised node | the voters dropped the old key; the new node forwarded again |
| a stolen device | suspended, closed all channels by agreement, withdrew 4,567,765 sat |
| only K devices are left | devices 0, 2 and 3 recovered 4,572,031 of 4,580,845 sat; the rest paid fees and anchors |

## 100,000 channels

**The target of 4,000 updates/s with p99 <= 250 ms is missed by a wide margin.** One run at commit
`d116e64`, built without LTO, on separate virtual machines with 8 cores for each voter, the node and the
peers; round trips of about 20 ms; Zipf exponent 0.6; 154,000 pending HTLCs; no recorder. Set-up
took 291 s. Each rate was offered for 8 to 10 s, so "sustained" means only that long. The voters were
limited with `taskset`. Processor speed varies by up to a factor of 2 between such machines.

| Cores a voter | Highest rate with no refusal (p99, ms) | Highest rate with p99 <= 250 ms | Most completed a second | Cores used there: device, node | Limit |
|---|---|---|---|---|---|
| 1 | 270 (560) | 150 | 273 | 1.0, 1.6 | device CPU |
| 2 | 540 (605) | 300 | 594 | 1.9, 3.3 | device CPU |
| 4 | 600 (220); 800 had 33 refusals | 600 | 776 | 2.9, 4.7 | not isolated; the node sheds load |
| 8 | 900 (399) | 600 | 984 | 3.0, 5.3 | probably the node |

A device spends about 3.3 ms of CPU per completed arrival and the node about 5.4 ms, so 4,000/s would take 13
and 22 cores. With 8-core voters no host was saturated: the node's was the busiest, at 6.2 of 8 cores with
its tunnel. It was not profiled. Peak memory was 943 MiB on a device and 1,964 MiB on the node.

Offered 4,000/s for 20 s while a device lost power, the cluster completed 548/s with p99 14.7 s, and
refused 9,737 arrivals. Shedding does not bound that latency: BOLT 2 makes the node commit an incoming
HTLC before it can fail it. The bench's checker found no lost update and no failed channel. The device
took 34 s to load its disk and 27 s more to vote. It had copied its missed secrets only about six minutes
later, because the relay fills at most 128 gaps a second, four at a time.

## Failures found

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

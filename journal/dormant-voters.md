# A phone that gets no steps

**Problem.** At 400 changes a second the phone transferred 142 GB and wrote 197 GB a day, although a quorum rarely needed its vote. Even an idle voter transferred 1.4 GB, in heartbeats and status polls.

**Decision.** A [dormant voter](../docs/dormant-voters.md) only announces the setting in its status. Each coordinator then makes its own link fail almost every request at once, as a link that is down does.
So the voter has no new state and no new rule, and the code that already survives a crashed voter covers it. It is off by default, because it uses up one of P8's K-1 failures.

| Alternative | Why not |
|---|---|
| The voter refuses requests while it is dormant | The requests are the traffic. A state on the voter would also let a hostile node's messages race a watchtower's. |
| The link holds each request, and activates if its caller still waits | It needs no trigger in the callers. But every caller that waits for all voters would stall and then activate. |
| Activate only when fewer than a quorum are connected | Two liars that answer the status polls and nothing else would block every close. |
| Activate only once a quorum is missing | Every second failure would stall updates for a whole catch-up. Now only two failures within seconds do. |

Only the chosen one was built. Four waits activate the voter when they are late: the retries of an `Exchange`, the collection of reports, the ballots, and a signing session.

## Where the first design was wrong

| First design | Problem | Now |
|---|---|---|
| Activation goes through the restart protocol | A voter that keeps its memory only lags, as after a partition. Reports add traffic, and need four other voters, which two liars and a dormant link can deny. | It gets reports only if it has restarted. |
| It gets headers while dormant | They need a delivery for each block from each watchtower, and save only 4 MB a year at an activation. | It gets none. |
| Each coordinator activates it | Only watchtowers deliver blocks. If only the node lacks its quorum, a light voter would stay stale. | Its status tells the watchtowers that the node has activated it. |
| A heartbeat every 20 s | The transport has heartbeats of its own, every 100 ms, and redials after 750 ms of silence. | `SetActivation` switches both sides of the connection. |
| Nothing about its old states | `status` and the deadline alert take the lowest HTLC expiry of all voters, which would be a long settled one. | They skip a dormant voter. |

## Evidence

- Four directed runs of the simulation: two crashes, two voters that answer only polls, the same during a watchtower's closes, and a rotation. Before each, a minute with a forward and a block costs the voter only its polls. Afterward it does again, except after the closes.
- Without the activation by late calls, the two runs with withheld votes fail.
- A fifth run has only the node lack its quorum, and a light voter. It first passed even if the watchtower ignored the node's activation, because the two faulty voters still signed the budget statements. It now waits for the voter's view itself.
- 150 seeds of the protocol had no violation. A hostile node has K-1 liars beside the dormant voter there, and an honest one K-2 faulty voters.
  These runs are short and full of faults, so only 1,307 of 218,365 polls were dormant ones: they test activation more than dormancy.
- The first 40 workloads with light devices had four violations. The guess was a late activation. But the voter had never been dormant in the first one, and light voters alone failed too: the test kit's rotation dropped the checkpoint, so no watchtower delivered blocks afterward. With that repaired, all 40 pass.
- With a debug build on an overloaded machine, at 20 changes a second, a phone that dials three coordinators and changes its address every two minutes transferred 16 MB a day and wrote nothing. The other devices transferred 10 to 15 GB and wrote 38 GB.
  The benchmark's new address is only a new port, with a connection that ends on the phone's side and goes silent on the other.

## Release build

One run each at `749ecaa1`, with 32 EPYC vCPUs. [Performance](../docs/performance.md#dormant-phone) has the method.

- In 30 s of `peak.toml`, with a new address every 10 s, the dormant phone transferred 57 MB a day, wrote nothing, and peaked at 33 MiB. As an active voter with a bitcoind it transferred 139 GB, wrote 258 GB, and peaked at 86 MiB.
  The p99 was 103 and 107 ms. The host was contended, so that difference shows nothing. `dormant_phone.toml`, with a new address every 120 s, was not run.
- In `dormant_activation.toml`, no forward completed for 31,414 ms, and 747 of 6,943 arrivals were refused. The history check passed. The run was not profiled, so the share of the 10 Mbit/s link in that time is unknown.
  A debug build with 200 channels and 20 changes a second had stopped for 5.6 s.

## The build for aarch64

CI cannot use rustup, and conda-forge had that target only up to Rust 1.94, so two `if let` guards were rewritten. The debug build takes 12 core-minutes on an overloaded machine, and the test under qemu-user 7 s.
The manual's command with rustup and Rust 1.95 has not been run.

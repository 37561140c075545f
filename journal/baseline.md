# The baseline

The tag `baseline` is commit `3e2a14a8f345`: the first commit that was seen to run the whole job, on
the certificate path with weighted terms. Later versions are measured against it.

One run each, release build, on an idle virtual machine with 32 AMD EPYC threads and one virtual
disk for all processes. Every run passed its history check and audit, with nothing refused, lost or
failed.

| Workload | Witnesses | p50 | p99 | Max | Device CPU an update | Device memory |
|---|---|---|---|---|---|---|
| `peak` | 2 | 125 ms | 287 ms | 380 ms | 4.4 ms | 71 MiB |
| `slow_device` | 2 | 202 ms | 471 ms | 549 ms | 4.3 ms | 70 MiB |
| `crashed_devices` | 2 | 204 ms | 1,132 ms | 1,365 ms | 4.1 ms | 83 MiB |
| `peak` | 0 | 382 ms | 880 ms | 995 ms | 4.1 ms | 68 MiB |
| `slow_device` | 0 | 1,038 ms | 2,397 ms | 2,759 ms | 4.6 ms | 64 MiB |

`demo` signed 436 full updates a second. Its force close took 135 ms and its penalty 93 ms.

## Wrong guesses

- **A device would need about 1.2 ms an update.** That was a sum of separately timed operations on
  one otherwise idle thread. It left out that the benchmark keeps about 12 threads busy, and
  that the same operations then take up to 1.8 times as long. It also assumed large batches: at 400
  updates a second a commit holds one or two steps, so a witness, which does almost no curve work,
  still spends 1.6 ms an update on votes, certificates and syncs.
- **Five rounds would be the worst case.** A busy channel's updates also wait for the exchange in
  flight; `vote-locked-outputs.md` has the count.

## The final version against the baseline

`slow_device.toml` with 2 witnesses, three alternating runs of each commit on one idle 32-vCPU machine.
Every run passed, with nothing refused.

| Commit | p50, ms | p99, ms | Max, ms | Device CPU an update, ms | Device memory, MiB |
|---|---|---|---|---|---|
| `baseline` | 205, 199, 201 | 484, 465, 468 | 636, 571, 563 | 4.4, 4.2, 4.2 | 65, 67, 70 |
| `22dfa4d` | 138, 129, 132 | 370, 232, 242 | 720, 276, 321 | 4.4, 4.0, 4.2 | 60, 60, 63 |

The median p99 fell by 48%. Device CPU did not change. The first run of `22dfa4d` is an outlier: its
batch of runs waited 56 s for the host's CPUs, against 28 and 16 s for the others. It is kept.

Against the single baseline runs above, the median p99 of three runs fell from 287 to 155 ms on `peak`,
and from 1,132 to 571 ms on `crashed_devices`.

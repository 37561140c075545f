# Devices that stand by

## Problem

Under high load a profile of a device was about 70% curve operations. Signing already rotated over
three of the five devices, but all five checked the peer's signatures, our next point and the proof
of our signature on every step. Only three of those checks are needed for a certificate.

## Options

| Option | Expected gain | Outcome |
|---|---|---|
| Skip the checks when the certificate is already queued behind the step | only on a device that lags | not built |
| A device that signed a commitment skips the proof of that signature | about 4%, by count | built later, as a cache of the sighash |
| Shamir-converted share points | about 0.23 ms of curve work, measured alone in `weighted-terms.md` | then only a primitive; built into the protocol later |
| Send each step to one quorum, and the certified step to the others | two fifths of the checks, and a vote and a write on two devices | chosen, above a step rate |

## Measurement

1,500 channels, 1,500 arrivals a second, one run each, on a machine that other work had saturated, so
only the CPU times mean anything, and those only roughly: the node, which did not change, was also
20% cheaper in the second run.

| | Device CPU an update, five devices | Node |
|---|---|---|
| Every voter gets every step | 3.08 to 3.25 ms | 4.94 ms |
| Two devices stand by | 2.26 to 2.44 ms | 3.97 ms |

## The cost, and the threshold

With no spare vote in flight, a voter that stalls costs each of its steps a timeout before the others
are asked. Latency under faults matters more than CPU time, so devices stand by only above a step rate
(`ClientOptions::standby_steps_per_s`). It was 2,500 a second, and is now 1,600: the reference load
is about 1,100, and a device with one or two cores saturates below 2,500.

The first timeout was twice the estimated latency, and past saturation the gain disappeared: devices spent
3.3 to 3.5 ms. When everything is overloaded, every vote is late by that rule, and calling in more devices
adds to the load. A vote is now late only relative to the first votes on the same step, and one device is
asked for each late vote. A slow witness costs one more device instead of ending standby. With that rule,
a saturated cluster still sent each device about three fifths of the steps.

| One run each | Device CPU an update, ms | Node |
|---|---|---|
| loaded machine, 600/s: every voter gets every step; standby with paced commits | 2.6; 2.2 | 5.2; 5.3 |
| idle, `peak.toml`, the two distant devices: every step; standby | 2.0 and 1.7; 0.6 | 4.4; 4.1 |
| idle, 10,000 channels at 1,500/s, standby: no pacing and no delay of certificates | 1.61 | 3.2 |
| the log commits every 2 ms, and certificates wait for the next request (kept) | 1.52 | 3.2 |
| the same with 4 ms | 1.48 | 2.9 |

Pacing added 5 to 7 ms to the median latency there, so the shorter interval stayed.

Safety does not change. A certificate still has K devices that ran every check, and a device on
standby casts no vote. The deterministic simulation turns standby on in about two seeds of five.

## Merged steps, and a backlog as the trigger

Merged steps cut the reference load from 1,100 to 680 steps a second, so the threshold fell from 1,600 to 1,100.

The achieved rate falls when CPUs are saturated. "Start standby on a backlog of steps, at any rate" therefore also
started it once 48 steps had been active for 250 ms, and for five seconds after that. Separate machines, each voter
on one core, 20 ms round trips, 2,000 channels, one run in each cell on each of two clusters:

| Arrivals/s | Rate only: p99, ms | With the backlog rule | Device cores, second cluster |
|---|---|---|---|
| 400 | 632, 729 | 586, 725 | 0.94; 0.87 |
| 600 | 2,357, 3,977 | 3,225, 3,309 | 0.94; 0.94 |

That is no gain, and the rule kept standby on into the first seconds after a burst, where a stall then costs a
timeout. It was reverted. Why standby saves so little on a saturated core was not found; late votes that call in the
other devices are the first suspect.

Standby at every rate was not built. Any two voters may stall, and with two spare votes in flight that costs nothing.
Each device that stands by takes one of them away.

[lighter-devices.md](lighter-devices.md) later lowered the threshold to 100, and let distant devices stand by at any rate.

# Devices that stand by

## Problem

Under high load a profile of a device was about 70% curve operations. Signing already rotated over
three of the five devices, but all five checked the peer's signatures, our next point and the proof
of our signature on every step. Only three of those checks are needed for a certificate.

## Options

| Option | Expected gain | Outcome |
|---|---|---|
| Skip the checks when the certificate is already queued behind the step | only on a device that lags | not built |
| A device that signed a commitment skips the proof of that signature | about 4%, by count | not built |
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

With no spare vote in flight, a voter that stalls costs each of its steps a timeout of twice the
usual round before the others are asked. Latency under faults matters more than CPU time, so devices
stand by only above 2,500 steps a second (`ClientOptions::standby_steps_per_s`), about twice the
reference load, and only while every witness is prompt.

Past saturation the gain disappears: on an idle machine at 2,500 arrivals a second, which it cannot
sustain, devices spent 3.3 to 3.5 ms. The likely cause is that late votes call the standby devices
in; this was not confirmed.

Safety does not change. A certificate still has K devices that ran every check, and a device on
standby casts no vote. The deterministic simulation turns standby on in about two seeds of five.

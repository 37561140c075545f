# Weighted terms or VPSS1 for per-commitment points

## Problem

The point for state n+2 is fixed during an update, and updates must continue while K-1 devices are
down. So K reporters must suffice, and K-1 of those may lie. A lying reporter must not be able to
choose a point whose secret it knows.

## Options

1. **Plain sum of term points.** With K devices online, some group has one reporter. It reports
   `x * G` minus the other points, and knows the secret `x`. No honest device can notice, as none
   is in that group. `cancellation_succeeds_on_an_unweighted_sum_and_fails_on_the_weighted_one`
   reproduces this at 2-of-3, 3-of-5 and 3-of-7.
2. **Weighted terms.** Each weight hashes the whole list. The same test solves for the current
   weights, three times in a row; each solution changes the list, and so the weights.
3. **VPSS1** (`lnquorum_crypto::vpss`). Each device converts its terms to one Shamir share and
   reports one point. 2K-1 points on one polynomial include K honest ones, which fix it.

## Numbers

Device time per state: report, compute the point, derive the secret part. Microseconds, from
`examples/costs.rs` on one core of a loaded AMD EPYC machine; best of 10 runs at 3-of-5 and of 5
elsewhere. The worst runs took up to twice as long.

| Policy | Weighted terms | VPSS1, all N report | Ratio | VPSS1's point alone, from 2K-1 < N |
|---|---|---|---|---|
| 2-of-3 | 128 | 37 | 3.5 | |
| 3-of-5 | 262 | 35 | 7.4 | |
| 3-of-7 | 500 | 56 | 8.9 | 205 |
| 5-of-10 | 4,366 | 211 | 21 | 438 |

At 3-of-5 a report is 384 bytes against 64, and a party without keys computes the point in 216 us
against 9 us. VPSS1 would save 227 of the 678 us that a signing device spends on an update.

With all N reporters, VPSS1 checks the polynomial by finite differences, which need only point
additions. For a subset it uses K interpolations, which is why the last column is so much higher.
Small integer coefficients would reduce that; this was not tried.

One optimization of weighted terms: a device knows the scalars of its own groups, so it sums those
as scalars and needs a 4-point multi-scalar multiplication plus one fixed-base one, not a 10-point
one. That alone takes the point from 216 to 132 us (`TermList::check_and_compute_point`).

## Decision

Weighted terms. At N = 2K-1, which includes the default 3-of-5, VPSS1 needs every device, and a
single wrong share point stops it without identifying the liar. That contradicts the promise that
updates survive K-1 faulty voters. VPSS1 as a fast path with weighted terms as the fallback would
save nothing while a device is slow or down, the case that sets the latency target, and would put
two kinds of secret into the certified state. It becomes attractive at large N.

## Wrong guesses and limits

- The estimate was that VPSS1 costs a tenth. At 3-of-5 it costs a seventh, once a device uses its
  own scalars.
- Naming is optimistic: single terms are checked only if the sum is wrong, so a wrong term that was
  not used goes unnoticed. A named device disagrees with the list, which is not proof of a lie: an
  honest device that was absent when a wrong point entered the list is named too.
- A test of the analogous path for signature shares flipped one bit in two shares and expected a
  failure. It got a valid signature: the Lagrange coefficients of devices 0, 1 and 2 are 3, -3 and
  1, so equal errors cancel. The result is right, since the combined value is always verified. The
  test now uses random wrong shares.

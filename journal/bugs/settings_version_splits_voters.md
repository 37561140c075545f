# Two amendments shared a version

## How it showed

A model-run test of the operator's tools let `suspend` reach one voter and expire. That voter was down during the next amendment, kept the first for good, and
`status` printed its settings. A running node that had adopted the first stayed suspended in the same way.

## Cause

Consoles free an expired version once a close quorum lacks it. Everything else compared only version numbers.

## Fix

A voter's status has the digest of its settings. A coordinator that sees a difference collects reports. It and the voter each replace their latest amendment if that has
expired, and a quorum reports another with the same version and a later expiry. `status` prints the most frequent settings, marks the other voters, and reports a
node whose version too many voters lack.

## Rejected

Freeing a version only when all voters answer would let a stolen device block an urgent amendment. The report proposed replacement on K reports, but K-1 liars and the
one voter with the abandoned amendment could then undo the replacement of a stolen key.

## Cost

32 bytes in each status. A lying voter can cause one round of reports in 5 s for each connection.

## Tests

The report's case and `node_keeps_abandoned_amendment` in `regressions/`, and the client's `amendments` tests.

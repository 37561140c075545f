# Review of step checks, fee shares and aborts

A model-run review of the step checks, the refetching of points, the watchtowers' wallet limit, the reserve's
higher cap, the requests before a rotation's abort, and the erasure of superseded records.

## Fixed

- **A paid forward that stays in the outgoing state.** Its share moved to the incoming channel only once the HTLC was
  removed. With a peer that withheld its last revocation, a forward of 1,000,000 sat was lost at 60 sat/vB on a commitment
  with 113 more HTLCs. A preimage in the state, a pending step, a ballot or a confirmed claim now moves the share. The test of
  the withheld revocation failed before the fix; that of the confirmed claim ran only after it.
- **A share that was counted twice.** The outgoing share moved whole, even after it had paid for a close. Found by reading.

## What remained

Both are [fixed](half-shares.md), which also removed the moving of shares.

- A peer can fill the outgoing commitment instead, while other allowances hold the rest of the reserve and the wallet is
  empty. That close has only a fifth of the forward. Reproduced at 60 sat/vB: the channel was still open when the incoming HTLC expired.
- A share returns to the outgoing channel if its preimage was in a pending step that is then replaced, although the
  incoming channel may have spent it. Found by reading.

## Suspicions that were wrong

These were settled by reading.

- `AttachChecks` before a hold changes a ballot's rank. Such a step is not mergeable.
- Attached checks skip a channel's rules. They count only on steps that change nothing but payments, and bind the whole header.
- A process abandons a step that can be certified. A step is optional only after a quorum of empty promises.
- A voter both commits and aborts a rotation. Each stored vote still excludes the other.
- The wallet's limit blocks a claim that the reserve could pay. A refusal leads to the next source.

# The quorum rule

## Problem

The peer takes a channel's funds if it gets both the secret of our commitment n and the signature
that broadcasts n. K-1 colluding devices need one honest share of each, and the two shares can come
from different honest devices, each obeying its own watermarks. So how many voters must record a
decision before a share leaves?

## Options

| Option | Safe against K-1 | Updates with a device down | Result |
|---|---|---|---|
| Any K record a revocation, any K sign | no | yes | Rejected: one liar breaks 3-of-5. |
| All N record a revocation, any K sign | yes | no | The signer group design note's rule. The case without witnesses at N = 2K-1 has these quorum sizes. |
| Conflicting quorums share K voters | yes | any K-1 down, given 3K-2 voters | Chosen. Witnesses supply the extra voters and hold no key share. |

With M voters, `update_quorum = max(2K-1, M-K+1)` and `close_quorum = min(2K-1, M-K+1)`. They sum to
M+K, so a revocation quorum and a close quorum share K voters, at least one of them honest. The
design note lists updates with a signer down as open, and expects more than one absent signer to
need N >= 3K-2.

## The model

`crates/model` is a Stateright model of one channel, separate from the voter's code. Byzantine
voters vote for everything and contribute every share. The coordinator and peer send any valid
request to any voter in any order, with two versions of each commitment after 0. A rolled-back voter
loses its whole record, any number of times, and runs Restart with reporters that the adversary
chooses. Three invariants are checked:

1. No commitment has both its secret and its signature assembled.
2. All honest devices together sign at most one session of each base nonce pair.
3. Honest voters alone can certify a close of an unrevoked commitment and sign it.

Three reachability properties guard against a vacuous model.

```sh
cargo test -p lnquorum-model -- --nocapture                  # 20 s on 2 cores
cargo test -p lnquorum-model -- --nocapture --ignored large  # 211 s, 8 threads a test
```

No invariant is violated in any of these. Faults are Byzantine devices, Byzantine witnesses and
rolled-back voters. Counts are unique states after reduction. Commitments 0 to 2 reuse one base
nonce pair, and 0 to 3 reuse both.

| Policy | Witnesses | Faults | Last commitment | Certificate path | Vote-locked path | Ignored by default |
|---|---|---|---|---|---|---|
| 2-of-3 | 0 | 1, 0, 0 | 3 | 173 | 138 | |
| 2-of-3 | 0 | 0, 0, 1 | 3 | 12,427 | 5,988 | |
| 2-of-3 | 1 | 1, 0, 0 | 3 | 5,704 | 4,238 | |
| 2-of-3 | 1 | 0, 1, 0 | 3 | 5,805 | 3,199 | |
| 2-of-3 | 1 | 0, 0, 1 | 2 | 270,310 | 109,306 | |
| 3-of-5 | 0 | 2, 0, 0 | 3 | 335 | 268 | |
| 3-of-5 | 0 | 1, 0, 1 | 2 | 15,797 | 7,970 | |
| 3-of-5 | 0 | 0, 0, 2 | 2 | 912,488 | 223,070 | yes |
| 3-of-5 | 1 | 2, 0, 0 | 3 | 16,618 | 11,564 | yes |
| 3-of-5 | 1 | 1, 1, 0 | 3 | 18,239 | 7,982 | yes |
| 3-of-5 | 2 | 2, 0, 0 | 2 | 59,677 | 43,423 | |
| 3-of-5 | 2 | 1, 1, 0 | 2 | 91,885 | 42,470 | |
| 3-of-5 | 2 | 0, 2, 0 | 2 | 67,454 | 21,852 | |
| 3-of-5 | 2 | 2, 0, 0 | 3 | 377,760 | 282,355 | yes |
| 3-of-5 | 2 | 1, 1, 0 | 3 | 557,394 | 278,425 | yes |
| 3-of-5 | 2 | 0, 2, 0 | 3 | 381,971 | 142,000 | yes |
| 3-of-5 | 2 | 1, 0, 1 | 2 | 14,477,121 | 5,043,525 | yes |
| 3-of-5 | 2 | 0, 1, 1 | 2 | 18,220,176 | 3,480,525 | yes |
| 3-of-5 | 2 | 0, 0, 2 | 1 | 6,421,284 | 6,294,021 | yes |

The last row reuses no nonce pair. A rolled-back voter can do nothing that a Byzantine one cannot,
so the rows with two Byzantine voters cover that case.

## Counterexamples

X is a Byzantine device and W a witness. All but the first are at 2-of-3 with one witness.

| Weakened rule | Invariant | Trace |
|---|---|---|
| Any 3 of 5, one liar | 1 | {A, B, X} close 0 and sign it. {C, D, X} revoke 0 and release its terms. |
| Any 3 of 5, one liar | 2 | {A, B, X} and {C, D, X} hold different versions of 1. Both are closed and signed. |
| Vote before sync | 1 | {A, B, X} revoke 0 and A releases. B crashes, loses its vote and restarts with reports from W and X. {B, W, X} close 0. |
| Hold and revoke merged | 3 | One honest voter accepts a version of n+1, which revokes n for it. That version has no certificate, and n has no honest close quorum. |
| No watermark check | 1, 2 | The same voters close 0 and revoke 0. They go on to close 2, which has the base nonce pair of 0. |
| No Restart, two rollbacks | 1 | {A, B, W} close 0 and it is signed. A and W roll back. {A, C, W} revoke 0. |

## What Restart does and does not provide

Removing Restart cannot be detected within K-1 faults: a rolled-back voter is a special case of a
Byzantine one, and the quorums alone tolerate it. A test confirms this. Restart only adds protection
beyond that bound, so its test uses K rollbacks and no liar, at 2-of-3 with commitments 0 and 1:

| Witnesses | Votes lost in the rollbacks | Restart | Invariant 1 |
|---|---|---|---|
| 1 | only votes that are already certified, or never can be | no | violated |
| 1 | the same | yes | holds (54,901 and 48,057 states) |
| 1 | any | yes | violated: no reporter has seen a vote that only the coordinator received |
| 0 | only votes that are already certified, or never can be | yes | violated: A and B sign a close, and each then takes its one report from C |

So rolled-back voters must count toward the K-1 even with Restart. The model assumes that a voter
reports the locks and close requests that it adopted at its own Restart, not only its own votes.

## Reductions

Each is a symmetry, removes data that no rule reads again, or only strengthens the adversary. These
arguments are informal; the checker does not verify them.

| Reduction | States at 3-of-5, two witnesses, two Byzantine devices, commitments 0 to 2 |
|---|---|
| Sort the voters. Clear the votes and locks of a proposal once it is certified or cannot reach a quorum. Roll back only to an empty record, which permits the most. | 4,117,481 |
| Rename the certified version to 0. Skip shares of assembled outputs. Drop adoption without a vote and the per-device session record: both only disable actions, so invariant 3 instead assumes that every voter has adopted every valid revocation and recorded every session. | 114,924 |
| Count secret n as released once n+2 is held. Ignore a sign watermark at the last commitment. | 59,677 |

The first version, with adoption as an action, did not finish the default tests in 40 s on 32 cores:
every combination of lagging watermarks was a state. Dropping the per-device session record also
shows that invariant 2 follows from the quorums alone, so that record is a second defence.

## Not modelled

The cryptography, including the vote-lock masks; the peer's commitments, sign checks and policy;
records shared between channels; recovery; manifest changes; progress of updates. Stateright
identifies states by a 64-bit hash, so a collision could hide a state (about 1 in 100,000 for the
largest run).

## Sources

- "A K-of-N signer group under `option_independent_secrets`" (`signer-group-design-note.md` in
  davelund110/bolts), sections 4 to 6 and 13: all N record, why K recorders are too few, and why
  signers must agree on one version before revoking.
- ZmnSCPxj, "Towards A K-of-N Lightning Network Node", delvingbitcoin.org/t/2395, an excerpt of
  post 5: one secret for each group of N-K+1 signers, which is why any K devices release a secret.

# Checking merged steps and close ballots

## Problem

A merged step holds commitment n+1 and revokes n. After a split vote the close needs Byzantine
agreement on a version of n+1, because all versions share one nonce. The starting script,
`check_ballots.py`, covered one commitment number and safety only. Invalid steps, timers, restarts,
recovery and forwards were argued, and the rules changed while they were built: a derived revocation
replaced the stored watermark, and a rank replaced "final" commitments.

The models were written by an agent that did not design the rules, from the voter's and the client's
code. They share no code with it. All checks are model-run.

## Holes found

The ballots proper had none within the fault bound. Recovery had three. All five were first seen while
transcribing the code, except the fourth, which the checker found; the checker then confirmed all but the fifth.

| # | Counterexample | Repair | Mutation |
|---|---|---|---|
| 1 | **Recovery deadlocks, with an honest tool.** The plan names the pending hold Y, and frozen D1 signs it. The old node then shows D2 a hidden certificate or lock for the sibling X. D1 accepts only Y and D2 only X, for good. | A frozen device pins an uncertified version once for each number, whatever it installs later, and adopts no reported lock. | `UnpinnedRecovery` |
| 2 | **Two sessions on one nonce, with a hostile tool.** It overwrites the chosen hold between two approved plans, and each device signs another version. A third plan would reveal the funding key. | The same pin. | `UnpinnedRecovery` |
| 3 | **A lost forward, with a hostile tool.** `[StoreRemoteSecret, HoldLocal, RevokeLocal]` is certified and commits our fulfilment, so the outgoing channel forgets the preimage. The tool pins the sibling `[HoldLocal]`, which still has the HTLC. The first repair of 1 and 2 refused only holds two steps behind, and left this open. | A device stores its rank when it is frozen, and pins no fresh proposal below it. Its current rank will not do: a hidden certificate raises it between two pins, which is hole 1 again. | `PinIgnoresRank`, `PinUsesCurrentRank` |
| 4 | **Two sessions after K rollbacks,** so beyond the fault bound, but Restart survives this case for plain closes. After a certified close, two voters lose their disks and prepare another version in the same ballot. A third commits it; the two lose their disks again, adopt that lock, and commit it too. | A voter prepares nothing that contradicts its lock of the same ballot. | `PrepareDespiteLock` |
| 5 | **A blocked close.** One honest voter has an amendment that expired before it spread, and votes for a merged step under it. It has revoked n, and nobody else can validate its hold. | A hold carries its amendment, which counts even if it has expired. | none: the model has no settings |

Left as they are:

- With N >= 2K, two disjoint sets of frozen devices can pin two versions. The model has one set.
- A voter with an amendment that never spread can disagree with the others about a ballot's owner.
- A hostile tool can block a recovery by pinning two versions on two devices. It can do that by idling
  too, but the pins outlast it, and only the peer can then close that channel.

## The models

`ballots` has one channel and the honest voters. The node, the peer, the watchtowers, the recovery
tool and the K-1 Byzantine voters have no state: they sign everything, hide any certificate and deliver
in any order. An instance lists the kinds of step that may follow each state: merged with or without
a stored secret, with invalid signatures, plain holds, revocations and secrets, and empty ones.

| Property | Meaning |
|---|---|
| no secret with its signature | No version that may be signed has a number whose revocation has a quorum. |
| one session per base nonce | The versions that may be signed, over all honest devices, have one transaction for each parity. |
| a state that honest voters can broadcast | In every state, the client's selection rule gets a version signed by the honest voters alone, from what they store. Once a device is frozen, by the K devices alone. |
| the closing version agrees with certified facts | It has every update that any certified state shows as irrevocable: our fulfilment, on which a forgotten preimage relies, and the peer's failure or add, on which a fail-back or a forward relies. |
| no fail-back of a paid forward | If the closing version has the peer's fulfilment, no quorum votes on the incoming channel without knowing the preimage. |

Three reachability properties guard each instance against being vacuous.

| Abstraction | Why it is sound |
|---|---|
| A close certificate counts as a session, and a revocation's quorum as a released secret. | Devices only refuse more. Under a recovery plan each device's share is an action. |
| A prepare certificate forms in one action, even after its voters have left the ballot. | Prepare votes affect no other rule. A second one for a ballot and number forms whenever two quorums need share only faulty voters. |
| A voter enters the next ballot at any time. | Timers only refuse more; `timeouts` checks what they give. |
| Only a voter's first entry in a ballot is kept. | Rank and locks only rise. After a rollback the minimum stands for both entries. |
| The other channel of a forward has no state. | It accepts any certified state as evidence, so the adversary uses each one at once. A fail-back vote is cast as soon as a voter would cast it. |
| A restart with an intact disk is any single adoption. | A Byzantine reporter can show any valid step, state or lock. |
| A rollback empties the disk. | An older record only refuses more. |
| Some instances prepare only some numbers. | Each number is its own instance of agreement. Others cover all four numbers. |

Not modelled: settings and amendments, offer statements, replaced peer commitments, sizes, key
replacement, archived slots, the ledger, and a lying or rolled-back device among the frozen K.

`timeouts` has only ballot numbers, timers and one honest coordinator's round trips, after an arbitrary
asynchronous prefix. With c coordinators and a timeout of T round trips, the close takes at most
c(T+1)+4, and that bound is reached. T must be at least 4: two polls, the prepare and the commit. With 3
the adversary delays the close past five times the bound. A round trip includes the client's poll interval
of 100 ms, so the first timeout of 2 s suits links of up to 400 ms, and slower ones wait until it has grown.

## Options

| Option | Result |
|---|---|
| Extend the two-step model | Its proposals are 30 fixed bits in one sequence, with no siblings of different kinds. Not tried. |
| One instance with everything | Not tried: one more rollback or ballot multiplies an instance by 15 to 470. |
| A tree of steps built from a list, and many small instances | Chosen. A new kind of step is one line. |
| Liveness as Stateright's `eventually` | It does not handle cycles. The honest close is a function of each state instead, and the timers have a bound. |

Wrong guesses:

- A second prepare in one ballot was expected to give two sessions. It does not, because a voter commits
  no second lock of a ballot. It blocks the close: two honest voters hold different locks of one ballot,
  and no proposal satisfies both.
- The first model let any two rolled-back voters prepare twice, even if they had lost their disks before
  the ballot. That counterexample was spurious, but the exact condition gave hole 4.
- The first deadlock of `UnpinnedRecovery` came from a tool that ignored a signed version. The check now
  tries every version, so that a deadlock is real.

## Results

```sh
cargo test -p lnquorum-model --test ballots -- --nocapture   # 16 s on 2 cores
cargo test --config 'profile.dev.package.lnquorum-model.opt-level=3' -p lnquorum-model \
    --test ballots -- --nocapture --ignored --test-threads 1
```

No property is violated in any instance below. They are 2-of-3 with one witness and one Byzantine
device unless the name says otherwise; `tests/ballots/instances.rs` and `large.rs` define them.

| Default instance | States |
|---|---|
| siblings of every kind | 1,008,490 |
| a sequence that reuses both base nonces | 218,068 |
| merged and plain steps | 18,756 |
| three ballots | 566,741 |
| forwards | 35,510 |
| restarts with intact disks | 92,400 |
| one rollback at any time, no Byzantine voter | 192,124 |
| two rollbacks after certification, no Byzantine voter | 243,938 |
| recovery with a hostile tool; with an interrupted honest one | 140,194; 78,378 |
| timers with 2 and 3 coordinators; at 3-of-5 | 13,074 to 30,574; 1,131,619 |

The ignored instances ran with 8 threads on a shared 32-core machine with a load of 30 to 60.

| Ignored instance | States | Time |
|---|---|---|
| `forwards_in_two_ballots` | 526,643 | 0.7 s |
| `forwards_on_two_numbers` | 673,857 | 0.9 s |
| `honest_recovery_in_sequence` | 660,523 | 1.0 s |
| `honest_recovery_in_two_ballots` | 1,164,971 | 1.6 s |
| `honest_recovery_with_restarts` | 10,187,281 | 12.8 s |
| `honest_recovery_with_siblings` | 857,354 | 0.8 s |
| `one_rollback_in_two_ballots` | 19,758,311 | 39.6 s |
| `one_rollback_with_forwards` | 16,544,481 | 24.6 s |
| `plain_steps_on_all_numbers` | 1,264,978 | 2.0 s |
| `recovery_in_sequence` | 691,399 | 1.1 s |
| `recovery_in_two_ballots` | 2,124,412 | 3.1 s |
| `recovery_with_forwards` | 6,176,623 | 12.1 s |
| `recovery_with_siblings` | 1,295,165 | 1.9 s |
| `restarts_in_sequence` | 2,080,025 | 3.5 s |
| `sequence_in_two_ballots` | 6,503,391 | 12.0 s |
| `sequence_of_three_steps` | 916,358 | 1.4 s |
| `siblings_in_sequence` | 517,622 | 0.5 s |
| `siblings_in_two_ballots` | 1,192,167 | 1.3 s |
| `siblings_with_a_byzantine_witness` | 347,377 | 0.6 s |
| `three_of_five` | 45,352 | 0.1 s |
| `three_of_five_in_two_ballots` | 2,455,732 | 5.7 s |
| `three_of_five_with_forwards` | 3,240,731 | 5.1 s |
| `three_of_five_with_recovery` | 9,868,544 | 16.3 s |
| `three_of_five_with_siblings` | 4,435,458 | 8.2 s |
| `two_of_five_in_two_ballots` | 121,012 | 0.2 s |
| `two_of_five_with_recovery` | 490,950 | 0.6 s |

Each rule is needed. The first three rows are rules of the starting design. The next two show that the
rank must replace its rules that only final commitments count, and that a vote on a child step locks.

| Without the rule | Violation |
|---|---|
| a vote on a merged step raises the stored watermark | no close: a sibling without a hold is certified |
| a voter's timer starts when it enters a ballot | the close is delayed past five times the bound: one voter stays ahead |
| recovery pins nothing | holes 1 to 3 |
| no stored secret in the rank | the closing version lacks a committed update |
| no step count in the rank | two sessions |
| a plain close needs only `close_quorum` votes (2-of-5) | two sessions, with a recovery |
| the revocation counts only with its certificate | secret and signature |
| a voter commits a number that it has revoked | secret and signature |
| an invalid step binds its voters | no close |
| no ballots; merged steps with fewer than 3K-2 voters | no close |
| a merged step stores a secret after `SignRemote` | the closing version lacks a committed failure |
| a voter in a ballot votes on steps | the closing version lacks a committed update |
| a voter in a ballot gives plain close votes | two sessions |
| a fresh or a locked proposal ignores locks | two sessions, in 2 and 3 ballots |
| a voter commits in a ballot that it has left | two sessions |
| ballots of `close_quorum` (2-of-5) | two sessions |
| a voter prepares twice in a ballot | no close |
| a fail-back ignores the preimages in locks | a paid forward is failed back |
| Restart adopts no lock; no pending step (two rollbacks) | two sessions; secret and signature |
| recovery names only certified versions | no close |
| a frozen device votes; a pin ignores locks | two sessions |
| a voter follows K-1 entries; no timeout; no owner | the close is delayed past five times the bound |
| K Byzantine voters; K rollbacks at any time | two sessions; secret and signature |

The rule that a ballot's certificate is never a parent has no mutation: a ballot decides a commitment,
not a state, so the code has nothing to use as one.

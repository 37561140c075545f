# A check of the overlapped log and of admission

It covers [the overlapped sync](overlapped-log.md), the order of a frame's requests, and [admission](overload.md). It found no loss of funds, and two wrong answers of `rotation drain`.

## Fixed

Each has a test in `crates/client/tests/client/drain.rs` that fails without the fix.

| Wrong answer | Cause | Fix |
|---|---|---|
| Without an update quorum, the drain failed with "a step that gets no certificate", although the step had one. | A voter that had missed the certificate reported the step as pending. Only promises removed it again, and they need an update quorum. | A start ignores a reported step whose sequence number is certified. |
| The drain succeeded while two voters had an unfinished step, for which the seals of a rotation with a replacement are refused. | The drain knew the log and the first five reports. The log can now lack a step. | The drain of a stopped node reads the report of every continuing voter. |

## Three tests that failed under load

None of the failures was reproduced in its own test, so the causes are the races that could be shown. No assertion, limit or timeout has changed.

| Test | Race | It now waits for |
|---|---|---|
| `device_that_is_lost_during_a_table_step_…` | A step ends a forward's budgets 500 ms after the channels are idle, and the test paused a needed device in that time. The first bug above gives the same message. | no budget, and no pending step of a channel |
| `scenario_8_…` | The same step can precede the partition. The test also took a restarted voter that did not answer as one without a pending step. | the same, and an answer from every voter that has started |
| `pending_route_outlives_force_close` | The channel counts as idle between the step that commits the preparatory HTLC and the one that fails it. Stopped voters then hold up the second. | that HTLC's failure |

## Found correct

- **No output precedes its sync,** by reading. Only `collect_votes` builds a certificate, and every state, event and secret follows from that. The gateway, openings and steps that offer our payments sync first. A standby gets a record before its sync, as it did before.
- **A lost note repeats nothing,** by reading. A fulfillment and its removal are two steps, so the state or the previous note has each preimage and history entry. A forward that lost its onion fails with a temporary code.
- **A second step at one sequence number stalls nothing.** A new test leaves an unlogged step on each number of voters, with two witnesses and with none. With witnesses, the successor misses two voters and later needs them. No voter is reported as faulty.
- **Stalls cause no more refusals.** `peak.toml` with three devices paused for 1, 3 and 8 s refused 922 of 7,715 arrivals, against 978 of 7,584 at `13ad014c`. These are single runs on a busy machine.
- **The 20 s of admission** precede the route, so the expiry is checked afterwards, and the 5 s for an offer start only then.
- **The simulation's excuse for a late secret** breaks neither P5 nor P6: the update was never acknowledged, and a secret that leaves time for a penalty is still checked.
- **The tutorial's description case** is as strict as before. An invoice with the three dropped characters can no longer be created or decoded, and the console's escaping is still asserted.

## Lesser finds, not fixed

- The simulation's excuse for a payment with one paid part also accepts another part that stays in flight for ever. Its condition, `may_lack_outcome`, needs only an earlier unknown answer and no lost host. The excused answer is exit status 3, never a wrong outcome.
- `drop_outdated_instructions` can now run after the crash of a lone node. It also drops the decision to fail an unrouted HTLC. A part that failed BOLT 4's expiry check can then pay its invoice, whose own checks still apply. A replayed onion gets an encrypted failure instead of a malformed one.
- After a crash with an unlogged step, a step of the client itself replaces the outdated note on the disk by an empty one. A second crash before the history's next commit loses that note's entries, which then appear as a `correction`.
- A long queue of steps no longer refuses our own payments, only forwards. No unit test of `load` covers `find_demand` or `decide_htlcs`, which choose what waits and what is refused.
- Other Python cases also call `process_until_idle` directly after `commit_updates`, and may have the third race.

## Not checked

Lying voters together with an unlogged step, beyond the simulation's seeds; a real power loss; a stall of the node's process or disk at peak; invoice payments in an overload; an overload of minutes.

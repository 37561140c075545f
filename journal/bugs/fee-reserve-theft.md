# A hostile node steals forwards through the fee reserve

**Found by** model-run reviews; see [the race](../reserve-race.md). Five patches to the shares each left a variant.

## How it showed

The node let unsigned routes expire, and the watchtower paid for their closes. Meanwhile a device signed a forward against a stale table, or against a
balance that lacked those fees. That forward got no share, and with an empty wallet its 1,000,000 sat were lost. A hidden certificate, a second watchtower
and a moved table each lost a forward too.

## Cause

A forward needed one honest device, a fee needed one honest device, and nothing ordered the two.

## Fix

1. **Assignments.** The table gives an allowance's outgoing half to one ticket.
2. **Confirmations.** Entries count only after an update quorum that has them certified has checked the balance and the fee locks. The attached checks prove
   a pending confirmation, so hiding its certificate gains nothing.
3. **Fee locks.** A watchtower stores its unconfirmed fees on a close quorum first, and takes the table from those voters.
4. **Takeovers.** A moved or upgraded table is confirmed only once it has the entries in flight.

This deletes the order of arrival, pending and unassigned shares, stored shares, and new allowances for several ids.

## The design that was not built

A first design had one entry for each HTLC and channel, a boolean lock for each channel that barred early releases, and no fee outside a share. Its model held.
But it could not pay for a channel without HTLCs, an unspent output held its allowance for good, and an upgrade or a move had to wait for all forwards. A lock with
an amount solves the first two: a confirmation counts a spent share again, so releases and expiry keep their rules. The model in `crates/model/src/reserve` has
that design's five legs and adversary, and adds fees without a share, expiry and takeovers. It does not contain the former rules.

## Wrong guesses

`crates/model/src/fee_locks.rs` has individual voters. The two models refuted four versions of the rule for a fee without a share. Any two quorums share an honest voter, but three need not.

| Version | Counterexample |
|---|---|
| Leave the total of the newest certified table. | The node shows a release to one watchtower, which spends the room. The other still pays the released share. |
| Leave the largest total that a voter of the quorum reports. | Two fees and a confirmation each miss one of the others, in a cycle. |
| Also adopt the greatest height of the other locks. | The same cycle, with unequal amounts. |
| Write the other locks back until the quorum has them all. | A fee leaves the larger of a released and a new allowance, and both get paid. |
| **Store the lock, write the table back, and read again.** | None. Chosen. |

Without witnesses, two close quorums need not share an honest voter, so the second round needs an update quorum there.

The models omit reorganizations, feerates, the reserve's outputs, several HTLCs on one channel, a third watchtower and a second move.
`fee_locks` holds for K = 2 with 3 to 5 voters, and K = 3 with 5 and 6. The search with 7 voters did not end in five minutes.

## Too few outputs

Nine paid forwards that expire together need 18 transactions in 13 blocks. With one output at 300 sat/vB, three were lost: a transaction above half of its cap
never split its change. It now adds up to two outputs, and all nine are claimed.

At 480 sat/vB three were still lost; [too-few-reserve-outputs.md](too-few-reserve-outputs.md) has that fix.

## Cost

- A forward waits for two steps of the table, each after a round of checks. 32 sequential forwards took 128 steps instead of 6.
- A confirmation needs an update quorum with current ledger views, so witnesses track the reserve.
- A fee from the reserve needs a close quorum, where K devices sufficed.
- A locked fee counts once for each watchtower key until it is at depth. A fee whose transaction is evicted counts until its input is spent.

Single runs on a shared machine of 32 vCPUs, with a load average above 120. All five passed, and refused nothing. **No run on an idle machine was made.**

| Workload | CPUs | p99 at `5aad9f0` | p99 with the fix |
|---|---|---|---|
| `peak` | 32 | | 1,374 ms |
| `slow_device` | 32 | | 1,226 ms |
| `jamming` | 32 | | 402 ms |
| `slow_device` | 4, at a lower priority | 435 ms | 11,795 ms |

In the last row the fix built a backlog of 500 payments, and a device took 2,233 instead of 1,963 us an update. An earlier run of it was stopped after 85 s, without a result.
The load differed between the runs, so how much of that difference is the fix's is unknown.

## Tests

`hostile_node::reserve_races` has the counterexamples on real voters and watchtowers, and `hostile_node::reserve_shares` the two original losses and the shortage of outputs.
In those two losses the forward's assignment is now confirmed before the decoys spend; the other order is `spent_share_backs_no_second_route`.
`fee_locks` in `crates/sim` and `crates/client` has crashes, a wipe, a rotation, lagging and lying voters, and the quorums.

## Cost on an idle machine

Three alternating runs against `5aad9f0`, as medians. At `1be3e92`, before this fix, the p99 of `slow_device` was 155 against 160 ms. At `284debb` it was 604 against 137 ms, and that of `peak` 296 against 82 ms.
CPU was unchanged. Other fixes lie between those commits, and this one was not timed alone.

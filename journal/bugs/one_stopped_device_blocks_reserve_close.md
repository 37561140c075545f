# One stopped device kept the reserve from paying for a close

**Found by** a model-run test without witnesses, with two watchtowers and an empty wallet. The table had one allowance, and an idle channel did not close in 150 blocks. That broke P2.

## Cause

[The fee locks](fee-reserve-theft.md) required an update quorum for a fee without a share, because two close quorums need not share an honest voter. Without witnesses, that is every voter.

## Fix

In such a cluster, every lock counts as at least the minimum lock, in confirmations and in other watchtowers' fees. A lock within it therefore needs no other watchtower to see it.
It must in turn leave what it cannot see: all allowances and other locks that the last confirmation counted, which the table now records.

`crates/model/src/fee_locks.rs` holds with that rule at 2-of-3, and finds an overdraft without each of its four parts. Ignoring finished allowances would have passed the regression case,
but a live one would still block the close.

## Cost

With fewer than 3K-2 voters and several watchtowers, 187,500 sat for each back no forward, at most 5% of `fee_reserve_sat` in total. Without an update quorum, each has at most that much unconfirmed.
If the balance has fallen below what the last confirmation counted, or a hostile node adds unconfirmed allowances up to it, the close still waits for the voter or the allowances' end.

## Tests

`regressions/cases/rotation/one_stopped_device_blocks_reserve_close.py`, and the tests of the minimum lock in `fee_locks` of `crates/sim` and `crates/client`.

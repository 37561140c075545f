# Without witnesses, one stopped device blocks a close from the reserve (open)

**Found by** a model-run test of [the reserve's redesign](fee-reserve-theft.md), which caused it.

**How it shows.** With two watchtowers, an empty wallet and one settled forward, an idle channel is not closed within 150 blocks.

**Cause.** A release below 1% of the limit gets no step, so the voters report allowances until their expiry. A fee without a share then needs an update quorum, which is every voter.

**Not fixed.** Two changes were considered, and neither was built:

- Leaving finished allowances out of a voter's total looks unsound. Another watchtower takes the table from its lock's quorum, but not the channel's state, so it may still pay that share.
- A step for each release that empties the table only narrows the fault. It remains if the device stops first, or while any other channel has an HTLC.

**Test.** `regressions/cases/rotation/one_stopped_device_blocks_reserve_close.py` is expected to fail.

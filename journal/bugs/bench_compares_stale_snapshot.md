# The bench compared the voters with an outdated snapshot of a peer

**Found by** a run of CI on a loaded machine.

**Symptom.** `lying_voters_block_no_update_close_or_penalty` reported P6: the balances were equal, but the voters had 3 HTLCs and the peer 4. On four busy cores, 14 of 31 runs did so.

**Cause.** The check was wrong, not the cluster. The last block lets the node fail back the forwards of a closed channel. If the voters lack that block, the node retries after 1 s,
but the bench takes a channel as settled after 300 ms. It then waited several seconds for the voters' catch-up, with the peers connected. So the voters had a later commitment than the snapshot.

**Fix.** The peers disconnect after they have settled, and take another snapshot. If a commitment has changed, they reconnect and settle again. They never reconnect while a channel is unsettled,
because that could hide a stall. The comparison is unchanged. None of 32 runs then failed.

**Wrong guess.** The withdrawal of steps. A longer quiet time was rejected: it only makes the race rarer.

**Test.** `update_after_the_settled_snapshot_is_in_the_final_snapshot`.

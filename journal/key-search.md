# How many slots a recovery searches

K old disks look intact, and lack every later channel. So `recover sweep` searched all 1,000,000 slots by key, which takes about 6 CPU minutes and nine passes over the UTXO set.
On Bitcoin the payout's three confirmations take longer than that, but on the simulated ledger the search was the whole wait.

| Option | Result |
|---|---|
| A gap limit, as in BIP 44 | Rejected. Only a peer's force close leaves an output to find, and peers can use 5,000 slots an hour without any. |
| A bound from the time since the last record | Rejected. At that rate, nine days reach all slots. |
| Faster derivation | Rejected. By a count of the curve operations it gains a factor of about 3, and the passes remain. |
| Exit before the search ends | Rejected. Exit status 0 would then omit funds. |
| **A gap limit only on devices that have caught up** | Chosen. |

A voter votes only after a close quorum has reported since its start or its last pause. If that quorum exceeds K, K old disks cannot confirm each other, so devices that have caught up know every slot that has had a channel.
Without witnesses the quorum is K, and a device that restarts after the loss of the others never catches up. Both get the full search.

A whole cluster that is restored from old disks does catch up. For that case the search keeps a margin of 16,384 slots, and widens to all slots at its first unknown channel.
It misses funds only if that happens and no unknown channel within the margin has an unspent close. `docs/recovery.md` says so.

The tests are `operator/old_disks_hide_later_channel` and `operator/restored_cluster_widens_key_search`.

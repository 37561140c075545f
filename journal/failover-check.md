# A check of the failover

A model that wrote none of the failover read its code, and then ran 3-of-5 clusters of real debug processes by [the manual](../docs/failover.md). It compared the commands' results and the history with what simulated peers saw.

## Found

| Find | Cause | Now |
|---|---|---|
| After a crash during `pay` and a switch back, `pay` exited with 3 for hashes that were never offered: 22 of 32 concurrent payments. | The part was on one disk and in no voter's record, so the successor let the channel forget its ticket. | A stored part without a record at the start has failed. A first fix looked after slot 0 was resumed, when the log may have certified that record. A part of format 4 never had a record, so new parts have their own status. `switch_back_blocks_unsent_payment` |
| A host whose bitcoind was 40 blocks behind stayed active beside a ready standby. Its new channel never became ready, and `status` was healthy. | The probe asked only whether bitcoind answers. | The hosts exchange their heights. `active_host_keeps_stale_ledger` |
| A second process in a standby's directory hung without a message. | It waited for the lock of the fenced marker. | It fails on `failover.listen` first. `second_standby_process_hangs` |
| On a standby that claims only on command, `status` asked to start the node. | One remedy served every missing node. | It names `takeover`. |
| After a forced takeover, the active host lacks the trimmed records even once the other host has returned with them. | A standby hands over only outcomes and close requests. | The standby [offers its records](standby-data.md#repairing-a-gap). `forced_takeover_ignores_returned_host` |
| Revoking a gateway's credentials was described for one host. | The standby has its own copy. | The manual names both. |

An automatic handover would fix the open find. It was not built, because a copy does not inherit its source's gap: after a new node key, a working process would be replaced once for nothing.

## Checked without a find

| Promise | Run |
|---|---|
| The history equals the peers' records, and nothing is settled twice. | Two runs of 150 s with forwards, invoices, payments and three closes, under about 50 faults in all: kills, also during copies and merges, pauses, wiped hosts, a detached standby, and both hosts active in turn without a link. The 6,013 forwards, 1,195 invoices and 794 payments matched in count, balance and fees, with no `correction`, and both hosts had one history. |
| A host that is behind the trimmed log claims only on command, and accepts no paid invoice. | A rolled-back standby and a wiped host, each with a forced takeover and the other's return. |
| An upgraded node keeps its fees, invoices, payments and history. | Programs of `17c5a26e` with 4,100 invoices, then a pair, a wiped active host, a rotation and a crash. |
| A rotation and a new node key work with the data log. | A drain that waited 10 s for the voters caused no takeover. A new key cancelled the invoices, and no hash was paid again. |
| A full log refuses only what it must. | Forwards continued, and all recovered with the standby. |
| The table `[failover]` can be removed and added again. | A standby did not replace the lone host, and later copied its history. |
| A lagging bitcoind gives no wrong history. | A lagging fallback, a start on it, and a takeover by a lagging standby after a close. |
| Openings survive a takeover. | Eight kills during `channel open`, half with a stopped standby. |
| A gateway's caller can repeat its call on the other host. | Two handovers and two kills, each in the middle of an update. |
| Bad input gets a clear error. | `handover`, `takeover`, `peer`, and 34 variants of `config.toml`. |

A lone node now needs an update quorum for `invoice` and `fees set`, which fail after 20 s without one. A new cluster needs all devices for the first of them, as for its first channel.

## Not checked

Any time limit, a release build, more than 8 channels, partitions and slow disks with real processes, lying voters, HAProxy, the dialing order, a pruned bitcoind on the standby, a power loss, a breach across a takeover, and a standby that is away for three days.

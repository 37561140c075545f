# Rotation

A stolen device counted as compromised for the life of the cluster, and the only remedy was to close every channel.

## The handover

The hard part is not the keys but the votes. The old roster's Byzantine voters are not the new one's, so an old and a new
quorum can intersect only in voters that lie in one of them.

| Option | Verdict |
|---|---|
| Change the keys, and let the usual restart reports transfer the votes. | No. Prepare votes and promises are not reported, and a pending step with a point of the old keys fails validation. It also needs no later compromise before every voter has started. |
| A checkpoint that a quorum certifies, then a quorum of seals that every new voter adopts; slots with unfinished steps become close-only. | The first design. It runs beside updates, but the voter needs rules for old locks, entries, promises and proposals, and a hostile node can split the checkpoint vote. |
| Every continuing voter seals, and the rotation proceeds only if all have whatever may be decided. | Chosen. All of them must take part in key generation anyway, so unanimity costs no availability. A voter adopts nothing from a seal, so a liar can only stop the rotation. |

The price is a pause of the cluster, in which updates wait. A sealed voter cannot vote on closes, so between the seals and the installation only a recovery closes.

The first version needed every voter stopped by hand, so the pause was as long as the operator's way between seven consoles. Now a
command holds a file lock, at which the running process closes its stores, and loads its directory again once the lock is free. The
command's death frees it too.

Three further simplifications followed:

- **Old certificates stay valid.** A quorum of old keys includes K devices, which would have every carried secret anyway. So no checkpoint lists
  the states, and `verify_quorum_of_any_roster` falls back to the earlier rosters. Single statements and [decisions](rotation-review.md) count only from the current one.
- **The corrections are in the manifest.** They are public, so backups, recovery from keys alone and coordinators get them with no new record.
- **The mask key derives from both identity seeds.** A stored ephemeral key would need its own erasure, and one in memory would not survive
  a repeated command. Whoever has both seeds of a device is in both compromised sets, and the secrecy test gives them those masks.

## What the first design left out

| Item | Handling |
|---|---|
| The output log has old terms of secrets that a void step never revoked. With a stolen device, two later ones would complete them. | The log is cleared. Free pages kept such terms, so the installation also runs `VACUUM` and truncates the write-ahead logs. `secure_delete` would add writes to updates, and miss pages that are already free. |
| States have the old share points, so a coordinator would blame every honest signer after one wrong share. | The manifest has the new ones. |
| The node's log has free slots, and perhaps unsent steps, with points of the old keys. | Free slots are dropped at load. The drain finishes the steps, and each voter requires that its last epoch is the drain's. |
| Without witnesses, a replacement completes its start with two reporters, which may both lie, and three devices are a close quorum. | A device signs no commitment that the carried points show as revoked. The model finds this without the rule. |

The first end-to-end test of a second rotation failed: the carriers used their old keys without the earlier corrections.
The check of each corrected sharing against its public key stopped it before any key was erased.

## The pause

One run of `stolen_phone.toml`, with about five runnable threads for each core:

| Phase | Seconds |
|---|---|
| key generation, beside the updates | 0.5 |
| the node's shutdown, and the drain's own takeover | 3.4 |
| closing and loading the stores, and the seals | 3.0 |
| share points and summands | 1.3 |
| checking the corrections, and the signatures | 1.4 |
| installation, and the node's takeover | 2.9 |

No phase dominates, so tuning cannot reach a pause that peers do not notice. That needs a client that changes its roster in place and replaces
the old points in steps that its callers have prepared, and voters that carry a slot's nine constant secrets before the drain. The first is built below.

Later runs at a high priority, timed by the files of each phase, in seconds. Other jobs kept the load average far above the number of cores.

| Phase | 2,000 channels, before the store's erasure | 2,000 | 2,000 | 20,000 |
|---|---|---|---|---|
| the node's shutdown and the drain | 1.0 | 1.7 | 6.6 | 3.0 |
| loading the stores, and the seals | 1.0 | 1.7 | 1.1 | 4.8 |
| share points and summands | 0.3 | 0.4 | 0.4 | 2.9 |
| check, signatures and commits | 0.4 | 0.4 | 0.5 | 3.5 |
| installation | 0.2 | 1.1 | 1.0 | 6.7 |
| slowest arrival | 3.7 | 6.0 | 10.2 | 23.0 |

The erasure probably explains the longer installation, but the runs did not alternate. The cause of the 6.6 s drain is unknown.
After its restart the node also refuses forwards until a watchtower has completed a pass.
Queueing the arrivals in the simulated peers would report no refusal and repair nothing, because real peers are disconnected.

## Keeping the peers

| Option | Verdict |
|---|---|
| Keep the peers' sockets, and restart everything behind them. | No. Every channel would need `channel_reestablish`, which only a new connection allows. |
| Replace the client inside the running node. | No. It reloads the log, and needs a takeover and promises for every slot. |
| Change the roster inside the client, and replace the old points in prepared steps. | Not needed: if the drain waits for each channel's task, no prepared step exists. |
| Hold the channels' tasks, and change the roster inside the client. | Chosen. |

The client keeps its epoch and its ownership of each sequence number. It drops the points, nonces, free slots, promises and decisions of the old roster.
Earlier manifests stay in memory until the process ends, because callers borrow them. Every failure ends the run, which is the earlier behaviour:
the files of an attempt have the epoch in their names, so a node must not resume with the old roster under that epoch.

Keeping the peers did not end the refusals by itself. In the first run, on an overloaded machine, the node took the backlog for an overload. It refused 352 arrivals
in the two seconds after it, with `slow_steps`, and admitted old HTLCs only in the background, the last after 26 s. With a catch-up period as long as the pause,
no run had a refusal before the workload's closes.

## The phases on an idle machine

Each row has the seconds until the slowest voter had finished it, from timestamps added to the rotation of `7aca376`. Each column is one run on 32 cores.

| Phase | 2,000 channels | 2,000 | 100,000 |
|---|---|---|---|
| drain | 0.17 | 0.17 | 1.3 |
| stopping the voter, and closing its store | 0.65 | 0.90 | 2.5 |
| loading the store, and the seal | 0.08 | 0.06 | 3.2 |
| exchanging and checking the seals | 0.20 | 0.24 | 13.1 |
| share points and summands | 0.21 | 0.23 | 6.8 |
| checking the corrections | 0.36 | 0.37 | 14.2 |
| signatures, commits and the manifest | 0.11 | 0.11 | 2.9 |
| rewriting the records, and installing the keys | 0.12 | 0.14 | 6.3 |
| closing the store again, and reading the manifest | 0.29 | 0.29 | 12.0 |
| starting the voters, and their reports | 0.21 | 0.18 | 4.3 |
| pause | 2.40 | 2.69 | 66.5 |
| erasure, after the pause | 0.03 | 0.03 | 4.1 |

No size limit was reached with 100,000 channels. The node logged a refusal with `no_watchtower` at an unknown time of that run, but no arrival was refused.
On an overloaded machine such a run did not get through its set-up. The exchange has about 19 KB a slot, of which the seals are 12, so a relay's 4 GiB end near 220,000 slots.

The changes to the voters were timed only together, and not against their parent on an idle machine.

- The erasure's `VACUUM` runs in the resumed voter. A marker file makes the next start repeat it.
- Slots without an output, a pending step or a stored step are not rewritten. That is every slot of a witness.
- Seals and shares are read in parallel, and the polls take 5 ms in place of 20 and 100.
- From `rotation init` on, the voter flushes its journal every second. The guess was that this would hide the first close. In the benchmark
  only 0.2 s pass between that command and the drain, so the voter's stop waited for the first flush. An operator takes minutes, but that case is not measured.

An arrival within 2 s needs about one second less. Not built:

| Option | Estimated gain at 2,000 channels, s | Cost |
|---|---|---|
| Carry the nine constant secrets of each slot before the drain. | 0.4 | A further round, and a list of targets that all voters share before any seal. |
| Close the store without moving its journal into the table. | 0.4 | Each open then recovers and loads the journal. |
| Seal and install inside the running voter. | 1.1 | The store's lock would no longer exclude a vote between the seal and the signature. |
| Send only digests in the seals. | 0.15 | A replacement needs the targets from another file. |

## The model

`crates/model/src/rotation.rs` has one channel and one sequence number, with a role for each voter: stolen, retired, Byzantine in both
rosters, with a leaked backup, or compromised after its erasure. A seal and the signature are one transition, because a voter signs only if its
records still equal its seal. A ballot is one commit vote on one of two versions, and a stored proposal counts as a pending step. Recovery
is a property: no K honest holders of one roster's keys are unaware of a revocation. It has no second rotation and no resolved channel.
The largest instance of 2-of-3 has 8.9 million states. 3-of-5 passes with steps and no witnesses (152,976), and with ballots and two witnesses
(222,838). With steps and two witnesses it did not end in four minutes.
Each of nine mutations violates a property.

`rotation_votes.rs` has the signatures, requests, commits and aborts, without a channel. For seven shapes from 2-of-3 to ten voters (at most 2,404 states),
both quorums never form, also with K-1 Byzantine voters, and working voters always reach one. One permanent failure can split them. Each of four mutations violates a property.

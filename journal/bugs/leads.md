# Leads that nobody has settled

Model-run tests of the fixes left these suspicions. [verdicts.md](verdicts.md) settles many of those before "Second tests". Each section names what was tested.

## The core

1. **A wiped voter on a slow link starts about ten times more slowly than its bytes require (S13).** With 2,000 channels (about 12 MB) it took about 170 s at 5 Mbit/s and 510 s at 2 Mbit/s, once each,
   mostly shown as `silent`. Three coordinators each send the states, and after a timeout six reports each (crates/client/src/catch_up/state_transfer.rs). Untested under load.
2. **A state near the 4 MiB limit, such as a full allowance table,** cannot cross a link below 3.4 Mbit/s within the request timeout, and is then queued again (`send_state`). By reading.
3. **Slot 0 holds 1,024 approved payments** (`MAX_PAYMENT_COUNT`), and the node keeps paid ones until their approval expires. The 1,025th within that time is probably refused. By reading; the promises list no such limit.
4. **After a start with an empty disk, `channel list` showed closed channels as `ready` or `shutting_down`** (one load run, listed within seconds of the start). It probably ends with the ledger search.
5. **`channel open` exited with 0, and the funding never confirmed** after `data/client` was lost 2 s later (one load run). Probably the feerate rose and no process had the plan to bump it.
   Likewise, one funding and two mutual closes stayed unconfirmed in runs that ended with only the watchtowers.
6. **The known `stall_after_lost_statements` needs no amendment.** After the node exited on a disk error, the sign check failed with `funding_confirmed` for another channel, probably the incoming one.
   The healthy outgoing channel stalled until its deadline, and was force closed (one load run).
7. **Not run:** a hostile node against watermarks, ballots and decisions (read only; nothing found), the memory budget, the byte limits of steps, states and amendments, and runs above ten minutes.

### Harness

`run_load.py`, `deployment.py` and `link_proxy.py` extend those of `record/` with ENOSPC, EIO, blocked syncs and lost or torn unsynced writes (`disk_faults.c`, which needs gcc), bandwidth limits and two-block reorganizations.
The library does not model lost directory entries or truncations. `check_record.py` is unchanged, and gave these false alarms:
a breach whose secret was unacknowledged when the node exited on a disk error; an exit that came after its disk fault had ended; an unanswered `funding_created` whose output the simulated peer funded;
and closes for payment parts that the peer held until their expiry.

## Clients and connectors

Seen:

1. With `estimatesmartfee` hanging at both watchtowers, one closing channel sufficed for `no_watchtower`, at one block in 10 s. Real block intervals may hide it. crates/onchain/src/watchtower.rs (`report_passes`).
2. Known, under "Elsewhere" in `gateway/funding_replaces_withdrawal`, and repeated 3 of 3: `ForceClose` pays its fee from an input of a signed funding.

By reading only:

3. A claim or funding in our own mempool is never sent again. If its relay was lost and it has no deadline, it waits for a higher estimate or the mempool's expiry. crates/onchain/src/broadcast.rs (`compute_fee_target`), crates/onchain/src/funding.rs:23.
4. `is_history_known` is true for an unwatched outpoint, and a voter watches one only at its next commit. Right after a state transfer, `check_unclaimed` may pass without a look-up. crates/ledger/src/follower.rs, crates/voter/src/committer.rs:52.
5. A watchtower keeps a preimage from its own mempool only in memory. A node with another mempool does not learn it, and a restart after its eviction loses it. crates/onchain/src/mempool.rs.
6. A broadcast whose reply is lost is refunded to the fee budget, although it can confirm (O11). crates/onchain/src/fee_payment.rs (`broadcast_within_budget`).
7. Initial block download or an old version leaves a view fresh for 60 s more (O15). crates/ledger/src/synchronizer.rs (`synchronize_repeatedly`).
8. With fewer than K fresh voters, `update_watchtower_lag` keeps its last verdict, so invoices may be settled without a watchtower (O5). crates/client/src/watchtowers.rs.

Not tried: the peer connection pools (read only); the Rust client alone; the gateway through a rotation with `--replace`, or an upgrade; liars under load; pins with separate mempools.

`separate_ledgers_check.py` is the load script and checker, with one sim-ledger for each participant. Run all scripts from the project's checkout.

## The operator's tools

Seen:

1. With an estimate above `max_bump_feerate_per_kw`, `recover sweep` counts open channels of any size as "resolved" and "abandoned" (2 x 5,000,000 sat at 510 sat/vB). The docs admit that only for closes above half the stake. crates/onchain/src/commitment.rs, `is_worth_fee`. By reading, the drain can take every fee input if the estimate falls before the next pass; one run did not show that.
2. `recover status` sometimes warns "cannot store the ledger index", with `File exists` or `database is locked`. Probably the explicit and the background store race. No harm seen.
3. In 1 of 59 random recoveries, `audit --colluders all` reported a signature and a secret, with two of the frozen devices as the colluders. That fits the admitted risk of a lying device in a recovery; it was not traced.
4. With the changelog's order (the node before the watchtowers), a waiting part of a multi-part payment is failed at the start, for lack of a watchtower's pass. No loss.
5. A channel that never had an HTLC gets `channel_open` instead of `opening_balance` when the history begins.

By reading:

6. With three voters that dial out, a listening device's console reaches only four, so it cannot free the version of an expired amendment. crates/console/src/operator.rs, `read_amendments`.
7. `setup keygen` without `--wait` exits with 0 while it still waits (M8).
8. `audit` with two directories of one device silently keeps only the last. crates/console/src/audit/logs.rs, `load_directories`.

Not run: a kill during the store's migration; a recovery that spans the upgrade with intact disks; the gateway across an upgrade; reorganizations during a recovery; lead 6 of the earlier `operator/leads.md`.

## Own keys and limits

Seen:
1. After a rotation, `approval submit` of the last recorded amendment tells a wiped voter's operator to "approve the same file again". `submit_to_voter` sends `AdoptAmendments` only if `version < file.amendments.len()`. A running node or watchtower repairs the voter.
2. CHANGELOG.md has no upgrade from 5aad9f0, and says that frames are at version 4.

By reading; not run:
3. `OfferStatement::verify` accepts any roster. A replaced key and K-1 other old keys could sign statements on a later commitment; that needs K keys of one roster.
4. `Hold` (ballot.rs:175) and `status` accept an earlier roster's amendment without proof that it was recorded. A replaced key can complete one that two consoles had approved.
5. `ProbeExpiry` is a vote rule, so a step can name settings from before `max_expiry_distance_blocks` was tightened. Probes skip the version check.
6. `ProbeExpiry` gives a lagging voter a violation, not `NotYet`, so a probe near the bound can split a vote.
7. `collect_stored_votes` needs five refusals. With one voter locked on a format 4 step and two down, the slot waits. After a rotation that includes a pending `AddPayment`.
8. Wiped and replacement devices never get the `EarlierFormat` mark.

## Invoices and statements

- The gateway has no receipt call, only `RecordPreimage` per slot. A node behind it that loses its disk between two calls still has the loss
  that 2c52846 deleted from docs/security.md.
- A receipt is released while both peers are offline. Three voters are then down until the large part times out. The node still sends the
  preimage for the small part, although nobody has seen it.
- `take_ownership` is not due for a restored channel in `Shutdown` whose part is `Unroutable`; its receipt would be cancelled after 60 s.
- A standby with a copy of `data/payments` completes a voters' receipt with `has_invoice` false, so the invoice stays open for a second payment.
- At the probe limit, one refused HTLC drops all valid ones in its commitment, although they would be the replacement's change.

`drafts/` has the scripts that passed (load with faults, rotation, gateway). They are not formatted for CI.

## Claims and payouts

- A forward that is paid on chain during an outage that ends 1 block before the expiry, with an empty wallet: `channel close --force` still waited for a watchtower after 20 s (2 of 2; the journal admits it). The claim came only in later blocks, probably from the swept outgoing balance.
- By reading: a funding that `find_mempool_conflict` refuses keeps its lease, so a fee bump of the conflicting withdrawal gets `Reserved`.
- By reading: a conflict in one part gives exit 1 and "propose the rest again", although an evicted other part can still confirm.
- By reading: `read_holder` needs `txindex` for a confirmed parent, so a recovery without it frees no input of an HTLC transaction.
- Not tried: keyed anchors, separate mempools, lying voters against the combined history, the gateway's `Withdraw`, the cost of `record_claimable_htlcs` at 2,000 channels.

## The gateway and rotation

- `require_evidence` treats the tip of the gateway's own bitcoind as current. A standby whose bitcoind lags would refuse valid `htlc_failed` evidence with FAILED_PRECONDITION. `accept_payment_part` also compares the voters' height.
- `GetChannel` on a retired slot that the peer has closed probably fails too, and so hides `closing_transaction`.
- b2005bd covers forwards only. An unoffered part of an approved payment whose sibling was claimed on the ledger probably cannot be removed, and gets no event.
- `matches_held_commitment` accepts any suffix of the additions, including no updates, on a gateway without a note. The proto promises FAILED_PRECONDITION for other arguments.
- A repeated `setup init` with another `--listen` or `--ledger-url` probably exits with 0 and keeps the old values.

## Recovery and slow links

Seen:

1. A standby with 500 channels behind 2 Mbit/s recovers its states in 73 s, but serves all channels only after 228 to 240 s (2 runs).
   In the traced run all peers were disconnected once in between. `BITS_PER_S=2000000 TIMEOUT_S=300 core/slow_link_reports_never_complete.py --node`.
2. With three stale voters, fail-backs wait, but `status --json` has `problems: []`. The ported `stale_voters_*` cases dropped that from their docstrings. New forwards are still offered.
3. In `slow_voter_grows_node_memory`, 1,455 of about 14,400 forwards failed, in bursts. The load average was 200 to 300, so CPU starvation is not ruled out.

By reading:

4. `read_pending_holds` (88bb1fd) has no overall deadline, unlike `read_later_states` (767d79d). A lying source voter that advances `next_slot` by 1,
   or lists many pending steps, can delay `recover plan --source` without a practical limit, and its unverified records accumulate in memory.
5. `get_device_feerate` counts connected devices that are silent or starting, and `diverged_at` is reset only by a claim.
6. One unfunded pending opening makes the end of `recover wait` and `sweep` depend on `scantxoutset`.
7. The default search without any record (`max_slot_count` slots) is bypassed by `--slot-count 100` in `upgrade_hides_lost_state` and in three `recovery_*` cases. It was not run.

## The fee reserve

- `FeeLock` keeps every replaced version of a fee, and `check_size` allows 16,384 / watchtower count. In a congested mass close
  (400 fee inputs, 21 replacements each) voters would refuse the lock, and so every reserve fee, shares included.
- A dead watchtower's lock counts once for each key after its fees have confirmed. `status` does not show locks.
- A takeover inherits an oversized allowance of any live HTLC, so a move may not free a table that a hostile node has filled.
- A table that is left between its takeover and its confirmation, and later moved back to, accepts no entries, and so may not take over while HTLCs are in flight.
- `AssignmentRelease` accepts no ledger evidence, so an HTLC whose first outgoing channel was force-closed may get no second route.
- Witnesses now track the reserve, so their bitcoind must serve the wallet scan. CHANGELOG.md has no upgrade note for that.
- README.md:26 still has the "open fault".

## Closes and fundings

- `withdraw_without_node` on a gateway's host ignores that gateway's reservations.
- Only the gateway's `ListOutputs` shows reserved inputs. `wallet outputs` and `propose withdrawal` treat them as free.
- The gateway's `SignFunding` neither reserves inputs nor checks reservations.
- The gateway releases a funding's inputs at depth 1, so a reorganization with an eviction leaves them free.
- `is_kept` in close_guard.rs returns before the voters store a close request. If the node then dies and the mutual close is evicted, no watchtower continues.
- CHANGELOG.md does not say that a wallet with one output now opens one channel a block.
- Not probed on the programs: aa10d07, `follow_close_requests` under faults, upgrades from 5aad9f0.

## Receipts, fee inputs and amendments

- d466f8b: a pending payout of 5aad9f0 has lock time 0, so an upgraded sweep neither bumps it nor redirects it to a newer plan's destination.
- 9178359: a pending wallet withdrawal of 5aad9f0 has lock time 0, so it counts as a funding and is no holder.
- bc60ced: the check of the funding output before a reestablish is only in the node, not in the gateway.
- e31619f: only the latest version's digest is compared. A voter with an abandoned version 1 that receives version 2 first may keep its version 1.
- docs/recovery.md still says that a payout's fee is never raised.

## Payments and older settings

1. `pay` exits with 1 for "the payment may be paid" on a hash that was paid (empty disk, switch back). Anything uncertain should be 3, and docs/node.md tells the operator to repeat on the standby.
2. Double payment by ticket reuse: `send_part` records `Failed` if `RoutePayment` errs. If no voter saw that step, a standby can pay with the same (slot, ticket). After a switch back, `is_part_failed` is true, and a new approval replaces the entry. My attempt missed the window: it failed earlier, at the epoch confirmation. Cut the links or fence between that and `RoutePayment`.
3. `add_payment` of another hash removes an expired entry with an unknown outcome, after which a new approval is accepted.
4. cbb58cf: the second `check_conflicts` hides an error of `advance_parts`, so a refused part gives status 3 without its cause.
5. `forward_twice_*` mutations have no run that removes only `fee_reserve`.
6. ae1843d makes many more pending format 4 steps need K votes after the upgrade. Not tested.

## Allowances, receipts and reorganized closes

- 576953a: RequestAllowance holds the slot's lock for 10 s while the allowance is unconfirmed. Eight concurrent calls made GetChannel exceed 15 s (once; outside "one call at a time"). ForceClose was unaffected.
- e013e54, by reading: after the timeout, two cancellations and one release among the K devices now count as released.
- 63d2e3a, by reading: `resume_reorganized_close` also applies to a peer's commitment in phase Shutdown, and the resolver sends no second Closing event. One probe was inconclusive: no fail-back, and the incoming settlement was not checked.
- c87ddc1: the node's three-block claim without watchtowers is untested (errors in the probe).

## Second tests: connectors

- **Unexplained, once:** after SIGSTOP and then SIGCONT or a kill and restart, device0 logged nothing and refused connections for 100 s, until its next restart (logs/silent_voter_*). Its exit status was not recorded. The shell job that launched the harness ended in the same second, so the harness is suspect. A rerun with 1,000 more restarts did not repeat it.
- `unroute_htlc` for a forward that is fulfilled only in a split step's version returns `UNAVAILABLE` ("the voters refused"), not `FAILED_PRECONDITION` (work/resolved_rotation.py split, 3 of 3). The step was submitted, so a repetition may abort the incoming channel. It takes a caller's mistake.
- Above the budget, one `cancel_ticket` on a channel above 32 KiB hangs, and blocks that channel's later fulfillments (work/memory_budget.py). Within I2, but `status` does not report the exceeded budget.
- Read only: `BroadcastFunding` lacks the `check_slot_unretired` that 5e2d614 added to `SignFunding`.
- Read only: `BroadcastFunding` releases inputs at depth 1, so a reorganization leaves them free until the next call.
- `resolved` did not arrive while an incoming HTLC without a preimage stayed unspent, 200 blocks after its expiry. Probably intended; gateway_load.py no longer requires it there.
- Not run: I1's byte limits, I5, the handshake, control and TLS pools, c87ddc1, and 5e2d614's retired slots and repeated drain.

Load scripts with checkers are in work/ (`. work/env.sh`): gateway_load.py, hostile_caller.py, lifecycle_stages.py, memory_budget.py, resolved_rotation.py.
Failures that they print and that are no finds: lifecycle_stages.py reports the documented closee replay after a restart, and 3 unresolved channels a run (presumably those force closed with an unexpired HTLC; not verified); resolved_rotation.py lists the peer's 565,000 sat as unspent.

## Second tests: operator

Seen:
1. `status` shows `-` for SECRETS TO COPY and LAG of a voter that dials out, and counts it as healthy. So the runbook's "let each copy finish" cannot be checked there. No loss was tried.
2. With one witness, three dialing devices and both coordinator keys replaced, a wiped listening device stays `down` (work/sequence_fuzz.py 11). docs/approvals.md admits this; its remedy was not tried.
   That `status` also printed "at least one is current" above the only watchtower's "NO pass".
3. If HTLCs and old multi-id allowances fill the reserve, step 6 of the upgrade prints CANNOT forward until HTLCs end (once). No loss.
4. A recovery of intact devices with a full slot pool but no channel searches all 1,000,000 slots.

By reading:
5. A paid, approved payment whose entry has expired and is removed is in neither source of `list_certified_parts`. Another host may pay it again within 24 hours, under the daily limit.
6. No code that I read copies receipts or offer statements to a wiped voter while the node keeps running.
7. 328e027: a repeated `sweep` counts an uncertified channel that is already closed and swept as `unfunded_count`, and so always says to run it again.
8. dc25e52: the wait has a fixed deadline of `IDLE_TIMEOUT`, not one since the last progress, and reads only voter 0. Three runs with voter 0 at 600 ms passed.

Harness: in the load runs ops1 and up1 to up3, channels were force closed during the final fast mining, while the script held HTLCs past their expiry.
After it resolved them first, up5 and up7 had no such close. The "P8 updates continue" rows coincide with the upgrade's planned stop.

## Second tests: record

1. **Two `channel open` commands exited with 0, and their fundings never confirmed** (run g, once, keyed anchors, a9b1de45 and ef95af99, at 30.6 s).
   Withdrawals followed at 30.6 and 34.8 s, then a depth-1 reorganization and a failover at 38 s. Either the reorganization evicted the fundings and the standby has no
   funding plan (node/src/channel/funding.rs:21; close to a suspected issue), or the withdrawals replaced them. 
2. **`channel list` shows resolved channels as `closing`** about 4 s after a start with an empty node disk (run d: 30 entries; run long: 24). It may be transient; the duration was not measured.
3. **A close at an HTLC's deadline sends no `error`** to the connected peer (node/src/monitor.rs:152 calls `mark_closing`). The peer's commitment_signed gets no reply, so after 60 s it drops
   the connection with all its channels. 7 reply timeouts in 3 runs; 2 were traced to this.
4. **A rotation is refused after a witness has missed a force close** (run g; its link was down for 7 s). The refusal is documented. But `drain --wait` and `join --wait` did not exit within 100 s
   after every `switch` had exited with 1, and the node made no update meanwhile. Blocks continued, and a forward of 6,810 sat was both claimed downstream and failed back, probably as a write-off (N14).
5. **A restart resets the 60 s timeout of an incomplete payment** (N5; node/src/invoices.rs, `expire_part`). Two parts waited 115 s.
6. **Memory had no plateau after 26 minutes** at 8 forwards/s: device0 18 to 52 MB, witness0 16 to 46 MB, node 46 to 77 MB; about 0.8 MB a minute at the end. It may be caches.
7. Three `pay` commands of run long did not exit within 100 s. Each had a part on a channel that closed, which the checker exempts.
8. **Run h (recovery ending), not examined:** `approval submit` exited with 3 forty times. One `pay` exited with 0 although the checker saw no fulfilled part (be4878a237dd; it does not
   trace preimages on breached channels). Its "exit status 1: a close has no effect" is probably the recovery's own close. Run i repeated lead 2 (46 entries).

## Second tests: payouts

All by reading only:
- `pay` exits with 3 for any unreachable node, also on a first run.
- `repeat_receipt` counts a part on a channel missing from the registry as paid to any peer.
- The gateway maps `WithdrawalError::Failed` to UNAVAILABLE, so a caller cannot tell a policy refusal from an outage by its code.
- A hostile node's `SetFundingTerms` can name any inputs, and so delay withdrawals until that channel is force-closed.
- Not run: 8,192 records, 1,024 approvals, reorganized fundings, the gateway.

## Second tests: receipts

- `admin/src/recovery/receipts.rs`: a part that the node *failed* counts as finished, so a recovery with one minority record claims the rest and reveals the preimage. It also claims until 1 block before the first expiry, although a claim takes 2.
- `PreimageTally::is_complete`: a height of `None`, or of a lagging ledger view, counts as timely. K voters that resume from a pause may turn a late write into a complete one.
- A multi-part receipt that the memory budget refuses is `Accepted` in the node's memory, so its parts wait until 4 blocks before the expiry, not 60 s.
- A running node does not encrypt a released receipt again for an added watchtower.
- The gateway ignores a failed `record_receipt` after 1 s, so its records are not atomic then.
- README's known issues 4 to 8 and CHANGELOG line 46 were not updated with e68346e6.
- `fail_claimed_forward` (97a60731): its comment and name still describe a watchtower that loses its memory.


| Test | Was the old one wrong? | As strict? |
|---|---|---|
| `timed_out_receipt_is_released` | Its precondition no longer holds (ran it: the watchtower closes). | Same assertion, but no live watchtower during the outage. |
| `receipt_harness`, `released_receipt_outlives_part` | It needed the plain preimage. | No: nothing is disclosed, and one batch of blocks hides `disclosure_without_quorum`. |
| `node/receipts.rs` | No: it stated N5's 19 blocks. | No: the same input now expects fulfillment; failure is tested at 4 blocks, with the watchtower down. |
| `recovery_uses_a_timed_out_release...` | Design changed. | It tests only the listing; `may_claim_receipt` has only the two cases. |
| Other client tests | Cancellations no longer exist. | Equivalent or stricter. |
| 97a60731, de3f654c | A second path hid the mutation. | Yes; `watchtower_gives_the_voters_a_preimage...` covers that path. |
| e2833836, 6ed3116f | New cases only. | |

## Second tests: reserve

- Not run: unsigned-route decoys through the gateway, against a real claim that cannot pay for a split and so yields to a backlog in its last block.
- Not run: a restart that limits a close to 117,000 sat while its change has extra outputs; a full allowance table without witnesses beside a stopped device.
- Not run: a rotation or an upgrade between a transfer and its payout; a withdrawal from the reserve with several parts.
- Seen: the console shows "Withdraw from the wallet" and "transactions 1" for a withdrawal from the reserve, and does not mention the transfer.
- Seen: without witnesses and with two watchtowers, a reserve of 300,000 sat backs 0 sat; `status` does not name the minimum locks, and advises raising fee_reserve_sat, which cannot help.

## Second tests: rotation

By reading: a watchtower write between two switch commands forces an abort (publish_records); a sealed voter cannot republish .records; a partly copied .vote is not polled again; inherited.bin is not deleted. Not run: inherited records, liars, docs as typed. work/table_step.py direct: see work/t.direct.log.

## Second tests: settings

- Read only: `earlier_votes` (voting.rs:285) lets K-1 liars and one honest voter without the amendment, even a witness, restore older link limits (Open terms, write-offs, confirmation_depth) on all voters. Before, a successful `submit` left at most 4 of the 5 required votes. docs/security.md says that an amendment binds the devices that have it.
- Read only: a rotation's seal does not pass wallet fee counts to replacements. docs/security.md:51 names only a lost disk.
- Read only: `lacks_confirmations` covers forwards, not `pay`. The comment on `check_settings_version` in status/diagnosis.rs is outdated.
- Load: 1 to 3 s after the final restart, `closed` channels were listed as `closing` (40 of 40 and 10 of 42). It did not repeat with 4 channels; possibly an unfinished scan.
- Load without witnesses: one channel closed on the peer's "channel_reestablish for an unknown channel". Not traced; possibly an interrupted opening.
- Not run: write-offs in flight, `renew_older_close_request`, a missing fee estimate, the retransmission rule with a hostile caller, a rotation after a withdrawn step.

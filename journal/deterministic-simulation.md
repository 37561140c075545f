# Deterministic simulation

## Problem

The model check covers the quorum rule on an abstract channel. It says nothing about the real state
machines, the rules that span channels, or the client's retries. Process tests cover those, but one
schedule at a time and not repeatably.

## Options

| Option | Why, or why not |
|---|---|
| Run the daemons under `turmoil` or `madsim` | The daemon's threads, SQLite and TLS would all need replacing. What is left is the core. |
| Replace the curve arithmetic with a model | About ten times faster, since curve code is over 70% of a profile. But the audit would no longer assemble real secrets, and liars could not send real wrong shares. |
| Real cores and real cryptography on a paused single-threaded tokio runtime (chosen) | 0.16 CPU seconds a seed. The daemon's threads and the store are not covered; the process tests do that. |

The honest coordinator is the real client. The hostile one is synchronous, because it owns the
network: a delay is a request that it sends later, and a duplicate one that it sends again.

All voters of a run share one cache of verified signatures. It holds only valid ones, so it hides
nothing, and it saves most Ed25519 verifications.

## Bugs found

Scripted life cycles in four cluster shapes passed at the first attempt. Two bugs came later.

**A theft through a closed channel (P6).** Steps go on after a channel's commitment has confirmed,
because "the funding output is unspent" can turn false and so cannot be part of a vote.

1. The node forwards an HTLC. The outgoing peer confirms its commitment and claims the HTLC.
2. It waits out the contest delay and sweeps. A penalty is now impossible.
3. It fails the same HTLC off the ledger and revokes the commitment, which releases the ticket.
4. The hostile node removes the route and fails the incoming HTLC back.

A watchtower that closes the incoming channel only near its deadline is too late. The same sequence
reused a payment approval and the daily limit. It was first seen by reading, while working out what
"live commitment" means for the balance checker after a close. Once the adversary could carry on
after a close, 6 of 1,000 seeds found it.

| Fix | Why, or why not |
|---|---|
| Make "funding unspent" a sign check on the failure | The colluding peer needs no signature to revoke. Demanding a proof for every failure would stop fail-backs while a device's ledger view is stale. |
| Have the watchtower close the incoming channel whenever a preimage appears on the ledger | It force closes healthy channels of an honest node, and does nothing for payments. |
| Refuse to remove the route if a spend of the closing transaction has the preimage (chosen) | The one check before a vote that can turn false. It can split a vote only when that preimage is confirmed, and the incoming HTLC can then be claimed on the ledger. Removing a route now needs a fresh ledger view. |

The daily limit is credited only while the funding output is unspent.

**A liar's sign check was believed (P4).** When no K other devices answer, the client takes one
device's word that an HTLC fails a sign check, since dropping an HTLC is harmless. It did not check
that the HTLC could be dropped. A liar named one that was already committed, and the node would have
built a replacement that the client rejects. 2 of the first 300 seeds found it.

## What was wrong with the simulation

- **The first adversary was too random.** A split vote or a close ends a channel's updates, and it
  usually caused one within a few actions. In 300 seeds no HTLC reached the ledger and the preimage
  rule was tested three times. Runs now either attack the policy first and the watermarks last, or
  only the watermarks. The event counts showed this; the violation count could not.
- **A claim in its commitment's block** is invalid, and the adversary ignored that error like any
  refusal. So the count of claims stayed 0 and the theft above stayed hidden. A rejection by the
  ledger is now a violation, and the quick seeds assert that the counts that matter are not 0.
- **A crash after the healing.** The probability of a crash during a sync was read before the sync's
  delay. In 3 of the first 50,000 seeds a voter crashed just after the healing, never started again,
  and a run that needed every device did not converge. With only that read moved, all three pass.
  A second model read the change: no seed, probability or check differs, only the time of the read.
- **The ledger's faucet** took its inputs from a hash map, so transaction ids differed between runs.
- **A fixed floor for the operator's total** lets a gain hide a later loss. The floor now rises to
  the total whenever no live commitment has an HTLC.

## The checkers can fail

One patched build holds all mutations. A separate target directory would compile every dependency
again, and sharing the directory would overwrite the real artifacts, because cargo hashes
workspace-relative paths. The copy therefore has another version and target directory, and the same
build directory.

| Mutation | First failing seed | Violation |
|---|---|---|
| any K voters form a quorum | 7 | P1: a full signature and a full secret |
| a vote before its sync | 0 | P3 |
| hold and revoke in one step | 0 | P2: the watchtower cannot close |
| no watermark check | 6 | P1: a signature after a release |
| `peer_secret` skipped | 8 | P5 |
| ten policy rules skipped, one at a time | 0 to 322 | the operator's total falls |

## Seen and left

- A starting voter adopts steps and close requests signed by any key that was ever a coordinator's,
  because it may have voted for them. So a replaced node key and one lying voter can stop a voter's
  revocations after its next restart. No funds are at risk, but the channels may have to close.
  Fixed later: see [replaced keys and expired amendments](amendments.md).
- Liars send wrong term points only in runs where all other devices respond. With the rest of a
  group absent or marked slow, a wrong term stalls the channel, which the design accepts.
- Seeds 0 to 39,999 at `5ec3acf` had one report, seed 34533: the total fell by 1,270,342 msat. The certified
  states show no unbacked payment. The node routed an incoming HTLC of that amount, fulfilled it, and only
  then had the forward signed, by two liars and a device whose view of the incoming channel was old. In
  between no HTLC was live, so the balance checker had raised its floor by the amount. The total stayed above
  the initial one. Since `f7051d6` the checker does not raise its floor while a route's ticket is unused.
  The seed passes there, and fails on `5090ac4`.

## The whole product under the seed

Reviews of `5090ac4` found about twenty faults after 140,000 seeds had found none. A second planner stood
in for the node, so the seeds tested code that nobody runs. The resolver, the ledger view, recovery, frame
limits and the daemon's commit path were absent, and a run ended at a signed commitment, before any money
had moved.

| Option | Why, or why not |
|---|---|
| Extend the stand-ins | Every fault of the real node would stay out of reach. |
| A runtime for each process, so that a crash drops its tasks | It would cost a step of each runtime for every virtual millisecond. |
| One runtime, where a crash cuts all I/O of the process (chosen) | The dead process's tasks keep running and logging, but reach no voter, peer, ledger or disk. |

The sync proof and the clock-free `ReplySchedule` came with `7a8a7ec`, so the daemon and the simulation
release replies through the same code. The first run with the real node, before the fixes, reported 16 of
60 seeds: a stale `channel_reestablish` after a failover, the peer's fee spike, and a hash paid twice.

**Replay.** Seeding tokio was not enough. The node took its first tickets from the system clock and its
temporary channel ids from the thread's generator, and it iterated hash maps of channels, routes and
connections, as did the peers' funding task. Ephemeral BOLT 8 keys are still random, but no length, order
or time depends on them. The first fix gave the node whole seconds. One seed then had a forward that
never settled, probably because a restart within that second reused its ticket. The client's clock now has
the full resolution.

### Old faults, put back

Each mutation removes one fix. The seed is the first with the expected report just after `ab3d561`, and passes
without the mutation. Any change of the source moves it, so the tests search from 0.

| Fault | Mutation | Seed | Report |
|---|---|---|---|
| failover from stale state | `no_fencing` | 4 | the peer fails the channel at `channel_reestablish` |
| the peer's fee spike | `peer_feerate_limit` | 22 | the node fails the channel |
| a hash paid twice | `no_payment_history` | 2 | a shortfall |
| an invoice paid twice | `no_invoice_receipts` | 2 | two settled payments |
| a step that fills a frame | `no_step_size_limit` | 756 | a response of 16,780,234 bytes |
| a replayed recovery plan | `no_approval_order` | 1 | all funds go to the old destination |
| one failed ledger call stops all | `lookup_error_stales_view` | 178 | an HTLC is lost |
| a preimage pinned in the mempool | `no_mempool_preimages` | 43 | a forward is lost |
| a received payment, with an empty wallet | `reserve_only_for_forwards` | 30; 6,688 with [half shares](half-shares.md), until it got a [scenario](seed-sweep.md#scenarios-for-rare-injected-defects) | the payment is lost |
| no fee estimate | `no_fee_escalation` | 308 | a forward is lost |
| a pinned commitment | `no_remote_anchor` | 38 | forwards are lost |

The draws were written with these faults known, so this shows that the checkers see each kind. It does not
show that the seeds would find a fault of a new kind. These have no such mutation:

| Fault | Why the simulation cannot find it |
|---|---|
| the forgeable proof of our signature | The hostile node would have to know the forgery, which is a script. |
| the hidden close certificate; limits that each device counts alone | Their fixes replaced a design, and no switch restores the old one. The seeds do draw slow devices and payments above the limit. |
| the expired amendment | No run has amendments. |
| recovery's timeout; 1,200 old breaches; 2,106 wallet outputs | They need a scale that a seed of one second does not have. |
| strangers who claim a peer's id; idle connections | The listeners are outside, and the plaintext transport no longer exists. |
| terms and messages of other implementations | The simulated peers share our reading of the BOLTs. `interop/` does not. |
| the gateway's contract and its late preimage; the other commands | They do not run under a seed. |

`steps_in_ballot` survived all hostile seeds below 5,000 and every scripted test of ballots. The loss needs a
close request above the held commitment and then a whole fail-back, which only the model explores. The
checker now tests the rule itself on the wire, and the seeds find that.

### What the new draws found

- **A commitment that only a ballot or a pending step holds** was signed and confirmed, and the resolver
  did not recognize it: 5 of 600 seeds, all with steps in flight, lost up to our whole balance. A review
  found it at the same time, and `f0aedd0` fixed it.
- **K reports of a conflict failed a channel.** After a takeover one honest voter held the old process's
  step, a restarted one had adopted it, and liars can claim the same while a quorum can still vote. A conflict
  now counts only once the honest voters alone must block the step, or after 30 s. The seed that led there
  still fails, so the guess that its vote was not really split was wrong; see below.
- **A block search backed off after progress.** With up to one call in five lost, its delay grew to 5 s, and
  a restarted process found a close after its HTLCs had expired: 4 of 6,000 seeds lost one. Progress now
  resets the delay, also in the wallet's search. A simulated block takes 3 s, so real losses need a larger window.
- **A commitment without an update.** The replacement of a refused commitment left out its probe while the
  ledger view was stale, and the peer failed the channel: 1 of 6,000 seeds. The node now waits for the view.

These reports were faults of the checks. Each was replaced by the exact condition:

| Report | Correction |
|---|---|
| an unpunished breach | The peer had sent the secret while no quorum could store it. A penalty is required for every secret in a step with a quorum of votes. |
| a failed channel, on a false outpoint | That peer is not honest. Only its channel may be closed. |
| 1 sat missing | A pending probe of 1 msat rounds our balance down. It counts as a fee, only where the last state has one. |
| a channel that never became usable | The run mined once, before the node's second broadcast. It now requires the funding transaction first, and opens another channel only if the one log with that transaction is lost. |
| a payment missing from the account | A recovery signed a pending version that fulfills it. Such a version now counts as a ballot's does. |
| a lost forward, with an empty wallet and no watchtower | Only a watchtower can spend the fee reserve, so such a run has one. |

The simulated peer also ignored an `error` with the temporary channel id, and waited for good.

### Seeds 0 to 23,999

Seeds 0 to 23,999 ran once each, on the successive fixes above. Two failed, and neither is excused.
Both follow a failover in the middle of a step. By the rules each costs a channel and no funds, but a run
ends at its first violation, so neither shows that.

| Seed at `fea508a` | Report | Cause |
|---|---|---|
| 3344 | P4: a force close | A split vote. Most likely one voter keeps a step of the old process that the new one never saw, and voters that restart adopt it. The new process could finish a step that a late report shows; releasing locks needs votes that name their epoch. |
| 16507 | Convergence: an incoming HTLC is never failed back | After two failovers its certified route names a ticket that the outgoing channel no longer records. Unconfirmed: one process raised the ticket floor, and the next finished a route that the first had not seen. |

16507 is fixed. A fail-back needed the ticket in the list of releases, and a ticket that the floor passes never
enters it. The node could not avoid that, since a later process must finish a route on which voters are locked.
Voters now also accept a used ticket with neither an HTLC nor a preimage. That holds only for forwards, whose
preimage stays until the incoming HTLC is finished; a payment still needs the list.

### Seeds 0 to 99,999

The run takes four minutes on 320 cores. At `2f6d705` 20 seeds failed, although 24,000 earlier ones had suggested 10.

| Seeds | Cause | Result |
|---|---|---|
| 24769 | **A lost forward of 401,476 sat.** A block search slept after every failed call, and read a preimage too late. | Fixed: it retries at once after progress. |
| 90699 | The checker gave the penalty of an HTLC output a deadline that it does not have. | Checker corrected. |
| 21809 | Devices with a later state gave no statement, and K omissions counted as a refusal. | Fixed: the client fetches their reports. They are still reported as faulty. |
| 41150 | Restarted voters adopted a lock that the takeover had not read. | Fixed: the node finishes a step that an update quorum holds. |
| 16 others | A split vote after a failover, as in 3344. | The takeover waits 50 ms for more reports, which narrows the window. |

At `69df0d1` ten fail, all with conflicts after a failover; `docs/testing.md` lists them. Seven are new, because the wait
changes each run. The causes come from the logs, and were not confirmed by instrumenting the voters. A fix has to release
the lock of an old epoch, which needs votes that name their epoch. The first three rows have no test but their seed.

## Hostile seeds on the ledger

Reviews of `058acfe` found nine losses that 100,000 seeds had not. In a hostile seed no HTLC ever expired, every view was
current, requests ran one at a time, and the run ended at a signed commitment. The real node's account credited any fee.

| Choice | Why |
|---|---|
| Keep the synchronous adversary, and run the real watchtower whenever it lets blocks pass | The adversary still chooses every order of votes. Several actions fit between two blocks, as in reality. |
| Voters read the ledger up to a height, without followers | Seven followers would poll through every block. The watchtower has the real one. |
| Serve a hidden `Commit` inside a ledger look-up | Threads would not replay. It shows only races that have a look-up between their two reads. |
| Bound each fee, not their sum | The report names the transaction, and a cheap one cannot hide a costly one. |
| Keep the worst-case total, and tell it who took each output | It reports a theft when it becomes possible, so the adversary need not finish it. |

A hostile seed went from 0.2 to about 0.4 CPU seconds. Blocks come one by one only near a deadline.

Before their fixes had landed, the first 150 seeds reported the node's wasteful claims four times and the missing anchor spend
on our older commitment twice. The next 600 reported the late forward twice.

With one fix removed, these were the first failing seeds. They come from different commits, and each passed with the fix.

| Loss | Mutation | Seed | [Model](forward-model.md) |
|---|---|---|---|
| a forward certified after its incoming HTLC has timed out | `no_route_deadline` | 443 | found |
| a commit between two reads | `split_slot_snapshot` | none in about 1,000 hostile seeds | found |
| a second route on a lagging view | `reroute_without_release` | none in about 600 | found |
| a forward signed on an old tip | `tip_age` | 1436; at a later commit none in about 670 | found |
| the node wastes fees | `node_pays_fees` | 24 | |
| a close that rescues nothing | `anchor_stake_of_all_htlcs` | none in about 360 | |
| the node pins our claim with 16 inputs | `node_claim_inputs` | none in a search of 30 s | |
| a channel funded from an earlier close | `history_without_descendants` | none in about 1,000 | |
| no anchor spend on our older commitment | `no_older_anchor` | 455 | |
| small deposits | `unbounded_fee_inputs` | 561 | |
| forwards that are not worth claiming | `no_small_forward_limit` | 98 | |

The seeds draw every part of the misses, and the causes are not confirmed. The race needs a hidden merged step that both
fulfills and signs, a close with it, and a fail-back before any voter learns the certificate. The second route needs about
seven actions in one order. The pin needs small HTLCs, our commitment, a funded wallet and a high feerate together. The
index needs the funding, the close and a claim between two polls of the watchtower.

These were faults of the simulation:

- A block interval lasted until the watchtower was idle, and its poll of the history counted as work. Every
  block took the whole 60 s, and 150 seeds took 38 CPU minutes.
- A penalty on one channel covered the expected total, so a run ended before the other channel was swept.
- The operator's close was signed and never broadcast. It reused a stored certificate, and the watchtower's quorum
  lacked the one honest voter with the request.
- Small forwards were sent one second after the feerate rose, before the node had polled its estimate. The bound on
  them holds only at the feerate that the node knows: three seeds lost more.

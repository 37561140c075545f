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
  the initial one. The checker should not raise its floor while a route's ticket is unused. It is unchanged,
  so that seed still fails.

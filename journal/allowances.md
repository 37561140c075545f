# Limits that hold for the cluster: the allowance book

`allowance-table.md` has the later redesign of its cost, its releases and its quotas.

## Problem

Each device counted the daily limit and the forwards in flight from what it had signed itself. A
signature needs one honest device, and there are N-K+1 of them. An honest node, whose signers rotate,
paid 64,000 sat under a limit of 50,000. The fee reserve allowed for it by backing only a third of its
balance. Nothing bounded the fees of opening and closing channels in a loop. And only forwards counted
against the reserve, so a received payment of 300,000 sat was lost at 45 sat/vB, or with an empty wallet.

**Why the checks missed it.** The factor N-K+1 was documented as a property of a hostile node, so no
test tried to exceed a limit through several signers. The only test of an honest node made two payments,
and any two sets of three devices share one. Every test of an invoice settled off the ledger. `cluster up`,
the simulation and nearly all tests ran with `fee_reserve_sat` 0.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Count at every voter of an update quorum | A spend then reaches 3 of 5 honest voters, so the limit still stretches to 5/3. A refusal would also split a vote. |
| Divide the limit by N-K+1 | An honest node with fixed signers gets a third of it, and the reserve stays three times too large. |
| A balance of allowance in each channel's state, granted by slot 0 and returned by the channel | The default reserve is 100 sat a channel at 100,000 channels, so cold channels need grants on demand anyway. Taking one back needs a step on an idle channel behind its owner's back, and a closed channel with a blocked step can never return it. |
| One entry on slot 0 for each incoming HTLC | Sound and small, but one more step for each forward on a lightly loaded cluster. |
| Limits and credits as vote rules on slot 0 | A credit is real only while a funding output is unspent, and a charge lapses with time. Either can split a vote, on the one slot that every forward needs. |
| **Entries for ranges of HTLC ids on slot 0; limits as sign checks on that state** | Chosen. |

## Decision

The book does one thing: it makes a device's knowledge complete. A device signs only if a certified
book has the entry. That state has every earlier entry that still counts, so the device that checks the
last entry checks the total. No channel state changes, and no channel makes a step for it.

- **Release.** An allowance goes when a certified state shows that its ids are finished, when the ledger
  shows that their outputs are spent, or at its expiry. The first two stay true and are vote rules. For
  expiry the book only records a height, and devices below it do not sign. Time works the same way.
- **Off the critical path.** The client queues the entry with the step that first holds the HTLC. At
  least one more step and a round trip to the peer pass before the forward is signed. The client is the only
  proposer, so it accepts or refuses from its own copy at once.
- **Windows.** From its third HTLC on, a channel gets as many ids as it has used, up to 1,024. 32
  forwards in sequence take 6 steps of the book. An idle channel's window stays until it expires, so
  windows may take only a quarter of R, on top of R.
- **Credits stay on each device.** A device credits a failure or a return that it saw certified while the
  funding output was unspent. Every such credit is real, so the limit holds; a missed one only refuses more.
- **A stalled slot.** A hostile node can split the votes on slot 0 for good, and that slot cannot be closed
  like a channel. The limit `allowance_slot` moves the book.

The cost is that each step of the book hashes all of it: 26 bytes an allowance, about 0.8 MB with the 30,000
held forwards of the 100,000-channel workloads. A payment without an approval waits for the book's step,
and takes five rounds instead of three.

With a debug build on a loaded machine, 10 s of `peak.toml` (2,000 channels) completed 4,004 of 4,004 arrivals,
with none refused. The cost in a release build, and a run with 100,000 channels, were not measured here.

## The size of the reserve

Allowances total at most 1.25 R. Three transactions at a fifth each take 75% of R, and the other 25% pays
one HTLC transaction for every allowance. So R backs at least R in flight, where it backed 0.3 R.

Sizing it by weight gains almost nothing. With 30 HTLCs in each direction a commitment and its anchor
spend have about 12,000 weight units, or 1,500,000 sat at the cap of 500 sat/vB. That is below a fifth of
the amount only above 7,500,000 sat in flight on one channel, and 2,000 channels would need 3,000,000,000
sat. Voters would also have to bound our offered HTLCs, which the peer's limit governs. The node's default
`max_accepted_htlcs` is 30 all the same: it cuts the weight that a peer alone can add from 21,000 to 1,300 vB.

## The daily fee limit

| Option | Why not |
|---|---|
| Charge claims | A claim must never wait. |
| Stop opening once the last day's fees reach the limit | The node opens all its channels first. |
| Charge the worst case with HTLCs | 21,000,000 sat for each channel. |
| Charge channels that a peer funds too | At 325,000 sat each, a limit that admits an ordinary day's channels exceeds an ordinary wallet, and strangers could use it up. |
| **Charge a funding transaction its fee, a bump, and a close without HTLCs at the caps** | Chosen: about 375,000 sat for each channel. |

The fees that HTLCs add to a close, and those of closing a channel that a peer funded, are still bounded
only for each transaction. `docs/security.md` lists them.

## Wrong guesses

- The first design credited a failed payment from the channel's list of released tickets. That changes
  the result of an existing operation, and stored steps would no longer replay to their certificates.
- Evidence for a returned payment, as an old certified state, could be replayed every day.
- One step carried the whole queue. Restoring 30,000 allowances at an upgrade would have exceeded the
  size limit of a step on every retry.

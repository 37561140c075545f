# Two node processes with one key

## The problem

Node A stood idle while node B, with the same key, served the peers. When they returned, A sent
`channel_reestablish` from the state of its start and force closed 1,188 of 2,000 channels. Every
check had one node process at a time: the simulation and the tests killed a node before they started
the next, so "restart with an old disk" was covered and "old memory" was not.

Tests written before the fix showed two more effects. A preimage that reached only the older node left
its forward stuck. And a node that takes over did not register a channel whose opening step it finished,
although its predecessor may have sent `funding_signed`; a plain restart had that fault too.

## Options

| Option | Result |
|---|---|
| Reload a channel from the voters before each `channel_reestablish`, and let both nodes run | No stale message, but two proposers split votes, and each node lacks the other's routes and tickets. |
| A lease with a timeout | Needs clocks on all voters, and a takeover waits for the expiry. |
| An epoch in every step header | Changes what certificates sign, so stored ones would need two encodings. |
| **An epoch for each connection** | One claim when a link opens. A vote costs a lock and a comparison. |

The claim is signed by the node's key, so a liar cannot invent a takeover, and reports carry it, so it
survives the loss of every disk in turn. It is tied to that key: a compromised node's `u64::MAX` lapses
with the replacement.

## Decisions

- **Only a starting process bids.** An established one that outbid its successor would livelock. For the
  same reason a fenced process stays running: one that exits is restarted by its supervisor, and wins.
- **Refusing stale requests is not enough.** A cut-off node does not learn of the fence, and still has
  peers. So it confirms its epoch after each peer's `init`. It also confirms before it signs a close
  request, because one voter that missed the takeover would store the request, and the successor must
  finish any that it sees.
- **Locks are never released.** Paxos would let a later epoch override a minority's lock. Votes here
  name no epoch, so a hostile node could add the released voters' old votes to two liars' and one new
  vote, and certify both steps. Instead a process proposes only a step for which an update quorum of
  fenced voters is free. The old rule, "the most often reported step", fails with two failovers:
  a first step on 2 voters, a second on 3, and a quorum that shows 2 against 1 ends 4 against 3.
- **Without witnesses** a close quorum is 3 and one unseen lock blocks a channel for good, so steps
  wait for the reports of an update quorum.
- **A step that only an old log has** is dropped if its route names a ticket that the other node has
  used up. No state could ever prove that such a forward had failed.
- **Notes, invoices and old payment hashes are not replicated.** That would put onion payloads in every
  step. The cost is that forwards between their two channels are failed back at a takeover.

## Measurements

Ten machines (AMD EPYC; 8 vCPUs for each node, 2 for each voter), the round trips of `peak.toml` without
its disk delays, 2,000 channels, 400 arrivals/s, a takeover every 6 s with the replaced process alive.
The time runs from the launch of the process until it reports 2,000 usable channels.

| Build | Takeover, s | Failed channels | Lost updates | Refused arrivals |
|---|---|---|---|---|
| first | 0.72 to 1.64; eight of ten above 1.5 | 0 | 0 | 789 of 37,344 |
| the fenced node drops its peers at once | 0.80 to 1.19 | 0 | 0 | 694 of 37,636 |

In the first build the channels' references kept the sockets open until the grace period of a lost
quorum ended. That run also reported P8: a mistake in its schedule left the standby active for 18 s, and
the bench hears only the first node's events. With everything on one machine at a load average of 70,
the first build passed `failover.toml`, but its slowest takeover took 4.8 s.

## What remains

- Split votes are rarer, not impossible. A liar can hide or show an old lock, and a voter that restarts
  locks on both steps that it is told of. One of 3,000 seeds (1387 at `343be0c`: two failovers, two liars
  and several voter crashes within a second) ends in a split vote and a force close. Releasing locks
  safely needs votes that name their epoch, and a new model check. (That was wrong: see `step-decisions.md`.)
- A process that crashed during its claim with a clock far ahead can leave a minority of voters that
  refuse the next one, until that one restarts.
- A channel whose funding transaction only the replaced node has stays unfunded.
- The simulated peers used to broadcast their funding before `funding_signed`, which made a correct force
  close look like a violation of P4. The first guess, that the node closed an unfunded channel, was also
  true, and fixing it changed no seed.

# Agreeing on a step before voting on it

## The problem

Ten of 100,000 seeds at `69df0d1` stalled a channel after a failover. A successor read the reports of a
quorum, missed one old lock and proposed another step. Locks were never released, and restarting voters
adopted both steps. One unreported lock and two crashed voters were enough.

## Options

| Option | Result |
|---|---|
| Wait for more reports, and rank the reported steps (`058acfe`) | Rarer, not impossible: no process can wait for every voter. |
| Release a lock when a later epoch asks | Votes name no epoch, so a hostile node adds old votes to new ones and certifies both steps. |
| An epoch in each vote | Changes certificates and the masks of locked outputs, and every stored one. |
| Release locks after a quorum of promises | The model certifies two steps in 6 actions: empty promises stay usable after a vote. |
| **Promise, accept, then vote** | Votes keep their format. Only a sequence number that no live process owns pays. |

## Decisions

- **An epoch includes the settings version of its node key.** Otherwise a compromised node promises `u64::MAX`
  on every slot, and its replacement can never propose.
- **Proposals count against the memory budget only for further proposals.** If votes counted them too, they
  could block the certificates that delete them.
- **A voter does not apply a proposed step.** The successor does, before it finishes or relays one. It waits
  500 ms for an empty quorum before it takes a step of a replaced key, or one whose route names a used ticket.
- **Reports carry proposals, not promises.** Every idle slot has a promise, so each report and each poll of a
  watchtower would list all slots. An honest process is fenced, so a lost promise matters only with a hostile
  node, and then a voter with an old disk counts as faulty anyway.
- **There is no batch request.** With 512 single requests in flight, frames, syncs and signatures are shared
  already, and a refusal needs no second code path.
- **The background obtains promises, not ownership.** Ownership needs a certified step. An empty one on each slot
  would cost 100,000 steps at every start, and an arrival behind it would wait for two rounds and a log write in
  place of one round. A vote in the round of the acceptance is unsafe: x votes for A as before, y and z promise,
  y votes for A with those promises, and x and z store B with the same ones. The next epoch then decides B.
- **A process claims again only while a close quorum confirms it.** "Claim until an update quorum has accepted"
  alone lets a process that was cut off replace a working successor. A test shows that.
- **A wrong share is a fault only once the device's record shows no later state.** A device signs from its latest
  state, which the earlier process may have certified.

## Evidence

| Model instance | States |
|---|---|
| 2-of-3, two epochs, restarts: honest node / hostile node | 192,588 / 1,226,472 |
| 2-of-3, three epochs | 351,988 / 1,013,293 |
| 3-of-5, one epoch, restarts | 530,844 / 7,606,834 |
| 3-of-5, two epochs | 768,488 / 7,281,323 |
| with a ballot: one epoch / two epochs | 641,041 / 20,605,108 |
| with a ballot and one epoch: a forward / recovery / restarts | 799,657 / 7,121,135 / 14,421,601 |

All pass. Twelve weakened rules fail alone, and five with ballots. The instances have one sequence number. Old
disks, replaced keys, steps of format 2 and the repeated claim are tested, but not modelled.

800 seeds, 425 of them with the real node, pass with the fault phase changed to 6 to 14 faults, three quarters of
them forced to start a node: 2,325 crashes and 2,162 starts of a second process.
Ten defects, put into the voter and the client one at a time, each fail a test.

`measure_resuming_100_000_slots` resumes all slots at once with a quorum round trip of 30 ms, in simulated time,
which has no CPU or disk costs. The busiest slot takes 30 ms although it is requested last, and all take 3.4 s.

## What remains

- A slot's first step in each process takes one more round, which the node [later](thin-node.md) moved to the background.
  So does every reservation.
- A lock that no quorum reported stays until the slot's next step.
- A split vote that format 3 left has no proposal to relay, so its channel closes.
- A decided step that the voters then refuse cannot be withdrawn, like any logged step.

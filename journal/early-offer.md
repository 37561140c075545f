# Signing a forward beside the incoming revocation

**Modelled, and not built.** It would save a forward one of its six steps, and leave the p99 of an update unchanged.

## Problem

A forward's outgoing step B starts once the **source step** A is certified. A stores the incoming peer's secret, which makes the HTLC irrevocable, and admits the budgets.
The node has all inputs of B when it proposes A. A scratch discrete-event model of `slow_device.toml`, with steps of 36 ms and a peer that takes 2.5 ms, gives:

| ms | Update p50, p99 | Forward p50, p99 |
|---|---|---|
| B after A | 76, 115 | 233, 308 |
| B beside A | 76, 115 | 198, 279 |

## Options

`budgets::early_offer` in `crates/model` has 7 voters, two of them byzantine, a sibling of A, a close of the incoming channel, and a watchtower's read. It has 49,728 states.

| Option | Result |
|---|---|
| **Dependent votes.** B names A, and a voter votes for B only after A. B's quorum then implies A's, and no new lock is needed. | Safe, but refuted for liveness. One voter votes for both, and another records a close of the incoming channel. B can then be neither certified nor withdrawn, so the outgoing channel must close too. A peer could also cause that with an invalid signature in A, which only the witnesses accept. |
| **B carries the secret.** Every voter checks it against the certified point, so B needs nothing of A. | Not modelled. It cannot admit the budgets: a voter that has the incoming channel's close must refuse that, which is the same stall. It would serve only forwards below 6,000 sat. |
| **Two locks.** B needs only the certified route and requests. Irrevocability and admission become sign checks on A's pending state, and the outputs open only with the masks of both quorums. | All four properties hold. |

The first option looked best until the model had a liveness property.

| Weakened rule of the two locks | Violation | Actions |
|---|---|---|
| an output needs only B's quorum | a payable forward without a certified source | 6 |
| K masks open A's lock | the same | 6 |
| a voter with the incoming channel's close votes for A | a watchtower misses the budgets | 13 |
| a watchtower ignores a pending secret, or a pending admission | it misses that | 13 |

Watchtowers already use pending secrets and admissions. The model has one forward, and leaves out ballots, rotations, recoveries and the budgets' values.

## What building it takes

1. **The offer statement is an output too.** Today it leaves with the vote, and its signer stores it and returns it on request. With it and B's certificate, the node can store the peer's revocation without any signature of ours.
   It would also skip the check of the budgets' values under a sibling of A. So it must be inside both locks, where it shares no signature, and its stored copy must name A.
2. **The link checks `Forward` and `Budgets` get weaker.** A quorum then no longer has A's certificate when B is signed, so every reader of the incoming channel must be checked with a hidden one: recovery, rotation and the deadlines.
3. **Every route moves into the step that holds the HTLC.** Only forwards with budgets are routed there today.
4. **If A fails, B's commitment is replaced,** which can take a probe. So the node must verify the peer's signatures in A first, or any peer could force that on another channel.
5. B's signers must be among the devices that are asked for A.

The second item changes the rule that protects every forward, for a tenth of a forward's latency. It should come with its own hostile-node tests and a check of those readers.

# Budgets in the coordinator

[Fee outputs](fee-outputs.md) has the voters' rules. This entry is about the client that requests, admits and ends budgets for the node and the gateway.

## Problem

Each forward waited for two to four steps of one global table, and blocked its channel meanwhile. That had raised the p99 of `slow_device.toml` from 140 to 609 ms.
Budgets live in the incoming channel's own state, but a request and its admission are still two steps, and its end is a query and a step.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who adds the operations? | `Client::submit`, to whatever step its caller makes | Calls of their own. Every gateway user would have to change, and to forget no budget. |
| When does the node route? | With the hold, but only from 6,000 sat. The step that stores the peer's secret admits. | Always with the hold. A peer that withholds its revocation would then hold `max_unbudgeted_sat` and a ticket for no gain. |
| What if a route gets no outputs? | The step goes ahead without a request. The offer repeats the selection, and is refused. | Refusing the step. A gateway's `UpdateChannel` would then fail together with the peer's messages in it. |
| Are outputs reserved before the step? | No. They are bound when the step is built, and the node's earlier check binds nothing. | Reservations, which need a timeout for each caller that never routes. |
| Where does an offer wait for missing statements? | Before it takes the outgoing channel's lock; in the node, before it reaches that channel | Inside the step. Two forwards in opposite directions would deadlock. |
| When does an end get a step of its own? | At once on an idle channel while fewer than 128 outputs of its size or larger are free, and otherwise after 500 ms | Always at once, which delays the next arrival on a busy channel by a step. Never, which leaks outputs. |
| How do quotas count? | By the larger of a peer's fractions of the value and of the number | By value alone for new peers. Half of the default value is its 142 smallest outputs of 152. |

Statements come with the votes on the requesting step. A query to all voters follows only if that quorum's are incomplete, and for every end.

## Measurements

`budgets_add_no_round_and_no_step_to_a_forward` runs real voters on a virtual clock. From its hold to its offer, a forward of 30,000 or 1,000,000 sat takes the same steps as one of 5,999 sat,
which needs no budget, and the same time within 10 ms. It makes no query and no step of the table.

On real processes, three alternating runs on an otherwise idle machine with 32 AMD EPYC vCPUs gave these. Each passed its history check, and refused nothing.

| Workload | Figure | `17c5a26e` | `8ceaea00`, with fee outputs |
|---|---|---|---|
| `slow_device` (1,000 sat, no budgets) | p99, ms | 576, 587, 602 | 138, 165, 137 |
| | p99 of a whole forward, ms | 1,416, 1,453, 1,446 | 360, 396, 361 |
| `backed_forwards` (30,000 sat) | p99, ms | 589, 589, 583 | 141, 144, 138 |
| | p99 of a whole forward, ms | 1,420, 1,409, 1,396 | 371, 373, 366 |
| | device's CPU an arrival, ms | 2.27, 2.32, 2.05 | 2.53, 2.75, 2.50 |
| | node's CPU an arrival, ms | 2.46, 2.50, 2.24 | 2.92, 3.19, 2.93 |
| | voter's writes an arrival, KB | 12.7, 12.9, 12.9 | 20.1, 19.7, 19.9 |

So budgets cost no measurable latency, but about a fifth more CPU time and half as many writes again. The likely causes are the statements and the steps that only end budgets; they were not measured apart.
One run of `mixed_amounts.toml`, with the default reserve, refused none of 23,444 arrivals at a p99 of 83 ms. That was before an HTLC waited for ending budgets. The gains of the single decisions above were not measured.

## Failures and wrong guesses

- **A peer near its quota was refused right after its previous forward.** The table had released a finished allowance on demand, but an end takes two rounds. An HTLC without outputs now waits up to 1 s for the ends in progress.
- **Amounts beyond the quota changed the plan.** They counted as refused for lack of outputs, although no outputs would have helped. One peer could have had the small outputs replaced with large ones.
- **A route in the hold's step can be pending without its HTLC in any certified state.** The fix of [an earlier bug](bugs/pending_route_closes_outgoing.md) looked only at channels with an unrouted HTLC, so a watchtower could again close the idle outgoing channel.
  The first idea was that watchtowers ignore a pending route of a revocable HTLC. That seems sound, but it weakens a safety rule on an argument alone, and a test of that rule failed. Instead, a new process takes ownership of every channel that closed less than 100 blocks ago.
- **The client's own steps left the node's copy of the state behind.** Bars had been rare enough to hide that. A channel's task now adopts each later state with the same commitments.
- **The step that ends a budget could start during the last check of a rotation's drain,** which then failed. A sweep over the drain's start time showed it only with the 500 ms delay. A drain now admits no new step on a channel.
- **Publishing the default plan** put a step on slot 0 of every idle cluster, and broke four tests that count steps. Every reader derives that plan itself, so only a different one is published.
- **A part's refusal was dropped when it was first read.** A receipt's decision reads it more than once, and would have started over each time. It now stands for 1 s.
- **Three voters without a ledger view failed a received part after 5 s.** It had waited before, and holds up nothing, so it waits again. A forward still fails.

## Not done

- A received payment requests its budget only once it is irrevocable, which costs it two steps and a round.
- A voter in the fastest quorum that withholds its statements adds a query and a step to each forward. The client does not learn to avoid it.

# Rebalancing with a node that may be hostile

## Problem

A rebalance offers an HTLC on one channel, and receives one with the same hash on another. Voters should charge only the difference, and a hostile node should lose no more than that.

The order of events is fixed by BOLT 2: a peer forwards only an irrevocable HTLC, so we sign the outgoing HTLC before the incoming one exists. From then on, the peer can claim it on chain with the preimage,
and no voter takes part. **Whoever knows the preimage can therefore take everything that is in flight.** No rule on expiries, budgets or later steps changes that.

## Options

| Option | A hostile node loses | Why not |
|---|---|---|
| Charge only the fee of a part that the node calls circular | every balance | It reveals the preimage, and nothing returns. The model finds that in 4 actions. |
| Sign the outgoing HTLC once the incoming one is irrevocable, as for a forward | nothing | No honest peer sends the incoming HTLC first. |
| K consoles approve the amount | the amount | That is a payment. The approvers cannot tell where it goes. |
| One device creates the preimage, and releases it for an irrevocable incoming HTLC | the amount, with one hostile device | That breaks the threshold of K. With one part for each device, it is still (K-1)/N of the amount. |
| The voters share the preimage, and compute SHA-256 jointly | the fee | It needs a multiparty computation that is secure against K-1 liars, which would be new cryptography. |
| **Charge each part whole, credit it once it has returned, and send parts in turn** | the daily limit | Chosen. |

The bound is `daily_spending_limit_sat`, not `--max-fee-msat`: a hostile node chooses its own options. An operator who sets the limit to a day's fees risks only those. No promise changes, because that limit was already the bound.
The price is one circular payment, with its base fees, for each multiple of the limit.

## The rule

A voter credits a part when a certified step finishes an incoming HTLC that is fulfilled and has no route. Each earlier moment is unsafe:

| The node or the peer | Result |
|---|---|
| reveals the preimage early, and returns nothing | The charge stays, and uses up the limit. |
| fails the incoming HTLC, or lets it time out on chain after the fulfillment | No credit: only our revocation and the peer's finish it. |
| forwards the incoming HTLC too | No credit: it has a route, which a fulfilled HTLC [loses only if its forward is listed as released](payments-check.md). |
| closes a channel while a part is in flight | No credit, also if we claim the HTLC. An honest node's funds are safe as with any invoice, because its preimage leaves only with a receipt and a budget. |
| holds a part until its charge lapses | The next day has a new limit, as for any payment. |

## Two flaws in the existing credit

Voters already credited "an incoming HTLC with the same hash". With the default limit of 0 that never mattered. Each flaw needs K-1 hostile devices and one honest device that lags, and has a test in `crates/sim/tests/sim/rebalancing.rs` that failed before the fix.

- **A replayed payment.** A device cannot tell when a step was certified. A node could charge new payments to the hashes of invoices that customers had paid while that device lagged, and then deliver the old steps.
  It would take funds that we had received before it was compromised. Now the preimage must name the slot and the ticket of its part, which no invoice's does, and a ticket is used once.
  Requiring an unexpired HTLC would only have shortened the window.
- **An old ledger view.** The check that the channel is still open ignored the age of the tip. A device whose bitcoind had stopped for a contest delay credited returns on a channel that the peer had closed and swept.
  Charges need no signature to be listed, so any number could be credited in advance. Now the tip must be at most three hours old, as for a signature.

## Devices that miss a credit

Credits are local, so a device that is down or catches up from a state misses some. One missed part can be as large as the limit, and that device would then refuse every payment for a day.

| Option | Why not |
|---|---|
| Certify credits in the allowance table | A credit depends on the ledger, so each needs a round of step checks and a step, and a new encoding of the table. |
| The node keeps each proof, and sends it again | It must store them for a day, and a proof is void once its channel closes. |
| **A voter adopts the credit that K voters sign** | Chosen. One of them is honest. It takes two rounds, and no storage on the node. |

A credit is now the maximum of what a voter sees and adopts. With a sum, it would count a return twice. The same exchange tells the node how large the next part can be.

## Time

With debug builds on a busy machine, a 3-of-5 cluster, a limit of 10,000 sat and one peer, 2,000,000 sat took 203 parts and 33 s. The next two runs took 174 and 210 ms a part, with up to 600 charges in the table.
The node was then killed during five rebalances. Each time its balances had fallen only by the fees, and the next rebalance had the rest of the limit.

## Model

`crates/model/src/rebalancing.rs` has three parts, two incoming HTLCs and two honest devices, and 391,187 states. Each of eight changed rules gives a loss above the limit, in 4 to 15 actions.
It omits on-chain fees, the lapse of charges, the votes on each step, and the removal of routes.

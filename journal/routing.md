# Invoices, and routes without gossip

## Invoices

`invoice --amount-msat` printed a bare hash, which payers paid without a payment secret. Scripts rely on both.

| Option | Why not |
|---|---|
| That command also prints a BOLT 11 invoice, and the node accepts a missing secret | A forwarding node could then pay 1 msat to an invoice without an amount, and keep the rest. |
| It requires the secret | Every documented `pay --payment-hash` would fail. |
| **`invoice create` for BOLT 11, and the old command unchanged** | Chosen. |

A cancellation is its own record of the data log. Deleting the invoice would let a host with an older copy restore it. A paid BOLT 11 invoice gets a record too,
because the record that closes an invoice precedes the decision: without the second one, a later process would list an invoice as paid although an outage had failed its parts.

## Approvals

The signed act has the invoice and the hash, amount and fee limit. Each console requires that they match, and voters read only the three numbers, so no voter parses an invoice.
An invoice beside the signed bytes would have kept the act unchanged, but the node could then pay another invoice with that hash.

## Splitting

A payer without gossip knows no balance but its own. It learns only that a channel lacks some total.

| Rule after such a failure | Result |
|---|---|
| Drop the channel | 400,000 sat never cross two channels of 300,000. |
| Send at most half of the failed amount over it | That pays the case above after one failure, but gives up on 500,000 over 300,000 and 210,000. |
| **Half of what it may still have; then 3/4, 7/8 and 15/16 if the payment does not fit** | Chosen. The unit tests' cases take at most 20 failed parts. |

The `lightning` crate's router needs a network graph, and a scorer that is built for gossip. For at most 20 hints, sorting the paths by fee suffices.

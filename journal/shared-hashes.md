# HTLCs that share a hash

## Problem

Cases from public bug reports showed that a hash stood for an HTLC in three places.

| Component | Effect |
|---|---|
| The resolver's preimages | A second HTLC for a paid invoice got a deadline, which force closed the channel, and was then claimed. |
| The resolver's unspent outputs, and the voters' `fail_back` | A timed-out forward waited for another part of its payment, past its incoming expiry. |
| The voters' recorded preimages | They outlive their HTLC, so a watchtower claimed a later one too. |

## Which incoming HTLCs are claimed

| Option | Why not |
|---|---|
| All with a known preimage, except failed ones | It covers the reported case. But a peer that stalls before the node can fail the HTLC still forces the close. |
| Voters drop a preimage when its HTLC ends | The two HTLCs can overlap, and a lagging voter brings the preimage back. |
| **Those that are routed, fulfilled, or named with their preimage** | Chosen. A recorded preimage carries the HTLC's id. |

Records of format 3 have no id, and still cover every HTLC with their hash. On the peer's commitment, two incoming
HTLCs with one hash and one amount have identical outputs. [One output is claimed](bugs/identical_incoming_outputs.md) for each that is accepted.

## When a forward is failed back

The reported case has two amounts, so comparing the output's value would pass it. Parts of one payment often have equal
amounts, and on our commitment an offered HTLC's script has no expiry. A second case covers that.

| Option | Why not |
|---|---|
| Accept one timeout with the forward's expiry as lock time | Two forwards with the same expiry would both be failed back, while the peer can still claim one. |
| Rebuild the commitment, and take the output's index | A voter may lack the version that a ballot closed with, and the txid does not fix the expiries. |
| **Count the forwards with the same output and no later expiry** | Chosen. BOLT 3 orders identical outputs by expiry, so only that many must be spent. |

A voter that does not know the forward waits for all identical outputs, as before. The last counted spend must also
have a lock time of at least the forward's expiry, which guards against a count that is too low.

## Parts of an invoice

A part was checked only on arrival, so the preimage left for 1,000 of 300,000 sat. Checking again when the last part
arrives was not enough: the node can crash after it has written the receipt, and return after a part has expired. Failing
every such receipt would lose the other parts if the preimage had already left. So a restarted node fails them only if no
part is removed in a certified state, and the voters have no record of the preimage.

## The payment store

Invoices, receipts and payments moved from three files without checksums into a store. It is not the store of the node's
log, because an operator discards a corrupt log, and the history of `pay` should survive that.

A hash that another disk paid more than a day ago is still unknown. The voters could keep every paid hash, but that set
has no bound, and a voter that lost its disk would need a certified copy. A longer window only moves the limit. Refusing
every payment on a node without the history would stop `pay` after each failover.

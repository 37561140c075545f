# A check of invoices, routed payments and rebalancing

The check compared `docs/payments.md`, the credits in `docs/policy.md` and the text of BOLTs 1 and 11 with the code. It used the scripted hostile node, simulated peers, and the tutorial's three clusters.

## Promises

| Promise | Result |
|---|---|
| A rebalance loses at most `daily_spending_limit_sat` to a hostile node. | Broken, and fixed: see below. The bound is that limit and not the fee, as [the design](rebalancing.md) explains. |
| An approved payment loses at most its amount and fee limit. | Reading the rules found no way around it. |
| A console shows what the voters enforce. | They enforce only the hash and the sum. The manual now says so. |
| A hash is paid once, and the exit status is right. | Held, with the wrong receipts below. |
| The history is right to the millisatoshi. | The fee was wrong after the loss of a disk. Fixed. |
| `rebalance` moves funds from `--from` to `--to`. | Not if the last peer chose another channel. Fixed. |
| BOLT 11's examples decode, and its invalid ones do not. | Held, also after the fixes. |

## The loss

One incoming HTLC could pay for a forward and also count as a return. With K-1 hostile devices and one whose bitcoind lags by three blocks:

1. The node forwards an HTLC whose preimage names a charge, and its peer fulfills the forward.
2. The incoming peer closes. At depth, the other voters let the outgoing channel forget the preimage.
3. That absence is evidence for the removal of the route. The rule refused it only if the HTLC could be routed again, and a fulfilled one cannot.
4. The lagging device sees an open channel and a fulfilled HTLC without a route, and credits it.

The penalty recovers the HTLC once, but it has paid twice. Each channel repeats that, so no limit bounded the loss.
The manual already said that such an HTLC "can then only be failed", and now the voters require it. They also look among the HTLCs that the same step finishes: otherwise the removal could share a step with our revocation.
A flag "was ever routed" would have changed the certified state. The model missed the attack because it removes no route.

## Wrong answers

| Case | Was | Is |
|---|---|---|
| The last peer of a rebalance returns a part over another of its channels, as BOLT 4 allows. | The command reported it as moved, and paid the fee. | The node fails it, and tries again. |
| The node's disk is lost within about 100 ms of an offer. | The history had the payment with a fee of 0, because the fee waited in the outbox. | The step that records the part appends its fee. |
| `pay` is repeated with a slightly lower amount, for an invoice without one. | Status 0, with the difference as a fee. | Status 1, with the paid amount. |
| `pay --payment-hash` names the first hop of a paid invoice. | Status 0. | Status 1. |
| `--amount-msat` exceeds the approved amount. | The payee got the fee limit too. | Refused. |
| A field of an invoice has leading zeros. | The library verifies its own encoding, so it recovers a wrong payee if the signature covers those zeros. | Refused. |
| Another parameter of a `bitcoin:` URI contains `lightning:`. | That text was taken as the invoice. | The parameter `lightning` is. |
| A description has a line break, or a control or format character. | It was written and accepted. | Refused, as BOLT 11 requires. That includes emoji with a zero-width joiner. |

## Runs with kills

A script killed one of the three nodes during each of 97 payments and rebalances, and deleted its disk in over half of them. It then repeated each payment, and compared all balances, the receipt, the history and the invoice's status.
No hash was paid twice, and no balance was wrong. One of the first 39 runs showed the missing fee, and none of the 58 after the fix.
Another 38 runs killed a node during an approved payment in two parts, with the same result.

The system test of that fee passed once on the old code, because the outbox won the race. The outbox no longer takes a fee, which a unit test asserts, so the system test now depends on the step alone.

## Changed tests

| Test | Verdict |
|---|---|
| Two tests of returns in `hostile_node/daily_limits.rs` | As strict. They now use a return's preimage, without which the second would pass for the wrong reason. |
| `void_table_state_stalls_standby.py` | As strict: "because the payee" needs an authenticated failure. |
| `node/data_log.rs` | It only gained assertions. |
| The description in `tutorial.rs`, changed by this check | It now requires that `invoice create` refuses each control character, and still that a console escapes quotes. A unit test has the reader's refusals. |

## Lesser finds

- A payee whose disk is lost just after a payment lists the invoice as `closed`, as documented. That happened in 4 of the 58 runs.
- A lone host that loses its disk after the log was trimmed has no fee for a part in flight, so the history shows 0.
- The router takes an offline payee for a lack of balance, and then reports that the routes "can deliver" 15/16 of the amount.
- After an unexplained failure on the cheapest route, the router can stop at the fee limit of the next one, without another try of the first.
- Without an approval, the first check of the daily limit omits the fee. One part can then wait at the payee while the devices refuse another.
- Each part of a rebalance takes one of the voters' 8,192 payment records, so 4,096 parts a day fill the filter of old payments within a month. Its receipt stays in the node's store and memory.
- `invoice list` orders the invoices of one second by hash, and bare hashes first.
- An invoice that requires a feature which the library knows and the node lacks is not refused. The payee fails it.
- The description in a field `h` cannot be checked, so a console shows only the hash.
- `crates/node/src/invoices.rs` has over 700 lines.

## Not checked

- A routed payment or a rebalance during an automatic failover, a rotation or a force close. Credits across a rotation and across days were only read.
- An upgrade from running binaries of format 5; only the stored fixtures ran.
- Invoices and forwarding of lnd, CLN, eclair or LDK.

# One decision for each received payment

**Problem.** A payment's preimage must leave only if we get all of its parts. Format 5 stored a receipt outside every sequence, and each reader inferred
the outcome from counts of records, their heights, a use mark and the ledger. The node, the watchtower and the recovery each had their own rules, and the gateway guessed
a payment's parts from the order of its caller's calls. [Each fix](bugs/receipt_invariant.md) added a case, and three known losses remained.

**Decision.** A [receipt](../docs/protocol.md#receipts) is certified in slot 0, so it is decided as any other step is. `Settlement` in `protocol` is the only rule for
using it, and `PartHolds` the only rule for failing a part. The gateway's caller names the parts in `SettlePayment`.

| Alternative | Why not |
|---|---|
| The certificate alone releases the preimage | A successor may have to finish the step after a part has expired. |
| No receipt for one part | A lying voter keeps the preimage, while a standby without the invoice fails the HTLC. |
| A record for each channel | A recovery can find one part's record, and lose the other part. |
| K records before a use | K-1 liars and a stopped node leave the payer with the preimage, and us without a claim. |
| Withhold the preimage once a part has timed out | The ledger cannot show whether it has left. A wrong guess loses the other parts too. lnd, CLN, eclair and LDK do not guess either. |

**Cost.** The last row narrows a promise: once a voter has the preimage, we claim every part that we can. Fourteen regression cases changed their expectation.
A hostile node's split vote on slot 0 now stops receiving.

## Model

`crates/model/src/receipts.rs` was ported from a separate Python model, and both have these state counts. Each of 12 removed rules gives a violation.

| Cluster | Parts | Defender | States |
|---|---|---|---|
| 2-of-3 | 1 | watchtower | 10,829 |
| 2-of-3 | 2 | watchtower; recovery | 51,312; 50,222 |
| 3-of-5 | 2 | watchtower; recovery | 12,625; 12,585 |
| 3-of-5 without witnesses | 2 | one watchtower; recovery | 2,265; 8,055 |

It omits the two deadlines, lagging views, the gateway, fees, reorganizations, lost disks, rotations and the upgrade. Tests of the client and regression cases cover
the deadlines, the gateway, lost disks and the upgrade. They found what the model could not: a watchtower's client has no ledger view, so the first build never published there.

## Details that the model left open

- The first expiry comes from the channels' states, so a receipt cannot misstate it.
- A receipt names its sender's key, so a watchtower can still decrypt it after the node's key is replaced.
- A receipt stays until an update quorum has its preimage. The design kept it until each part had ended, which [let a payer fill the table](bugs/receipt_check.md). A refusal always reads the records first, so a removed receipt changes no answer.
- The store of the certificate, the read of the records and the poll of the ledger's tip run concurrently.
- A receipt of format 4 or 5 that the node cannot decrypt still holds its parts if K voters report it.
- An invoice whose receipt was never published takes no second payment.

`python interop/time_receipts.py BINARY_DIRECTORY` prints the time to receive a payment of 1 part and of 16 parts.

With `--part-sat 10000`, each part needs a budget. These medians of one part are from debug builds on a busy machine, so they show only where the time went:

| Change | Time | Finding |
|---|---|---|
| none | 43 ms | After the peer's revocation, two more steps requested and admitted the budget. |
| The step that holds a part of an open invoice requests its budget | 41 to 44 ms | That removed both steps, but a trace still showed an idle 20 ms. |
| The wait for the admitted state sends `Adopt` instead of `Commit` | 23 to 27 ms | The link delays a lone certificate by 20 ms, and a voter its acknowledgement by 16 ms. |

Release builds on a machine with 32 EPYC vCPUs gave these medians, in ms:

| Payment | Runs | `17c5a26e` | Format 6 |
|---|---|---|---|
| 1 part of 1,000 sat | three, alternating | 15.3 | 14.1 at `77a9cfb5` |
| 1 part of 10,000 sat | three, alternating | 17.4 | 16.8 at `77a9cfb5` |
| 1 part of 10,000 sat | one, of 8 payments | 16.2 (15.5-18.0) | 13.1 (12.0-14.2) at `749ecaa1` |
| 16 parts of 10,000 sat | one, of 8 payments | 28.8 (23.5-31.0) | 20.3 (18.9-21.8) at `749ecaa1` |

The gateway does not know its caller's invoices, so its parts still take the two steps. A part that its payer leaves revocable is now barred, after 30 s.

## What a starting process reads

The voters had a forward's preimage, and a restarted node did not fulfill the forward upstream (`regressions/cases/node/restart_withholds_recorded_preimage.py`).
The node now reads all preimage records at its start, as the gateway does, and both finish the receipts of earlier processes.

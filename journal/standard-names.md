# Standard names

**Problem.** Several central nouns were private coinages, or had another meaning in Lightning.

**Decision.** The code and the docs use the names on the right. Older journal entries and changelog sections keep those on the left.

| Old name | Type | Variables and modules |
|---|---|---|
| `Act` | `AdminOperation` | `admin_operation` |
| `Source` | `IncomingHtlcId` | `incoming_htlc_id`, `incoming_slot` |
| `Ticket` | `OfferId` | `offer_id` |
| `Route` | `PaymentCircuit` | `circuit` |
| `Receipt` | `InboundPayment` | `inbound_payment` |
| `Stake` | `ValueAtRisk` | `value_at_risk` |
| `HoldLocal` | `StoreLocalCommitment` | `store_local_commitment` |
| `Note` | `StepMetadata` | `step_metadata` |
| `Annotation` | `ChannelMetadata` | `channel_metadata` |
| `Follower` | `ChainTracker` | `chain_tracker` |
| probe | `Backing::PaddingHtlc` | `padding_htlc` |

**What keeps an old word.**

- Interfaces: gRPC names (`Route`, `ticket`, `source_slot`, `PROBE`), metric labels, hash tags and stored file names. Renaming them would break clients or stored data.
- The text of error and log messages, because scripts and tests match it. The glossary gives both words.
- The verb "route" (`RouteHtlc`, `UnrouteHtlc`, `RoutePayment`), which the gRPC API also uses.
- Other meanings: BOLT 8's acts, an error's source, a route over several hops, a command's receipt, the standby's follower, and probes of a disk or a server.

Borsh stores no identifiers, and no field or variant changed its position, so the stored bytes are the same. The fields of structured log lines follow their variables: `source.slot` is now `incoming_htlc_id.slot`.

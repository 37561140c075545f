# Voters without bitcoind

**Problem.** The reference deployment has two hardware signers and a phone, and each voter needed an unpruned bitcoind with `txindex`.

**Decision.** A [light voter](../docs/light-voters.md) verifies headers and whole blocks from the watchtowers. It shares the index, the synchronizer, the replays and the stored file with every other process; only the source of blocks differs.
It is off by default, because P6 then rests on the cost of a block.

| Alternative | Why not |
|---|---|
| Oracles' proofs of "unspent", as in VLS | They trust signatures, and no work. |
| BIP 157 filters | Blocks do not commit to them, so an eclipsing source hides a spend for free. |
| Merkle proofs from Electrum or Esplora | They show inclusion, never "unspent". |
| Utreexo, as in Floresta | It needs peers that serve proofs, and about 1.7 times the data. |
| A pruned bitcoind on each device | About 14 GB of chain state. It is now accepted, for servers. |

## Where the first design was wrong

Only its block check had been prototyped. Reading the code, or the simulation where that is noted, changed these rules.

| First design | Problem | Now |
|---|---|---|
| Delete `gettxout` and `scantxoutset` from every voter | Both work on a pruned bitcoind. Without them, a wiped index in a recovery has only K-1 signers and no blocks, and a cluster without a checkpoint would replay from the genesis block. | A voter with a bitcoind keeps them, and adopts entries only for pruned blocks. Its console keeps `gettxout`. |
| `Open` gains `min_funding_height`, which a vote bounds by the tip | `Open` has had `open_height` since format 1. A vote rule on the tip can turn false and split a vote. | It is `open_height - 6`, and sign rules enforce it. A hostile node can still name a low one, which costs one long search. |
| Older channels use the checkpoint's height | Older clusters have no checkpoint, and a hostile node may have named any height. | A bounded search that finds nothing gives "no unspent output", but an unknown spend. So no fail-back rests on it. |
| Entries are keyed by outpoint and height | The index has one entry an outpoint. | The lowest height applies, and lowering it restarts the search. Signed entries keep both in their key. |
| Cache 144 blocks | At 1.6 MB each they take 230 MB, of a budget of 256 MiB. | At most 32 MiB. |
| Reports name their work | bitcoind's work starts at the genesis block, and a light voter's at its checkpoint. A report's bytes are fixed. | A separate statement names the height. |
| One block for an adoption, 6 below the tip | In the simulation, signers that had just built their index lacked that block, and a wiped voter on a pruned ledger stayed stale. | Queries alternate between depths 6 and 0. |
| Adopt whatever K voters sign | A source could deliver only the accounts, and the voter would forget every channel. | The tip moves only once all known fundings are covered. |
| Call `Index::connect_block` as it is | A forged block that repeats a spend replaced the true one, and the reorganization then erased both. Its amounts can overflow a sum. | The first fact stays, and balances are capped. |
| Check the witness commitment with the `bitcoin` crate | Its check passes a block whose witnesses are all stripped, which hides every preimage. | A commitment requires the coinbase's witness. |
| Nothing about restarts | Headers are not stored, so a source could name a shorter chain and truncate the index without any work. | No chain below the stored height is followed. |
| A reserve deposit is the cheapest theft, with one block | With fee outputs, no vote reads the balance. An admission needs outputs at depth, and an end their spend at depth. | The table of costs has those. The stated assumption stays one block. |

An adoption skips the spends of account outputs. Each output that the voter knew, and that the entry lacks, counts as spent in the adopted block, so no budget ends early.

## Evidence

- 150 seeded histories of fundings, spends, reorganizations, outages, wipes and late outpoints, with two voters that sign empty entries: all seven followers ended with the ledger's facts.
- 60 workloads with three light devices and no `txindex`, and 150 seeds of the protocol without `txindex`, had no violation.
- Mainnet: the first 10,236 headers after the genesis block, and blocks 367891 and 866342, from Floresta's test data. Their coinbases give 14.0 and 5.0 sat/vB. Those headers span five retargets that keep the minimum difficulty, so a unit test has four real adjustments.
- No recorded fee spike was available. The feerate rule is tested only on simulated blocks.
- The voter's and the console's tests of a commitment without its signature both fail if that check is removed. The console's first version did not, because its device refused the commitment for another reason.

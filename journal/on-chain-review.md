# Review of the on-chain side

A language model that had written none of this code read `onchain`, `chain`, `protocol/src/spend`,
`admin/src/recovery` and `transition/links.rs` against `docs/security.md`, and tried to lose funds
under the default settings. It is a model-run check of about an hour, not an audit. It ran against the
simulated ledger only. The first pass found faults 1 to 5, the second 6 and 7, and a third none.
After the fixes, seeds 0 to 2,999 of the simulation had no `Balance` violation.

## Reproduced and fixed

Each test failed on the code without its fix.

| | Fault | Loss | Why the checks missed it | Test |
|---|---|---|---|---|
| 1 | The resolver compared a closing transaction only with the certified versions of our commitment. One that a ballot or a recovery had signed was taken for the peer's, or for a breach. | The whole balance and all HTLCs stayed unclaimed. No attacker is needed, only a split vote. | Tests of ballots ended at the broadcast. Seed 478, one of 1,000, also had it. | `ballot_closes` |
| 2 | HTLCs shared a transaction, and so a cap, whatever their values. On the peer's commitment nothing kept forwards apart. | 100,000 sat next to 28 HTLCs of 1,400 sat missed every block at 30 sat/vB. Peers suffice. | The tests of small HTLCs used our commitment and different expiries. | `small_htlcs_do_not_lower_the_feerate_of_a_large_one` |
| 3 | A hostile node pinned our own claims with an ancestor of 99 kvB. The mempool also took descendants, and devices signed 256 inputs. | A penalty of about 1,200,000 sat and a forward of 1,000,000 sat were not mined at 10 sat/vB. | It was known by reading, and documented. | `pinning_attacks` |
| 4 | A watchtower spent our anchor on any transaction that looked like the peer's commitment, also if the funding outpoint was the attackers' own. The review of the voters pointed to it. | The fee of 99 kvB, any number of times. | Every test channel had its funding output. | `the_watchtower_pays_no_anchor_fee_for_a_channel_without_its_funding_output` |
| 5 | If only `getmempoolentry` failed, a claim had an incumbent without a feerate, and never rose. | A forward, when the estimate is missing or low. | The test of failing calls failed all reads at once, at a feerate that was mined. | `the_feerate_rises_while_mempool_reads_fail` |
| 6 | Passes started while records were still being loaded. The only pass on a final channel gave its preimage to a channel that was not in the table yet. | The forward, after a watchtower's restart or in a recovery. | With two channels the load wins the race. The test delays it. | `preimage_on_a_final_channel_reaches_a_channel_that_is_loaded_later` |
| 7 | The node's cap on a penalty was half of its value at any feerate. | Half of a breached channel, to a miner that colludes. | It was documented as a fee. | `the_node_can_neither_pin_a_penalty_nor_pay_half_of_it_as_fee` |

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which outputs share a transaction? | Values within a factor of 4. The groups do not depend on the feerate, so a replacement has the same inputs. | Splitting by the estimate: a later split must pay for the whole earlier batch. |
| Ancestors of a claim | A relative timelock on each input. | Version 3 for sweeps, which was built and worked. It leaves pins of 11,000 vB, and the peer's signatures fix version 2 for HTLC transactions. |
| Descendants of a claim | The change is output 0, and the wallet spends an output 0 under a timelock. A funding transaction's change is never output 0, so fundings still chain. | A timelock on every wallet input, which allows one funding for each output and block. A list of funding txids, because a slot can name any txid. |
| Size of a claim | 16 inputs for the node, and batches of 12 for everybody. | A larger batch for the watchtower: the node's replacement of a part would evict the rest. |
| Stored funding transactions | A flag in the channel, set at `Open`. | No flag. The format 2 fixture showed that its pending funding then has another txid, and is never signed. |

The price is that HTLC transactions of the wallet no longer chain: each needs a confirmed output, and
takes 12 HTLCs instead of 100. Those of the fee reserve still chain. No benchmark measured this.

## Suspicions that did not hold

- The replacement of the peer's commitment on a ledger without the carve-out works, and now has a test.
  The ledger still has no cluster limits, so that is not a model of Core 31.
- Seed 758 reported an unpunished breach. The peer had sent its secret while the node had no quorum, so no
  voter had it, nothing relied on it, and the balance was whole. The checker was too strict.

By reading only:

- A false point in ledger evidence needs a collision of tweaks, also if the peer copies our basepoints.
- A fail-back followed by a claim on the peer's confirmed commitment leaves a second-level output with a
  new contest delay, which is punished.
- A penalty on an HTLC has no deadline, but the peer can only move it to an output that has one.
- Dust sent to the wallet or the reserve is selected only when nothing larger is left.
- A reorganization returns a root without a known output to the look-ups, and a rescan is merged only at
  the view's tip, so no spent output appears unspent.
- A withdrawal has fixed inputs, so a repeat or a replacement pays once.

## What is left

`docs/security.md` has the bounds. They are computed from weights, not measured.

- A pin of 16 inputs still beats the cap of a small claim, and that of any HTLC transaction above 49 sat/vB.
- A hostile node can cycle a claim, and pay for that with our wallet. Not reproduced.
- The RPC client, `recovery/mod.rs` and `recovery/start.rs` were not read.

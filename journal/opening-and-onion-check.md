# A check of batch opening, onions and the fixes beside them

A model that wrote none of this code read it against docs/opening.md, docs/onions.md and BOLT 4, and ran the cases below. It found no loss of funds.

## Wrong answers, now fixed

Each test failed before its fix, apart from the last, whose fault was seen in a run's output.

| Wrong answer | Cause | Test |
|---|---|---|
| `channel close` exited with 1 on a stopping node, and the next process closed the channel. | The request goes into two stores. The step log refused it, and `data/payments` took it. The load check's scenario `takeover` found this. | `close_request_to_a_stopping_node_is_pending` |
| After the loss of the node's disk, a repeated batch exited with 3 although all its channels were funded. | Lines were matched in the order of slots, so the channels of an abandoned or double-spent funding came first. Only an annotation says that those are closed. | `restarted_node_abandons_a_batch_that_lacks_a_commitment_and_frees_its_input` |
| A voter's altered copy of a withdrawal passed as signed. It could hide the real one, and reserved its inputs under a txid that cannot confirm. | A signature covers neither `script_sig` nor its own encoding, and the `bitcoin` crate accepts a 65th byte of 0. | `voters_copy_that_is_invalid_outside_its_signed_fields_reserves_no_input` |
| The previous hop could get two failures under one key stream, and so learn that the node is the payee. | An overload skipped the HMAC and the replay log; [the other paths](onions.md#one-failure-for-each-key). | `encrypt_one_failure_for_each_onion` |
| The table of `history` gave all channels of a batch the same id, which commands then refused. | It kept the first 16 digits, and those ids differ in the last four. It now prints both. | `batch_file_opens_each_channel_once_at_the_chosen_feerate` |

## What held

| Promise | Evidence |
|---|---|
| No device signs a funding while one channel lacks its commitment. | `batch_needs_each_commitment_and_its_bump_is_capped_and_charged`: a hostile node with two devices tries each honest one, also with a shortened and a repeated list of slots. |
| The daily fee limit bounds a funding's child. | The same test. The charge is never below the fee. |
| A false `funding_signed` costs only that peer's channels. | `batch_is_funded_without_the_peer_whose_signature_is_false` |
| A repetition opens only what is missing. | 13 rotations and 5 takeovers at different times after the start of a batch of 150 or 300 channels. At least one of each hit the certification of the commitments. Each ended with exactly the listed channels usable, and one wallet entry for each. No exit status was wrong. |
| A double spend closes all channels, and frees the other input. | One run with six channels, of which one was force closed before. |
| HTLCs in flight survive the upgrade from format 5. | The three upgrade cases, from the programs of `17c5a26e`. |
| Forwards with onions keep P1 to P8 under takeovers. | One load check, with 24,370 checks. Its one violation is the first fix above. |

Reading alone found no fault in the checks of amounts, fees and expiries, in the fields of failures, or in the bounds of `fiber-sphinx`. The same holds for the repair of a gap in the data log,
the voters' on-chain outcomes, the gateway's reads of the latest state, and the two changes of the simulated router and peers. `min_channel_sat` and the end of the plain next-hop field have their steps in the changelog.

## Lesser finds

These were read, unless marked as seen.

**Batches**

- Seen: on a host without the annotations, a double-spent funding's channels are `opening` again until their timeout of 2,016 blocks, once the ledger index has dropped the spend. A line that no other channel satisfies is pending until they are force closed.
- Seen: a repetition right after a takeover or a rotation reports the lines of half-opened channels as pending, and funds the others. The rest then needs a second transaction, and with one deposit a confirmation.
- A peer that accepts one channel and lets another time out fails stage 2 at once. That uses one of the three attempts, and sends `error` to all peers.
- A peer that answers each message just within 60 s delays a batch by a minute for each 64 of its channels, in each stage.
- A peer that reconnects after its `funding_signed` is disconnected, with all its channels, until the slowest other peer has answered.
- A child's charge is up to twice its fee, and each larger replacement adds one. So the limit can refuse a child whose fee fits.
- If a rotation retires one channel of an evicted batch, no channel of it can be funded. The node retries until all are force closed.

**Onions**

- A slot returns to the pool after a refused opening. That peer knows its keys, and so the alias of the channel that gets the slot later.
- The code of the next peer's `update_fail_malformed_htlc` is relayed with all its flags, as BOLT 2 says. With the flag `NODE`, a sender may blame this node.
- A peer's `channel_update` for another of its channels is taken for ours if both have the same block and output index.

**Tests**

- `one_deposit_opens_many_channels` dropped the check of the error for concurrent single openings. `second_funding_from_one_output_is_refused_until_the_first_confirms` restores it.
- `upgrade_keeps_paid_and_held_forwards --upgrade` makes no new forward after the upgrade, because the old peers build no onions. The variant in CI still does.
- The other converted cases are as strict as before.

## Not checked

- Replays under load, a full replay log, and real implementations as peers.
- An upgrade from the programs of format 4, and a forward that is held but not yet offered during an upgrade.
- Lying voters in a running cluster, for the on-chain outcomes and the withdrawals. The test above stores the altered copy on all voters.
- A batch of more than 300 channels, and one during a rotation that replaces a device.

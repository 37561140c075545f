# More closes were due than the reserve's outputs served

**Found by** model-run reviews. Nine paid forwards expire together, the wallet is empty, and the balance covers every share. Up to four were lost.

| Cause | Fix | Test in `hostile_node::reserve_shares` |
|---|---|---|
| The feerate cap omitted extra outputs, so at 480 sat/vB nothing split. | Devices count their weight. A replacement keeps them if it needs that cap. | `one_reserve_output_pays_for_nine_forwards_near_the_feerate_cap`, `close_with_extra_outputs_follows_a_rise_to_the_feerate_cap` |
| Outputs of 25,000 sat counted as present, although they paid no fee. | Outputs are matched with the waiting fees. | `outputs_below_the_fee_do_not_prevent_a_split` |
| No output went below 25,000 sat, so small shares could not be spent in time. | For a backlog, the floor is four fees, and 1,000 sat. | `small_reserve_output_is_split_for_small_forwards` |
| Overdue decoys whose cap paid for no split took the output in each block. | They yield to a backlog. | `closes_that_add_no_output_leave_the_only_one_to_a_backlog` |
| No four outputs of a fragmented reserve paid for a large close. | A last attempt has up to 15 inputs. | `over_four_outputs_of_a_fragmented_reserve_pay_for_a_close` |

Two more were found by reading, and have no test. A split that its source refused still counted as made. A fee that was lowered to its share kept all extra outputs.

## The model

In `crates/model/src/reserve_outputs.rs`, one output serves 32 channels in 13 blocks, in any order and beside any number of decoys. It omits values and feerates.
It refuted the first definition of a backlog, which required more waiting claims than outputs: the HTLC transactions of the last closes then lacked one.

## Rejected, by reasoning

- **A confirmation that counts outputs, and a split in advance.** It refuses forwards until the split confirms, and no one size suits both 2 and 480 sat/vB.
- **Extra outputs beyond half of the stake.** That raises what a hostile node can waste.

## Cost and limits

No forward is refused, and no update waits. A claim within about 12% of its stake's cap or its share yields to a backlog that protects more, even in its last block.
If all waiting claims are that near their caps, they [split at a lower feerate](overstated_estimate_prevents_split.md).
A stolen watchtower key can now split the reserve down to 1,000 sat; it could already burn it.

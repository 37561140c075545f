# Three faults in the lifetime of a funding

**Found by** model-run readings of the fundings' fixes, and then reproduced.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| `BroadcastFunding` funded a channel after 2,016 blocks. | Only the node checked the timeout. | The shared wallet refuses to sign then, and for a retired slot. | `gateway/timed_out_funding_is_broadcast`, `rotation/retired_slot_is_funded` |
| After a reorganization, `SignFunding` accepted another funding's input. | The reservation ended at depth 1. | It ends at `confirmation_depth`. | `gateway/reorganization_frees_funding_inputs` |
| A funding that nobody would sign blocked withdrawals for 2,016 blocks, even after a force close. A hostile node can store such terms. | A running process kept its reservation. | A force close ends it in the gateway, and in the node whenever the broadcast fails. `wallet withdraw` names the funding and that remedy. | `gateway/force_close_keeps_funding_inputs`, `onchain/refused_funding_blocks_withdrawal` |

**Failed attempt.** Restoring the reservations in `SignFunding` did not help, probably because the gateway's view still had the removed block.
A check of the terms by the voters was rejected by reasoning: a hostile node can name any inputs in a true funding that no mempool takes.

**Cost.** A withdrawal can spend the input of an evicted funding whose channel is force-closed. That channel then never opens.

# Interrupted rotations gave wrong answers, or could not be repeated

**Found by** model-run tests of rotation and of the clients' record. Each case is in `regressions/cases/rotation`, and fails on the earlier programs.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `abort_succeeds_after_switch` | `abort` exited with 0 on a voter that had switched. | It took a missing plan for an abort. | It compares the manifest with the exchange directory's roster. |
| `signed_replacement_restores_stale_drain` | If only the replacement had signed, every later attempt failed. | It restored the old `node.drain`, and signed only one manifest. | Until it votes, a replacement signs again. The others sign one manifest, so only one gets every signature. |
| `valid_votes_reported_invalid` | `switch` called valid aborts invalid. | It read no round after its own. | It reads the later rounds, and finds the decision. |
| `failed_switch_keeps_node_paused` | `drain --wait` paused the node without end after every `switch` had failed. | Nothing told it. | `switch` publishes a `.refusal`, also through a relay after its error. The pause has the voters' timeout too. |
| `lost_exchange_files_block_switch` | A sealed voter did not restore its `.records`. A partly copied `.vote` was not read again. | It kept no copy. Only missing files were polled. | It keeps one. Each wait reads the files again every second. |

Two races of `abort` and `switch` through a relay had ended with mixed results. The voters had decided to commit in both. Those running `abort` said so and exited before their `.commit`,
so two `switch` commands waited. The script took that for a failure and ran `abort` there, which exited with 0 once the waiting `switch` had completed: the first case above.

An aborted replacement now also erases `data/inherited.bin`; see the case `aborted_replacement_keeps_preimages`. The case `drain_pauses_node_without_timeout` reaches the drain's timeout with a faster clock.

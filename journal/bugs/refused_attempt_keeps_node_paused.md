# Two failed switches kept the node paused for five minutes

**Found by** a model-run test of rotations. Each case is in `regressions/cases/rotation`, and fails on the earlier programs.

| Case | Cause | Fix |
|---|---|---|
| `stale_drain_is_not_refused` | `switch` published no `.refusal` for a `node.drain` of an earlier node process. | It does. |
| `differing_replace_keeps_node_paused` | A seal's file name had the carriers, which another `--replace` can change. So no voter read the seal that reveals the mistake. | The name has only the epoch. |

A wrong share still publishes no refusal, because its remedy, other `--carriers`, uses the same drain.

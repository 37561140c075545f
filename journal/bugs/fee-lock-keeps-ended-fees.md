# A fee lock kept replaced and confirmed fees

**Found by** a model-run review.

| Symptom | Fix | Test in `hostile_node::reserve_races` |
|---|---|---|
| Each replacement added an entry. In a congested mass close the lock would exceed its size limit, and voters would refuse every fee. | A broadcast removes the versions with the same inputs that pay no more. | `lock_keeps_one_version_of_a_replaced_fee` |
| A stopped watchtower's confirmed fees counted twice, in the balance and in its lock. | Voters and watchtowers omit the fees that have ended in their own view, and read the balance afterward. | `lock_of_a_stopped_watchtower_ends_once_its_fee_is_at_depth` |

The second equals a step that the model already has: a voter learns the empty lock with the height of its fee. It costs a few look-ups for each locked fee in each confirmation and status.
No test reaches the size limit, or covers a channel that the view has dropped.

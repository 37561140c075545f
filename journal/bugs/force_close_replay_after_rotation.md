# A repeated `ForceClose` returned `UNAVAILABLE` without end after a rotation

A model-run test of the gateway found it. The fix for `ballot_close_blocks_rotation` caused it.

**How it showed.** After a force close, 100 confirmations and a rotation, each `ForceClose` returned `UNAVAILABLE`, which tells the caller to repeat it.

**Cause.** After a rotation, the devices refuse every commitment of a resolved channel as `Superseded`, which the client treats as temporary.

**Fix.** The client reads from the manifest that the channel is resolved, and returns `ResolvedSlot`. The gateway maps that to `FAILED_PRECONDITION`,
as for any call that the channel has moved past.

**Cost.** That replay does not return the commitment. `GetChannel` has the confirmed transaction.

**Test.** `regressions/cases/rotation/force_close_replay_after_rotation.py`.

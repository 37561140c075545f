# Two disjoint recoveries can sign two versions with one nonce

**Found by** a model-run reading of the recovery rules. **Open.**

**Symptom.** At 3-of-7, devices 0 to 2 and devices 3 to 5 have voted on different versions of a merged step. Each set is frozen, approves its own plan, and signs its version.

**Cause.** A set with a vote on a merged step cannot tell whether the other voters certified it and were lost, so P7 makes it sign that version. With 2K devices, two such sets share no device.

**Effect.** Two sessions do not reveal the funding key. Three do, and take 3K devices.

**Fixes that were considered, and not built.** Each gives up a promise under smaller faults.

- With 2K devices, sign only certified versions, or bind N-K+1 devices. K survivors could then not close a channel that was lost during an update, against P7.
- With 2K devices, refuse merged steps and uncertified holds. That suits a new cluster, at a third round for each update. But a merged step that is pending at the upgrade
  could leave its channel without any close, against P2 and P7, and nothing signed tells a new cluster from an upgraded one. A flag in new manifests would.

**Test.** `disjoint_recoveries_sign_at_most_one_version`, which is expected to fail.

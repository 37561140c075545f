# Two disjoint recoveries can sign two versions with one nonce

**Found by** a model-run reading of the recovery rules. **Fixed,** except between an upgrade and a channel's first step, which is a limit of the design.

**Symptom.** At 3-of-7, devices 0 to 2 and devices 3 to 5 have voted on different versions of a merged step. Each set is frozen, approves its own plan, and signs its version.

**Cause.** A set with a vote on a merged step cannot tell whether the other voters certified it and were lost, so P7 makes it sign that version. With 2K devices, two such sets share no device.

**Effect.** Two sessions do not reveal the funding key. Three do, and take 3K devices.

**Fix.** Neither set can tell this from a loss in which it must sign, so the only fix is to have no uncertified versions. With N ≥ 2K, set-up puts a flag in the signed roster that
turns off merged steps, and with them ballots and the binding of uncertified versions. Other rosters keep their bytes.

**Cost.** A third round for each update in a new cluster with N ≥ 2K. None at 2-of-3 or 3-of-5.

**Rejected.**

- Signing only certified versions, or binding N-K+1 devices, while steps are merged. K survivors could then not close a channel that was lost during an update, against P7.
- Setting the flag in upgraded clusters too. A merged step or a ballot that is pending at the upgrade would leave its channel without any close.

**Upgraded clusters.** From format 6 they keep ballots, but `RuleSet::Current` refuses a merged step. A stored one replays under `RuleSet::Format5`, which needs K votes as for any earlier format.
The first idea, a check in the vote alone, would have let a restarting voter adopt a merged step from a liar's report.

**A hostile tool** could still propose two versions on which no device had voted, because a frozen device cannot tell whether another of its set has a stored step. A hostile node could likewise lock two of them in ballots.
Now each step of format 6 in such a cluster sets `has_no_merged_child` in the state, and `Hold::validate` refuses a hold on that state, for ballots and recoveries alike. The flag is in the certified digest, so an update quorum
of upgraded voters has set it, and each quorum has an honest one of them, which refuses a merged step. A device with that state refuses a hold on an older one by its rank.

| Option | Result |
|---|---|
| A frozen device attests its stored step to the others of its set | Rejected. It needs a new statement and request, and leaves the ballots open. |
| Each voter notes locally that it has voted in format 6 | Rejected. That does not show that the others had upgraded, so they may have certified a merged child. |
| **A flag in the certified state** | Chosen. It adds one check, and no state of another cluster changes. |

**Why the rest cannot be removed.** Take a state of format 5, and two disjoint sets that each have one vote on a different merged step. At 3-of-7 either step can have a certificate from voters that are now lost, and its
revocation may have left. So P7 requires each set to sign its own version, and neither can learn of the other. That holds whatever the tool does. The window ends with the step that a starting node makes on each ready channel.

**Tests.** `new_cluster_with_two_disjoint_sets_of_k_devices_has_no_merged_steps`, `disjoint_recoveries_sign_at_most_one_version`, `upgraded_cluster_signs_no_uncertified_version_after_one_step` and
`upgraded_cluster_with_disjoint_sets_of_k_devices_takes_only_stored_merged_steps`. `disjoint_recoveries_before_the_first_step_after_an_upgrade_sign_at_most_one_version` is the expected failure of the limit.

# Two disjoint recoveries can sign two versions with one nonce

**Found by** a model-run reading of the recovery rules. **Open for a hostile recovery tool, in clusters with N ≥ 2K that were set up before format 5.**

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

**What remains.** A frozen device cannot tell whether another of its set has a stored step, so it still binds any justified version. Two versions now take a step from before format 6, a liar in each set,
or a hostile recovery tool. K-1 liars reach at most two sets, and a leak takes three. Proving a stored step to the other devices would need a vote from a frozen one, and was not built.

**Tests.** `new_cluster_with_two_disjoint_sets_of_k_devices_has_no_merged_steps`, `disjoint_recoveries_sign_at_most_one_version` and
`upgraded_cluster_with_disjoint_sets_of_k_devices_takes_only_stored_merged_steps`. `disjoint_recoveries_of_an_upgraded_cluster_sign_at_most_one_version` is expected to fail:
its tool proposes two versions on which no device has voted. That tool is within the threat model, so this is no limit of the design.
A fix could mark each state that a step of format 6 has produced, because such a state has no merged child.

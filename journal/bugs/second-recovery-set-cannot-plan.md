# After one recovery had planned, no second set of devices could

**Found by** a model-run test of the operator's tools. An earlier model-run review had noted that `recover plan` binds before any approval.

**Symptom.** Three devices ran `recover plan`, and one failed. Every set of three survivors then failed to plan, so none of 41,000,000 sat was recovered.

**Cause.** There were three. `plan` bound each device to a pending hold for good, without approval, which also let a hostile tool bind two devices to two versions.
A device with that step's certificate refused the same commitment, because the stored proposal had a lower rank. And one refusal failed the whole plan.

**Fix.** The tool only proposes a version; the device's own console binds it, just before it signs the plan. A device admits the version of its own lock, or else of its certified state,
under any proposal. It could sign that version before, and the ballot model checks the rule. The plan takes the first version that all K admit, or else omits the channel.

**Rejected.** Binding when the sweep submits the plan: two approved plans could then bind different devices.

**A certified sibling.** A device of the next set that had the certificate of a different version still refused the approved one. It now admits it in two more cases:

- It has voted on nothing since that merged step, the approved hold ranks no lower, and N < 2K. It would have admitted it had the node withheld the certificate. The ballot model has this rule, for one set of devices.
- The version has confirmed at `confirmation_depth`. Before, a device that joined during the sweep kept that commitment's HTLC transactions out of the plan.

**Still open.** Before the version confirms, the new device refuses it if it has a lock on the sibling, or a later vote. The lost device may have completed that vote's quorum, and the
set cannot tell. Trusting the first set's word would let a set that was replaced because a device lied cause two sessions on one nonce. Two consoles that have approved different versions,
in two unfinished recoveries, also block each other. Releasing a binding that has signed nothing was considered: it only moves the conflict to devices that have signed.

**Cost.** A marker in the voter's record, and one request for each uncertified version at approval.

**Tests.** The case `operator/second_recovery_set_cannot_plan`; `only_a_console_binds_its_device_to_a_version`, `second_recovery_signs_a_bound_version_that_its_new_device_has_certified` and
`second_recovery_closes_with_the_certified_commitment_if_the_bound_one_is_refused`. For the sibling: `second_recovery_signs_a_bound_version_whose_sibling_is_certified`,
`second_recovery_binds_a_version_that_has_confirmed` and `sibling_of_a_certified_version_is_refused_after_a_later_vote_or_without_its_secret`.
`second_recovery_binds_an_unconfirmed_version_despite_a_close_vote` is expected to fail.

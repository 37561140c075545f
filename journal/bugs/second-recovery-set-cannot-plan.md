# After one recovery had planned, no second set of devices could

**Found by** a model-run test of the operator's tools. An earlier model-run review had noted that `recover plan` binds before any approval.

**Symptom.** Three devices ran `recover plan`, and one failed. Every set of three survivors then failed to plan, so none of 41,000,000 sat was recovered.

**Cause.** There were three. `plan` bound each device to a pending hold for good, without approval, which also let a hostile tool bind two devices to two versions.
A device with that step's certificate refused the same commitment, because the stored proposal had a lower rank. And one refusal failed the whole plan.

**Fix.** The tool only proposes a version; the device's own console binds it, just before it signs the plan. A device admits the version of its own lock, or else of its certified state,
under any proposal. It could sign that version before, and the ballot model checks the rule. The plan takes the first version that all K admit, or else omits the channel.

**Rejected.** Binding when the sweep submits the plan: two approved plans could then bind different devices.

**Still open.** If a console has approved a pending version, and a device of the next set has a certificate or a lock for a different version of that commitment, that set cannot close the channel.
That takes a failover or a hostile node during the last update, or a hostile tool. The new device cannot tell that the version is safe. Trusting the first set's word would let a set
that was replaced because a device lied cause two sessions on one nonce.

**Cost.** A marker in the voter's record, and one request for each uncertified version at approval.

**Tests.** The case `operator/second_recovery_set_cannot_plan`; `only_a_console_binds_its_device_to_a_version`, `second_recovery_signs_a_bound_version_that_its_new_device_has_certified` and
`second_recovery_closes_with_the_certified_commitment_if_the_bound_one_is_refused`. `second_recovery_signs_a_bound_version_whose_sibling_is_certified` is expected to fail.

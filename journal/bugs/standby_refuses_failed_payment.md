# A standby refused a hash whose parts had all failed

**Found by** a model-run test of payments and fundings through failovers.

**Symptom.** `pay` without an approval exited with 3 on a standby. So it did after a switch back, for a part that failed while the other host ran.

**Cause.** A certified failure only removed the part's record. A charge or a pending part without a record can also be a paid one of format 4 or of the gateway, so it counted as unknown.

**Fix.** Slot 0 keeps the last 1,536 failed parts, which displace no other record. An approval that overrides an unknown outcome records no failure.
If more parts fail while a charge lasts, a host that did not see the failure still needs an approval for that hash.

**Cost.** Up to 111 KB more in slot 0's state.

**Test.** The case `operator/standby_refuses_failed_payment`, and `failures_replace_only_older_failures_and_fit_beside_full_records`.

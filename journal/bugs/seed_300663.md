# A payment stayed pending after its channel's final pass

**Found by** `simulate --workloads --first-seed 300663 --seed-count 1`.

**Symptom.** Each `pay` of the hash answered "an earlier attempt has not ended", although all channels were resolved. Nothing was lost or paid twice.

**Cause.** The node crashed while the step that offers the payment's HTLC was pending, so the peer never got that HTLC. The peer closed the channel, and the node returned about 240 blocks later.
Its resolver ran first, on a state without the HTLC, and marked the channel as final, because the close was too deep for a reorganization. The channel's task then finished the pending step.
That task leaves the outcome of a certified HTLC to the resolver, which ran no pass on a final channel. So nothing reported the failure.

**Fix.** A record that adds an offered HTLC to a closing channel gets another pass, also if the last one was final or is still running. This covers forwards too.
A pass after the final one repeats the channel's events, as a restart does.

**Rejected.** The channel's task could fail each HTLC that is left in a resolved channel. But a commitment of a pending step can confirm, and only the resolver knows whether the peer claimed that HTLC.

**Test.** `an_htlc_that_appears_after_the_final_pass_is_reported_as_failed`. No test has the record arrive during the final pass.

# An avoided device and two paused ones stopped all updates

**Found by** a model-run check of a load's record.

**Symptom.** A device restarted during a mutual close, and lost its closing nonce. Two other devices were paused within 60 s. Forwards then stopped for 15 s on every channel, although five honest voters responded.

**Cause.** The lost nonce ranked the device last for all outputs, like a liar. The best K devices then included a paused one, and each timeout grew with its latency.

**Fix.** Such a device is avoided only for closing nonces. And a silent device ranks with the liars, by latency, so a liar that responds signs before it.

**Rejected.** Ranking every slow device after a liar: two fast liars would then be in each first session of a cluster with distant devices.

**Tests.** `lost_closing_nonce_avoids_its_device_only_for_closing_nonces` and `distrusted_device_signs_before_silent_ones`.

# `wallet withdraw` did not work without the node

**Found by** model-run tests of the operator's tools.

**Symptom.** With the node stopped, it could not use devices that only dial out. With the node paused, it never returned.

**Cause.** It never listened, because a gateway might have the address. Its first request to the node had no timeout.

**Fix.** It listens unless another process has the step log open. After 10 s without the node's answer, it asks the devices.

**Cost.** A node that starts during such a run cannot listen, and must be started again.

**Not covered.** Devices that dial out cannot be used while a paused node or a gateway has the address. Stop the node, or call the gateway's `Withdraw`.

**Tests.** The case `operator/withdrawal_ignores_dialing_devices`, and `withdrawal_does_not_wait_for_a_paused_node`.

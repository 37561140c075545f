# A lagging gateway refused a valid write-off for good

**Found by** a model-run test of the connectors.

**Symptom.** With a bitcoind that lagged or failed, `write_off_htlc` of an expired forward returned `FAILED_PRECONDITION`, so the caller could not fail the incoming HTLC.

**Cause.** The gateway compared the expiry with its own height, whether or not that was current.

**Fix.** Below the expiry, it answers `UNAVAILABLE` unless its view is current and has K voters' height.

**Test.** The case `gateway/lagging_gateway_refuses_write_off`, also with `--failing`.

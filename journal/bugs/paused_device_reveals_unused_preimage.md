# Without witnesses, one stopped device lets an unused preimage leave after a timeout

**Found by** a model-run test of the [use mark](early_close_reveals_unpaid_preimage.md), whose bug remains in this case.

**Symptom.** The node crashed before any mark. The payer closed the 490,000 sat part's channel in time and confirmed its timeout. While one of five devices was paused, a watchtower claimed the 10,000 sat part.

**Cause.** "No mark" needs five reports at 3-of-5. With fewer, the timely close decides, because K-1 liars could hide the mark of a claim. No fix was tried.

**Test.** `node/paused_device_reveals_unused_preimage` was expected to fail until [one certified decision](../receipts.md) replaced these rules.

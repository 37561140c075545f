# A closed channel was logged as a delayed force close

**Found by** a model-run test of the node.

**Symptom.** After a start with an empty disk, the node warned about channels that had closed 200 blocks earlier.

**Cause.** The first close attempt fails while the view still looks for the funding output's spend.

**Fix.** The warning waits up to 10 s for that look-up, and is omitted if the output is spent.

**Test.** The case `node/closed_channel_is_logged_as_delayed`.

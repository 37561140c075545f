# Races in the process tests

About one run in four of the system tests failed, in a different test each time, and one such failure rejected a release. Each test passed alone.
Retries would have hidden real faults too, so the suites were repeated under load, and each failure was traced to an interleaving.

| Failure | Cause | Fix |
|---|---|---|
| An HTLC was never abandoned. | The peer closed on our error, and its commitment replaced ours. | These tests' peers do not close. Seeds cover that race. |
| A forward after an amendment failed. | The node still named the older settings. | Its health reports the version, and tests wait for it. |
| A cycled claim's fee stayed too low. | A repetition paid 2 sat more by rounding, and counted as a rise. | A rise must exceed 5%. |
| Peers never connected (11 of 16 loaded runs, and on 2 cores). | Three clusters started in one task, and each start blocked the others' handshakes. | They run in turn. |
| A gateway's channel was never resolved. | Probably a sweep entered a block that was meant to add depth. | Those blocks are empty. |
| A gateway's disk could not be erased. | Probably a task of the stopped gateway wrote a file meanwhile. | The directory is renamed. |
| A restarted node never found a close. | The test mined 300 blocks a second, and the search ends only at the tip. | It mines after the search. |
| The Python peer had a broken pipe. | Either a pong crossed the disconnection, or an idle peer left a ping unanswered. | Both are handled. |

A model's reading of the tests named seven more, none reproduced. Most were a forward or a fault before the node or the devices had a ledger view.

Wrong guess: the first failure looked like a fee fault, because the devices logged `claim_fee` refusals. The claims' classes showed that the
confirmed commitment was the peer's.

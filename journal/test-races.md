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

## Second pass

The suites ran in loops on 32 cores at a load average of 200 to 700, which stretched every interval about tenfold.

| Failure | Cause | Fix |
|---|---|---|
| An attack stole a forward (2 of 2 loaded runs). | **A product fault.** The voters deleted a history before the peer's revocation arrived. A restarted watchtower then could not identify the HTLC's output, and missed its preimage. Unloaded, the revocation came first. | Spends of unknown outputs are searched for preimages. A second attack waits for the deletion. |
| Spawns failed with `EAGAIN`. | Each process had pools of one thread per core, so a cluster had about 600 threads. 50 clusters reached `pid_max`, and the tests start one or two per core. | The tests' processes get pools of 4 threads. |
| A closed connection reported an I/O error (32 of 34 loaded runs). | A large frame took over 100 ms, so the closing side had an unread heartbeat and sent a reset. | A reset counts as a close. |
| Two attacks failed although their rule was removed. | The watchtower polled during the late forward, saw its expired HTLC and closed. It could also read a pending step before the only device with it was killed. | It is down during both. |

Found by reading, and not reproduced:

| Race | Fix |
|---|---|
| The block timer of `cluster run` confirmed transactions and moved heights during the Python cases. Two earlier fixes had each protected one case. | `--block-interval-s 0` |
| An HTLC could precede the coordinator's first view of a watchtower, of an amendment, or the voters' view of a block. | Starts, amendments and mined blocks wait for those views. The gateway's `GetInfo` reports two of them. |
| Python cases processed messages for 1 to 8 s, and then assumed an idle channel. | They wait until the node has stored the last secret. |
| A `status` command ran inside the peer's handshake timeout. | The node id is read once. |
| The peers of a resumed snapshot could connect before the node had a ledger view. | They start afterwards. |
| A poll of the watchtower could catch up the voters that a forking attack needs to lag. | It is down during the fork. |
| Two tests released a port, and had a child bind it. | They hold a bound socket. |

The remaining sleeps of the Python cases are part of the scenario, or bound the wait for an event that must not happen. Delays can only make those pass.
The stored formats pass with the clock 1,100 days ahead, and the payment tests across midnight UTC.

Wrong guess: a child's inherited descriptor could keep a store locked between `fork` and `exec`. The store already unlocks explicitly.

The test of damaged files flips bits at positions that depend on the data, and one such flip hid a snapshot's row. After that fix, about 298,000 flips
at random positions of all stored files, 60,000 of them in a second sweep of the databases, each gave the right content or an error that names the file.

## Races under the concurrent CI

Each failed about one full run in three, and passed alone.

| Symptom | Cause | Fix |
|---|---|---|
| The console's first forward failed (5 of 48 runs, 16 at once). | **A product fault.** The peer may use a channel once both sides have sent `channel_ready`, but the node refused forwards to it until `Ready` was certified. | The offer waits, as for a peer that reconnects. 64 of 64 runs then passed. |
| A flipped bit at the end of a journal's log gave other content. | By reading: the process was paused between a commit and its watermark. No response depends on that commit, so the store may discard it. | The test copies a process between two commits. |
| No timeout of three small HTLCs was broadcast. | From the log: the watchtower's anchor spend missed the commitment's block, and held the pool's only output. 76 runs under load had not reproduced it. | The test confirms that spend first. The delay remains in the product, and the README lists it. |
| A claim seemed never to be announced again. | From the log: the case mined the last resubmitted transaction, which was a new maintenance. | It mines the resubmitted spend of the HTLC. |
| A fixture's first opening failed with "the peer is not connected". | By reading: the fixture waited for the node's count of peers, which can precede a peer's reading of `init`. | It waits for both sides. |

Wrong guess: the first refusal came from an index of budgets that was not yet built. A log line at each of the three refusals showed the channel's phase in 6 of 6 cases.

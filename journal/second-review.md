# Second review: the reviewers' fixes

Three earlier reviews fixed their own findings. A language model that wrote none of that code read those
fixes in `protocol`, `voter`, `onchain`, `admin` and `client` against the threat model. It is no human review or
audit. Each fixed fault was found by reading, and its test failed before the fix.

## Faults

| Fault | Reproduced | Fix |
|---|---|---|
| A peer sets its payment basepoint to its delayed key for commitment n. Its anchor on our commitments then has the script of its anchor on its own commitment n, so its revoked secret n passes the check against our commitment n. A resolver whose record lacked that version, as after a ballot, cached it as a breach and never identified it again. | 5,000,000 sat unclaimed: `a_colliding_anchor_does_not_make_our_commitment_a_breach` | A breach with unknown outputs reads the record again, and each pass compares the txid with our versions. |
| The funding charge capped the cost of a close at the channel's capacity. The wallet pays the anchor spend, up to half of the capacity, in addition. Small channels could so burn up to 1.5 times `daily_fee_limit_sat`. | 62,100 sat mined under a charge of 50,000: `the_funding_charge_covers_the_force_close_of_a_small_channel` | The cap is the capacity and the largest anchor fee. |
| The node dropped a pending step of format 2 after fewer than K votes, although a voter had not answered. If that voter was the third to have stored it, no other step could be certified. | the step was dropped with three voters locked on it: `pending_step_of_format_2_is_kept_while_a_voter_that_may_have_it_is_down` | The node drops it only after an update quorum has refused it. A new step needs those voters anyway. |

**Why the checks missed them.** The first fix for ballot closes read the record again only when no voter had a
matching secret, and every test peer had independent basepoints. Every test of the fee limit used channels
above the cap on a close. The test of format 2 varied how many voters had stored the step, but all seven answered.

Options for the first fault:

| Option | Verdict |
|---|---|
| Refuse such a basepoint at `Open` | The peer's later points are unknown then. |
| Reject a secret whose anchor script is also static on our commitments | The peer's real commitment n could then not be punished. |
| Read the record before each penalty | A penalty would wait for a close quorum, where K devices suffice. |
| Read the record after the scan of the HTLC history fails | A lying voter can prolong that scan. |
| **Run both queries at once, after the first penalty is broadcast** | Chosen. |

## Suspicions that did not hold

These were settled by reading, without a test.

| Suspicion | Why not |
|---|---|
| The memory budget blocks a close, a penalty or an HTLC claim. | Only `Propose` checks it. Close votes, ballots, preimages, signatures and certified states do not. |
| Above the budget, a closed channel's steps are refused, so its memory is never freed. | A voter archives a channel from its own ledger view, without a step. A route through it is removed on ledger evidence. |
| The node counts the budget's answer as a refusal, and proposes another step. | "Not yet" is retried inside the exchange, and never counts. |
| The budget slows each update. | It adds one size count of the step, two passes over the HTLCs and two map operations, with no round or sync. Not measured. |
| Senders now run concurrently on one slot, and race on a watermark. | Each check shares a critical section with its record. A hold that becomes pending after its validation counts as binding. |
| Two senders commit one step, and it is credited twice. | Only the call that installs the state credits it. |
| A hostile node has a new step certified under the rules of format 2, and so skips a fee rule or the funding timelock. | That needs a lock on the step or K votes, and a reported step is validated under the current rules. |
| A bump or a funding transaction spends the unconfirmed change of a claim. | That change is output 0, whose spend has a timelock. Only a funding txid that format 2 fixed lacks it. |
| Moving the change to output 0 breaks the peer's `SIGHASH_SINGLE` signatures. | The inputs rotate with the outputs. |
| Our own commitment on a false outpoint lets the node invent an anchor's parent. | The certificate fixes the parent, and it confirms only if the attackers really pay its outputs. |
| Spent outpoints of strangers count as funded, and overflow a recovery plan. | They are marked as misfunded, or have a final spend and are left out. |
| A silent link stops a watchtower's close or a recovery. | Neither checks availability. Silence only starts a second connection. |
| The colliding anchor also lets a hostile node give voters a false point as ledger evidence. | They require two distinct anchors, and try both owners. |
| The release of a used ticket lets a hostile node fail back a paid forward on an open channel. | The preimage leaves the state only once the incoming HTLC is finished, or its channel is closed. |
| The simulation hides a loss by not requiring a penalty for a secret that no quorum stored. | Nothing relies on a revocation before its step has a quorum of votes, and the checker counts hidden certificates. The balance check still applies. |

## Left

- **A route can be used again after the incoming channel has closed.** Found by reading, and not reproduced. `ForgetPreimage`
  accepts ledger evidence, while the closed channel's state keeps the routed HTLC. `UnrouteHtlc` then takes the missing
  preimage as proof that the forward was not paid, and `RouteHtlc` starts another. Only the sign check on the
  incoming funding output stops that, and a device whose bitcoind is behind passes it. With ledger evidence for the
  route, each repetition closes an outgoing channel; with the release of a used ticket, none does. Proposed fix: unless the
  ticket is in the list of releases, a voter that sees the incoming funding output spent at depth answers "not yet". The
  quorums of the two steps share an honest voter, and a split vote on a closed channel costs nothing.
  Fixed so, but from the first confirmation, because the two steps can name settings with different depths.
  A third reading found that one repetition remains, also not reproduced. Two stale voters and the byzantine ones vote
  for the new route before the incoming channel closes. After `ForgetPreimage`, a device whose bitcoind is behind adds the
  last vote and signs. Requiring an unspent incoming funding output in `check_forward` would stop it, but that check can
  turn false and split the vote on an open outgoing channel, so it was not added untested.
- Above the budget, the node's steps on closed or unfunded channels wait without a timeout, and each holds one
  of its permits for concurrent steps. Honest peers would need about 27,000 full channels to get there.
- A link that takes longer for one TLS record than 750 ms and a new handshake can be replaced during each large
  frame. That is below 175 kbit/s.
- No test shows that a coordinator discards a report with an empty list of locks: only its memory use differs.

# Lost offer statements stalled a channel until it closed

Also reported as `stall_after_lost_statements`.

## How it showed

A model-run test of the operator's tools stopped a node with SIGTERM under load, and raised the fee estimate. After the restart, 1 to 5 of 60
channels logged `the channel cannot advance`, and were force closed at their HTLCs' deadlines. A model-run check of a load's record saw the same
after a failover during a suspension.

## Cause

`StoreRemoteSecret` needs K devices' statements that the new HTLCs passed the sign checks. Without that rule, a peer acknowledges a commitment that
was never signed, and a hostile node pays it the channel. Only the node kept the statements, and wrote them up to a second late. `Client::shut_down`
flushed the log before it stopped the tasks that sign. A node without the statements had the commitment signed again, which repeats checks that can turn false.

## Fix

- A signer stores its statement in the sync that releases it, and returns it later without any check. A statement never expires, so a hostile
  node gets nothing that it could not have kept.
- The node copies all K statements to every voter, so that a failed, wiped or lying signer does not matter. No update waits for that.
- `shut_down` stops the tasks first, and the log writer last.
- Earlier releases stored no statement, so their pending commitments must be signed again after an upgrade. A voter marks exactly those commitments
  when it loads them, and judges their dust as their format did: one total for each direction, and for format 3 without the fee estimate.
  The first version [doubled the limit](upgrade_dust_limit.md).
  All other checks apply, so a check that turns false during an upgrade can still stall such a commitment.

| Rejected | Why |
|---|---|
| Only a later flush | It does not help after a crash, or on a standby. |
| Only the signers' records | One lying or lost signer leaves K-1 statements. |
| Waiting for a quorum of copies before `commitment_signed` | Every offer would take a third round. It would close the remaining case: a crash within about 20 ms, a failed signer and a false check, all together. [The patch](clean_stop_loses_offer_statements.patch) waits for K copies; an update with a payment then took five round trips instead of four. |
| Sign checks and statements by every voter at its vote | It misses each commitment that is signed after its step, such as a payment's. |
| Accepting every commitment that is pending at an upgrade | A hostile node could certify an unchecked payment and wait for the upgrade. |
| A step without effect that raises `settings_version` | It repairs one check of many. |

## The remaining case

With K-1 statements and nothing else, a voter cannot tell a lost signer from K-1 liars who vouch for an unchecked commitment. So to survive K-1 lost signers, 2K-1 voters must have evidence
before `commitment_signed` leaves. They get it from the node, which is another round, or from their own sign checks. The second adds no round, but each offer would need 2K-1 voters that pass
those checks instead of K devices, witnesses included, so one stale view beside K-1 failures would stop forwards. It was not built.

## Cost

Each commitment with new HTLCs adds one request and one small record for each voter, and a second record for each signer. The request shares the
frame and the sync of the step's certificate under load.

## Tests

`lost_statements_are_obtained_after_a_limit_is_tightened`, `restarted_signers_repeat_their_statements_although_the_sign_checks_fail`,
`statements_survive_the_loss_of_the_log_with_a_wiped_and_a_lying_signer`, `voters_return_and_record_no_statement_on_an_unchecked_commitment`,
`pending_commitment_keeps_the_sign_checks_of_its_format`, and both reports' cases in `regressions/`.
`uncopied_statements_survive_the_loss_of_the_log_and_of_a_signer` shows the remaining case, and is expected to fail.

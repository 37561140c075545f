# The node against BOLTs 1, 2 and 9 and the taproot BOLT

## Problem

An independent Python peer failed 16 of its 29 cases. Every earlier test used simulated peers that
share the product's wire code and its reading of the BOLTs, and that send only what the node itself
sends. So the four texts were read requirement by requirement, for both roles. This is a model's
reading, and no other implementation was run: none has `option_independent_secrets`.

"Fixed" means that the named case in `interop/` or test in `crates/sim/tests/sim/fees.rs` covers it.
Each row has a case that failed on the unfixed binary, unless it says otherwise. "Held" means that the code already complied.
Dual funding, splicing, quiescence, peer storage, attribution data, zero-fee commitments and
`closing_signed` apply only if negotiated, and the node offers none.

## BOLTs 1 and 9

| Requirement | Result | Test |
|---|---|---|
| unknown odd messages, TLVs and features are ignored | held | `ignore_odd_extensions` |
| unknown even ones, short messages and invalid TLV streams close the connection | held | `wire.rs`, `invalid_input.rs` |
| gossip arrives unasked, and types 256, 258, 262 and 264 are even | **fixed**: each dropped the connection | `ignore_gossip` |
| assumed features 8 and 14 | **fixed**: refused if required, and not offered | `accept_assumed_features`, `accept_default_terms` |
| a missing feature dependency closes the connection | **fixed** | `refuse_missing_feature_dependency` |
| both feature vectors are merged; `networks`; `ping` | held | `wire.rs` |
| the fundee's `error` before `funding_signed` has the temporary id | **fixed**: it was dropped, and `channel open` waited 60 s | `receive_refusal_of_funding_created` |
| the funder's `error` after `funding_created` has the final id | fixed, without a test | |
| `error` fails the channel, or all of the peer's; an unknown id is ignored; text is escaped | held | `invalid_input.rs` |
| after `error`, a valid mutual close is preferred (BOLT 5) | **fixed** | `keep_mutual_close_after_error` |

## Opening

| Requirement | Result | Test |
|---|---|---|
| chain, channel type, nonce, delay, dust limit, HTLC count, feerate floor | held | `check_opening_limits`, `refuse_zero_feerate` |
| each reserve is at least both dust limits | **fixed**, in both roles | `refuse_invalid_open_channel`, `refuse_invalid_accept_channel` |
| `push_msat` and the first fee are affordable | **fixed**: refused only after `funding_created` | `refuse_invalid_open_channel` |
| one initial balance is above its reserve | **fixed** | the same |
| our first feerate leaves our reserve | **fixed** | `fund_channel_in_fee_spike` |
| 2^24 sat, and the channel type, only if negotiated | **fixed** | `open_only_negotiated_channels` |
| a funder may be slow | **fixed**: 60 s became 1 hour | `wait_for_slow_funder` |
| `channel_ready` may follow `funding_signed` at once | **fixed**: the node sent `error` for an unknown channel | `receive_ready_with_funding_signed` |
| `channel_ready` only for the right script and amount | held | |
| a coinbase funding output needs 100 blocks | fixed in the ledger follower | |
| the fundee forgets an unfunded channel after 2,016 blocks | **fixed** for a channel that the funder has failed | `forget_channel_of_cancelled_funding` |
| a funder that missed `funding_signed` sends `error` | **fixed**: the node force closed a channel without funding, which the seeded simulation found; it now waits for the funding | the same, `close_channel_funded_after_error` |
| the funder waits for `minimum_depth` | departure, see below | |

## Updates

| Requirement | Result | Test |
|---|---|---|
| ids, minimum, count, value in flight, expiry, the offerer's reserve, equal hashes | held | `sign_duplicate_hashes`, `accept_dust_htlcs` |
| the funder keeps a fee spike buffer | **fixed** for forwards; payments had it | `keep_fee_spike_buffer` |
| the fundee leaves the funder its fee and reserve | **fixed** | `keep_reserve_of_funding_peer` |
| no preimage for a trimmed HTLC above the dust exposure | **fixed** for invoices; forwards had it | `refuse_payment_above_dust_exposure` |
| `path_key` is accepted, and failed as `invalid_onion_blinding` | **fixed** | `commit_blinded_htlc`, `fail_blinded_htlc` |
| removal only once irrevocable; preimage; `BADONION` | held | |
| `update_fee`: bounds, reserve, crossing HTLCs | **fixed**, see [commitment fees](commitment-fees.md) | `fee_cases.py`, `fees.rs` |
| signatures, their count, and the peer's secret | held | `invalid_input.rs` |

## Closing

| Requirement | Result | Test |
|---|---|---|
| `shutdown` is answered once we have sent `channel_ready` | **fixed** | `answer_shutdown_before_peer_ready`, `close_before_peer_ready` |
| `update_fee` may cross `shutdown` | held | `sign_fee_update_after_shutdown` |
| `update_fee` may cross our last `revoke_and_ack` | **fixed**: it failed the channel | `cross_fee_update_and_last_revocation` |
| `shutdown` is retransmitted, and no HTLC of ours follows it | **fixed** across a restart | `repeat_shutdown_after_disk_loss` |
| an HTLC added after our `shutdown` is not routed | **fixed** | `fail_htlc_that_crosses_shutdown` |
| script forms, variants, dust, the next closee nonce | held | `replace_closing_fee` |
| both nodes should send `closing_complete` | **fixed** for a peer whose transaction does not relay | `propose_close_after_unrelayable_one` |
| `closing_sig` repeats the terms | **fixed** | `refuse_closing_sig_with_other_terms` |

For the crossing `update_fee`, delaying `Shutdown` until the first closing signature was the first
idea. It leaves the race when we are the closer. The closing transaction does not depend on the
feerate, so voters now accept the peer's `update_fee`, and nothing else, after `Shutdown`.

That we had sent `shutdown` was only in the note of the next step, if there was one. A restarted node
could then offer an HTLC, for which the peer fails the channel. `BeginShutdown` puts the fact into the
certified state, for one more step in each close.

## Reestablish

| Requirement | Result | Test |
|---|---|---|
| `next_commitment_number` 0 fails the channel | **fixed**: the missing nonce only dropped the connection | `close_on_zero_reestablish` |
| missing `next_local_nonces` fails the channel | **fixed** | `fail_channel_without_nonces` |
| a redundant `channel_ready` is ignored | **fixed** for lnd's, which can precede `channel_reestablish` | `receive_ready_before_reestablish` |
| retransmission, its order, and a new signature for the new nonce | held | `retransmit_fee_update_after_disk_loss`, `reestablish.rs` |
| unsigned updates are reversed; wrong, old and future claims | held | `reestablish.rs` |

## A case against the text

`answer_shutdown_before_peer_ready` sends `minimum_depth` 6 and expects the funder's `channel_ready`
after 3 blocks. BOLT 2 says both "the opener is free to send this message at any time" and, for a
sender without an alias, "MUST wait until the funding transaction has reached `minimum_depth`". The
node follows the first sentence and the case: the channel is unusable until the peer's own message.

## Defaults of other implementations

Read from lnd `24e95194c`, eclair `2f91c40bd` and LDK `1e875ae6b`. `accept_default_terms` sends them.

| | lnd | eclair | LDK | Accepted |
|---|---|---|---|---|
| required in `init` | 0, 8, 12, 14, 44 | the same | the same | now all |
| `dust_limit_satoshis` | 354 | 546 | 354 | 354 to 1,000 |
| `to_self_delay` | 144 to 2,016 | 720 | 144 | 144 to 2,016 |
| reserve | 1% | 1% | 1%, at least 1,000 | up to 20% or 1,000 |
| `max_accepted_htlcs` | 483 | 30 | 50 | 1 to 483 |
| timeout of an opening | 10 minutes | not checked | 60 timer ticks | 1 hour |

The terms all passed before; the feature bits stopped all three at `init`. In the other direction,
lnd refuses a `max_accepted_htlcs` below 5, and eclair a reserve above 5%.

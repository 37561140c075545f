# Six open bugs whose cases are not in CI

Model-run tests of the reserve and of rotation found them. s0 is 6513e52, and r2 is bf20a0ff.
`unported-finds.patch` has their scripts, and the load scripts with their checkers.

## 1. A watchtower's restart stops a close's fee at 117,000 sat, and a paid forward is lost (regression of 961ae20f)

**Promises:** P6, O8 (claims reach their cap at the deadline), O10; docs/on-chain.md "restarts need no special handling"; docs/security.md "One case remains".

**Trigger** (`FIND.py`; honest node): empty wallet, one reserve output of 10,000,000 sat, a paid forward of 800,000 sat beside 20 small HTLCs.
The close is broadcast at 20 sat/vB. The watchtowers restart one after the other. Blocks then take 110 sat/vB, and the estimate is 350.
The fee stays at 117,000 sat for 13 blocks, although its cap is 400,000 and about 131,000 (computed) would confirm. The peer times the HTLC out.

**Cause:** crates/onchain/src/fee_payment.rs:292 and :449 (`must_stay_preemptible`). `unlimited_attempts` is in memory, so a process that did not broadcast
the close limits every bump, also in the last block and with no other claim waiting. journal/bugs/slow-claim-gets-no-sole-output.md admits the limit, but not that it loses a forward that s0 claims.

**Repeats:** r2 loses it 2 of 2; r2 `--control` (no restart) and s0 with the restart both bump to 400,000 and claim it.
`--without-restart` (fees rise before the first broadcast) also loses it on r2: that is the journal's admitted rest, which security.md omits.

**Fix idea (untested):** apply the limit only while another claim needs the output, and never to the highest rank in its last three blocks.

## 2. A withdrawal from the reserve exits with 1 after it moved its amount out of the reserve (regression of 578b3d90)

**Promises:** M8 (exit 1: never taking effect), O18 (matches its approval).

**Trigger** (`FIND2.py`; plain use): reserve 20,000,000 sat, withdraw 9,900,000 from it. After the transfer confirms, propose and run an unrelated withdrawal of 20,000 sat from the wallet.
The planner takes the largest output, which is the transfer's, although another of 1,000,000 suffices. The first then exits with 1: "has paid 0 sat; propose the rest again".
Doing so leaves 189,684 sat in the reserve instead of 10,090,000. The rest is in the wallet, which the node can spend on channels.

**Cause:** nothing reserves the transfer's output 0 (crates/console/src/withdrawal.rs `build_withdrawal`; coin selection), and `check_conflicts` in crates/onchain/src/withdrawal.rs omits confirmed transfers.

**Repeats:** 2 of 2; `--control` and s0 pass. Once with a gateway caller that funds a channel from the transfer (`gateway_probe.py`). The journal admits the conflict, but not the wrong advice.

**Fix idea (untested):** report the transferred amount, and say to propose the rest from the wallet, without `--fee-reserve`.

## 3. With an overstated estimate the only output never splits, and 11 of 16 paid forwards are unclaimed at expiry (known issue 1 remains)

**Promises:** P6; docs/security.md dropped this case ("One case remains").

**Trigger** (`FIND3.py`): node stopped, empty wallet, one output of 9,000,000 sat, 16 paid forwards of 100,000 sat. The estimate is 177 sat/vB, at which they are worth claiming; blocks take 15.
Each transaction pays about its cap of 50,000 sat, confirms at once, and adds no output. The peer's timeouts were not mined.

**Cause (read):** `compute_split_fee_sat` in crates/onchain/src/fee_payment.rs refuses a split at the stake's cap, although it would lower the feerate by only about 12%. The 7,400,000 unshared sat do not help.
The remaining case of security.md covers this only if "current feerate" means the estimate; its bound "any node loses at least half" is then false.

**Repeats:** 2 of 2 (11 and 10 unclaimed). All are claimed with `--control` (16 outputs), and with an accurate estimate. Not run on s0.

## abort_succeeds_after_switch

M8, docs/rotation.md#interruptions. abort exits 0 on switched voters while the node has the old manifest. Cause: abort_rotation (setup/src/rotation/completion.rs) never calls confirm_installation; c0d1ef33 removed the manual warning. r2 2/2, s0 1/1; control passes.

## signed_replacement_restores_stale_drain

S3; regression of c0d1ef33. Only the replacement has signed, the commands stop, the node forwards. Deleting node.drain and repeating steps 4 and 5 always fails with advice to abort. Cause: Handover::open (setup/src/rotation/handover.rs) republishes the stale node.drain, and sign_manifest signs one manifest only. r2 2/2; control and s0 pass.

## valid_votes_reported_invalid

Wrong answer. switch on a sealed voter that lacks a signature, after all others aborted, reports invalid .vote files. Cause: exchange_votes (setup/src/rotation/agreement.rs) reads only round 1, and treats empty missing_files as invalid files. r2 2/2; control passes.

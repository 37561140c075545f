# One failing bitcoind method blocked claims that do not need it

**Found by** a model-run test of the connectors (`sendrawtransaction`, `getmempoolinfo`), and by a table of all methods (the others).

**Symptom.** The upstream peer timed out a paid forward.

| Fault | Cause | Fix |
|---|---|---|
| `sendrawtransaction` fails | Its error replaced the verdict "missing inputs" of `submitpackage`, so the package was never tried. | Only a verdict replaces a verdict. After another rejection, the call is made only for the chain limit, which its carve-out can overcome. |
| `getmempoolinfo` fails, without a sufficient estimate | A rejection without a conflict counted as no attempt, so the feerate never rose. The same held for a commitment with keyed anchors whose own fee met the estimate. | While the minimum is unknown, each rejection is an attempt. |
| `getrawtransaction` fails (found by a model-run test of this fix) | Only that method showed which fee input a mempool transaction holds. So a claim on the only output was never bumped, and no other claim could replace it. | `gettxspendingprevout` over the account's outputs shows them. |
| `getrawtransaction`, `gettxout`, `getnetworkinfo` or either broadcast hangs | Each call cost its pass 30 s. | After one timeout the method is skipped until a probe gets a response. |

A probe of a broadcast method carries no transaction: it could otherwise broadcast an abandoned funding. The last resort, `sendrawtransaction` without a verdict or `submitpackage` for a package, is never skipped.

**Rejected.** Returning the verdict of `submitpackage` after any failure of the second call: one that timed out can still take effect, and a withdrawal reports a rejection as final.

**Tests.** `*_method_blocks_no_claim_*` in `crates/sim/tests/sim/directed.rs` run 13 methods, failing or hanging, with both formats and either commitment. A claim needs only `getblockchaininfo`, `getblockhash` and `getblock`,
and a close with a child needs `submitpackage`. Also `keyed_anchor_commitment_below_an_unknown_minimum_gets_a_child`, `hanging_transaction_read_delays_only_its_first_caller`, and the regression cases
`failing_sendrawtransaction_blocks_packages`, `failing_getrawtransaction_blocks_bump`, `failing_getrawtransaction_hides_holder` and `claim_below_mempool_minimum_never_rises`.

# Channel transactions and messages

## Cost of a commitment

Every device builds two commitments for each update, so the builder does only the curve operations
that depend on the per-commitment point.

| Part | Multiplications |
|---|---|
| funding key, `to_remote`, the counterparty's anchor | 0: stored in `ChannelContext` (961 bytes with the parameters) |
| revocation key, delayed key, `to_local`, the owner's anchor | 5 |
| both HTLC keys and the second-level output, if any HTLC is untrimmed | 3 |
| each untrimmed HTLC | 1 |

`bitcoin`'s taproot builder was not used: it takes x-only keys of an older `secp256k1`, so each
conversion would cost a square root. No tree here has more than two leaves, so the merkle root and
the control block are a few lines. Sighashes come from `bitcoin`.

`cargo run --release -p lnquorum-channel --example time_commitment`, on a 32-core AMD EPYC that was
busy with other builds (load average 8). Each figure is the range of the runs' medians.

| HTLCs | Time |
|---|---|
| 0 | 130 to 221 us (6 runs) |
| 2 | 257 to 428 us (6 runs) |
| 32 | 1.1 to 1.7 ms (6 runs) |
| 33, one thread / rayon | 1.8 to 2.1 ms / 1.2 to 1.5 ms (3 runs each) |
| 966, one thread / rayon | 31 to 43 ms / 9.3 to 9.8 ms (3 runs each) |

The rayon threshold of 32 HTLCs is an estimate: at 33 the gain is within the measurement's noise.

Not tried: every multiplication but the revocation key's two is `P + t * G`, through
`add_exp_tweak`, which runs the variable-base routine. A fixed-base table would be faster, but the
`secp256k1` 0.33 key constructors that use it re-randomize the context after each call.

## The specification and its vectors

All script and transaction vectors of the simple taproot BOLT match byte for byte, and none
contradicts a script or transaction rule in its text. Three findings:

- The text gives no commitment weight, so BOLT 3's 1124 would apply, but the vectors' fees need
  968 + 172 per HTLC (14,520 sat at 15,000 sat/kw). The code follows the vectors.
- The prose says that the third transaction vector trims HTLCs by a higher feerate. It has the same
  feerate as the second and a higher dust limit, as a later section says.
- The delay and timeout leaves end with `OP_CHECKSEQUENCEVERIFY` or `OP_CHECKLOCKTIMEVERIFY`, so
  their result is the operand. A `to_self_delay` or `cltv_expiry` of 0 makes the leaf unspendable.
  `ChannelContext::new` refuses the first. The second harms only the offerer, and a received HTLC
  cannot be declined, so the builder accepts it and the offerer must not use it.

A funder whose balance is below the anchors' amount would make the outputs exceed the funding
amount. The builder returns an error instead of a transaction that could never confirm.

## Claims

A device must not sign a digest that it is handed. A `Claim` names only the kind of output and the
HTLC's terms; the script, key derivation and witness are derived from the channel's context.
`SpendPlan::compute_sighash` refuses a transaction whose prevout, sequence, lock time or paired
second-level output differs from the claim, so no caller can omit those checks.

## Messages

- MuSig2 nonces stay bytes in messages. Their consumers parse them anyway, and validating in the
  decoder would repeat two square roots per nonce.
- The onion field decodes whatever it holds, because an HTLC with a malformed packet has to be
  committed and then failed. It is held without its trailing zeros: at most 77 of 1366 bytes for a
  next hop.
- A missing taproot TLV is a decoding error, which drops the connection rather than failing the
  channel. `open_channel` and `accept_channel` are exceptions, so that a request for another
  channel type gets an `error`.

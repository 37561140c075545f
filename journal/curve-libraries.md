# Which curve library does which operation

[curve-costs.md](curve-costs.md) later replaced the choices for `secret * G` and `P + t * G`.

## Problem

Curve operations dominate a device's CPU time, and the target is 1.2 ms per update for everything.
libsecp256k1 is fast, but its Rust API has no scalar field, no multi-scalar multiplication and no
projective points. `k256` has all three.

## Numbers

Microseconds, best of 8 runs of `examples/costs.rs` on one core of a loaded AMD EPYC machine. The
worst runs took up to 1.8 times as long, for both libraries alike.

| Operation | `secp256k1` | `k256` 0.14 | Chosen |
|---|---|---|---|
| `secret * G` | 35.8 (0.33), 18.6 (0.29) | 23.3, or 18.8 before normalization | `secp256k1` 0.29 |
| `P + t * G` | 21.0 | 21.7 | `secp256k1` |
| `a * P` | 24.9 | 42.2 | `secp256k1` |
| `a * P + b * Q` | 52.4 | 57.2 | `secp256k1` |
| 3-point multi-scalar | about 73 (sum of its parts) | 67.9 | `k256` |
| 10-point multi-scalar | about 250 (sum of its parts) | 174.3 | `k256` |
| Sum of points, normalized | 2.1 | 4.8 for the normalization | `secp256k1` |

Scalar arithmetic and finite differences use `k256`. Secrets meet a point only in the constant-time
`secret * G`; all other multiplications are variable-time and take public values. Points travel as
64-byte affine pairs, so converting between the libraries needs no square root.

## Wrong guesses

- **`secp256k1` 0.33 with an own context, at 14 us.** Its safe API has no such call:
  `PublicKey::from_secret_key` always uses the global context and re-randomizes it afterwards, and
  the workspace forbids `unsafe`. The first version used `k256` with batch normalization. The second
  uses `secp256k1` 0.29, which takes a context and which `bitcoin` links anyway. In 10 alternating
  runs, best against best: a nonce 48.9 to 41.5 us, a secret check 25.7 to 20.7 us, six term points
  133.5 to 127.3 us. The affected rows add up to about 30 us per update, 4%. The totals differed by
  70 us, but the rest of that is noise. The context is constant-time but not blinded, as with
  `k256`; blinding defends against power analysis, which matters on a hardware signer.
- **A 2-point multi-scalar multiplication beats two multiplications.** Not across these libraries:
  the break-even is at three points.

## Not chosen

- **libsecp256k1's MuSig2 for partial signature checks.** An earlier measurement gave 84 us with the
  session, against 109 us here. Its key aggregation cache cannot be stored through the safe API, and
  rebuilding it costs more than it saves. Nested signing needs the session's coefficients, which it
  does not expose, so there would also be two implementations. It serves as the peer in tests.
- **Batched Ed25519 verification.** It can accept a signature that single verification refuses, and
  voters must agree. A Merkle root per batch plus a cache costs 1 us per vote after the first 45.
- **SHA-256 for internal hashes** was not measured. BLAKE3 takes 4 us on 5 KB, encoding included,
  and does not depend on SHA instructions.

# A peer with our basepoints had our commitment signed

This also covers `mirrored_breach_unpunished`.

**Found by** a model-run test of the channel keys, through the gateway.

**Symptom.** With our basepoints, our point and equal balances, the peer's commitment was the same transaction as ours. It had that signed,
and then received its secret. The audit passed. Watchtowers took the breach for our own close, and left 500,000 of 1,000,000 sat unswept.

**Cause.** `Open` accepted the slot's own keys as the peer's, and a signature on the peer's commitment needs no sign watermark.
The resolver kept its first identification of a commitment as ours.

**Fix.** No key of the peer may have the x coordinate of one of the slot's. For a channel that is already open with such keys:

- Voters refuse `SignRemote` and `RevokeLocal`, and devices sign no commitment of the peer again. Refusing only signatures, as the report proposed, would
  still release the secret of a mirrored commitment that was signed before the upgrade.
- The resolver identifies the closing transaction in every pass, ignores a ballot's version once it is revoked, and sweeps a `to_remote` output that pays our key.
- The audit reports the channel. Devices log no signature on a peer's commitment, so it cannot tell which commitments were equal, only that some may be.

**Cost.** Such a channel can only close, and its slot fails every later audit. No honest peer has these keys.

**Tests.** Both regression cases, `own_keys` in `crates/sim/tests/sim`, and `mirrored_commitment_is_swept_punished_and_reported_by_the_audit`.

# A wrong point of a resolved channel failed every rotation

A model-run test of rotations found it. One device lied about a term point while two were down. Long after the channel was resolved, every set of carriers was
blamed for a wrong share.

**Cause.** The rotation carried every point of every slot, and nobody has the secret of a wrong point.

**Fix.** A channel that K seals show as resolved keeps its keys, for delayed claims, but no per-commitment secret. Later rotations read that absence as the
resolution. The carried numbers had told a replacement which commitments are revoked, so on such a slot all now count as revoked. For an open channel, the
error names the slot to close.

**Cost.** The commitment of a resolved channel cannot be signed again after a rotation.

**Tests.** `regressions/cases/rotation/wrong_point_blocks_rotation.py`; `sweep_after_rotation.py` guards the delayed claim.

**Open, by reading.** A wrong point in the reservation of a table, or of a slot that is never funded, still fails the rotation. It takes K faults at that moment.

# Every rotation after the first checked the seals without the lineage

**Found by** a model-run test of rotations, as three symptoms. Each case is in `regressions/cases/rotation`, and fails on the earlier programs.

| Case | Symptom |
|---|---|
| `second_rotation_forgets_close_limit` | A retired ready channel blocked every later rotation, and `switch` blamed honest devices. |
| `second_rotation_reactivates_retired_slot` | The next manifest lacked the retired slots and step limits, so a retired slot took steps again. |
| `rotated_cluster_rejects_close_certificate` | Close certificates were verified under a wrong cluster id, so a ballot on an unfunded channel blocked the rotation. |

**Cause.** The Borsh encoding of `ManifestFile` skipped its rotation. `parent.bin` and `plan.bin` so held a manifest that looked like a first one, and `switch` built its cluster from that.
The scripted tests call `check_seals` on the complete cluster, and missed it.

**Fix.** `ManifestFile` has no Borsh encoding. Records store a `ManifestBody`, with the same bytes, from which no cluster can be built without naming a rotation.
A voter that continues checks the seals with its installed manifest. A replacement reads the signed copy `parent.manifest`, which `rotation roster` writes.
`switch` writes it if it is missing, so a rotation that format 4 has begun can finish. The cost is one more manifest in the exchange directory.

Backups had the same encoding, but added the rotation by hand. Recovery, audit, consoles and coordinators load complete manifests.

**Test.** Those cases, and `three_rotations_and_recovery`.

**Not done.** Adding the three maps to `parent.bin` would have changed a released format, and left the next field of the lineage to be forgotten.

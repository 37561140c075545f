# Review of rotation and the relay

A model-run review, by reading the code against the threat model. It tried to make one roster sign what the
other revokes, and reproduced two losses. The model and the simulation had missed both.

## A decision outlived its promises

1. The node obtains a decision for a step with an invalid signature of the peer.
2. The seals omit that proposal, so the rotation proceeds and drops it with its promises.
3. The new roster votes on a merged step. The node opens secret n, and withholds the certificate.
4. The node replays the decision. Each voter drops its lock, locks on the void step, and signs n.

With no faulty voter, the peer took 5,000,000 sat: `decision_of_an_earlier_roster_releases_no_lock`.

| Option | Verdict |
|---|---|
| List every proposal in the seal. | No. A peer's invalid step could stop each rotation. |
| Keep the promises. | No. A replacement has none, and the new roster has other Byzantine voters. |
| Accept an earlier roster only where a caller asks for it. | Chosen. |

| Quorum of an earlier roster | Valid | Why |
|---|---|---|
| decision; K votes on a step of format 2 | no | They rest on records that a rotation drops. |
| step certificate | yes | The seals show that none is above the common state. |
| close certificate | yes | Every seal has its watermark. |
| ballot lock | yes | The seals allow one only on a resolved channel, whose records keep it. |
| offer statements, approval | yes | They state a past check, and exclude no other vote. |

The rotation model has no decisions, and the scripted hostile node could not assemble a carried secret.

## An abort and a completion both succeeded

A voter erased its old keys on seeing all signatures. Five aborts only kept the new roster from starting, which was
all that the model asked. With device 4 replaced, the last signature reached only devices 0 and 1, and the operator aborted on
the others. Two devices remained in each roster, so nothing could be signed without old backups. That needs only a relay that
withholds a file: `withheld_signature_cannot_split_the_devices_between_the_rosters`. A replacement also erased its keys at once after
it had signed, and coordinators installed a manifest that could still be aborted.

| Option | Verdict |
|---|---|
| An abort needs every voter. | No. One failed voter would leave the others sealed. |
| Erasure needs an acknowledgment of every voter. | No, for the same reason. |
| Each voter votes to commit or to abort, and follows either quorum. | Chosen. It costs one round of files. |

The votes could still split if the operator aborted on three voters while three others committed, and all then stayed sealed.
So an abort now starts with a round of requests. Of seven honest voters, either five request it, or three commit and the others follow.
Two commits, four requests and a failed voter still block; only ballots would end that. `model/src/rotation_votes.rs` finds that split, and none without a failure.

## A start during the installation

A voter read its keys before it locked its store. If the installation ran in between, it found no seal, and
could vote with the old keys until it noticed the new manifest. No loss was reproduced. `is_sealed` now compares the rosters.

## Suspicions that were wrong

These rest on reading, and on the existing tests.

| Suspicion | Why not |
|---|---|
| A stolen device and K-1 later ones forge a quorum. | The signatures of two rosters never count together. |
| A hidden certificate passes the seals. | With r voters replaced, at least 3-r honest seals list its step, which is the limit. |
| A replacement signs a second session with a base nonce. | It needs a close certificate. Another version needs a ballot, which stops the rotation, and n+2 needs the revocation of n. |
| A voter votes between publishing its seal and signing. | It compares the published seal with its records again, under the store's lock. |
| Repeated attempts cancel the masks. | A mask depends on the carriers, and a changed mask key changes only masks that its owner knows. |
| A stolen key reads the other devices' output logs. | Only a voter's own key may. |
| A relay writes a key file, a path, or a file of another run. | Names come from a fixed list, and each round is signed for the fingerprint. |
| A forged `node.drain` or `parent.bin` is accepted. | The first must match each voter's epoch, and the second enters the manifest that all sign. |

## Not reproduced, and left

- Seals do not cover peer secrets or preimages. Only the drain checks them, which a hostile node can skip.
- A device logs the terms of a void step, whose commitment stays unrevoked. The rotation clears the log and rewrites the store, but the disk's free
  blocks can keep them. Two such disks and the stolen device would give that secret.
- A relay that releases one file every five minutes keeps the voters paused for about two hours, unless the operator stops the commands.
- K old identity seeds forge approvals and certificates for good, also on channels opened later.

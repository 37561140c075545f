# Channels without a history, and unfunded slots, blocked every rotation

A model-run test of rotations found it. Without witnesses, a device was lost during a channel's first update. 600 blocks after the force close, the seals still refused
that step. The same test suspected it of an interrupted opening, which `opening_blocks_rotation.py` reproduces.

## Cause

A voter records a resolution by deleting the history, and examined only slots that had one. A slot without a funding can never be resolved.

## Fix

The voter examines every slot that is not marked as resolved. An unfunded slot's step may have a hidden certificate, so ignoring it would let the next roster
certify a second step with that sequence number.

| Slot | Treatment |
|---|---|
| no certified state | Exempt. The next roster accepts no earlier certificate on a slot that is not carried, and `Reserve` has no output. |
| reserved, or a channel before `Ready` | **Retired** in the manifest: it takes no further step, so nothing conflicts and commitment 0 is never revoked. |

| Rejected, by reasoning | Why |
|---|---|
| Voiding a hidden `Open` too | It can have released a signature on the peer's commitment 0, which a second opening of that outpoint would not know of. |
| Retiring with any pending step | `Ready` can share a step with a signature on an HTLC. |
| Retiring before commitment 0 is certified, with witnesses | The replaced device and K-1 liars can have signed the funding. There the remaining voters finish the step. |
| Retiring on fewer than K seals, if an update quorum continues | Byzantine voters alone could end an opening. Without that quorum the drain cannot finish the step, and this rule kept a lost device from being replaced. |

The first version of the script stopped the device before the reservation, and passed on the old release: the node lost its quorum before it proposed a step.

## Cost

A funded channel on a retired slot must be force closed. A manifest with retired slots has a new encoding; others keep their bytes.

## Tests

`regressions/cases/rotation/first_update_blocks_rotation.py` and `opening_blocks_rotation.py`; the tests of openings and reservations in `scripted::rotation`.

[unfunded_channel_blocks_rotation.md](unfunded_channel_blocks_rotation.md) continues with channels that are ready.

# A device's audit passed its share on a revoked commitment

## How it showed

A model-run test of the operator's tools let three devices with old disks sign a revoked commitment, and then gave them the later states. Each one's own audit passed.

## Cause

The finding needed a full signature, and so K logs.

## Fix

A valid share on a commitment whose revocation is certified is the finding `revoked_share`.

## Cost

None.

## Tests

The report's case in `regressions/`, and `terms_of_a_merged_step_forbid_a_signature_once_the_revocation_is_certified`.

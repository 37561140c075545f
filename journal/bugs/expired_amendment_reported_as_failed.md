# `submit` exited with 1 for an amendment that took effect

## How it showed

A model-run test of the operator's tools repeated a pending submission after its expiry. It exited with 1, and the amendment then spread from four voters.

## Cause

`submit` checked the expiry before it asked any voter. It also took unreachable voters for ones without the act, although an earlier submission may have reached them.

## Fix

The voters judge an expired act. With K voters unreachable, the exit status is 3.

## Cost

A first submission to a stopped cluster exits with 3 too, because the command cannot tell it from a repetition.

## Tests

The report's case in `regressions/`, and `amendment_is_pending_once_one_voter_has_recorded_it`.

# `fees set` exited with 1 although the fee took effect

## How it showed

A model-run test of the node killed it between its write and its answer.

## Cause

A lost answer counted as pending only for requests that move funds.

## Fix

A lost answer or a failed write of `fees set` and `fees unset` is pending. An invoice and a reserved slot still fail with 1, because nobody can use them
without the answer.

## Cost

None.

## Tests

The case `fees_exit_status`. The failed write has no test.

# The control socket dropped its answers at the end of the input

## How it showed

A model-run test of the node sent a request and closed its sending half. The request took effect without an answer.

## Cause

The end of the input, a blank line or a malformed line ended the reader, and that dropped the writer.

## Fix

The writer runs until all requests are answered. Blank lines are skipped, and malformed ones get an error. A client that has left looks like one that
still reads, so such a connection becomes evictable; otherwise abandoned closes could fill the pool.

## Cost

None.

## Tests

The case `control_half_close`.

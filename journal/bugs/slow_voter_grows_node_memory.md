# One slow voter made the node's memory grow without bound

## How it showed

A model-run test of the core limited one link to 1 Mbit/s. At 320 changes a second, the node grew by 1.9 MiB a second.

## Cause

The table of calls was bounded, but an expired request stayed in a separate, unbounded queue.

## Fix

The table of calls is the queue, so an expired request is never sent. The transport's queue of a coordinator shrinks from 16 MiB to 256 KiB, because nothing expires there.

## Cost

A slow voter gets the latest state of a slot instead of its expired steps.

## Tests

`expired_request_leaves_the_queue_of_a_link_that_is_not_read`.

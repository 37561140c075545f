# A process survived a failed write of its log

## How it showed

A model-run test of the gateway made one write fail. The gateway kept running, reported that it was available, and refused every update. In
`failed_sync_close_takes_effect`, a model-run test of the core made `fsync` fail under `channel close`. The command exited with 1, the node kept
running, and its next start closed the channel.

## Cause

Only a node's channel task turned `ClientError::Log` into an exit. The control server reported that error as without effect, although a record whose
sync has failed can be in the file.

## Fix

The log writer itself announces the failure and clears `is_available`. The node and the gateway exit on `wait_for_log_failure`. A fenced process
stays, because its restart would fence the successor. A command that meets the error exits with 3.

## Tests

Both reports' cases in `regressions/`.

# The node overwrote the request of a repeated `rotation drain --wait`

A model-run test of the gateway found it.

**How it showed.** The command was killed and repeated while the node waited for a voter. The node drained, but the command got no result.
Updates stayed suspended for the whole `--timeout-s`, and the command then failed.

**Cause.** The node read the request once, and wrote its result, with the first command's id, over the file that held the second request.

**Fix.** The result has its own file, so each file has one kind of writer. Reading the request again before the write would only have narrowed the race.
During the pause, the node answers each new request with the same `--replace`, and restarts for any other.

**Cost.** A new file, `drain-result.bin`, and version 2 of `drain-request.bin`. Neither has an effect after its command has ended.

**Test.** `regressions/cases/rotation/repeated_drain_loses_request.py`.

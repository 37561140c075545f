# `history` exited with 1 for an empty range

**Found by** a model-run test of the node.

**Symptom.** Invalid arguments must give 2.

**Cause.** The range was checked after the parser, as an ordinary error.

**Fix.** It is reported as an error of the parser.

**Test.** The case `operator/empty_history_range_exit_status`.

"""The case lost_fail_back with --lost-quorum: the step ends only after the closed channel's STEP_TIMEOUT."""

import runpy
import sys

sys.argv.append("--lost-quorum")
runpy.run_module("lost_fail_back")

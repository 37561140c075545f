"""An uncertified step fulfills one own part and fails another, and both count as fulfilled after its close."""

import runpy
import sys

sys.argv.append("--fail")
runpy.run_module("pending_fulfillment_pays_trimmed_sibling")

"""A recovery omits a part, because one device has missed the receipt that replaced the part's refusal."""

import runpy
import sys

sys.argv.append("--stale-refusal")
runpy.run_module("gateway_claim_loses_sibling_part")

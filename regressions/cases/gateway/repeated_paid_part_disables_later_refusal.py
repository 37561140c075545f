"""A repeated SettlePayment for a paid part keeps a refusal from ending a later attempt."""

import runpy
import sys

sys.argv.append("--repeat")
runpy.run_module("paid_part_disables_later_refusal")

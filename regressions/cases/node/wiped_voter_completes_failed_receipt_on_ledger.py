"""The case wiped_voter_completes_failed_receipt with --ledger: a claim must not reveal the preimage either."""

import runpy
import sys

sys.argv.append("--ledger")
runpy.run_module("wiped_voter_completes_failed_receipt")

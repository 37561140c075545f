"""The case wiped_voter_completes_failed_receipt with --ledger: the small part must be claimed on the ledger."""

import runpy
import sys

sys.argv.append("--ledger")
runpy.run_module("wiped_voter_completes_failed_receipt")

"""The case killed_init_cannot_be_repeated with --kill: the key file exists, and `data` does not."""

import runpy
import sys

sys.argv.append("--kill")
runpy.run_module("killed_init_cannot_be_repeated")

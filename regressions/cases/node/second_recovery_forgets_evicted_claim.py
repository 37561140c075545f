"""Like recovery_forgets_evicted_claim, but the recovery's directory is lost, and a new recovery follows the timeout.

--control: the claim confirms.
"""

from functools import partial

from evicted_claim_harness import check_evicted_claim
from node_harness import run_scenario

run_scenario(partial(check_evicted_claim, restart_directory="second-rescue"))

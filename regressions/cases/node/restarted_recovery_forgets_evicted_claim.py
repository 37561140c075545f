"""Like recovery_forgets_evicted_claim, with a restart of `recover wait` after the payer's timeout.

--control: the claim confirms.
"""

from functools import partial

from evicted_claim_harness import check_evicted_claim
from node_harness import run_scenario

run_scenario(partial(check_evicted_claim, restart_directory="rescue"))

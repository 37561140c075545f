"""A decoy close takes the only output of a reserve whose split would cost over 2% of it, and a forward is lost.

With `--control` the decoy's route is left out.
"""

from decoy_scenario import check_forward
from gateway_harness import run_check

EXPECTED_FAILURE = r"claimed False"

run_check(lambda: check_forward(is_forward_first=True, forward_sat=120_000, reserve_sat=700_000))

"""A decoy close takes the only output of a pool of 1,999,999 sat, and a smaller forward is lost.

With `--control` the decoy's route is left out.
"""

from decoy_scenario import check_forward
from gateway_harness import run_check

run_check(lambda: check_forward(is_forward_first=True, forward_sat=400_000, reserve_sat=1_999_999))

"""A decoy close pays a fee that no claim can replace, and a larger forward that is already paid is lost.

With `--control` the decoy's route is left out.
"""

from decoy_scenario import check_forward
from gateway_harness import run_check

run_check(lambda: check_forward(is_forward_first=True))

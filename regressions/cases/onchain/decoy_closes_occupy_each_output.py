"""Three decoy closes take the pool's three outputs, and a forward that is signed afterwards is lost.

With `--control` the decoys' routes are left out.
"""

from decoy_scenario import check_forward
from gateway_harness import run_check

run_check(lambda: check_forward(is_forward_first=False, output_count=3, forward_sat=900_000))

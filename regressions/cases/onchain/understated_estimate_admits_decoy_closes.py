"""Three decoy closes whose caps buy the estimate take the pool's three outputs, and a later forward is lost.

The estimate is 50 sat/vB, and blocks take 60. With `--control` the decoys' routes are left out.
"""

from decoy_scenario import check_forward
from gateway_harness import run_check

run_check(lambda: check_forward(is_forward_first=False, output_count=3, forward_sat=900_000, estimate_sat_per_vb=50))

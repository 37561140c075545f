"""A recovery's claim reveals an invoice's preimage and is evicted. The recovery then never claims the other part.

Only device0 gets the preimage before the node is lost. The payer closes the small part's channel, and `recover wait`
claims that part. A higher mempool minimum evicts the claim, and the payer's timeout confirms.
--control: the claim confirms.
"""

from evicted_claim_harness import check_evicted_claim
from node_harness import run_scenario

run_scenario(check_evicted_claim)

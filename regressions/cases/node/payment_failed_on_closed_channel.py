"""A peer claims a payment on the ledger, reconnects and then fails it, while the node's bitcoind misses the close.

The node must reestablish without its own ledger view, and still must not pay the hash again on a second channel.
--control: the peer neither closes nor claims, so the second part is the only payment.
"""

from functools import partial

from claimed_payment import check_payment
from onchain_harness import run_check

run_check(partial(check_payment, is_approved=False, reconnects=True))

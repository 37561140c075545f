"""A BroadcastFunding that returns FAILED_PRECONDITION must leave no charge against `daily_fee_limit_sat`.

The limit admits two fundings. The second is refused, because the first spends its input in the mempool.
--fee-spike: the ledger rejects its feerate instead. --control: the refused call is left out.
"""

import sys

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from unfunded_channel import UnfundedChannel

IS_FEE_SPIKE = "--fee-spike" in sys.argv


def check_charge():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_fee_limit_sat=700000")
        first, third = UnfundedChannel(cluster), UnfundedChannel(cluster)
        if not IS_FEE_SPIKE:
            outpoint = first.funding_terms["inputs"][0]["outpoint"]
            cluster.fund_script = lambda script, amount_sat: (outpoint["txid"], outpoint["index"])
        second = UnfundedChannel(cluster)
        cluster.call_gateway("ListOutputs")
        signed = cluster.call_gateway("SignFunding", slot=first.slot, **first.funding_terms)
        cluster.broadcast_transaction(signed.transaction)
        refusal = None
        if not IS_CONTROL:
            cluster.call_ledger("simsetminfeerate", 250_000 if IS_FEE_SPIKE else 250)
            refusal = gateway.call_once("BroadcastFunding", slot=second.slot, **second.funding_terms)
            cluster.call_ledger("simsetminfeerate", 250)
        status, detail = gateway.call_once("SignFunding", slot=third.slot, **third.funding_terms)
        # Only a rejection by the ledger needs the signature, and so may leave the charge.
        is_correct = status == "OK" or IS_FEE_SPIKE and refusal is not None and refusal[0] == "UNAVAILABLE"
        actual = status if status == "OK" else f"{status} ({detail})"
        return is_correct, "OK for the third funding, or UNAVAILABLE in the fee spike", f"{actual}, after {refusal}"


run_check(check_charge)

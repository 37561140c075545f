"""Which incoming HTLCs of a gateway channel count as a payment, and which the watchtower claims."""

import grpc

from checks import CheckError, require_true
from cluster import Cluster, format_error
from gateway_channel import GatewayChannel
from peer import PEER, build_addition
from registry import register_gateway_case


@register_gateway_case
def refuse_allowance_for_expiring_part(cluster: Cluster) -> None:
    """As fail_expired_payment_part, for a node that uses the gateway."""
    channel = GatewayChannel(cluster)
    channel.commit_updates(PEER, build_addition(299_000_000, cluster.get_height() + 25))
    channel.call_slot("RequestAllowance", htlc_id=0)
    cluster.call_ledger("simmine", 26)
    try:
        channel.call_slot("RequestAllowance", htlc_id=0)
    except grpc.RpcError as error:
        return require_true("expiry_margin" in format_error(error), format_error(error))
    raise CheckError("expected a refusal of RequestAllowance, got OK")

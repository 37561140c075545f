"""Which incoming HTLCs of a gateway channel count as a payment, and which the watchtower claims."""

import grpc

from checks import CheckError, require_never, require_true
from cluster import Cluster, format_error, mine_until
from gateway_channel import GatewayChannel, get_wallet_balance
from peer import NODE, PEER, build_addition, build_fulfillment
from registry import register_gateway_case


@register_gateway_case
def refuse_allowance_for_expiring_part(cluster: Cluster) -> None:
    """As fail_expired_payment_part, for a node that uses the gateway."""
    channel = GatewayChannel(cluster)
    channel.commit_updates(PEER, build_addition(299_000_000, cluster.get_height() + 25))
    channel.call_slot("RequestAllowance", htlc_id=0)
    cluster.mine_blocks(26)
    try:
        channel.call_slot("RequestAllowance", htlc_id=0)
    except grpc.RpcError as error:
        return require_true("expiry_margin" in format_error(error), format_error(error))
    raise CheckError("expected a refusal of RequestAllowance, got OK")


@register_gateway_case
def claim_repeated_hash_once(cluster: Cluster) -> None:
    """A recorded preimage claims no later HTLC with its hash, although the node has not failed that one."""
    channel, cltv_expiry = GatewayChannel(cluster), cluster.get_height() + 2000
    cluster.fund_script(channel.wallet_script, 100_000)
    channel.commit_updates(PEER, build_addition(300_000_000, cltv_expiry))
    channel.call_slot("RecordPreimage", preimage=bytes(32))
    channel.commit_updates(NODE, build_fulfillment(0))
    channel.commit_updates(PEER, build_addition(300_000_000, cltv_expiry))
    channel.force_close()
    mine_until(cluster, lambda: get_wallet_balance(channel) > 350_000, "the sweep of the first payment")

    def mine_and_check() -> bool:
        cluster.mine_blocks(10)
        return get_wallet_balance(channel) > 400_000

    require_never(mine_and_check, "a claim of the second HTLC", 5)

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


def accept_two_parts(cluster: Cluster) -> list[GatewayChannel]:
    """Returns three channels with an HTLC on one hash. Only the first two have passed RequestAllowance."""
    channels = [GatewayChannel(cluster) for _ in range(3)]
    for channel in channels:
        channel.commit_updates(PEER, build_addition(100_000_000, cluster.get_height() + 200))
    for channel in channels[:2]:
        channel.call_slot("RequestAllowance", htlc_id=0)
    return channels


def require_record_of_second_part(channels: list[GatewayChannel]) -> None:
    """Requires that the voters have the preimage for the second channel, and not for the third."""
    recorded = [bool(channel.call_slot("GetChannel").htlcs[0].recorded_preimage) for channel in channels[1:]]
    require_true(recorded == [True, False], f"expected recorded preimages [True, False], got {recorded}")


@register_gateway_case
def record_preimage_for_all_parts(cluster: Cluster) -> None:
    """The node is lost after its first RecordPreimage."""
    channels = accept_two_parts(cluster)
    channels[0].call_slot("RecordPreimage", preimage=bytes(32), htlc_id=0)
    require_record_of_second_part(channels)


@register_gateway_case
def record_fulfillment_for_all_parts(cluster: Cluster) -> None:
    """The node is lost after it has fulfilled one part."""
    channels = accept_two_parts(cluster)
    channels[0].commit_updates(NODE, build_fulfillment(0))
    require_record_of_second_part(channels)

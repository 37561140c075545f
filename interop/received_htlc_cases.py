"""Which incoming HTLCs of a gateway channel count as a payment, and which the watchtower claims."""

from collections.abc import Callable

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
        require_true("expiry_margin" in format_error(error), format_error(error))
        return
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


def settle_payment(channels: list[GatewayChannel], preimage: bytes = bytes(32)) -> None:
    parts = [{"slot": channel.slot, "htlc_id": 0} for channel in channels]
    channels[0].call_gateway("SettlePayment", preimage=preimage, parts=parts)


def receive_three_parts(cluster: Cluster) -> list[GatewayChannel]:
    """Returns three channels with an HTLC on one hash."""
    channels = [GatewayChannel(cluster) for _ in range(3)]
    for channel in channels:
        channel.commit_updates(PEER, build_addition(100_000_000, cluster.get_height() + 200))
    return channels


def require_records(channels: list[GatewayChannel], expected: list[bool]) -> None:
    recorded = [bool(channel.call_slot("GetChannel").htlcs[0].recorded_preimage) for channel in channels]
    require_true(recorded == expected, f"expected recorded preimages {expected}, got {recorded}")


def require_error(call: Callable[[], object], *expected_texts: str) -> None:
    try:
        call()
    except grpc.RpcError as error:
        require_true(all(text in format_error(error) for text in expected_texts), format_error(error))
        return
    raise CheckError(f"expected an error with {expected_texts}, got OK")


@register_gateway_case
def record_preimage_for_all_parts(cluster: Cluster) -> None:
    """The node is lost after SettlePayment. A wrong preimage decides nothing."""
    channels = receive_three_parts(cluster)
    require_error(lambda: settle_payment(channels[:2], b"\1" * 32), "INVALID_ARGUMENT")
    settle_payment(channels[:2])
    require_records(channels, [True, True, False])


@register_gateway_case
def refuse_failure_of_settled_part(cluster: Cluster) -> None:
    """The node fulfills one part, and after a restart tries to fail the other, and an HTLC that is no part."""
    channels = receive_three_parts(cluster)
    settle_payment(channels[:2])
    channels[0].commit_updates(NODE, build_fulfillment(0))
    cluster.restart_gateway()
    settle_payment(channels[:2])
    require_records(channels[1:], [True, False])
    require_error(lambda: channels[1].send_commitment({"fail": 0}), "FAILED_PRECONDITION", "fail_back")
    channels[2].commit_updates(NODE, {"fail": 0})


@register_gateway_case
def refuse_payment_with_failing_part(cluster: Cluster) -> None:
    """The peer has not acknowledged the failure of the first part."""
    channels = receive_three_parts(cluster)
    channels[0].send_commitment({"fail": 0})
    require_error(lambda: settle_payment(channels), "FAILED_PRECONDITION")
    require_records(channels, [False] * 3)
    channels[1].commit_updates(NODE, {"fail": 0})

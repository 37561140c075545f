"""BOLT 1, BOLT 9 and channel establishment on the reference node."""

from contextlib import suppress

from checks import CheckError, Fields, require_true, wait_until
from cluster import Cluster, mine_until
from peer import build_addition
from registry import register_node_case
from wire_channel import (
    CHANNEL_REESTABLISH,
    ERROR,
    UPDATE_FAIL_MALFORMED,
    WARNING,
    WireChannel,
    encode_bits,
    encode_tlv,
    prefix_u16_length,
)
from wire_setup import accept_wire_channel, expect_refusal, get_summary, open_wire_channel, start_opening

# What each implementation sends by default for 1,000,000 sat: the even bits of `init`, and its terms.
DEFAULTS: dict[str, tuple[tuple[int, ...], Fields]] = {
    "lnd": ((0, 8, 12, 14, 44), {"max_htlc_value_in_flight_msat": 990_000_000}),
    "lnd, large channel": ((0, 8, 12, 14, 44), {"to_self_delay": 2_016}),
    "eclair": (
        (0, 8, 12, 14, 44),
        {
            "dust_limit_sat": 546,
            "to_self_delay": 720,
            "max_accepted_htlcs": 30,
            "max_htlc_value_in_flight_msat": 450_000_000,
        },
    ),
    "LDK": ((0, 8, 12, 14, 44), {"max_accepted_htlcs": 50, "max_htlc_value_in_flight_msat": 1_000_000_000}),
}


@register_node_case
def accept_default_terms(cluster: Cluster) -> None:
    """In both roles; our `init` must offer each feature that the other implementation requires."""
    for name, (required_bits, terms) in DEFAULTS.items():
        channel = WireChannel(cluster, required_bits)
        features = int.from_bytes(channel.node_init[4 : 4 + int.from_bytes(channel.node_init[2:4])])
        require_true(all(features >> bit & 3 for bit in required_bits), f"init lacks a feature that {name} requires")
        channel.request_channel(**terms)
        channel.fund_channel()
        accept_wire_channel(cluster, 1_000_000, **terms)


@register_node_case
def ignore_gossip(cluster: Cluster) -> None:
    """BOLT 7's messages, some of which have even types, arrive without a request."""
    channel = WireChannel(cluster)
    for message_type in (256, 257, 258, 259, 261, 262, 263, 264, 265):
        channel.send_message(message_type, bytes(430))
    channel.check_connection()


@register_node_case
def refuse_missing_feature_dependency(cluster: Cluster) -> None:
    """BOLT 1: a taproot channel type without option_simple_close closes the connection."""
    channel = WireChannel(cluster)
    channel.features = encode_bits(27, channel.type_bit + 1, 267)
    channel.connect_node()
    require_true(b"dependency 60" in channel.expect_message(WARNING), "the warning does not name the dependency")


@register_node_case
def refuse_invalid_open_channel(cluster: Cluster) -> None:
    """BOLT 2's conditions on the amounts are checked before accept_channel."""
    expect_refusal(cluster, "channel_reserve_sat", dust_limit_sat=546, channel_reserve_sat=545)
    expect_refusal(cluster, "push_msat", push_msat=1_000_000_001)
    if cluster.uses_anchors:
        expect_refusal(cluster, "funder's sat", push_msat=999_000_000)
        expect_refusal(cluster, "initial balance", feerate_per_kw=1_025_000)
    else:
        expect_refusal(cluster, "max_accepted_htlcs", max_accepted_htlcs=115)


@register_node_case
def refuse_invalid_accept_channel(cluster: Cluster) -> None:
    """BOLT 2: the reserve of accept_channel is at least both dust limits."""
    channel = WireChannel(cluster)
    with start_opening(channel, 1_000_000) as opening:
        with suppress(CheckError):
            channel.accept_channel(dust_limit_sat=546, channel_reserve_sat=545)
        require_true("channel_reserve_sat" in str(opening.exception()), f"channel open gave {opening.exception()}")


@register_node_case
def receive_refusal_of_funding_created(cluster: Cluster) -> None:
    """BOLT 1: the fundee's error before funding_signed has the temporary channel id."""
    channel = WireChannel(cluster)
    with start_opening(channel, 1_000_000) as opening:
        channel.send_message(ERROR, channel.receive_funding(3, {}), prefix_u16_length(b"declined"))
        require_true("declined" in str(opening.exception()), f"channel open gave {opening.exception()}")


@register_node_case
def receive_ready_with_funding_signed(cluster: Cluster) -> None:
    """A fundee that trusts us sends channel_ready while our first commitment is still being certified."""
    channel = WireChannel(cluster)
    with start_opening(channel, 1_000_000) as opening:
        channel.accept_channel(minimum_depth=0)
        channel.send_ready(encode_tlv(1, bytes(8)))
        opening.result()
    channel.receive_ready()
    wait_until(lambda: get_summary(channel)["is_usable"], "a usable channel")


@register_node_case
def fail_blinded_htlc(cluster: Cluster) -> None:
    """BOLT 2: an HTLC with a path_key is failed as malformed with invalid_onion_blinding."""
    channel = open_wire_channel(cluster)
    channel.send_update(build_addition(5_000_000, cluster.get_height() + 200), encode_tlv(0, channel.node_id))
    channel.commit_updates()
    failure_code = int.from_bytes(channel.receive_update(UPDATE_FAIL_MALFORMED)[72:74])
    require_true(failure_code == 0xC018, f"expected failure_code 0xc018, got {failure_code:#x}")


@register_node_case
def open_only_negotiated_channels(cluster: Cluster) -> None:
    """BOLT 2: 2^24 sat needs option_support_large_channel, and the channel type needs its features."""
    channel = WireChannel(cluster)
    for bits, funding_sat, option in (((267,), 2**24, "large_channel"), ((), 100_000, "secrets")):
        channel.features = encode_bits(27, 61, channel.type_bit + 1, *bits)
        channel.connect_node()
        channel.check_connection()
        with start_opening(channel, funding_sat) as opening:
            require_true(option in str(opening.exception()), f"channel open gave {opening.exception()}")


@register_node_case
def forget_channel_of_cancelled_funding(cluster: Cluster) -> None:
    """BOLT 2: the fundee forgets an unfunded channel after 2,016 blocks, also one that has failed."""
    cancelled, failed = WireChannel(cluster), WireChannel(cluster)
    for index, channel in enumerate((cancelled, failed)):
        channel.request_channel()
        channel.create_funding(bytes(range(32)), index)
    cancelled.send_message(ERROR, cancelled.channel_id, prefix_u16_length(b"cancelled"))
    cancelled.check_connection()
    require_true(get_summary(cancelled)["phase"] == "opening", "the node force closes a channel without funding")
    failed.send_message(CHANNEL_REESTABLISH, failed.channel_id, bytes(48), failed.node_id)
    failed.expect_message(ERROR)
    cluster.mine_and_wait(2_016)
    wait_until(lambda: {get_summary(channel)["phase"] for channel in (cancelled, failed)} == {"closed"}, "the timeout")


@register_node_case
def close_channel_funded_after_error(cluster: Cluster) -> None:
    """BOLT 1: the error still fails the channel if its funding confirms, which returns the pushed amount."""
    channel = WireChannel(cluster)
    channel.request_channel(400_000_000)
    channel.fund_channel()
    channel.send_message(ERROR, channel.channel_id, prefix_u16_length(b"cancelled"))
    channel.check_connection()
    cluster.call_ledger("simmine", 1)
    mine_until(cluster, channel.is_funding_spent, "the force close", 1)


@register_node_case
def refuse_anchors_unless_allowed(cluster: Cluster) -> None:
    """A peer with only option_simple_taproot gets no channel in either role under the default limits."""
    if cluster.uses_anchors:
        cluster.amend_limits("allow_anchor_channels=false")
        cluster.restart_node()
    cluster.uses_anchors = True
    expect_refusal(cluster, "allow_anchor_channels")
    with start_opening(WireChannel(cluster), 1_000_000) as opening:
        require_true("allow_anchor_channels" in str(opening.exception()), f"channel open gave {opening.exception()}")

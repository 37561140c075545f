"""Opens channels with the reference node, in both roles."""

import json
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from checks import CheckError, Fields, require_true, wait_until
from cluster import Cluster
from node_actions import get_funding_spend, get_wallet_script
from wire_channel import (
    WireChannel,
)


def open_wire_channel(cluster: Cluster, push_msat: int = 0) -> WireChannel:
    channel = WireChannel(cluster)
    channel.open_channel(push_msat)
    return channel


def get_summary(channel: WireChannel) -> Fields:
    summaries = json.loads(
        channel.cluster.run_command("channel", "list", "--json", "--dir", channel.cluster.node_directory)
    )
    return dict(next(summary for summary in summaries if summary["channel_id"] == channel.channel_id.hex()))


def require_open(channel: WireChannel) -> None:
    close_reason = get_summary(channel)["close_reason"]
    require_true(close_reason is None, f"expected an open channel, got a force close: {close_reason}")
    require_true(not get_funding_spend(channel), "expected an open channel, got a spend of its funding output")


def open_ready_channel(cluster: Cluster, push_msat: int = 0) -> WireChannel:
    """Opens a channel, and waits until the node can forward to it."""
    channel = open_wire_channel(cluster, push_msat)
    wait_until(lambda: get_summary(channel)["is_usable"], "a usable channel")
    return channel


@contextmanager
def start_opening(channel: WireChannel, funding_sat: int) -> Iterator[Future[str]]:
    """Runs `channel open` in the background."""
    cluster, directory = channel.cluster, ("--dir", channel.cluster.node_directory)
    cluster.fund_script(get_wallet_script(cluster), funding_sat + 200_000)
    cluster.mine_and_wait(1)
    with ThreadPoolExecutor() as executor:
        arguments = ("--peer-id", channel.node_id.hex(), "--amount-sat", funding_sat)
        yield executor.submit(cluster.run_command, "channel", "open", *directory, *arguments)


def accept_wire_channel(cluster: Cluster, funding_sat: int, **terms: int) -> WireChannel:
    """Has the reference node fund a channel."""
    channel = WireChannel(cluster)
    with start_opening(channel, funding_sat) as opening:
        channel.accept_channel(**terms)
        opening.result()
    channel.receive_ready()
    return channel


def expect_refusal(cluster: Cluster, expected_text: str, **terms: int) -> None:
    try:
        WireChannel(cluster).request_channel(**terms)
    except CheckError as error:
        require_true(expected_text in str(error), str(error))
        return
    raise CheckError(f"the node accepted open_channel with {terms}")

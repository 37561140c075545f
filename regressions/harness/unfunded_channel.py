"""A gateway channel whose funding is not signed yet."""

from contextlib import suppress

from gateway_channel import GatewayChannel
from peer import NODE


class UnfundedChannel(GatewayChannel):
    """A channel that the node funds, whose opening stops before SignFunding."""

    def __init__(self, cluster, **options):
        with suppress(StopIteration):
            super().__init__(cluster, NODE, **options)

    def call_slot(self, method, **fields):
        if method == "SignFunding":
            raise StopIteration
        return super().call_slot(method, **fields)

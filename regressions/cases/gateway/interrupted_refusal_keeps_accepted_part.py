"""The gateway crashes while it refuses a payment with a part on a closing channel. A later payment claims the other.

The voters' replies are lost. The caller repeats the call on a standby, and gets the refusal. The other part's peer is
offline, so the caller cannot fail it. The sender then pays the whole invoice again.
--control: the replies arrive.
"""

import socket
from contextlib import suppress

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from multi_part_harness import LinkProxy
from peer import NODE, PEER, build_addition, build_fulfillment


class ReplyProxy(LinkProxy):
    """Discards only the voter's bytes while `is_cut` is set."""

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            is_reply = source.getpeername()[1] == self.port
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if not (is_reply and self.is_cut):
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def check_parts():
    with run_gateway_cluster() as cluster:
        standby_directory, path = cluster.copy_node_directory("standby"), cluster.node_directory / "config.toml"
        proxies = {address: ReplyProxy(address) for address in cluster.config["voters"].values()}
        for address, proxy in proxies.items():
            path.write_text(path.read_text().replace(f'"{address}"', f'"{proxy.address}"'))
        gateway = cluster.start_gateway()
        offline, closed, online = (GatewayChannel(cluster) for _ in range(3))

        def settle_payment(*channels):
            return cluster.gateway.settle_payment(*((channel, 0) for channel in channels))

        expiry = cluster.get_height() + 200
        for channel in (offline, closed):
            channel.commit_updates(PEER, build_addition(100_000_000, expiry))
        offline.call_slot("RequestAllowance", htlc_id=0)
        closed.call_slot("ForceClose")
        for proxy in proxies.values():
            proxy.is_cut = not IS_CONTROL
        parts = [{"slot": channel.slot, "htlc_id": 0} for channel in (offline, closed)]
        status, _ = gateway.call_once("SettlePayment", preimage=bytes(32), parts=parts)
        require_true(IS_CONTROL or status == "UNAVAILABLE", f"expected UNAVAILABLE without replies, got {status}")
        gateway.kill_process()
        cluster.start_gateway(standby_directory)
        require_true(
            settle_payment(offline, closed) == "FAILED_PRECONDITION", "the part of the closing channel has passed"
        )
        online.commit_updates(PEER, build_addition(200_000_000, expiry))
        require_true(settle_payment(online) == "OK", "the later payment was refused")
        online.commit_updates(NODE, build_fulfillment(0))
        actual = bool(offline.call_slot("GetChannel").htlcs[0].recorded_preimage), settle_payment(offline, closed)
        expected = False, "FAILED_PRECONDITION"
        return actual == expected, f"a preimage record of the first part and a repeated verdict {expected}", actual


run_check(check_parts)

"""Two node hosts and simulated peers, for payments through a failover."""

import hashlib
import struct

import blake3

from operator_harness import list_channels
from rotation_harness import FULFILL, Peers, print_log, require_true, wait_until

SEED = blake3.blake3(bytes(8), derive_key_context="lnquorum simulated peers v1").digest()


def derive_hash(payment_id):
    return hashlib.sha256(blake3.blake3(struct.pack("<Q", payment_id) + b"preimage", key=SEED).digest()).hexdigest()


class Payer:
    def __init__(self, cluster, peer_indexes, **options):
        options["limits"] = "daily_spending_limit_sat = 100000000\n"
        cluster.set_up(**options)
        cluster.check_command("setup backup --dir node --output node.backup")
        cluster.check_command("setup restore --dir node2 --backup node.backup")
        cluster.assign_node_ports("node2")
        cluster.start_all()
        self.cluster, self.peers = cluster, Peers(cluster, max(peer_indexes) + 1)
        self.channels = self.peers.open_channels(peer_indexes)
        self.peer_id = list_channels(cluster)[self.channels[0].hex()]["peer_id"]

    def build_request(self, payment_id, amount_sat, resolution):
        payload = struct.pack("<QB", payment_id, resolution).ljust(32, b"\0").hex()
        return dict(
            peer_id=self.peer_id, payment_hash=derive_hash(payment_id), amount_msat=amount_sat * 1000, payload=payload
        )

    def build_command(self, payment_id, amount_sat, resolution=FULFILL, approval=None):
        fields = self.build_request(payment_id, amount_sat, resolution) | ({"approval": approval} if approval else {})
        return f"pay --dir {self.cluster.node_name} " + " ".join(
            f"--{key.replace('_', '-')} {value}" for key, value in fields.items()
        )

    def run_payment(self, *arguments, timeout_s=20, **options):
        status, output, error = self.cluster.run_command(self.build_command(*arguments, **options), timeout_s)
        text = " ".join((output + error).split())
        print_log(self.cluster.node_name, "pay", arguments, options, "->", status, text)
        return status, text

    def approve_payment(self, payment_id, amount_sat):
        return self.cluster.approve_act(
            f"payment --payment-hash {derive_hash(payment_id)} --amount-msat {amount_sat * 1000}"
        )

    def hold_payment(self, payment_id, amount_sat, approval=None):
        change_count = len(self.peers.changes[payment_id])
        self.cluster.start_process(f"pay{payment_id}", self.build_command(payment_id, amount_sat, 2, approval))
        require_true(wait_until(lambda: len(self.peers.changes[payment_id]) > change_count), "no held HTLC")

    def switch_host(self, name):
        self.cluster.stop_process(self.cluster.node_name)
        wait_until(lambda: not self.peers.usable, 5)
        self.cluster.start_node(name)
        require_true(self.cluster.wait_until_ready(), "the node did not start")
        require_true(wait_until(lambda: self.peers.usable.issuperset(self.channels)), "no usable channel")

        def is_usable_on_node():
            summaries = list_channels(self.cluster)
            return all(summaries[channel.hex()]["is_usable"] for channel in self.channels)

        # The peer can finish the reestablishment first, and the node refuses payments until it has too.
        require_true(wait_until(is_usable_on_node), "the node lists a channel as unusable")

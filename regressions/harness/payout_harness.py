"""Two node hosts and simulated peers, for payments through a failover."""

from case_result import print_log
from checks import require_true
from deployment import retry_until
from operator_harness import list_channels
from sim_peers import FULFILL, Peers, derive_hash, encode_payload


class Payer:
    def __init__(self, cluster, peer_indexes, **options):
        options["limits"] = "daily_spending_limit_sat = 100000000\n"
        cluster.set_up(**options)
        cluster.run_command("setup backup --dir node --output node.backup")
        cluster.run_command("setup restore --dir node2 --backup node.backup")
        cluster.assign_node_ports("node2")
        cluster.start_all()
        self.cluster, self.peers = cluster, Peers(cluster, max(peer_indexes) + 1)
        self.channels = self.peers.open_channels(peer_indexes)
        self.peer_id = list_channels(cluster)[self.channels[0].hex()]["peer_id"]

    def build_request(self, payment_id, amount_sat, resolution):
        payload = encode_payload(payment_id, resolution)
        return dict(
            peer_id=self.peer_id, payment_hash=derive_hash(payment_id), amount_msat=amount_sat * 1000, payload=payload
        )

    def build_command(self, payment_id, amount_sat, resolution=FULFILL, approval=None):
        fields = self.build_request(payment_id, amount_sat, resolution) | ({"approval": approval} if approval else {})
        return f"pay --dir {self.cluster.node_name} " + " ".join(
            f"--{key.replace('_', '-')} {value}" for key, value in fields.items()
        )

    def run_payment(self, *arguments, timeout_s=30, **options):
        status, output, error = self.cluster.try_command(self.build_command(*arguments, **options), timeout_s=timeout_s)
        text = " ".join((output + error).split())
        print_log(self.cluster.node_name, "pay", arguments, options, "->", status, text)
        return status, text

    def approve_payment(self, payment_id, amount_sat):
        return self.cluster.approve_admin_operation(
            f"payment --payment-hash {derive_hash(payment_id)} --amount-msat {amount_sat * 1000}"
        )

    def hold_payment(self, payment_id, amount_sat, approval=None):
        change_count = len(self.peers.changes[payment_id])
        self.cluster.spawn_process(f"pay{payment_id}", self.build_command(payment_id, amount_sat, 2, approval))
        require_true(retry_until(lambda: len(self.peers.changes[payment_id]) > change_count), "no held HTLC")

    def switch_host(self, name):
        self.cluster.stop_process(self.cluster.node_name)
        retry_until(lambda: not self.peers.usable)
        self.cluster.start_participant(name)
        require_true(self.cluster.wait_until_ready(), "the node did not start")
        self.peers.wait_until_usable(self.channels)

"""Runs the node of a `Deployment` on two hosts, by docs/failover.md."""

from checks import require_true
from deployment import retry_until

HOSTS = ("node", "node2")
# With this timeout, no stall of the test machine causes a takeover.
NEVER_MS = 3_600_000


class HostPair:
    def __init__(self, cluster):
        """Steps 1 and 3 of the set-up. It starts nothing."""
        self.cluster = cluster
        cluster.run_command("setup backup --dir node --output node.backup")
        cluster.run_command("setup restore --dir node2 --backup node.backup")
        cluster.assign_node_ports("node2")
        addresses = [cluster.allocate_address() for _ in HOSTS]
        for name, listen, other_host in zip(HOSTS, addresses, reversed(addresses), strict=True):
            with (cluster.directory / name / "config.toml").open("a") as config:
                config.write(
                    f'\n[failover]\nlisten = "{listen}"\nother_host = "{other_host}"\n'
                    f"timeout_ms = {NEVER_MS}\nmax_sync_ms = {NEVER_MS}\n"
                )

    def start_host(self, name):
        self.cluster.spawn_process(name, f"node --dir {name}")

    def select_host(self, name):
        """Waits until the node on `name` accepts HTLCs, and sends later calls to it."""
        self.cluster.node_directory = self.cluster.directory / name
        require_true(self.cluster.wait_until_ready(), f"{name} is not active")

    def take_over(self, name):
        is_done = retry_until(lambda: self.cluster.try_command(f"takeover --dir {name}").status == 0, 120)
        require_true(is_done, "no takeover")
        self.select_host(name)

    def hand_over(self):
        """Waits for a ready standby, and makes it the active host."""
        name = self.cluster.node_name
        is_done = retry_until(lambda: self.cluster.try_command(f"handover --dir {name}").status == 0, 120)
        require_true(is_done, "no handover")
        self.select_host(HOSTS[1 - HOSTS.index(name)])

    def wait_for_ready_standby(self):
        def is_ready():
            hosts = self.cluster.get_status()["failover"]
            states = (hosts["this_host"], hosts["other_host"])
            return any(state["role"] == "standby" and state["obstacle"] is None for state in states)

        require_true(retry_until(is_ready, 90), "no ready standby")

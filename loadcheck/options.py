"""The parameters of a run, and the named scenarios."""

from dataclasses import dataclass

THRESHOLD = 3
HOST_FAULTS = "kill pause link ledger slow_disk disk_failure clock_step wipe rollback".split()
VOTER_FAULTS = [f"voter_{name}" for name in [*HOST_FAULTS, "lie"]]
WATCHTOWER_FAULTS = [f"watchtower_{name}" for name in HOST_FAULTS]
# The node's faults are also the gateway's.
NODE_FAULTS = [f"node_{name}" for name in [*HOST_FAULTS, "failover", "split_vote", "wipe_client"]]
CLUSTER_FAULTS = [f"cluster_{name}" for name in "power_loss quorum_loss pause clock_step ledger ledger_pause".split()]
LEDGER_FAULTS = ["reorganization", "eviction", "feerate"]
FAULTS = VOTER_FAULTS + WATCHTOWER_FAULTS + NODE_FAULTS + CLUSTER_FAULTS + LEDGER_FAULTS
# After one of these, no single disk of the node has seen the whole run.
NODE_DISK_CHANGES = ["node_failover", "node_split_vote", "node_wipe", "node_wipe_client", "node_rollback"]
# These can restart the node.
NODE_RESTARTS = [
    *NODE_DISK_CHANGES,
    "node_kill",
    "node_disk_failure",
    "node_clock_step",
    "cluster_clock_step",
    "cluster_power_loss",
]
OFF_CHAIN_REQUESTS = "pay approved_pay invoice amend fees peer_drop".split()
REQUESTS = OFF_CHAIN_REQUESTS + "interrupted_pay interrupted_invoice close peer_close open withdraw expiry".split()


@dataclass
class Options:
    """Each field is a command-line option. Lists are separated by commas."""

    coordinator: str = "node"
    channel_count: int = 100
    forwards_per_s: float = 10.0
    # Scales the rate of every other request.
    request_rate: float = 1.0
    duration_s: float = 90.0
    block_interval_s: float = 2.0
    node_fault_interval_s: float = 10.0
    # The most voters with a concurrent fault.
    voter_fault_count: int = THRESHOLD - 1
    # 0 disables rotations.
    rotation_interval_s: float = 0.0
    witness_count: int = 2
    fee_reserve_sat: int = 40_000_000
    # The deposits besides the fee outputs. Claims without a budget need one of them.
    pool_sat: int = 4_000_000
    wallet_sat: int = 200_000_000
    daily_spending_limit_sat: int = 2_000_000_000
    faults: str = ",".join(FAULTS)
    requests: str = ",".join(REQUESTS)
    # The faults and requests to leave out.
    skip: str = ""
    # `restart` cuts the power of a healed cluster. Under load, `watchtowers` ends the node and K-1 voters, and
    # `recovery` all but K devices.
    ending: str = "restart"
    # Blocks after the load. They must cover an HTLC's expiry and a contest delay if channels close.
    final_block_count: int = 330
    # Selects the draws, but not the order of the threads.
    seed: int = 1

    def list_enabled(self) -> list[str]:
        return sorted(set(f"{self.faults},{self.requests}".split(",")) - {"", *self.skip.split(",")})


SCENARIOS = {
    "node": Options(),
    "gateway": Options(coordinator="gateway"),
    "rotation": Options(rotation_interval_s=60),
    "takeover": Options(
        faults=",".join(VOTER_FAULTS + NODE_DISK_CHANGES + ["cluster_power_loss"]), node_fault_interval_s=5
    ),
    "history": Options(skip=",".join(NODE_DISK_CHANGES), node_fault_interval_s=20),
    "availability": Options(faults=",".join(VOTER_FAULTS), skip="voter_lie"),
    "watchtowers": Options(ending="watchtowers", wallet_sat=0, skip="open,withdraw"),
    "recovery": Options(ending="recovery"),
    "short": Options(
        channel_count=6,
        forwards_per_s=2,
        request_rate=0.5,
        duration_s=12,
        node_fault_interval_s=4,
        voter_fault_count=1,
        fee_reserve_sat=10_000_000,
        faults="voter_kill,voter_link,voter_pause,watchtower_kill,node_kill",
        requests="pay,invoice,peer_drop",
        final_block_count=3,
    ),
}

"""Adds gateways, and faults of disks and clocks, to the regression cases' cluster."""

import ctypes
import mmap
import subprocess
from pathlib import Path

from options import Options
from proxied_deployment import BINARY, Cluster, require_value, wait_until

SYNC_DELAY_US = 3_000
DEPOSIT_OUTPUT_COUNT = 20


class HostControl(ctypes.Structure):
    """`struct Control` of host_faults.c."""

    _fields_ = [
        (name, ctypes.c_int64) for name in "clock_offset_s sync_delay_us write_errno sync_errno failure_count".split()
    ]


class FaultyCluster(Cluster):
    def __init__(self, options: Options) -> None:
        self.uses_gateway = options.coordinator == "gateway"
        self.controls: dict[str, HostControl] = {}
        limits = f"fee_reserve_sat = {options.fee_reserve_sat}\ndaily_fee_limit_sat = 100000000\n"
        limits += f"daily_spending_limit_sat = {options.daily_spending_limit_sat}\n"
        super().__init__(options.witness_count, limits)
        self.directory = Path(self.root)
        source = Path(__file__).with_name("host_faults.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.directory / "host_faults.so", source], check=True)
        for name in self.voters + self.nodes + self.watchtowers:
            (self.directory / f"{name}.undo").mkdir()
            with (self.directory / f"{name}.control").open("w+b") as file:
                file.truncate(ctypes.sizeof(HostControl))
                self.controls[name] = HostControl.from_buffer(mmap.mmap(file.fileno(), 0))
            self.controls[name].sync_delay_us = SYNC_DELAY_US

    def start_process(self, name: str, arguments: str, program: str = BINARY) -> None:
        if self.uses_gateway and name in self.nodes:
            arguments = f"gateway --dir {name} --listen 127.0.0.1:{self.peer_ports[name]}"
        if name in self.controls:
            arguments = f"LD_PRELOAD={self.root}/host_faults.so FAULT_HOST={self.root}/{name} {program} {arguments}"
            program = "env"
        super().start_process(name, arguments, program)

    def start_funded(self, options: Options) -> None:
        self.run_checked("sim-fee-outputs --dir device0")
        for address, total_sat in (self.reserve, options.pool_sat), (self.wallet, options.wallet_sat):
            if total_sat:
                self.fund_address(address, total_sat // DEPOSIT_OUTPUT_COUNT, DEPOSIT_OUTPUT_COUNT)
        self.mine_blocks(6)
        for name in [*self.voters, *self.watchtowers, "node"]:
            self.start_participant(name)
        self.node_id = require_value(self.wait_healthy(), "a healthy cluster")["node_id"]

    def wait_healthy(self, timeout_s: float = 120) -> object:
        if not self.uses_gateway:
            return super().wait_healthy(timeout_s)
        require_value(wait_until((self.directory / "node/gateway/client.pem").exists, timeout_s), "the gateway starts")
        return wait_until(lambda: (status := self.get_status())["can_forward"] == "yes" and status, timeout_s, 0.5)

    def get_standby(self) -> str:
        return str(self.nodes[self.active_node == "node"])

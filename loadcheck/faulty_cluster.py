"""Adds gateways, and faults of disks and clocks, to the regression cases' cluster."""

import ctypes
import mmap
import subprocess
import threading
from pathlib import Path
from typing import Any

from checks import require_true
from deployment import retry_until
from options import Options
from proxied_deployment import ProxiedDeployment

SYNC_DELAY_US = 3_000
DEPOSIT_OUTPUT_COUNT = 20


class HostControl(ctypes.Structure):
    """`struct Control` of host_faults.c."""

    _fields_ = [
        (name, ctypes.c_int64) for name in "clock_offset_s sync_delay_us write_errno sync_errno failure_count".split()
    ]


class FaultyCluster(ProxiedDeployment):
    def __init__(self, options: Options) -> None:
        self.uses_gateway = options.coordinator == "gateway"
        self.controls: dict[str, HostControl] = {}
        # Hosts that have ended for good.
        self.lost_names: list[str] = []
        self.is_stopped, self.process_lock = False, threading.Lock()
        limits = f"fee_reserve_sat = {options.fee_reserve_sat}\ndaily_fee_limit_sat = 100000000\n"
        limits += f"daily_spending_limit_sat = {options.daily_spending_limit_sat}\n"
        super().__init__(options.witness_count, limits)
        source = Path(__file__).with_name("host_faults.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.directory / "host_faults.so", source], check=True)
        for name in self.voters + self.nodes + self.watchtowers:
            (self.directory / f"{name}.undo").mkdir()
            with (self.directory / f"{name}.control").open("w+b") as file:
                file.truncate(ctypes.sizeof(HostControl))
                self.controls[name] = HostControl.from_buffer(mmap.mmap(file.fileno(), 0))
            self.controls[name].sync_delay_us = SYNC_DELAY_US

    def spawn_process(self, name: str, *arguments: object, **options: Any) -> Any:
        if self.uses_gateway and name in self.peer_addresses:
            arguments = ("gateway", "--dir", name, "--listen", self.peer_addresses[name])
        if name in self.controls:
            library_path = self.directory / "host_faults.so"
            options["prefix"] = ("env", f"LD_PRELOAD={library_path}", f"FAULT_HOST={self.directory / name}")
        with self.process_lock:
            if not self.is_stopped and name not in self.lost_names:
                return super().spawn_process(name, *arguments, **options)
        return None

    def tear_down(self) -> None:
        with self.process_lock:
            self.is_stopped = True
        super().tear_down()

    def start_with_deposits(self, options: Options) -> None:
        self.create_fee_outputs()
        for address, total_sat in (self.reserve_address, options.pool_sat), (self.wallet_address, options.wallet_sat):
            if total_sat:
                self.fund_outputs(address, [total_sat // DEPOSIT_OUTPUT_COUNT] * DEPOSIT_OUTPUT_COUNT)
        self.generate_blocks(6)
        self.start_participants([*self.voters, *self.watchtowers, "node"])
        require_true(self.wait_until_all_healthy(), "the cluster is not healthy")

    def wait_until_all_healthy(self, timeout_s: float = 120) -> object:
        if not self.uses_gateway:
            return super().wait_until_all_healthy(timeout_s)
        certificate_path = self.directory / "node/gateway/client.pem"
        require_true(retry_until(certificate_path.exists, timeout_s), "the gateway did not start")
        return retry_until(lambda: self.get_status()["can_forward"] == "yes", timeout_s, 0.5)

    def get_standby(self) -> str:
        return str(self.nodes[self.node_name == "node"])

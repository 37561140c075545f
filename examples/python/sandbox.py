"""A local cluster with a gateway, a watchtower, a simulated ledger and simulated peers."""

import json
import socket
import struct
import subprocess
import tempfile
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import Any

import bolt

TIMEOUT_S = 120
# Version 2 of the control protocol of `sim-peers`, then shard 0 of 1.
CONTROL_PREAMBLE = b"lnqpeer\x02" + struct.pack("<II", 0, 1)


@dataclass
class Forward:
    """The outgoing HTLC that a peer's onion asks for."""

    channel_id: bytes
    amount_msat: int
    cltv_expiry: int


@dataclass
class Sandbox:
    executable: str
    directory: Path
    gateway_address: str
    credentials_directory: Path
    ledger_url: str
    peer_listener: socket.socket
    peer_control: socket.socket

    def approve_admin_operation(self, *act: object) -> bytes:
        """Returns the content of a proposal file that three devices have approved."""

        def run_approval(command: str, device_index: int, *arguments: object) -> None:
            arguments = ("approval", command, "--dir", self.directory / f"device{device_index}", *arguments)
            subprocess.run([self.executable, *map(str, arguments)], check=True, capture_output=True, timeout=TIMEOUT_S)

        path = Path(tempfile.mkdtemp(dir=self.directory)) / "act.proposal"
        run_approval("propose", 0, "--output", path, *act)
        for device_index in range(3):
            run_approval("approve", device_index, "--yes", path)
        return path.read_bytes()

    def request_payment(self, channel_id: bytes, payment_hash: bytes, amount_msat: int, cltv_expiry: int) -> None:
        """Has the peer offer an HTLC that pays the node."""
        payment = struct.pack("<Q?32sQI?", 0, True, payment_hash, amount_msat, cltv_expiry, False)
        self.send_payment_command(channel_id, payment)

    def request_forward(self, channel_id: bytes, amount_msat: int, cltv_expiry: int, forward: Forward) -> None:
        """Has the peer offer an HTLC for the peer of `forward`, which fulfills it."""
        payment = struct.pack("<Q?QI?", 1, False, amount_msat, cltv_expiry, True)
        self.send_payment_command(channel_id, payment + struct.pack("<32sQIB", *astuple(forward), 0))

    def send_payment_command(self, channel_id: bytes, payment: bytes) -> None:
        """Sends `Command::Channel` with `ChannelAction::AddHtlc`, in Borsh."""
        command = struct.pack("<B32sB", 1, channel_id, 0) + payment
        self.peer_control.sendall(struct.pack(">I", len(command)) + command)

    def call_ledger(self, method: str, *params: object) -> Any:
        body = json.dumps({"id": 0, "method": method, "params": params}).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.ledger_url, body, TIMEOUT_S) as response:
            reply = json.load(response)
        if reply["error"]:
            raise RuntimeError(f"{method} failed: {reply['error']}")
        return reply["result"]


@contextmanager
def start_sandbox(executable: str, peer_count: int = 1) -> Iterator[Sandbox]:
    with ExitStack() as stack:

        def start_process(*arguments: object) -> Iterator[str]:
            command = [executable, *map(str, arguments)]
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            stack.callback(process.terminate)
            return (line.strip() for line in process.stdout or ())

        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        options = ("--no-node", "--block-interval-s", 0, "--dir", directory)
        if "The cluster is running." not in start_process("cluster", "run", *options):
            raise RuntimeError("the cluster did not start")
        node_directory = directory / "node"
        ledger_url = tomllib.loads((node_directory / "config.toml").read_text())["ledger"]["url"]
        gateway_address = next(start_process("gateway", "--dir", node_directory, "--listen", "127.0.0.1:0"))

        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(TIMEOUT_S)
        node_address = f"127.0.0.1:{listener.getsockname()[1]}"
        arguments = ["--node", node_address, "--node-id", bolt.NODE_ID.hex(), "--ledger-url", ledger_url]
        host, port = next(start_process("sim-peers", "--peer-count", peer_count, *arguments)).split(":")
        # The peers run while a controller is connected.
        control = stack.enter_context(socket.create_connection((host, int(port))))
        control.sendall(CONTROL_PREAMBLE)
        yield Sandbox(executable, directory, gateway_address, node_directory / "gateway", ledger_url, listener, control)

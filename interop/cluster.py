"""Starts a local cluster, and calls its command line, its gateway and its ledger."""

import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import grpc

from checks import TIMEOUT_S, Fields, require_true, wait_until
from peer import build_addition
from taproot import encode_output, hash_bytes

PROTO_DIRECTORY = Path(__file__).resolve().parent.parent / "crates/gateway/proto"
# The most blocks that the node must read within one TIMEOUT_S.
BATCH_BLOCK_COUNT = 144
LOG_TAIL_LINE_COUNT = 20
# Filling the default pools takes most of a short case's CPU time.
POOL_SIZES = {"slot_pool_size": 64, "nonce_pool_size": 256}


def reduce_pools(node_directory: Path) -> None:
    """Writes POOL_SIZES to the configuration of a node that has not started."""
    path = node_directory / "config.toml"
    for key, size in POOL_SIZES.items():
        path.write_text(re.sub(rf"{key} = \d+", f"{key} = {size}", path.read_text()))


class Cluster:
    """A 3-of-5 cluster, and the gateway or the reference node on its node directory."""

    def __init__(self, binary: str, directory: Path) -> None:
        sys.path.append(str(PROTO_DIRECTORY))
        self.api, self.services = grpc.protos_and_services("lnquorum.proto")
        self.binary, self.directory, self.node_directory = binary, directory, directory / "node"
        self.processes: list[subprocess.Popen[str]] = []
        self.voter_pids: list[int] = []
        self.uses_anchors, self.settings_version = False, 0
        # Returns the settings version of the gateway or the node, once either has started.
        self.get_coordinator_version: Callable[[], int] | None = None

    def use_anchors(self) -> None:
        """Has new channels use keyed anchors instead of zero-fee commitments."""
        self.amend_limits("allow_anchor_channels=true")
        self.uses_anchors = True

    def get_initial_feerate(self) -> int:
        return 1_000 if self.uses_anchors else 0

    def build_peer_update(self, value: int = 2_000) -> Fields:
        """Returns an update that a funding peer may send: `value` as the feerate, or else as an HTLC's sat."""
        return {"feerate_per_kw": value} if self.uses_anchors else build_addition(value * 1000, self.get_height() + 200)

    def start_process(self, *arguments: object) -> Iterator[str]:
        with (self.directory / f"{arguments[0]}.log").open("a") as log:
            command = [self.binary, *map(str, arguments)]
            self.processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True))
        return map(str.strip, self.processes[-1].stdout or ())

    def print_log_tails(self) -> None:
        for path in sorted([*self.directory.glob("*.log"), *self.directory.glob("logs/*.log")]):
            for line in path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]:
                print(f"    {path.stem}: {line}")

    def stop_last_process(self, signal_number: int = signal.SIGTERM) -> None:
        with self.processes.pop() as process:
            process.send_signal(signal_number)

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=TIMEOUT_S)
        require_true(result.returncode == 0, f"lnquorum {arguments[0]} {arguments[1]}: {result.stderr.strip()}")
        return result.stdout.strip()

    def start_voters(self) -> None:
        for line in self.start_process("cluster", "run", "--no-node", "--block-interval-s", 0, "--dir", self.directory):
            if line.startswith(("device", "witness")):
                self.voter_pids.append(int(line.split()[1]))
            elif line == "The cluster is running.":
                reduce_pools(self.node_directory)
                self.config = tomllib.loads((self.node_directory / "config.toml").read_text())
                self.node_id = bytes.fromhex(self.get_status()["node_id"])
                return self.wait_for_voters()
        raise RuntimeError(f"the cluster did not start: {(self.directory / 'cluster.log').read_text()}")

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json", "--dir", self.node_directory))

    def start_gateway(self) -> None:
        """Starts the gateway, and waits until it accepts HTLCs under the current settings."""
        address = next(self.start_process("gateway", "--dir", self.node_directory, "--listen", "127.0.0.1:0"))
        files = ((self.node_directory / "gateway" / f"{n}.pem").read_bytes() for n in ("ca", "client-key", "client"))
        options = [("grpc.ssl_target_name_override", "localhost"), ("grpc.enable_http_proxy", 0)]
        self.transport = grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), options)
        self.stub = self.services.SignerStub(self.transport)
        wait_until(lambda: self.call_gateway("GetInfo").has_current_watchtower, "the gateway's view of a watchtower")
        self.get_coordinator_version = lambda: self.call_gateway("GetInfo").settings_version
        self.wait_for_settings()

    def restart_gateway(self) -> None:
        self.stop_last_process(signal.SIGKILL)
        self.start_gateway()

    def start_node(self) -> None:
        self.spawn_node()
        self.wait_until_node_is_ready()

    def spawn_node(self) -> None:
        """Starts the node, and waits only until it answers commands."""
        self.start_process("node", "--dir", self.node_directory)
        self.wait_for_control_socket()

    def wait_until_node_is_ready(self) -> None:
        """Waits until the node accepts HTLCs at the ledger's height, under the current settings."""
        self.wait_for_node_height()
        wait_until(lambda: self.call_node("get_info")["htlc_refusal"] is None, "a node that accepts HTLCs")
        self.get_coordinator_version = lambda: self.call_node("get_info")["health"]["settings_version"]
        self.wait_for_settings()

    def wait_for_control_socket(self) -> None:
        command = [self.binary, "channel", "list", "--dir", str(self.node_directory)]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "the node's start")

    def restart_node(self) -> None:
        self.stop_last_process(signal.SIGKILL)
        self.start_node()

    def restart_node_without_data(self) -> None:
        """Restarts the node with its keys and its configuration only."""
        self.stop_last_process(signal.SIGKILL)
        shutil.rmtree(self.node_directory / "data")
        self.start_node()

    def build_request(self, method: str, **fields: object) -> Any:
        input_type = self.api.DESCRIPTOR.services_by_name["Signer"].methods_by_name[method].input_type
        return getattr(self.api, input_type.name)(**fields)

    def call_gateway(self, method: str, **fields: object) -> Any:
        """Makes the call, and repeats it on UNAVAILABLE for at most TIMEOUT_S."""
        deadline_s = time.monotonic() + TIMEOUT_S
        while True:
            try:
                return getattr(self.stub, method)(self.build_request(method, **fields), timeout=TIMEOUT_S)
            except grpc.RpcError as error:
                if error.code() != grpc.StatusCode.UNAVAILABLE or time.monotonic() > deadline_s:
                    raise
                time.sleep(0.1)

    def call_ledger(self, method: str, *params: object) -> Any:
        body = json.dumps({"id": 0, "method": method, "params": params}).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            reply = json.load(opener.open(self.config["ledger"]["url"], body, TIMEOUT_S))
        except urllib.error.HTTPError as error:
            reply = json.load(error)
        require_true(not reply.get("error"), f"{method}: {reply.get('error')}")
        return reply["result"]

    def get_height(self) -> int:
        return int(self.call_ledger("getblockchaininfo")["blocks"])

    def call_node(self, request: object) -> Any:
        """Sends `request` to the node's control socket, and returns the value of its successful response."""
        host, port = self.config["node"]["control_listen"].split(":")
        token = (self.node_directory / "control.token").read_text().strip()
        with socket.create_connection((host, int(port)), TIMEOUT_S) as connection, connection.makefile() as lines:
            connection.sendall(f"{token}\n{json.dumps({'id': 0, 'request': request})}\n".encode())
            result = json.loads(lines.readline())["response"]["result"]
        require_true("Ok" in result, f"{request}: {result}")
        return result["Ok"]

    def wait_for_node_height(self) -> None:
        wait_until(lambda: self.call_node("get_info")["height"] == self.get_height(), "the node at the ledger's height")

    def wait_for_voters(self) -> None:
        """Waits until every voter has read the ledger's tip, and a watchtower has completed a pass at its height."""
        height = self.get_height()

        def is_current() -> bool:
            status = self.get_status()
            passes = (watchtower["last_pass"] for watchtower in status["watchtowers"])
            has_pass = any(last_pass and last_pass["height"] >= height for last_pass in passes)
            return has_pass and all(voter["ledger_height"] == height for voter in status["voters"])

        wait_until(is_current, f"every voter and a watchtower at height {height}")

    def mine_blocks(self, block_count: int) -> None:
        """Mines `block_count` blocks, and waits until the voters and a watchtower have them."""
        self.call_ledger("simmine", block_count)
        self.wait_for_voters()

    def mine_and_wait(self, block_count: int) -> None:
        """As `mine_blocks`, and waits for the reference node too."""
        for mined_count in range(0, block_count, BATCH_BLOCK_COUNT):
            self.mine_blocks(min(BATCH_BLOCK_COUNT, block_count - mined_count))
            self.wait_for_node_height()

    def fund_script(self, script: bytes, amount_sat: int) -> tuple[bytes, int]:
        txid, index = self.call_ledger("simfund", [{"value": amount_sat, "script_pubkey": script.hex()}])[0].split(":")
        return bytes.fromhex(txid)[::-1], int(index)

    def broadcast_transaction(self, transaction: bytes) -> bytes:
        return bytes.fromhex(self.call_ledger("sendrawtransaction", transaction.hex()))[::-1]

    def broadcast_with_anchor_spend(self, commitment: bytes, txid: bytes) -> None:
        """Broadcasts a zero-fee `commitment` with a child that the faucet pays for, unless another child is first."""
        script = b"\x00\x20" + hash_bytes(b"\x51")
        outpoints = (txid, 0), self.fund_script(script, 2_500)
        inputs = b"".join(struct.pack("<32sIBI", *outpoint, 0, 0) for outpoint in outpoints)
        witnesses = b"\x00" + b"\x01\x01\x51"
        child = (
            struct.pack("<IBBB", 3, 0, 1, 2) + inputs + b"\x01" + encode_output((500, script)) + witnesses + bytes(4)
        )
        reply = self.call_ledger("submitpackage", [commitment.hex(), child.hex()])
        require_true(self.call_ledger("simgettransaction", txid[::-1].hex()), f"submitpackage: {reply}")

    def approve_act(self, *act: object) -> Path:
        """Returns a proposal file that three devices have approved."""
        path = self.directory / f"{time.monotonic_ns()}.proposal"
        self.run_command("approval", "propose", "--dir", self.directory / "device0", "--output", path, *act)
        for index in range(3):
            self.run_command("approval", "approve", "--yes", "--dir", self.directory / f"device{index}", path)
        return path

    def amend_limits(self, *limits: str) -> None:
        self.run_command("approval", "submit", "--dir", self.directory / "device0", self.approve_act("limits", *limits))
        self.settings_version += 1
        wait_until(
            lambda: all(voter["settings_version"] == self.settings_version for voter in self.get_status()["voters"]),
            f"every voter at settings version {self.settings_version}",
        )
        self.wait_for_settings()

    def wait_for_settings(self) -> None:
        if get_version := self.get_coordinator_version:
            description = f"the coordinator at settings version {self.settings_version}"
            wait_until(lambda: get_version() == self.settings_version, description)


@contextmanager
def run_cluster(binary: str) -> Iterator[Cluster]:
    """Yields a running cluster, and stops every process on exit, also after SIGTERM."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    # With one thread per core in each pool, concurrent clusters exhaust the process ids of a large machine.
    os.environ.update(RAYON_NUM_THREADS="4", TOKIO_WORKER_THREADS="4")
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(binary, Path(directory))
        try:
            cluster.start_voters()
            yield cluster
        except Exception:
            cluster.print_log_tails()
            raise
        finally:
            while cluster.processes:
                cluster.stop_last_process()


def mine_until(cluster: Cluster, predicate: Callable[[], object], description: str, block_count: int = 10) -> None:
    def mine_and_check() -> object:
        cluster.call_ledger("simmine", block_count)
        time.sleep(0.5)
        return predicate()

    wait_until(mine_and_check, description, 40)


def format_error(error: Any) -> str:
    return f"{error.code().name}: {error.details()}" if isinstance(error, grpc.RpcError) else str(error)

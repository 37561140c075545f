"""Controls a cluster's processes, and calls its command line, its node, its gateway and its ledger."""

import itertools
import json
import os
import re
import shlex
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
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple, Self

import grpc

from checks import TIMEOUT_S, Fields, require_true, wait_until
from gateway_process import Gateway, build_request
from peer import build_addition
from processes import kill_and_wait
from taproot import decode_taproot_address, encode_output, hash_bytes

# The most blocks that the node must read within one TIMEOUT_S.
BATCH_BLOCK_COUNT = 144
COMMAND_TIMEOUT_S = 120
STOP_TIMEOUT_S = 30
# Filling the default pools takes most of a short case's CPU time.
POOL_SIZES = {"slot_pool_size": 64, "nonce_pool_size": 256}
# With one thread per core in each pool, concurrent clusters exhaust the process ids of a large machine.
THREAD_COUNTS = {"RAYON_NUM_THREADS": "4", "TOKIO_WORKER_THREADS": "4"}
VOTER_PREFIXES = ("device", "witness")


class Result(NamedTuple):
    # None after a timeout.
    status: int | None
    stdout: str
    stderr: str


def reduce_pools(node_directory: Path, pool_sizes: Mapping[str, int] = POOL_SIZES) -> None:
    """Writes `pool_sizes` to the configuration of a node that has not started."""
    path = node_directory / "config.toml"
    for key, size in pool_sizes.items():
        path.write_text(re.sub(rf"{key} = \d+", f"{key} = {size}", path.read_text()))


def split_arguments(arguments: Sequence[object]) -> list[str]:
    """Returns `arguments` as strings. A single argument is a whole command line."""
    return shlex.split(str(arguments[0])) if len(arguments) == 1 else list(map(str, arguments))


class Cluster:
    """A 3-of-5 cluster in one directory, with a subdirectory for each participant. It stops all processes on exit.

    `start_voters` creates the participants with `cluster run`.
    """

    def __init__(self, binary_directory: Path | None = None, directory: Path | None = None) -> None:
        """`binary_directory` defaults to LNQUORUM_BIN, and `directory` to a new one that the caller deletes."""
        self.binary_directory = (binary_directory or Path(os.environ["LNQUORUM_BIN"])).resolve()
        self.directory = self.log_directory = directory or Path(tempfile.mkdtemp(prefix="lnquorum-"))
        self.node_directory, self.ledger_url, self.proposer_name = self.directory / "node", "", "device0"
        # Variables that each new process gets, besides this process's own.
        self.environment: dict[str, str] = {}
        # By name, in the order of their starts.
        self.processes: dict[str, subprocess.Popen[str]] = {}
        # The length of each log at its process's last start.
        self.log_offsets: dict[str, int] = {}
        # The children of `cluster run`.
        self.initial_pids: dict[str, int] = {}
        self.voter_pids: list[int] = []
        self.uses_anchors, self.settings_version, self.serial_numbers = False, 0, itertools.count(1)
        # Returns the settings version of the gateway or the node, once either has started.
        self.get_coordinator_version: Callable[[], int] | None = None

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_: object) -> None:
        self.tear_down()

    @property
    def binary(self) -> str:
        return str(self.binary_directory / "lnquorum")

    @property
    def node_name(self) -> str:
        return self.node_directory.name

    # Processes

    def select_program(self, arguments: list[str]) -> str:
        return self.binary

    def build_invocation(self, arguments: Sequence[object], prefix: Sequence[str] = ()) -> Fields:
        """Returns the arguments of `subprocess.Popen`."""
        words = split_arguments(arguments)
        return {
            "args": [*prefix, self.select_program(words), *words],
            "cwd": self.directory,
            "env": THREAD_COUNTS | os.environ | self.environment,
            "stdin": subprocess.DEVNULL,
            "text": True,
        }

    def spawn_process(
        self, name: str, *arguments: object, prefix: Sequence[str] = (), log_name: str = "", **options: Any
    ) -> subprocess.Popen[str]:
        """Starts a command as `processes[name]`, with its output in `NAME.log`. `options` go to `Popen`."""
        log_name = log_name or name
        with (self.log_directory / f"{log_name}.log").open("a") as log:
            self.log_offsets[log_name] = len(self.read_log(log_name))
            options = self.build_invocation(arguments, prefix) | {"stdout": log, "stderr": log} | options
            process = subprocess.Popen(**options)
        self.processes.pop(name, None)
        self.processes[name] = process
        return process

    def start_process(self, command: str, *arguments: object) -> Iterator[str]:
        """Starts a process that is named after `command`, and returns the lines of its standard output."""
        name = f"{command}-{next(self.serial_numbers)}" if command in self.processes else command
        process = self.spawn_process(name, command, *arguments, log_name=command, stdout=subprocess.PIPE)
        return map(str.strip, process.stdout or ())

    def start_participant(self, name: str, *arguments: object) -> None:
        """Runs `arguments` on the directory `name`. The default is the role that `name` starts with, or the node."""
        if not arguments:
            role = "voter" if name.startswith(VOTER_PREFIXES) else "watchtower" if "watchtower" in name else "node"
            arguments = (role,)
            if role == "node":
                self.node_directory = self.directory / name
        self.spawn_process(name, *arguments, "--dir", name)

    def start_participants(self, names: Iterable[str]) -> None:
        for name in names:
            self.start_participant(name)

    def get_last_process(self) -> subprocess.Popen[str]:
        return next(reversed(self.processes.values()))

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def wait_for_exit(self, name: str, timeout_s: float = COMMAND_TIMEOUT_S) -> int | None:
        """Returns the exit status of process `name`, or None if it still runs after `timeout_s`."""
        with suppress(subprocess.TimeoutExpired):
            return self.processes[name].wait(timeout_s)
        return None

    def signal_processes(self, names: Iterable[str], signal_number: int) -> None:
        for name in names:
            if process := self.processes.get(name):
                process.send_signal(signal_number)

    def signal_voters(self, indexes: Iterable[int], signal_number: int) -> None:
        for index in indexes:
            os.kill(self.voter_pids[index], signal_number)

    def stop_processes(self, names: Sequence[str], signal_number: int = signal.SIGTERM) -> None:
        """Signals all of `names`, and waits for their exits. SIGKILL follows after STOP_TIMEOUT_S."""
        processes = [process for name in names if (process := self.processes.pop(name, None))]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            try:
                process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                print(f"SIGKILL after {STOP_TIMEOUT_S} s: {process.args!r}", file=sys.stderr)
                process.kill()
                process.wait()

    def stop_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        self.stop_processes([name], signal_number)

    def stop_last_process(self, signal_number: int = signal.SIGTERM) -> None:
        """Signals the last process that was started, and waits for its exit."""
        with self.processes.popitem()[1] as process:
            process.send_signal(signal_number)

    def kill_participant(self, name: str) -> None:
        """Kills `name`, whether `cluster run` or this object has started it."""
        if pid := self.initial_pids.pop(name, None):
            kill_and_wait(pid)
        self.stop_process(name)

    def tear_down(self) -> None:
        self.stop_processes([name for name in list(self.processes) if name != "cluster"], signal.SIGKILL)
        # `cluster run` waits for its children, which a case may have paused.
        for pid in self.initial_pids.values():
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        self.stop_process("cluster", signal.SIGTERM)

    def start_voters(self, *options: object) -> None:
        """Starts the ledger, the voters and two watchtowers. `options` go to `cluster run`."""
        options += ("--no-node", "--block-interval-s", 0, "--dir", self.directory)
        for line in self.start_process("cluster", "run", *options):
            if line.startswith((*VOTER_PREFIXES, "watchtower")):
                self.initial_pids[line.split()[0]] = int(line.split()[1])
            elif line == "The cluster is running.":
                self.voter_pids = [pid for name, pid in self.initial_pids.items() if name.startswith(VOTER_PREFIXES)]
                reduce_pools(self.node_directory)
                self.config = self.read_node_config()
                self.ledger_url = self.config["ledger"]["url"]
                return self.wait_for_voters()
        raise RuntimeError(f"the cluster did not start: {self.read_log('cluster')}")

    # Files

    def read_log(self, name: str) -> str:
        return (self.log_directory / f"{name}.log").read_text(errors="replace")

    def search_log(self, name: str, pattern: str) -> list[str]:
        return [line for line in self.read_log(name).splitlines() if re.search(pattern, line)]

    def read_last_line(self, name: str) -> str:
        return (self.read_log(name).strip().splitlines() or [""])[-1]

    def read_node_config(self) -> Fields:
        return tomllib.loads((self.node_directory / "config.toml").read_text())

    def edit_config(self, name: str, pattern: str, replacement: str) -> None:
        path = self.directory / name / "config.toml"
        text, match_count = re.subn(pattern, replacement, path.read_text())
        require_true(match_count, f"{path} lacks {pattern}")
        path.write_text(text)

    def set_ledger_url(self, name: str, url: str) -> None:
        """Replaces the ledger's own URL in the configuration of `name`."""
        path = self.directory / name / "config.toml"
        path.write_text(path.read_text().replace(self.ledger_url, url))

    def copy_node_directory(self, name: str) -> Path:
        """Returns a directory for a second host, with the node's keys and no data."""
        shutil.copytree(self.node_directory, self.directory / name, ignore=shutil.ignore_patterns("data"))
        return self.directory / name

    # Commands

    def try_command(self, *arguments: object, timeout_s: float = COMMAND_TIMEOUT_S) -> Result:
        try:
            process = subprocess.run(**self.build_invocation(arguments), capture_output=True, timeout=timeout_s)
        except subprocess.TimeoutExpired as error:
            return Result(None, (error.stdout or b"").decode(), (error.stderr or b"").decode())
        return Result(process.returncode, process.stdout, process.stderr)

    def run_command(self, *arguments: object) -> str:
        """Returns the standard output of a command that must succeed."""
        status, stdout, stderr = self.try_command(*arguments)
        command = shlex.join(split_arguments(arguments))
        require_true(status == 0, f"`{command}` exited with {status}: {stdout[-300:]} {stderr.strip()}")
        return stdout.strip()

    def get_status(self, name: str = "") -> Any:
        """Returns the output of `status`, whose exit status is not 0 for an unhealthy cluster."""
        return json.loads(self.try_command("status", "--json", "--dir", name or self.node_directory).stdout)

    @cached_property
    def node_id(self) -> bytes:
        return bytes.fromhex(self.get_status()["node_id"])

    def get_account_script(self, *options: object) -> bytes:
        return decode_taproot_address(self.run_command("wallet", "address", "--dir", self.node_directory, *options))

    def list_channels(self) -> Any:
        return json.loads(self.try_command("channel", "list", "--json", "--dir", self.node_directory).stdout)

    def show_channel(self, channel: Any) -> Any:
        return json.loads(self.run_command("channel", "show", "--dir", self.node_directory, channel.channel_id.hex()))

    def approve_proposal(self, path: Path | str, devices: Iterable[int] = range(3)) -> None:
        for index in devices:
            self.run_command("approval", "approve", "--yes", "--dir", f"device{index}", path)

    def approve_admin_operation(self, *act: object, devices: Iterable[int] = range(3)) -> Path:
        """Returns a proposal file that the devices with the indexes `devices` have approved."""
        path = self.directory / f"{next(self.serial_numbers)}.proposal"
        self.run_command("approval", "propose", "--dir", self.proposer_name, "--output", path, *split_arguments(act))
        self.approve_proposal(path, devices)
        return path

    def submit_admin_operation(self, *act: object) -> Path:
        path = self.approve_admin_operation(*act)
        self.run_command("approval", "submit", "--dir", self.proposer_name, path)
        return path

    def freeze_devices(self, devices: Sequence[int], name: str = "rescue") -> Path:
        """Runs step 1 of docs/recovery.md, and returns the recovery's directory."""
        self.run_command(
            f"recover start --dir {name} --manifest device{devices[0]}/manifest.bin "
            f"--devices {','.join(map(str, devices))} --ledger-url {self.ledger_url} --output {name}.proposal"
        )
        self.approve_proposal(f"{name}.proposal", devices)
        submit = f"approval submit --dir device{devices[0]} {name}.proposal"
        wait_until(lambda: self.try_command(submit).status == 0, "the record of the freeze")
        return self.directory / name

    def approve_plan(
        self, devices: Iterable[int], destination: str, name: str = "rescue", file_name: str = "plan.proposal"
    ) -> Path:
        """Runs step 3 of docs/recovery.md in the directory `name`, and returns the plan's file."""
        self.run_command(f"recover plan --dir {name} --destination {destination} --yes --output {file_name}")
        self.approve_proposal(file_name, devices)
        return self.directory / file_name

    def amend_limits(self, *limits: str) -> None:
        self.submit_admin_operation("limits", *limits)
        self.settings_version += 1
        wait_until(
            lambda: all(voter["settings_version"] == self.settings_version for voter in self.get_status()["voters"]),
            f"every voter at settings version {self.settings_version}",
        )
        self.wait_for_settings()

    def wait_for_settings(self) -> None:
        if get_version := self.get_coordinator_version:
            description = f"the coordinator at settings version {self.settings_version}"
            wait_until(lambda: get_version() >= self.settings_version, description)

    def use_anchors(self) -> None:
        """Has new channels use keyed anchors instead of zero-fee commitments."""
        self.amend_limits("allow_anchor_channels=true")
        self.uses_anchors = True

    def get_initial_feerate(self) -> int:
        return 1_000 if self.uses_anchors else 0

    def build_peer_update(self, value: int = 2_000) -> Fields:
        """Returns an update that a funding peer may send: `value` as the feerate, or else as an HTLC's sat."""
        return {"feerate_per_kw": value} if self.uses_anchors else build_addition(value * 1000, self.get_height() + 200)

    # The gateway

    def start_gateway(self, directory: Path | None = None, waits_for_watchtower: bool = True) -> Gateway:
        """Starts a gateway for all later calls. By default, waits until it accepts HTLCs under the current settings."""
        directory = directory or self.node_directory
        arguments = ("gateway", "--dir", directory, "--listen", "127.0.0.1:0")
        # SIGXFSZ stays ignored, so that a write beyond RLIMIT_FSIZE fails with an error.
        process = self.spawn_process(
            f"gateway-{directory.name}", *arguments, stdout=subprocess.PIPE, restore_signals=False
        )
        self.gateway = Gateway(process, directory)
        self.stub = self.gateway.stub
        self.get_coordinator_version = lambda: self.call_gateway("GetInfo").settings_version
        if waits_for_watchtower:
            wait_until(lambda: self.call_gateway("GetInfo").has_current_watchtower, "a current watchtower")
            self.wait_for_settings()
        return self.gateway

    def restart_gateway(self) -> None:
        self.gateway.kill_process()
        self.start_gateway()

    build_request = staticmethod(build_request)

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

    # The reference node

    def start_node(self) -> None:
        self.spawn_node()
        self.wait_until_node_is_ready()

    def spawn_node(self) -> None:
        """Starts the node, and waits only until it answers commands."""
        self.start_participant(self.node_name)
        self.wait_for_control_socket()

    def wait_until_node_is_ready(self) -> None:
        """Waits until the node accepts HTLCs at the ledger's height, under the current settings."""
        self.wait_for_node_height()
        wait_until(lambda: self.call_node("get_info")["htlc_refusal"] is None, "a node that accepts HTLCs")
        self.get_coordinator_version = lambda: self.call_node("get_info")["health"]["settings_version"]
        self.wait_for_settings()

    def wait_for_control_socket(self) -> None:
        wait_until(lambda: self.try_command(f"channel list --dir {self.node_name}").status == 0, "the node's start")

    def restart_node(self) -> None:
        self.stop_process(self.node_name)
        self.start_node()

    def restart_node_without_data(self) -> None:
        """Restarts the node with its keys and its configuration only."""
        self.stop_process(self.node_name)
        shutil.rmtree(self.node_directory / "data")
        self.start_node()

    def try_node_call(self, request: object, timeout_s: float = COMMAND_TIMEOUT_S) -> Any:
        """Sends `request` to the node's control socket, and returns `{"Ok": value}` or `{"Err": error}`."""
        host, port = self.read_node_config()["node"]["control_listen"].split(":")
        token = (self.node_directory / "control.token").read_text().strip()
        with socket.create_connection((host, int(port)), timeout_s) as connection, connection.makefile() as lines:
            connection.sendall(f"{token}\n{json.dumps({'id': 0, 'request': request})}\n".encode())
            return json.loads(lines.readline())["response"]["result"]

    def call_node(self, request: object) -> Any:
        """Returns the value of the node's successful response to `request`."""
        result = self.try_node_call(request)
        require_true("Ok" in result, f"{request}: {result}")
        return result["Ok"]

    def wait_for_node_height(self) -> None:
        wait_until(lambda: self.call_node("get_info")["height"] == self.get_height(), "the node at the ledger's height")

    # The ledger

    def call_ledger(self, method: str, *params: object) -> Any:
        body = json.dumps({"id": 0, "method": method, "params": params}).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            reply = json.load(opener.open(self.ledger_url, body, COMMAND_TIMEOUT_S))
        except urllib.error.HTTPError as error:
            reply = json.load(error)
        require_true(not reply.get("error"), f"{method}: {reply.get('error')}")
        return reply["result"]

    def get_height(self) -> int:
        return int(self.call_ledger("getblockchaininfo")["blocks"])

    def get_spend(self, txid: str, vout: int) -> Any:
        return self.call_ledger("simgetspend", f"{txid}:{vout}")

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

    def mine_slowly(self, block_count: int) -> None:
        """Mines one block at a time, so that each process can broadcast in between."""
        for _ in range(block_count):
            self.mine_blocks(1)
            time.sleep(0.2)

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


@contextmanager
def run_cluster(*options: object, binary_directory: Path | None = None) -> Iterator[Cluster]:
    """Yields a cluster without a node or a gateway. `options` go to `cluster run`."""
    with Cluster(binary_directory) as cluster:
        cluster.start_voters(*options)
        yield cluster


def mine_until(cluster: Cluster, predicate: Callable[[], object], description: str, block_count: int = 10) -> None:
    def mine_and_check() -> object:
        cluster.call_ledger("simmine", block_count)
        time.sleep(0.5)
        return predicate()

    wait_until(mine_and_check, description, 40)


def format_error(error: Any) -> str:
    return f"{error.code().name}: {error.details()}" if isinstance(error, grpc.RpcError) else str(error)

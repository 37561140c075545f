"""Injects overlapping faults of processes, disks, links and the ledger, and records each one's interval."""

import errno
import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from checks import CheckError
from deployment import decode_address, retry_until
from faulty_cluster import SYNC_DELAY_US
from options import THRESHOLD
from power_loss import discard_unsynced_writes
from session import Session

LIES = ["wrong_point", "wrong_share", "wrong_signature", "equivocate", "false_ack", "silent"]
# A number is a one-way delay in seconds.
LINK_MODES = ["reset", "stall", "stall_requests", "stall_replies", "flap", 0.15]
BYZANTINE_FAULTS = {"voter_lie", "voter_rollback", "voter_wipe"}
SLOW_SYNC_DELAY_US = 300_000


class Faults:
    """`inject_NAME` injects the fault `ROLE_NAME` into one host, or `NAME` into the cluster. It returns its details."""

    def __init__(self, session: Session) -> None:
        self.session, self.cluster, self.sleep_between = session, session.cluster, session.sleep_between
        # The threat model counts lying, wiped and rolled-back voters together, for the roster's lifetime.
        has_byzantine_voters = BYZANTINE_FAULTS.intersection(session.enabled)
        self.byzantine_voters = random.sample(self.cluster.voters, THRESHOLD - 1) if has_byzantine_voters else []
        if "voter_lie" in session.enabled:
            self.cluster.simulated_voters = dict.fromkeys(self.byzantine_voters, 0)
        # A host has one fault at a time. Both nodes share the lock `node`.
        self.locks = {name: threading.Lock() for name in [*self.cluster.voters, *self.cluster.watchtowers, "node"]}

    def start_faults(self) -> None:
        session, options = self.session, self.session.options
        session.repeat_action(partial(self.inject_random_fault, "node_", "cluster_"), options.node_fault_interval_s)
        session.repeat_action(partial(self.inject_random_fault, "watchtower_"), 5)
        for _ in range(options.voter_fault_count):
            session.repeat_action(partial(self.inject_random_fault, "voter_"), 2 if options.witness_count else 12)
        for fault, interval_s in ("reorganization", 4 * options.block_interval_s), ("eviction", 10), ("feerate", 5):
            if fault in session.enabled:
                session.repeat_action(partial(self.record_fault, fault, "ledger"), interval_s)

    def inject_random_fault(self, *prefixes: str) -> None:
        if not (faults := [name for name in self.session.enabled if name.startswith(prefixes)]):
            return
        fault = random.choice(faults)
        voters = self.byzantine_voters if fault in BYZANTINE_FAULTS else self.cluster.voters
        hosts = {"voter": voters, "watchtower": self.cluster.watchtowers}.get(fault.split("_")[0], ["node"])
        with self.lock_hosts([random.choice(hosts)]) as names:
            for name in names:
                self.record_fault(fault, self.cluster.node_name if name == "node" else name)

    def record_fault(self, fault: str, name: str) -> None:
        self.record_unexpected_exit(name)
        start = time.monotonic()
        method = fault.removeprefix("voter_").removeprefix("watchtower_").removeprefix("node_")
        detail = getattr(self, f"inject_{method}")(name)
        self.session.write_event("fault", fault=fault, name=name, detail=detail, start=start)

    def record_unexpected_exit(self, name: str) -> None:
        if (process := self.cluster.processes.get(name)) and process.poll() is not None:
            log_tail = self.cluster.search_log(name, "")[-3:]
            self.session.write_event("unexpected_exit", name=name, status=process.returncode, log_tail=log_tail)

    @contextmanager
    def lock_hosts(self, names: list[str], blocks: bool = False) -> Iterator[list[str]]:
        """Yields those of `names` that have no fault, or with `blocks` waits for all."""
        locked_names = [name for name in names if self.locks[name].acquire(blocks)]
        try:
            yield locked_names
        finally:
            for name in locked_names:
                self.locks[name].release()

    @contextmanager
    def stop_host(self, name: str) -> Iterator[None]:
        self.cluster.stop_process(name, random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        if random.random() < 0.5:
            self.discard_writes(name)
        yield
        self.sleep_between(0.02, 2 if name in self.cluster.nodes else 6)
        self.cluster.start_participant(name)

    @contextmanager
    def impair_links(self, pairs: list[tuple[str, str]], mode: object) -> Iterator[None]:
        def set_links(mode: object) -> None:
            for pair in pairs:
                self.cluster.set_link(*pair, mode)

        for _ in range(6 if mode == "flap" else 0):
            for flap_mode in "reset", "open":
                set_links(flap_mode)
                self.sleep_between(0.1, 1)
        set_links("reset" if mode == "flap" else mode)
        yield
        set_links("open")

    def discard_writes(self, name: str, mode: str | None = None) -> None:
        mode = mode or random.choice(["all", "all", "suffix", "pages"])
        write_count = discard_unsynced_writes(self.cluster.directory / f"{name}.undo", mode)
        self.session.write_event("discarded_writes", name=name, mode=mode, write_count=write_count)

    def cut_power(self, names: list[str]) -> None:
        for name in names:
            self.cluster.signal_processes([name], signal.SIGKILL)
        for name in names:
            self.cluster.stop_process(name)
            self.discard_writes(name)

    def pause_processes(self, names: list[str], minimum_s: float) -> None:
        for name in names:
            self.cluster.signal_processes([name], signal.SIGSTOP)
        self.sleep_between(minimum_s, 14)
        for name in names:
            self.cluster.signal_processes([name], signal.SIGCONT)

    def step_clocks(self, names: list[str], restarts: bool = False) -> int:
        offset_s = random.choice([-1, 1]) * random.choice([3, 30, 400, 4 * 3600, 26 * 3600, 400 * 86400])
        for name in names:
            self.cluster.controls[name].clock_offset_s = offset_s
            if restarts:
                self.inject_kill(name)
        self.sleep_between(1, 10)
        for name in names:
            self.cluster.controls[name].clock_offset_s = 0
        return offset_s

    def draw_links(self, name: str, minimum_count: int = 2) -> list[tuple[str, str]]:
        cluster = self.cluster
        if name in cluster.voters:
            return [
                (source, name) for source in cluster.nodes + random.choice([[], cluster.watchtowers + ["operator"]])
            ]
        voters = random.sample(cluster.voters, random.randint(minimum_count, len(cluster.voters)))
        return [(name, voter) for voter in voters]

    def inject_kill(self, name: str) -> None:
        # Impaired links leave a coordinator's last steps on some voters only.
        pairs = self.draw_links(name) if name not in self.cluster.voters and random.random() < 0.4 else []
        with self.impair_links(pairs, random.choice(["stall_requests", "stall_replies"])):
            self.sleep_between(0.05, 1)
            with self.stop_host(name):
                pass

    def inject_pause(self, name: str) -> None:
        self.pause_processes([name], 0.3)

    def inject_link(self, name: str) -> object:
        with self.impair_links(pairs := self.draw_links(name), mode := random.choice(LINK_MODES)):
            self.sleep_between(0.5, 10)
        return mode, pairs

    def inject_ledger(self, *names: str) -> object:
        with self.impair_links([(name, "ledger") for name in names], mode := random.choice(LINK_MODES)):
            self.sleep_between(0.5, 15)
        return mode, names

    def inject_slow_disk(self, name: str) -> None:
        self.cluster.controls[name].sync_delay_us = SLOW_SYNC_DELAY_US
        self.sleep_between(2, 10)
        self.cluster.controls[name].sync_delay_us = SYNC_DELAY_US

    def inject_disk_failure(self, name: str) -> str:
        control = self.cluster.controls[name]
        field, error_number = random.choice([("write_errno", errno.ENOSPC), ("sync_errno", errno.EIO)])
        setattr(control, field, error_number)
        if retry_until(lambda: control.failure_count, 5) and (process := self.cluster.processes.get(name)):
            retry_until(lambda: process.poll() is not None, 10)
            log_tail = self.cluster.search_log(name, "")[-3:]
            self.session.write_event("disk_failure", name=name, call=field, status=process.poll(), log_tail=log_tail)
        with self.stop_host(name):
            control.write_errno = control.sync_errno = control.failure_count = 0
        return field

    def inject_clock_step(self, name: str) -> int:
        return self.step_clocks([name], random.random() < 0.3)

    def inject_wipe(self, name: str, path: str = "data") -> None:
        with self.stop_host(name):
            shutil.rmtree(self.cluster.directory / name / path, ignore_errors=True)
            self.session.disk_generations[name] += 1

    def inject_wipe_client(self, name: str) -> None:
        self.inject_wipe(name, "data/client")

    def inject_rollback(self, name: str) -> None:
        data, copy = self.cluster.directory / name / "data", self.cluster.directory / f"{name}.copy"
        if not data.exists():
            return
        with self.stop_host(name):
            shutil.copytree(data, copy)
        self.sleep_between(3, 10)
        with self.stop_host(name):
            shutil.rmtree(data)
            copy.rename(data)
            self.session.disk_generations[name] += 1

    def inject_lie(self, name: str) -> str:
        def set_behavior(behavior: str | None) -> None:
            path = self.cluster.directory / f"{name}.new"
            path.write_text(json.dumps(behavior))
            path.rename(path.with_suffix(".behavior"))

        set_behavior(lie := random.choice(LIES))
        self.sleep_between(1, 8)
        set_behavior(None)
        return lie

    def restart_host(self, name: str) -> None:
        self.cluster.stop_process(name)
        self.cluster.start_participant(name)

    def inject_failover(self, name: str) -> str:
        state = random.choice(["running", "killed", "paused", "partitioned"])
        if state == "killed":
            self.cluster.stop_process(name)
        with self.impair_links(self.draw_links(name) if state == "partitioned" else [], random.choice(LINK_MODES)):
            self.sleep_between(0.05, 1)
            self.restart_host(self.cluster.get_standby())
            self.pause_processes([name] if state == "paused" else [], 0.3)
        return state

    def inject_split_vote(self, _: str) -> None:
        """Successive node processes reach different voters, so steps, promises and proposals stay on minorities."""
        for _round in range(random.randint(2, 4)):
            host, successor = self.cluster.node_name, random.choice(self.cluster.nodes)
            with self.impair_links(self.draw_links(host, 3), random.choice(["stall_requests", "stall_replies"])):
                self.sleep_between(0.1, 1.5)
                if successor == host or random.random() < 0.6:
                    self.cut_power([host])
            self.restart_host(successor)
            self.sleep_between(0.2, 2.5)

    def inject_cluster_power_loss(self, node: str) -> list[str]:
        with self.lock_hosts(self.cluster.voters + self.cluster.watchtowers) as names:
            self.cut_power([*names, node])
            for name in random.sample([*names, node], len(names) + 1):
                self.sleep_between(0.02, 1)
                self.cluster.start_participant(name)
        return names

    def inject_cluster_quorum_loss(self, _: str) -> list[str]:
        devices = random.sample(self.cluster.devices, len(self.cluster.devices) - THRESHOLD + 1)
        with self.lock_hosts(sorted(devices), blocks=True):
            self.cut_power(devices)
            start = time.monotonic()
            self.sleep_between(1.5, 5)
            self.session.write_event("quorum_loss", start=start)
            for name in devices:
                self.cluster.start_participant(name)
        return devices

    def inject_cluster_pause(self, node: str) -> None:
        with self.lock_hosts(self.cluster.voters) as names:
            self.pause_processes([*names, node], 8)

    def inject_cluster_clock_step(self, node: str) -> int:
        return self.step_clocks([*self.cluster.voters, *self.cluster.watchtowers, node])

    def inject_cluster_ledger(self, _: str) -> object:
        voters = self.cluster.voters
        return self.inject_ledger(*random.sample(voters, random.randint(THRESHOLD, len(voters))))

    def inject_cluster_ledger_pause(self, _: str) -> None:
        self.pause_processes(["ledger"], 0.3)

    def inject_reorganization(self, _: str) -> object:
        """Replaces fewer than `confirmation_depth` blocks with a longer chain, whose first blocks may be empty."""
        call_ledger, depth = self.cluster.call_ledger, random.choice([1, 2])
        empty_count = random.randrange(depth + 2)
        with self.session.ledger_lock:
            call_ledger("invalidateblock", call_ledger("getblockhash", self.cluster.height - depth + 1))
            for index in range(depth + 1):
                height = call_ledger("simminetransactions", []) if index < empty_count else call_ledger("simmine", 1)
            self.cluster.height = height
            self.session.write_event("block", height=height)
        return depth, empty_count

    def inject_eviction(self, _: str) -> list[str]:
        """Evicts half of the transactions that pay the wallet or the pool. The ledger's faucet never rebroadcasts."""
        scripts, evicted = (
            [decode_address(address) for address in (self.cluster.wallet_address, self.cluster.reserve_address)],
            [],
        )
        for txid in self.cluster.call_ledger("getrawmempool"):
            # A block can take the transaction between the calls.
            with suppress(CheckError):
                transaction = self.cluster.call_ledger("getrawtransaction", txid)
                if random.random() < 0.5 and any(script in transaction for script in scripts):
                    self.cluster.call_ledger("simevict", txid)
                    evicted.append(transaction)
        return evicted

    def inject_feerate(self, _: str) -> int:
        self.cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": (feerate := random.choice([1, 2, 4, 8]))})
        return feerate

"""One run's cluster, threads and record."""

import json
import random
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from faulty_cluster import FaultyCluster
from options import Options

COMMAND_TIMEOUT_S = 100
MAX_THREAD_COUNT = 250


class Session:
    def __init__(self, options: Options, record_path: Path) -> None:
        self.options, self.enabled = options, options.list_enabled()
        self.cluster = FaultyCluster(options)
        self.record_file, self.record_lock = record_path.open("w", 1), threading.Lock()
        self.stop_event, self.ledger_lock = threading.Event(), threading.Lock()
        self.threads: list[threading.Thread] = []
        # Counts the wipes and rollbacks of each host.
        self.disk_generations: Counter[str] = Counter()
        self.block_callbacks: list[Callable[[], None]] = []

    def write_event(self, kind: str, **fields: Any) -> None:
        with self.record_lock:
            self.record_file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")

    def run_command(self, kind: str, arguments: str, **fields: Any) -> Any:
        """Runs and records a command, in which `NODE` stands for the active node's directory."""
        start, host = time.monotonic(), self.cluster.node_name
        disk = f"{host}-{self.disk_generations[host]}"
        result = self.cluster.try_command(arguments.replace("NODE", host), timeout_s=COMMAND_TIMEOUT_S)
        self.write_event(kind, start=start, disk=disk, arguments=arguments, **result._asdict(), **fields)
        return result

    def start_thread(self, function: Callable[..., object], *arguments: object) -> None:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:
                self.write_event("harness_error", text=traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        self.threads.append(thread)

    def join_threads(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))

    def repeat_action(self, action: Callable[[], object], interval_s: float, is_concurrent: bool = False) -> None:
        """Calls `action` at random times until the load ends. `interval_s` is the mean pause."""

        def run_loop() -> None:
            while not self.stop_event.wait(random.expovariate(1 / interval_s)):
                if not is_concurrent:
                    action()
                elif sum(thread.is_alive() for thread in self.threads) < MAX_THREAD_COUNT:
                    self.start_thread(action)

        self.start_thread(run_loop)

    def repeat_request(self, name: str, action: Callable[[], object], interval_s: float, is_concurrent: bool) -> None:
        if name in self.enabled:
            self.repeat_action(action, interval_s / self.options.request_rate, is_concurrent)

    def sleep_between(self, minimum_s: float, maximum_s: float) -> None:
        """Sleeps for a log-uniform time, or until the load ends."""
        self.stop_event.wait(draw_log_uniform(minimum_s, maximum_s))

    def mine_block(self) -> None:
        with self.ledger_lock:
            self.cluster.generate_blocks(1)
            self.write_event("block", height=self.cluster.height)
        for callback in self.block_callbacks:
            callback()


def draw_log_uniform(minimum: float, maximum: float) -> float:
    return float(minimum * (maximum / minimum) ** random.random())


def draw_amount_msat() -> int:
    """Returns a trimmed amount, one without a budget, or, in 80% of the draws, one that needs budgets."""
    ranges_sat = random.choices([(1, 300), (400, 6_000), (6_000, 120_000), (120_000, 1_200_000)], [8, 12, 76, 4])[0]
    return int(1000 * draw_log_uniform(*ranges_sat))

"""Assertions and polling."""

import time
from collections.abc import Callable
from typing import Any

Fields = dict[str, Any]
TIMEOUT_S = 60


class CheckError(Exception):
    """The product's behavior differs from the expected one."""


def require_true(condition: object, message: str) -> None:
    if not condition:
        raise CheckError(message)


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = TIMEOUT_S) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not predicate():
        require_true(time.monotonic() < deadline_s, f"timeout after {timeout_s} s: {description}")
        time.sleep(0.1)


def require_never(predicate: Callable[[], object], description: str, duration_s: float) -> None:
    """Polls for an event that must not happen, where no later event proves its absence."""
    deadline_s = time.monotonic() + duration_s
    while time.monotonic() < deadline_s:
        value = predicate()
        require_true(not value, f"did not expect {description}: {value}")
        time.sleep(0.1)

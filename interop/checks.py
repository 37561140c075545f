"""Assertions and polling."""

import time
from collections.abc import Callable
from typing import Any, TypeVar

Fields = dict[str, Any]
Value = TypeVar("Value")
TIMEOUT_S = 60


class CheckError(Exception):
    """The product's behavior differs from the expected one."""


def require_true(value: Value, message: str) -> Value:
    if not value:
        raise CheckError(message)
    return value


def poll_value(predicate: Callable[[], Value], timeout_s: float, interval_s: float = 0.1) -> Value | None:
    """Returns the first true value of `predicate`, or None after `timeout_s`.

    The last call starts after the deadline, so that a stall of this process hides no event.
    """
    deadline_s = time.monotonic() + timeout_s
    while True:
        is_last_call = time.monotonic() >= deadline_s
        if value := predicate():
            return value
        if is_last_call:
            return None
        time.sleep(interval_s)


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = TIMEOUT_S) -> None:
    require_true(poll_value(predicate, timeout_s), f"timeout after {timeout_s} s: {description}")


def require_never(predicate: Callable[[], object], description: str, duration_s: float) -> None:
    """Polls for an event that must not happen, where no later event proves its absence."""
    value = poll_value(predicate, duration_s)
    require_true(not value, f"did not expect {description}: {value}")

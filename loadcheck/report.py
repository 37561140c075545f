"""Collects the results of the checks."""

from collections import Counter, defaultdict

# Starts the name of each check whose bound is a time. An overloaded machine also fails those.
TIMED = "timed: "


class Report:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        # The times of HTLC additions and removals, and other figures that show what the run covered.
        self.update_times: list[float] = []
        self.figures: dict[str, object] = {}

    def require(self, name: str, condition: object, *context: object) -> None:
        """Counts the check `name`, which starts with its promises of docs/security.md, if it has any."""
        self.counts[name] += 1
        if not condition:
            self.violations[name].append(" ".join(map(str, context)))

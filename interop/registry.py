"""The table of all cases. Each gets a new cluster, with the gateway or the reference node running."""

from collections.abc import Callable

from cluster import Cluster

Case = Callable[[Cluster], None]
CASES: dict[str, tuple[Callable[[Cluster], object], Case]] = {}
ANCHOR_CASE_NAMES: set[str] = set()


def register_gateway_case(case: Case) -> Case:
    CASES[case.__name__] = Cluster.start_gateway, case
    return case


def register_node_case(case: Case) -> Case:
    CASES[case.__name__] = Cluster.start_node, case
    return case


def require_anchors(case: Case) -> Case:
    """Marks a case that needs a commitment fee or `update_fee`."""
    ANCHOR_CASE_NAMES.add(case.__name__)
    return case

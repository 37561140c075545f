"""`status` must report a funding that the devices refuse, and that the node retries without end.

`daily_fee_limit_sat` covers 13 funding charges, and 30 channels are opened concurrently, so all pass the node's
own check. With --control the limit is the default.
"""

import json
import socket
import sys

from deployment import retry_until, run_check
from sim_peers import Peers

CHANNEL_COUNT = 30


def open_channels(cluster, peer_id):
    """Sends CHANNEL_COUNT `open_channel` requests at once, and returns their results."""
    request = {"open_channel": {"peer_id": peer_id, "funding_sat": 20_000}}
    lines = [(cluster.directory / "node/control.token").read_text().strip()]
    lines += [json.dumps({"id": index + 1, "request": request}) for index in range(CHANNEL_COUNT)]
    with socket.create_connection(cluster.config["node"]["control_listen"].split(":")) as connection:
        connection.sendall("\n".join([*lines, ""]).encode())
        connection.shutdown(socket.SHUT_WR)
        return [json.loads(line)["response"]["result"] for line in connection.makefile()]


def check_status(cluster, is_control):
    cluster.start_funded([100_000] * CHANNEL_COUNT)
    Peers(cluster, 1).open_channels([(0, 1_000_000, 0)])
    results = open_channels(cluster, cluster.list_channels()[0]["peer_id"])
    print(*results, sep="\n")
    cluster.generate_blocks(6, 1, 1)

    def compare_status():
        unfunded_count = sum(row["phase"] == "opening" for row in cluster.list_channels())
        status = cluster.get_status()
        codes = [problem["code"] for problem in status["problems"]]
        return (
            (unfunded_count == 0) == is_control
            and codes == ([] if is_control else ["failing_fundings"])
            and status["open_channel_count"] == 1 + CHANNEL_COUNT - unfunded_count,
            "failing_fundings exactly if a channel is unfunded, which does not count as open",
            f"{unfunded_count=}, open_channel_count={status['open_channel_count']}, problems={status['problems']}",
        )

    def get_correct_result():
        result = compare_status()
        return result[0] and result

    cluster.wait_for_node_height()
    return retry_until(get_correct_result) or compare_status()


run_check(check_status, limits="" if "--control" in sys.argv else "daily_fee_limit_sat = 400000\n")

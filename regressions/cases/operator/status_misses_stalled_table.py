"""`status` shows no problem while three voters admit no budget, because their bitcoinds' scans lack the reserve.

--control: two voters' scans lack it, which leaves an update quorum.
"""

from node_harness import poll_until
from onchain_harness import CallProxy, open_channels, run_check


def hide_outputs(call, forward_call):
    reply = forward_call(call)
    if call["method"] == "scantxoutset":
        reply["result"]["unspents"] = []
    return reply


def check_status(cluster, is_control):
    cluster.start_node()
    for name in ("witness0", "witness1", "device4")[: 2 if is_control else 3]:
        cluster.kill_participant(name)
        cluster.set_ledger_url(name, CallProxy(cluster, hide_outputs).url)
        for path in (cluster.directory / name / "data").glob("ledger*"):
            path.unlink()
        cluster.start_participant(name)
        cluster.wait_for_voters()
    incoming, outgoing = open_channels(cluster, [0, 500_000_000])
    incoming.send_forward(outgoing, 400_000_000)

    def list_codes():
        return [problem["code"] for problem in cluster.get_status()["problems"]]

    poll_until(lambda: "missing_statements" in list_codes(), 2 if is_control else 30)
    codes = list_codes()
    is_correct = not codes if is_control else "missing_statements" in codes
    return is_correct, "missing_statements only without an update quorum", codes


run_check(check_status)

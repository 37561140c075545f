"""A host crashes with parts that only its disk has. After a switch back, `pay` must pay their hashes.

With --control the host crashes after its payments have ended.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from checks import require_true
from deployment import retry_until
from host_pair import HostPair
from rotation_harness import run_scenario
from sim_peers import FULFILL, Peers, derive_hash, derive_peer_id, encode_payload

PAYMENT_IDS = range(1000, 1032)


def check_repeated_payments(cluster, is_control):
    def try_payment(payment_id):
        request = {
            "peer_id": derive_peer_id(1),
            "payment_hash": derive_hash(payment_id),
            "amount_msat": 500_000,
            "payload": encode_payload(payment_id, FULFILL),
        }
        with suppress(OSError, ValueError):
            return cluster.try_node_call({"pay": request})

    def repeat_payments():
        results.update((key, try_payment(key)) for key in PAYMENT_IDS if "Ok" not in (results.get(key) or {}))
        return not list_errors()

    def list_errors():
        return [result for result in results.values() if "Ok" not in (result or {})]

    cluster.set_up(limits="daily_spending_limit_sat = 100000\n")
    hosts, results = HostPair(cluster), {}
    cluster.start_participants([*cluster.voters, "watchtower", "node"])
    hosts.take_over("node")
    hosts.start_host("node2")
    peers = Peers(cluster, 2)
    channels = peers.open_channels(range(2))
    hosts.wait_for_ready_standby()

    # The voters record one part at a time, so most are only on the disk when the first is offered.
    with ThreadPoolExecutor(len(PAYMENT_IDS)) as pool:
        calls = pool.map(try_payment, PAYMENT_IDS)
        if is_control:
            list(calls)
        require_true(retry_until(lambda: any(peers.changes[key] for key in PAYMENT_IDS), interval_s=0.001), "no offer")
        cluster.stop_process("node")
    hosts.take_over("node2")
    # These make the channel forget which of the earlier tickets were used.
    for _ in range(3):
        peers.wait_until_usable(channels)
        require_true(peers.wait_for_forward(*channels) == "fulfilled", "no forward")
    hosts.start_host("node")
    hosts.hand_over()
    peers.wait_until_usable(channels)

    retry_until(repeat_payments, 90, 0.5)
    errors = list_errors()
    max_count = max(peers.changes[key].count(("outgoing", "added")) for key in PAYMENT_IDS)
    actual = f"{len(errors)} errors, such as {errors[:1]}, and at most {max_count} offers of a hash"
    return not errors and max_count == 1, "each hash is paid once", actual


run_scenario(check_repeated_payments)

"""`recover sweep` must announce a payout again that is in its mempool, but in no miner's.

With --control blocks take a transaction from its first submission on.
"""

from deployment import DESTINATION, retry_until
from onchain_harness import CallProxy
from relay_harness import LossyRelay
from rotation_harness import run_scenario
from sweep_harness import start_sweep


def check_payout(cluster, is_control):
    (txid,) = start_sweep(cluster, [(1_000_000, 1)], 10)
    cluster.stop_process("sweep")
    cluster.call_ledger("simevict", txid)
    relay = LossyRelay(cluster, is_control)
    proxy = CallProxy(cluster, lambda call, send: relay.count_submission(call) or send(call))
    cluster.set_ledger_url("rescue", proxy.url)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    paid_sat = retry_until(lambda: relay.mine_relayed() or cluster.get_balance(DESTINATION), 20, 0.5)
    return bool(paid_sat), "a confirmed payout", f"{paid_sat=}"


run_scenario(check_payout)

"""`recover sweep` must announce a payout again that is in its mempool, but in no miner's.

With --control blocks take a transaction from its first submission on.
"""

import tomllib
from types import SimpleNamespace

from onchain_harness import CallProxy
from relay_harness import LossyRelay
from rotation_harness import DESTINATION, run_scenario, wait_until
from sweep_harness import start_sweep


def check_payout(cluster, is_control):
    (txid,) = start_sweep(cluster, [(1_000_000, 1)], 10)
    cluster.stop_process("sweep")
    cluster.call_ledger("simevict", txid)
    relay, path = LossyRelay(cluster, is_control), cluster.root / "rescue" / "config.toml"
    config = tomllib.loads(path.read_text())
    proxy = CallProxy(SimpleNamespace(config=config), lambda call, send: relay.count_submission(call) or send(call))
    path.write_text(path.read_text().replace(config["ledger"]["url"], proxy.url))
    cluster.start_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    paid_sat = wait_until(lambda: relay.mine_relayed() or cluster.get_balance(DESTINATION), 20, 0.5)
    return bool(paid_sat), "a confirmed payout", f"{paid_sat=}"


run_scenario(check_payout)

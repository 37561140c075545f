"""`recover sweep` must exit with 3, and name a payout of small outputs that no fee within the caps can confirm.

The wallet has 100 outputs of 12,000 sat. After their payout, the feerate rises from 100 to 105 sat/vB, and the cap
is 103 sat/vB. Once it has fallen, a second run must complete the recovery. With --control it stays.
"""

from deployment import DESTINATION
from rotation_harness import run_scenario
from sweep_harness import set_feerates, start_sweep


def check_payout(cluster, is_control):
    [txid] = start_sweep(cluster, [(12_000, 100)], 100)
    if not is_control:
        set_feerates(cluster, 105)
        status, log = cluster.mine_until_exit("sweep", 300), cluster.read_log("sweep")
        phrases = ("Recovery is incomplete", "received nothing", "1200000 sat remain", f"Payout {txid} ")
        if status != 3 or not all(phrase in log for phrase in phrases):
            return False, f"exit status 3 and {phrases}", f"{status=}: {cluster.read_last_line('sweep')}"
        set_feerates(cluster, 100)
        cluster.call_ledger("simevict", txid)
        cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    status = cluster.mine_until_exit("sweep", 600)
    paid_sat, last_line = cluster.get_balance(DESTINATION), cluster.read_last_line("sweep")
    return (
        status == 0 and paid_sat >= 619_000 and " 0 sat remain" in last_line,
        "exit status 0, no remaining outputs and a payout of at least 619,000 sat",
        f"{status=}, {paid_sat=}: {last_line}",
    )


run_scenario(check_payout)

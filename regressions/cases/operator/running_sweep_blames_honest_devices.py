"""A running `recover sweep` reports every honest device as faulty once a plan with another destination is active.

With --control the old plan's sweep is stopped before the new plan is submitted.
"""

from deployment import DESTINATION, VOTERS, retry_until, run_check

NEW_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def check_fault_reports(cluster, is_control):
    cluster.start_funded()
    cluster.stop_processes(["node"] + cluster.watchtowers + VOTERS[3:])
    cluster.freeze_devices([0, 1, 2])
    cluster.run_command(f"recover plan --dir rescue --destination {DESTINATION} --output old.proposal --yes")
    cluster.approve_proposal("old.proposal")
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan old.proposal")
    assert retry_until(lambda: cluster.call_ledger("getmempoolinfo")["size"] == 2)
    if is_control:
        cluster.stop_processes(["sweep"])

    cluster.run_command(f"recover plan --dir rescue --destination {NEW_DESTINATION} --output new.proposal --yes")
    cluster.approve_proposal("new.proposal")
    cluster.spawn_process("new-sweep", "recover sweep --slot-count 0 --dir rescue --plan new.proposal")

    def count_fault_reports():
        return cluster.read_log("sweep").count("faulty voter")

    retry_until(count_fault_reports, 15)
    assert cluster.mine_until_exit("new-sweep", 40, 0.5) == 0
    report_count = count_fault_reports()
    return report_count == 0, "no report of a faulty voter", f"{report_count} reports"


run_check(check_fault_reports, limits="fee_reserve_sat = 0")

"""If a policy rule refuses Withdraw, the trailer `lnquorum-rule` must name it.

The control puts the withdrawal's address on the allowlist.
"""

import grpc

from checks import wait_until
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster

ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
OTHER_ADDRESS = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def check_withdrawal():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 1_000_000)
        cluster.mine_blocks(3)
        approval = cluster.approve_admin_operation(
            "withdrawal", "--address", ADDRESS, "--amount-sat", 100_000
        ).read_bytes()
        amendment = cluster.approve_admin_operation("withdrawal-addresses", ADDRESS if IS_CONTROL else OTHER_ADDRESS)
        cluster.run_command("approval", "submit", "--dir", cluster.directory / "device0", amendment)
        wait_until(
            lambda: all(
                voter["settings_version"] > cluster.settings_version for voter in cluster.get_status()["voters"]
            ),
            "the amendment",
        )
        try:
            gateway.stub.Withdraw(cluster.build_request("Withdraw", approval=approval), timeout=20)
        except grpc.RpcError as error:
            rule = dict(error.trailing_metadata()).get("lnquorum-rule")
            is_correct = not IS_CONTROL and f"rule {rule}" in error.details()
            return is_correct, "the error's rule in the trailer", f"{rule}: {error.details()}"
        return IS_CONTROL, "OK only for an address on the allowlist", "OK"


run_check(check_withdrawal)

"""The operator's requests: amendments, routing fees, withdrawals, rotations and a recovery."""

import itertools
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from checks import CheckError, require_true
from deployment import DESTINATION, DEVICES, retry_until
from faults import Faults
from options import THRESHOLD
from session import Session


def approve_admin_operation(session: Session, act: str) -> str | None:
    """Returns the path of the approved proposal, or None if a fault has prevented that."""
    with suppress(CheckError):
        return str(session.cluster.approve_admin_operation(act, devices=random.sample(range(len(DEVICES)), THRESHOLD)))
    return None


class OperatorLoad:
    def __init__(self, session: Session, faults: Faults) -> None:
        self.session, self.cluster, self.faults = session, session.cluster, faults
        # Each withdrawal has its own amount, which identifies its output.
        self.withdrawal_amounts_sat = itertools.count(100_001)
        self.withdrawal_paths: dict[int, str] = {}

    def start_load(self) -> None:
        self.session.repeat_request("amend", self.amend_settings, 12, False)
        if not self.cluster.uses_gateway:
            self.session.repeat_request("fees", self.set_fees, 3, False)
            self.session.repeat_request("withdraw", self.withdraw_funds, 10, False)
        if self.session.options.rotation_interval_s:
            self.session.start_thread(self.repeat_rotations)

    def submit_amendment(self, act: str) -> bool:
        path = approve_admin_operation(self.session, act)
        for _ in range(40 if path else 0):
            if self.session.run_command("amend", f"approval submit --dir operator {path}", act=act).status == 0:
                return True
            time.sleep(1)
        return False

    def amend_settings(self) -> None:
        options = self.session.options
        ranges = {
            "daily_spending_limit_sat": (options.daily_spending_limit_sat // 2, options.daily_spending_limit_sat),
            "fee_reserve_sat": (options.fee_reserve_sat // 2, options.fee_reserve_sat),
            "max_dust_exposure_sat": (20_000, 50_000),
            "min_expiry_gap_blocks": (34, 44),
        }
        act = random.choice(["suspend", *(f"limits {key}={random.randrange(*ranges[key])}" for key in ranges)])
        if self.submit_amendment(act) and act == "suspend":
            self.session.sleep_between(1, 3)
            require_true(retry_until(lambda: self.submit_amendment("resume"), 90, 1), "the end of the suspension")

    def set_fees(self) -> None:
        base_msat = random.randrange(2000)
        arguments = f"fees set --dir NODE --base-msat {base_msat} --proportional-ppm 0"
        self.session.run_command("fees", arguments, base_msat=base_msat)
        self.session.sleep_between(1, 8)
        self.session.run_command("fees_show", "fees show --dir NODE")

    def run_withdrawal(self, amount_sat: int) -> None:
        arguments = f"wallet withdraw --dir NODE --approval {self.withdrawal_paths[amount_sat]}"
        self.session.run_command("withdraw", arguments, amount_sat=amount_sat)

    def withdraw_funds(self) -> None:
        amount_sat = next(self.withdrawal_amounts_sat)
        if path := approve_admin_operation(
            self.session, f"withdrawal --address {DESTINATION} --amount-sat {amount_sat}"
        ):
            self.withdrawal_paths[amount_sat] = path
            for _ in range(random.choice([1, 2])):
                self.run_withdrawal(amount_sat)
                self.session.sleep_between(1, 5)

    def repeat_withdrawals(self) -> None:
        for amount_sat in list(self.withdrawal_paths):
            self.run_withdrawal(amount_sat)

    def repeat_rotations(self) -> None:
        for index in itertools.count():
            # The first rotation starts early, because a ballot on an unresolved channel refuses a later one.
            if self.session.stop_event.wait(self.session.options.rotation_interval_s if index else 0):
                return
            with self.faults.lock_hosts(sorted(self.faults.locks, key="node".__ne__), blocks=True):
                self.rotate_keys(f"--exchange next{index}")

    def rotate_keys(self, exchange: str) -> None:
        """Follows docs/rotation.md under load and the ledger's faults. A refused rotation is aborted."""
        cluster, start = self.cluster, time.monotonic()

        def run_steps(*steps: tuple[str, list[str]]) -> bool:
            commands = [f"rotation {step} --dir {name} {exchange}" for step, names in steps for name in names]
            with ThreadPoolExecutor(len(commands)) as pool:
                results = pool.map(lambda text: self.session.run_command("rotation", text, exchange=exchange), commands)
                return all([result.status == 0 for result in results])

        run_steps(("init", cluster.voters))
        roster = cluster.run_command(f"rotation roster --dir device0 {exchange}")
        flags = "--wait --fingerprint " + re.findall(r"Fingerprint: +(\S+)", roster)[0]
        require_true(run_steps((f"keygen {flags}", cluster.voters)), "rotation keygen")
        retry_until(lambda: all(voter["state"] in ("ready", "slow") for voter in cluster.get_status()["voters"]), 60, 1)
        cluster.stop_process(cluster.get_standby())
        if cluster.uses_gateway:
            cluster.stop_process(cluster.node_name, signal.SIGTERM)
        if is_complete := run_steps(("switch --wait", cluster.voters), (f"drain {flags}", ["NODE"])):
            run_steps((f"join {flags}", [*cluster.watchtowers, "operator", cluster.get_standby()]))
        else:
            run_steps(("abort", cluster.voters))
        if cluster.uses_gateway:
            cluster.start_participant(cluster.node_name)
        self.session.write_event("fault", fault="cluster_rotation", name="node", detail=is_complete, start=start)

    def start_recovery(self, devices: list[str]) -> None:
        def run_step(arguments: str) -> None:
            self.session.run_command("recovery", arguments)

        def approve_proposal(path: str) -> None:
            for name in devices:
                run_step(f"approval approve --dir {name} {path} --yes")

        indexes = ",".join(name[-1] for name in devices)
        source = f"--manifest {devices[0]}/manifest.bin --devices {indexes} --ledger-url {self.cluster.ledger_url}"
        run_step(f"recover start --dir rescue {source} --output freeze.proposal")
        approve_proposal("freeze.proposal")
        run_step(f"approval submit --dir {devices[0]} freeze.proposal")
        run_step(f"recover plan --dir rescue --destination {DESTINATION} --output plan.proposal --yes")
        approve_proposal("plan.proposal")
        # The default search of every key slot takes minutes of CPU time.
        slot_count = self.session.options.channel_count + 2_000
        self.cluster.spawn_process(
            "sweep", f"recover sweep --dir rescue --plan plan.proposal --slot-count {slot_count}"
        )

    def finish_recovery(self) -> None:
        sweep = self.cluster.processes["sweep"]
        for _ in range(120):
            if sweep.poll() is None:
                self.session.mine_block()
                time.sleep(0.5)
        self.session.write_event("recovery_end", status=sweep.poll())

"""The phases of a run: set-up, load with faults, and an ending that resolves everything."""

import json
import random
import shutil
import time
from dataclasses import asdict
from pathlib import Path

from case_result import print_log
from channel_model import COMMITMENT_SIGNED, REVOKE_AND_ACK
from deployment import DESTINATION, decode_address, retry_until
from faults import Faults
from gateway_load import GatewayLoad
from node_load import NodeLoad
from operator_load import OperatorLoad
from options import THRESHOLD, Options
from record import PEER, Record
from session import Session


def record_run(options: Options, record_path: Path) -> None:
    random.seed(options.seed)
    session = Session(options, record_path)
    cluster, faults = session.cluster, Faults(session)
    try:
        cluster.start_with_deposits(options)
        load = GatewayLoad(session) if cluster.uses_gateway else NodeLoad(session)
        operator = OperatorLoad(session, faults)
        wallet, pool, destination = map(decode_address, (cluster.wallet_address, cluster.reserve_address, DESTINATION))
        scripts = {"wallet": wallet, "pool": pool, "destination": destination}
        session.write_event("start", options=asdict(options), byzantine_voters=faults.byzantine_voters, scripts=scripts)
        session.mine_block()
        print_log(f"load on {options.channel_count} channels; logs are in {cluster.directory}/logs")
        for start_part in operator.start_load, load.start_load, faults.start_faults:
            start_part()
        session.repeat_action(session.mine_block, options.block_interval_s)
        time.sleep(options.duration_s)
        if isinstance(load, NodeLoad) and options.ending != "restart":
            end_without_node(session, faults, load, operator)
        else:
            end_with_restart(session, faults, load, operator, record_path)
        load.finish_record()
        hashes = (cluster.call_ledger("getblockhash", height + 1) for height in range(cluster.height))
        session.write_event("ledger", blocks=[cluster.call_ledger("getblock", block_hash, 0) for block_hash in hashes])
    finally:
        cluster.tear_down()


def stop_load(session: Session, faults: Faults) -> None:
    session.stop_event.set()
    session.write_event("load_end")
    with faults.lock_hosts(sorted(faults.locks, key="node".__ne__), blocks=True):
        session.cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 1})
    print_log("the faults have ended")


def mine_final_blocks(session: Session) -> None:
    """Mines slowly while HTLCs can have deadlines, and then through the contest delays."""
    for index in range(session.options.final_block_count):
        session.mine_block()
        time.sleep(session.options.block_interval_s / (2 if index < 30 else 5 if index < 170 else 20))


def run_audit(session: Session) -> None:
    directories = " ".join(f"--dir {name}" for name in session.cluster.voters)
    session.run_command("audit", f"audit --json --colluders all {directories}")


def record_status(session: Session) -> None:
    """Records `status` once all fee outputs are free and all voters ready, or after 30 more blocks."""
    for _ in range(30):
        status = session.cluster.get_status()
        reserve, voters = status["fee_reserve"], status["voters"]
        is_free = reserve and reserve["free_sat"] == reserve["fee_output_sat"] and not reserve["unbudgeted_sat"]
        if is_free and all(v["state"] == "ready" and not (v["history"] or {}).get("missing_count") for v in voters):
            break
        session.mine_block()
        time.sleep(1)
    session.write_event("status", status=status)


def record_history(session: Session) -> None:
    height = session.cluster.height
    retry_until(lambda: session.cluster.try_node_call("get_info")["Ok"]["height"] == height)
    # The history follows the ledger in its own task.
    time.sleep(2)
    result = session.cluster.run_command(f"history --json --dir {session.cluster.node_name}")
    session.write_event("history", entries=json.loads(result), height=height)


def end_with_restart(
    session: Session, faults: Faults, load: NodeLoad | GatewayLoad, operator: OperatorLoad, record_path: Path
) -> None:
    """Heals the cluster and resolves everything. Then cuts all power, and starts a coordinator with an empty disk."""
    cluster = session.cluster
    stop_load(session, faults)
    session.start_thread(operator.repeat_withdrawals)
    mine_final_blocks(session)
    load.wait_until_idle()
    session.join_threads(120)
    load.verify_channels()
    record_status(session)
    if isinstance(load, NodeLoad):
        record_history(session)
    for name in list(cluster.processes):
        faults.record_unexpected_exit(name)
    run_audit(session)

    print_log("power loss of all hosts")
    start = time.monotonic()
    faults.cut_power(cluster.voters + cluster.nodes + cluster.watchtowers)
    if isinstance(load, NodeLoad):
        load.record_stored_secrets(list_acknowledged_secrets(Record.read_file(record_path)))
    shutil.rmtree(cluster.directory / "node/data", ignore_errors=True)
    for name in [*cluster.voters, *cluster.watchtowers, "node"]:
        cluster.start_participant(name)
    retry_until(lambda: cluster.get_status()["can_forward"] != "no", 60, 0.5)
    session.write_event("fault", fault="cluster_final_restart", name="node", detail=None, start=start)
    load.verify_channels()
    record_status(session)


def list_acknowledged_secrets(record: Record) -> list[bytes]:
    """Returns each secret of a peer after which the node has signed a commitment of that channel."""
    secrets, pending_secrets = [], {}
    for message in record.messages:
        if message.side == PEER and message.type == REVOKE_AND_ACK:
            pending_secrets[message.channel_id] = message.data[34:66]
        elif message.side != PEER and message.type == COMMITMENT_SIGNED and message.channel_id in pending_secrets:
            secrets.append(pending_secrets.pop(message.channel_id))
    return secrets


def end_without_node(session: Session, faults: Faults, load: NodeLoad, operator: OperatorLoad) -> None:
    """Ends the node under load, and leaves the channels to the watchtowers or to a recovery."""
    cluster, is_recovery = session.cluster, session.options.ending == "recovery"
    devices = sorted(random.sample(sorted(set(cluster.devices) - set(faults.byzantine_voters)), THRESHOLD))
    lost_names = faults.byzantine_voters or random.sample(cluster.voters, THRESHOLD - 1)
    if is_recovery:
        lost_names = [name for name in cluster.voters + cluster.watchtowers if name not in devices]
    with faults.lock_hosts(["node"], blocks=True):
        retry_until(lambda: cluster.get_status()["can_forward"] == "yes", 10, 0.5)
        load.hold_forwards()
    # Stalled links leave steps pending at different sets of voters.
    for name in random.sample(cluster.voters, 4):
        cluster.set_link(cluster.node_name, name, random.choice(["stall", "stall_replies"]))
        time.sleep(0.25)
    cluster.lost_names = cluster.nodes + lost_names
    for name in cluster.lost_names:
        cluster.stop_process(name)
    session.write_event("lost", names=cluster.lost_names)
    stop_load(session, faults)
    load.abandon_channels()
    time.sleep(5)
    if is_recovery:
        operator.start_recovery(devices)
    mine_final_blocks(session)
    if is_recovery:
        operator.finish_recovery()
    run_audit(session)

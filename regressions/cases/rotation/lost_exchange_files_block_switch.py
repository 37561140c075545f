"""A rotation must complete after a sealed voter's `.records` is lost, and while a `.vote` is being copied."""

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario


def check_completion(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    rotation = Rotation(cluster, ["device4"], has_relay=False)
    rotation.generate_keys()
    exchange_directory = rotation.get_exchange_directory("node")

    def run_step(step, name):
        return cluster.try_command(f"rotation {step} --dir {name} {rotation.format_exchange(name)}")[0]

    cluster.stop_process("node")
    require_true(run_step("drain --replace device4", "node") == 0, "no drain")
    # All but device0 sign. It then signs last, and is the only one to vote.
    for name in cluster.voters[::-1] + cluster.voters[1:] * 2 + ["device0"]:
        run_step("switch", name)
    require_true((cluster.directory / "device0/rotation/seal.bin").exists(), "device0 is not sealed")
    (records_path,) = exchange_directory.glob("device0.*.records")
    expected_records = records_path.read_bytes()
    if not is_control:
        records_path.unlink()
    run_step("switch", "device0")
    is_restored = records_path.exists() and records_path.read_bytes() == expected_records
    records_path.write_bytes(expected_records)

    # The last of five aborts of round 1 is incomplete when device0 reads it.
    for name in ["device1", "device2", "device3", "device4"]:
        run_step("abort", name)
    vote_path = exchange_directory / "device4.1.vote"
    vote = vote_path.read_bytes()
    vote_path.write_bytes(vote if is_control else vote[:20])
    name = rotation.start_step("abort", "device0")
    require_true(retry_until(lambda: "Waiting for" in cluster.read_log(name)), "device0 does not wait")
    vote_path.write_bytes(vote)
    has_voted = bool(retry_until((exchange_directory / "device0.2.vote").exists))
    return is_restored and has_voted, "the same .records, and a vote in round 2", f"{is_restored}, {has_voted}"


run_scenario(check_completion)

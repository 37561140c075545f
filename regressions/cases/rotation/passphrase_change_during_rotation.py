"""After `setup passphrase` between steps 1 and 4 of a rotation, the new passphrase must open the voter's keys."""

from rotation_harness import Rotation, run_scenario

EXPECTED_FAILURE = r"switch exited with 1 \(error: wrong passphrase"


def check_passphrase_change(cluster, is_control):
    old_path, new_path = cluster.root / "old.passphrase", cluster.root / "new.passphrase"
    old_path.write_text("the first passphrase\n")
    new_path.write_text("the second passphrase\n")
    cluster.environment["LNQUORUM_PASSPHRASE_FILE"], cluster.key_option = str(old_path), ""
    cluster.set_up()
    change_command = "setup passphrase --dir {} --new-passphrase-file new.passphrase"
    if is_control:
        for name in cluster.voters:
            cluster.check_command(change_command.format(name))
        cluster.environment["LNQUORUM_PASSPHRASE_FILE"] = str(new_path)
    rotation = Rotation(cluster, has_relay=False)
    rotation.generate_keys()
    expected = "`setup passphrase` is refused, or `rotation switch` and `rotation abort` accept the new passphrase"
    if not is_control and cluster.run_command(change_command.format("device0"))[0] == 1:
        return True, expected, "a refusal"

    cluster.environment["LNQUORUM_PASSPHRASE_FILE"] = str(new_path)
    options = f"--dir device0 {rotation.format_exchange('device0')}"
    results = {step: cluster.run_command(f"rotation {step} {options}") for step in ("switch", "abort")}
    actual = ", ".join(f"{step} exited with {status} ({error.strip()})" for step, (status, _, error) in results.items())
    return all(status == 0 for status, _, _ in results.values()), expected, actual


run_scenario(check_passphrase_change)

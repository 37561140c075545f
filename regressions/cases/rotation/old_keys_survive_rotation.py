"""After a rotation, a voter's directory must hold no copy of its old keys, also if an earlier command was killed."""

import os
import shutil
from contextlib import suppress

from case_result import print_log
from rotation_harness import Rotation, run_scenario

KEY_FILE_HEADER, MAX_ATTEMPT_COUNT = b"lnquorum keys 1\n", 60
CHANGE_COMMAND = "setup passphrase --dir device0 --new-passphrase-file passphrase"


def kill_during_write(cluster):
    """Kills CHANGE_COMMAND once it has written a new file. Returns whether that file remains."""
    directory = cluster.directory / "device0"
    old_names = set(os.listdir(directory))

    def has_new_file():
        return any(entry.name not in old_names and entry.stat().st_size for entry in os.scandir(directory))

    cluster.spawn_process("passphrase", CHANGE_COMMAND)
    with suppress(FileNotFoundError):
        while cluster.processes["passphrase"].poll() is None and not has_new_file():
            pass
    cluster.stop_process("passphrase")
    return has_new_file()


def has_old_keys(cluster, path):
    """Tells whether `setup verify` accepts the file at `path` as device0's keys of the first manifest."""
    if not path.is_file() or not path.read_bytes().startswith(KEY_FILE_HEADER):
        return False
    directory = cluster.directory / "device0-check"
    directory.mkdir(mode=0o700, exist_ok=True)
    shutil.copy(path, directory / "keys.bin")
    shutil.copy(cluster.directory / "public/manifest.bin", directory)
    shutil.copy(cluster.directory / "device0/config.toml", directory)
    return cluster.try_command("setup verify --dir device0-check")[0] == 0


def check_erasure(cluster, is_control):
    cluster.set_up()
    (cluster.directory / "passphrase").write_text("the new passphrase\n")
    cluster.environment["LNQUORUM_PASSPHRASE_FILE"] = str(cluster.directory / "passphrase")
    if not is_control and not any(kill_during_write(cluster) for _ in range(MAX_ATTEMPT_COUNT)):
        print_log(f"none of {MAX_ATTEMPT_COUNT} kills left a file; on tmpfs, the write can be too fast to interrupt")
    cluster.run_command(CHANGE_COMMAND)
    # A copy as a killed command of format 4 left it.
    if not is_control:
        shutil.copy(cluster.directory / "device0/keys.bin", cluster.directory / "device0/.tmpAb12Cd")
    cluster.start_all()
    Rotation(cluster).run_all_steps()
    cluster.stop_process("device0")
    paths = [
        str(path.relative_to(cluster.directory))
        for path in (cluster.directory / "device0").rglob("*")
        if has_old_keys(cluster, path)
    ]
    return not paths, "no file with device0's old keys after `its old keys are erased`", f"{paths}"


run_scenario(check_erasure)

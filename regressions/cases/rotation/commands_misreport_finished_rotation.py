"""After a rotation, a repeated `rotation roster` or `keygen` must succeed and change nothing, and `status` in a
directory that has not joined must name its manifest as the cause.

--control: that directory has joined, and only `rotation switch` is repeated.
"""

import shutil

from rotation_harness import Rotation, run_scenario


def check_commands(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    shutil.copytree(cluster.directory / "operator", cluster.directory / "outdated")
    rotation = Rotation(cluster, has_relay=False).run_all_steps()
    cluster.wait_until_ready()

    def read_files():
        paths = [*rotation.get_exchange_directory("shared").iterdir(), *(cluster.directory / "device0").glob("*.bin")]
        return {path: path.read_bytes() for path in paths if path.is_file()}

    files = read_files()
    steps = (
        [("switch", "device0")] if is_control else [("roster", "device0"), ("keygen", "device0"), ("roster", "node")]
    )
    statuses = [cluster.try_command(rotation.format_step(*step))[0] for step in steps]
    problems = cluster.get_status("operator" if is_control else "outdated")["problems"]
    is_reported = [problem["code"] for problem in problems] == ["outdated_manifest"]
    return (
        not any(statuses) and files == read_files() and is_reported != is_control,
        "exit status 0, unchanged files, and outdated_manifest only without `rotation join`",
        f"{statuses=}, is_unchanged={files == read_files()}, {problems=}",
    )


run_scenario(check_commands)

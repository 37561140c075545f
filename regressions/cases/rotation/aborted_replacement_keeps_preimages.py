"""`rotation abort` on a replacement must overwrite and remove data/inherited.bin, which can have preimages.

In the control the voters abort before the replacement has received that file.
"""

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers


def check_erasure(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    Peers(cluster, 1).open_channels([0])
    rotation = Rotation(cluster, ["device4"], has_relay=False)
    rotation.generate_keys()
    rotation.start_step("drain", "node")
    require_true(retry_until((rotation.get_exchange_directory("node") / "node.drain").exists, 60), "no node.drain")
    path, link_path = cluster.directory / "device4/data/inherited.bin", cluster.directory / "inherited.link"
    if not is_control:
        # Without --wait, each run ends at the first missing file, so no voter reaches its vote.
        for name in [*(name for name in cluster.voters if name != "device4"), "device4"] * 2:
            if not path.exists():
                cluster.try_command(f"rotation switch --dir {name} {rotation.format_exchange(name)}")
        require_true(path.exists() and any(path.read_bytes()), "the replacement has no inherited.bin")
        link_path.hardlink_to(path)
    rotation.wait_for_steps([rotation.start_step("abort", name) for name in cluster.voters])
    nonzero_count = 0 if is_control else sum(map(bool, link_path.read_bytes()))
    return (
        not path.exists() and nonzero_count == 0,
        "no file, and only zeros in its inode",
        f"file exists: {path.exists()}, {nonzero_count} nonzero bytes",
    )


run_scenario(check_erasure)

"""One deposit of 45,000,000 sat must fund five channels of 20,000 sat within one block.

The node funds one channel for each confirmed wallet output, and its error must say so.
With --control the deposit has five outputs.
"""

from concurrent.futures import ThreadPoolExecutor

from deployment import run_check
from sim_peers import Peers

EXPECTED_FAILURE = r"funded_count=1, .*repeat it once the earlier fundings"
CHANNEL_COUNT = 5


def check_opens(cluster, is_control):
    cluster.start_funded([9_000_000] * CHANNEL_COUNT if is_control else [45_000_000])
    Peers(cluster, 1).open_channels([(0, 1_000_000, 0)])
    command = f"channel open --dir node --peer-id {cluster.list_channels()[0]['peer_id']} --amount-sat 20000"
    with ThreadPoolExecutor(CHANNEL_COUNT) as pool:
        results = list(pool.map(cluster.run_logged, [command] * CHANNEL_COUNT))
    funded_count = sum(result.status == 0 for result in results)
    errors = {result.stderr.strip() for result in results if result.status}
    return funded_count == CHANNEL_COUNT, f"{CHANNEL_COUNT} funded channels", f"{funded_count=}, {errors=}"


run_check(check_opens)

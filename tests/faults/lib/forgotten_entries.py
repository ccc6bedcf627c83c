"""The setup of the scripts about a region that has forgotten the entries of another."""

import time

from fault_steps import IS_CONTROL, get_data_directory, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, require_equal

FINAL_KEY = "rounds:final"


def restart_without_remote_entries(cluster: Cluster) -> None:
    """Seals `FINAL_KEY` at us-1, cuts us off, and restarts eu. Only the control keeps the `remote-N` files."""
    cluster.start_regions("eu,us", "--round-trip-ms", 40)
    time.sleep(3)  # Every replica writes its first checkpoint.
    retry_update(cluster, "us-1", "FILL", FINAL_KEY, 0, "ada")
    cluster.require_replies(EU_NAMES + US_NAMES, ("FINAL", FINAL_KEY), ["ada"])
    cluster.run_action("partition", "eu", "us")
    time.sleep(0.5)
    cluster.kill_replicas(*EU_NAMES)
    paths = [path for name in EU_NAMES for path in get_data_directory(cluster, name).glob("remote-*")]
    require_equal(bool(paths), True, "existence of remote-N files in eu")
    for path in [] if IS_CONTROL else paths:
        path.unlink()
    cluster.start_replicas(*EU_NAMES)
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match-1"), "OK")

"""Replicas whose data directories are exchanged between two shards do not start, and lose nothing.

Steps: seal a round in each shard, and stop all replicas. Exchange their data directories, and start them. Undo the exchange,
and start them again. CONTROL=1 exchanges nothing.
Promise: H1, G11.
Expected: every replica exits at the first start. After the second, both rounds reject another result.

Tags: wrong
"""

from fault_steps import IS_CONTROL, get_data_directory
from harness import Cluster, Verdict, run_checks, wait_until
from resp import Error
from sharded_cluster import start_shards


def check_rounds(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2)
    keys = [shards.build_key("rounds:#", shard) for shard in (0, 1)]
    shards.write_updates(*(("FILL", key, index, "ada") for key in keys for index in (0, 1)))

    def restart_with_exchanged_directories() -> None:
        cluster.kill_replicas(*cluster.replicas)
        for names in [] if IS_CONTROL else zip(shards.list_names(0), shards.list_names(1), strict=True):
            first, second = (get_data_directory(cluster, name) for name in names)
            temporary = first.rename(cluster.directory / "exchanged")
            second.rename(first)
            temporary.rename(second)
        cluster.start_replicas(*cluster.replicas)

    restart_with_exchanged_directories()
    if not IS_CONTROL and not wait_until(lambda: all(map(cluster.has_exited, cluster.replicas)), 20):
        return Verdict(False, "a replica runs with the data directory of another shard")
    restart_with_exchanged_directories()
    cluster.require_readiness(*cluster.replicas)
    replies = [shards.execute_command("FILL", key, 0, "bob") for key in keys]
    return Verdict(replies == [Error("SEALED")] * 2, f"another result gets {replies}")


run_checks(check_rounds)

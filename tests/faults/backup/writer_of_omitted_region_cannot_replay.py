"""The replay after a restore counts an increment at the destination of a move, if the backup has its writer from an omitted region.

Steps: create a writer in us, increment `shots:ada`, which has no home region, and take a backup. Move `shots` to `shots_v2`, whose home
is eu, and increment `shots_v2:ada` with the next dot. Restore the backup on eu alone, and follow docs/backup.md#restore: repeat the
move, send that increment to the destination, and run `accept-loss`.
CONTROL=1 restores on eu and us.
Promises: O15, G6, and step 4 of docs/backup.md#restore.
Expected: the replayed increment gets `OK`, and the final value is 11.

Tags: promise
"""

from fault_steps import IS_CONTROL, create_writer, retry_update
from harness import Cluster, Verdict, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from resp import Error

SCHEMA = '[keyspaces]\nshots = { type = "counter", sealable = true }\n'
MOVED_SCHEMA = '[keyspaces]\nshots_v2 = { type = "counter", sealable = true, home_region = "eu" }\n'
MOVE = ("schema", "move", "shots", "shots_v2", "--schema", "moved.toml", "--yes")


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_file("moved.toml", MOVED_SCHEMA)
    writer = create_writer(cluster, "us-1")
    retry_update(cluster, "us-1", "INCRBY", "shots:ada", 1, "DOT", writer, 1)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    cluster.run_latchdb(*MOVE, at="eu-1")
    increment = ("INCRBY", "shots_v2:ada", 10, "DOT", writer, 2)
    retry_update(cluster, "us-1", *increment)

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu,us" if IS_CONTROL else "eu")
    cluster.run_latchdb(*MOVE, at="eu-1")
    replies = []

    def send_increment() -> bool:
        replies.append(cluster.execute_command("eu-1", *increment))
        return replies[-1] not in map(Error, ("REFUSED", "UNKNOWN", "LAGGING"))

    wait_until(send_increment, 10)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    retry_update(cluster, "eu-1", "SEAL", "shots_v2:ada")
    total = cluster.execute_command("eu-1", "FINAL", "shots_v2:ada", "WAIT", 10_000)
    return Verdict(total == 11, f"the replayed increment gets {replies[-1]}; FINAL replies {total}, expected 11")


run_checks(check_replay)

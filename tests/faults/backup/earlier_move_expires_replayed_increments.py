"""The replay after a restore counts the increments of a writer that is older than a move in the backup.

Steps: create a writer, move `shots` to `shots_v2`, and increment `shots_v2:ada`. Take a backup, and increment it again with the next
dot. Restore the backup to the same regions, and follow docs/backup.md#restore: send that increment again, and run `accept-loss`.
In the second check, the home region of `shots` is us, where the writer has an alias. In the third, it is unused before the move.
CONTROL=1 creates the writer after the move.
Promises: G6, and step 4 of docs/backup.md#restore.
Expected: the replayed increment gets `OK`, and the final value is 11.

Tags: loss
"""

from functools import partial

from fault_steps import IS_CONTROL, create_writer, retry_update
from harness import Cluster, Verdict, run_checks
from known_defaults_support import start_restored_cluster

COUNTER = '{ type = "counter", sealable = true, home_region = "eu" }'


def check_replay(cluster: Cluster, regions: str = "eu", source_home: str = "eu", is_used: bool = True) -> Verdict:
    cluster.start_regions(regions, schema=f"[keyspaces]\nshots = {COUNTER.replace('eu', source_home)}\n")
    moved_path = cluster.write_file("moved.toml", f"[keyspaces]\nshots_v2 = {COUNTER}\n")
    writer_id = create_writer(cluster, "eu-1")
    if is_used:
        retry_update(cluster, "eu-1", "INCRBY", "shots:bob", 1, "DOT", writer_id, 3)
    cluster.run_latchdb("schema", "move", "shots", "shots_v2", "--schema", moved_path, "--yes", at="eu-1")
    if IS_CONTROL:
        writer_id = create_writer(cluster, "eu-1")
    retry_update(cluster, "eu-1", "INCRBY", "shots_v2:ada", 1, "DOT", writer_id, 1)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    increment = ("INCRBY", "shots_v2:ada", 10, "DOT", writer_id, 2)
    retry_update(cluster, "eu-1", *increment)

    start_restored_cluster(cluster, "daily.backup", "--regions", regions)
    reply = cluster.execute_command("eu-1", *increment)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    retry_update(cluster, "eu-1", "SEAL", "shots_v2:ada")
    total = cluster.execute_command("eu-1", "FINAL", "shots_v2:ada", "WAIT", 10_000)
    return Verdict(total == 11, f"the replayed increment gets {reply}; FINAL replies {total}, expected 11")


run_checks(check_replay, partial(check_replay, regions="eu,us", source_home="us"), partial(check_replay, is_used=False))

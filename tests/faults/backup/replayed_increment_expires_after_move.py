"""The replay after a restore counts an increment that followed a move, if the backup has its writer.

Steps: create a writer, increment `shots:ada`, and take a backup. Move `shots` to `shots_v2`, and increment `shots_v2:ada` with the next
dot. Restore the backup, and follow docs/backup.md#restore: repeat the move, send that increment to the destination, and run `accept-loss`.
CONTROL=1 sends the increment to the source before the move, as the earlier procedure did.
Promises: O15, G6, and step 4 of docs/backup.md#restore.
Expected: the replayed increment gets `OK`, and the final value is 11.

Tags: promise
"""

from fault_steps import IS_CONTROL, create_writer, retry_update
from harness import Cluster, Verdict, run_checks
from known_defaults_support import start_restored_cluster

COUNTER = '{ type = "counter", sealable = true, home_region = "eu" }'
MOVE = ("schema", "move", "shots", "shots_v2", "--schema", "moved.toml", "--yes")


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=f"[keyspaces]\nshots = {COUNTER}\n")
    cluster.write_file("moved.toml", f"[keyspaces]\nshots_v2 = {COUNTER}\n")
    writer = create_writer(cluster, "eu-1")
    retry_update(cluster, "eu-1", "INCRBY", "shots:ada", 1, "DOT", writer, 1)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    cluster.run_latchdb(*MOVE, at="eu-1")
    retry_update(cluster, "eu-1", "INCRBY", "shots_v2:ada", 10, "DOT", writer, 2)

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    if IS_CONTROL:
        reply = cluster.execute_command("eu-1", "INCRBY", "shots:ada", 10, "DOT", writer, 2)
    cluster.run_latchdb(*MOVE, at="eu-1")
    if not IS_CONTROL:
        reply = cluster.execute_command("eu-1", "INCRBY", "shots_v2:ada", 10, "DOT", writer, 2)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    retry_update(cluster, "eu-1", "SEAL", "shots_v2:ada")
    total = cluster.execute_command("eu-1", "FINAL", "shots_v2:ada", "WAIT", 10_000)
    return Verdict(total == 11, f"the replayed increment gets {reply}; FINAL replies {total}, expected 11")


run_checks(check_replay)

"""The steps after a restore keep the updates that followed a move to a keyspace with a higher cap or `max_amount`.

Steps: after a backup, move `wins` to `wins_v2`, which raises that setting, and send updates that need the new value. Restore the backup,
and follow docs/backup.md#restore: repeat the move, send the updates to the destination, and run `accept-loss`.
CONTROL=1 sends only updates that fit the source.
Promises: O11, O15, and docs/backup.md#restore.
Expected: every step succeeds, and `wins_v2:ada` has its total from the lost cluster.

Tags: promise
"""

from functools import partial

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from known_defaults_support import start_restored_cluster

MOVE = ("schema", "move", "wins", "wins_v2", "--schema", "moved.toml", "--yes", "--timeout-seconds", 15)


def check_replay(cluster: Cluster, source_settings: str, destination_settings: str, amounts: list[int]) -> Verdict:
    amounts = [1, 1] if IS_CONTROL else amounts
    cluster.start_regions("eu", schema=f"[keyspaces]\nwins = {{ {source_settings} }}\n")
    cluster.write_file("moved.toml", f"[keyspaces]\nwins_v2 = {{ {destination_settings} }}\n")
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    cluster.run_latchdb(*MOVE, at="eu-1")
    cluster.write_updates("eu-1", *[("TALLY", "wins_v2:ada", index, amount) for index, amount in enumerate(amounts)])
    query = ("ATLEAST", "wins_v2:ada", sum(amounts), "WAIT", 2000)
    cluster.require_replies(["eu-1"], query, 1)

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    has_moved, output = cluster.try_latchdb(*MOVE, at="eu-1")
    replay = [("TALLY", "wins_v2:ada", index, amount) for index, amount in enumerate(amounts)]
    replies = list(map(str, cluster.open_session("eu-1").execute_pipeline(replay)))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    answer = cluster.execute_command("eu-1", *query)
    summary = f"the replay gets {replies}; the move succeeded: {has_moved} ({output}); {query[:3]} replies {answer}"
    return Verdict(set(replies) == {"OK"} and has_moved and answer == 1, summary)


run_checks(
    partial(
        check_replay, source_settings='type = "tally(3)"', destination_settings='type = "tally(10)"', amounts=[1] * 5
    ),
    partial(
        check_replay,
        source_settings='type = "tally", max_amount = 1',
        destination_settings='type = "tally", max_amount = 10',
        amounts=[1, 5],
    ),
)

"""After a restore, a group without backfill on a rule's target gets exactly the prizes that followed its addition.

Steps: restore a backup that lacks the payer. Replay the result that preceded the payer, accept the loss, add the payer, and take a backup.
Restore that one, and replay the later results, of which one is disputed.
Promise: docs/backup.md#restore.
Expected: the feed has only the prize of the later, undisputed result.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from rule_season import build_win_schema

PAYER_SCHEMA = build_win_schema(target_settings='triggers.prize = { at_least = 1, groups = ["payer"] }')


def restore_and_replay(cluster: Cluster, name: str, results: list[tuple[int, str]]) -> None:
    """Backs up the running cluster at `name`, and replaces it by a restored one."""
    names, file_name = list(cluster.replicas), f"{len(results)}.backup"
    cluster.run_latchdb("backup", file_name, at=name)
    if (cluster.directory / "restored").exists():
        cluster.kill_replicas(*names)
        (cluster.directory / "restored").rename(cluster.directory / "first-restored")
    cluster.restore_backup(file_name, *names)
    cluster.start_replicas(*names)
    cluster.require_readiness(*names)
    for match, winner in results:
        cluster.write_updates(name, ("FILL", f"results:{match}", 0, winner))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=name)


def check_prizes(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=build_win_schema())
    restore_and_replay(cluster, "eu-1", [(1, "ada")])
    command = ("schema", "apply", cluster.write_file("payer.toml", PAYER_SCHEMA), "--no-backfill")
    require_equal(wait_until(lambda: cluster.try_latchdb(*command, at="eu-1")[0], 60), True, "the payer's addition")
    restore_and_replay(cluster, "eu-1", [(1, "ada"), (2, "bob"), (3, "cy"), (3, "eve")])
    cluster.require_replies(["eu-1"], ("ATLEAST", "wins:bob", 1), 1)
    events = cluster.execute_command("eu-1", "FEED", "prize", "payer", "WAIT", 10_000)[1]
    return Verdict(len(events) == 1 and "wins:bob" in events[0], f"the feed has {events}")


run_checks(check_prizes)

"""Checks the 100 acknowledged wins of `wins:ada` after the loss of disks."""

import time
from collections.abc import Sequence

from fault_steps import IS_CONTROL, list_alarms, query_replicas
from harness import Cluster, Verdict
from resp import Error

WINS_QUERY = ("ATLEAST", "wins:ada", 100)


def seal_wins(cluster: Cluster, name: str, timeout_seconds: int = 10) -> None:
    """The seal continues in the background after `timeout_seconds`."""
    cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", timeout_seconds, at=name)


def check_wins(cluster: Cluster, names: Sequence[str], has_two_losses: bool = not IS_CONTROL) -> Verdict:
    """The wins must be intact. With `has_two_losses`, they may be pending instead if `logs_lost` is raised."""
    replies, alarms = list(query_replicas(cluster, names, *WINS_QUERY).values()), list_alarms(cluster, names)
    is_intact, is_reported = set(replies) == {1}, any("lost their logs" in alarm for alarm in alarms)
    is_pending = is_reported and Error("NEVER") not in replies
    return Verdict(
        (is_intact or is_pending) if has_two_losses else (is_intact and not is_reported),
        f"after a yes, ATLEAST wins:ada 100 replies {replies} with alarms {alarms}, expected 1, or nil and logs_lost",
    )


def check_wins_after_seal(cluster: Cluster, names: Sequence[str], has_two_losses: bool = not IS_CONTROL) -> Verdict:
    seal_wins(cluster, names[0])
    time.sleep(1)
    return check_wins(cluster, names, has_two_losses)

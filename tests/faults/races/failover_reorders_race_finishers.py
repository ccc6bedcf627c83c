"""The positions of a race follow the order of a pipeline, even if the member to which it is forwarded pauses.

Steps: `wins` has a race and the home region us. For each member of us, pause it for 3.5 s, and meanwhile send ten
finishing updates on one connection to eu-1, each with its own `AFTER` token, without waiting for replies.
With CONTROL=1, no member is paused.
Promises: Q18, Q21. Expected: the positions of the acknowledged updates follow the order of their commands.

Tags: wrong
"""

import signal
import time

from fault_steps import IS_CONTROL, read_events, restart_after_kill
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

UPDATE_COUNT = 10
SCHEMA = """
[keyspaces.logins]
type = "tally"
[keyspaces.wins]
type = "tally"
home_region = "us"
triggers.race = { at_least = 1, first = 100, groups = ["payer"] }
"""


def finish_during_pause(cluster: Cluster, name: str) -> list[str]:
    """Returns the keys whose updates were acknowledged, in the order of their commands."""
    connection, keys = cluster.open_session("eu-1"), [f"wins:{name}-{index}" for index in range(UPDATE_COUNT)]
    tokens = [connection.execute_command("TALLY", "logins:all", key, "AFTER", "new")[1] for key in keys]
    if not IS_CONTROL:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    for key, token in zip(keys, tokens, strict=True):
        connection.send_commands([("TALLY", key, "match", "AFTER", token)])
        time.sleep(0.35)
    cluster.processes[name].send_signal(signal.SIGCONT)
    return [key for key in keys if not isinstance(connection.read_reply(), Error)]


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--no-proxy", schema=SCHEMA)
    restart_after_kill(cluster, *US_NAMES)
    keys = []
    for name in US_NAMES:
        cluster.require_readiness(*cluster.replicas)
        time.sleep(2)
        keys += finish_during_pause(cluster, name)
    require_equal(len(keys) > 1, True, "two acknowledged updates")
    winners = []

    def refresh_winners() -> bool:
        events = read_events(cluster, "eu-1", "race", "payer")
        events = sorted(events, key=lambda event: event[2]) if isinstance(events, list) else []
        winners[:] = [key for key, _, _ in events if key in keys]
        return len(winners) == len(keys)

    require_equal(wait_until(refresh_winners, 30), True, "an event for each acknowledged update")
    pairs = [(winner, key) for winner, key in zip(winners, keys, strict=True) if winner != key]
    return Verdict(
        not pairs, f"{len(pairs)} of {len(keys)} positions differ from the order of the commands: {pairs[:2]}"
    )


run_checks(check_race_order)

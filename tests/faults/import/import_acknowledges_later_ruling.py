"""`import --acknowledge-events` keeps the `decided` event of a ruling that is made after the import.

Steps: an application fills slot 0 of an open round of two slots. Import a file with another value for slot 0 and a value
for slot 1, with `--acknowledge-events`. The round ends in conflict. An official then rules on it.
Promise: F2 and F7 (`decided` fires when `OUTCOME` has values, and is delivered at least once). O20 covers only the events
that the rows fire by themselves, and the ruling's value is in no row.
Expected: the feed of the `decided` trigger delivers the round. The import may fail instead.
CONTROL=1: the file has only slot 0, and the application fills slot 1.

Tags: loss
"""

import os

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
[keyspaces.rounds]
type = "slots(2)"
triggers.round_decided = { outcome = "decided", groups = ["brackets"] }
triggers.round_conflict = { outcome = "conflict", groups = ["officials"] }
"""
KEY = "rounds:1"


def list_event_keys(cluster: Cluster, name: str, trigger: str, group: str) -> list[str]:
    reply = cluster.execute_command(name, "FEED", trigger, group)
    return [event[0] for event in reply[1]] if isinstance(reply, list) else []


def check_ruling_event(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    cluster.require_replies(["eu-1"], ("FILL", KEY, 0, "ada"), "OK")
    rows = f"{KEY},0,bob\n" if IS_CONTROL else f"{KEY},0,bob\n{KEY},1,cyd\n"
    path = cluster.write_file("rounds.csv", f"key,index,value\n{rows}")
    has_succeeded, output = cluster.try_latchdb("import", path, "--acknowledge-events", at="eu-1")
    if not has_succeeded and cluster.execute_command("eu-1", "DISPUTED", KEY) in ([], None):
        return Verdict(True, f"the import is refused: {output[-200:]}")
    cluster.require_replies(["eu-1"], ("FILL", KEY, 1, "cyd"), "OK")
    cluster.require_replies(EU_NAMES, ("FINAL", KEY), Error("CONFLICT"))
    has_conflict_event = wait_until(lambda: list_event_keys(cluster, "eu-1", "round_conflict", "officials"), 20)
    require_equal(has_conflict_event, True, "the event of the conflict")
    cluster.require_replies(["eu-1"], ("RULE", KEY, 0, "ada"), "OK")
    cluster.require_replies(EU_NAMES, ("OUTCOME", KEY), ["ada", "cyd"])
    holds = wait_until(
        lambda: any(list_event_keys(cluster, name, "round_decided", "brackets") == [KEY] for name in EU_NAMES), 25
    )
    return Verdict(holds, f"the event round_decided of {KEY} is delivered within 25 s of the ruling: {holds}")


run_checks(check_ruling_event)

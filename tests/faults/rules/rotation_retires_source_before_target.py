"""`schema rotate` retires the source of a rule before its target, and keeps a target that its file omits.

Steps: rotate a file whose results feed the quests of their period and a lasting tally. Report a result in an old period,
and rotate again after its grace period.
Promise: docs/data-modelling.md#keyspaces-that-recur.
Expected: one command retires both keyspaces of the old period, and the lasting tally has the win and stays open.

Tags: promise, no_control
"""

import datetime

from harness import Cluster, Verdict, run_checks
from resp import Error

PERIOD_SCHEMA = """
[keyspaces."quests_{period}"]
type = "tally(3)"
derived = true

[keyspaces."results_{period}"]
type = "slots(1)"

[keyspaces."results_{period}".triggers."count_{period}"]
outcome = "decided"
updates = [
  { key = "quests_{period}:{value}", event_id = "{name}" },
  { key = "career:{value}", event_id = "{event_id}" },
]
"""


def check_rotation(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.career = { type = "tally", derived = true }')
    old_time = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(days=3)
    options = ("--period", "day", "--grace-hours", 48, "--witness-address", cluster.get_address("eu-2"), "--allow-gap")
    command = ("schema", "rotate", cluster.write_file("period.toml", PERIOD_SCHEMA), *options)
    cluster.run_latchdb(*command, "--time", f"{old_time:%Y-%m-%dT%H:%M:%SZ}", at="eu-1")
    cluster.write_updates("eu-1", ("FILL", f"results_{old_time.date()}:1", 0, "ada"))
    cluster.require_replies(["eu-1"], ("ATLEAST", f"quests_{old_time.date()}:ada", 1), 1)
    has_succeeded, output = cluster.try_latchdb(*command, at="eu-1")
    queries = [("ATLEAST", f"quests_{old_time.date()}:ada", 1), ("ATLEAST", "career:ada", 1), ("FINAL", "career:ada")]
    replies = [cluster.execute_command("eu-1", *query) for query in queries]
    return Verdict(has_succeeded and replies == [Error("RETIRED"), 1, None], f"{replies} after {output[-200:]}")


run_checks(check_rotation)

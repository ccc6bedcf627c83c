"""The runbook's steps for a lost region keep a replayed result, also before `activate-version 5`.

Steps: upgrade a cluster of release 0.2.0 (`LATCHDB_0_2_0`) without the activation. Cut region us off, and acknowledge a
different result for one round in each region. Lose us. Follow docs/runbook.md#lost-region: `declare-destroyed`, replay,
`accept-loss`. CONTROL=1 activates wire version 5 before the loss.
Promise: docs/runbook.md#replay-and-accept-a-loss, and the output of `declare-destroyed` ("final answers ... now wait").
Expected: the replay is acknowledged and the round ends in a conflict, or `declare-destroyed` does not say that it can be.

Tags: loss
"""

import os
import time

import harness
from harness import BINARY, EU_NAMES, US_NAMES, Cluster, Verdict, run_checks
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
NAMES = (*EU_NAMES, *US_NAMES)


def check_replay(cluster: Cluster) -> Verdict:
    harness.BINARY = os.environ["LATCHDB_0_2_0"]
    cluster.start_regions("eu,us", schema='keyspaces.rounds.type = "slots(1)"')
    harness.BINARY = BINARY
    cluster.kill_replicas(*NAMES)
    cluster.start_replicas(*NAMES)
    cluster.require_readiness(*NAMES)
    if IS_CONTROL:
        cluster.run_latchdb("replica", "activate-version", 5, at="eu-1")
    cluster.write_updates("us-1", ("FILL", "rounds:0", 0, "first"))
    cluster.require_replies(NAMES, ("FINAL", "rounds:0"), ["first"])
    cluster.run_action("partition", "eu", "us")
    cluster.write_updates("us-1", ("FILL", "rounds:1", 0, "bob"))
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.kill_replicas(*US_NAMES)
    output = cluster.run_latchdb("replica", "declare-destroyed", *US_NAMES, "--yes", at="eu-1")
    time.sleep(3)
    reply = cluster.execute_command("eu-1", "FILL", "rounds:1", 0, "bob")
    cluster.accept_loss("eu-1")
    outcome = cluster.execute_command("eu-1", "FINAL", "rounds:1", "WAIT", 20_000)
    holds = (reply, outcome) == ("OK", Error("CONFLICT")) or "now wait" not in output
    return Verdict(holds, f"the replay gets {reply!r}, and the round is {outcome!r}, after {output.splitlines()[-1]!r}")


run_checks(check_replay)

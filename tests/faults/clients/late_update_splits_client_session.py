"""One late update in a region cut does not stop the threshold queries of a library client whose region is healthy.

Steps: connect a Python client with default options to the three replicas of eu, and then those of us. Cut the regions
apart. Record a win and seal a leaderboard. Submit one late score to it, which ends as unknown. Record another win, and
ask for thresholds.
CONTROL=1 leaves the late score out.
Promise: G14 and README.md#guarantees ("Updates and threshold answers continue in a partition").
Expected: the thresholds are answered during the cut.

Tags: hang
"""

import contextlib
import os

from harness import Cluster, Verdict, import_client, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
QUERY_COUNT = 4


def check_threshold_answers(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us")
    for name in cluster.replicas:
        cluster.require_replies([name], ("MAX", f"best:{name}", 1), "OK")
    answers = []
    with latchdb.Client(cluster.list_addresses()) as client:
        cluster.run_action("partition", "eu", "us")
        client.tally_event("wins:ada", "match-1")
        client.seal_key("board:1")
        require_equal(client.check_at_least("wins:ada", 1), latchdb.YES, "the threshold before the late score")
        if not IS_CONTROL:
            with contextlib.suppress(latchdb.UnknownOutcomeError):
                client.raise_max("board:1", 900, at="bob")
        client.tally_event("wins:ada", "match-2")
        for _ in range(QUERY_COUNT):
            try:
                answers.append(type(client.check_at_least("wins:ada", 1)).__name__)
            except latchdb.CommandError as error:
                answers.append(error.code)
    expected = ["Yes"] * QUERY_COUNT
    return Verdict(answers == expected, f"ATLEAST wins:ada 1 gives {answers} during the cut, expected {expected}")


run_checks(check_threshold_answers)

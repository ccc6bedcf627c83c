"""A link between regions that cannot carry one copy of the updates refuses statistics, and keeps rounds sealing.

Steps: limit the link between eu and us to 1 MB/s. Send eu 2 MB/s of statistics, and one result with every 20. After 13 s, widen it.
Promises: G2.
Expected: only statistics are refused, as `narrow_link`. A result from after 10 s is final in us within 3 s, under the same load.
Within 30 s of the widening, three seconds pass without a refusal.

Tags: promise, no_control
"""

import itertools
import os
import time
from collections import Counter

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks
from known_core_load import SCHEMA, describe_reply
from link_status import require_transport
from resp import Connection

PIPELINE_LENGTH, PIPELINE_INTERVAL_SECONDS = 100, 0.05
round_indexes = itertools.count()


def send_load(session: Connection, seconds: float) -> tuple[Counter[str], Counter[str]]:
    """Returns the replies to the statistics and to the results."""
    statistic_counts, result_counts = Counter[str](), Counter[str]()
    deadline = time.monotonic() + seconds
    while (started_at := time.monotonic()) < deadline:
        statistics = [("MAX", "statistics:all", 1, "AT", os.urandom(500).hex()) for _ in range(PIPELINE_LENGTH)]
        results = [("FILL", f"rounds:{next(round_indexes)}", 0, "ada") for _ in range(PIPELINE_LENGTH // 20)]
        replies = session.execute_pipeline([*statistics, *results])
        statistic_counts.update(map(describe_reply, replies[:PIPELINE_LENGTH]))
        result_counts.update(map(describe_reply, replies[PIPELINE_LENGTH:]))
        time.sleep(max(0, started_at + PIPELINE_INTERVAL_SECONDS - time.monotonic()))
    return statistic_counts, result_counts


def check_backpressure(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 80, schema=SCHEMA)
    require_transport(cluster, (*EU_NAMES, *US_NAMES), "quic")
    session = cluster.open_session("eu-1")
    send_load(session, 2)
    cluster.run_action("network", "--round-trip-ms", 80, "--narrow-link", "eu:us=8000")
    statistic_counts, result_counts = send_load(session, 10)
    cluster.write_updates("eu-1", ("FILL", "rounds:probe", 0, "ada"))
    send_load(session, 3)
    reply = cluster.execute_command("us-1", "FINAL", "rounds:probe")
    cluster.run_action("network", "--round-trip-ms", 80)
    has_recovered = any(set(send_load(session, 3)[0]) == {"OK"} for _ in range(10))
    summary = (
        f"statistics got {dict(statistic_counts)} and results {dict(result_counts)}; FINAL in us is {reply!r} after 3 s; "
        f"the refusals have ended: {has_recovered}"
    )
    has_expected_replies = set(statistic_counts) == {"OK", "OVERLOADED narrow_link"} and set(result_counts) == {"OK"}
    return Verdict(has_expected_replies and reply == ["ada"] and has_recovered, summary)


run_checks(check_backpressure)

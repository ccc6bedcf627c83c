"""`closes_at` and `seal_after` are on time with a region dark, another replica dead, and one clock a day ahead.

Steps: in three regions with spanning members, restart the one in us with a wall clock a day ahead. Add a deadline, cut off eu, and kill
ap-1. Fill a round with an appeal window of 3 s, and dispute another late in its window. Send wins until they are refused.
With CONTROL=1, every replica works and has the right time.
Promises: Q48, Q49.
Expected: nothing is final early, everything is final within 2 s, and the total is the number of acknowledged wins.

Tags: wrong, timed
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from clock_faults import enable_clock_faults, restart_with_wall_clock_offset
from deadline_support import format_time, measure_final_time
from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import cut_off_regions, list_names, start_spanning_cluster
from resp import Error

WINDOW_SECONDS, LIMIT_SECONDS = 3, 2
SCHEMA = f"""
[keyspaces.results]
type = "slots(1)"
survives = "region"
seal_after = "{WINDOW_SECONDS}s"

[keyspaces.wins]
type = "tally"
survives = "region"
sealable = true
"""


def send_wins(cluster: Cluster, name: str) -> tuple[int, float]:
    """Repeats each win until it has an outcome. Returns the number of acknowledged ones, and when the last was sent."""
    session, last_sent_at = cluster.open_session(name), 0.0
    for index in itertools.count():
        reply = None
        while reply != "OK":
            sent_at, reply = time.time(), session.execute_command("TALLY", "wins:ada", f"{name}-{index}")
            if isinstance(reply, Error) and reply.code == "SEALED":
                return index, last_sent_at
            time.sleep(0.01)
        last_sent_at = sent_at
    raise AssertionError


def check_season(cluster: Cluster) -> Verdict:
    enable_clock_faults(cluster)
    start_spanning_cluster(cluster, schema=SCHEMA, round_trip_ms=80)
    if not IS_CONTROL:
        restart_with_wall_clock_offset(cluster, list_names(cluster, "us")[-1], 86_400)
    deadline = round(time.time()) + 20
    schema_path = cluster.write_file("deadline.toml", f"{SCHEMA}closes_at = {format_time(deadline)}\n")
    cluster.run_latchdb("schema", "apply", schema_path, at="us-1")
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu")
        cluster.kill_replicas("ap-1")
    retry_update(cluster, "us-1", "TALLY", "wins:bob", "warm-up")
    time.sleep(3)

    with ThreadPoolExecutor(8) as pool:
        senders = [pool.submit(send_wins, cluster, name) for name in ("us-2", "ap-2")]
        readers = [pool.submit(measure_final_time, cluster, name, "wins:ada") for name in ("us-1", "ap-3")]
        filled_at = time.time()
        cluster.write_updates("us-1", ("FILL", "results:1", 0, "ada"), ("FILL", "results:2", 0, "ada"))
        round_reader = pool.submit(measure_final_time, cluster, "ap-3", "results:1")
        time.sleep(filled_at + WINDOW_SECONDS - 0.5 - time.time())
        appeal_reply = cluster.execute_command("ap-2", "FILL", "results:2", 0, "bob")
    require_equal(filled_at < deadline, True, "the setup ends before the deadline")

    win_count = sum(sender.result()[0] for sender in senders)
    last_win_delay = max(sender.result()[1] for sender in senders) - deadline
    totals, delays = zip(*((reader.result()[0], reader.result()[1] - deadline) for reader in readers), strict=True)
    round_delay = round_reader.result()[1] - filled_at - WINDOW_SECONDS
    holds = (
        set(totals) == {win_count}
        and all(0 <= delay <= LIMIT_SECONDS for delay in (*delays, round_delay))
        and last_win_delay > -0.5
        and appeal_reply == "OK"
    )
    summary = (
        f"{win_count} wins acknowledged, the last at {last_win_delay:+.2f} s; totals {totals} are final at {max(delays):+.2f} s; "
        f"the round at {round_delay:+.2f} s; the appeal gets {appeal_reply!r}"
    )
    return Verdict(holds, summary)


run_checks(check_season)

"""Clients that request large pages and read nothing delay another client's small query by over 100 ms.

Steps: seal a leaderboard of 100,000 members. 200 connections each request it as one page eight times, and read
nothing. Meanwhile
another client sends `ATLEAST`.
Promise: R9 (large requests stall no replica).
Expected: each `ATLEAST` takes under 100 ms.
CONTROL=1: the pages have 10 members.

Tags: crash, timed
"""

import os
import time

from harness import Cluster, Verdict, require_equal, run_checks

MEMBER_COUNT = 100_000
PAGE_COUNT = 10 if os.environ.get("CONTROL") == "1" else MEMBER_COUNT
READER_COUNT = 200
MAX_REPLY_SECONDS = 0.1


def check_reply_time(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    for start in range(0, MEMBER_COUNT, 10_000):
        indexes = range(start, start + 10_000)
        cluster.write_updates("eu-1", *[("MAX", "board:1", index, "AT", f"player-{index}") for index in indexes])
    cluster.write_updates("eu-1", ("SEAL", "board:1"))
    client = cluster.open_session("eu-1")
    page = client.execute_command("FINAL", "board:1", "CURSOR", 0, "COUNT", PAGE_COUNT, "WAIT", 30_000)
    require_equal(isinstance(page, list), True, "a page of the sealed leaderboard")
    readers = [cluster.open_session("eu-1") for _ in range(READER_COUNT)]
    for reader in readers:
        reader.send_commands([("FINAL", "board:1", "CURSOR", 0, "COUNT", PAGE_COUNT)] * 8)
    longest_seconds, deadline = 0.0, time.monotonic() + 5
    while (started_at := time.monotonic()) < deadline:
        client.execute_command("ATLEAST", "wins:ada", 1)
        longest_seconds = max(longest_seconds, time.monotonic() - started_at)
        time.sleep(0.002)
    summary = f"ATLEAST took up to {longest_seconds * 1000:.0f} ms, expected under {MAX_REPLY_SECONDS * 1000:.0f}"
    return Verdict(longest_seconds < MAX_REPLY_SECONDS, summary)


run_checks(check_reply_time)

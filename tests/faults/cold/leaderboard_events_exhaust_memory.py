"""The event IDs of a `map(tally)` move to disk, and its standings and ranks stay exact.

Steps: under a memory limit of 24 MiB, the 2,000 players of one leaderboard get 4 million wins, whose IDs take over 32 MB. Deliver the first
wins again. Read the standings, restart one replica and wipe another, seal the leaderboard, and deliver an old and a new win.
With CONTROL=1, the limit is 1 GiB.
Promises: R3 and Q10.
Expected: every win is accepted and counts once, each replica has the right standings and ranks, and the digests are equal.

Tags: wrong, slow
"""

import time

from convergence import build_options, measure_convergence
from fault_steps import IS_CONTROL, restart_after_kill
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from scale_support import encode_member_tally, load_updates

PLAYER_COUNT, MATCH_COUNT, MEMORY_LIMIT_BYTES = 2000, 2000, (1024 if IS_CONTROL else 24) << 20
SCHEMA = 'keyspaces.ladder = { type = "map(tally)", sealable = true, progress_cap = 1000000, progress_top = 3 }'


def load_matches(cluster: Cluster, matches: range) -> None:
    prefixes = [encode_member_tally(b"ladder:1", b"p%d" % player, b"0" * 6)[:-7] for player in range(PLAYER_COUNT)]
    wins = (prefix + suffix for suffix in (b"%06d\x01" % match for match in matches) for prefix in prefixes)
    load_updates(cluster.get_address("eu-1"), wins, timeout_seconds=75)


def check_leaderboard(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": MEMORY_LIMIT_BYTES}), schema=SCHEMA)
    try:
        load_matches(cluster, range(MATCH_COUNT))
        load_matches(cluster, range(10))
    except RuntimeError as error:
        return Verdict(False, str(error))
    session, top_query = cluster.open_session("eu-1"), ("PROGRESS", "ladder:1", "TOP", 2)
    require_equal(session.execute_command("TALLY", "ladder:1", "final", "AT", "p7"), "OK", "the last win")
    require_equal(session.execute_command(*top_query), [MATCH_COUNT + 1, MATCH_COUNT], "the standings of its session")
    restart_after_kill(cluster, "eu-2")
    cluster.require_readiness("eu-2")
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    require_equal(measure_convergence(cluster, EU_NAMES, time.monotonic(), 120) < 120, True, "equal digests")
    cluster.write_updates("eu-1", ("SEAL", "ladder:1"))
    verdict = cluster.check_replies(EU_NAMES, ("RANK", "ladder:1", "p7"), [1, MATCH_COUNT + 1])
    require_equal(session.execute_command("TALLY", "ladder:1", "000005", "AT", "p9"), "OK", "an old win after the seal")
    late_reply = repr(session.execute_command("TALLY", "ladder:1", "late", "AT", "p9"))
    require_equal("SEALED" in late_reply, True, f"SEALED in {late_reply}")
    memory_bytes = max(cluster.get_status(name)["memory_bytes"] for name in EU_NAMES)
    require_equal(memory_bytes < MEMORY_LIMIT_BYTES, True, f"{memory_bytes} bytes within the limit")
    return verdict


run_checks(check_leaderboard)

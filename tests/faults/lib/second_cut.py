"""Interrupts a state delta of over `inbox_bytes` with a second partition."""

import resource

from convergence import build_options, fill_rounds, query_own_update
from harness import Cluster, Verdict, require_equal, wait_until

SETTINGS = {"replication.inbox_bytes": 4 << 20}


def check_session(cluster: Cluster, counter: str, max_file_bytes: int | None = None) -> Verdict:
    """Cuts eu off again once eu-1 has keys of the delta, and its `counter` is positive."""
    cluster.start_regions("eu,us", "--round-trip-ms", 300, *build_options(SETTINGS))
    cluster.run_action("partition", "eu", "us")
    fill_rounds(cluster, "us-1", 100 << 20, 60_000)
    if max_file_bytes:
        resource.prlimit(cluster.replicas["eu-1"]["pid"], resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes))
    cluster.run_action("heal")
    has_installed = wait_until(
        lambda: cluster.get_counter("eu-1", counter) and cluster.get_status("eu-1")["key_count"] > 200,
        60,
    )
    require_equal(has_installed, True, "installation of keys at eu-1")
    cluster.run_action("partition", "eu", "us")
    is_answered = wait_until(lambda: query_own_update(cluster, "eu-1") == 1, 8)
    reply = query_own_update(cluster, "eu-1")
    return Verdict(is_answered, f"during the second cut, a new session got {reply!r} for its own update; expected 1")

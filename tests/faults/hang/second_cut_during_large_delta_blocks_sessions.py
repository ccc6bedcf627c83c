"""If a link fails again during a state delta of over `inbox_bytes`, the sessions of the region can still query.

Steps: with `inbox_bytes` of 4 MiB, cut eu from us, and write 100 MiB in us. Heal. Once eu-1 has installed a part of
the delta, cut eu off again. At eu-1, start a new session, write a key, and query that key.
Promise: G14. While a region is cut off, updates and thresholds continue.
Expected: within 8 s, eu-1 answers the threshold of a new session.
With CONTROL=1, the second cut begins after the whole delta is installed.
"""

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from heal_support import IS_CONTROL, build_options, fill_rounds, query_own_update

SETTINGS = {"replication.inbox_bytes": 4 << 20}


def check_session(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 300, *build_options(SETTINGS))
    cluster.run_action("partition", "eu", "us")
    fill_rounds(cluster, "us-1", 100 << 20, 60_000)
    cluster.run_action("heal")
    has_installed = wait_until(
        lambda: (
            cluster.get_counter("eu-1", "state_deltas" if IS_CONTROL else "state_delta_bytes")
            and cluster.get_status("eu-1")["key_count"] > 200
        ),
        60,
    )
    require_equal(has_installed, True, "installation of keys at eu-1")
    cluster.run_action("partition", "eu", "us")
    is_answered = wait_until(lambda: query_own_update(cluster, "eu-1") == 1, 8)
    reply = query_own_update(cluster, "eu-1")
    return Verdict(is_answered, f"during the second cut, a new session got {reply!r} for its own update; expected 1")


run_checks(check_session)

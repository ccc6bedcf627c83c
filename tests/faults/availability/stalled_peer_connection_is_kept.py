"""Behind a TCP proxy, replicas replace the peer connections that a partition has left stalled.

Steps: three replicas each bind `listen.peer` behind a TCP proxy, as docs/configuration.md#topology-file allows. For
3 s, the proxy of eu-3 cannot reach its replica. The connections that it had forwarded before stay stalled, as when a
firewall has lost their state or their retransmission interval has grown; it stops reading them. Every connection
that is opened after the heal works. eu-1 acknowledges a win during the partition, and updates then stop.
Then only the repair connections stall, so probes work, and eu-3 restarts after a win that it missed.
Promises: G2 (identical within 10 s of the heal, whatever the partition's length) and G13 (lost or one-way messages).
Expected: eu-3 answers yes to the threshold within 10 s of the heal.
With CONTROL=1, the proxy closes the stalled connections at the heal.

Tags: hang
"""

import os
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from peer_proxies import Proxy, start_behind_proxies

IS_CONTROL = os.environ.get("CONTROL") == "1"
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", "40"))


def check_convergence(cluster: Cluster, proxy: Proxy) -> Verdict:
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    cluster.require_replies(EU_NAMES, ("ATLEAST", "wins:ada", 1), 1)
    proxy.begin_partition()
    time.sleep(3)
    cluster.require_replies(["eu-1"], ("TALLY", "wins:ada", "match-2"), "OK")
    proxy.end_partition(closes_connections=IS_CONTROL)
    healed_at = time.monotonic()
    has_converged = wait_until(
        lambda: cluster.execute_command("eu-3", "ATLEAST", "wins:ada", 2) == 1, OBSERVATION_SECONDS
    )
    seconds = time.monotonic() - healed_at
    outcome = "had it after" if has_converged else "still lacks it after"
    return Verdict(
        has_converged and seconds <= 10,
        f"expected the win at eu-3 within 10 s of the heal; it {outcome} {seconds:.1f} s",
    )


def restart_after_win(cluster: Cluster, win_count: int) -> bool:
    """Returns whether eu-3 answers within `OBSERVATION_SECONDS` of a start that follows a win without it."""
    cluster.kill_replicas("eu-3")
    cluster.require_replies(["eu-1"], ("TALLY", "wins:ada", f"match-{win_count}"), "OK")
    cluster.start_replicas("eu-3")
    return wait_until(
        lambda: cluster.execute_command("eu-3", "ATLEAST", "wins:ada", win_count) == 1, OBSERVATION_SECONDS
    )


def check_catch_up(cluster: Cluster, proxy: Proxy) -> Verdict:
    require_equal(restart_after_win(cluster, 3), True, "the first catch-up of eu-3")
    require_equal(len(proxy.repair_sockets) > 0, True, "a repair connection to eu-3")
    proxy.stalled_sockets = set() if IS_CONTROL else set(proxy.repair_sockets)
    started_at = time.monotonic()
    has_caught_up = restart_after_win(cluster, 4)
    seconds = time.monotonic() - started_at
    summary = f"with stalled repair connections, has_caught_up={has_caught_up} after {seconds:.1f} s; expected 10 s"
    return Verdict(has_caught_up and seconds <= 10, summary)


def check_stalls(cluster: Cluster) -> Verdict:
    proxy = start_behind_proxies(cluster)["eu-3"]
    verdict = check_convergence(cluster, proxy)
    return check_catch_up(cluster, proxy) if verdict.holds else verdict


run_checks(check_stalls)

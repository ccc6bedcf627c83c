"""`bootstrap` starts a new region whose three initial members were replaced before its start.

Steps: add region us with us-1 to us-3, whose machines never run. Add us-4 to us-6 to their failure groups, and declare
the first three destroyed. Start us-4 to us-6, and run `bootstrap`. CONTROL=1 destroys only us-1, and starts the others.
Promises: O1, O2, O23.
Expected: the region becomes ready, and acknowledges an update.

Tags: hang
"""

from harness import US_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory

REPLACEMENT_NAMES = ("us-4", "us-5", "us-6")
FAILURE_GROUPS = ("us-a", "us-b", "us-c")


def check_bootstrap(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    options = ("--cluster-directory", get_cluster_directory(cluster))
    for names in (US_NAMES, REPLACEMENT_NAMES):
        add_replicas(cluster, "eu-1", "us", dict(zip(names, FAILURE_GROUPS, strict=True)))
    destroyed_names = US_NAMES[:1] if IS_CONTROL else US_NAMES
    cluster.run_latchdb("replica", "declare-destroyed", *destroyed_names, "--yes", *options, at="eu-1")
    cluster.start_replicas(*(name for name in US_NAMES + REPLACEMENT_NAMES if name not in destroyed_names))
    _, output = cluster.try_latchdb("bootstrap", *options, "--timeout-seconds", 10)
    wait_until(lambda: cluster.execute_command("us-4", "SADD", "badges:ada", "gold") == 0, 20)
    reply = cluster.execute_command("us-4", "SADD", "badges:ada", "gold")
    return Verdict(reply == 0, f"bootstrap prints {output[-200:]!r}, and SADD replies {reply!s:.100}, expected 0")


run_checks(check_bootstrap)

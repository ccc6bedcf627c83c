"""Upgrades a cluster of release 0.2.0 (`LATCHDB_0_2_0`) that has replaced a replica, and checks the majority of eu.

The first member activates wire version 5, and then takes the votes of the removed replicas. These catalog changes
are at least `ROUND_TRIP_MS` apart, so a script can inject a fault between them.
"""

import os
import time
from functools import partial

from harness import FEED_SCHEMA, US_NAMES, Cluster, Verdict, require_equal, wait_until
from membership_changes import IS_CONTROL, add_replicas
from resp import Command, Reply
from upgrade_support import use_executable

SCHEMA = FEED_SCHEMA + '[keyspaces.replays]\ntype = "slots(2)"'
# The checkpoint of these keys takes longer than the kill.
KEY_COUNT = 500_000
VALUE_BYTES = 32 << 10
VALUE_COUNT = 1536
ROUND_TRIP_MS = 600
# The members of eu, by failure group.
MEMBER_NAMES = ("eu-1" if IS_CONTROL else "eu-4", "eu-2", "eu-3")
FIRST_MEMBER_NAME = "eu-1" if IS_CONTROL else "eu-2"


def run_previous_release(cluster: Cluster) -> int:
    """Replaces eu-1 by eu-4 unless `IS_CONTROL`, and kills all members. Returns their catalog version."""
    with use_executable(os.environ["LATCHDB_0_2_0"]):
        cluster.start_regions("eu,us", schema=SCHEMA)
        rows = "key,value\n" + "".join(f"wins:{index},1\n" for index in range(KEY_COUNT))
        path = cluster.write_file("rows.csv", rows)
        cluster.run_latchdb("import", path, "--event-id", "baseline", "--acknowledge-events", at="eu-1")
        if not IS_CONTROL:
            add_replicas(cluster, "eu-2", "eu", {"eu-4": "eu-a"})
            cluster.start_replicas("eu-4")
            cluster.require_readiness("eu-4")
            cluster.kill_replicas("eu-1")
            cluster.run_latchdb("replica", "remove", "eu-1", "--timeout-seconds", 60, at="eu-2")
        version: int = max(cluster.get_status(name)["catalog_version"] for name in MEMBER_NAMES)
        cluster.kill_replicas(*MEMBER_NAMES, *US_NAMES)
        cluster.run_action("network", "--round-trip-ms", ROUND_TRIP_MS)
    return version


def wait_for_activation(cluster: Cluster, name: str) -> None:
    """Returns as soon as the catalog of replica `name` has the activation."""
    is_active = wait_until(lambda: cluster.get_status(name).get("wire_version", 0) >= 5, 60)
    require_equal(is_active, True, f"activation at {name} within 60 s")


def find_refusal(cluster: Cluster, name: str) -> str | None:
    """Writes VALUE_COUNT values. Returns the error of an update that fails for 10 s."""
    for index in range(VALUE_COUNT):
        update = ("FILL", f"replays:{index}", 0, os.urandom(VALUE_BYTES))
        if not wait_until(partial(is_acknowledged, cluster, name, update), 10):
            return f"after {index * VALUE_BYTES >> 20} MiB, {cluster.execute_command(name, *update)}"
    return None


def is_acknowledged(cluster: Cluster, name: str, update: Command) -> bool:
    return bool(cluster.execute_command(name, *update) == "OK")


def check_majority(cluster: Cluster, killed_name: str) -> Verdict:
    """Checks that the other two members of eu deliver events, and accept more updates than a minority would."""
    names = [name for name in MEMBER_NAMES if name != killed_name]
    time.sleep(5)
    cluster.require_replies(names[1:], ("TALLY", "wins:ada", "match"), "OK")
    pages: list[Reply] = []

    def read_feeds() -> bool:
        pages[:] = [cluster.execute_command(name, "FEED", "prize", "payer") for name in names]
        return all(isinstance(page, list) and page[1] for page in pages)

    has_events = wait_until(read_feeds, 15)
    refusal = find_refusal(cluster, names[1])
    return Verdict(
        has_events and refusal is None,
        f"with only {killed_name} down, FEED replies {list(map(str, pages))}, and the refusal of updates is: {refusal}",
    )

"""After an upgrade from 0.2.0 has activated wire version 5 by itself, a region of three survives the crash of one replica.

Steps: under release 0.2.0 (`LATCHDB_0_2_0`), replace eu-1 by eu-4. Restart all replicas with the new release.
Kill eu-3 once the catalog has two more changes. Read a feed, and write 48 MiB at the other two.
CONTROL=1 leaves the earlier replacement out.
Promises: G7, G19, O21. Expected: two of three failure groups deliver events, and accept updates.

Tags: hang
"""

import os
import time

import harness
from harness import BINARY, FEED_SCHEMA, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas

OLD_BINARY = os.environ["LATCHDB_0_2_0"]
SCHEMA = FEED_SCHEMA + '[keyspaces.replays]\ntype = "slots(2)"'
# The checkpoint of these keys takes longer than the kill.
KEY_COUNT = 500_000
VALUE_BYTES = 32 << 10
VALUE_COUNT = 1536


def start_previous_release(cluster: Cluster) -> list[str]:
    """Returns the names of the members."""
    harness.BINARY = OLD_BINARY
    cluster.start_regions("eu", schema=SCHEMA)
    rows = cluster.write_file("rows.csv", "key,value\n" + "".join(f"wins:{index},1\n" for index in range(KEY_COUNT)))
    cluster.run_latchdb("import", rows, "--event-id", "baseline", "--acknowledge-events", at="eu-1")
    if not IS_CONTROL:
        add_replicas(cluster, "eu-2", "eu", {"eu-4": "eu-a"})
        cluster.start_replicas("eu-4")
        cluster.require_readiness("eu-4")
        cluster.kill_replicas("eu-1")
        cluster.run_latchdb("replica", "remove", "eu-1", "--timeout-seconds", 60, at="eu-2")
    harness.BINARY = BINARY
    return ["eu-1" if IS_CONTROL else "eu-4", "eu-2", "eu-3"]


def find_refusal(cluster: Cluster, name: str) -> str | None:
    """Writes VALUE_COUNT values. Returns the error of an update that fails for 10 s."""
    for index in range(VALUE_COUNT):
        update = ("FILL", f"replays:{index}", 0, os.urandom(VALUE_BYTES))
        if not wait_until(lambda update=update: cluster.execute_command(name, *update) == "OK", 10):
            return f"after {index * VALUE_BYTES >> 20} MiB, {cluster.execute_command(name, *update)}"
    return None


def check_crash_after_activation(cluster: Cluster) -> Verdict:
    names = start_previous_release(cluster)
    version = max(cluster.get_status(name)["catalog_version"] for name in names) + (1 if IS_CONTROL else 2)
    cluster.kill_replicas(*names)
    cluster.start_replicas(*names)
    cluster.require_readiness(*names)
    cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 60, at="eu-3")
    if not wait_until(lambda: cluster.get_status("eu-2")["catalog_version"] >= version, 15):
        return Verdict(False, f"the catalog has not reached version {version} within 15 s of the upgrade")
    cluster.kill_replicas("eu-3")
    time.sleep(5)

    cluster.require_replies(["eu-2"], ("TALLY", "wins:ada", "match"), "OK")
    pages = []

    def read_feeds() -> bool:
        pages[:] = [cluster.execute_command(name, "FEED", "prize", "payer") for name in names[:2]]
        return all(isinstance(page, list) and page[1] for page in pages)

    has_events = wait_until(read_feeds, 15)
    refusal = find_refusal(cluster, "eu-2")
    return Verdict(
        has_events and refusal is None,
        f"with only eu-3 down, FEED replies {[str(page) for page in pages]}, and the refusal of updates is: {refusal}",
    )


run_checks(check_crash_after_activation)

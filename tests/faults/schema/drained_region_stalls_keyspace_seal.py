"""`schema seal` completes while every member runs, also after an interrupted `remove-region`.

Steps: interrupt `replica remove-region eu` once eu refuses updates. Run `schema seal` in us. eu has the cluster's first
member. CONTROL=1 drains us instead, and seals in eu.
Promise: Q19. Expected: the seal succeeds within 20 s, or is refused before its keyspace stops accepting updates.

Tags: hang
"""

import os
import subprocess

from harness import BINARY, Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
DRAINED_REGION, REMAINING_REPLICA = ("us", "eu-1") if IS_CONTROL else ("eu", "us-1")


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 400, schema='keyspaces.wins.type = "tally"')
    address, drained_name = cluster.get_address(REMAINING_REPLICA), f"{DRAINED_REGION}-1"
    command = [
        BINARY,
        "replica",
        "remove-region",
        DRAINED_REGION,
        "--yes",
        "--no-cluster-directory",
        "--address",
        address,
    ]
    removal = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    is_draining = wait_until(lambda: "removed" in (cluster.get_status(drained_name).get("refusal_reason") or ""), 30)
    removal.kill()
    removal.wait()
    require_equal(is_draining, True, f"the drain of {drained_name}")
    arguments = ("schema", "seal", "wins", "--yes", "--timeout-seconds", 20)
    has_succeeded, output = cluster.try_latchdb(*arguments, at=REMAINING_REPLICA)
    require_equal(len(cluster.get_status(REMAINING_REPLICA)["members"]), 6, "the number of members")
    reply = cluster.execute_command(REMAINING_REPLICA, "TALLY", "wins:ada", "match")
    return Verdict(has_succeeded or reply == "OK", f"TALLY gets {reply!r}, after {output.splitlines()[-1]!r}")


run_checks(check_seal)

"""A `SEAL` succeeds once its connection's failed `TALLY` is in the state, also in a keyspace of release 0.2.0 (`LATCHDB_0_2_0`).

Steps: upgrade a cluster of 0.2.0, and activate wire version 8. A `TALLY` fails at eu-1, which is cut off from the home region.
Heal, and repeat it on another connection. Repeat the `SEAL` on the first one for 8 s. CONTROL=1 starts with this release.
Promises: Q2, Q35, and docs/commands.md#pipelines.
Expected: a `SEAL` gets `OK`.

Tags: hang
"""

import os

from fault_steps import IS_CONTROL, retry_update
from harness import BINARY, EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error
from upgrade_support import start_executable, use_executable

NAMES = (*EU_NAMES, *US_NAMES)
SCHEMA = 'keyspaces.wins = { type = "tally", sealable = true, home_region = "us" }'
WIN = ("TALLY", "wins:ada", "match-1")


def check_seal(cluster: Cluster) -> Verdict:
    with use_executable(BINARY if IS_CONTROL else os.environ["LATCHDB_0_2_0"]):
        cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.kill_replicas(*NAMES)
    start_executable(cluster, BINARY, *NAMES)
    cluster.run_latchdb("replica", "activate-version", 8, at="eu-1")
    connection = cluster.open_session("eu-1")
    cluster.run_action("partition", "eu", "us")
    reply = connection.execute_command(*WIN)
    require_equal(reply in (Error("REFUSED"), Error("UNKNOWN")), True, f"a retryable error in place of {reply}")
    cluster.run_action("heal")
    retry_update(cluster, "eu-1", *WIN)
    cluster.require_replies(NAMES, ("CONTAINS", *WIN[1:]), 1)
    replies = []

    def send_seal() -> bool:
        replies.append(connection.execute_command("SEAL", "wins:ada"))
        return replies[-1] == "OK"

    return Verdict(wait_until(send_seal, 8), f"the last of {len(replies)} SEALs gets {replies[-1]}, expected OK")


run_checks(check_seal)

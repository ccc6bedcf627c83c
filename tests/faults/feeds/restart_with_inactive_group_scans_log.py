"""A restart while a group is inactive takes no long turn for the logged updates of other keyspaces.

Steps: stop eu-3, and add a group to `wins` with `--no-backfill`, whose activation waits for eu-3. Send 6 million updates of
`best` to eu-1. Kill eu-1, and start it and eu-3. CONTROL=1 adds no group.
Promises: Q1, R9. Expected: no turn of eu-1 uses 500 ms of CPU time. It replies to no client during a turn.

Tags: promise
"""

import re

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = '[keyspaces.best]\ntype = "max"\n[keyspaces.wins]\ntype = "tally"\n'
REQUEST_COUNT, REQUEST_LENGTH, MAX_CPU_MS = 120, 50_000, 500


def build_request():
    """Returns a `BATCH` with `MAX key 1` for `REQUEST_LENGTH` keys. See docs/batch-format.md."""
    keys = (b"best:%d" % index for index in range(REQUEST_LENGTH))
    return b"\x01\x00\x00" + b"".join(b"\x03%c%s\x02" % (len(key), key) for key in keys)


def check_restart(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    cluster.run_action("stop", "eu-3")
    if not IS_CONTROL:
        path = cluster.write_file("new.toml", f'{SCHEMA}triggers.prize = {{ at_least = 100, groups = ["payer"] }}')
        cluster.try_latchdb("schema", "apply", path, "--no-backfill", "--timeout-seconds", 2, at="eu-1")
    connection, request = cluster.open_session("eu-1"), build_request()

    def send_request():
        connection.execute_pipeline([("BATCH", request)])
        return cluster.get_counter("eu-1", "acknowledged_updates")

    for count in range(1, REQUEST_COUNT + 1):
        require_equal(wait_until(lambda: send_request() >= count * REQUEST_LENGTH, 20), True, "acknowledged updates")
    cluster.kill_replicas("eu-1")
    cluster.start_replicas("eu-1", "eu-3")
    cluster.require_readiness(*EU_NAMES)
    cpu_ms = max(map(int, re.findall(r"cpu_ms=(\d+)", (cluster.directory / "eu-1.log").read_text())), default=0)
    return Verdict(cpu_ms < MAX_CPU_MS, f"the longest logged turn used {cpu_ms} ms, expected under {MAX_CPU_MS}")


run_checks(check_restart)

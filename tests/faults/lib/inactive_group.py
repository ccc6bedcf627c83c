"""Measures the longest turn of a replica that restarts during `schema apply --no-backfill`."""

import re

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, wait_until

SCHEMA = 'keyspaces.best.type = "max"\nkeyspaces.wins.type = "tally"\n'
REQUEST_LENGTH, MAX_CPU_MS = 50_000, 500


def build_request() -> bytes:
    """Returns a `BATCH` with `MAX key 1` for `REQUEST_LENGTH` keys. See docs/batch-format.md."""
    keys = (b"best:%d" % index for index in range(REQUEST_LENGTH))
    return b"\x01\x00\x00" + b"".join(b"\x03%c%s\x02" % (len(key), key) for key in keys)


def check_restart(cluster: Cluster, group_keyspace: str, update_count: int, *options: object) -> Verdict:
    """Restarts eu-1 after `update_count` updates of `best`, while a new group of `group_keyspace` is inactive."""
    cluster.start_regions("eu", "--no-proxy", *options, schema=SCHEMA)
    cluster.run_action("stop", "eu-3")
    if not IS_CONTROL:
        trigger = f'keyspaces.{group_keyspace}.triggers.prize = {{ at_least = 100, groups = ["payer"] }}'
        path = cluster.write_file("new.toml", SCHEMA + trigger)
        cluster.try_latchdb("schema", "apply", path, "--no-backfill", "--timeout-seconds", 2, at="eu-1")
    connection, request = cluster.open_session("eu-1"), build_request()

    def send_request() -> int:
        connection.execute_pipeline([("BATCH", request)])
        return cluster.get_counter("eu-1", "acknowledged_updates")

    for count in range(1, update_count // REQUEST_LENGTH + 1):
        require_equal(wait_until(lambda: send_request() >= count * REQUEST_LENGTH, 20), True, "acknowledged updates")
    cluster.kill_replicas("eu-1")
    cluster.start_replicas("eu-1", "eu-3")
    cluster.require_readiness(*EU_NAMES)
    cpu_ms = max(map(int, re.findall(r"cpu_ms=(\d+)", (cluster.directory / "eu-1.log").read_text())), default=0)
    return Verdict(cpu_ms < MAX_CPU_MS, f"the longest logged turn used {cpu_ms} ms, expected under {MAX_CPU_MS}")

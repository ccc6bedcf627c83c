"""`schema rotate` does not succeed without a shard whose first reply with its schema is lost.

Steps: in two shards, run `schema rotate` through a relay that delays the first request for the schema of shard 1 beyond the
timeout. Repeat the command without the relay.
Promise: H4, and docs/data-modelling.md#keyspaces-that-recur.
Expected: the first command fails, or leaves equal schemas. The second succeeds, and leaves equal schemas.

Tags: promise, no_control
"""

import time

from client_relay import start_relay
from harness import Cluster, Verdict, require_equal, run_checks
from sharded_cluster import start_shards

TIMEOUT_SECONDS = 2


def check_rotation(cluster: Cluster) -> Verdict:
    name = start_shards(cluster, 2).first_names[1]
    delays = [2 * TIMEOUT_SECONDS]
    address = start_relay(cluster, name, b"get_confirmed_schema", lambda: delays and time.sleep(delays.pop()))
    path = cluster.write_file("quests.toml", 'keyspaces."quests_{period}".type = "tally(3)"')
    rotation = ("schema", "rotate", path, "--period", "day", "--grace-hours", 48)
    has_succeeded, output = cluster.try_latchdb(*rotation, "--timeout-seconds", TIMEOUT_SECONDS, "--address", address)
    require_equal(delays, [], "the remaining delays")
    are_schemas_equal = cluster.try_latchdb("schema", "show", at=name)[0]
    cluster.run_latchdb(*rotation, at=name)
    cluster.run_latchdb("schema", "show", at=name)
    return Verdict(
        are_schemas_equal or not has_succeeded,
        f"the success is {has_succeeded}, and that of schema show {are_schemas_equal}: " + output.splitlines()[-1],
    )


run_checks(check_rotation)

"""A running client keeps using a region after the replica through which it has found that region is removed.

Steps: a cluster has two shards with four replicas each in eu and us. A Python client and a Rust client have one address in eu and
one in us. Stop the latter replica, and remove it. Then kill eu. CONTROL=1 stops that replica without removing it.
Promises: H13, C7; docs/python-client.md#shards ("the address of one replica of any shard in each region that it should use").
Expected: both clients fail over to the seven remaining replicas of us, and their updates are acknowledged.

Tags: hang
"""

import time

from clients_support import RustClient
from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, import_client, require_equal, run_checks
from region_outages import list_names
from sharded_cluster import wait_for_routes

SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
# The libraries list the replicas every 3 s.
REFRESH_SECONDS = 7


def check_failover(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", "--shards", 2, schema=SCHEMA, replica_count=4)
    shards = wait_for_routes(cluster, 2)
    eu_name, us_name = (list_names(cluster, region)[0] for region in ("eu", "us"))
    key, other_us_name = shards.build_key("wins:player#", 1), list_names(cluster, "us")[-1]
    require_equal(cluster.replicas[other_us_name]["shard"], 1, f"shard of {other_us_name}")
    step = {"command": "tally", "key": key, "event_id": "match-1"}
    addresses = [cluster.get_address(name) for name in (eu_name, us_name)]
    with latchdb.Client(addresses) as client, RustClient(cluster, [eu_name, us_name]) as rust_client:
        client.tally_event(key, "match-1")
        require_equal(rust_client.run_steps(step), ["ok"], "first update of the Rust client")
        cluster.run_action("stop", us_name)
        if not IS_CONTROL:
            cluster.run_latchdb("replica", "remove", us_name, at=list_names(cluster, "us")[1])
        time.sleep(REFRESH_SECONDS)
        cluster.kill_replicas(*list_names(cluster, "eu"))
        retry_update(cluster, other_us_name, "TALLY", key, "match-2")
        failures = []
        if (results := rust_client.run_steps(step)) != ["ok"]:
            failures.append(f"Rust gets {results}")
        # The Python library lists the replicas only during calls, and after an attempt has failed.
        try:
            for _ in range(2 * REFRESH_SECONDS):
                client.tally_event(key, "match-3")
                time.sleep(0.5)
        except latchdb.CommandError as error:
            failures.append(f"Python gets {error!r}")
    return Verdict(not failures, "; ".join(failures) or "both clients fail over")


run_checks(check_failover)

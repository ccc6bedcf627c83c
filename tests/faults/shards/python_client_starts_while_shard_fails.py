"""A Python client whose first shard fails while it connects still uses the other shard.

Steps: give a client one address of each shard. Kill shard 0 once it has answered `HELLO`, before it lists the shards. Send an
update of shard 1 twice. CONTROL=1 kills shard 0 before the client starts.
Promise: H3, C3.
Expected: the second attempt is acknowledged, and the first gets no error that is not transient.

Tags: hang
"""

from client_relay import start_relay
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, run_checks
from sharded_cluster import start_shards

latchdb = import_client()


def check_client(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2)
    address = start_relay(cluster, shards.first_names[0], b"list_shards", lambda: cluster.run_action("kill", "shard-0"))
    if IS_CONTROL:
        cluster.run_action("kill", "shard-0")
    errors = []
    with latchdb.Client([address, cluster.get_address(shards.first_names[1])]) as client:
        for _ in range(2):
            try:
                client.submit_update(latchdb.Tally(shards.build_key("wins:#", 1), "match-1"))
                break
            except latchdb.CommandError as error:
                errors.append(error)
    return Verdict(len(errors) < 2 and all(error.is_transient for error in errors), f"the errors are {errors}")


run_checks(check_client)

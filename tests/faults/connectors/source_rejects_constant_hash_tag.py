"""A source can count wins in a race of a cluster with shards.

Steps: with two shards, a race needs `hash_tag = "cup"`, so its keys are `race:{cup}PLAYER`. Start a source whose template writes
the literal braces twice, as the template parser's errors advise: `race:{{cup}}{winner}`. Publish one match.
With CONTROL=1, the message has a field `tag` with the value `cup`, and the template is `race:{{{tag}}}{winner}`.
Promises: H8, H13 (docs/shards.md: "give a race a keyspace of its own, and send each win to both"), N7.
Expected: the connector starts, and `race:{cup}ada` has the win.

Tags: promise
"""

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until
from sharded_cluster import start_shards

SCHEMA = """
[keyspaces.race]
type = "tally"
hash_tag = "cup"
triggers.first = { at_least = 1, first = 3, groups = ["payer"] }
"""
KEY_TEMPLATE = "race:{{{tag}}}{winner}" if IS_CONTROL else "race:{{cup}}{winner}"


def check_template(cluster: Cluster) -> Verdict:
    shards, nats = start_shards(cluster, 2, schema=SCHEMA), NatsServer(cluster)
    nats.publish_messages([{"id": 1, "winner": "ada", **({"tag": "cup"} if IS_CONTROL else {})}])
    config = nats.build_source(f'{{ key = "{KEY_TEMPLATE}", event_id = "{{id}}" }}')
    connector = Connector(cluster, "connector", shards.first_names, config)

    def has_counted() -> bool:
        return shards.execute_command("ATLEAST", "race:{cup}ada", 1) == 1

    wait_until(lambda: has_counted() or connector.process.poll() is not None, 20)
    summary = f"the win has counted: {has_counted()}; the connector logged {connector.read_log()[-200:]!r}"
    return Verdict(has_counted(), summary)


run_checks(check_template)

"""A result that its round has accepted counts as a win, also if the round's keyspace is retired before the win is applied.

Steps: a source fills a slot, whose rule counts a win in another shard. The shard of the win is down. The fill is acknowledged, and its round is final.
The connector is killed, the shard returns, the keyspace of the round is retired as soon as it can be, and the connector starts again.
CONTROL=1 leaves the retirement out.
Promises: N1 (a connector can be killed at any time), N4.
Expected: the winner of the final round has one win.

Tags: loss
"""

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards

SCHEMA = """
[keyspaces]
wins = { type = "tally(100)" }

[keyspaces.rounds]
type = "slots(1)"
triggers.count = { outcome = "decided", updates = [{ key = "wins:{value}", event_id = "{name}" }] }
"""
UPDATES = '{ key = "rounds:{round}", index = "0", value = "{winner}" }'


def check_win(cluster: Cluster) -> Verdict:
    shards, nats = start_shards(cluster, 2, schema=SCHEMA), NatsServer(cluster)
    round_key, win_key = shards.build_key("rounds:#", 0), shards.build_key("wins:player#", 1)
    winner, win_names = win_key.partition(":")[2], shards.list_names(1)
    connector = Connector(cluster, "connector", list(cluster.replicas), nats.build_source(UPDATES))
    require_equal(wait_until(lambda: connector.get_health_status() == 200, 30), True, "health of the connector")
    cluster.run_action("stop", *win_names)
    nats.publish_messages([{"id": 1, "winner": winner, "round": round_key.partition(":")[2]}])
    cluster.require_replies(shards.list_names(0), ("FINAL", round_key), [winner])
    cluster.kill_replicas("connector")
    cluster.run_action("restart", *win_names)
    cluster.require_readiness(*win_names)
    if not IS_CONTROL:
        command = ("schema", "retire", "rounds", "--yes")
        require_equal(wait_until(lambda: cluster.try_latchdb(*command, at=win_names[0])[0], 60), True, "the retirement")
    connector.start_connector()
    require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 60), True, "the acknowledgement")
    [win_count] = cluster.wait_for_replies(win_names[:1], ("PROGRESS", win_key), 1, 3)
    dead_letter_count = len(nats.read_messages("invalid"))
    return Verdict(win_count == 1, f"the final winner has {win_count} wins; {dead_letter_count} dead letters")


run_checks(check_win)

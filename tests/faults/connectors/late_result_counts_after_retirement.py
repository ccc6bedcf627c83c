"""A result that arrives after the retirement of its round gives no win, also if its first attempt is repeated.

Steps: a round is final with ada, and its rule has counted her win. Its keyspace is retired. Only then is a contradicting result for
bob published. The source's first attempt fails because the replicas restart. CONTROL=1 leaves the restart out.
Promises: N4; docs/connectors.md#sources.
Expected: the message is a dead letter, and bob has no win and no prize.

Tags: wrong
"""

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = """
[keyspaces]
wins = { type = "tally(100)", triggers.prize = { at_least = 1, groups = ["payer"] } }

[keyspaces.rounds]
type = "slots(1)"
triggers.count = { outcome = "decided", updates = [{ key = "wins:{value}", event_id = "{name}" }] }
"""
UPDATES = '{ key = "rounds:{round}", index = "0", value = "{winner}" }'
LATE_RESULT = {"id": 2, "winner": "bob", "round": 1}


def close_round(cluster: Cluster) -> NatsServer:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), ["ada"])
    cluster.require_replies(EU_NAMES, ("PROGRESS", "wins:ada"), 1)
    return NatsServer(cluster)


def check_absent_win(cluster: Cluster, nats: NatsServer) -> Verdict:
    require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 30), True, "the acknowledgement")
    require_equal(len(nats.read_messages("invalid")), 1, "the number of dead letters")
    [win_count] = cluster.wait_for_replies(["eu-1"], ("PROGRESS", "wins:bob"), 1, 2)
    keys = [event[0] for event in read_events(cluster, "eu-1", "prize", "payer")]
    return Verdict(win_count == 0, f"bob has {win_count} wins, expected 0; the prize events are {keys}")


def check_cluster_restart(cluster: Cluster) -> Verdict:
    nats = close_round(cluster)
    cluster.run_latchdb("schema", "retire", "rounds", "--yes", at="eu-1")
    connector = Connector(cluster, "connector", EU_NAMES, nats.build_source(UPDATES))
    require_equal(wait_until(lambda: connector.get_health_status() == 200, 30), True, "health of the connector")
    if not IS_CONTROL:
        cluster.run_action("stop", *EU_NAMES)
    nats.publish_messages([LATE_RESULT])
    require_equal(wait_until(lambda: connector.get_metric("messages_total"), 30), True, "the first attempt")
    if not IS_CONTROL:
        cluster.run_action("restart", *EU_NAMES)
    return check_absent_win(cluster, nats)


run_checks(check_cluster_restart)

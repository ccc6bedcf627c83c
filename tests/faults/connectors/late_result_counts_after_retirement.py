"""A result that arrives after the retirement of its round gives no win, also if its first attempt is repeated.

Steps: a round is final with ada. Its keyspace is moved, and the destination is retired. Only then is a
contradicting result for bob published. The source's first attempt learns of the move, and its second gets `RETIRED`. In a second
check, nothing is moved, and the first attempt fails because the replicas restart.
CONTROL=1 leaves the move and the restart out.
Promises: N4; docs/connectors.md#sources: "It fills a slot of a round .. whose keyspace is retired .. None of its updates is applied".
Expected: the message is a dead letter, and bob has no win and no prize.

Tags: wrong
"""

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = """
[keyspaces]
wins = { type = "tally(100)", triggers.prize = { at_least = 1, groups = ["payer"] } }
rounds = { type = "slots(1)" }
"""
UPDATES = '{ key = "wins:{winner}", event_id = "{id}" }, { key = "rounds:{round}", index = "0", value = "{winner}" }'
LATE_RESULT = {"id": 2, "winner": "bob", "round": 1}


def close_round(cluster: Cluster) -> NatsServer:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), ["ada"])
    return NatsServer(cluster)


def check_absent_win(cluster: Cluster, nats: NatsServer) -> Verdict:
    require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 30), True, "the acknowledgement")
    require_equal(len(nats.read_messages("invalid")), 1, "the number of dead letters")
    [win_count] = cluster.wait_for_replies(["eu-1"], ("PROGRESS", "wins:bob"), 1, 2)
    keys = [event[0] for event in read_events(cluster, "eu-1", "prize", "payer")]
    return Verdict(win_count == 0, f"bob has {win_count} wins, expected 0; the prize events are {keys}")


def check_moved_keyspace(cluster: Cluster) -> Verdict:
    nats, keyspace = close_round(cluster), "rounds" if IS_CONTROL else "rounds_v2"
    if not IS_CONTROL:
        path = cluster.write_file("moved.toml", SCHEMA.replace("rounds", keyspace))
        cluster.run_latchdb("schema", "move", "rounds", keyspace, "--schema", path, "--yes", at="eu-1")
    cluster.run_latchdb("schema", "retire", keyspace, "--yes", at="eu-1")
    Connector(cluster, "connector", EU_NAMES, nats.build_source(UPDATES))
    nats.publish_messages([LATE_RESULT])
    return check_absent_win(cluster, nats)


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


run_checks(check_moved_keyspace, check_cluster_restart)

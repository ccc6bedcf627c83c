"""A result whose fill the connector has seen acknowledged counts as a win, although the round is retired before the next attempt.

Steps: as in `retired_round_drops_win_of_accepted_result`, but the connector is paused after its first attempt, instead of killed.
CONTROL=1 leaves the retirement out.
Promise: N4.
Expected: the winner of the final round has one win, and there is no dead letter.

Tags: loss
"""

import signal

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards

SCHEMA = '[keyspaces]\nwins = { type = "tally(100)" }\nrounds = { type = "slots(1)" }\n'
UPDATES = '{ key = "wins:{winner}", event_id = "{id}" }, { key = "rounds:{round}", index = "0", value = "{winner}" }'


def check_win(cluster: Cluster) -> Verdict:
    shards, nats = start_shards(cluster, 2, schema=SCHEMA), NatsServer(cluster)
    round_key, win_key = shards.build_key("rounds:#", 0), shards.build_key("wins:player#", 1)
    winner, win_names = win_key.partition(":")[2], shards.list_names(1)
    connector = Connector(cluster, "connector", list(cluster.replicas), nats.build_source(UPDATES))
    require_equal(wait_until(lambda: connector.get_health_status() == 200, 30), True, "health of the connector")
    cluster.run_action("stop", *win_names)
    nats.publish_messages([{"id": 1, "winner": winner, "round": round_key.partition(":")[2]}])
    cluster.require_replies(shards.list_names(0), ("FINAL", round_key), [winner])
    require_equal(wait_until(lambda: connector.get_metric("messages_total", "retried"), 30), True, "the first attempt")
    connector.process.send_signal(signal.SIGSTOP)
    cluster.run_action("restart", *win_names)
    cluster.require_readiness(*win_names)
    if not IS_CONTROL:
        cluster.run_latchdb("schema", "retire", "rounds", "--yes", at=shards.first_names[0])
    connector.process.send_signal(signal.SIGCONT)
    require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 60), True, "the acknowledgement")
    [win_count] = cluster.wait_for_replies(win_names[:1], ("PROGRESS", win_key), 1, 3)
    dead_letter_count = len(nats.read_messages("invalid"))
    summary = f"the final winner has {win_count} wins; {dead_letter_count} dead letters"
    return Verdict((win_count, dead_letter_count) == (1, 0), summary)


run_checks(check_win)

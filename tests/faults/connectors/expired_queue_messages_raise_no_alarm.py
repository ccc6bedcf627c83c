"""A source reports the messages that its queue has deleted before they were applied.

Steps: a source applies 100 messages, and is stopped. 1,000 more are published to a NATS stream that retains 200. The source starts
again, and is then killed and restarted together with the server. With CONTROL=1, the stream retains every message.
Promises: docs/connectors.md#lost-messages.
Expected: after each start, the metric has exactly the wins that are missing. If any are, `/health` fails and the log has their number.

Tags: loss
"""

import time

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

RETAINED_COUNT, TOTAL_COUNT = -1 if IS_CONTROL else 200, 1100
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nprogress_cap = 10000\n'


def check_gap(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    nats = NatsServer(cluster, max_msgs=RETAINED_COUNT)
    config = nats.build_source('{ key = "wins:{winner}", event_id = "{id}" }')
    connector = Connector(cluster, "connector", EU_NAMES, config)
    nats.publish_messages([{"id": index, "winner": "ada"} for index in range(100)])
    require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 30), True, "first 100 messages")
    connector.process.terminate()
    connector.process.wait()
    nats.publish_messages([{"id": index, "winner": "ada"} for index in range(100, TOTAL_COUNT)])
    reports = []
    for _ in range(2):
        log_length = len(connector.read_log())
        connector.start_connector()
        require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 30), True, "remaining messages")
        time.sleep(7)
        missing_count = TOTAL_COUNT - cluster.execute_command("eu-1", "PROGRESS", "wins:ada")
        is_logged = f"deleted {missing_count} messages" in connector.read_log()[log_length:]
        reports.append((connector.get_metric("lost_messages"), connector.get_health_status(), is_logged))
        cluster.kill_replicas("connector", "nats")
        nats.start_server()
    expected = (missing_count, 503, True) if missing_count else (0, 200, False)
    summary = f"{missing_count} of {TOTAL_COUNT} wins are missing; the metric, /health and the log have {reports}"
    return Verdict(reports == [expected] * 2, summary)


run_checks(check_gap)

"""A source reports lost messages although the creation time of their NATS stream has changed.

Steps: restart the server, and let a source apply one message. Stop the source, publish 100 more, and limit the stream to 10. Restart
the server, which then reports its previous start as the stream's creation. Start the source.
Promise: docs/connectors.md#lost-messages.
Expected: the metric has the 90 lost messages.

Tags: loss, no_control
"""

from connectors_support import Connector, NatsServer
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


def restart_server(nats: NatsServer) -> None:
    nats.process.terminate()
    nats.process.wait()
    nats.start_server()


def check_gap(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    nats = NatsServer(cluster)
    restart_server(nats)
    connector = Connector(cluster, "connector", EU_NAMES, nats.build_source('{ key = "wins:{id}", event_id = "{id}" }'))
    nats.publish_messages([{"id": 0}])
    require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 30), True, "the first message")
    cluster.kill_replicas("connector")
    nats.publish_messages([{"id": index} for index in range(1, 101)])
    config = nats.call_api("STREAM.INFO.MATCHES")["config"] | {"max_msgs": 10}
    require_equal(nats.call_api("STREAM.UPDATE.MATCHES", config).get("error"), None, "the update of the stream")
    restart_server(nats)
    connector.start_connector()
    is_reported = wait_until(lambda: connector.get_metric("lost_messages") == 90, 15)
    return Verdict(is_reported, f"the metric has {connector.get_metric('lost_messages')} of 90 lost messages")


run_checks(check_gap)

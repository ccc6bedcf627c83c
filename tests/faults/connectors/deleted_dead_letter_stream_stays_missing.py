"""A NATS source creates its stream for the dead letters again if that is deleted while the source runs.

Steps: a source stores one invalid message as a dead letter. Delete the stream of the dead letters, and publish another invalid
message. CONTROL=1 deletes nothing.
Promises: docs/connectors.md#brokers ("a stream for the dead letters if none has their subject").
Expected: the second message is acknowledged and is a dead letter within 20 s.

Tags: hang
"""

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


def check_dead_letter(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.wins]\ntype = "tally"\n')
    nats = NatsServer(cluster)
    Connector(cluster, "connector", EU_NAMES, nats.build_source('{ key = "wins:{winner}", event_id = "{id}" }'))
    nats.publish_messages([b"first"])
    require_equal(wait_until(lambda: nats.count_unacknowledged_messages() == 0, 20), True, "the first dead letter")
    if not IS_CONTROL:
        require_equal(nats.call_api("STREAM.DELETE.MATCHES_latchdb_DEAD_LETTERS").get("error"), None, "deletion error")
    nats.publish_messages([b"second"])
    is_acknowledged = wait_until(lambda: nats.count_unacknowledged_messages() == 0, 20)
    letter_count = len(nats.read_messages("invalid"))
    summary = f"acknowledged: {is_acknowledged}; {letter_count} dead letters"
    return Verdict(is_acknowledged and letter_count == 1 + IS_CONTROL, summary)


run_checks(check_dead_letter)

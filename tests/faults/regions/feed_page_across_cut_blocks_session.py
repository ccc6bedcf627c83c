"""In a region that is cut off, a page with an event from another region does not stop the thresholds of its session.

Steps: a Python client lists the replicas of eu, and then those of us. Cut eu off. Fire an event in us, and raise an ordinary key in
eu through the client. Read that event from the feed, and then ask for the threshold of the client's own update. CONTROL=1 reads
the feed in a session of its own.
Promises: G14 and README.md#guarantees ("Updates and threshold answers continue in a partition"), which conflict with G4 here.
Expected: the threshold is answered during the cut.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, import_client, require_equal, run_checks
from region_outages import cut_off_regions, start_spanning_cluster

latchdb = import_client()


def check_session(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    for name in EU_NAMES + US_NAMES:
        retry_update(cluster, name, "MAX", f"best:{name}", 1)
    cut_off_regions(cluster, "eu")
    time.sleep(5)
    retry_update(cluster, "us-1", "MAX", "best:bob", 1)
    retry_update(cluster, "us-1", "TALLY", "wins:bob", "match-1")
    cluster.require_replies(US_NAMES, ("ATLEAST", "wins:bob", 1), 1)
    with latchdb.Client([cluster.get_address(name) for name in EU_NAMES + US_NAMES]) as client:
        client.raise_max("best:ada", 1)
        feed_session = client.create_session() if IS_CONTROL else client
        require_equal(len(feed_session.create_feed_consumer("prize", "payer").receive_events()), 1, "the event count")
        try:
            answer = type(client.check_at_least("best:ada", 1)).__name__
        except latchdb.CommandError as error:
            answer = error.code
    return Verdict(answer == "Yes", f"ATLEAST best:ada 1 gives {answer}, expected Yes")


run_checks(check_session)

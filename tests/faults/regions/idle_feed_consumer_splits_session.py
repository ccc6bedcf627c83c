"""In a region that is cut off, a poll of an empty feed does not stop the ordinary thresholds of its client.

Steps: a client with default options lists the replicas of eu, and then those of us. Cut eu off. Write an ordinary key in us, and
one through the client. Poll the feed of a keyspace that survives a region once. It has no event anywhere. Ask for the threshold of
the client's own update. The first check uses the Python library, and the second the Rust library. CONTROL=1 leaves the poll out.
The script needs target/release/examples/conformance_driver.
Promises: G14, D5 and README.md#guarantees ("Updates and threshold answers continue in a partition").
Expected: the threshold is answered during the cut.

Tags: hang
"""

import contextlib
import time

from clients_support import RustClient
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, import_client, require_equal, run_checks
from region_outages import cut_off_regions, start_spanning_cluster

latchdb = import_client()
THRESHOLD = {"command": "atleast", "key": "best:ada", "threshold": 1}


def start_cut_cluster(cluster: Cluster) -> None:
    start_spanning_cluster(cluster)
    for name in EU_NAMES + US_NAMES:
        retry_update(cluster, name, "MAX", f"best:{name}", 1)
    cut_off_regions(cluster, "eu")
    time.sleep(5)
    retry_update(cluster, "us-1", "MAX", "best:bob", 1)


def check_python_client(cluster: Cluster) -> Verdict:
    start_cut_cluster(cluster)
    with latchdb.Client([cluster.get_address(name) for name in EU_NAMES + US_NAMES]) as client:
        client.raise_max("best:ada", 1)
        require_equal(client.check_at_least("best:ada", 1), latchdb.YES, "the threshold before the poll")
        if not IS_CONTROL:
            with contextlib.suppress(latchdb.CommandError):
                client.create_feed_consumer("prize", "payer").receive_events()
        try:
            answer = type(client.check_at_least("best:ada", 1)).__name__
        except latchdb.CommandError as error:
            answer = error.code
    return Verdict(answer == "Yes", f"Python: ATLEAST best:ada 1 gives {answer}, expected Yes")


def check_rust_client(cluster: Cluster) -> Verdict:
    start_cut_cluster(cluster)
    with RustClient(cluster, EU_NAMES + US_NAMES) as client:
        require_equal(client.run_steps({"command": "max", "key": "best:ada", "value": 1}), ["ok"], "the update")
        require_equal(client.run_steps(THRESHOLD), ["yes"], "the threshold before the poll")
        if not IS_CONTROL:
            client.run_steps({"command": "feed", "trigger": "prize", "group": "payer"})
        [result] = client.run_steps(THRESHOLD)
    answer = result if isinstance(result, str) else result["error"]
    return Verdict(answer == "yes", f"Rust: ATLEAST best:ada 1 gives {answer}, expected yes")


run_checks(check_python_client, check_rust_client)

"""A Rust session reads its own update in another region, however many replicas of the dark region it lists.

Steps: a client lists the six replicas of eu, and then three of us. Cut eu off. The client fills a round with `survives = "region"`,
which us acknowledges, and reads that round twice. With CONTROL=1, it lists only three replicas of eu.
Promises: C7, D2, D3; docs/surviving-a-region.md#clients ("first those of its own region, and then some of another").
Expected: some read returns the filled slot.

Tags: hang
"""

import time

from clients_support import RustClient
from fault_steps import IS_CONTROL, SIX_NAMES
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import REGION_SCHEMA, cut_off_regions

READ_COUNT = 2


def check_read(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", "--spanning", "--round-trip-ms", 40, schema=REGION_SCHEMA, replica_count=6)
    with RustClient(cluster, (EU_NAMES if IS_CONTROL else SIX_NAMES) + US_NAMES) as client:

        def fill_round(key: str) -> bool:
            return client.run_steps({"command": "fill", "key": key, "index": 0, "value": "ada"}) == ["ok"]

        require_equal(fill_round("rounds:1"), True, "success of the fill before the cut")
        cut_off_regions(cluster, "eu")
        time.sleep(4)
        require_equal(wait_until(lambda: fill_round("rounds:2"), 20), True, "success of the fill during the cut")
        start_time = time.monotonic()
        results = [client.run_steps({"command": "filled", "key": "rounds:2"})[0] for _ in range(READ_COUNT)]
    summary = f"{READ_COUNT} reads take {time.monotonic() - start_time:.1f} s, and get {results}"
    return Verdict({"filled": [0]} in results, summary)


run_checks(check_read)

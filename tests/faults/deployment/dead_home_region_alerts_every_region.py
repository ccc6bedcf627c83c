"""The death of a home region shows as a fault of its keyspace, and not of the regions that accept all other updates.

Steps: kill region ap, which is the home of one keyspace. With CONTROL=1, that home is eu.
Promises: M9, M6.
Expected: `latchdb_ready` is 1 in eu, and `latchdb_keyspace_refusing_updates` names the keyspace exactly if it refuses updates.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks


def check_metrics(cluster: Cluster) -> Verdict:
    home_region = "eu" if IS_CONTROL else "ap"
    schema = f'[keyspaces]\nwins.type = "tally"\nhome = {{ type = "slots(1)", home_region = "{home_region}" }}'
    cluster.start_regions("eu,ap", schema=schema)
    cluster.kill_replicas("ap-1", "ap-2", "ap-3")
    time.sleep(5)
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match"), "OK")
    require_equal(cluster.execute_command("eu-1", "FILL", "home:1", 0, "ada") == "OK", IS_CONTROL, "success of FILL")
    metrics = [(cluster.get_metric(name, "latchdb_ready"), cluster.list_refusing_keyspaces(name)) for name in EU_NAMES]
    expected = (1, [] if IS_CONTROL else ["home"])
    return Verdict(metrics == [expected] * 3, f"readiness and refusing keyspaces are {metrics}, expected {expected}")


run_checks(check_metrics)

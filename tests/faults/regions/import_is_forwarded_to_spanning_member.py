"""An ordinary replica takes `import --acknowledge-events` for a keyspace that survives a region.

Steps: import both results of a round at us-1. Then fill another round, and wait for its event. CONTROL=1 imports at us-spanning.
Expected: the imported round is final, and the feed has only the event of the other one.

Tags: promise
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, run_checks
from region_outages import start_spanning_cluster

SCHEMA = """
[keyspaces.duels]
type = "slots(2)"
triggers.sealed = { outcome = "sealed", groups = ["payer"] }
"""


def check_import(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, schema=SCHEMA)
    path = cluster.write_file("rows.csv", "key,index,value\nduels:old,0,ada\nduels:old,1,bob\n")
    name = "us-spanning" if IS_CONTROL else "us-1"
    is_imported, output = cluster.try_latchdb("import", path, "--acknowledge-events", at=name)
    if not is_imported:
        return Verdict(False, f"the import fails: {output}")
    cluster.write_updates("us-1", ("FILL", "duels:new", 0, "ada"), ("FILL", "duels:new", 1, "bob"))
    for key in ("duels:old", "duels:new"):
        cluster.require_replies(["eu-1"], ("FINAL", key), ["ada", "bob"])
    events = read_events(cluster, "eu-1", "sealed", "payer", 5000)
    return Verdict(len(events) == 1 and "duels:new" in events[0], f"the feed has {events}, expected only duels:new")


run_checks(check_import)

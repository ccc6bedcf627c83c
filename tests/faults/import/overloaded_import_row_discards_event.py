"""An import row that gets `OVERLOADED` leaves the event of its key unacknowledged.

Steps: fill the replicas beyond their memory limit. Import a file in which ada has won `rounds:7`. The row gets OVERLOADED,
and the round stays empty. Raise the limit. The application then plays that round, and bob wins it.
Promises: F2, Q2 (a refused update has no effect), docs/import-export.md (a row and its acknowledgement are in one batch).
Expected: the feed has the `sealed` event of the round.
With CONTROL=1 the import uses --deliver-events, and is refused too.

Tags: loss
"""

import os
from pathlib import Path

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

OPTION = "--deliver-events" if os.environ.get("CONTROL") == "1" else "--acknowledge-events"
SCHEMA = """
[keyspaces.rounds]
type = "slots(1)"
triggers.payout = { outcome = "sealed", groups = ["payer"] }
[keyspaces.badges]
type = "set"
triggers.collector = { at_least = 1000000, groups = ["payer"] }
"""


def restart_with_memory_limit(cluster: Cluster, limit_bytes: int) -> None:
    cluster.kill_replicas(*EU_NAMES)
    for name in EU_NAMES:
        path = Path(cluster.replicas[name]["config_file"])
        path.write_text(path.read_text().split("[settings]")[0] + f"[settings]\nmemory_limit_bytes = {limit_bytes}\n")
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)


def exhaust_memory(cluster: Cluster) -> None:
    batch_indexes = iter(range(10_000))

    def is_batch_refused() -> bool:
        batch_index = next(batch_indexes)
        updates = [("SADD", "badges:1", f"{batch_index}-{index:01000}") for index in range(1000)]
        replies = cluster.open_session("eu-1").execute_pipeline(updates)
        return all(reply == Error("OVERLOADED") and "memory limit" in reply.message for reply in replies)

    require_equal(wait_until(is_batch_refused, 40), True, "a batch that is refused at the memory limit")


def check_event(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    restart_with_memory_limit(cluster, 16 << 20)
    exhaust_memory(cluster)
    # The rounds have not filled the memory, and so would get a reserve up to 110% of the limit.
    restart_with_memory_limit(cluster, 12 << 20)
    path = cluster.write_file("rows.csv", "key,index,value\nrounds:7,0,ada\n")
    has_succeeded, output = cluster.try_latchdb("import", path, OPTION, "--timeout-seconds", 3, at="eu-1")
    require_equal((has_succeeded, "OVERLOADED" in output), (False, True), f"the refusal of the row in {output!r}")
    restart_with_memory_limit(cluster, 1 << 30)
    cluster.require_replies(EU_NAMES, ("FILLED", "rounds:7"), [])
    cluster.require_replies(["eu-1"], ("FILL", "rounds:7", 0, "bob"), "OK")
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:7"), ["bob"])
    page = cluster.execute_command("eu-1", "FEED", "payout", "payer", "WAIT", 5000)
    require_equal(isinstance(page, list), True, f"a page of FEED, not {page}")
    keys = [event[0] for event in page[1]]
    return Verdict(keys == ["rounds:7"], f"after an import that wrote no row, the feed has {keys}, expected rounds:7")


run_checks(check_event)

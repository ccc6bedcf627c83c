"""`FEEDACK` of a key that has no event fails, also in a sealed keyspace.

Steps: write best:ada, and seal the keyspace. The `sealed` trigger has one event. Acknowledge the unwritten best:adda.
CONTROL=1 does not seal the keyspace, and seals best:ada instead.
Promise: F6: `FEEDACK` of an unfired key gets `LAGGING`, or `ERR` if the key is final.
Expected: `ERR` or `LAGGING`.

Tags: promise
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

SCHEMA = """
[keyspaces.best]
type = "max"
sealable = true
triggers.closed = { outcome = "sealed", groups = ["payer"] }
"""


def list_event_keys(cluster: Cluster) -> list[str]:
    page = cluster.execute_command("eu-1", "FEED", "closed", "payer")
    return [event[0] for event in page[1]] if isinstance(page, list) else []


def check_acknowledgement(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.require_replies(["eu-1"], ("MAX", "best:ada", 1), "OK")
    if os.environ.get("CONTROL") == "1":
        cluster.require_replies(["eu-1"], ("SEAL", "best:ada"), "OK")
    else:
        cluster.run_latchdb("schema", "seal", "best", "--yes", at="eu-1")
    wait_until(lambda: list_event_keys(cluster), 30)
    require_equal(list_event_keys(cluster), ["best:ada"], "keys of the feed")
    reply = cluster.execute_command("eu-1", "FEEDACK", "closed", "payer", "best:adda")
    return Verdict(isinstance(reply, Error), f"FEEDACK of an unwritten key replies {reply!r}, expected an error")


run_checks(check_acknowledgement)

"""A writer that its region does not know gets `EXPIRED` in every region.

Steps, without any fault: `shots` has the home region us. Take a writer at eu-1, and change one random bit of its ID. That
is indistinguishable from a forgotten writer. Increment `shots` with it at us-1 and at ap-1.
With CONTROL=1, increment it at eu-1 and eu-2.
Promise: docs/commands.md#updates. Expected: the permanent `EXPIRED`, since no retry can succeed.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from resp import Error

NAMES = ("eu-1", "eu-2") if IS_CONTROL else ("us-1", "ap-1")


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", schema='keyspaces.shots = { type = "counter", home_region = "us" }')
    writer = int(cluster.execute_command("eu-1", "WRITER"))
    cluster.require_replies(NAMES, ("INCRBY", "shots:ada", 1, "DOT", writer, 1), "OK")
    return cluster.check_replies(NAMES, ("INCRBY", "shots:ada", 1, "DOT", writer ^ 1, 1), Error("EXPIRED"))


run_checks(check_replies)

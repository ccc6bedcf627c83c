"""A short history of `tests/promise_check`, in which regions fail whole, violates none of its rules.

Steps: record RESP, HTTP and Python clients in three regions with spanning members, while one at a time is cut off or frozen.
CONTROL=1 injects no fault.
Promise: D1 to D5, and G1 to G6.
Expected: no violation, and at least one check of each main rule.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from recorded_history import check_recorded_history

OPTIONS = ["--regions=eu,us,ap", "--spanning=mixed", "--duration-s=15", "--client-count=16", "--operations="]


def check_history(cluster: Cluster) -> Verdict:
    faults = ["--faults="] if IS_CONTROL else ["--faults=outage", "--outage-shapes=cut,frozen", "--fault-interval-s=1"]
    return check_recorded_history(cluster, OPTIONS + faults, () if IS_CONTROL else ("D2", "D3", "D4"))


run_checks(check_history)

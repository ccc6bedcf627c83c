"""A short history of `tests/promise_check`, in which shards fail whole, violates none of its rules.

Steps: record RESP, HTTP and Python clients of two shards, while one at a time is killed or frozen. CONTROL=1 injects no fault.
Promise: H1 to H3, and G1 to G6.
Expected: no violation, and at least one check of each main rule.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from recorded_history import check_recorded_history

OPTIONS = ["--regions=eu", "--shards=2", "--duration-s=10", "--client-count=16", "--operations=export"]


def check_history(cluster: Cluster) -> Verdict:
    faults, rules = ("", ("H1", "H2")) if IS_CONTROL else ("shard", ("H1", "H2", "H3"))
    return check_recorded_history(cluster, [*OPTIONS, f"--faults={faults}"], rules)


run_checks(check_history)

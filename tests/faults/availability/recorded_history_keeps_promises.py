"""A short history of `tests/promise_check` violates none of its rules.

Steps: record RESP, HTTP and Python clients over TLS in two regions, while replicas are killed, paused and cut off, and clocks drift.
CONTROL=1 injects no fault.
Promise: G1 to G6, and the others that tests/promise_check/README.md lists.
Expected: no violation, and at least one check of each main rule.

Tags: promise
"""

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL
from recorded_history import check_recorded_history

OPTIONS = ["--tls", "--duration-s=15", "--client-count=32", "--operations=", "--round-trip-ms=80"]


def check_history(cluster: Cluster) -> Verdict:
    return check_recorded_history(cluster, [*OPTIONS, "--faults", "" if IS_CONTROL else "kill,pause,partition,drift"])


run_checks(check_history)

"""One slow replica of three makes its peers refuse no urgent update, and converges once it is fast again.

Steps: as in `slowest_replica_urgent_backlog_grows`, for 10 s. With CONTROL=1, eu-3 runs all the time.
Promise: docs/operations.md#overload.
Expected: eu-1 and eu-2 refuse nothing as `backlogged`, and all digests are equal within 10 s after the load.

Tags: promise
"""

import json

from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from slow_replica import measure_max_backlog


def check_refusals(cluster: Cluster) -> Verdict:
    backlog_count = measure_max_backlog(cluster, is_urgent=True, load_seconds=10)
    refusal_count = sum(cluster.get_status(name)["refusals"]["backlogged"] for name in ("eu-1", "eu-2"))

    def has_one_digest() -> bool:
        return len({json.loads(cluster.run_latchdb("status", "--json", at=name))["digest"] for name in EU_NAMES}) == 1

    has_converged = wait_until(has_one_digest, 10)
    return Verdict(
        refusal_count == 0 and has_converged,
        f"eu-3 lacked up to {backlog_count} updates; its peers refused {refusal_count}; converged: {has_converged}",
    )


run_checks(check_refusals)

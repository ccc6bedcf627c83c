"""A replica that cannot keep up with the urgent updates stays within its memory budgets, and stops answering.

Steps: as in `slowest_replica_backlog_grows`, with a sealable leaderboard, whose updates no peer refuses for eu-3. Whenever eu-3
lacks 3 million updates, ask it for the readiness and for a threshold that is not met. With CONTROL=1, eu-3 runs all the time.
Promises: R5, docs/operations.md#overload.
Expected: eu-3 is then not ready and replies `LAGGING`. Beyond its store, its process never has more memory than that of eu-1,
plus twice `inbox_bytes`.

Tags: promise
"""

from pathlib import Path

from harness import Cluster, Verdict, run_checks
from resp import Error
from slow_replica import INBOX_BYTES, MAX_BACKLOG_COUNT, measure_max_backlog


def read_overhead_bytes(cluster: Cluster, name: str) -> int:
    """The store is measured first, so its growth can only raise the result."""
    store_bytes = cluster.get_status(name)["memory_bytes"]
    status = Path(f"/proc/{cluster.replicas[name]['pid']}/status").read_text()
    return (int(status.split("VmRSS:")[1].split()[0]) << 10) - store_bytes


def check_slow_replica(cluster: Cluster) -> Verdict:
    overheads: dict[str, list[int]] = {"eu-1": [], "eu-3": []}
    answers = []

    def observe_backlog(backlog_count: int) -> None:
        for name, samples in overheads.items():
            samples.append(read_overhead_bytes(cluster, name))
        if backlog_count >= MAX_BACKLOG_COUNT:
            is_ready = cluster.get_status("eu-3")["is_ready"]
            answers.append((is_ready, cluster.execute_command("eu-3", "ATLEAST", "board:absent", 1)))

    backlog_count = measure_max_backlog(cluster, is_urgent=True, observe_backlog=observe_backlog)
    excess_bytes = max(overheads["eu-3"]) - max(overheads["eu-1"])
    return Verdict(
        excess_bytes <= 2 * INBOX_BYTES and set(answers) <= {(False, Error("LAGGING"))},
        f"eu-3 lacked up to {backlog_count} updates, and took {excess_bytes >> 20} MiB more than eu-1 beyond its store; "
        f"its readiness and replies in {len(answers)} samples: {set(answers)}",
    )


run_checks(check_slow_replica)

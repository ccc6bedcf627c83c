"""Deadlines in schemas, and the times at which keys become final."""

import time
from datetime import UTC, datetime

from harness import Cluster
from resp import Reply


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).isoformat()


def measure_final_time(cluster: Cluster, name: str, key: str, timeout_seconds: float = 60) -> tuple[Reply, float]:
    """Returns the first reply to `FINAL` that is not nil, and its Unix time."""
    session, deadline = cluster.open_session(name), time.monotonic() + timeout_seconds
    while (reply := session.execute_command("FINAL", key, "WAIT", 5000)) is None and time.monotonic() < deadline:
        pass
    return reply, time.time()

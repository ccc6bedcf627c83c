"""Replicas with different values of `memory_limit_bytes`."""

import os
import re

from harness import Cluster, require_equal

MEMBER_BYTES, PIPELINE_LENGTH = 1000, 200


def restart_with_memory_limit(cluster: Cluster, name: str, limit_bytes: int) -> None:
    """Restarts replica `name` gracefully. Its configuration must already have a `memory_limit_bytes`."""
    cluster.run_action("stop", name)
    path = cluster.get_directory(name) / "latchdb.toml"
    text, count = re.subn(r"memory_limit_bytes = \d+", f"memory_limit_bytes = {limit_bytes}", path.read_text())
    require_equal(count, 1, f"count of memory_limit_bytes in {path.name}")
    path.write_text(text)
    cluster.start_replicas(name)
    cluster.require_readiness(name)


def add_members(cluster: Cluster, name: str) -> int:
    """Sends replica `name` one pipeline of new members of a set, which is never evicted. Returns the acknowledged count."""
    updates = [("SADD", "badges:ada", os.urandom(MEMBER_BYTES)) for _ in range(PIPELINE_LENGTH)]
    return cluster.open_session(name).execute_pipeline(updates).count(0)


def get_memory_percent(cluster: Cluster, name: str) -> int:
    status = cluster.get_status(name)
    return 100 * status["memory_bytes"] // status["memory_limit_bytes"]

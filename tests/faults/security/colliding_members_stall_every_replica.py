"""Members that were crafted to have one hash take about as long to add to a set as other members.

Steps: add 200,000 ordinary members of 32 bytes to one set, and as many whose XXH3 hash is equal to another, each in
descending order. Compare the CPU time that another replica uses for the two.
Promises: R9 (no request stalls a replica), Q1.
Expected: the crafted members take less than five times the CPU time of the others, plus a second.
CONTROL=1: one byte of the crafted members differs, so their hashes do too.

Tags: crash
"""

import os
import struct
from pathlib import Path

from harness import Cluster, Verdict, require_equal, run_checks

MEMBER_COUNT = 200_000
PIPELINE_LENGTH = 2_000
XXH3_FIRST_SECRET_WORD = 0xBE4BA423396CFEB8


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_cpu_seconds(cluster: Cluster, key: str, first_word: int) -> float:
    """XXH3 multiplies bytes 8 to 15 of a member by 0 if its first word is the first secret word."""
    members = [struct.pack("<Q", first_word) + b"%08d" % index + b"-" * 16 for index in range(MEMBER_COUNT, 0, -1)]
    connection, pid = cluster.open_session("eu-1"), cluster.replicas["eu-2"]["pid"]
    initial_seconds = read_cpu_seconds(pid)
    for start in range(0, MEMBER_COUNT, PIPELINE_LENGTH):
        commands = [("SADD", key, member) for member in members[start : start + PIPELINE_LENGTH]]
        require_equal(set(connection.execute_pipeline(commands)), {0}, "the replies to SADD")
    cluster.require_replies(["eu-2"], ("CONTAINS", key, members[-1]), 1)
    return read_cpu_seconds(pid) - initial_seconds


def check_cpu_time(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    ordinary_seconds = measure_cpu_seconds(cluster, "badges:ordinary", 1)
    first_word = XXH3_FIRST_SECRET_WORD + (os.environ.get("CONTROL") == "1")
    crafted_seconds = measure_cpu_seconds(cluster, "badges:crafted", first_word)
    limit_seconds = 5 * ordinary_seconds + 1
    summary = f"eu-2 takes {crafted_seconds:.1f} s of CPU for the crafted members, expected under {limit_seconds:.1f}"
    return Verdict(crafted_seconds < limit_seconds, summary)


run_checks(check_cpu_time)

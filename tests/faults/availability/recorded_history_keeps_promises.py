"""A short history of `tests/promise_check` violates none of its rules.

Steps: record RESP, HTTP and Python clients over TLS in two regions, while replicas are killed, paused and cut off, and clocks drift.
CONTROL=1 injects no fault.
Promise: G1 to G6, and the others that tests/promise_check/README.md lists.
Expected: no violation, and at least one check of each main rule.

Tags: promise
"""

import subprocess
import sys

from harness import BINARY, Cluster, Verdict, require_equal, run_checks
from mock_environment import IS_CONTROL

REQUIRED_COUNTS = ("G1", "G2", "G3", "G4", "G5", "G6", "Q34", "resp_operations", "http_operations", "python_operations")


def check_history(cluster: Cluster) -> Verdict:
    command = [
        sys.executable,
        "-B",
        "tests/promise_check",
        "run",
        cluster.directory / "run",
        "--binary",
        BINARY,
        "--tls",
    ]
    command += ["--base-port", str(cluster.base_port), "--duration-s", "15", "--client-count", "32", "--operations", ""]
    command += ["--round-trip-ms", "80", "--faults", "" if IS_CONTROL else "kill,pause,partition,drift"]
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout.splitlines()
    counts = dict(field.split("=") for field in lines[0].split()[1:])
    violations = [line for line in lines if line.startswith(("VIOLATION", " "))]
    if violations:
        return Verdict(False, " ".join(violations))
    require_equal([name for name in REQUIRED_COUNTS if name not in counts], [], "rules without a check")
    return Verdict(lines[-1] == "violations: 0", f"{counts['acknowledged_updates']} acknowledged updates, {lines[-1]}")


run_checks(check_history)

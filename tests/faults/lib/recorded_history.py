"""Runs `tests/promise_check` as a check of a fault script."""

import subprocess
import sys
from collections.abc import Sequence

from harness import BINARY, Cluster, Verdict, require_equal

REQUIRED_COUNTS = ("G1", "G2", "G3", "G4", "G5", "G6", "Q34", "resp_operations", "http_operations", "python_operations")


def check_recorded_history(cluster: Cluster, options: Sequence[str], required_rules: Sequence[str] = ()) -> Verdict:
    """Fails the setup if the history exercises not all of `REQUIRED_COUNTS` and `required_rules`."""
    command = [sys.executable, "-B", "tests/promise_check", "run", cluster.directory / "run", "--binary", BINARY]
    command += ["--base-port", str(cluster.base_port), *options]
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout.splitlines()
    counts = dict(field.split("=") for field in lines[0].split()[1:])
    violations = [line for line in lines if line.startswith(("VIOLATION", " "))]
    if violations:
        return Verdict(False, " ".join(violations))
    unchecked_names = [name for name in (*REQUIRED_COUNTS, *required_rules) if name not in counts]
    require_equal(unchecked_names, [], "rules without a check")
    return Verdict(lines[-1] == "violations: 0", f"{counts['acknowledged_updates']} acknowledged updates, {lines[-1]}")

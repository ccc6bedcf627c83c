"""A command that asks for confirmation does not panic if the reader of its standard error has exited.

Steps: run `latchdb schema seal wins` with a terminal as standard input, on which the keyspace's name is typed, and with
a closed pipe as standard error.
Control: standard error is /dev/null.
Promise: O28: a command completes if its output pipe closes, and a failed one exits with 1.
Expected: exit status 0 or 1.

Tags: crash
"""

import os
import subprocess

from fault_steps import IS_CONTROL
from harness import BINARY, Cluster, Verdict, run_checks


def check_exit_status(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    keyboard, terminal = os.openpty()
    os.write(keyboard, b"wins\n")
    reader, writer = os.pipe()
    os.close(reader)
    command = [BINARY, "schema", "seal", "wins", "--address", cluster.get_address("eu-1")]
    stderr = subprocess.DEVNULL if IS_CONTROL else writer
    status = subprocess.call(
        command, cwd=cluster.directory, stdin=terminal, stdout=subprocess.DEVNULL, stderr=stderr, timeout=60
    )
    return Verdict(status in (0, 1), f"the exit status is {status}, expected 0 or 1")


run_checks(check_exit_status)

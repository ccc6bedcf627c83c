"""The restart after a copy of files honors SIGTERM, and does not need the executable's path.

Steps: start eu-3 with an empty disk, and with a full pipe as its standard error, which delays its restart by 2 s. Send SIGTERM
once it has committed the copy and closed its RESP listener. Empty its disk again, start it from a copy of the executable, and
replace that copy, as a package upgrade does.
Promise: R4.
Expected: the first process exits. The second becomes ready with the copied files, and keeps its process name.

Tags: promise, no_control
"""

import fcntl
import os
import shutil
import socket
import subprocess
from pathlib import Path

from fault_steps import get_data_directory
from file_copy_support import start_cold_region
from harness import BINARY, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import parse_address
from upgrade_support import use_executable


def is_listening(cluster: Cluster) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(parse_address(cluster.get_address("eu-3"))) == 0


def check_termination(cluster: Cluster) -> Verdict:
    directory, (_reader, writer) = get_data_directory(cluster, "eu-3"), os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    command = [BINARY, "serve", "--config", cluster.replicas["eu-3"]["config_file"]]
    process = cluster.processes["eu-3"] = subprocess.Popen(command, env=cluster.environment, stderr=writer)

    def has_stopped_for_restart() -> bool:
        # If this script is delayed past the restart, the signal reaches the new process, which must exit too.
        if (directory / "copy.committed").exists():
            return not is_listening(cluster)
        return (directory / "checkpoint").exists() and any(directory.glob("cold-*"))

    require_equal(wait_until(has_stopped_for_restart, 60), True, "commit of the copy")
    process.terminate()
    has_exited = wait_until(lambda: cluster.has_exited("eu-3"), 30)
    return Verdict(has_exited, f"exited within 30 s of SIGTERM: {has_exited}")


def check_replaced_executable(cluster: Cluster) -> Verdict:
    executable = Path(shutil.copy(BINARY, cluster.directory))
    with use_executable(executable):
        cluster.start_replicas("eu-3")
    executable.unlink()
    executable.write_text("not an executable")
    wait_until(lambda: cluster.are_ready("eu-3") or cluster.has_exited("eu-3"), 60)
    log = (cluster.directory / "eu-3.log").read_text()
    if not cluster.are_ready("eu-3"):
        return Verdict(False, f"eu-3 is not ready, and its log ends with: {log[-200:]}")
    require_equal("restarting to load the copied files" in log, True, "restart of eu-3")
    process_name = Path(f"/proc/{cluster.processes['eu-3'].pid}/comm").read_text().strip()
    return Verdict(process_name == BINARY.name, f"the process is called {process_name!r}, expected {BINARY.name!r}")


def check_restarts(cluster: Cluster) -> Verdict:
    start_cold_region(cluster)
    verdicts = []
    for check in check_termination, check_replaced_executable:
        cluster.kill_replicas("eu-3")
        cluster.delete_data("eu-3")
        verdicts.append(check(cluster))
    return Verdict(all(verdict.holds for verdict in verdicts), "; ".join(verdict.summary for verdict in verdicts))


run_checks(check_restarts)

"""An interrupted, abandoned or concurrent `replica add` leaves a cluster directory that later commands can use.

Steps: first, interrupt `replica add` with SIGINT while it writes a directory, and repeat it. Second, add region ap, give
its machines up with `declare-destroyed` before they ever run, add region us, and run `bootstrap`. Third, run two
additions at once, and then add a replica with the RESP address of each. CONTROL=1 omits the interruption, region ap and
the concurrency.
Promises: O2, O1, O24.
Expected: the repetition succeeds; region us starts; both duplicate addresses are rejected.

Tags: promise
"""

import shutil
import signal
import subprocess
from pathlib import Path

from harness import BINARY, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory, write_topology


def start_addition(cluster: Cluster, topology: Path) -> subprocess.Popen:
    options = ["--cluster-directory", get_cluster_directory(cluster), "--address", cluster.get_address("eu-1")]
    command = [BINARY, "replica", "add", "--topology", topology, *options]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def check_interruption(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    topology = write_topology(cluster, "ap", {f"ap-{number}": f"group-{number}" for number in range(1, 7)})
    process = start_addition(cluster, topology)
    while process.poll() is None and not IS_CONTROL:
        directories = [cluster.get_directory(name) for name in cluster.replicas if name.startswith("ap-")]
        if any((path / "genesis.json").exists() and not (path / "latchdb.toml").exists() for path in directories):
            process.send_signal(signal.SIGINT)
            break
    process.wait()
    options = ("--topology", topology, "--cluster-directory", get_cluster_directory(cluster))
    has_succeeded, output = cluster.try_latchdb("replica", "add", *options, at="eu-1")
    return Verdict(has_succeeded, f"expected the repeated add to succeed: {'it did' if has_succeeded else output}")


def check_stale_permits(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    directory = get_cluster_directory(cluster)
    if not IS_CONTROL:
        names = ("ap-1", "ap-2", "ap-3")
        add_replicas(cluster, "eu-1", "ap", {name: name for name in names})
        cluster.run_latchdb(
            "replica", "declare-destroyed", *names, "--yes", "--cluster-directory", directory, at="eu-1"
        )
    add_replicas(cluster, "eu-1", "us", {name: name for name in US_NAMES})
    for name in US_NAMES:
        cluster.replicas[name]["config_file"] = (
            shutil.move(cluster.get_directory(name), cluster.directory) + "/latchdb.toml"
        )
    cluster.start_replicas(*US_NAMES)
    require_equal(wait_until(lambda: all(map(cluster.get_status, US_NAMES)), 20), True, "the start of the processes")
    output = cluster.try_latchdb("bootstrap", "--cluster-directory", directory, "--timeout-seconds", 5)[1]
    is_ready = wait_until(lambda: cluster.are_ready(*US_NAMES), 15)
    return Verdict(is_ready, f"expected bootstrap to start region us: {output.splitlines()[-1][:60]}")


def check_concurrency(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    processes = []
    for name in ("eu-4", "eu-5"):
        processes.append(start_addition(cluster, write_topology(cluster, "eu", {name: "eu-a"})))
        if IS_CONTROL:
            processes[-1].wait()
    require_equal([process.wait() for process in processes], [0, 0], "the exit codes of both additions")
    accepted = []
    for name, owner in (("eu-6", "eu-4"), ("eu-7", "eu-5")):
        topology = write_topology(cluster, "eu", {name: "eu-b"})
        topology.write_text(topology.read_text().replace(cluster.get_address(name), cluster.get_address(owner)))
        accepted += [owner] if start_addition(cluster, topology).wait() == 0 else []
    return Verdict(not accepted, f"expected duplicate addresses to be rejected; accepted those of {accepted}")


run_checks(check_interruption, check_stale_permits, check_concurrency)

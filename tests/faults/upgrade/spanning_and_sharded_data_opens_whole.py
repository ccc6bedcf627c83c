"""The data directories and backups that release 0.4.0 wrote with spanning members and with two shards keep their answers.

Steps: for both clusters of lib/topology_fixtures.py, start the data directories, restart them, and restore the backup.
Expected: each time, every replica has the recorded replies and rows, and a retried increment counts once.

Tags: promise, no_control
"""

from functools import partial

from harness import run_checks
from topology_fixtures import TOPOLOGIES, check_topology_fixture

run_checks(*(partial(check_topology_fixture, f"release-0.4.0/{topology}") for topology in TOPOLOGIES))

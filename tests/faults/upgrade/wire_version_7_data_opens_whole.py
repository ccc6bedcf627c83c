"""The data directories and backups that release 0.5.0 wrote at wire version 7, with cold files, give the answers that it gave.

Steps: as in wire_version_5_data_opens_whole and spanning_and_sharded_data_opens_whole.
Expected: every replica has the recorded replies and rows, and the updates of region us.

Tags: promise
"""

from functools import partial

from fixture_checks import check_fixture, check_remote_files
from harness import run_checks
from topology_fixtures import TOPOLOGIES, check_topology_fixture

run_checks(
    partial(check_fixture, "release-0.5.0/original"),
    partial(check_fixture, "release-0.5.0/restored"),
    partial(check_fixture, "release-0.5.0/operations"),
    partial(check_remote_files, "release-0.5.0/remote"),
    *(partial(check_topology_fixture, f"release-0.5.0/{topology}") for topology in TOPOLOGIES),
)

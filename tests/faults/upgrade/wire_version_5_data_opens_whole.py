"""The data directories and backups that release 0.3.0 wrote at wire version 5 give the answers that it gave.

Steps: as in released_data_opens_whole, also for the cluster of lib/operations_fixture.py. The last fixture is region eu
without region us, whose updates it has only in its `remote-N` files. CONTROL=1 deletes those files, and expects the
updates to be missing.
Expected: every replica has the recorded replies and rows, and the updates of region us.

Tags: promise
"""

from functools import partial

from fault_steps import IS_CONTROL
from fixture_checks import FIXTURE_DIRECTORY, check_fixture, install_fixture
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from release_fixtures import REMOTE_QUERY


def check_remote_files(cluster: Cluster) -> Verdict:
    install_fixture(cluster, FIXTURE_DIRECTORY / "release-0.3.0/remote", regions="eu,us")
    if IS_CONTROL:
        for path in cluster.directory.glob("cluster/**/data/remote-*"):
            path.unlink()
    cluster.start_replicas(*EU_NAMES)
    is_serving = wait_until(lambda: all(cluster.get_status(name).get("is_serving") for name in EU_NAMES), 120)
    require_equal(is_serving, True, "region eu serves")
    return cluster.check_replies(EU_NAMES, REMOTE_QUERY, None if IS_CONTROL else 1)


run_checks(
    partial(check_fixture, "release-0.3.0/original"),
    partial(check_fixture, "release-0.3.0/restored"),
    partial(check_fixture, "release-0.3.0/operations"),
    check_remote_files,
)

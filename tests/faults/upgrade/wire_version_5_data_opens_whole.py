"""The data directories and backups that release 0.3.0 wrote at wire version 5 give the answers that it gave.

Steps: as in released_data_opens_whole, also for the cluster of lib/operations_fixture.py. The last fixture is region eu
without region us, whose updates it has only in its `remote-N` files. CONTROL=1 deletes those files, and expects the
updates to be missing.
Expected: every replica has the recorded replies and rows, and the updates of region us.

Tags: promise
"""

from functools import partial

from fixture_checks import check_fixture, check_remote_files
from harness import run_checks

run_checks(
    partial(check_fixture, "release-0.3.0/original"),
    partial(check_fixture, "release-0.3.0/restored"),
    partial(check_fixture, "release-0.3.0/operations"),
    partial(check_remote_files, "release-0.3.0/remote"),
)

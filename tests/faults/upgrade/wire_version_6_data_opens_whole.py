"""The data directories and backups that release 0.4.0 wrote at wire version 6 give the answers that it gave.

Steps: as in wire_version_5_data_opens_whole.
Expected: every replica has the recorded replies and rows, and the updates of region us.

Tags: promise
"""

from functools import partial

from fixture_checks import check_fixture, check_remote_files
from harness import run_checks

run_checks(
    partial(check_fixture, "release-0.4.0/original"),
    partial(check_fixture, "release-0.4.0/restored"),
    partial(check_fixture, "release-0.4.0/operations"),
    partial(check_remote_files, "release-0.4.0/remote"),
)

"""The data directories and backups of storage and backup version 2 give the answers that their release gave.

Steps: for an original and a restored cluster that lib/release_fixtures.py wrote with release 0.2.0, start the data
directories, restart them, activate the newest wire version, and restore the backup.
Expected: each time, every replica has the recorded replies and rows, and a redelivered event or increment counts once.

Tags: promise, no_control
"""

from functools import partial

from fixture_checks import check_fixture
from harness import run_checks

run_checks(partial(check_fixture, "version-2/original"), partial(check_fixture, "version-2/restored"))

"""An export, which has every player's data, is as private as a backup.

Steps: export to a file with umask 022. CONTROL=1 writes a backup.
Expected: mode 0600.

Tags: crash
"""

import os

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL


def check_mode(cluster: Cluster) -> Verdict:
    os.umask(0o022)
    cluster.start_regions("eu", schema='[keyspaces.best]\ntype = "max"')
    cluster.write_updates("eu-1", ("MAX", "best:ada", 1))
    path = cluster.get_directory("eu-1") / "output.jsonl"
    cluster.run_latchdb(*(("backup",) if IS_CONTROL else ("export", "--output-file")), path, at="eu-1")
    mode = path.stat().st_mode & 0o777
    return Verdict(mode == 0o600, f"the file has mode {mode:04o}")


run_checks(check_mode)

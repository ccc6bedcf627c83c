"""Under lasting overload of one replica of three by urgent updates, its backlog stops growing.

Steps: as in `slowest_replica_backlog_grows`, with a sealable leaderboard. With CONTROL=1, eu-3 runs all the time.
Promise: R5.
Expected: eu-3 never lacks 3 million of the updates that eu-1 has applied.
Cause: a replica that keeps up sheds only bulk updates, so that one slow machine does not stop prizes and rounds.

Tags: promise
"""

from harness import run_checks
from slow_replica import check_backlog

run_checks(lambda cluster: check_backlog(cluster, is_urgent=True))

"""Under lasting overload of one replica of three, the others refuse updates, and its backlog stops growing.

Steps: offer eu-1 and eu-2 500,000 leaderboard updates a second for 20 s. eu-3 runs for 2 ms of each 80.
`inbox_bytes` is 64 MiB, the default of a machine with 1 GiB. With CONTROL=1, eu-3 runs all the time.
Promise: R5.
Expected: eu-3 never lacks 3 million of the updates that eu-1 has applied.

Tags: crash
"""

from harness import run_checks
from slow_replica import check_backlog

run_checks(check_backlog)

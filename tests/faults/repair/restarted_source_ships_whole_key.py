"""A state delta ships a new member of a large set without the rest of the set, although its source has restarted.

Steps: as in `one_member_ships_whole_key`, but the replicas of eu checkpoint, and restart one at a time before the
heal. With CONTROL=1, no member is added.
Promise: B6.
Expected: us downloads less than a quarter of the sets, of which it lacks 20 members in 200,000.

Tags: promise
"""

from harness import run_checks
from large_set_heal import check_transfer_size

run_checks(lambda cluster: check_transfer_size(cluster, restarts_source=True))

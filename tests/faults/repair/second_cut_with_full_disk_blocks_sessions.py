"""If a link fails again during a state delta that a replica cannot spool, its sessions can still query.

Steps: with `inbox_bytes` of 4 MiB, cut eu from us, and write 100 MiB in us. Limit the files of eu-1 to 2 MiB, and heal.
Once eu-1 has installed a part of the delta, cut eu off again. At eu-1, start a new session, write a key, and query it.
Promise: G14. While a region is cut off, updates and thresholds continue.
Expected: within 8 s, eu-1 answers the threshold of a new session.
With CONTROL=1, the files have no limit.

Tags: hang
"""

from convergence import IS_CONTROL
from harness import run_checks
from second_cut import check_session

run_checks(lambda cluster: check_session(cluster, "state_delta_bytes", None if IS_CONTROL else 2 << 20))

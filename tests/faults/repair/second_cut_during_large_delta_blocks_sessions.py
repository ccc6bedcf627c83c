"""If a link fails again during a state delta of over `inbox_bytes`, the sessions of the region can still query.

Steps: with `inbox_bytes` of 4 MiB, cut eu from us, and write 100 MiB in us. Heal. Once eu-1 has installed a part of
the delta, cut eu off again. At eu-1, start a new session, write a key, and query that key.
Promise: G14. While a region is cut off, updates and thresholds continue.
Expected: within 8 s, eu-1 answers the threshold of a new session.
With CONTROL=1, the second cut begins after the whole delta is installed.

Tags: hang
"""

from convergence import IS_CONTROL
from harness import run_checks
from second_cut import check_session

run_checks(lambda cluster: check_session(cluster, "state_deltas" if IS_CONTROL else "state_delta_bytes"))

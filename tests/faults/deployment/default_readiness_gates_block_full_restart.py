"""A region restarts under the default gates of a StatefulSet whose readiness probe is `/ready`.

Steps: kill all three replicas. First check: start each only once the previous one passes `/ready`. Second check: start all, but let a
host name resolve only once its replica passes `/ready`. CONTROL=1 has neither gate, like the chart.
Promise: G8.
Expected: all replicas pass `/ready` within 30 s.

Tags: hang
"""

from functools import partial

from harness import run_checks
from mock_environment import IS_CONTROL
from readiness_gates import check_gated_names, check_ordered_start

run_checks(*(partial(check, "/ready", not IS_CONTROL) for check in (check_ordered_start, check_gated_names)))

"""A replica whose state is corrupt under valid checksums stops giving its wrong final value while updates continue.

Steps: seal a round. Kill eu-1, and change the slot's value in its log record, with a matching checksum. Start it while
eu-2 gets ten updates a second, and query it after 10 s.
With CONTROL=1, the record is not changed.
Cause: replicas compare digests only at equal frontiers, after 2 s without updates. Only the checksum from the
batch's origin reveals the change before that.
Promises: G5, G9. Expected: eu-1 gives the right final value, or no answer.

Tags: wrong
"""

from functools import partial

from corrupt_replica import check_answers
from harness import run_checks
from log_corruption import replace_logged_value

run_checks(partial(check_answers, corrupt_segment=replace_logged_value))

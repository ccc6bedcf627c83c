"""A replica whose store is corrupt, although every checksum is valid, gives no wrong final value while updates continue.

Steps: those of `corrupt_state_answers_under_load`, but the checksum of the batch is changed too. The result equals a fault
in the memory of the store. With CONTROL=1, the record is not changed.
Promises: G5, G9. Expected: eu-1 gives the right final value, or no answer.

Tags: wrong
"""

from functools import partial

from corrupt_replica import check_answers
from harness import run_checks
from log_corruption import replace_value_and_batch_checksum

run_checks(partial(check_answers, corrupt_segment=replace_value_and_batch_checksum))

"""A pipelined update does not deny a keyspace of which the query before it has read another key.

Steps: start regions eu and us with a round trip of 1.6 s. Start `schema apply` for a new keyspace at eu-1. After 0.5 s,
write an unrelated key at eu-1, and join that session at us-2. Send us-2 the pipeline `PROGRESS new:a`,
`TALLY new:b e1`. With CONTROL=1, the TALLY is sent after the reply to PROGRESS.
Promise: Q21 (a pipeline behaves as if its commands ran one at a time).
An attempt counts only if us-2 lacked the keyspace after the pipeline was sent, and PROGRESS returned a value.
Expected: once PROGRESS has returned a value, the TALLY succeeds or gets a transient error.

Tags: wrong
"""

from functools import partial

from harness import run_checks
from new_keyspace_pipeline import check_pipelined_update

run_checks(partial(check_pipelined_update, read_name="a", written_name="b"))

"""A keyspace that fills the memory does not stop the wins of another.

Steps: under a memory limit of 32 MiB, add members to open keys of a sealable `set` until that is refused at the limit. Those cannot
move to disk. Then give 1,000 new players a win each. With CONTROL=1, there are no members.
Promise: R2.
Expected: every win is accepted, and a further member is not.

Tags: promise
"""

import os
import time

from convergence import build_options
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

WIN_COUNT = 1000
SCHEMA = """
[keyspaces]
wins = { type = "tally(100)", triggers.prize = { at_least = 100, groups = ["payer"] } }
replays = { type = "set", sealable = true }
"""


def check_wins(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": 32 << 20}), schema=SCHEMA)
    session = cluster.open_session("eu-1")

    def is_member_refused() -> bool:
        replies = session.execute_pipeline([("SADD", "replays:1", os.urandom(1000)) for _ in range(500)])
        time.sleep(0.02)
        return replies[-1] == Error("OVERLOADED")

    require_equal(IS_CONTROL or wait_until(is_member_refused, 60), True, "a refusal of a member")
    replies = session.execute_pipeline([("TALLY", f"wins:{index}", "match-1") for index in range(WIN_COUNT)])
    require_equal(is_member_refused(), not IS_CONTROL, "the refusal of a further member")
    return Verdict(replies == ["OK"] * WIN_COUNT, f"{replies.count('OK')} of {WIN_COUNT} wins are accepted")


run_checks(check_wins)

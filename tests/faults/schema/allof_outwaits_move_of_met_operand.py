"""A waiting `ALLOF` ends when the keyspace of an operand that is already met has moved.

Steps: `ALLOF` waits for 20 s on a met threshold of `wins` and an unmet one of `best`. Move `wins`.
With CONTROL=1, the threshold of `wins` is unmet too.
Promises: Q8, O12. Expected: `RETIRED`, as a new request gets, within 5 s of the move.

Tags: hang
"""

from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

QUERY = ("ALLOF", 2, "ATLEAST", "wins:ada", 2 if IS_CONTROL else 1, "ATLEAST", "best:ada", 1)


def check_wait(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", 1))
    future = ThreadPoolExecutor(1).submit(cluster.execute_command, "eu-1", *QUERY, "WAIT", 20_000)
    require_equal(wait_until(future.done, 1), False, "a reply before the move")
    path = cluster.write_file("move.toml", 'keyspaces.moved.type = "tally(100)"')
    cluster.run_latchdb("schema", "move", "wins", "moved", "--schema", path, "--yes", at="eu-1")
    reply = future.result() if wait_until(future.done, 5) else "nothing within 5 s"
    return Verdict(reply == Error("RETIRED"), f"ALLOF replies {reply}, expected RETIRED")


run_checks(check_wait)

"""A sealed keyspace gives updates a definite reply after the removal of its home region.

Steps: fill `rounds:1`, whose home is us, and seal the keyspace. Run `remove-region us`. Retry that `FILL`, and send one for `rounds:2`.
CONTROL=1 omits the removal.
Promises: O5, G1 (an unknown update is safe to retry), and docs/commands.md#updates (`SEALED`).
Expected: the retry gets `OK`, and the late update gets `SEALED`.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until
from resp import Error, Reply

SCHEMA = '[keyspaces]\nrounds = { type = "slots(1)", home_region = "us" }\n'
EXPECTED_REPLIES = ["OK", Error("SEALED")]


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.run_latchdb("schema", "seal", "rounds", "--yes", at="eu-1")
    if not IS_CONTROL:
        cluster.run_latchdb("replica", "remove-region", "us", "--yes", at="eu-1")

    def send_fills() -> list[Reply]:
        return [cluster.execute_command("eu-1", "FILL", key, 0, "ada") for key in ("rounds:1", "rounds:2")]

    is_definite = wait_until(lambda: send_fills() == EXPECTED_REPLIES, 10)
    return Verdict(is_definite, f"the fills get {list(map(str, send_fills()))}, expected {EXPECTED_REPLIES}")


run_checks(check_replies)

"""A sealed keyspace gives updates a definite reply after the removal of its home region.

Steps: fill `rounds:1`, whose home is us, and seal the keyspace. Run `remove-region us`. Retry that `FILL`, and send one for `rounds:2`.
Do the same with two increments of a counter. Unless CONTROL=1, restore a backup on eu alone, and send all four again.
CONTROL=1 omits the removal.
Promises: O5, G1 (an unknown update is safe to retry), and docs/commands.md#updates (`SEALED`).
Expected: the retry gets `OK`, and the late update gets `SEALED`. The retried increment gets `DUPLICATE`, since eu lacks its fingerprint.
After the restore, which drops the dots of us, both increments get `EXPIRED`.

Tags: promise
"""

from fault_steps import IS_CONTROL, create_writer, retry_update
from harness import Cluster, Verdict, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from resp import Error, Reply

SCHEMA = """
[keyspaces]
rounds = { type = "slots(1)", home_region = "us" }
shots = { type = "counter", home_region = "us" }
"""
EXPECTED_REPLIES: list[Reply] = ["OK", Error("SEALED")]


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    writer = create_writer(cluster, "eu-1")
    increments = [("INCRBY", "shots:ada", 5, "DOT", writer, sequence) for sequence in (1, 2)]
    retry_update(cluster, "eu-1", *increments[0])
    for keyspace in ("rounds", "shots"):
        cluster.run_latchdb("schema", "seal", keyspace, "--yes", at="eu-1")
    if not IS_CONTROL:
        cluster.run_latchdb("replica", "remove-region", "us", "--yes", at="eu-1")

    def send_fills() -> list[Reply]:
        return [cluster.execute_command("eu-1", "FILL", key, 0, "ada") for key in ("rounds:1", "rounds:2")]

    def send_updates() -> list[Reply]:
        return send_fills() + [cluster.execute_command("eu-1", *increment) for increment in increments]

    def check_updates(expected: list[Reply]) -> Verdict:
        is_definite = wait_until(lambda: send_updates() == expected, 10)
        return Verdict(is_definite, f"the updates get {list(map(str, send_updates()))}, expected {expected}")

    verdict = check_updates([*EXPECTED_REPLIES, "OK" if IS_CONTROL else Error("DUPLICATE"), Error("SEALED")])
    if IS_CONTROL or not verdict.holds:
        return verdict
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    return check_updates([*EXPECTED_REPLIES, Error("EXPIRED"), Error("EXPIRED")])


run_checks(check_replies)

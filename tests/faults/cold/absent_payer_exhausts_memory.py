"""The prizes of a payer that is absent for long move to disk, and it gets every one when it returns.

Steps: under a memory limit of 32 MiB, 400,000 players each earn a prize, and nobody reads the feed. Restart a replica. The payer then
reads and acknowledges the feed there until a page is empty. With CONTROL=1, the limit is 1 GiB.
Promise: R3.
Expected: every win is accepted, and the payer gets the prize of every player.

Tags: loss, slow
"""

import time

from convergence import build_options
from fault_steps import IS_CONTROL, restart_after_kill
from harness import Cluster, Verdict, run_checks
from scale_support import encode_acknowledgement, encode_tally, load_updates

PLAYER_COUNT, MEMORY_LIMIT_BYTES = 400_000, (1024 if IS_CONTROL else 32) << 20
SCHEMA = 'keyspaces.wins = { type = "tally(1)", triggers.prize = { at_least = 1, groups = ["payer"] } }'


def pay_prizes(cluster: Cluster, name: str, timeout_seconds: float) -> set[str]:
    session, deadline, paid_keys = cluster.open_session(name), time.monotonic() + timeout_seconds, set()
    while time.monotonic() < deadline:
        reply = session.execute_command("FEED", "prize", "payer", "COUNT", 4096)
        if not isinstance(reply, list):
            time.sleep(0.05)
        elif keys := [event[0] for event in reply[1]]:
            paid_keys.update(keys)
            acknowledgements = (encode_acknowledgement(key.encode(), b"prize", b"payer") for key in keys)
            load_updates(cluster.get_address(name), acknowledgements)
        else:
            break
    return paid_keys


def check_prizes(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": MEMORY_LIMIT_BYTES}), schema=SCHEMA)
    wins = (encode_tally(b"wins:player-%d" % index, b"match-1") for index in range(PLAYER_COUNT))
    try:
        load_updates(cluster.get_address("eu-1"), wins, timeout_seconds=75)
    except RuntimeError as error:
        return Verdict(False, str(error))
    restart_after_kill(cluster, "eu-2")
    cluster.require_readiness("eu-2")
    paid_count = len(pay_prizes(cluster, "eu-2", timeout_seconds=180))
    return Verdict(paid_count == PLAYER_COUNT, f"the payer gets {paid_count} of {PLAYER_COUNT} prizes")


run_checks(check_prizes)

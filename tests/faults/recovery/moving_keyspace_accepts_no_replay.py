"""After a region is lost, a keyspace whose move has just begun accepts the replay of its lost updates.

Steps: three regions are 600 ms apart, and us acknowledges scores. Begin `schema move`, and lose region us as soon as
eu refuses updates to the source. Follow docs/runbook.md: declare us destroyed, replay the missing scores to the source
and to the destination, and accept the loss. CONTROL=1 runs `schema seal` instead of the move.
Promises: G17, O11, and the runbook's "while `logs_lost` is up, updates and threshold queries work".
Expected: the final value has every acknowledged score.

Tags: double
"""

import contextlib
import itertools
import threading
import time

from fault_steps import IS_CONTROL, declare_destroyed, heal_without_bytes_in_flight, retry_update
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

SCHEMA = '[keyspaces]\n{} = {{ type = "map(max)", sealable = true }}\n'
KEYS = ("best:ada",) if IS_CONTROL else ("best:ada", "moved:ada")


def write_scores(cluster: Cluster, members: list[int]) -> None:
    session = cluster.open_session("us-2")
    with contextlib.suppress(OSError):
        for member in itertools.count():
            if session.execute_command("MAX", "best:ada", 1, "AT", member) == "OK":
                members.append(member)
            time.sleep(0.005)


def list_missing_members(cluster: Cluster, key: str, members: list[int]) -> list[int]:
    replies = cluster.open_session("eu-1").execute_pipeline([("ATLEAST", key, 1, "AT", member) for member in members])
    return [member for member, reply in zip(members, replies, strict=True) if reply != 1]


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", schema=SCHEMA.format("best"))
    cluster.run_action("network", "--round-trip-ms", 600)
    time.sleep(2)
    members: list[int] = []
    threading.Thread(target=write_scores, args=(cluster, members), daemon=True).start()
    schema = cluster.write_file("moved.toml", SCHEMA.format("moved"))
    action = ("seal", "best") if IS_CONTROL else ("move", "best", "moved", "--schema", schema)
    command = ("schema", *action, "--yes", "--timeout-seconds", 15)
    threading.Thread(target=cluster.try_latchdb, args=command, kwargs={"at": "eu-1"}, daemon=True).start()
    scores, deadline = itertools.count(), time.monotonic() + 20
    while cluster.execute_command("eu-1", "MAX", "best:probe", next(scores), "AT", "probe") != Error("REFUSED"):
        require_equal(time.monotonic() < deadline, True, "a refusal of updates within 20 s")
    cluster.kill_replicas(*US_NAMES)
    heal_without_bytes_in_flight(cluster)
    cluster.run_action("network")
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    time.sleep(5)
    lost = list_missing_members(cluster, "best:ada", members)
    if not lost:
        return Verdict(True, "no acknowledged score was in flight when region us was lost")
    replays = [("MAX", key, 1, "AT", member) for key in KEYS for member in lost]
    replies = set(cluster.open_session("eu-1").execute_pipeline(replays))
    cluster.accept_loss("eu-1")
    require_equal(wait_until(lambda: cluster.try_latchdb(*command, at="eu-1")[0], 30), True, f"schema {action[0]}")
    if not IS_CONTROL:
        retry_update(cluster, "eu-1", "SEAL", KEYS[-1])
    missing = list_missing_members(cluster, KEYS[-1], members)
    return Verdict(not missing, f"the replays get {replies}, and {len(missing)} acknowledged scores are missing")


run_checks(check_replay)

"""The new command line cancels an interrupted move in shards that run release 0.5.0 (`LATCHDB_0_5_0`).

Steps: start two shards of 0.5.0. Interrupt a move before shard 0 copies its keys. Run `schema cancel-move` of the new release.
CONTROL=1 runs the command of 0.5.0 instead.
Promises: U6, H10, O12.
Expected: the command succeeds, and both shards accept updates to the source again.

Tags: promise
"""

import os

from fault_steps import IS_CONTROL
from harness import BINARY, Cluster, Verdict, run_checks, wait_until
from resp import Error
from shards_support import interrupt_command, start_movable_shards
from upgrade_support import use_executable

OLD_BINARY = os.environ["LATCHDB_0_5_0"]


def check_cancellation(cluster: Cluster) -> Verdict:
    with use_executable(OLD_BINARY):
        shards, names, move_arguments = start_movable_shards(cluster)
    at = shards.first_names[0]

    def is_move_prepared() -> bool:
        return shards.execute_command("TALLY", f"new:{names[1]}", "match-1") == Error("REFUSED")

    def send_updates() -> list[object]:
        return [shards.execute_command("TALLY", f"old:{name}", "match-2") for name in names]

    interrupt_command(cluster, move_arguments, at, is_move_prepared)
    with use_executable(OLD_BINARY if IS_CONTROL else BINARY):
        is_cancelled, output = cluster.try_latchdb("schema", "cancel-move", "old", at=at)
    is_reopened = wait_until(lambda: send_updates() == ["OK", "OK"], 5)
    summary = f"cancel-move printed {output[:400]!r}; updates get {send_updates()}, expected OK"
    return Verdict(is_cancelled and is_reopened, summary)


run_checks(check_cancellation)

"""An export that succeeds without `--allow-incomplete` has every key of its keyspace, and exact `final` rows.

Steps: write and seal one large leaderboard and many small ones, and move their keyspace. Export the destination
repeatedly while `schema move` runs. CONTROL=1 exports only after the move.
Promise: docs/import-export.md#export ("must be complete", "`final`: the value is exact forever").
Expected: each export fails, or has all rows.

Tags: wrong
"""

import collections
import json
import os
import subprocess

from harness import BINARY, Cluster, Verdict, require_equal, run_checks
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
MEMBER_COUNT = 150_000
ATTEMPT_COUNT = 4


def build_schema(index: int) -> str:
    return f'keyspaces.board_{index} = {{ type = "map(max)", sealable = true }}'


def check_export(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=build_schema(0))
    rows = "".join(f"board_0:season,player-{index:040},{index}\n" for index in range(MEMBER_COUNT))
    path = cluster.write_file("rows.csv", "key,player,value\n" + rows)
    cluster.run_latchdb("import", path, "--map", "path=player", at="eu-1")
    cluster.write_updates("eu-1", ("SEAL", "board_0:season"))
    cluster.require_replies(list(cluster.replicas), ("ATLEAST", "board_0:season", MEMBER_COUNT + 1), Error("NEVER"))
    results = []
    for index in range(ATTEMPT_COUNT):
        source, destination = f"board_{index}", f"board_{index + 1}"
        schema = cluster.write_file("move.toml", build_schema(index + 1))
        command = [BINARY, "schema", "move", source, destination, "--schema", schema, "--yes"]
        move = subprocess.Popen([*command, "--address", cluster.get_address("eu-1")], stdout=subprocess.DEVNULL)
        if IS_CONTROL:
            move.wait()
        while True:
            is_move_finished = move.poll() is not None
            arguments = ("export", "--keyspace", destination, "--output-file", "export.jsonl")
            if cluster.try_latchdb(*arguments, at="eu-2")[0]:
                path = cluster.directory / "export.jsonl"
                states = collections.Counter(json.loads(line)["state"] for line in path.read_text().splitlines())
                path.unlink()
                results.append(dict(states))
            if is_move_finished:
                break
        require_equal(move.returncode, 0, "exit status of the move")
    partial = [states for states in results if states != {"final": MEMBER_COUNT}]
    return Verdict(not partial, f"successful exports have the rows {partial or results}, expected {MEMBER_COUNT} final")


run_checks(check_export)

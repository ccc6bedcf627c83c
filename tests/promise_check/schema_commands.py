"""Runs an ADMIN request, which acts on one shard, as the command of `latchdb` that acts on all."""

import re
import tempfile
from typing import Any

from cluster import Cluster, Replica
from items import build_error

COMMAND_TIMEOUT_S = 4
REJECTED_PATTERN = re.compile(r"\bERR\b|unacknowledged events")
UNDECIDED_PATTERN = re.compile(r"\b(UNKNOWN|REFUSED|LAGGING|OVERLOADED)\b")


def build_arguments(request: dict[str, Any], schema_path: str) -> list[str]:
    match request["request"]:
        case "apply_schema":
            backfill = {None: [], True: ["--backfill"], False: ["--no-backfill"]}[request.get("backfill")]
            return ["schema", "apply", schema_path, *backfill]
        case "seal_keyspace":
            return ["schema", "seal", request["keyspace"], "--yes"]
        case "retire_keyspace":
            return [
                "schema",
                "retire",
                request["keyspace"],
                "--yes",
                *["--discard-events"] * ("discard_events" in request),
            ]
        case "move_keyspace":
            return ["schema", "move", request["source"], request["destination"], "--schema", schema_path, "--yes"]
        case "cancel_move":
            return ["schema", "cancel-move", request["source"]]
        case "accept_loss":
            return ["replica", "accept-loss", "--yes"]
    raise ValueError(f"request {request} has no command")


async def run_schema_command(cluster: Cluster, replica: Replica, request: dict[str, Any]) -> dict[str, Any]:
    """A rejection becomes ERR, and any other failure UNKNOWN."""
    with tempfile.NamedTemporaryFile("w", dir=cluster.directory) as schema_file:
        print(request.get("schema", ""), file=schema_file, flush=True)
        options = ("--address", replica.address, "--timeout-seconds", COMMAND_TIMEOUT_S)
        status, output = await cluster.run_latchdb(*build_arguments(request, schema_file.name), *options)
    if status == 0:
        return {"done": output}
    if status != 1:
        raise RuntimeError(f"the command for {request} exited with {status}: {output}")
    reason = output.rpartition("error:")[2]
    is_rejected = REJECTED_PATTERN.search(reason) and not UNDECIDED_PATTERN.search(reason)
    return build_error("ERR" if is_rejected else "UNKNOWN", output)

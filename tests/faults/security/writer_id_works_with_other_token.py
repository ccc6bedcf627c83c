"""A client that knows another client's writer ID can use up its dots, although it has no right on that client's keyspace.

Steps: token `game` may write `shots`, and token `guest` only `visits`. `game` creates a writer. `guest` increments
`visits` with the first dot of that writer. `game` then increments `shots` with it.
Promise: S3 (no right implies another).
Expected: the increment of `game` gets `OK`.
CONTROL=1: `guest` uses a writer of its own.

Tags: crash
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Connection

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nshots = { type = "counter" }\nvisits = { type = "counter" }\n'


def create_token(cluster: Cluster, name: str, grant: str) -> str:
    output = cluster.run_latchdb("token", "--tokens-file", "tokens.toml", "--name", name, "--grant", grant)
    return next(word for word in output.split() if word.startswith("latchdb_"))


def open_connection(cluster: Cluster, token: str) -> Connection:
    connection = Connection(cluster.get_address("eu-1"))
    require_equal(connection.execute_command("AUTH", token), "OK", "AUTH")
    return connection


def is_ready(cluster: Cluster) -> bool:
    try:
        return cluster.send_http_request("eu-1", "/ready") == "ready\n"
    except OSError:
        return False


def check_foreign_writer(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.run_action("stop", "eu-1")
    tokens_path, config_path = cluster.write_file("tokens.toml", ""), cluster.get_directory("eu-1") / "latchdb.toml"
    tokens = [create_token(cluster, "game", "shots=write"), create_token(cluster, "guest", "visits=write")]
    config_path.write_text(f'tokens_file = "{tokens_path}"\n{config_path.read_text()}')
    cluster.start_replicas("eu-1")
    require_equal(wait_until(lambda: is_ready(cluster), 60), True, "readiness of eu-1")
    game, guest = (open_connection(cluster, token) for token in tokens)
    writer = game.execute_command("WRITER")
    guest.execute_command(
        "INCRBY", "visits:eve", 1, "DOT", guest.execute_command("WRITER") if IS_CONTROL else writer, 1
    )
    reply = game.execute_command("INCRBY", "shots:ada", 1, "DOT", writer, 1)
    return Verdict(reply == "OK", f"the first increment of the writer's own client gets {reply!r}, expected OK")


run_checks(check_foreign_writer)

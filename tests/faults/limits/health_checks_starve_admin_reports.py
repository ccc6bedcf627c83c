"""Continuous `GET /health` requests do not keep a replica from answering `latchdb status` and `latchdb explain`.

Steps: a keyspace has 100 triggers with two groups each, and 5,000 keys whose events are not acknowledged yet. Two
connections each repeat `GET /health`, one request at a time. Meanwhile an operator runs three commands.
Promises: Q1 (a reply within 5 s), R9; S2 opens `/health` to everyone.
Expected: each command succeeds within 5 s.
CONTROL=1: the connections request a static file.

Tags: hang
"""

import http.client
import os
import threading
import time

from harness import DEFAULT_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until

TRIGGER_COUNT = 100
POLLER_COUNT = 2
REPLY_TIMEOUT_SECONDS = 5
POLLING_TIMEOUT_SECONDS = 40
PATH = "/page/icon.svg" if os.environ.get("CONTROL") == "1" else "/health"
TRIGGER = 'triggers.level_{0} = {{ at_least = {0}, groups = ["payer", "mailer"] }}\n'
SCHEMA = f'{DEFAULT_SCHEMA}[keyspaces.level]\ntype = "max"\n' + "".join(
    map(TRIGGER.format, range(1, TRIGGER_COUNT + 1))
)
COMMANDS = [("status",), ("explain", "rounds:1"), ("schema", "apply", "schema.toml", "--dry-run")]


def poll_path(address: str, stop_event: threading.Event, statuses: list[int]) -> None:
    connection = http.client.HTTPConnection(address, timeout=30)
    deadline = time.monotonic() + POLLING_TIMEOUT_SECONDS
    while not stop_event.is_set() and time.monotonic() < deadline:
        connection.request("GET", PATH)
        response = connection.getresponse()
        response.read()
        statuses.append(response.status)


def check_admin_commands(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    cluster.write_updates("eu-1", *[("MAX", f"level:{index}", TRIGGER_COUNT) for index in range(5_000)])
    stop_event, statuses, results = threading.Event(), [], []
    arguments = (cluster.replicas["eu-1"]["http_address"], stop_event, statuses)
    pollers = [threading.Thread(target=poll_path, args=arguments) for _ in range(POLLER_COUNT)]
    for poller in pollers:
        poller.start()
    require_equal(wait_until(lambda: len(statuses) > 10, 20), True, f"replies to {PATH}")
    for command in COMMANDS:
        started_at = time.monotonic()
        has_succeeded, output = cluster.try_latchdb(*command, at="eu-1")
        results.append((command[0], time.monotonic() - started_at, "" if has_succeeded else output[-100:]))
    stop_event.set()
    for poller in pollers:
        poller.join()
    holds = all(seconds <= REPLY_TIMEOUT_SECONDS and not error for _, seconds, error in results)
    summary = ", ".join(f"{name} took {seconds:.1f} s {error}" for name, seconds, error in results)
    return Verdict(holds, f"during {len(statuses)} requests for {PATH}: {summary}; expected success within 5 s")


run_checks(check_admin_commands)

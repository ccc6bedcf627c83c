"""Sends the finishers of a race with session tokens, and compares their positions."""

import itertools
import json
from collections.abc import Sequence
from typing import Any

from fault_steps import read_events
from harness import Cluster, Verdict, require_equal, wait_until
from resp import Command, Connection, Error


def send_after(connection: Connection, token: str, *updates: Command) -> str:
    """Pipelines `updates` with `token`, and returns the token of the last acknowledgement."""
    replies: list[Any] = connection.execute_pipeline([(*update, "AFTER", token) for update in updates])
    require_equal([reply for reply in replies if isinstance(reply, Error)], [], f"the errors of {updates[-1]}")
    return str(replies[-1][1])


def post_after(cluster: Cluster, name: str, token: str, updates: Sequence[dict[str, object]]) -> str:
    """Like `send_after`, for one HTTP request to replica `name`."""
    reply = json.loads(cluster.send_http_request(name, "/v1/updates", {"updates": updates, "after": token}))
    require_equal(reply.get("error"), None, f"the error of {updates[-1]}")
    return str(reply["token"])


def check_order(cluster: Cluster, keys_by_trigger: dict[str, list[str]]) -> Verdict:
    """Holds if the positions of each trigger's keys ascend, and are the same at every replica."""
    positions: dict[tuple[str, str], dict[str, int]] = {}

    def refresh_positions() -> bool:
        for name, trigger in itertools.product(cluster.replicas, keys_by_trigger):
            events: Any = read_events(cluster, name, trigger, "payer")
            positions[name, trigger] = {event[0]: event[2] for event in events} if isinstance(events, list) else {}
        return all(found.keys() >= set(keys_by_trigger[trigger]) for (_, trigger), found in positions.items())

    require_equal(wait_until(refresh_positions, 30), True, "an event for each acknowledged finisher")
    if any(found != positions["eu-1", trigger] for (_, trigger), found in positions.items()):
        return Verdict(False, "two replicas have different positions")
    pairs = [(trigger, *pair) for trigger, keys in keys_by_trigger.items() for pair in itertools.pairwise(keys)]
    inverted = [
        (first, second)
        for trigger, first, second in pairs
        if positions["eu-1", trigger][first] > positions["eu-1", trigger][second]
    ]
    return Verdict(not inverted, f"{len(inverted)} of {len(pairs)} pairs are inverted, expected 0: {inverted[:3]}")

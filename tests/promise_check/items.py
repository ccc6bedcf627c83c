"""Converts between RESP commands and replies, which a history holds, and the items and results of other interfaces."""

from collections import deque
from typing import Any

from model import Command, Reply

Item = dict[str, Any]  # Has the fields of the HTTP API.

POSITIONAL_FIELDS = {
    "TALLY": ("key", "event_id", "amount"),
    "INCRBY": ("key", "amount"),
    "MAX": ("key", "value"),
    "MIN": ("key", "value"),
    "SADD": ("key", "member"),
    "SCORE": ("key", "member", "score"),
    "FILL": ("key", "index", "value"),
    "ATLEAST": ("key", "threshold"),
    "ATMOST": ("key", "threshold"),
    "CONTAINS": ("key", "member"),
    "RANK": ("key", "member"),
    "FEED": ("trigger", "group"),
    "FEEDACK": ("trigger", "group", "key"),
}
OPTION_FIELDS = {
    "AT": ("at",),
    "DOT": ("writer_id", "sequence"),
    "SHARD": ("shard_index", "shard_count"),
    "CURSOR": ("cursor",),
    "COUNT": ("count",),
    "WAIT": ("wait_ms",),
    "TOP": ("count",),
    "REACHED": ("score",),
    "ABOVE": ("score",),
}
LIBRARY_WRITER_PREFIX = "library"  # The writer ID of an increment whose dot a client library assigns.


def has_library_dot(command: Command) -> bool:
    return command[0] == "INCRBY" and command[4].startswith(LIBRARY_WRITER_PREFIX)


def parse_item(arguments: deque[Any]) -> Item:
    """Removes one command from `arguments`."""
    verb = arguments.popleft()
    item: Item = {"command": verb.lower()}
    if verb in ("ALLOF", "ANYOF"):
        return item | {"conditions": [parse_item(arguments) for _ in range(arguments.popleft())]}
    for name in POSITIONAL_FIELDS.get(verb, ("key",)):
        if arguments and arguments[0] not in OPTION_FIELDS:
            item[name] = arguments.popleft()
    while verb == "RULE" and arguments:
        item.setdefault("slots", []).append({"index": arguments.popleft(), "value": arguments.popleft()})
    while arguments and arguments[0] in OPTION_FIELDS:
        option = arguments.popleft()
        item |= {name: arguments.popleft() for name in OPTION_FIELDS[option]}
        if option == "AT":
            item["at"] = [item["at"]]
        elif option in ("TOP", "REACHED", "ABOVE"):
            item["command"] = option.lower()
    return item


def build_item(command: Command) -> Item:
    item = parse_item(deque(command))
    if has_library_dot(command):
        del item["writer_id"], item["sequence"]
    if item.get("cursor") == "0":
        del item["cursor"]
    return item


def build_error(code: str, message: str = "") -> Reply:
    return {"error": code, "message": message}


def build_feed_page(cursor: str, events: list[list[Any]]) -> Reply:
    """`events` have a key, an event ID, and a position or None."""
    return [cursor or "0", [event if event[2] is not None else event[:2] for event in events]]

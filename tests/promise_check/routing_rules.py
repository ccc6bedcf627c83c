"""Checks the redirections between shards, and removes them from the history.

The other rules therefore see one cluster, and any effect of a redirected update as that of one which was never sent.
"""

import re
from collections.abc import Callable

from model import LIBRARY_NAMES, Command, Reply
from recorder import Event, get_error_code
from shards import ShardMap, get_feed_part

ROUTING_CODES = ("MOVED", "CROSSSLOT")
# These can precede the routing, or fail a whole HTTP request.
UNROUTED_CODES = ("NOREPLY", "REFUSED", "OVERLOADED", "LAGGING")


class RoutingRules:
    def __init__(self, require: Callable[..., None]) -> None:
        self.require = require
        self.shard_map = ShardMap()
        self.replicas: dict[str, Event] = {}
        self.port_owners: dict[int, Event] = {}

    def check_event(self, event: Event) -> Event:
        """Returns `event` without the commands that were sent to the wrong shard."""
        if event["type"] == "shard_map":
            self.shard_map = ShardMap(event["first_slots"])
            self.replicas = {replica["name"]: replica for replica in event["replicas"]}
            self.port_owners = {peer[name]: peer for peer in event["replicas"] for name in ("resp_port", "http_port")}
        if event["type"] != "exchange" or self.shard_map.shard_count == 1:
            return event
        steps = zip(event["commands"], event["replies"], strict=True)
        indexes = [index for index, (command, reply) in enumerate(steps) if self.check_routing(event, command, reply)]
        if not indexes:
            return {"type": "redirection", "time": event["time"]}
        exchange = event | {name: [event[name][index] for index in indexes] for name in ("commands", "replies")}
        if exchange["commands"][0][0] == "FEED" and event["interface"] not in LIBRARY_NAMES:
            return self.check_feed(exchange)
        return exchange

    def check_routing(self, exchange: Event, command: Command, reply: Reply) -> bool:
        """Returns whether the receiver of `command` must serve it."""
        receiver, owners = self.replicas[exchange["replica"]], set(self.shard_map.list_owners(command))
        code, details = (
            get_error_code(reply),
            (exchange["time"], exchange["interface"], receiver["name"], command, reply),
        )
        if exchange["interface"] in LIBRARY_NAMES or owners == {receiver["shard"]}:
            self.require(code not in ROUTING_CODES, "H1-own-key-redirected", *details)
            return code not in ROUTING_CODES
        if code not in UNROUTED_CODES:
            self.require(code == ("MOVED" if len(owners) == 1 else "CROSSSLOT"), "H1-foreign-key-served", *details)
        if code == "MOVED":
            match = re.search(r"(\d+) 127\.0\.0\.1:(\d+)$", reply["message"])
            target = (
                match and int(match[1]) in self.shard_map.list_slots(command) and self.port_owners.get(int(match[2]))
            )
            is_valid = target and {target["shard"]} == owners and target["region"] == receiver["region"]
            self.require(is_valid and not target["is_spanning"], "H1-wrong-redirection", *details)
        return False

    def check_feed(self, exchange: Event) -> Event:
        """Reverses `ShardMap.restrict_feed`, and adds the field `feed_shard`."""
        (command,), (reply,), shard_count = exchange["commands"], exchange["replies"], self.shard_map.shard_count
        shard, (index, count) = self.replicas[exchange["replica"]]["shard"], get_feed_part(command)
        for key, *_ in [] if get_error_code(reply) else reply[1]:
            self.require(
                self.shard_map.find_key_owner(key) == shard, "H2-foreign-event", key, command, exchange["time"]
            )
        part = ["SHARD", index // shard_count, count // shard_count] if count > shard_count else []
        return exchange | {"commands": [[*command[:3], *part, *command[6:]]], "feed_shard": shard}

"""A finisher with the token of an acknowledged one ranks after it, whatever its type, its route and its request.

Steps, without any fault: two regions are 200 ms apart. Each case finishes a chain of keys, each with the token of the
previous one, at replicas of both regions in turn. Increments use a writer of the receiving replica, and one of another.
The cases are counters, sealable counters, counters and tallies with a home region, member counts and `contains` that
`INCRBY` and `MAX` reach, a finisher behind a `FEEDACK` of its key, one at the end of an HTTP request that its origin
divides, and the Python library. CONTROL=1 waits 150 ms before each finisher.
Promises: Q18, Q34. Expected: the positions of each chain ascend.

Tags: wrong
"""

import itertools
import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, run_checks
from race_order import check_order, post_after, send_after
from resp import Command

latchdb = import_client()

# The receiving replica and the issuer of the writer of each finisher of a chain.
ROUTES = [("eu-1", "eu-2"), ("eu-1", "eu-1"), ("us-1", "us-2"), ("eu-3", "eu-3"), ("us-1", "us-1"), ("eu-1", "eu-2")]
LARGE_REQUEST_LENGTH = 33_000
RECORDS = "map(record(kills: counter, best: max))"
KEYSPACES = {
    "counter": ('type = "counter"', "at_least = 100"),
    "sealable": ('type = "counter"\nsealable = true', "at_least = 100"),
    "home_counter": ('type = "counter"\nhome_region = "us"', "at_least = 100"),
    "home_tally": ('type = "tally"\nhome_region = "us"', "at_least = 1"),
    "members": ('type = "map(counter)"', "at_least = 2"),
    "record_count": (f'type = "{RECORDS}"', "at_least = 1"),
    "record_member": (f'type = "{RECORDS}"', 'contains = "troll"'),
    "acknowledged": ('type = "tally"\ntriggers.welcome = { at_least = 1, groups = ["mailer"] }', "at_least = 2"),
    "large": ('type = "counter"', "at_least = 100"),
    "library": ('type = "tally"', "at_least = 1"),
}
SCHEMA = "".join(
    f'[keyspaces.{name}]\n{definition}\ntriggers.{name} = {{ {condition}, first = 100, groups = ["payer"] }}\n'
    for name, (definition, condition) in KEYSPACES.items()
)


def check_chains(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 200, schema=SCHEMA)
    time.sleep(3)
    connections = {name: cluster.open_session(name) for name, _ in ROUTES}
    clients = {name: latchdb.Client([cluster.get_address(name)]) for name in connections}
    writers = {issuer: cluster.execute_command(issuer, "WRITER") for _, issuer in ROUTES}
    sequences = {issuer: itertools.count(1) for issuer in writers}

    def finish_key(key: str, name: str, issuer: str, token: str) -> str:
        def build_increment(*path: str) -> Command:
            return ("INCRBY", key, 100, *path, "DOT", writers[issuer], next(sequences[issuer]))

        updates: list[Command]
        match key.partition(":")[0]:
            case "library":
                session = clients[name].create_session(token)
                session.tally_event(key, "match")
                return str(session.export_session())
            case "large":
                amounts = [*((f"{key}-{index}", 1) for index in range(LARGE_REQUEST_LENGTH)), (key, 100)]
                shared = {"command": "incrby", "writer_id": str(writers[issuer])}
                items = [
                    {**shared, "key": item_key, "amount": amount, "sequence": next(sequences[issuer])}
                    for item_key, amount in amounts
                ]
                return post_after(cluster, name, token, items)
            case "home_tally":
                updates = [("TALLY", key, "match")]
            case "members":
                updates = [build_increment("AT", "dragon"), build_increment("AT", "troll")]
            case "record_count" | "record_member" if name == issuer:
                updates = [("MAX", key, 1, "AT", "troll", "AT", "best")]
            case "record_count" | "record_member":
                updates = [build_increment("AT", "troll", "AT", "kills")]
            case "acknowledged":
                updates = [("TALLY", key, "match-1"), ("FEEDACK", "welcome", "mailer", key), ("TALLY", key, "match-2")]
            case _:
                updates = [build_increment()]
        return send_after(connections[name], token, *updates)

    chains = {keyspace: [f"{keyspace}:{index}" for index in range(len(ROUTES))] for keyspace in KEYSPACES}
    for keys in chains.values():
        token = "new"
        for key, (name, issuer) in zip(keys, ROUTES, strict=True):
            time.sleep(0.15 if IS_CONTROL else 0)
            token = finish_key(key, name, issuer, token)
    return check_order(cluster, chains)


# Whether clocks alone would invert a pair depends on the offsets of each cluster.
run_checks(*[check_chains] * 3)

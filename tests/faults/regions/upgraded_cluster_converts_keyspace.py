"""A cluster of 0.3.0 gains spanning members after its upgrade, and a moved keyspace then survives a region.

Steps: write a race, a counter and a disputed round with 0.3.0. Upgrade, add three spanning members, move each keyspace, and cut eu off.
CONTROL=1 cuts nothing off.
Promise: D2, O11, O21.
Expected: in us, the race keeps its positions and continues, the counter keeps its total, and the open round seals and takes a ruling.

Tags: promise
"""

import os

from fault_steps import IS_CONTROL, create_writer, read_events, retry_update
from harness import Cluster, Verdict, run_checks, wait_until
from region_outages import add_spanning_members, cut_off_regions, repeat_update
from upgrade_support import use_executable

KEYSPACES = {"wins": 'type = "tally"', "points": 'type = "counter", progress_cap = 100', "duels": 'type = "slots(2)"'}
RACE = 'triggers.race = { at_least = 1, first = 3, groups = ["payer"] }'


def format_schema(suffix: str, settings: dict[str, str]) -> str:
    tables = {name: ", ".join(filter(None, [fields, settings.get(name)])) for name, fields in KEYSPACES.items()}
    return "".join(f"keyspaces.{name}{suffix} = {{ {table} }}\n" for name, table in tables.items())


def check_conversion(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_3_0"]):
        cluster.start_regions("eu,us,ap", "--round-trip-ms", 20, schema=format_schema("", {"wins": RACE}))
    for update in ("TALLY", "wins:ada", "match"), ("FILL", "duels:1", 0, "ada"), ("FILL", "duels:1", 0, "bob"):
        retry_update(cluster, "eu-1", *update)
    for name in ("eu-1", "us-1"):
        retry_update(cluster, name, "INCRBY", "points:ada", 5, "DOT", create_writer(cluster, name), 1)
    cluster.kill_replicas(*cluster.replicas)
    cluster.start_replicas(*cluster.replicas)
    cluster.require_readiness(*cluster.replicas)
    cluster.run_latchdb("replica", "activate-version", 8, at="eu-1")

    add_spanning_members(cluster, "eu-1", {f"{region}-spanning": region for region in ("eu", "us", "ap")})
    cluster.run_latchdb("bootstrap", "--cluster-directory", "cluster/deployment")
    schema_path = cluster.write_file("new.toml", format_schema("2", dict.fromkeys(KEYSPACES, 'survives = "region"')))
    for name in KEYSPACES:
        cluster.run_latchdb("schema", "move", name, f"{name}2", "--schema", schema_path, "--yes", at="eu-1")
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu")

    updates = [("TALLY", "wins2:abe", "match"), ("FILL", "duels2:1", 1, "cy"), ("RULE", "duels2:1", 0, "bob")]
    for update in [*updates, ("INCRBY", "points2:ada", 1, "DOT", create_writer(cluster, "us-1"), 1)]:
        if (reply := repeat_update(cluster, "us-1", update)) != "OK":
            return Verdict(False, f"{update} replies {reply}")
    expected, answers = [11, ["bob", "cy"], {"wins2:ada": 1, "wins2:abe": 2}], []

    def refresh_answers() -> bool:
        events = read_events(cluster, "ap-1", "race", "payer")
        answers[:] = [
            cluster.execute_command("ap-1", *query) for query in (("PROGRESS", "points2:ada"), ("OUTCOME", "duels2:1"))
        ]
        answers.append({event[0]: event[2] for event in events} if isinstance(events, list) else events)
        return answers == expected

    return Verdict(wait_until(refresh_answers, 15), f"ap-1 answers {answers}, expected {expected}")


run_checks(check_conversion)

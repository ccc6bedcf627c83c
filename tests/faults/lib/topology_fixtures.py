"""Writes and checks the fixtures of a cluster with spanning members, and of one with two shards.

Run it like release_fixtures.py. Both also have the cold records and the schema settings of wire version 6.
"""

import json
import shutil
import sys
import time
from functools import partial
from pathlib import Path

from fixture_checks import FIXTURE_DIRECTORY
from harness import Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from release_fixtures import SETTINGS
from resp import Command, Error, Reply
from sharded_cluster import Shards, wait_for_routes

TOPOLOGIES = {"spanning": ("eu,us,ap", "--spanning"), "shards": ("eu", "--shards", 2)}
SCHEMA = """
[keyspaces]
wins = { type = "tally", progress_cap = 100, triggers.prize = { at_least = 2, groups = ["payer"] } }
rounds = { type = "slots(2)", survives = "SURVIVES" }
duels = { type = "slots(2)", survives = "failure_group" }
shots = { type = "counter", progress_cap = 1000, survives = "SURVIVES" }
season = { type = "counter" }
scores = { type = "map(max)", progress_cap = 100, progress_above = 10 }
cup = { type = "tally", hash_tag = "cup", survives = "SURVIVES" }
"""
RACE_SCHEMA = """
[keyspaces.cup]
type = "tally"
hash_tag = "cup"
survives = "SURVIVES"
triggers.race = { at_least = 1, first = 3, groups = ["payer"] }
"""
MOVED_SCHEMA = '[keyspaces]\nmatches = { type = "slots(2)", survives = "SURVIVES" }\n'
KEY_COUNT = 20
QUERIES: list[Command] = [
    *[("PROGRESS", f"{keyspace}:{index}") for keyspace in ("wins", "shots") for index in range(KEY_COUNT)],
    *[
        (name, f"{keyspace}:{{{index}}}")
        for name in ("FINAL", "FILLED")
        for keyspace in ("rounds", "matches", "duels")
        for index in range(KEY_COUNT)
    ],
    *[("FINAL", f"season:{index}") for index in range(KEY_COUNT)],
    ("PROGRESS", "scores:1", "ABOVE", 10),
]


def start_topology(cluster: Cluster, topology: str, *options: object, schema: str = SCHEMA) -> Shards:
    schema = schema.replace("SURVIVES", get_survival(topology))
    cluster.start_regions(*TOPOLOGIES[topology], "--no-proxy", *options, schema=schema)
    return wait_for_routes(cluster, 2) if topology == "shards" else Shards(cluster)


def get_survival(topology: str) -> str:
    return "region" if topology == "spanning" else "failure_group"


def read_contents(shards: Shards, names: list[str]) -> dict[str, Reply]:
    """Reads the replicas `names`, one of each shard."""
    cluster, contents = shards.cluster, {}
    for shard, name in enumerate(names):
        queries = [query for query in QUERIES if shards.find_shard(str(query[1])) == shard]
        queries += [("FEED", trigger, "payer", "SHARD", shard, len(names)) for trigger in ("prize", "race")]
        for query, reply in zip(queries, cluster.open_session(name).execute_pipeline(queries), strict=True):
            reply = reply.code if isinstance(reply, Error) else sorted(reply[1]) if query[0] == "FEED" else reply
            contents[" ".join(map(str, query))] = reply
    rows = cluster.try_latchdb("export", at=names[0])[1].splitlines()
    return contents | {"export": sorted(row for row in rows if row.startswith("{"))}


def write_increments(shards: Shards, keyspace: str) -> list[Command]:
    writer_ids = [shards.cluster.execute_command(name, "WRITER") for name in shards.first_names]
    keys = {f"{keyspace}:{index}": index + 1 for index in range(KEY_COUNT)}
    updates = [
        ("INCRBY", key, number, "DOT", writer_ids[shards.find_shard(key)], number) for key, number in keys.items()
    ]
    shards.write_updates(*updates)
    return updates


def write_checkpointed_data(shards: Shards, topology: str) -> None:
    cluster, name = shards.cluster, shards.first_names[0]
    race_path, moved_path = (
        cluster.write_file(file_name, schema.replace("SURVIVES", get_survival(topology)))
        for file_name, schema in (("race.toml", RACE_SCHEMA), ("moved.toml", MOVED_SCHEMA))
    )
    cluster.run_latchdb("schema", "apply", race_path, "--backfill", at=name)
    for index in range(KEY_COUNT):
        shards.write_updates(*build_tallies(f"wins:{index}", 1 + index % 3))
        fills = [[(0, "ada")], [(0, "ada"), (1, "bob")], [(0, "ada"), (0, "eve"), (1, "bob")]][index % 3]
        shards.write_updates(
            *[("FILL", f"{kind}:{{{index}}}", *fill) for kind in ("rounds", "duels") for fill in fills]
        )
    shards.write_updates(("FEEDACK", "prize", "payer", "wins:1"), ("TALLY", "cup:{cup}zoe", 1))
    shards.write_updates(("MAX", "scores:1", 90, "AT", "ada"), ("MAX", "scores:1", 7, "AT", "bob"))
    write_increments(shards, "shots")
    write_increments(shards, "season")
    cluster.run_latchdb("schema", "seal", "season", "--yes", at=name)
    cluster.run_latchdb("schema", "move", "duels", "matches", "--schema", moved_path, "--yes", at=name)


def checkpoint_cold_files(cluster: Cluster) -> None:
    """A replica writes a checkpoint soon after it starts, and the next one a minute later."""
    names = list(cluster.replicas)
    are_cold = wait_until(lambda: all(cluster.get_status(name)["cold_key_count"] for name in names), 30)
    require_equal(are_cold, True, "cold keys")
    time.sleep(10)  # Incomplete rounds are evicted last.
    cluster.kill_replicas(*names)
    for path in (cluster.get_directory(name) / "latchdb.toml" for name in names):
        path.write_text(path.read_text().replace("checkpoint_interval_ms = 500\n", ""))
    cluster.start_replicas(*names)
    cluster.require_readiness(*names)
    require_equal(
        wait_until(lambda: all(cluster.get_counter(name, "checkpoints") for name in names), 130), True, "checkpoints"
    )


def write_fixture(topology: str, cluster: Cluster) -> Verdict:
    output_directory = Path(sys.argv[2]).resolve() / topology
    # A checkpoint has the cached batches, which would make the fixture several times larger.
    settings = (
        "--set",
        "settings.checkpoint_interval_ms=500",
        "--set",
        "settings.replication.cache_bytes_per_region=4096",
    )
    shards = start_topology(cluster, topology, *SETTINGS, *settings)
    write_checkpointed_data(shards, topology)
    checkpoint_cold_files(cluster)
    retries = write_increments(shards, "shots")
    shards.write_updates(*build_tallies("wins:0", 2), ("TALLY", "cup:{cup}ada", 1), ("FILL", "rounds:{0}", 1, "zoe"))
    time.sleep(2)
    output_directory.mkdir(parents=True)
    cluster.run_latchdb("backup", output_directory / "cluster.backup", at=shards.first_names[0])
    contents = read_contents(shards, shards.first_names)
    cluster.kill_replicas(*cluster.replicas)
    (output_directory / "contents.json").write_text(json.dumps(contents, indent=1) + "\n")
    (output_directory / "retries.json").write_text(json.dumps(retries) + "\n")
    for name in cluster.replicas:
        ignore = shutil.ignore_patterns("spare-*", "*.toml")
        shutil.copytree(cluster.get_directory(name), output_directory / name, ignore=ignore)
    return Verdict(True, f"wrote {output_directory}")


def install_fixture(cluster: Cluster, fixture_directory: Path) -> None:
    """The members keep the addresses of this run."""
    cluster.kill_replicas(*cluster.replicas)
    cluster.delete_data(*cluster.replicas)
    for name in cluster.replicas:
        path = cluster.get_directory(name) / "genesis.json"
        members = json.loads(path.read_text())["members"]
        shutil.copytree(fixture_directory / name, path.parent, dirs_exist_ok=True)
        path.write_text(json.dumps(json.loads(path.read_text()) | {"members": members}))


def restore_fixture(cluster: Cluster, fixture_directory: Path) -> None:
    cluster.stop_processes()
    cluster.environment["LATCHDB_CLUSTER_DIRECTORY"] = str(cluster.directory / "restored")
    options = ("--regions", *TOPOLOGIES[fixture_directory.name], "--base-port", cluster.base_port, "--no-proxy")
    cluster.run_action("start", "--restore", fixture_directory / "cluster.backup", *options)
    manifest = json.loads((cluster.directory / "restored/cluster.json").read_text())
    cluster.replicas = {replica["name"]: replica for replica in manifest["replicas"]}


def check_topology_fixture(fixture_name: str, cluster: Cluster) -> Verdict:
    fixture_directory = FIXTURE_DIRECTORY / fixture_name
    expected = json.loads((fixture_directory / "contents.json").read_text())
    shards = start_topology(cluster, fixture_directory.name, "--set", f"settings.memory_limit_bytes={256 << 20}")
    install_fixture(cluster, fixture_directory)
    for step in ("start", "restart", "restore"):
        if step == "restore":
            restore_fixture(cluster, fixture_directory)
        else:
            cluster.kill_replicas(*cluster.processes)
            cluster.start_replicas(*cluster.replicas)
            cluster.require_readiness(*cluster.replicas)
            for retry in json.loads((fixture_directory / "retries.json").read_text()):
                cluster.require_replies([shards.first_names[shards.find_shard(retry[1])]], retry, "OK")
            if alarms := [alarm for name in cluster.replicas for alarm in cluster.get_status(name)["alarms"]]:
                return Verdict(False, f"{fixture_name}, after the {step}: alarms {alarms}")
        for names in map(list, zip(*map(shards.list_names, range(shards.shard_count)), strict=True)):
            if not wait_until(lambda: read_contents(shards, names) == expected, 20):
                keys = [key for key, reply in read_contents(shards, names).items() if reply != expected[key]]
                return Verdict(False, f"{fixture_name}, after the {step}: these differ at {names}: {keys}")
    return Verdict(True, f"{fixture_name}: {len(expected['export'])} rows and {len(expected) - 1} replies are equal")


if __name__ == "__main__":
    run_checks(*(partial(write_fixture, topology) for topology in TOPOLOGIES))

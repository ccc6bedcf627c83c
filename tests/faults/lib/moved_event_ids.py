"""The steps of the scripts about a schema file whose keyspace was created and moved since a backup."""

import os

from fault_steps import IS_CONTROL, read_events
from harness import BINARY, EU_NAMES, Cluster, Verdict, require_equal
from upgrade_support import start_executable, use_executable

BASE_SCHEMA = '[keyspaces]\nrounds = { type = "slots(1)" }\n'
TRIGGER = 'triggers.prize = { at_least = 1, groups = ["payer"] }'
EARLIER_SCHEMA = f'{BASE_SCHEMA}wins = {{ type = "tally", {TRIGGER} }}\n'
CURRENT_SCHEMA = f'{BASE_SCHEMA}wins_v2 = {{ type = "tally", max_amount = 1, {TRIGGER} }}\n'


def start_upgraded_cluster(cluster: Cluster) -> None:
    """Release 0.4.0 initializes it, with region eu and `BASE_SCHEMA`."""
    with use_executable(os.environ["LATCHDB_0_4_0"]):
        cluster.start_regions("eu", schema=BASE_SCHEMA)
    cluster.kill_replicas(*EU_NAMES)
    start_executable(cluster, BINARY, *EU_NAMES)
    cluster.run_latchdb("replica", "activate-version", cluster.get_status("eu-1")["newest_wire_version"], at="eu-1")


def read_event_id(cluster: Cluster) -> str:
    [[_, event_id]] = read_events(cluster, "eu-1", "prize", "payer", wait_ms=10_000)
    return event_id


def move_wins(cluster: Cluster) -> None:
    cluster.run_latchdb("schema", "move", "wins", "wins_v2", "--schema", "current.toml", "--yes", at="eu-1")


def check_event_id(cluster: Cluster, *, may_refuse: bool) -> Verdict:
    """`cluster` has region eu, and `BASE_SCHEMA`. `may_refuse` is whether `schema apply` may demand a confirmation."""
    cluster.write_file("earlier.toml", EARLIER_SCHEMA)
    cluster.write_file("current.toml", CURRENT_SCHEMA)
    cluster.run_latchdb("backup", "cluster.backup", at="eu-1")
    cluster.run_latchdb("schema", "apply", "earlier.toml", at="eu-1")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    paid_id = read_event_id(cluster)
    cluster.write_updates("eu-1", ("FEEDACK", "prize", "payer", "wins:ada"))
    move_wins(cluster)
    require_equal(read_events(cluster, "eu-1", "prize", "payer"), [], "events after the move")

    cluster.restore_backup("cluster.backup", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.try_latchdb("bootstrap", "--cluster-directory", "restored")
    cluster.require_readiness(*EU_NAMES)
    file_name, keyspace = ("earlier.toml", "wins") if IS_CONTROL else ("current.toml", "wins_v2")
    options = ["--original-keyspace-names"] if IS_CONTROL and may_refuse else []
    has_succeeded, output = cluster.try_latchdb("schema", "apply", file_name, *options, at="eu-1")
    if not has_succeeded:
        require_equal(IS_CONTROL, False, f"CONTROL at a failure of schema apply ({output})")
        return Verdict(may_refuse and "--original-keyspace-names" in output, f"schema apply refuses the file: {output}")
    cluster.write_updates("eu-1", ("TALLY", f"{keyspace}:ada", "match-1"))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    if IS_CONTROL:
        move_wins(cluster)
    event_id = read_event_id(cluster)
    return Verdict(
        event_id == paid_id, f"the event ID is {event_id}, expected {paid_id}; schema apply printed: {output}"
    )

"""A finisher keeps its rank in a pipeline if the owner of its writer lacks the key's earlier updates from another region.

Steps: eu-2 is cut off from eu-3 and from us. eu-1 reaches everybody. ada gets 99 in us. With that token, one pipeline to eu-1 gives
ada 1 with a writer of eu-2, and then bob 100 with a writer of eu-1. The counter race has `at_least = 100` and `first = 1`.
The steps repeat with each replica of us. With CONTROL=1, nothing is cut.
Promises: Q47, Q18, G4. Expected: if both increments are acknowledged, ada wins.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, create_writer, partition_network, read_events, retry_update
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks

SOURCES_BY_RACE = {f"kills{index}": name for index, name in enumerate(US_NAMES * 2)}
SCHEMA = '[keyspaces.shots]\ntype = "counter"\n' + "".join(
    f'[keyspaces.{race}]\ntype = "counter"\ntriggers.{race} = {{ at_least = 100, first = 1, groups = ["payer"] }}\n'
    for race in SOURCES_BY_RACE
)


def send_finishers(cluster: Cluster, race: str, source: str) -> bool:
    """Returns whether both finishers are acknowledged. `source` is the replica that gets the earlier increment."""
    local_writer, remote_writer, us_writer = (create_writer(cluster, name) for name in ("eu-1", "eu-2", source))
    retry_update(cluster, "eu-1", "INCRBY", "shots:setup", 1, "DOT", remote_writer, 1)
    time.sleep(0.3)
    connection = cluster.open_session("eu-1")
    _, token = cluster.execute_command(source, "INCRBY", f"{race}:ada", 99, "DOT", us_writer, 1, "AFTER", "new")
    commands = [
        ("SESSION", token),
        ("INCRBY", f"{race}:ada", 1, "DOT", remote_writer, 2),
        ("INCRBY", f"{race}:bob", 100, "DOT", local_writer, 1),
    ]
    return connection.execute_pipeline(commands) == ["OK"] * len(commands)


def check_winners(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    if not IS_CONTROL:
        partition_network(cluster, ["eu-2"], ["eu-3", *US_NAMES])
    time.sleep(3)
    races = [race for race, source in SOURCES_BY_RACE.items() if send_finishers(cluster, race, source)]
    require_equal(bool(races), True, "an acknowledged pipeline")
    cluster.run_action("heal")
    winners = [read_events(cluster, "eu-1", race, "payer", wait_ms=20_000)[0][0] for race in races]
    return Verdict(all(key.endswith(":ada") for key in winners), f"the winners are {winners}, expected only ada")


run_checks(check_winners)

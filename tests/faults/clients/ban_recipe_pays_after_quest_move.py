"""The documented ban recipe withholds the prize of a quest whose keyspace has been moved to a name with `_v2`.

Steps: apply the schema of docs/data-modelling.md#recipes, and rotate the file of #keyspaces-that-recur by day. Move the monthly and
the rotated keyspace to `NAME_v2`, as docs/operations.md#move-a-keyspace names its destination. Run the code of the recipes
unchanged. `ban_player(b"ada")` succeeds, and ada completes both quests.
CONTROL=1 moves no keyspace.
Promises: C18, T1.
Expected: `is_payable` returns False for both events.

Tags: wrong
"""

import contextlib
import datetime
import json
import re
from pathlib import Path

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, require_equal, run_checks


def list_code_blocks(heading: str, language: str) -> list[str]:
    text = Path("docs/data-modelling.md").read_text().partition(f"# {heading}\n")[2]
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def move_keyspace(cluster: Cluster, source: str, trigger: str) -> str:
    """Returns the name of the destination."""
    destination = f"{source}_v2"
    settings = f'type = "tally(3)"\ntriggers.{trigger} = {{ at_least = 3, groups = ["payer"] }}\n'
    path = cluster.write_file("moved.toml", f"[keyspaces.{destination}]\nmax_amount = 2\n{settings}")
    cluster.run_latchdb("schema", "move", source, destination, "--schema", path, "--yes", at="eu-1")
    return destination


def check_ban(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu", schema=list_code_blocks("Recipes", "toml")[0])
    quests_path = cluster.write_file("quests.toml", list_code_blocks("Keyspaces that recur", "toml")[0])
    day = datetime.datetime.now(datetime.UTC).date().isoformat()
    options = ("--period", "day", "--grace-hours", 48, "--time", f"{day}T00:00:00Z")
    cluster.run_latchdb("schema", "rotate", quests_path, *options, at="eu-1")

    with latchdb.Client([cluster.get_address("eu-1")]) as client:
        recipes = {"client": client, "latchdb": latchdb, "contextlib": contextlib, "datetime": datetime, "json": json}
        exec("\n".join(list_code_blocks("Recipes", "python")), recipes)
        recipes["ban_player"](b"ada")
        answers = {}
        for period, name in (("2027_01", "08/ada"), (day, "ada")):
            keyspace, trigger = f"quests_{period}", f"quest_{period}"
            key = f"{keyspace if IS_CONTROL else move_keyspace(cluster, keyspace, trigger)}:{name}"
            client.submit_updates(latchdb.Tally(key, f"match-{index}") for index in range(3))
            events = client.create_feed_consumer(trigger, "payer").receive_events(wait_seconds=30)
            require_equal([event.key for event in events], [key.encode()], "the keys of the events")
            answers[key] = recipes["is_payable"](events[0])
    return Verdict(not any(answers.values()), f"after the ban of ada, is_payable returns {answers}, expected False")


run_checks(check_ban)

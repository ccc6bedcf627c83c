"""The documented ban recipe withholds the daily quest prizes of a banned player.

Steps: run the schema and the code of docs/data-modelling.md#recipes unchanged. `ban_player(b"ada")` succeeds. ada then
wins three matches of one day, and the payer asks `is_payable` about the event of `quest_2027_01`.
Control: the event is that of `veteran`, whose key has only the player's name.
Promise: C18; docs/data-modelling.md#withhold-a-cheaters-prize.
Expected: `is_payable` returns False.

Tags: wrong
"""

import contextlib
import datetime
import json
import os
import re
from pathlib import Path

from harness import Cluster, Verdict, import_client, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"


def list_recipe_blocks(language: str) -> list[str]:
    recipes = Path("docs/data-modelling.md").read_text().partition("\n## Recipes\n")[2]
    return re.findall(rf"```{language}\n(.*?)```", recipes, re.DOTALL)


def check_ban(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu", schema=list_recipe_blocks("toml")[0])
    with latchdb.Client(cluster.list_addresses()) as client:
        recipes = {"client": client, "latchdb": latchdb, "contextlib": contextlib, "datetime": datetime, "json": json}
        exec("\n".join(list_recipe_blocks("python")), recipes)
        recipes["ban_player"](b"ada")
        end_time = datetime.datetime(2027, 1, 8, tzinfo=datetime.timezone.utc)
        for index in range(100):
            recipes["record_quest_win"]("ada", f"match-{index}", end_time)
            client.tally_event("wins:ada", f"match-{index}")
        trigger = "veteran" if IS_CONTROL else "quest_2027_01"
        [event] = client.create_feed_consumer(trigger, "payer").receive_events(wait_seconds=30)
        is_payable = recipes["is_payable"](event)
    return Verdict(not is_payable, f"after the ban of ada, is_payable is {is_payable} for {event.key}, expected False")


run_checks(check_ban)

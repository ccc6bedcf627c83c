"""Finishers keep the order of their tokens in a region that has not learnt of a race, if their session has.

Steps: the regions are 1 s apart, and 21 keys lack one win each.
Add a race in us, and cut eu off once the change is final there. Finish a key in us. In that
session, finish 20 more in eu, one after the other. Heal, and then send any that were refused. CONTROL=1 heals before the 20.
Promise: Q34.
Expected: the positions follow the order of the acknowledgements.

Tags: wrong
"""

import threading
import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from race_order import check_order, send_after
from resp import Error

OLD_SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
NEW_SCHEMA = OLD_SCHEMA + 'triggers.race = { at_least = 2, first = 100, groups = ["payer"] }\n'


def check_finishers(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 1000, schema=OLD_SCHEMA)
    keys = ["wins:first", *(f"wins:{index}" for index in range(20))]
    cluster.write_updates("us-1", *(("TALLY", key, "earlier-match") for key in reversed(keys)))
    time.sleep(3)
    old_version = cluster.get_status("us-1")["catalog_version"]

    def has_race(name: str) -> bool:
        return cluster.get_status(name)["catalog_version"] > old_version

    def heal_partition() -> None:
        cluster.run_action("heal")
        cluster.require_replies(["eu-1"], ("ATLEAST", "wins:first", 1), 1)
        time.sleep(5)

    arguments = ("schema", "apply", cluster.write_file("new.toml", NEW_SCHEMA), "--backfill")
    threading.Thread(target=lambda: cluster.try_latchdb(*arguments, at="us-1"), daemon=True).start()
    require_equal(wait_until(lambda: has_race("us-1"), 30), True, "the race in us")
    cluster.run_action("partition", "eu", "us")
    time.sleep(3)
    require_equal(has_race("eu-1"), False, "the race in eu")
    token = send_after(cluster.open_session("us-1"), "new", ("TALLY", keys[0], "match"))
    if IS_CONTROL:
        heal_partition()
    for key in keys[1:]:
        if isinstance(cluster.execute_command("eu-1", "TALLY", key, "match", "AFTER", token), Error):
            heal_partition()
        token = send_after(cluster.open_session("eu-1"), token, ("TALLY", key, "match"))
    cluster.run_action("heal")
    return check_order(cluster, {"race": keys})


run_checks(check_finishers)
